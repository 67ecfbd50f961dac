package io.beacon.bench.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.beacon.history.VerificationResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of report.json, which docs/scenarios.md specifies. A latency is null without samples and infinite for
 * commands that were never accepted. Seconds count from the end of the warm-up.
 */
public record Report(
        String scenario,
        long seed,
        boolean migrationEnabled,
        double scale,
        boolean reduced,
        double durationSeconds,
        double surgeStartSeconds,
        long originEpochMillis,
        long violationCount,
        long unresolvedCommandCount,
        int skippedFaultCount,
        boolean requiredCutoverMissing,
        long acceptedCommandCount,
        long rejectedCommandCount,
        long neverAcceptedCommandCount,
        double acceptedPerSecond,
        long connectionCount,
        long connectionLossCount,
        long disconnectCancelCount,
        long pairMoveCount,
        long sessionMoveCount,
        Topology topology,
        Map<String, Latencies> populations,
        Latencies overall,
        Map<String, Latencies> subsets,
        CutoverBound cutoverBound,
        List<Migration> migrations,
        List<Takeover> takeovers,
        @Nullable Uncross longestUncross,
        List<FaultResult> faults,
        List<EventResult> events,
        Generator generator,
        Machine machine,
        VerificationResult verification,
        List<ResourceSample> resources,
        CpuUsage cpu,
        List<StageLatency> stageLatencies,
        List<Second> timeSeries) {

    /** From the entry that opens the pair, durationMs lasts until that of the last fill, and streamMs until the subscriber has it. */
    public record Uncross(int pairId, long fillCount, double durationMs, double streamMs) {}

    /** partitionCount excludes the spares. */
    public record Topology(
            int pairCount, int partitionCount, int spareCount, int gatewayCount, int journalCount, int feedCount) {}

    public record Latencies(
            long commandCount,
            @Nullable Double baselineP50Ms,
            @Nullable Double baselineP99Ms,
            @Nullable Double worstWindowP99Ms,
            @Nullable Double worstWindowStartSeconds,
            @Nullable Double settledP50Ms,
            @Nullable Double settledP99Ms,
            @Nullable Double maxMs,
            double refusedFraction) {}

    /** phaseStartMs has the start of each phase that was reached, and "end", from the start of the migration */
    public record Migration(
            String pair,
            boolean automatic,
            boolean completed,
            boolean throttled,
            long restingOrderCount,
            long intakePerSecond,
            @Nullable Double surgeToMigrationMs,
            @Nullable Double detectionMs,
            @Nullable Double durationMs,
            double snapshotMaxPauseMs,
            @Nullable Double cutoverP99Ms,
            @Nullable Double cutoverMaxMs,
            @Nullable Double cutoverAnswerP99Ms,
            @Nullable Double unstarvedCutoverAnswerP99Ms,
            @Nullable Double sealToEpochStartMs,
            double startSeconds,
            Map<String, Double> phaseStartMs,
            int sourcePartition,
            int targetPartition,
            boolean targetWasStandby,
            long snapshotBytes,
            String abortReason,
            String explanation) {}

    public record Takeover(
            int pairId,
            int targetPartition,
            double atSeconds,
            @Nullable Double cutoverP99Ms,
            @Nullable Double cutoverAnswerP99Ms,
            @Nullable Double unstarvedCutoverAnswerP99Ms) {}

    /** phase and afterSeal say where the migration's source was when the fault was injected. */
    public record FaultResult(
            String role,
            String action,
            String phase,
            boolean afterSeal,
            String node,
            double atSeconds,
            double recoveryMs,
            @Nullable Double maxLatencyMs) {}

    /** An operator event, or a fault that could not be injected. error is null after success. */
    public record EventResult(
            double atSeconds,
            String action,
            String subject,
            @Nullable String error) {}

    /**
     * The load generator's own behavior after the warm-up.
     *
     * @param utilization that of its busiest thread
     * @param bottleneck whether its send lag is at least half of the latency in the worst window, both as p99
     * @param stealCores the mean steal time of each generator process's machine
     */
    public record Generator(
            int threadCount,
            double utilization,
            boolean bottleneck,
            @Nullable Double sendLagP50Ms,
            @Nullable Double sendLagP99Ms,
            @Nullable Double sendLagWorstWindowP99Ms,
            @Nullable Double sendLagMaxMs,
            long garbageCollectionCount,
            long garbageCollectionMs,
            List<Double> stealCores) {}

    /** The nodes that run on the bench process's machine, by role. */
    public record ResourceSample(double atSeconds, Map<String, RoleResources> roles) {}

    /** Sums over a role's processes. cpuCores is the mean since the previous sample. */
    public record RoleResources(int processCount, long anonymousMebibytes, double cpuCores, long threadCount) {
        public RoleResources addResources(RoleResources other) {
            return new RoleResources(
                    processCount + other.processCount,
                    anonymousMebibytes + other.anonymousMebibytes,
                    cpuCores + other.cpuCores,
                    threadCount + other.threadCount);
        }
    }

    /** One stage in one second. Each latency is the highest among the role's threads; slowestThread had maxMs. */
    public record StageLatency(
            int second,
            String role,
            String stage,
            long count,
            double p50Ms,
            double p99Ms,
            double maxMs,
            String slowestThread) {
        public StageLatency mergeThreads(StageLatency other) {
            return new StageLatency(
                    second,
                    role,
                    stage,
                    count + other.count,
                    Math.max(p50Ms, other.p50Ms),
                    Math.max(p99Ms, other.p99Ms),
                    Math.max(maxMs, other.maxMs),
                    maxMs >= other.maxMs ? slowestThread : other.slowestThread);
        }
    }

    public record Machine(
            int coreCount,
            String operatingSystem,
            String javaVersion,
            @Nullable Double stealFraction) {}

    public record Second(
            int second,
            long intendedCount,
            long acceptedCount,
            @Nullable Double sendLagP99Ms,
            Percentiles cancels,
            Percentiles refusals,
            Map<String, Percentiles> populations,
            List<Percentiles> generators,
            Map<String, Percentiles> subsets) {}

    public record Percentiles(
            long commandCount,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms,
            @Nullable Double maxMs) {}

    /** JSON has no infinity. Parsers read 1e999 as one, so it fails every comparison with a limit. */
    private static final class NumberSerializer extends JsonSerializer<Double> {
        private static final MathContext PRECISION = new MathContext(7);

        @Override
        public void serialize(Double value, JsonGenerator json, SerializerProvider provider) throws IOException {
            json.writeNumber(
                    value.isInfinite()
                            ? "1e999"
                            : BigDecimal.valueOf(value).round(PRECISION).toPlainString());
        }
    }

    public boolean isPassed() {
        return violationCount == 0 && unresolvedCommandCount == 0 && skippedFaultCount == 0 && !requiredCutoverMissing;
    }

    public void writeFile(Path file) throws IOException {
        JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .addModule(new SimpleModule()
                        .addSerializer(Double.class, new NumberSerializer())
                        .addSerializer(double.class, new NumberSerializer()))
                .build()
                .writerWithDefaultPrettyPrinter()
                .writeValue(file.toFile(), this);
    }
}
