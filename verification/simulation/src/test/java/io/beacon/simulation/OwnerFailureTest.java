package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Owners that stall or become slow without closing a connection. All times are simulated. */
class OwnerFailureTest {
    private static final String WITH_STANDBY = "coordinator: {recovery_target_millis: 0}";
    private static final String WITHOUT_STANDBY = "coordinator: {max_standby_count_per_partition: 0}";

    private ScriptedRun run;

    @ParameterizedTest
    @EnumSource(names = {"POWER_LOSS", "PAUSE", "CUT", "CUT_OUTGOING", "CUT_INCOMING"})
    void shouldContinueOnTheStandbyWithin50Milliseconds(NodeFault fault) {
        startRun(WITH_STANDBY);

        run.injectFault(run.source, fault, 100 * SECOND);

        assertThat(measureAckNanos()).isLessThan(50 * MILLISECOND);
        run.verifyRecovery();
    }

    /** The standby reads from one of the three replicas. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void shouldContinueWithin50MillisecondsWhenAReplicaFailsWithTheOwner(int replicaIndex) {
        startRun(WITH_STANDBY);

        run.injectFault(run.journals.get(replicaIndex), NodeFault.POWER_LOSS, 100 * SECOND);
        run.injectFault(run.source, NodeFault.POWER_LOSS, 100 * SECOND);

        assertThat(measureAckNanos()).isLessThan(50 * MILLISECOND);
        run.verifyRecovery();
    }

    @Test
    void shouldContinueOnTheStandbySoonAfterTheClusterStarts() {
        long maxAckNanos = 0;
        for (NodeFault fault : List.of(
                NodeFault.POWER_LOSS, NodeFault.PAUSE, NodeFault.CUT, NodeFault.CUT_OUTGOING, NodeFault.CUT_INCOMING)) {
            startRun(WITH_STANDBY, 3 * SECOND);
            run.injectFault(run.source, fault, 100 * SECOND);
            maxAckNanos = Math.max(maxAckNanos, measureAckNanos());
            run.verifyRecovery();
        }

        assertThat(maxAckNanos).isLessThan(130 * MILLISECOND);
        checkPromise(maxAckNanos < 50 * MILLISECOND, "maxAckNanos=" + maxAckNanos);
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "CUT"})
    void shouldContinueWithinHalfASecondWhenTheLeaderFailsWithTheOwner(NodeFault leaderFault) {
        startRun(WITH_STANDBY);

        run.injectFault(run.cluster.findLeader(), leaderFault, 100 * SECOND);
        run.cluster.ensemble.setAvailable(false);
        run.injectFault(run.source, NodeFault.POWER_LOSS, 100 * SECOND);

        assertThat(measureAckNanos()).isLessThan(500 * MILLISECOND);
        run.cluster.ensemble.setAvailable(true);
        run.verifyRecovery();
    }

    @Test
    void shouldContinueWithinHalfASecondWhenOnlyTheJournalIsCutOff() {
        startRun(WITH_STANDBY);

        run.injectFault(run.source, NodeFault.CUT, 100 * SECOND, run.journals);

        assertThat(measureAckNanos()).isLessThan(500 * MILLISECOND);
        run.verifyRecovery();
    }

    @Test
    void shouldKeepAStalledOwnerForWhichNoCommandWaits() {
        startRun(WITH_STANDBY);
        long epoch = getPair().epoch();

        run.injectFault(run.source, NodeFault.PAUSE, 300 * MILLISECOND);
        run.world.runFor(SECOND);

        assertThat(getPair().epoch()).isEqualTo(epoch);
    }

    @ParameterizedTest
    @CsvSource({"120, 1", "260, 2"})
    void shouldTolerateFourTimesTheLongestRecentPause(int secondPauseMillis, int expectedTakeoverCount) {
        startRun(WITH_STANDBY);
        int term = Epochs.getTerm(getPair().epoch());

        for (int pauseMillis : new int[] {40, secondPauseMillis, 380}) {
            run.injectFault(run.cluster.findOwner(PAIR_ID), NodeFault.PAUSE, pauseMillis * MILLISECOND);
            sendCommandsFor(500 * MILLISECOND);
        }

        assertThat(Epochs.getTerm(getPair().epoch())).isEqualTo(term + expectedTakeoverCount);
    }

    @Test
    void shouldReplaceAnOwnerWhoseEventLoopNeverEndsItsRound() {
        startRun(WITH_STANDBY);

        run.cluster.getProcess(run.source).setCpuCost(frameCount -> 1_000 * SECOND);
        sendCommandsFor(3_100 * MILLISECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull().isNotEqualTo(run.source);
    }

    @Test
    void shouldWaitForAStalledOwnerThatHasNoStandby() {
        startRun(WITHOUT_STANDBY);
        long epoch = getPair().epoch();

        run.injectFault(run.source, NodeFault.PAUSE, 300 * MILLISECOND);
        sendCommandsFor(SECOND);

        assertThat(getPair().epoch()).isEqualTo(epoch);
    }

    @Test
    void shouldKeepAStalledOwnerAsTheStandbyAndTolerateTheNextSuchStall() {
        startRun(WITH_STANDBY);
        run.injectFault(run.source, NodeFault.PAUSE, 200 * MILLISECOND);
        sendCommandsFor(220 * MILLISECOND);
        long epoch = getPair().epoch();
        assertThat(getPair().standbyPartitionId()).isEqualTo(run.source.index());

        run.injectFault(run.cluster.findOwner(PAIR_ID), NodeFault.PAUSE, 200 * MILLISECOND);
        sendCommandsFor(500 * MILLISECOND);

        assertThat(getPair().epoch()).isEqualTo(epoch);
        run.verifyRecovery();
    }

    @ParameterizedTest
    @EnumSource(names = {"JOURNAL", "GATEWAY", "PARTITION"})
    void shouldKeepTheOwnerWhenAllNodesOfARoleStall(Role role) {
        startRun(WITH_STANDBY);
        long epoch = getPair().epoch();

        run.cluster
                .catalog
                .getMembers(role)
                .forEach(member -> run.injectFault(member, NodeFault.PAUSE, 150 * MILLISECOND));
        sendCommandsFor(SECOND);

        assertThat(getPair().epoch()).isEqualTo(epoch);
    }

    @ParameterizedTest
    @ValueSource(strings = {WITH_STANDBY, WITHOUT_STANDBY})
    void shouldReplaceASlowOwner(String settings) {
        startRun(settings);

        slowDown(List.of(run.source));
        sendCommandsFor(200 * MILLISECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull().isNotEqualTo(run.source);
        run.verifyRecovery();
    }

    @ParameterizedTest
    @EnumSource(names = {"JOURNAL", "GATEWAY"})
    void shouldKeepTheOwnerWhenAnotherRoleIsSlow(Role role) {
        startRun(WITH_STANDBY);
        long epoch = getPair().epoch();

        slowDown(run.cluster.catalog.getMembers(role));
        sendCommandsFor(3 * SECOND);

        assertThat(getPair().epoch()).isEqualTo(epoch);
    }

    @Test
    void shouldTryAtMostOneSuccessorWhenEveryOwnerIsSlow() {
        startRun(WITH_STANDBY);
        int term = Epochs.getTerm(getPair().epoch());

        slowDown(List.of(run.source));
        sendCommandsFor(200 * MILLISECOND);
        slowDown(List.of(run.cluster.findOwner(PAIR_ID)));
        sendCommandsFor(60 * SECOND);

        assertThat(Epochs.getTerm(getPair().epoch())).isEqualTo(term + 1);
    }

    @Test
    void shouldNotReturnToAHomeThatStaysSlow() {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        // A pair with this little demand returns only from a spare.
        List<Member> members = catalog.members().stream()
                .map(member -> new Member(
                        member.role(),
                        member.index(),
                        member.host(),
                        member.port(),
                        member.role() == Role.PARTITION && member.index() > 0))
                .toList();
        startRun(TestPlans.createPlan(catalog.withMembers(members), WITH_STANDBY), 30 * SECOND);
        int term = Epochs.getTerm(getPair().epoch());

        slowDown(List.of(run.source));
        for (int second = 0; second < 60; second++) {
            sendCommandsFor(run.source.equals(run.cluster.findOwner(PAIR_ID)) ? 200 * MILLISECOND : 0);
            run.world.runFor(SECOND);
        }

        assertThat(Epochs.getTerm(getPair().epoch())).isEqualTo(term + 1);
        assertThat(run.cluster.findOwner(PAIR_ID)).isNotEqualTo(run.source);
    }

    @Test
    void shouldKeepASlowOwnerWhileThePolicyIsOff() {
        startRun(WITH_STANDBY);
        var unused = run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));

        slowDown(List.of(run.source));
        sendCommandsFor(SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
    }

    /** Starts enough traders that both gateways have some. */
    private void startRun(String settings) {
        startRun(settings, 30 * SECOND);
    }

