package io.beacon.journal.client;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.journal.recovery.IncarnationVectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rounds of {@link LogWriter#confirmEpoch}, one at a time. A round is an empty append to each replica. Its negative streamId
 * distinguishes its acknowledgements from those of earlier appends.
 */
final class EpochConfirmation {
    interface ProbeSender {
        void sendProbe(int replicaIndex, int streamId);
    }

    private final ProbeSender sender;
    private final boolean[] acknowledged = new boolean[JOURNAL_GROUP_SIZE];
    private final long[] incarnationVectors = new long[JOURNAL_GROUP_SIZE];
    private final List<Runnable> nextTasks = new ArrayList<>();
    private List<Runnable> currentTasks = List.of();
    private int streamId;

    EpochConfirmation(ProbeSender sender) {
        this.sender = sender;
    }

    void addTask(Runnable task) {
        nextTasks.add(task);
        if (currentTasks.isEmpty()) {
            startRound();
        }
    }

    /** Returns whether a round is running. */
    boolean sendProbes() {
        for (int index = 0; index < JOURNAL_GROUP_SIZE && !currentTasks.isEmpty(); index++) {
            sender.sendProbe(index, streamId);
        }
        return !currentTasks.isEmpty();
    }

    void onAck(int replicaIndex, int ackStreamId, long incarnationVector) {
        if (ackStreamId != streamId) {
            return;
        }
        acknowledged[replicaIndex] = true;
        incarnationVectors[replicaIndex] = incarnationVector;
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            if (index != replicaIndex
                    && acknowledged[index]
                    && IncarnationVectors.canFormQuorum(
                            replicaIndex, incarnationVector, index, incarnationVectors[index])) {
                List<Runnable> confirmedTasks = currentTasks;
                startRound();
                confirmedTasks.forEach(Runnable::run);
                return;
            }
        }
    }

    private void startRound() {
        currentTasks = List.copyOf(nextTasks);
        nextTasks.clear();
        Arrays.fill(acknowledged, false);
        streamId = (streamId + 1) | Integer.MIN_VALUE;
        sendProbes();
    }
}
