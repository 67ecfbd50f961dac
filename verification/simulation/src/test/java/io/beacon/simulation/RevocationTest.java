package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test starts with one order of the key that it revokes, and one of another key of the same account. */
class RevocationTest {
    private final ScriptedRun run = new ScriptedRun(1);
    private final Trader revoked = run.simulation.revokedKeys.startTrader();
    private final Trader sameAccount =
            run.simulation.workload.startTrader(new ApiKeys.Identity(400, revoked.identity.accountId(), false));

    @BeforeEach
    void placeOrders() {
        run.world.runFor(100 * MILLISECOND);
        revoked.sendCommand(ScriptedRun.createRestingOrder(1));
        sameAccount.sendCommand(ScriptedRun.createRestingOrder(2));
        run.world.runFor(100 * MILLISECOND);
        assertThat(countOpenOrders()).isEqualTo(2);
    }

    @Test
    void shouldCancelOrdersInFlightBeforeTheResponse() {
        CompletableFuture<?> response = revokeKey();
        for (int clientOrderId = 3; !response.isDone(); clientOrderId++) {
            if (revoked.canSend()) {
                revoked.sendCommand(ScriptedRun.createRestingOrder(clientOrderId));
            }
            run.world.runFor(MILLISECOND / 5);
        }

        assertThat(response).isCompleted();
        assertThat(countOpenOrders()).isOne();
    }

    @Test
    void shouldCancelOrdersOfHaltedPair() {
        run.cluster.callAdmin(admin -> admin.setTradingStatus(PAIR_ID, TradingStatus.HALTED));
        run.world.runFor(SECOND);
        CompletableFuture<?> response = revokeKey();
        run.world.runFor(SECOND);

        assertThat(response).isCompleted();
        assertThat(countOpenOrders()).isOne();
    }

    @Test
    void shouldCancelOrdersOfKeyRevokedWhileNoPartitionRuns() {
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.injectFault(partition, NodeFault.KILL, 4 * SECOND);
        }
        run.world.runFor(2 * SECOND);
        CompletableFuture<?> response = revokeKey();
        run.world.runFor(SECOND);
        assertThat(response).isNotCompleted();

        run.world.runFor(2 * SECOND);
        run.simulation.waitUntilReady();
        assertThat(countOpenOrders()).isOne();
    }

    @ParameterizedTest
    @EnumSource(
            value = MigrationPhase.class,
            names = {"SNAPSHOT", "CATCH_UP", "CUTOVER"})
    void shouldCancelOrdersDuringMigration(MigrationPhase phase) {
        List<CompletableFuture<?>> responses = new ArrayList<>();
        run.runAtPhase(phase, () -> run.world.schedule(0, () -> responses.add(revokeKey())));
        run.waitUntilFinished(run.startMigration());
        run.world.runFor(SECOND);

        assertThat(responses.get(0)).isCompleted();
        assertThat(countOpenOrders()).isOne();
    }

    private CompletableFuture<?> revokeKey() {
        return run.cluster.callAdmin(admin -> admin.revokeKey(revoked.identity.sessionId()));
    }

    private long countOpenOrders() {
        long previousCount = sameAccount.getOpenOrderReportCount();
        sameAccount.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0));
        run.world.runFor(SECOND);
        return sameAccount.getOpenOrderReportCount() - previousCount;
    }
}
