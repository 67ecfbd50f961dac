package io.beacon.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.bench.TestPlans;
import io.beacon.bench.scenario.DemoScenario;
import io.beacon.bench.scenario.Fault;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.Population;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.history.HistoryVerifier;
import io.beacon.history.MemoryHistory;
import io.beacon.history.VerificationResult;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.MigrationPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test has one command per millisecond on the hot pair, for 10 s after a warm-up. The surge starts at 2 s. */
class ReportBuilderTest {
    private static final long ORIGIN_EPOCH_NANOS = 1_800_000_000_000_000_000L;
    private static final long SOURCE_EPOCH = Epochs.createEpoch(1, 0);

    private LoadPlan plan = TestPlans.createPlan(
            "{duration_seconds: 10, surges: [{pairs: 1, at_seconds: 2, ramp_seconds: 1, per_second: 1000}]}");
    private final List<RunRecord.ObservedMigration> migrations = new ArrayList<>();
    private final List<EpochChange> epochChanges = new ArrayList<>();
    private final List<RunRecord.InjectedFault> faults = new ArrayList<>();
    private final List<ThreadInterval> threadIntervals = new ArrayList<>();
    private IntUnaryOperator sendLagMicrosByMillis = millis -> 0;
    private ObjIntConsumer<Sample> adjustSample = (sample, millis) -> {};
    private List<Double> stealCores = List.of(0.0, 0.0);
    private int skippedFaultCount;
    private VerificationResult verification = HistoryVerifier.verifyHistory(new MemoryHistory());

    @TempDir
    Path directory;

    @Test
    void shouldReportGroupsGatewaysQuietPairsAndRestingFillsSeparately() throws IOException {
        plan = TestPlans.createPlan("""
                {duration_seconds: 10, sessions: [{name: makers}, {name: retail}],
                 flows: [{per_second: 1000}, {pairs: 4, per_second: 2}]}""");
        adjustSample = (sample, millis) -> {
            int remainder = Math.floorMod(millis, 1000);
            sample.groupIndex = remainder == 1 ? 1 : 0;
            sample.gatewayIndex = remainder == 2 ? 1 : 0;
            sample.pairIndex = remainder == 3 ? 3 : 0;
            sample.restingFill = remainder == 4;
        };

        Report report = buildReport(millis -> Math.floorMod(millis, 1000) < 5 ? 100 + Math.floorMod(millis, 1000) : 50);

        assertThat(report.overall().commandCount()).isEqualTo(9990);
        assertThat(report.subsets().get("group/makers").worstWindowP99Ms()).isEqualTo(0.05);
        assertThat(Stream.of("group/retail", "gateway/1", "quiet_pairs", "resting_fills")
                        .map(name -> report.subsets().get(name).worstWindowP99Ms()))
                .containsExactly(0.101, 0.102, 0.103, 0.104);
        assertThat(report.timeSeries().get(5).subsets().get("quiet_pairs"))
                .isEqualTo(new Report.Percentiles(1, 0.103, 0.103, 0.103));
    }

    @Test
    void shouldReportThePairsThatAFaultDoesNotAffectWhileItLasts() throws IOException {
        Fault fault = new Fault();
        fault.durationSeconds = 2.0;
        faults.add(new RunRecord.InjectedFault(fault, "partition-0", "none", false, 3, List.of(1)));
        adjustSample = (sample, millis) -> sample.pairIndex = Math.floorMod(millis, 2);

        Report.Latencies unaffected =
                buildReport(millis -> millis % 2 == 0 ? 90_000 : 200).subsets().get("unaffected_pairs");

        assertThat(unaffected.commandCount()).isEqualTo(1000);
        assertThat(unaffected.maxMs()).isEqualTo(0.2);
    }

    @Test
    void shouldReportTheCutoverWithoutTheSessionsOfAStarvedGenerator() throws IOException {
        stealCores = List.of(0.9, 1.0);
        addMigration(3500, 4000, 4020);

        Report report = buildReport(millis -> millis % 2 == 0 ? 100 : 200);

        assertThat(report.pairMoveCount()).isEqualTo(1);
        assertThat(report.migrations().get(0).cutoverAnswerP99Ms()).isEqualTo(0.2);
        assertThat(report.migrations().get(0).unstarvedCutoverAnswerP99Ms()).isEqualTo(0.1);
        assertThat(report.subsets().get("unstarved_generators").maxMs()).isEqualTo(0.1);
    }

