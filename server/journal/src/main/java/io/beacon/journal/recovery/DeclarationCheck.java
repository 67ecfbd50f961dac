package io.beacon.journal.recovery;

import io.beacon.cluster.Member;
import io.beacon.journal.recovery.LostReplicaDeclaration.Result;
import io.beacon.journal.storage.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides a `declare-lost` without --accept-data-loss. If the learner lacks a known commit, the result depends on whether the
 * remaining peer has it, so it waits until the learner has adopted that peer's logs.
 */
final class DeclarationCheck {
    static final Result ACCEPTED = new Result(true, "recovers from its other peer");

    /** 20 s with the replica's timer. */
    private static final int REPLY_TIMEOUT_TICKS = 400;

    private final KnownCommits commits;
    private final ReplicaState state;
    private final List<Consumer<Result>> pendingReplies = new ArrayList<>();
    private boolean required;
    private int remainingTicks;

    DeclarationCheck(KnownCommits commits, ReplicaState state) {
        this.commits = commits;
        this.state = state;
    }

    void startCheck(boolean acceptDataLoss, Consumer<Result> onResult) {
        required = !acceptDataLoss && commits.findMissingEntry(state) != null;
        remainingTicks = REPLY_TIMEOUT_TICKS;
        pendingReplies.add(onResult);
        if (!required) {
            sendReplies(ACCEPTED);
        }
    }

    /** Returns whether the learner, which has adopted the logs of all but lostPeers, may vote. */
    boolean finishCheck(List<Member> lostPeers) {
        String missingEntry = required && !lostPeers.isEmpty() ? commits.findMissingEntry(state) : null;
        required = false;
        sendReplies(
                missingEntry == null
                        ? ACCEPTED
                        : new Result(
                                false,
                                "a remaining replica runs on an old copy of its disk, and only "
                                        + lostPeers.get(0).getName() + " can have a committed entry: " + missingEntry
                                        + "; put the newer disk back, or add --accept-data-loss"));
        return missingEntry == null;
    }

    void onTimer() {
        if (!pendingReplies.isEmpty() && --remainingTicks == 0) {
            sendReplies(new Result(
                    false, "still copies committed entries from its other peer; repeat the command for the result"));
        }
    }

    private void sendReplies(Result result) {
        pendingReplies.forEach(reply -> reply.accept(result));
        pendingReplies.clear();
    }
}
