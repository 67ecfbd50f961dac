package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.GatewayIds;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a migrating pair journals GATEWAY_LOST, with gateway_loss_millis=1000. All times are simulated. */
class GatewayLossTest {
    private static final long PERMANENT_NANOS = 100 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1, ClusterPlan.createFixed(), 100);
    private final List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);
    private final List<Long> lossAppendNanos = new ArrayList<>();
    private final List<Integer> lostGatewayIds = new ArrayList<>();

    GatewayLossTest() {
        run.sendOrders(3);
        run.world.runFor(50 * MILLISECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) != JournalAppendDecoder.TEMPLATE_ID) {
                return;
            }
            EntryCodec codec = new EntryCodec();
            int entryCount = codec.decodeFramePayload(buffer, offset, length);
            for (int index = 0; index < entryCount; index++) {
                EntryDecoder entry = new EntryDecoder().wrap(codec.getEntries(), index * Records.ENTRY_LENGTH);
                if (entry.entryType() == EntryType.GATEWAY_LOST) {
                    lostGatewayIds.add(entry.gatewayId());
                    lossAppendNanos.add(run.world.getMonotonicNanos());
                }
            }
        });
    }

    /** After a power loss, the connections stay open for the transport's silence timeout of 3 s. */
    @ParameterizedTest
    @CsvSource({"KILL, 0, 1200", "KILL, 300, 1200", "KILL, 900, 1200", "POWER_LOSS, 300, 4200"})
    void shouldNotRestartTimeoutAtHandoff(NodeFault fault, long intervalMillis, long maxDelayMillis) {
        long faultNanos = stopGateways(fault);

        while (run.world.getMonotonicNanos() - faultNanos < 6 * SECOND) {
            assertThat(migrateToNextPartition().isCompleted()).isTrue();
            run.world.runFor(intervalMillis * MILLISECOND);
        }

        assertLossDelay(faultNanos, maxDelayMillis);
        run.verifyRecovery();
    }

    @Test
    void shouldNotRestartTimeoutWhenSourceTakesPairBack() {
        long faultNanos = stopGateways(NodeFault.KILL);
        run.world.runFor(300 * MILLISECOND);
        run.runAtPhase(MigrationPhase.CUTOVER, () -> run.injectFault(run.target, NodeFault.PAUSE, 3 * SECOND));

        assertThat(migrateToNextPartition().progress().abortReason()).isEqualTo("HANDOFF_UNCONFIRMED");
        run.world.runFor(2 * SECOND);

        assertLossDelay(faultNanos, 1200);
        run.verifyRecovery();
    }

    @Test
    void shouldNotRestartTimeoutAtTakeover() {
        stopGateways(NodeFault.KILL);
        run.world.runFor(700 * MILLISECOND);
        gateways.forEach(run.cluster::startMember);
        run.injectFault(run.source, NodeFault.KILL, SECOND);
        run.simulation.waitUntil("the takeover", () -> {
            Member owner = run.cluster.findOwner(ScriptedRun.PAIR_ID);
            return owner == null || owner.equals(run.source) ? "owner=" + owner : null;
        });

        run.world.runFor(500 * MILLISECOND);

        assertThat(lossAppendNanos).isNotEmpty();
        run.verifyRecovery();
    }

    /** The gateways are connected, but subscribe in none of the epochs, each of which is shorter than the timeout. */
    @Test
    void shouldNotDeclareGatewayLostThatMissesSeveralEpochs() {
        gateways.forEach(gateway -> run.injectFault(gateway, NodeFault.PAUSE, 2 * SECOND));

        for (int count = 0; count < 8; count++) {
            assertThat(migrateToNextPartition().isCompleted()).isTrue();
            run.world.runFor(300 * MILLISECOND);
        }

        assertThat(lossAppendNanos).isEmpty();
        run.verifyRecovery();
    }

    @Test
    void shouldNotDeclareGatewayLostThatStallsAcrossOneCutover() {
        gateways.forEach(gateway -> run.injectFault(gateway, NodeFault.PAUSE, 1800 * MILLISECOND));

        assertThat(migrateToNextPartition().isCompleted()).isTrue();
        run.world.runFor(2 * SECOND);

        assertThat(lossAppendNanos).isEmpty();
        run.verifyRecovery();
    }

    /** The target has had no connection from the gateway for longer than the timeout, unlike the source. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldGiveGatewayWholeTimeoutToReachTarget(int gatewayIndex) {
        run.injectFault(run.target, NodeFault.CUT, 5500 * MILLISECOND, List.of(gateways.get(gatewayIndex)));
        run.world.runFor(5400 * MILLISECOND);

        assertThat(migrateToNextPartition().isCompleted()).isTrue();
        run.world.runFor(3 * SECOND);

        assertThat(lossAppendNanos).isEmpty();
        run.verifyRecovery();
    }

    @Test
    void shouldDeclareASecondGatewayLostWhileTheFirstLossIsUncommitted() {
        for (Member gateway : gateways) {
            int clientId = 100 + gateway.index();
            Trader trader = new Trader(
                    run.cluster,
                    run.simulation.workload.history.createWriter(),
                    clientId,
                    new ApiKeys.Identity(clientId, clientId, false),
                    true,
                    0,
                    List.of(gateway.getClientAddress()));
            assertThat(run.world.runUntil(trader::canSend, SECOND)).isTrue();
            trader.sendCommand(ScriptedRun.createRestingOrder(1));
            assertThat(run.world.runUntil(() -> trader.getAcceptedCount() == 1, SECOND))
                    .isTrue();
        }
        run.injectFault(gateways.get(0), NodeFault.KILL, PERMANENT_NANOS);
        run.world.runFor(300 * MILLISECOND);
        stopGateways(NodeFault.KILL);
        run.world.runFor(600 * MILLISECOND);

        run.journals.subList(0, 2).forEach(replica -> run.injectFault(replica, NodeFault.PAUSE, SECOND));
        run.world.runFor(600 * MILLISECOND);

        assertThat(lostGatewayIds.stream().map(GatewayIds::getMemberIndex)).contains(0, 1);
    }

    /** Stops the traders too, because their next login would cancel the orders. Returns the time of the fault. */
    private long stopGateways(NodeFault fault) {
        gateways.forEach(gateway -> run.injectFault(gateway, fault, PERMANENT_NANOS));
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        return run.world.getMonotonicNanos();
    }

    private void assertLossDelay(long faultNanos, long maxDelayMillis) {
        assertThat(lossAppendNanos).isNotEmpty();
        assertThat((lossAppendNanos.get(0) - faultNanos) / MILLISECOND).isBetween(900L, maxDelayMillis);
    }

    private MigrationRecord migrateToNextPartition() {
        int ownerId = Objects.requireNonNull(run.cluster.findOwner(ScriptedRun.PAIR_ID))
                .index();
        int targetId =
                (ownerId + 1) % run.cluster.catalog.getMembers(Role.PARTITION).size();
        return run.waitUntilFinished(run.cluster
                .callAdmin(admin -> admin.migratePair(ScriptedRun.PAIR_ID, targetId))
                .migrationId());
    }
}