    @Test
    void shouldPassTheDemoOnlyIfACutoverWasMeasured() throws IOException {
        plan = new LoadPlan(DemoScenario.createForMachine(1, 1024).scenario(), TestPlans.CATALOG.getTradingPairs(), 7);
        verification = new VerificationResult(0, List.of(), verification.counts());
        Report unmeasured = buildReport(millis -> 100);
        addMigration(3500, 4000, 4020);
        Report measured = buildReport(millis -> 100);

        assertThat(ReportText.formatReport(unmeasured)).doesNotContain("PASSED").contains("FAILED: no cutover");
        assertThat(unmeasured.isPassed()).isFalse();
        assertThat(ReportText.formatReport(measured)).contains("PASSED").doesNotContain("FAILED");
        assertThat(measured.isPassed()).isTrue();
    }

    @Test
    void shouldDivideTheCpuTimeOfLikeThreadsByTheResults() throws IOException {
        for (int second = 0; second < 11; second++) {
            double runSeconds = second < 7 ? 0.125 : 0.25;
            threadIntervals.add(new ThreadInterval(
                    second,
                    second + 1,
                    List.of(
                            new ThreadInterval.ThreadTime("gateway", "shard", 1, runSeconds, 0.5, 0.125),
                            new ThreadInterval.ThreadTime("gateway", "shard", 2, runSeconds, 0, 0),
                            new ThreadInterval.ThreadTime("gateway", "send", 3, 0.125, 0, 0))));
        }

        CpuUsage cpu = buildReport(millis -> 100).cpu();

        assertThat(cpu.seconds()).hasSize(10);
        assertThat(cpu.seconds().get(0).rows().get(0).cores()).isEqualTo(0.375);
        assertThat(cpu.settled().rows())
                .containsExactly(
                        new CpuUsage.Row("gateway", "all", 3, 0.625, 0.125, 0.5, 625.0, 0.75),
                        new CpuUsage.Row("gateway", "shard", 2, 0.5, 0.125, 0.5, 500.0, 0.75),
                        new CpuUsage.Row("gateway", "send", 1, 0.125, 0, 0, 125.0, 0.125));
    }

    @Test
    void shouldReportEachGeneratorProcessSeparately() throws IOException {
        Report report = buildReport(millis -> millis % 2 == 0 ? 100 : 200);

        assertThat(report.timeSeries().get(3).generators())
                .containsExactly(
                        new Report.Percentiles(500, 0.1, 0.1, 0.1), new Report.Percentiles(500, 0.2, 0.2, 0.2));
    }

    @Test
    void shouldFailARunThatSkippedAFault() throws IOException {
        verification = new VerificationResult(0, List.of(), verification.counts());
        Report complete = buildReport(millis -> 100);
        skippedFaultCount = 1;
        Report incomplete = buildReport(millis -> 100);

        assertThat(complete.isPassed()).isTrue();
        assertThat(ReportText.formatReport(complete)).contains("PASSED").doesNotContain("FAILED");
        assertThat(incomplete.isPassed()).isFalse();
        assertThat(ReportText.formatReport(incomplete))
                .contains("FAILED: 1 of 1 faults were not injected")
                .doesNotContain("PASSED");
    }

    @Test
    void shouldFindAWorstWindowThatSpansTwoSeconds() throws IOException {
        // Six slow commands on each side of 5 s are under 1% of either whole second.
        Report report = buildReport(
                millis -> millis < 0 ? 900_000 : millis >= 4994 && millis < 5006 ? 40_000 : millis < 2000 ? 100 : 200);
        Report.Latencies hot = report.populations().get("hot");
        assertThat(hot.baselineP99Ms()).isEqualTo(0.1);
        assertThat(hot.worstWindowP99Ms()).isCloseTo(40, withinPercentage(1));
        assertThat(hot.settledP99Ms()).isEqualTo(0.2);
        assertThat(report.timeSeries())
                .hasSize(10)
                .allMatch(second -> second.populations().get("hot").p99Ms() <= 0.2);
        assertThat(report.populations().get("other").worstWindowP99Ms()).isNull();
        assertThat(report.acceptedCommandCount()).isEqualTo(10_000);
        assertThat(report.acceptedPerSecond()).isEqualTo(1000);
    }

