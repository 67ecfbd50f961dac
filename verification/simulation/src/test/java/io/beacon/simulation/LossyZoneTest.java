package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Member i of each role is in zone i. The leader is in zone 0, and the pairs' owners are in the other zones. */
class LossyZoneTest {
    private static final int ZONE_COUNT = 3;

    private final List<CommandFlow> flows = new ArrayList<>();
    private final List<String> orders = new ArrayList<>();
    private ScriptedRun run;

    /** ZooKeeper is unavailable if its leader is in the lossy zone too. */
    @ParameterizedTest
    @CsvSource({"0.4, true", "0.3, false"})
    void shouldKeepHealthyOwnersWhileTheLeadersZoneLosesPackets(double lossProbability, boolean storeAvailable) {
        for (long seed = 1; seed <= 2; seed++) {
            startTrading(seed);
            run.cluster.ensemble.setAvailable(storeAvailable);

            setPacketLoss((first, second) -> first == 0 && second != 0, lossProbability);

            long maxLatencyMillis = flows.get(1).measureMaxLatencyMillis(6 * SECOND);
            assertThat(orders).isEmpty();
            assertThat(maxLatencyMillis).isLessThan(50);
        }
    }

    /** On a busy machine the owners have real gaps, which hide the evidence for the coordinator's resignation. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldKeepOwnersWithLongRoundsWhileTheLeadersZoneLosesPackets(long seed) {
        startTrading(seed);
        run.cluster.ensemble.setAvailable(false);
        setPacketLoss((first, second) -> first == 0 && second != 0, 0.4);

        for (int index = 0; index < 16; index++) {
            run.world.runFor(750 * MILLISECOND);
            AtomicLong roundNanos = new AtomicLong(130 * MILLISECOND);
            run.cluster
                    .getProcess(run.cluster.getMember(Role.PARTITION, 1 + index % 2))
                    .setCpuCost(frameCount -> roundNanos.getAndSet(0));
        }

        assertThat(orders).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldReplaceAFailedOwnerWhileTheFormerLeadersZoneLosesPackets(boolean storeAvailable) {
        startTrading(1);
        run.cluster.ensemble.setAvailable(storeAvailable);
        setPacketLoss((first, second) -> first == 0 && second != 0, 0.4);
        run.world.runFor(4 * SECOND);

        run.injectFault(run.cluster.getMember(Role.PARTITION, 1), NodeFault.KILL, 60 * SECOND);
        run.world.runFor(3 * SECOND);

        assertThat(run.simulation.monitor.getOwnerHost(PAIR_ID)).isEqualTo("partition-2");
        setPacketLoss((first, second) -> true, 0);
        run.cluster.ensemble.setAvailable(true);
        flows.forEach(CommandFlow::stopSending);
        run.verifyRecovery();
    }

    /** No coordinator has better links than the others. */
    @Test
    void shouldReplaceAFailedOwnerWhileAllZonesLosePackets() {
        startTrading(1);
        setPacketLoss((first, second) -> !first.equals(second), 0.2);
        run.world.runFor(4 * SECOND);
        Member owner = getOwner();

        run.injectFault(owner, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(3 * SECOND);

        assertThat(run.simulation.monitor.getOwnerHost(PAIR_ID)).isNotEqualTo(owner.host());
    }

    @Test
    void shouldReplaceAPausedOwnerThatOnlyTheGatewayOfTheLeadersZoneReports() {
        startTrading(1);
        flows.subList(1, ZONE_COUNT).forEach(CommandFlow::stopSending);
        run.world.runFor(SECOND);

        run.injectFault(run.cluster.getMember(Role.PARTITION, 1), NodeFault.PAUSE, 60 * SECOND);

        assertThat(flows.get(0).measureMaxLatencyMillis(SECOND)).isLessThan(120);
    }

    /** The pauses of the feed are unrelated to the links of zones 1 and 2. */
    @Test
    void shouldReplaceAPausedLeaderAfterPacketLossInBothOtherZonesHasEnded() {
        startTrading(1);
        run.pausePeriodically(run.cluster.getMember(Role.FEED, 0), 700 * MILLISECOND, 3 * SECOND);
        losePacketsTemporarily(1, 3 * SECOND);
        losePacketsTemporarily(2, 15 * SECOND);

        assertThat(pauseLeaderAndKillOwner()).isNotEqualTo(getOwner());
        assertThat(run.cluster.findLeader().index()).isNotZero();
    }

    @Test
    void shouldReplaceAPausedLeaderAfterPacketLossHasMovedToAnotherZone() {
        startTrading(1);
        losePacketsTemporarily(1, 3 * SECOND);
        setPacketLoss((first, second) -> first == 2 && second != 2, 0.3);
        run.world.runFor(12 * SECOND);

        assertThat(pauseLeaderAndKillOwner()).isNotEqualTo(getOwner());
    }

    @Test
    @ExpectedToFail(
            value = "the journal's stall and zone 1's silence look like packet loss in the leader's zone",
            withExceptions = BrokenPromiseException.class)
    void shouldMoveAnIdlePairIntoTheLeadersZoneAfterAShortJournalStall() {
        startTrading(1, 2 * ZONE_COUNT);
        for (int index : List.of(2, 5)) {
            run.injectFault(run.cluster.getMember(Role.PARTITION, index), NodeFault.KILL, 60 * SECOND);
        }
        flows.forEach(CommandFlow::stopSending);
        run.world.runFor(7 * SECOND);
        Member owner = getOwner();

        for (Member member : List.of(owner, run.cluster.getMember(Role.PARTITION, 4), run.journals.get(1))) {
            run.injectFault(member, NodeFault.PAUSE, 60 * SECOND);
        }
        run.injectFault(run.journals.get(2), NodeFault.PAUSE, 200 * MILLISECOND);
        run.world.runFor(600 * MILLISECOND);

        checkPromise(!getOwner().equals(owner), "the pair has no new owner after 600 ms");
    }

    private void losePacketsTemporarily(int zoneIndex, long recoveryNanos) {
        setPacketLoss((first, second) -> first == zoneIndex && second != zoneIndex, 0.3);
        run.world.runFor(8 * SECOND);
        setPacketLoss((first, second) -> true, 0);
        run.world.runFor(recoveryNanos);
    }

    /** Returns the killed owner, 3 s after its failure. */
    private Member pauseLeaderAndKillOwner() {
        Member owner = getOwner();
        run.injectFault(run.cluster.getMember(Role.COORDINATOR, 0), NodeFault.PAUSE, 60 * SECOND);
        run.world.runFor(3 * SECOND);
        run.injectFault(owner, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(3 * SECOND);
        return owner;
    }

    private Member getOwner() {
        return run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .filter(partition -> partition.host().equals(run.simulation.monitor.getOwnerHost(PAIR_ID)))
                .findFirst()
                .orElseThrow();
    }

    private void setPacketLoss(BiPredicate<Integer, Integer> isLossyBetweenZones, double probability) {
        for (Member first : run.cluster.catalog.members()) {
            for (Member second : run.cluster.catalog.members()) {
                if (isLossyBetweenZones.test(first.index() % ZONE_COUNT, second.index() % ZONE_COUNT)) {
                    run.world.getNetwork().setPacketLoss(first.host(), second.host(), probability);
                }
            }
        }
    }

    private void startTrading(long seed) {
        startTrading(seed, ZONE_COUNT);
    }

    private void startTrading(long seed, int partitionCount) {
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(2),
                PairDefinition.createDefault(PAIR_ID, "PAIR-1", 0, 1),
                PairDefinition.createDefault(2, "PAIR-2", 0, 2));
        Catalog catalog =
                ClusterPlan.spreadOverZones(ClusterPlan.createFixed().catalog().withPairs(pairs), partitionCount, 0);
        run = new ScriptedRun(seed, TestPlans.createPlan(catalog, "coordinator: {recovery_target_millis: 0}"));
        while (run.cluster.findLeader().index() != 0) {
            run.cluster.ensemble.expireLeaderSession();
            run.world.runFor(500 * MILLISECOND);
            run.simulation.waitUntilReady();
        }
        flows.clear();
        for (int gatewayIndex = 0; gatewayIndex < ZONE_COUNT; gatewayIndex++) {
            CommandFlow flow = new CommandFlow(run, gatewayIndex);
            flow.sendPeriodically(CommandFlow.UNKNOWN_ORDER_CANCEL, 1, 20 * MILLISECOND);
            flows.add(flow);
        }
        run.world.runFor(3 * SECOND);
        orders.clear();
        long startNanos = run.world.getMonotonicNanos();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == TakeOverPairDecoder.TEMPLATE_ID) {
                orders.add(
                        sender.getHost().getName() + " to " + receiver.getHost().getName() + " after "
                                + (run.world.getMonotonicNanos() - startNanos) / MILLISECOND + " ms");
            }
        });
    }
}
