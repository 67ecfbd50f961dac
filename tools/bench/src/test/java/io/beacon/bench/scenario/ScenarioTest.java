package io.beacon.bench.scenario;

import static io.beacon.bench.TestPlans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioTest {
    private static final Path SCENARIO_DIRECTORY = Path.of("../..", "scenarios");

    @TempDir
    Path directory;

    @Test
    void shouldAcceptEveryPublishedScenario() throws IOException {
        try (Stream<Path> files = Files.list(SCENARIO_DIRECTORY)) {
            assertThat(files).isNotEmpty().allSatisfy(file -> assertThat(
                            planScenario(Scenario.readFile(file)).getPeakPerSecond())
                    .isPositive());
        }
    }

    @Test
    void shouldGiveSliceTheSpecifiedLoad() {
        LoadPlan plan = planScenario(Scenario.readFile(SCENARIO_DIRECTORY.resolve("slice.yaml")));
        assertThat(plan.getSessions()).hasSize(6000);
        assertThat(plan.getPeakPerSecond()).isEqualTo(39 * 3000 + 200_000);
        assertThat(plan.getPairs().get(0).preloadOrderCount()).isGreaterThan(2_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"weak-source.yaml", "weak-source-saturated.yaml"})
    void shouldKeepPreloadAndFlowBelowTheAccountOrderLimitWithAnySeed(String fileName) {
        Scenario scenario = Scenario.readFile(SCENARIO_DIRECTORY.resolve(fileName));
        List<PairDefinition> pairs = planScenario(scenario).getPairs().stream()
                .map(PairPlan::definition)
                .toList();

        for (long seed = 1; seed <= 300; seed++) {
            IntSummaryStatistics counts = streamPreloadOrderCounts(new LoadPlan(scenario, pairs, seed))
                    .summaryStatistics();

            assertThat(counts.getMax() * 11 / 10 + 16)
                    .as("seed=%d", seed)
                    .isLessThan(pairs.get(0).maxAccountOrderCount());
            assertThat(counts.getSum()).as("seed=%d", seed).isBetween(2_100_000L, 2_100_000 + counts.getCount());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1000000, 300000, 300000, 100000",
        "2000000, 450000, 825000, 275000",
        "2400000, 450000, 900000, 600000",
        "2850000, 475000, 950000, 950000"
    })
    void shouldMoveOnlyAnAccountsExcessPreloadToOtherAccounts(
            int orderCount, int expectedSharedCount, int expectedMediumCount, int expectedSmallCount) {
        LoadPlan plan = createPlan("""
                sessions: [{count: 2, sessions_per_account: 2, weight: 3, skew: 0}, {count: 1, weight: 3}, {count: 1}]
                preloads: [{pairs: 1, order_count: %d}]
                """.formatted(orderCount));

        assertThat(streamPreloadOrderCounts(plan).asDoubleStream().toArray())
                .containsExactly(
                        new double[] {expectedSharedCount, expectedSharedCount, expectedMediumCount, expectedSmallCount
                        },
                        within(1.0));
    }

    @Test
    void shouldScaleRatesAndPreloads() {
        Scenario scenario = Scenario.readFile(SCENARIO_DIRECTORY.resolve("slice.yaml"));
        scenario.scaleLoad(0.1);
        LoadPlan plan = planScenario(scenario);
        assertThat(plan.getPeakPerSecond()).isCloseTo(31_700, within(1e-6));
        assertThat(plan.getPreloadOrderCount()).isEqualTo(210_000 + 39 * 500);
    }

    @Test
    void shouldGiveCrashEachFaultOfEachPartyInEachPhase() {
        List<Fault> faults = Scenario.readFile(SCENARIO_DIRECTORY.resolve("crash.yaml")).faults;
        for (Fault.Victim role : List.of(Fault.Victim.COORDINATOR, Fault.Victim.SOURCE, Fault.Victim.TARGET)) {
            for (Fault.Action action : List.of(Fault.Action.KILL, Fault.Action.PAUSE, Fault.Action.PARTITION)) {
                assertThat(faults.stream()
                                .filter(fault -> fault.role == role && fault.action == action)
                                .map(fault -> fault.afterSeal ? "after_seal" : fault.phase.getLabel()))
                        .contains("prepare", "snapshot", "catch_up", "cutover", "after_seal", "completed");
            }
        }
    }

    @Test
    void shouldGiveADominantSessionItsOwnShard() {
        LoadPlan plan = createPlan("sessions: [{count: 1, weight: 100}, {count: 30, skew: 0}]");
        List<List<SessionPlan>> shards = plan.divideSessions(plan.getSessions(), 4);
        assertThat(shards).extracting(List::size).containsExactly(1, 10, 10, 10);
        assertThat(shards.stream().flatMap(List::stream).map(SessionPlan::index))
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldReduceTheDemoOnlyOnASmallMachine() {
        DemoScenario small = DemoScenario.createForMachine(2, 8192);
        DemoScenario full = DemoScenario.createForMachine(64, 131_072);
        assertThat(small.reduced()).isTrue();
        assertThat(planScenario(small.scenario()).getPeakPerSecond()).isLessThan(10_000);
        assertThat(full.reduced()).isFalse();
        assertThat(planScenario(full.scenario()).getPeakPerSecond()).isEqualTo(317_000);
    }

    @Test
    void shouldStartAndEndASurgeAtTheScheduledRate() {
        PairPlan pair = createPlan("""
                        flows: [{schedule: [{at_seconds: 1, per_second: 100}, {at_seconds: 3, per_second: 300}]}]
                        surges: [{pairs: 1, at_seconds: 10, ramp_seconds: 2, hold_seconds: 3, decline_seconds: 4, per_second: 1300}]
                        """).getPairs().get(0);
        assertThat(Stream.of(-5, 2, 10, 11, 12, 15, 16, 19).map(seconds -> pair.getMeanPerSecondAt(seconds)))
                .containsExactly(100.0, 200.0, 300.0, 800.0, 1300.0, 1300.0, 1050.0, 300.0);
    }

    @Test
    void shouldKeepTheMeanRateWithMicrobursts() {
        PairPlan pair = createPlan(
                        "flows: [{per_second: 1000, microbursts: {interval_millis: 50, duration_millis: 5, factor: 4}}]")
                .getPairs()
                .get(0);
        double[] rates = LongStream.range(-500, 500)
                .mapToDouble(pair::getPerSecondInMillisecond)
                .toArray();
        assertThat(Arrays.stream(rates).sum() / rates.length).isCloseTo(1000, within(1e-6));
        assertThat(Arrays.stream(rates).filter(rate -> rate == 4000).count()).isEqualTo(100);
    }

    @Test
    void shouldKeepTheTotalRateWithPairSkew() {
        LoadPlan plan = createPlan("flows: [{pairs: [4, 1-3], per_second: 25, pair_skew: 1}]");
        assertThat(plan.getPairs().stream().map(pair -> Math.round(pair.getMeanPerSecondAt(0))))
                .containsExactly(24L, 16L, 12L, 48L);
    }

    @Test
    void shouldAssignEachCommandToTheFirstMatchingPopulation() {
        LoadPlan plan = createPlan("""
                sessions: [{count: 1, pairs: 1-3}, {count: 1, pairs: 2-4}]
                surges: [{pairs: PAIR-1, per_second: 5000}]
                """);
        List<SessionPlan> sessions = plan.getSessions();
        assertThat(Stream.of(0, 1, 2).map(pairIndex -> plan.getPopulation(sessions.get(0), pairIndex)))
                .containsExactly(Population.HOT, Population.SHARED_SESSION, Population.COLOCATED);
        assertThat(Stream.of(1, 2, 3).map(pairIndex -> plan.getPopulation(sessions.get(1), pairIndex)))
                .containsExactly(Population.OTHER, Population.COLOCATED, Population.OTHER);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    duration: 5                                 | duration: unknown key
                    flows: [{per_second: -1}]                   | flows[0].per_second must be from 0
                    flows: [{mix: {amend: 1}}]                  | flows[0].mix
                    flows: [{mix: {cancel: 0}}]                 | mix needs a positive weight
                    flows: [{quantity: {min: 5}}]               | quantity.max is required
                    flows: [{pairs: 5}]                         | "5" matches none
                    surges: [{at_seconds: 31, per_second: 10}]  | surges[0].at_seconds
                    faults: [{role: source}]                    | faults[0].phase is required
                    faults: [{phase: snapshot, after_seal: true}] | after_seal requires the phase cutover
                    faults: [{role: feed, disk: wiped}]         | faults[0].disk requires the action restart
                    faults: [{role: zookeeper, action: partition}] | cannot be a network cut
                    load_scale: 0.5                             | load_scale
                    events: [{action: reconnect, group: x}]     | names no session group
                    sessions: [{count: 1, pairs_per_session: 1}]| no session trades the pair PAIR-2
                    """)
    void shouldNameTheCauseOfAnInvalidFile(String yaml, String expectedMessage) {
        assertThatThrownBy(() -> createPlan(yaml))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static IntStream streamPreloadOrderCounts(LoadPlan plan) {
        return plan.getSessions().stream()
                .filter(session -> session.pairIndexes().contains(0))
                .mapToInt(session -> plan.getPreloadOrderCount(session, 0));
    }

    private LoadPlan planScenario(Scenario scenario) {
        return new LoadPlan(
                scenario,
                ClusterFile.createTemporary(scenario.cluster, "test", directory)
                        .getCatalog()
                        .getTradingPairs(),
                1);
    }
}
