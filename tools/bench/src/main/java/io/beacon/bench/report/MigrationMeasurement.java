package io.beacon.bench.report;

import io.beacon.bench.report.RunRecord.ObservedMigration;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.Epochs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Combines a migration's record with the latencies around its SEAL and the next EPOCH_START in the outcome stream. */
final class MigrationMeasurement {
    private static final long MICROS_BEFORE_SEAL = 10_000;
    private static final long MICROS_AFTER_EPOCH_START = 100_000;

    private final ObservedMigration observed;
    private final MigrationRecord record;
    private final RunRecord run;
    private SampleStatistics.PairWindow cutover = new SampleStatistics.PairWindow(0, 0);
    private @Nullable Double sealToEpochStartMillis;

    /** Registers the cutover window with statistics, which has not received samples yet. */
    MigrationMeasurement(ObservedMigration observed, RunRecord run, int pairIndex, SampleStatistics statistics) {
        this.observed = observed;
        this.record = observed.record();
        this.run = run;
        if (pairIndex < 0 || (!record.isCompleted() && record.progress().cutoverEpochNanos() == 0)) {
            return;
        }
        List<EpochChange> changes = run.epochChanges().stream()
                .filter(change -> change.pairId() == record.pairId())
                .toList();
        long grantedEpoch = Epochs.getNextHandoffEpoch(record.sourceEpoch());
        for (int index = 0; index + 1 < changes.size(); index++) {
            if (changes.get(index).seal() && changes.get(index).epoch() == grantedEpoch) {
                long sealNanos = changes.get(index).timestampEpochNanos() - run.originEpochNanos();
                long startNanos = changes.get(index + 1).timestampEpochNanos() - run.originEpochNanos();
                sealToEpochStartMillis = (startNanos - sealNanos) / 1e6;
                cutover = statistics.addPairWindow(
                        pairIndex, sealNanos / 1000 - MICROS_BEFORE_SEAL, startNanos / 1000 + MICROS_AFTER_EPOCH_START);
            }
        }
    }

    int getPairId() {
        return record.pairId();
    }

    RunPeriods.MigrationSpan getSpan() {
        double endSeconds = record.isFinished()
                ? run.convertToSeconds(record.progress().endEpochNanos())
                : Double.POSITIVE_INFINITY;
        return new RunPeriods.MigrationSpan(
                run.convertToSeconds(getStartEpochNanos()), endSeconds, record.isCompleted());
    }

    Report.Migration createResult(@Nullable Double surgeToMigrationMillis) {
        MigrationRecord.Progress progress = record.progress();
        Map<String, Double> phaseStarts = new LinkedHashMap<>();
        putPhaseStart(phaseStarts, "prepare", progress.prepareEpochNanos());
        putPhaseStart(phaseStarts, "snapshot", progress.snapshotEpochNanos());
        putPhaseStart(phaseStarts, "catch_up", progress.catchUpEpochNanos());
        putPhaseStart(phaseStarts, "cutover", progress.cutoverEpochNanos());
        putPhaseStart(phaseStarts, "end", progress.endEpochNanos());
        return new Report.Migration(
                record.symbol(),
                record.automatic(),
                record.isCompleted(),
                progress.throttled(),
                progress.restingOrderCount(),
                progress.intakePerSecond(),
                surgeToMigrationMillis,
                record.getDetectionNanos() == 0 ? null : record.getDetectionNanos() / 1e6,
                phaseStarts.get("end"),
                progress.snapshotMaxPauseNanos() / 1e6,
                cutover.latencies().getPercentileMillis(99),
                cutover.latencies().getPercentileMillis(100),
                cutover.answerDelays().getPercentileMillis(99),
                cutover.unstarvedAnswerDelays().getPercentileMillis(99),
                sealToEpochStartMillis,
                run.convertToSeconds(getStartEpochNanos()),
                phaseStarts,
                record.sourcePartitionId(),
                record.targetPartitionId(),
                observed.targetWasStandby(),
                progress.snapshotBytes(),
                progress.abortReason(),
                record.explanation());
    }

    private long getStartEpochNanos() {
        long prepareEpochNanos = record.progress().prepareEpochNanos();
        return prepareEpochNanos == 0 ? record.requestEpochNanos() : prepareEpochNanos;
    }

    private void putPhaseStart(Map<String, Double> phaseStarts, String phase, long epochNanos) {
        if (epochNanos != 0) {
            phaseStarts.put(phase, (epochNanos - getStartEpochNanos()) / 1e6);
        }
    }
}
