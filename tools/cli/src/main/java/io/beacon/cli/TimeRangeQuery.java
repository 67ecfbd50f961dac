package io.beacon.cli;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Passes each outcome of a pair from startTime until before endTime to visitor.
 *
 * @param maxDecreaseNanos the scan continues for this long after endTime
 */
record TimeRangeQuery(Instant startTime, Instant endTime, long maxDecreaseNanos, Consumer<OutcomeDecoder> visitor)
        implements JournalScanner.Query {
    /** Returns, by pairId, the most by which a timestamp in the pair's journal is below an earlier one. */
    static Map<Integer, Long> findMaxDecreaseNanos(JournalScanner scanner, List<PairDefinition> pairs) {
        Map<Integer, Long> decreaseNanosByPairId = new HashMap<>();
        JournalScanner.Query search = new JournalScanner.Query() {
            @Override
            public boolean canStartFrom(PairState checkpoint) {
                return true;
            }

            @Override
            public boolean visitOutcome(OutcomeDecoder outcome) {
                return true;
            }

            @Override
            public void visitFinalState(PairState state) {
                decreaseNanosByPairId.put(
                        state.getPairId(), state.getTimestampBounds().getMaxDecreaseNanos());
            }
        };
        scanner.scanPairs(pairs, pair -> search);
        return decreaseNanosByPairId;
    }

    /** No checkpoint precedes a range without a start. */
    @Override
    public long getMaxCheckpointSequence() {
        return startTime.equals(Instant.MIN) ? 0 : Long.MAX_VALUE;
    }

    @Override
    public boolean canStartFrom(PairState checkpoint) {
        return Instant.ofEpochSecond(0, checkpoint.getTimestampBounds().getHighestNanos())
                .isBefore(startTime);
    }

    @Override
    public boolean visitOutcome(OutcomeDecoder outcome) {
        Instant time = Instant.ofEpochSecond(0, outcome.timestampNanos());
        if (!time.isBefore(startTime) && time.isBefore(endTime)) {
            visitor.accept(outcome);
        }
        return time.minusNanos(maxDecreaseNanos).isBefore(endTime);
    }
}
