package io.beacon.cli;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Passes each outcome of a pair from startTime until before endTime to visitor.
 *
 * @param maxDecreaseNanos the scan continues for this long after endTime
 */
record TimeRangeQuery(Instant startTime, Instant endTime, long maxDecreaseNanos, Consumer<OutcomeDecoder> visitor)
        implements JournalScanner.Query {
    /** Returns the most by which a timestamp in the pair's journal is below an earlier one. */
    static long findMaxDecreaseNanos(JournalScanner scanner, PairDefinition pair) {
        var search = new JournalScanner.Query() {
            long decreaseNanos;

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
                decreaseNanos = state.getTimestampBounds().getMaxDecreaseNanos();
            }
        };
        scanner.scanPair(pair, search);
        return search.decreaseNanos;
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
