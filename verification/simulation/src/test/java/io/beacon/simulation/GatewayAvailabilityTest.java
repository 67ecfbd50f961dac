package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trading continues when gateways lose an owner, or the outcomes that it retained. All times are simulated. */
class GatewayAvailabilityTest {
    private static final long PERMANENT_NANOS = 100 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1);
    private final List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);
    private final Member feed = run.cluster.getMember(Role.FEED, 0);

    @ParameterizedTest
    @EnumSource(names = {"CUT", "CUT_OUTGOING", "CUT_INCOMING"})
    void shouldReplaceOwnerThatOnlyGatewaysCannotReach(NodeFault fault) {
        long ackCount = run.trader.getAckCount();
        run.injectFault(run.source, fault, PERMANENT_NANOS, gateways);
        run.sendOrders(1);

        assertThat(run.world.runUntil(() -> run.trader.getAckCount() > ackCount, 2500 * MILLISECOND))
                .isTrue();
        run.world.runFor(15 * SECOND);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNotNull().isNotEqualTo(run.source);
        assertThat(run.simulation.findClusterProblem()).contains("partition-0: most gateways cannot reach it");
        run.verifyRecovery();
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT", "CUT_OUTGOING", "CUT_INCOMING"})
    void shouldMoveSessionsOffGatewayThatReachesNoOtherNode(NodeFault fault) {
        for (Member gateway : gateways) {
            run.world.runFor(5 * SECOND);
            run.injectFault(gateway, fault, 3 * SECOND);
            run.sendOrders(1);
            run.world.runFor(1500 * MILLISECOND);

            long ackCount = run.trader.getAckCount();
            run.sendOrders(1);
            run.world.runFor(100 * MILLISECOND);
            assertThat(run.trader.getAckCount()).isEqualTo(ackCount + 1);
        }
        assertThat(run.trader.getConnectionLossCount()).isPositive();
        run.verifyRecovery();
    }

    @Test
    void shouldKeepOwnerThatHalfOfGatewaysReach() {
        run.injectFault(run.source, NodeFault.CUT, PERMANENT_NANOS, gateways.subList(0, 1));

        assertEpochUnchanged();
    }

    @Test
    void shouldKeepOwnerWhenGatewaysReachNoPartition() {
        for (Member gateway : gateways) {
            run.injectFault(gateway, NodeFault.CUT, PERMANENT_NANOS, run.cluster.catalog.getMembers(Role.PARTITION));
        }

        assertEpochUnchanged();
    }

    /** The successor's outcomes start at the snapshot, and an idle gateway's cursor is up to 100 ms older. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60})
    @Tag("without-standby")
    void shouldNeedNoFeedWhenSourceIsKilledRightAfterSnapshot(int delayMillis) {
        run.injectFault(feed, NodeFault.KILL, PERMANENT_NANOS);
        run.world.runFor(delayMillis * MILLISECOND);
        List<AtomicInteger> readCounts = gateways.stream()
                .map(gateway -> run.countSends(gateway, ReadGatewayOutcomesDecoder.TEMPLATE_ID))
                .toList();
        run.sendOrders(3);
        run.world.runFor(5 * MILLISECOND);
        run.runAtPhase(
                MigrationPhase.CATCH_UP,
                () -> run.world.schedule(0, () -> run.injectFault(run.source, NodeFault.KILL, PERMANENT_NANOS)));

        run.waitUntilFinished(run.startMigration());

        run.world.runFor(SECOND);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.target);
        assertThat(run.cluster.callAdmin(AdminService::getStatus).problems())
                .noneMatch(problem -> problem.startsWith("gateway"));
        assertThat(readCounts).allMatch(count -> count.get() == 0);
        run.verifyRecovery();
    }

    /** The gateway lacks the acks of committed commands, and the successor starts from a later checkpoint. */
    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "CUT"})
    @Tag("without-standby")
    void shouldRegenerateMissedAcksOnOwnerWhileNoFeedAnswers(NodeFault feedFault) {
        // After the cut, the feed stays connected to the gateways but can obtain no outcome.
        List<Member> feedPeers = run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.GATEWAY)
                .toList();
        run.injectFault(feed, feedFault, PERMANENT_NANOS, feedPeers);
        run.world.runFor(3 * SECOND);
        long ackCount = run.trader.getAckCount();
        run.injectFault(run.source, NodeFault.CUT_OUTGOING, PERMANENT_NANOS, gateways);
        for (int count = 0; count < 600; count++) {
            // The book does not grow, so these entries make a checkpoint due.
            run.trader.sendCommand(
                    Trader.Command.createWithoutOrder(ScriptedRun.PAIR_ID, EntryType.CANCEL, Side.NONE, 1));
        }
        run.world.runFor(500 * MILLISECOND);
        List<AtomicInteger> listCounts = run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .map(partition -> run.countSends(partition, ListCheckpointsDecoder.TEMPLATE_ID))
                .toList();

        run.injectFault(run.source, NodeFault.POWER_LOSS, PERMANENT_NANOS);

        run.waitUntilAckCount(ackCount + 600);
        run.sendOrders(1);
        run.waitUntilAckCount(ackCount + 601);
        assertThat(run.trader.getConnectionLossCount()).isZero();
        assertThat(listCounts.stream().mapToInt(AtomicInteger::get).sum())
                .as("one load for the takeover and one for the gap, from 3 servers")
                .isEqualTo(6);
        run.verifyRecovery();
    }

    private void assertEpochUnchanged() {
        long epoch = getEpoch();
        run.world.runFor(8 * SECOND);
        assertThat(getEpoch()).isEqualTo(epoch);
        run.verifyRecovery();
    }

    private long getEpoch() {
        return run.cluster
                .callAdmin(AdminService::getStatus)
                .findPair(ScriptedRun.PAIR_ID)
                .epoch();
    }
}
