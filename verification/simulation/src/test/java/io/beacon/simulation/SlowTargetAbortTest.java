package io.beacon.simulation;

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
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The target replays far less than the fill-or-kill orders that keep arriving. */
class SlowTargetAbortTest {
    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("""
            partition: {snapshot_bytes_per_second: 100000}
            coordinator: {max_standby_count_per_partition: 0}
            """));

    @Test
    void shouldAbortIfSingleCommandsAreLarge() {
        assertThat(endsMigration(3_000, 100)).isTrue();
    }

    @Test
    void shouldAbortIfTheSameWorkArrivesInSmallCommands() {
        assertThat(endsMigration(150, 5)).isTrue();
    }

    /** The lag shrinks by one entry within each progress timeout, but would need minutes to close. */
    @Test
    void shouldAbortAtTheTotalTimeoutDespiteProgress() {
        placeOwnOrders(3_000);
        run.runAtPhase(MigrationPhase.SNAPSHOT, () -> {
            run.cluster.getProcess(run.target).setRoundDelayNanos(20 * MILLISECOND);
            run.world.schedule(20 * MILLISECOND, () -> {
                for (int count = 0; count < 200; count++) {
                    run.world.schedule(2 * MILLISECOND * count, () -> sendLargeOrder(3_000));
                }
            });
        });
        long migrationId = run.startMigration();

        run.world.runFor(63 * SECOND);

        MigrationRecord migration = run.cluster.callAdmin(admin -> admin.getMigration(migrationId));
        assertThat(migration.progress().abortReason()).isEqualTo("NO_PROGRESS");
        assertThat(migration.getDurationNanos()).isBetween(60 * SECOND, 63 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
    }

    private void placeOwnOrders(int ownOrderCount) {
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
    }

    /** Each order visits ownOrderCount orders of its own account, and trades with none. */
    private boolean endsMigration(int ownOrderCount, int intervalMillis) {
        placeOwnOrders(ownOrderCount);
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
        sendLargeOrder(quantity);
        run.world.schedule(intervalMillis * MILLISECOND, () -> sendLargeOrders(quantity, intervalMillis));
    }

    private void sendLargeOrder(int quantity) {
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
    }
}
