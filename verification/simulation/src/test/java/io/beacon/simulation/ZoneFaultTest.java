package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Member i of each role is in zone i modulo 3. Pair 1 starts in zone 0, and migrates to zone 1. All times are simulated. */
class ZoneFaultTest {
    private static final int ZONE_COUNT = 3;
    private static final int SHARED_PARTITION_COUNT = 6;
    private static final int FAULT_SECONDS = 5;
    private static final long LATENCY_LIMIT_MILLIS = 50;

    private final List<CommandFlow> flows = new ArrayList<>();
    private ScriptedRun run;
    private long faultNanos;

    /** Each kind of fault meets each phase. The cases alternate between the source's and the target's zone, and the leader's position. */
    static List<Arguments> listMigrationFaults() {
        List<Arguments> cases = new ArrayList<>();
        for (ZoneFault fault : ZoneFault.ALL) {
            for (MigrationPhase phase : PhaseFaults.PHASES) {
                cases.add(Arguments.of(fault, phase, cases.size() % 2, cases.size() % 4 < 2));
            }
        }
        return cases;
    }

    @ParameterizedTest
    @MethodSource("listMigrationFaults")
    void shouldKeepEveryPromiseAndRecoverAfterAZoneFailsInAMigration(
            ZoneFault fault, MigrationPhase phase, int zoneIndex, boolean leaderInside) {
        failZoneInMigration(fault, phase, zoneIndex, leaderInside);

        // A zone that no client or member reaches must go unnoticed from 2 s on. A partial failure may delay commands
        // while it lasts.
        checkLatency(
                flows,
                List.of(ZoneFault.KILL, ZoneFault.POWER_LOSS, ZoneFault.PAUSE, ZoneFault.CUT)
                                .contains(fault)
                        ? 2
                        : FAULT_SECONDS + 2,
                8);
        flows.forEach(CommandFlow::stopSending);
        run.verifyRecovery();
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_FROM_MEMBERS", "CUT_OUTGOING", "CUT_INCOMING"})
    void shouldServeTheOtherZonesTradersWhileTheOwnersZoneHasAPartialFailure(ZoneFault fault) {
        failZoneInMigration(fault, MigrationPhase.SNAPSHOT, 0, true);

        checkLatency(flows.subList(1, ZONE_COUNT), 2, 8);
    }

    @Test
    void shouldMoveTradersOffAGatewayWhoseZoneIsCutOff() {
        failZoneInMigration(ZoneFault.CUT_FROM_MEMBERS, MigrationPhase.PREPARE, 1, false);

        checkLatency(flows, 2, 8);
    }

    @Test
    void shouldNotFenceTheOwnerWhenASealedSourcesZoneReturns() {
        failZoneInMigration(ZoneFault.CUT, MigrationPhase.CUTOVER, 0, true);
        run.world.runFor(4 * SECOND);
        long epoch = getStatus().findPair(PAIR_ID).epoch();

        run.world.runFor(3 * SECOND);

        checkPromise(getStatus().findPair(PAIR_ID).epoch() == epoch, "the pair has changed its owner");
    }

    @Test
    void shouldLeaveATargetWhoseZoneBecomesSlowInTheCutover() {
        failZoneInMigration(ZoneFault.SLOW, MigrationPhase.CUTOVER, 1, true);

        checkLatency(List.of(flows.get(0), flows.get(2)), 2, 8);
    }

    @Test
    void shouldLeaveASourceWhoseZoneBecomesSlowInTheSnapshot() {
        failZoneInMigration(ZoneFault.SLOW, MigrationPhase.SNAPSHOT, 0, true);

        checkLatency(flows.subList(1, ZONE_COUNT), 2, 8);
    }

    /** The last seconds cover the standbys that return to the zone after its cool-down. */
    @Test
    void shouldReplaceAZoneWithAThirdOfTwoThousandPairs() {
        startTrading(2_000);
        moveLeader(0, true);

        injectFault(0, ZoneFault.KILL);
        run.world.runFor(3 * SECOND);

        assertThat(getStatus().pairs()).allMatch(pair -> pair.available() && pair.ownerPartitionId() % ZONE_COUNT != 0);
        checkLatency(flows, 2, 19);
        assertThat(getStatus().partitions().get(0).standbyPairIds()).hasSizeGreaterThan(300);
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, false, 60",
        "KILL, true, 60",
        "PAUSE, false, 250",
        "PAUSE, true, 250",
        "POWER_LOSS, false, 250",
        "POWER_LOSS, true, 250",
        "CUT, true, 250",
        "CUT_INCOMING, false, 700",
        "CUT_INCOMING, true, 700"
    })
    void shouldTakeOverEveryPairOfAZoneOnceAndWithoutAnElection(
            ZoneFault fault, boolean leaderInside, int limitMillis) {
        int pairCount = 120;
        startTrading(pairCount);
        moveLeader(0, leaderInside);

        injectFault(0, fault);

        run.world.runFor(limitMillis * MILLISECOND);

        assertThat(run.simulation.loads.countOwnedPairs(partitionId -> partitionId % ZONE_COUNT != 0))
                .isEqualTo(pairCount + 1);
        run.world.runFor((FAULT_SECONDS + 2) * SECOND);
        assertThat(getStatus().pairs())
                .allMatch(pair -> Epochs.getTerm(pair.epoch()) == (pair.homePartitionId() % ZONE_COUNT == 0 ? 2 : 1));
    }

