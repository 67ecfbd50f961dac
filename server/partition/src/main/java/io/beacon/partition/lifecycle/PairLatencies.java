package io.beacon.partition.lifecycle;

import io.beacon.runtime.metrics.LatencyRecorder;
import io.beacon.runtime.metrics.LatencyStage;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Times every entry of an owned pair through the partition's stages. Entries pass the stages in order and in batches, so the
 * cost is one clock read for each batch and stage. Each method takes the last entry that has reached its point.
 */
final class PairLatencies {
    interface ResultListener {
        /** The delays are from the entries' arrival. */
        void onResults(long entryCount, long commitDelayNanos, long resultDelayNanos);
    }

    private final class StageTimer {
        private final LatencyStage stage;
        private final @Nullable StageTimer next;

        /** For each batch in the stage, its last sequence and then the time at which it entered. */
        private final LongArrayQueue batches = new LongArrayQueue(Long.MAX_VALUE);

        private long enteredSequence;
        private long recordedSequence;

        /** The mean latency of the entries that left the stage last. */
        private long recentNanos;

        private StageTimer(LatencyStage stage, @Nullable StageTimer next, long sequence) {
            this.stage = stage;
            this.next = next;
            enteredSequence = sequence;
            recordedSequence = sequence;
        }

        private void enterStage(long sequence) {
            if (sequence > enteredSequence) {
                enterStage(sequence, clock.getAsLong());
            }
        }

        private void enterStage(long sequence, long nanos) {
            if (sequence > enteredSequence) {
                enteredSequence = sequence;
                batches.addLong(sequence);
                batches.addLong(nanos);
            }
        }

        /** Returns the longest latency of the batches that have left, or 0. */
        private long leaveStage(long sequence) {
            long longestNanos = 0;
            if (batches.peekLong() <= sequence) {
                long nowNanos = clock.getAsLong();
                long firstSequence = recordedSequence;
                long sumNanos = 0;
                do {
                    long lastSequence = batches.pollLong();
                    long latencyNanos = nowNanos - batches.pollLong();
                    recorder.recordLatency(stage, latencyNanos, lastSequence - recordedSequence);
                    sumNanos += latencyNanos * (lastSequence - recordedSequence);
                    recordedSequence = lastSequence;
                    longestNanos = Math.max(longestNanos, latencyNanos);
                } while (batches.peekLong() <= sequence);
                recentNanos = sumNanos / (recordedSequence - firstSequence);
            }
            if (next != null) {
                next.enterStage(sequence);
            }
            return longestNanos;
        }
    }

    private final LongSupplier clock;
    private final LatencyRecorder recorder;
    private final ResultListener listener;
    private final StageTimer sequencing;
    private final StageTimer commit;
    private final StageTimer matching;
    private final StageTimer publishing;
    private long longestMatchingNanos;

    /** Ignores the entries up to startSequence. */
    PairLatencies(LongSupplier clock, LatencyRecorder recorder, ResultListener listener, long startSequence) {
        this.listener = listener;
        this.clock = clock;
        this.recorder = recorder;
        publishing = new StageTimer(LatencyStage.PUBLISHING, null, startSequence);
        matching = new StageTimer(LatencyStage.MATCHING, publishing, startSequence);
        commit = new StageTimer(LatencyStage.COMMIT, matching, startSequence);
        sequencing = new StageTimer(LatencyStage.SEQUENCING, commit, startSequence);
    }

    void recordQueued(long sequence, long arrivalNanos) {
        sequencing.enterStage(sequence, arrivalNanos);
    }

    void recordAppended(long sequence) {
        sequencing.leaveStage(sequence);
    }

    void recordCommitted(long sequence) {
        commit.leaveStage(sequence);
    }

    void recordApplied(long sequence) {
        longestMatchingNanos = Math.max(longestMatchingNanos, matching.leaveStage(sequence));
    }

    void recordPublished(long sequence) {
        long previousSequence = publishing.recordedSequence;
        publishing.leaveStage(sequence);
        if (publishing.recordedSequence > previousSequence) {
            long commitDelayNanos = sequencing.recentNanos + commit.recentNanos;
            listener.onResults(
                    publishing.recordedSequence - previousSequence,
                    commitDelayNanos,
                    commitDelayNanos + matching.recentNanos + publishing.recentNanos);
        }
    }

    /** Returns the longest latency of the matching stage since the last call. */
    long takeLongestMatchingNanos() {
        long result = longestMatchingNanos;
        longestMatchingNanos = 0;
        return result;
    }
}