    @Test
    void shouldHaveAFiniteP99WhileAtMostOnePercentAreNeverAccepted() throws IOException {
        Report report = buildReport(millis -> millis >= 5000 && millis < 5010 ? Sample.INFINITE_MICROS : 100);
        assertThat(report.populations().get("hot").worstWindowP99Ms()).isEqualTo(0.1);
        assertThat(report.populations().get("hot").maxMs()).isInfinite();
    }

    @Test
    void shouldWriteAnInfiniteP99AsANumberAboveEveryLimit() throws IOException {
        Path file = directory.resolve("report.json");
        buildReport(millis -> millis >= 5000 && millis < 5011 ? Sample.INFINITE_MICROS : 100)
                .writeFile(file);
        JsonNode json = new ObjectMapper().readTree(file.toFile());
        assertThat(json.at("/populations/hot/worst_window_p99_ms").doubleValue())
                .isInfinite();
        assertThat(json.at("/populations/hot/refused_fraction").doubleValue()).isEqualTo(0.0011);
        assertThat(json.at("/never_accepted_command_count").intValue()).isEqualTo(11);
        assertThat(json.at("/topology/pair_count").intValue()).isEqualTo(4);
    }

    @Test
    void shouldMeasureTheCutoverFromBeforeTheSealToAfterTheEpochStart() throws IOException {
        addMigration(3500, 4000, 4020);
        Report report = buildReport(millis -> switch (millis) {
            case 3989, 4121 -> 90_000;
            case 3990 -> 30_000;
            case 4120 -> 20_000;
            default -> millis < 5000 ? 1000 : 200;
        });
        Report.Migration migration = report.migrations().get(0);
        assertThat(migration.cutoverMaxMs()).isCloseTo(30, withinPercentage(1));
        assertThat(migration.cutoverP99Ms()).isCloseTo(20, withinPercentage(1));
        assertThat(migration.durationMs()).isEqualTo(520);
        assertThat(migration.detectionMs()).isEqualTo(200);
        assertThat(report.populations().get("hot").settledP99Ms()).isEqualTo(0.2);
    }

    @Test
    void shouldEndTheCutoverAnswerDelayAtARefusal() throws IOException {
        addMigration(3500, 4000, 4020);
        Report report = buildReport(millis -> millis >= 4000 && millis < 4010 ? Sample.INFINITE_MICROS : 100);
        Report.Migration migration = report.migrations().get(0);
        assertThat(migration.cutoverP99Ms()).isInfinite();
        assertThat(migration.cutoverAnswerP99Ms()).isCloseTo(7, withinPercentage(1));
    }

    @Test
    void shouldMissTheCutoverBoundWithoutAddingAViolation() throws IOException {
        addMigration(3500, 4000, 4020);
        Report report = buildReport(millis -> millis >= 4000 && millis < 4010 ? 900_000 : 100);
        Path file = directory.resolve("report.json");
        report.writeFile(file);

        assertThat(new ObjectMapper()
                        .readTree(file.toFile())
                        .at("/cutover_bound/met")
                        .toString())
                .isEqualTo("false");
        assertThat(report.violationCount()).isEqualTo(report.verification().violationCount());
        assertThat(ReportText.formatReport(report)).contains("Cutover bound MISSED: 0 of 1", "withheld 12.5%");
        assertThat(ReportText.formatReport(report).lines()).last().asString().startsWith("NOT ALL PROMISES HELD");
    }

    @Test
    void shouldMeetTheCutoverBoundWithPromptRefusalsAndReportTheirRetries() throws IOException {
        addMigration(3500, 4000, 4020);
        Report report = buildReport(millis -> millis >= 4000 && millis < 4010 ? Sample.INFINITE_MICROS : 100);

        assertThat(ReportText.formatReport(report))
                .contains("Cutover bound MET: 1 of 1", "infinite ms with retries")
                .doesNotContain("NOT ALL PROMISES HELD");
    }