    private void startRun(String settings, long uptimeNanos) {
        startRun(TestPlans.createPlan(settings), uptimeNanos);
    }

    private void startRun(ClusterPlan plan, long uptimeNanos) {
        run = new ScriptedRun(1, plan);
        for (int sessionId = 10; sessionId < 16; sessionId++) {
            run.simulation.workload.startTrader(new ApiKeys.Identity(sessionId, sessionId, false));
        }
        run.world.runFor(49 * MILLISECOND);
        sendCommandsFor(MILLISECOND); // A session's first command on a pair also needs the registry.
        run.world.runFor(uptimeNanos - 50 * MILLISECOND);
    }

    private void slowDown(List<Member> members) {
        members.forEach(member -> run.cluster.getProcess(member).setRoundDelayNanos(15 * MILLISECOND));
    }

    private long measureAckNanos() {
        long startNanos = run.world.getMonotonicNanos();
        long ackCount = run.trader.getAckCount();
        while (run.trader.getAckCount() == ackCount && run.world.getMonotonicNanos() - startNanos < SECOND) {
            sendCommandsFor(MILLISECOND);
        }
        return run.world.getMonotonicNanos() - startNanos;
    }

    private void sendCommandsFor(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += MILLISECOND) {
            for (Trader trader : run.simulation.workload.getLiveTraders()) {
                if (trader.canSend()) {
                    trader.sendCommand(
                            Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 999_999));
                }
            }
            run.world.runFor(MILLISECOND);
        }
    }

    private ClusterStatus.PairStatus getPair() {
        return run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID);
    }
}
