package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.SnapshotException;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.LoadCheckpointEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tries the listed copies of a pair's checkpoints, newest first, and ends with an empty state if each has failed. It leaves a slow
 * copy for a faster one of the same checkpoint, and returns only if that one fails.
 */
final class CheckpointDownload implements CheckpointLoad {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Copy(Member server, CheckpointId id) {}

    private final Environment environment;
    private final PageAllocator allocator;
    private final int pairId;
    private final long minAppliedSequence;
    private final long maxOutcomeSequence;
    private final Consumer<PairState> onLoaded;
    private final CheckpointSurvey survey;
    private final Set<Copy> triedCopies = new HashSet<>();
    private final Set<Copy> overtakenCopies = new HashSet<>();
    private @Nullable Attempt attempt;
    private long interruptedSequence = -1;
    private boolean unanswered;

    CheckpointDownload(
            Environment environment,
            CheckpointLister lister,
            PageAllocator allocator,
            List<Member> servers,
            int pairId,
            long minAppliedSequence,
            long maxOutcomeSequence,
            Consumer<PairState> onLoaded) {
        this.environment = environment;
        this.allocator = allocator;
        this.pairId = pairId;
        this.minAppliedSequence = minAppliedSequence;
        this.maxOutcomeSequence = maxOutcomeSequence;
        this.onLoaded = onLoaded;
        survey = new CheckpointSurvey(environment, lister, servers, pairId, maxOutcomeSequence, this::startNextAttempt);
    }

    @Override
    public void cancel() {
        survey.cancel();
        if (attempt != null) {
            attempt.connection.close();
            attempt.receiver.close();
            attempt.probe.close();
            attempt = null;
        }
    }

    @Override
    public long getSizeBytes() {
        return attempt == null ? 0 : attempt.receiver.getSizeBytes();
    }

    @Override
    public double getLoadedShare() {
        return attempt == null ? 0 : attempt.receiver.getLoadedShare();
    }

    /** Returns whether a silent server or an interrupted transfer may have hidden a checkpoint after appliedSequence. */
    boolean mayHaveMissedCheckpoint(long appliedSequence) {
        return unanswered || interruptedSequence > appliedSequence;
    }

    static void sendLoadRequest(Connection connection, CheckpointId id) {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new LoadCheckpointEncoder())
                .pairId(id.pairId())
                .appliedSequence(id.appliedSequence())
                .outcomeSequence(id.outcomeSequence());
        connection.send(message.getBuffer(), message.getLength());
    }

    private void startNextAttempt() {
        unanswered = survey.getAnswers().size() < CheckpointSurvey.COPY_COUNT;
        Copy copy = findNewestUntriedCopy();
        if (copy == null) {
            onLoaded.accept(new PairState(pairId, allocator));
        } else {
            startAttempt(copy);
        }
    }

    private void startAttempt(Copy copy) {
        triedCopies.add(copy);
        attempt = new Attempt(copy);
    }

    private @Nullable Member findOtherServer(CheckpointId id) {
        for (CheckpointSurvey.Answer answer : survey.getAnswers()) {
            Copy copy = new Copy(answer.server(), id);
            if (answer.checkpoints().contains(id) && !triedCopies.contains(copy) && !overtakenCopies.contains(copy)) {
                return answer.server();
            }
        }
        return null;
    }

    private @Nullable Copy findNewestUntriedCopy() {
        Copy newest = null;
        for (CheckpointSurvey.Answer answer : survey.getAnswers()) {
            for (CheckpointId id : answer.checkpoints()) {
                Copy copy = new Copy(answer.server(), id);
                if (id.outcomeSequence() <= maxOutcomeSequence
                        && id.appliedSequence() >= minAppliedSequence
                        && !triedCopies.contains(copy)
                        && (newest == null || id.appliedSequence() > newest.id().appliedSequence())) {
                    newest = copy;
                }
            }
        }
        return newest;
    }

    private final class Attempt implements TransferConnection.Listener {
        private final Copy copy;
        private final SnapshotReceiver receiver = new SnapshotReceiver(pairId, allocator);
        private final TransferConnection connection;
        private final FasterCopyProbe probe;

        private Attempt(Copy copy) {
            this.copy = copy;
            connection = new TransferConnection(environment, copy.server(), TIMEOUT_NANOS, this);
            probe = new FasterCopyProbe(environment, copy.id(), () -> findOtherServer(copy.id()), this::changeServer);
        }

        @Override
        public void onOpen(Connection opened) {
            sendLoadRequest(opened, copy.id());
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            probe.recordDownloadFrame(length);
            PairState state;
            try {
                state = receiver.onFrame(source, buffer, offset, length);
            } catch (SnapshotException e) {
                skipCopy(e.toString());
                return;
            }
            if (state == null) {
                return;
            }
            CheckpointId loadedId = new CheckpointId(pairId, state.getAppliedSequence(), state.getOutcomeSequence());
            if (loadedId.equals(copy.id())) {
                cancel();
                onLoaded.accept(state);
            } else {
                state.close();
                skipCopy("the file contains " + loadedId);
            }
        }

        @Override
        public void onFailure(String cause) {
            interruptedSequence = Math.max(interruptedSequence, copy.id().appliedSequence());
            skipCopy(cause);
        }

        private void changeServer(Member fasterServer) {
            LOG.warn(
                    "loading the checkpoint from a faster server: {}, slowServer={}, server={}",
                    copy.id(),
                    copy.server().getName(),
                    fasterServer.getName());
            cancel();
            triedCopies.remove(copy);
            overtakenCopies.add(copy);
            startAttempt(new Copy(fasterServer, copy.id()));
        }

        private void skipCopy(String cause) {
            LOG.warn(
                    "cannot load checkpoint: {}, server={}: {}",
                    copy.id(),
                    copy.server().getName(),
                    cause);
            cancel();
            startNextAttempt();
        }
    }
}