    @Test
    void shouldGiveNoVerdictOnTheCutoverBoundWithoutACutover() throws IOException {
        assertThat(buildReport(millis -> 100).cutoverBound().getMet()).isNull();
    }

    @Test
    void shouldMeasureOnlyTheFirstMigrationOfASurgeFromItsStart() throws IOException {
        addMigration(1000, 1100, 1120);
        addMigration(8200, 8300, 8320);
        addMigration(9000, 9100, 9120);

        List<Report.Migration> results = buildReport(millis -> 100).migrations();

        assertThat(results.get(0).surgeToMigrationMs()).isNull();
        assertThat(results.get(1).surgeToMigrationMs()).isCloseTo(6200, withinPercentage(0.01));
        assertThat(results.get(2).surgeToMigrationMs()).isNull();
    }

    @Test
    void shouldNameTheGeneratorAsBottleneckOnlyForLagInTheWorstWindow() throws IOException {
        IntUnaryOperator latencyMicrosByMillis = millis -> millis >= 5000 && millis < 5100 ? 40_000 : 100;

        sendLagMicrosByMillis = millis -> millis >= 5000 && millis < 5100 ? 30_000 : 0;
        assertThat(buildReport(latencyMicrosByMillis).generator().bottleneck()).isTrue();
        IntUnaryOperator withRefusals =
                millis -> millis / 1000 == 3 ? Sample.INFINITE_MICROS : latencyMicrosByMillis.applyAsInt(millis);
        assertThat(buildReport(withRefusals).generator().bottleneck()).isTrue();

        sendLagMicrosByMillis = millis -> millis >= 8000 && millis < 8100 ? 30_000 : 0;
        assertThat(buildReport(latencyMicrosByMillis).generator().bottleneck()).isFalse();
    }

    @Test
    void shouldAttributeEachGapToItsOwnFault() throws IOException {
        addFault(3.0, 1);
        addFault(6.0, 1);
        addFault(6.0, 2);
        addFault(9.0, 1);
        Report report = buildReport(millis -> {
            int resultMillis = millis >= 3050 && millis < 3300 ? 3300 : millis >= 6000 && millis < 6700 ? 6700 : millis;
            return millis >= 9500 ? Sample.INFINITE_MICROS : (resultMillis - millis) * 1000 + 100;
        });
        assertThat(report.faults())
                .extracting(Report.FaultResult::recoveryMs)
                .containsExactly(251.0, 700.0, 0.0, Double.POSITIVE_INFINITY);
    }

    /** The gateway's sessions wait for 1.2 s, and some of their commands are then refused in every attempt. */
    @Test
    void shouldEndTheRecoveryFromAGatewayFaultAtARefusal() throws IOException {
        addGatewayFault(3.0);

        Report report = buildReport(millis -> switch (millis) {
            case 3010 -> 1_200_000;
            case 4200 -> Sample.INFINITE_MICROS;
            default -> 100;
        });

        assertThat(report.faults().get(0).recoveryMs()).isCloseTo(1200, withinPercentage(1));
        assertThat(report.faults().get(0).maxLatencyMs()).isInfinite();
    }

    /** For 5 s one gateway refuses every attempt within 7 ms, while the other delivers results. */
    @Test
    void shouldCountTheTimeForWhichAGatewayRefusesEveryAttempt() throws IOException {
        addGatewayFault(3.0);

        Report report = buildReport(
                millis -> millis >= 3000 && millis <= 8000 && millis % 2 == 0 ? Sample.INFINITE_MICROS : 100);

        assertThat(report.faults().get(0).recoveryMs()).isEqualTo(5007);
    }

    private void addGatewayFault(double atSeconds) {
        Fault fault = new Fault();
        fault.role = Fault.Victim.GATEWAY;
        faults.add(new RunRecord.InjectedFault(fault, "gateway-0", "none", false, atSeconds, List.of(1)));
    }

