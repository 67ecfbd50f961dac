package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The target replays far less than the fill-or-kill orders that keep arriving. */
class SlowTargetAbortTest {
    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("""
            partition: {snapshot_bytes_per_second: 100000}
            coordinator: {max_standby_count_per_partition: 0}
            """));

    @Test
    @ExpectedToFail(
            value = "each entry that takes the target over 200 ms renews the progress timeout",
            withExceptions = BrokenPromiseException.class)
    void shouldAbortIfSingleCommandsAreLarge() {
        checkPromise(endsMigration(3_000, 100), "the migration is still in its catch-up after 30 s");
    }

    @Test
    void shouldAbortIfTheSameWorkArrivesInSmallCommands() {
        assertThat(endsMigration(150, 5)).isTrue();
    }

    /** Each order visits ownOrderCount orders of its own account, and trades with none. */
    private boolean endsMigration(int ownOrderCount, int intervalMillis) {
        run.simulation
                .workload
                .getLiveTraders()
                .forEach(trader -> trader.sendCommand(
                        Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0)));
        run.world.runFor(SECOND);
        for (int count = 0; count < ownOrderCount; count += 50) {
            run.sendOrders(50);
            run.world.runFor(10 * MILLISECOND);
        }
        BooleanSupplier targetSlowed = run.runAtPhase(
                MigrationPhase.SNAPSHOT,
                () -> run.cluster.getProcess(run.target).setRoundDelayNanos(20 * MILLISECOND));
        sendLargeOrders(ownOrderCount, intervalMillis);
        long migrationId = run.startMigration();

        run.world.runFor(30 * SECOND);

        assertThat(targetSlowed.getAsBoolean()).isTrue();
        MigrationRecord migration = run.cluster.callAdmin(admin -> admin.getMigration(migrationId));
        assertThat(migration.progress().phase()).isIn(MigrationPhase.CATCH_UP, MigrationPhase.ABORTED);
        return migration.isFinished();
    }

    private void sendLargeOrders(int quantity, int intervalMillis) {
        run.trader.sendCommand(new Trader.Command(
                PAIR_ID,
                EntryType.NEW_ORDER,
                Side.SELL,
                OrderType.FILL_OR_KILL,
                SelfTradePrevention.CANCEL_MAKER,
                2_000_000,
                1,
                quantity,
                0));
        run.world.schedule(intervalMillis * MILLISECOND, () -> sendLargeOrders(quantity, intervalMillis));
    }
}
