package io.beacon.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.beacon.bench.TestPlans;
import io.beacon.bench.report.Sample;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.cluster.ApiKeys;
import io.beacon.history.MemoryHistory;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Runs two shards against a scripted gateway. Times are simulated. */
class LoadShardTest {
    private static final int SHARD_COUNT = 2;
    private static final String STEADY_LOAD = """
            {duration_seconds: 2, warmup_seconds: 0, sessions: [{count: 10, pairs: 1}], flows: [{pairs: 1, per_second: 2000}],
             generator: {max_attempt_count: 5, retry_delay_millis: 10}}
            """;

    private record Result(
            long intendedMicros, int latencyMicros, int sendLagMicros, boolean refused, boolean rejected) {}

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final BookGateway gateway = new BookGateway();
    private final SimulatedProcess gatewayProcess = world.startProcess(
            TestPlans.GATEWAY.host(),
            environment -> environment.listen(
                    TestPlans.GATEWAY.getClientAddress(), ConnectionKind.CLIENT, gateway::createHandler));
    private final List<LoadShard> shards = new ArrayList<>();
    private final List<Result> results = new ArrayList<>();
    private SimulatedProcess generator;
    private int restingFillCount;

    @Test
    void shouldFollowTheRateAndKeepTheBookAboveItsPreload() {
        startLoad("""
                duration_seconds: 3
                warmup_seconds: 0
                sessions: [{count: 10, pairs: 1}]
                generator: {pacing_micros: 100}
                flows: [{pairs: 1, per_second: 4000, prices: {drift_per_second: 10}}]
                preloads: [{pairs: 1, order_count: 3000}]
                surges: [{pairs: 1, at_seconds: 1, ramp_seconds: 1, per_second: 20000}]
                """);
        assertThat(gateway.matcher.getRestingOrderCount()).isBetween(3000L, 3100L);
        runForMillis(3100);

        assertThat(countResults(0, 1000, result -> true)).isCloseTo(4000, withinPercentage(5));
        assertThat(countResults(1000, 2000, result -> true)).isCloseTo(12_000, withinPercentage(3));
        assertThat(countResults(2000, 4000, result -> true)).isCloseTo(20_000, withinPercentage(3));
        // The pacing interval of 100 us, plus the simulated duration of a round.
        assertThat(countResults(1, 3000, result -> result.sendLagMicros() > 200))
                .isZero();
        assertThat(countResults(0, 3000, Result::rejected)).isLessThan(36_000 / 20);
        assertThat(gateway.fillCount).isGreaterThan(500);
        assertThat(2L * restingFillCount).isEqualTo(gateway.fillCount);
        assertThat(gateway.matcher.getRestingOrderCount()).isBetween(3000L, 3500L);
        assertThat(shards).allMatch(shard -> shard.isLoadFinished() && shard.copyCounters().pendingCount == 0);
    }

    @Test
    void shouldExtendTheLoadUntilItIsEnded() {
        startLoad(STEADY_LOAD.replace("duration_seconds: 2,", "duration_seconds: 2, max_extension_seconds: 10,"));
        runForMillis(3000);
        assertThat(shards).noneMatch(LoadShard::isLoadFinished);
        shards.forEach(LoadShard::endLoad);
        runForMillis(1000);

        assertThat(shards).allMatch(LoadShard::isLoadFinished);
        assertThat(countResults(2000, 3000, result -> true)).isCloseTo(2000, withinPercentage(10));
        assertThat(countResults(3001, 4000, result -> true)).isZero();
    }

    @Test
    void shouldKeepItsScheduleAndCountTheWaitWhileTheGatewayIsPaused() {
        startLoad(STEADY_LOAD);
        runForMillis(500);
        gatewayProcess.pause();
        runForMillis(600);
        gatewayProcess.resume();
        runForMillis(1000);

        assertThat(countResults(500, 1100, result -> true)).isCloseTo(1200, withinPercentage(10));
        assertThat(countResults(500, 1100, result -> result.intendedMicros() + result.latencyMicros() < 1_100_000))
                .isZero();
    }

    @Test
    void shouldCountRetriesInTheLatencyAndStopAfterTheLastAttempt() {
        startLoad(STEADY_LOAD);
        gateway.refusing = true;
        runForMillis(1000);
        gateway.refusing = false;
        runForMillis(1100);

        // The five attempts span 10 + 20 + 40 + 80 ms.
        assertThat(countResults(0, 800, result -> result.latencyMicros() != Sample.INFINITE_MICROS))
                .isZero();
        assertThat(countResults(860, 990, result -> true))
                .isPositive()
                .isEqualTo(countResults(
                        860,
                        990,
                        result -> result.refused()
                                && result.latencyMicros() < 200_000
                                && result.intendedMicros() + result.latencyMicros() >= 1_000_000));
        assertThat(countResults(1000, 2000, Result::refused)).isZero();
    }

    @Test
    void shouldRecordCommandsWithoutAResultAsNeverAccepted() {
        startLoad(STEADY_LOAD);
        gatewayProcess.kill();
        runForMillis(2100);
        shards.forEach(LoadShard::stop);

        assertThat(countResults(0, 2000, result -> result.latencyMicros() == Sample.INFINITE_MICROS))
                .isCloseTo(4000, withinPercentage(5));
    }

    @Test
    void shouldRetryPreloadOrdersWithoutLimit() {
        gateway.refusing = true;
        world.schedule(TimeUnit.MILLISECONDS.toNanos(400), () -> gateway.refusing = false);
        startLoad(
                "{sessions: [{count: 2, pairs: 1, skew: 0}], flows: [], preloads: [{pairs: 1, order_count: 100}], generator: {max_attempt_count: 1}}");

        assertThat(gateway.matcher.getRestingOrderCount()).isEqualTo(100);
    }

    private void startLoad(String yaml) {
        LoadPlan plan = TestPlans.createPlan(yaml);
        LoadTarget target = new LoadTarget(TestPlans.CATALOG, new ApiKeys(new byte[32]), 2);
        generator = world.startProcess("generator", environment -> {
            for (int index = 0; index < SHARD_COUNT; index++) {
                shards.add(new LoadShard(
                        environment,
                        plan,
                        target,
                        plan.divideSessions(plan.getSessions(), SHARD_COUNT).get(index),
                        index,
                        SHARD_COUNT,
                        new MemoryHistory().createWriter(),
                        this::addResult));
            }
        });
        runForMillis(100);
        generator.execute(() -> shards.forEach(LoadShard::startPreload));
        runForMillis(500);
        results.clear();
        generator.execute(() -> shards.forEach(
                shard -> shard.startLoad(generator.getEnvironment().getEpochNanos())));
    }

    private void addResult(Sample sample) {
        if (sample.restingFill) {
            restingFillCount++;
            return;
        }
        results.add(new Result(
                sample.intendedMicros, sample.latencyMicros, sample.sendLagMicros, sample.refused, sample.rejected));
    }

    private void runForMillis(long millis) {
        world.runFor(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private long countResults(long startMillis, long endMillis, Predicate<Result> condition) {
        return results.stream()
                .filter(result ->
                        result.intendedMicros() >= startMillis * 1000 && result.intendedMicros() < endMillis * 1000)
                .filter(condition)
                .count();
    }
}