    private void addFault(double atSeconds, int pairId) {
        faults.add(new RunRecord.InjectedFault(new Fault(), "partition-0", "none", false, atSeconds, List.of(pairId)));
    }

    private void addMigration(long prepareMillis, long sealMillis, long epochStartMillis) {
        long prepareNanos = convertToEpochNanos(prepareMillis);
        long sealNanos = convertToEpochNanos(sealMillis);
        long endNanos = convertToEpochNanos(epochStartMillis);
        MigrationRecord.Progress progress = new MigrationRecord.Progress(
                MigrationPhase.COMPLETED,
                "NONE",
                prepareNanos,
                prepareNanos,
                prepareNanos,
                sealNanos,
                endNanos,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                false);
        MigrationRecord record = new MigrationRecord(
                1,
                1,
                "PAIR-1",
                0,
                1,
                SOURCE_EPOCH,
                true,
                MigrationRecord.Trigger.SURGE,
                "",
                convertToEpochNanos(prepareMillis - 200),
                prepareNanos,
                progress);
        migrations.add(new RunRecord.ObservedMigration(record, false));
        long targetEpoch = Epochs.getNextHandoffEpoch(SOURCE_EPOCH);
        epochChanges.add(new EpochChange(1, false, SOURCE_EPOCH, 0, 0));
        epochChanges.add(new EpochChange(1, true, targetEpoch, 1, sealNanos));
        epochChanges.add(new EpochChange(2, false, targetEpoch, 1, sealNanos));
        epochChanges.add(new EpochChange(1, false, targetEpoch, 1, endNanos));
    }

    @Test
    void shouldApplyTheCutoverBoundToATakeoverWithoutAFault() throws IOException {
        epochChanges.add(new EpochChange(1, false, Epochs.getNextTermEpoch(0), 0, convertToEpochNanos(-9_000)));
        epochChanges.add(
                new EpochChange(1, false, Epochs.getNextTermEpoch(SOURCE_EPOCH), 1, convertToEpochNanos(3_000)));

        Report report = buildReport(millis -> millis >= 2_920 && millis < 2_940 ? 80_000 : 1_000);

        assertThat(report.takeovers())
                .singleElement()
                .extracting(Report.Takeover::atSeconds)
                .isEqualTo(3.0);
        assertThat(report.takeovers().get(0).cutoverAnswerP99Ms()).isBetween(79.0, 81.0);
        assertThat(report.cutoverBound().getMet()).isFalse();
    }

    private static long convertToEpochNanos(long millis) {
        return ORIGIN_EPOCH_NANOS + millis * 1_000_000;
    }

    /** The samples pass through two sample files. */
    private Report buildReport(IntUnaryOperator latencyMicrosByMillis) throws IOException {
        Path sampleDirectory = Files.createTempDirectory(directory, "samples");
        try (SampleFile first = new SampleFile(sampleDirectory, 0, 0);
                SampleFile second = new SampleFile(sampleDirectory, 1, 1)) {
            Sample sample = new Sample();
            sample.population = Population.HOT;
            for (int millis = -10_000; millis < 10_000; millis++) {
                sample.intendedMicros = millis * 1000L;
                sample.latencyMicros = latencyMicrosByMillis.applyAsInt(millis);
                sample.sendLagMicros = sendLagMicrosByMillis.applyAsInt(millis);
                sample.refused = sample.latencyMicros == Sample.INFINITE_MICROS;
                sample.refusalMicros = sample.refused ? 7000 : 0;
                adjustSample.accept(sample, millis);
                (millis % 2 == 0 ? first : second).appendSample(sample);
            }
        }
        RunRecord run = new RunRecord(
                ORIGIN_EPOCH_NANOS,
                1,
                0,
                0,
                0,
                new RunRecord.GeneratorUsage(1, 0, 0, 0, stealCores),
                migrations,
                epochChanges,
                null,
                faults,
                skippedFaultCount,
                List.of(),
                List.of(),
                threadIntervals,
                List.of(),
                0.125);
        ReportBuilder builder = new ReportBuilder(plan, run);
        SampleFile.readSamples(sampleDirectory, builder::recordSample);
        return builder.buildReport("test", true, false, TestPlans.CATALOG, verification);
    }
}
