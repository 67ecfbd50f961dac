package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import org.junit.jupiter.api.Test;

/** Commands that visit a whole book. The mass cancel takes about 3 s, longer than a migration's progress timeout. */
class LargeCommandTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldWaitForALargeCommandBeforeTheSnapshot() {
        fillBook();
        startMassCancel();
        run.world.runFor(100 * MILLISECOND);

        verifyCompletion(run.startMigration());
    }

    @Test
    void shouldWaitWhileTheTargetReplaysALargeCommand() {
        fillBook();
        run.runAtPhase(MigrationPhase.SNAPSHOT, () -> run.world.schedule(0, this::sendMassCancel));
        run.runAtPhase(MigrationPhase.CATCH_UP, () -> setRoundDelayNanos(20 * MILLISECOND));

        verifyCompletion(run.startMigration());
    }

    @Test
    void shouldLimitASessionsScansBeforeItsFirstScanHasEnded() {
        for (int count = 0; count < 4; count++) {
            fillBook();
        }
        Trader scanner = run.simulation.workload.getLiveTraders().get(1);
        long ackCount = scanner.getAckCount();
        long refusalCount = scanner.getRefusalCount();
        setRoundDelayNanos(2 * MILLISECOND);

        for (int index = 0; index < 4; index++) {
            scanner.sendCommand(new Trader.Command(
                    ScriptedRun.PAIR_ID,
                    EntryType.NEW_ORDER,
                    Side.SELL,
                    OrderType.FILL_OR_KILL,
                    SelfTradePrevention.CANCEL_MAKER,
                    2_000_000 + index,
                    1,
                    1_000_000,
                    0));
            run.world.runFor(250 * MILLISECOND);
        }
        assertThat(scanner.getAckCount())
                .as("a scan is acknowledged when it starts")
                .isEqualTo(ackCount + 1);
        setRoundDelayNanos(0);
        run.verifyRecovery();

        assertThat(scanner.getRefusalCount() - refusalCount).isEqualTo(2);
    }

    private void fillBook() {
        for (int batch = 0; batch < 100; batch++) {
            run.sendOrders(100);
            run.world.runFor(10 * MILLISECOND);
        }
    }

    private void startMassCancel() {
        setRoundDelayNanos(20 * MILLISECOND);
        sendMassCancel();
    }

    private void sendMassCancel() {
        run.trader.sendCommand(
                Trader.Command.createWithoutOrder(ScriptedRun.PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
    }

    private void setRoundDelayNanos(long delayNanos) {
        run.cluster.getProcess(run.source).setRoundDelayNanos(delayNanos);
        run.cluster.getProcess(run.target).setRoundDelayNanos(delayNanos);
    }

    private void verifyCompletion(long migrationId) {
        MigrationRecord.Progress progress = run.waitUntilFinished(migrationId).progress();

        assertThat(progress.phase()).isEqualTo(MigrationPhase.COMPLETED);
        assertThat(progress.endEpochNanos() - progress.prepareEpochNanos()).isGreaterThan(2_500 * MILLISECOND);
        setRoundDelayNanos(0);
        run.verifyRecovery();
    }
}
