package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.simulatedruntime.SimulatedProcess;
import org.junit.jupiter.api.Test;

/**
 * Migrations of a pair at 4,000 orders/s to a target that starts 1.5 s behind and replays slowly. The figures of
 * journal/catch-up-throttle.md come from these cases.
 */
class ThrottleTest {
    private static final int DEMAND_PER_SECOND = 4000;
    private static final int ROUND_ENTRY_COUNT = 16;
    private static final int WORK_UNITS_PER_ORDER = 2;

    private static final int SNAPSHOT_BYTES_PER_SECOND = computeSnapshotRate();

    private record Result(MigrationRecord migration, long refusalCount) {}

    private final ScriptedRun run = new ScriptedRun(1, createPlan(SNAPSHOT_BYTES_PER_SECOND));
    private final SimulatedProcess target = run.cluster.getProcess(run.target);
    private Trader.Command command = CommandFlow.UNFILLED_ORDER;
    private boolean loadRunning = true;
    private boolean cutOver;

    @Test
    void shouldRefuseNothingForATargetThatGainsSlowly() {
        Result result = migratePair(() -> limitReplay(1.25));

        assertThat(result.migration().isCompleted()).isTrue();
        assertThat(result.refusalCount()).isZero();
    }

    @Test
    void shouldThrottleForATargetThatIsSlowerThanTheDemand() {
        Result result = migratePair(() -> limitReplay(0.75));

        assertThat(result.migration().isCompleted()).isTrue();
        assertThat(result.migration().progress().throttled()).isTrue();
        // The initial lag of 6,000 entries, and 1,000 more for each of up to 7 s of catch-up.
        assertThat(result.refusalCount()).isBetween(6_000L, 13_000L);
    }

    @Test
    void shouldConvergeOnATargetThatReplaysInBursts() {
        Result result = migratePair(() -> {
            limitReplay(3);
            pauseTargetPeriodically();
        });

        assertThat(result.migration().isCompleted()).isTrue();
        assertThat(result.migration().progress().throttled()).isTrue();
    }

    @Test
    void shouldAbandonATargetThatBarelyMovesWithoutARefusal() {
        Result result = migratePair(() -> limitReplay(0.1));

        assertThat(result.migration().progress().abortReason()).isEqualTo("NO_PROGRESS");
        assertThat(result.refusalCount()).isZero();
    }

    @Test
    void shouldConvergeWhileCancelsExceedTheReplayRate() {
        command = CommandFlow.UNKNOWN_ORDER_CANCEL;
        // A cancel costs at least half the work of an order, so the target replays at most 75% of the demand.
        MigrationRecord migration = migratePair(() -> limitReplay(0.375)).migration();

        assertThat(migration.progress().abortReason()).isEqualTo("NONE");
        assertThat(migration.isCompleted()).isTrue();
    }

    @Test
    void shouldNotDelayAnotherSessionsCancelsWhileLimitingAFlood() {
        command = CommandFlow.UNKNOWN_ORDER_CANCEL;
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(command, 1, 20 * MILLISECOND);
        long startNanos = run.world.getMonotonicNanos();
        run.runAtPhase(MigrationPhase.CUTOVER, flow::stopSending);

        Result result = migratePair(() -> limitReplay(0.375));

        assertThat(result.migration().isCompleted()).isTrue();
        assertThat(result.refusalCount()).isZero();
        assertThat(flow.computePercentileMillis(99, startNanos, run.world.getMonotonicNanos()))
                .isLessThan(50);
    }

    @Test
    void shouldEndTheThrottleWhenTheTargetStops() {
        Result result = migratePair(() -> {
            limitReplay(0.75);
            run.world.schedule(SECOND, target::pause);
        });

        assertThat(result.migration().isCompleted()).isFalse();
        assertThat(result.refusalCount()).isLessThan(DEMAND_PER_SECOND * 3 / 4);
    }

    private Result migratePair(Runnable slowTarget) {
        sendOrdersPeriodically();
        run.runAtPhase(MigrationPhase.CUTOVER, () -> {
            cutOver = true;
            target.setRoundDelayNanos(0);
        });
        run.runAtPhase(MigrationPhase.CATCH_UP, slowTarget);
        long migrationId = run.startMigration();
        run.world.runFor(6 * SECOND);
        MigrationRecord migration = run.waitUntilFinished(migrationId);
        assertThat(migration.progress().catchUpEpochNanos()
                        - migration.progress().snapshotEpochNanos())
                .as("the initial lag, which SNAPSHOT_BYTES_PER_SECOND sets")
                .isBetween(1400 * MILLISECOND, 1700 * MILLISECOND);
        loadRunning = false;
        target.setRoundDelayNanos(0);
        target.resume();
        run.world.runFor(200 * MILLISECOND);
        long refusalCount = run.trader.getRefusalCount();
        run.verifyRecovery();
        return new Result(migration, refusalCount);
    }

    private void limitReplay(double shareOfDemand) {
        target.setRoundDelayNanos((long) (ROUND_ENTRY_COUNT * SECOND / (shareOfDemand * DEMAND_PER_SECOND)));
    }

    /** The target runs for 40 ms of every 160 ms. */
    private void pauseTargetPeriodically() {
        if (loadRunning && !cutOver) {
            target.pause();
            run.world.schedule(120 * MILLISECOND, target::resume);
            run.world.schedule(160 * MILLISECOND, this::pauseTargetPeriodically);
        }
    }

    private void sendOrdersPeriodically() {
        if (loadRunning) {
            for (int count = 0; count < DEMAND_PER_SECOND / 1000; count++) {
                run.trader.sendCommand(command);
            }
            run.world.schedule(MILLISECOND, this::sendOrdersPeriodically);
        }
    }

    /** Returns the rate at which the snapshot of this seed's random book takes 1.5 s. */
    private static int computeSnapshotRate() {
        int trialBytesPerSecond = 9_000;
        ScriptedRun trial = new ScriptedRun(1, createPlan(trialBytesPerSecond));
        MigrationRecord.Progress progress =
                trial.waitUntilFinished(trial.startMigration()).progress();
        return (int) (trialBytesPerSecond
                * (progress.catchUpEpochNanos() - progress.snapshotEpochNanos())
                / (1500 * MILLISECOND));
    }

    private static ClusterPlan createPlan(int snapshotBytesPerSecond) {
        int roundWorkUnits = ROUND_ENTRY_COUNT * WORK_UNITS_PER_ORDER;
        return TestPlans.createPlan("""
                partition: {slice_work_units: %d, round_work_units: %d, queue_chunk_shift: 9,
                  checkpoint_entry_count: 1048576, snapshot_bytes_per_second: %d}
                """.formatted(roundWorkUnits, roundWorkUnits, snapshotBytesPerSecond));
    }
}
