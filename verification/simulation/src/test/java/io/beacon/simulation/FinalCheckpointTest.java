package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class FinalCheckpointTest {
    @Test
    void shouldStoreACheckpointIfTheSourceFailsDuringItsFinalStore() {
        ScriptedRun run = new ScriptedRun(1);
        // A new owner stores nothing for 2 s, so its checkpoint is overdue when the pair leaves it.
        run.waitUntilFinished(run.startMigration());
        long ackCount = run.trader.getAckCount();
        for (int count = 0; count < 600; count++) {
            run.trader.sendCommand(
                    Trader.Command.createWithoutOrder(ScriptedRun.PAIR_ID, EntryType.CANCEL, Side.NONE, 999_999));
        }
        run.waitUntilAckCount(ackCount + 600);
        BooleanSupplier failed = run.runAtSend(
                run.target,
                StoreCheckpointDecoder.TEMPLATE_ID,
                () -> run.injectFault(run.target, NodeFault.POWER_LOSS, SECOND));

        run.cluster.callAdmin(admin -> admin.migratePair(ScriptedRun.PAIR_ID, run.source.index()));
        run.world.runFor(SECOND);

        assertThat(failed.getAsBoolean()).isTrue();
        new CheckpointCheck(run.simulation).verifyReplayBound();
    }
}