    @Test
    void shouldRefuseNoCommandWhileAZoneIsDrainedAndThenKilled() {
        startTrading(60);
        // This session always has an outstanding command.
        flows.get(0).sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, MILLISECOND / 2);
        long startNanos = run.world.getMonotonicNanos();

        var unused = run.cluster.callAdmin(admin -> admin.setZoneDraining(new ZoneRequest("0", false), true));
        run.world.runFor(7 * SECOND);
        assertThat(List.of(0, 3)).allMatch(getStatus()::isDrained);
        assertThat(run.simulation.workload.getLiveTraders())
                .noneMatch(trader -> trader.session.getGatewayAddress().host().equals("gateway-0"));
        injectFault(0, ZoneFault.KILL);
        run.world.runFor(2 * SECOND);

        assertThat(run.simulation.workload.getLiveTraders()).allMatch(trader -> trader.getRefusalCount() == 0);
        assertThat(flows).allSatisfy(flow -> assertThat(flow.computePercentileMillis(100, startNanos, Long.MAX_VALUE))
                .isLessThan(LATENCY_LIMIT_MILLIS));
    }

    private void failZoneInMigration(ZoneFault fault, MigrationPhase phase, int zoneIndex, boolean leaderInside) {
        startTrading(SHARED_PARTITION_COUNT);
        moveLeader(zoneIndex, leaderInside);
        // A migration to the standby would omit the snapshot.
        int targetId = getStatus().findPair(PAIR_ID).standbyPartitionId() == 1 ? 4 : 1;
        BooleanSupplier injected =
                run.runAtPhase(phase, () -> run.world.schedule(0, () -> injectFault(zoneIndex, fault)));
        run.cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, targetId));
        assertThat(run.world.runUntil(() -> injected.getAsBoolean() && faultNanos != 0, SECOND))
                .isTrue();
    }

    /** Runs until endSecond after the fault, and checks the p99 of each flow in each second from firstSecond on. */
    private void checkLatency(List<CommandFlow> checkedFlows, int firstSecond, int endSecond) {
        run.world.runFor(faultNanos + endSecond * SECOND - run.world.getMonotonicNanos());
        for (CommandFlow flow : checkedFlows) {
            List<Long> p99sMillis = LongStream.range(firstSecond, endSecond)
                    .map(second -> faultNanos + second * SECOND)
                    .mapToObj(startNanos -> flow.computePercentileMillis(99, startNanos, startNanos + SECOND))
                    .toList();
            checkPromise(
                    Collections.max(p99sMillis) <= LATENCY_LIMIT_MILLIS,
                    "firstGatewayIndex=" + flows.indexOf(flow) + ", firstSecond=" + firstSecond + ", p99sMillis="
                            + p99sMillis);
        }
    }

    private void injectFault(int zoneIndex, ZoneFault fault) {
        new ZoneFaults(run.simulation).injectFault(Integer.toString(zoneIndex), fault, FAULT_SECONDS * SECOND);
        faultNanos = run.world.getMonotonicNanos();
    }

    private void moveLeader(int zoneIndex, boolean inside) {
        while ((run.cluster.findLeader().index() == zoneIndex) != inside) {
            run.cluster.ensemble.expireLeaderSession();
            run.world.runFor(500 * MILLISECOND);
            run.simulation.waitUntilReady();
        }
    }

    private ClusterStatus getStatus() {
        return run.cluster.callAdmin(AdminService::getStatus);
    }

    private void startTrading(int pairCount) {
        run = new ScriptedRun(1, createPlan(pairCount));
        for (int gatewayIndex = 0; gatewayIndex < ZONE_COUNT; gatewayIndex++) {
            CommandFlow flow = new CommandFlow(run, gatewayIndex);
            flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 10 * MILLISECOND);
            flows.add(flow);
        }
        run.simulation.workload.startSending(Math.max(100, pairCount));
        run.world.runFor(2 * SECOND);
    }

    private static ClusterPlan createPlan(int pairCount) {
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(0)));
        for (int pairId = 1; pairId <= pairCount; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % SHARED_PARTITION_COUNT));
        }
        Catalog catalog = ClusterPlan.spreadOverZones(
                ClusterPlan.createFixed().catalog().withPairs(pairs), SHARED_PARTITION_COUNT, 0);
        return TestPlans.createPlan(catalog, "coordinator: {recovery_target_millis: 0}");
    }
}
