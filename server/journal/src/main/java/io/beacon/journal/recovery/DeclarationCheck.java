package io.beacon.journal.recovery;

import io.beacon.cluster.Member;
import io.beacon.journal.recovery.LostReplicaDeclaration.Result;
import io.beacon.journal.storage.JournalStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides a `declare-lost` without --accept-data-loss. The lost replica shares each of its commits with a remaining one, so nothing
 * is lost if each of those votes, or proves by its {@link RestartMark} that its disk holds all that it has acknowledged. The
 * remaining peer may know that the mark is outdated, so the result waits until the learner has adopted that peer's logs.
 */
final class DeclarationCheck {
    private static final Result ACCEPTED = new Result(true, "recovers from its other peer");

    /** 20 s with the replica's timer. */
    private static final int REPLY_TIMEOUT_TICKS = 400;

    private final KnownCommits commits;
    private final JournalStorage storage;
    private final List<Consumer<Result>> pendingReplies = new ArrayList<>();

    /** That of the mark which matched the loaded disk, or 0. */
    private long provenWriteNumber;

    /** The mark's incarnation, or the last one that this process has registered since. */
    private long provenIncarnation;

    private boolean required;
    private int remainingTicks;

    DeclarationCheck(KnownCommits commits, JournalStorage storage, RestartMark mark) {
        this.commits = commits;
        this.storage = storage;
        provenWriteNumber = mark.getLoadedWriteNumber();
        provenIncarnation = RestartMark.getIncarnation(provenWriteNumber);
    }

    boolean hasProof() {
        return provenWriteNumber > 0;
    }

    static Result createRefusal(Member lostPeer) {
        return new Result(
                false,
                "no restart mark proves that its disk is current, as after a reboot or with an old copy of its disk,"
                        + " so committed entries may exist only on " + lostPeer.getName()
                        + "; start that replica, or add --accept-data-loss");
    }

    /** Call with each incarnation that this process registers. The mark says nothing about another process's incarnation. */
    void recordOwnIncarnation(long incarnation) {
        if (incarnation != provenIncarnation + 1) {
            provenWriteNumber = 0;
        }
        provenIncarnation = incarnation;
    }

    void startCheck(boolean acceptDataLoss, Consumer<Result> onResult) {
        required = !acceptDataLoss;
        remainingTicks = REPLY_TIMEOUT_TICKS;
        pendingReplies.add(onResult);
        if (!required) {
            sendReplies(ACCEPTED);
        }
    }

    /** Returns whether the learner, which has adopted the logs of answers, may vote without lostPeers. */
    boolean finishCheck(List<Member> lostPeers, List<RecoveryPage> answers) {
        Result refusal = required && !lostPeers.isEmpty() ? findFinalRefusal(lostPeers.get(0), answers) : null;
        required = false;
        if (refusal != null) {
            sendReplies(refusal);
        }
        return refusal == null;
    }

    /** A later recovery of this process follows another process's incarnation, so it has no proof. */
    void onVotingStarted() {
        provenWriteNumber = 0;
        sendReplies(ACCEPTED);
    }

    void onTimer() {
        if (!pendingReplies.isEmpty() && --remainingTicks == 0) {
            sendReplies(
                    new Result(
                            false,
                            "still waits for its other peer, or copies committed entries from it; repeat the command for the result"));
        }
    }

    private @Nullable Result findFinalRefusal(Member lostPeer, List<RecoveryPage> answers) {
        String missingEntry = commits.findMissingEntry(storage, answers);
        if (missingEntry != null) {
            return new Result(
                    false,
                    "a remaining replica runs on an old copy of its disk, and only " + lostPeer.getName()
                            + " can have a committed entry: " + missingEntry
                            + "; put the newer disk back, or add --accept-data-loss");
        }
        if (answers.stream().anyMatch(answer -> answer.learnerWriteNumber() > provenWriteNumber)) {
            provenWriteNumber = 0;
        }
        return hasProof() ? null : createRefusal(lostPeer);
    }

    private void sendReplies(Result result) {
        pendingReplies.forEach(reply -> reply.accept(result));
        pendingReplies.clear();
    }
}
