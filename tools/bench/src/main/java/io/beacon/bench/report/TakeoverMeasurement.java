package io.beacon.bench.report;

import io.beacon.protocol.Epochs;
import java.util.Comparator;
import java.util.List;

/** The latencies around an EPOCH_START that begins a term. They include the silence that caused the takeover. */
record TakeoverMeasurement(EpochChange start, double atSeconds, SampleStatistics.PairWindow window) {
    private static final long WINDOW_MICROS = 100_000;

    /** Registers a window for each takeover after the warm-up with statistics, which has not received samples yet. */
    static List<TakeoverMeasurement> createMeasurements(
            RunRecord run, List<Integer> pairIds, SampleStatistics statistics) {
        return run.epochChanges().stream()
                .filter(change -> Epochs.getHandoffCount(change.epoch()) == 0
                        && change.timestampEpochNanos() >= run.originEpochNanos()
                        && pairIds.contains(change.pairId()))
                .sorted(Comparator.comparingLong(EpochChange::timestampEpochNanos))
                .map(change -> {
                    long startMicros = (change.timestampEpochNanos() - run.originEpochNanos()) / 1000;
                    return new TakeoverMeasurement(
                            change,
                            startMicros / 1e6,
                            statistics.addPairWindow(
                                    pairIds.indexOf(change.pairId()),
                                    startMicros - WINDOW_MICROS,
                                    startMicros + WINDOW_MICROS));
                })
                .toList();
    }

    Report.Takeover createResult() {
        return new Report.Takeover(
                start.pairId(),
                start.partitionId(),
                atSeconds,
                window.latencies().getPercentileMillis(99),
                window.answerDelays().getPercentileMillis(99),
                window.unstarvedAnswerDelays().getPercentileMillis(99));
    }
}
