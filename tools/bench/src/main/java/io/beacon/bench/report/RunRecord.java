package io.beacon.bench.report;

import io.beacon.bench.scenario.Fault;
import io.beacon.coordinator.admin.MigrationRecord;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What was observed during a run, besides the samples and the history.
 *
 * @param originEpochNanos the end of the warm-up
 * @param connectionCount the sessions that were logged in at that time
 * @param skippedFaultCount the scheduled faults that were not injected
 */
public record RunRecord(
        long originEpochNanos,
        long connectionCount,
        long connectionLossCount,
        long disconnectCancelCount,
        long sessionMoveCount,
        GeneratorUsage generatorUsage,
        List<ObservedMigration> migrations,
        List<EpochChange> epochChanges,
        Report.@Nullable Uncross longestUncross,
        List<InjectedFault> faults,
        int skippedFaultCount,
        List<Report.EventResult> events,
        List<Report.ResourceSample> resources,
        List<ThreadInterval> threadIntervals,
        List<Report.StageLatency> stageLatencies,
        @Nullable Double stealFraction) {
    /** The subject of the "check" event whose error describes a drain timeout. */
    public static final String DRAIN_EVENT_SUBJECT = "drain";

    public record GeneratorUsage(
            int threadCount,
            double utilization,
            long collectionCount,
            long collectionMillis,
            List<Double> stealCores) {}

    public record ObservedMigration(MigrationRecord record, boolean targetWasStandby) {}

    public record InjectedFault(
            Fault fault,
            String node,
            String phase,
            boolean afterSeal,
            double atSeconds,
            List<Integer> affectedPairIds) {}

    /** Returns the time at which the drain timed out, if it did. */
    public OptionalLong findDrainTimeoutEpochNanos() {
        return events.stream()
                .filter(event ->
                        event.action().equals("check") && event.subject().equals(DRAIN_EVENT_SUBJECT))
                .mapToLong(event -> originEpochNanos + (long) (event.atSeconds() * 1e9))
                .findFirst();
    }

    double convertToSeconds(long epochNanos) {
        return (epochNanos - originEpochNanos) / 1e9;
    }
}
