package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pair keeps its owner when a change of owner cannot help. */
class OwnershipStabilityTest {
    /** Added to the round trip from the target to the journal: between half of handoff_timeout_millis=50 and all of it. */
    private static final long JOURNAL_DELAY_NANOS = 28 * MILLISECOND;

    @Test
    void shouldNotRepeatAReturnToAHomePartitionThatStaysSlow() {
        ScriptedRun run = startRunWithPendingReturn();

        run.cluster.getProcess(run.source).setRoundDelayNanos(40 * MILLISECOND);

        checkAtMostOneUnconfirmedHandoff(run);
    }

    @Test
    void shouldNotRepeatAReturnToAHomePartitionWithASlowQuorum() {
        ScriptedRun run = startRunWithPendingReturn();

        run.injectFault(run.source, NodeFault.CUT, 100 * SECOND, run.journals.subList(0, 1));
        run.cluster.getProcess(run.journals.get(1)).setRoundDelayNanos(60 * MILLISECOND);

        checkAtMostOneUnconfirmedHandoff(run);
        run.cluster.getProcess(run.journals.get(1)).setRoundDelayNanos(0);
        run.world.runFor(15 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
    }

    @Test
    void shouldNotRepeatAReturnToAHomePartitionWhoseQuorumHasASlowDisk() {
        ScriptedRun run = startRunWithPendingReturn();

        run.injectFault(run.source, NodeFault.CUT, 100 * SECOND, run.journals.subList(0, 1));
        run.cluster.getDisk(run.journals.get(1)).setSyncLatencyNanos(60 * MILLISECOND, 70 * MILLISECOND);

        checkAtMostOneUnconfirmedHandoff(run);
        run.cluster.getDisk(run.journals.get(1)).setSyncLatencyNanos(MILLISECOND, MILLISECOND);
        run.world.runFor(15 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
    }

    /** The handoff would be confirmed within the default timeout, but every command would then take over 50 ms. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotReturnToAHomePartitionWhoseQuorumIsSlowerThanTheOwners(boolean slowDisk) {
        ScriptedRun run = startRunWithPendingReturn("{}");
        run.injectFault(run.source, NodeFault.CUT, 100 * SECOND, run.journals.subList(0, 1));
        if (slowDisk) {
            run.cluster.getDisk(run.journals.get(1)).setSyncLatencyNanos(60 * MILLISECOND, 70 * MILLISECOND);
        } else {
            run.cluster.getProcess(run.journals.get(1)).setRoundDelayNanos(60 * MILLISECOND);
        }
        CommandFlow flow = new CommandFlow(run, 0);
        run.world.runFor(SECOND);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 20 * MILLISECOND);

        assertThat(flow.measureMaxLatencyMillis(25 * SECOND)).isLessThan(50);
    }

    /** Seed 7112431 of release 0.4.0 had 53 ms. A status request can see only a part of a round, and an append needs two. */
    @ParameterizedTest
    @ValueSource(ints = {28, 40, 53})
    void shouldNotSealATradingPairForAReturnOverAReplicaWithLongRounds(int roundMillis) {
        ScriptedRun run = startRunWithPendingReturn();
        run.injectFault(run.source, NodeFault.CUT, 100 * SECOND, run.journals.subList(0, 1));
        run.cluster.getProcess(run.journals.get(1)).setRoundDelayNanos(roundMillis * MILLISECOND);
        CommandFlow flow = new CommandFlow(run, 0);
        run.world.runFor(SECOND);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 5 * MILLISECOND);

        assertThat(flow.measureMaxLatencyMillis(20 * SECOND)).isLessThan(50);
        assertThat(countUnconfirmedHandoffs(run)).isZero();
    }

    @Test
    void shouldReturnIfTheQuorumIsEquallySlowForBothPartitions() {
        ScriptedRun run = startRunWithPendingReturn("{}");
        for (Member journal : run.journals) {
            run.cluster.getDisk(journal).setSyncLatencyNanos(60 * MILLISECOND, 70 * MILLISECOND);
        }

        run.world.runFor(25 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
    }

    @Test
    void shouldNotSealAPairForATargetWhoseQuorumSyncsLongerThanTheHandoffTimeout() {
        ScriptedRun run = new ScriptedRun(1);
        run.injectFault(run.target, NodeFault.CUT, 100 * SECOND, run.journals.subList(0, 1));
        run.cluster.getDisk(run.journals.get(1)).setSyncLatencyNanos(450 * MILLISECOND, 450 * MILLISECOND);
        CommandFlow flow = new CommandFlow(run, 0);
        run.world.runFor(SECOND);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 20 * MILLISECOND);
        run.world.runFor(SECOND);

        for (int partitionId : new int[] {0, 2}) {
            var unused = run.cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        }

        assertThat(flow.measureMaxLatencyMillis(30 * SECOND)).isLessThan(50);
        run.cluster.getDisk(run.journals.get(1)).setSyncLatencyNanos(MILLISECOND, MILLISECOND);
        run.world.runFor(45 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.target);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldSuspendADrainWhileItsOnlyTargetIsTooSlowForAHandoff(long seed) {
        ScriptedRun run = new ScriptedRun(seed, TestPlans.createPlan("partition: {handoff_timeout_millis: 50}"));
        run.cluster.getProcess(run.target).setRoundDelayNanos(42 * MILLISECOND);
        run.world.runFor(SECOND);

        for (int partitionId : new int[] {0, 2}) {
            var unused = run.cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        }

        checkAtMostOneUnconfirmedHandoff(run);
        run.cluster.getProcess(run.target).setRoundDelayNanos(0);
        run.world.runFor(15 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.target);
    }

    @Test
    void shouldCompleteADrainWithASlowJournal() {
        ScriptedRun run = startDrainWithSlowJournal(JOURNAL_DELAY_NANOS);

        run.world.runFor(45 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.target);
        assertThat(countUnconfirmedHandoffs(run)).isZero();
    }

    @Test
    void shouldResumeADrainWithASlowJournalAfterAnUnconfirmedHandoff() {
        ScriptedRun run = startDrainWithSlowJournal(JOURNAL_DELAY_NANOS);
        run.runAtPhase(MigrationPhase.CUTOVER, () -> setJournalDelay(run, 3 * JOURNAL_DELAY_NANOS));
        run.world.runFor(8 * SECOND);
        assertThat(countUnconfirmedHandoffs(run)).isOne();

        setJournalDelay(run, JOURNAL_DELAY_NANOS);
        run.world.runFor(45 * SECOND);

        Member owner = run.cluster.findOwner(PAIR_ID);
        assertThat(owner).isNotNull();
        assertThat(countUnconfirmedHandoffs(run)).isOne();
        checkPromise(run.target.equals(owner), "owner=" + owner);
    }

    @Test
    void shouldPostponeADrainWithoutASealWhileTheJournalDelayExceedsTheHandoffTimeout() {
        ScriptedRun run = startDrainWithSlowJournal(3 * JOURNAL_DELAY_NANOS);
        run.world.runFor(8 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);

        setJournalDelay(run, JOURNAL_DELAY_NANOS);
        run.world.runFor(45 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.target);
        assertThat(countUnconfirmedHandoffs(run)).isZero();
    }

    private static ScriptedRun startDrainWithSlowJournal(long delayNanos) {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("partition: {handoff_timeout_millis: 50}"));
        setJournalDelay(run, delayNanos);
        run.world.runFor(SECOND);
        for (int partitionId : new int[] {0, 2}) {
            var unused = run.cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        }
        return run;
    }

    private static void setJournalDelay(ScriptedRun run, long delayNanos) {
        for (Member journal : run.journals) {
            run.world.getNetwork().setLinkDelayNanos(run.target.host(), journal.host(), delayNanos / 2);
        }
    }

    /** The only fast partition has no journal quorum. */
    @Test
    void shouldNotReplaceASlowOwnerWithAnEquallySlowIdlePartition() {
        ScriptedRun run = new ScriptedRun(1);
        run.world.runFor(3 * SECOND);
        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            new CommandFlow(run, gatewayIndex).sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 20 * MILLISECOND);
        }
        run.injectFault(run.cluster.getMember(Role.PARTITION, 2), NodeFault.CUT, 100 * SECOND, run.journals);
        run.cluster.getProcess(run.target).setRoundDelayNanos(30 * MILLISECOND);
        run.world.runFor(5 * SECOND);

        run.cluster.getProcess(run.source).setRoundDelayNanos(30 * MILLISECOND);

        boolean ownerChanged = run.world.runUntil(
                () -> !run.source.host().equals(run.simulation.monitor.getOwnerHost(PAIR_ID)), 5 * SECOND);
        assertThat(ownerChanged).isFalse();
    }

    private static ScriptedRun startRunWithPendingReturn() {
        return startRunWithPendingReturn("partition: {handoff_timeout_millis: 50}");
    }

    private static ScriptedRun startRunWithPendingReturn(String settings) {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<Member> members = catalog.members().stream()
                .map(member -> member.getName().equals("partition-2")
                        ? new Member(Role.PARTITION, 2, member.host(), member.port(), true)
                        : member)
                .toList();
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(catalog.withMembers(members), settings));
        run.injectFault(run.target, NodeFault.KILL, 100 * SECOND); // An idle pair returns only from a spare.
        run.injectFault(run.source, NodeFault.KILL, SECOND);
        run.world.runFor(3 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull().isNotEqualTo(run.source);
        return run;
    }

    private static void checkAtMostOneUnconfirmedHandoff(ScriptedRun run) {
        run.world.runFor(45 * SECOND);
        long abortCount = countUnconfirmedHandoffs(run);
        checkPromise(abortCount <= 1, "abortCount=" + abortCount);
    }

    private static long countUnconfirmedHandoffs(ScriptedRun run) {
        return run.cluster.callAdmin(AdminService::getMigrations).stream()
                .filter(migration -> migration.progress().abortReason().equals("HANDOFF_UNCONFIRMED"))
                .count();
    }

    @Test
    void shouldKeepOwnerWhileAllPartitionsHaveShortSchedulingDelays() {
        assertThat(countFencesWithSchedulingDelays(10)).isZero();
    }

    /** A run queue delays each thread separately, and a thread that has slept gets the processor first. */
    @ParameterizedTest
    @ValueSource(ints = {25, 50, 200})
    void shouldKeepOwnerWhileAllEventLoopsHaveLongSchedulingDelays(int delayMillis) {
        ScriptedRun run = startTradingWithStandby();
        LivenessCheck check = new LivenessCheck(run.simulation);

        for (int delayIndex = 0; delayIndex < 50; delayIndex++) {
            AtomicLong delayNanos = new AtomicLong(delayMillis * MILLISECOND);
            run.cluster
                    .getProcess(run.cluster.getMember(Role.PARTITION, delayIndex % 3))
                    .setCpuCost(frameCount -> delayNanos.getAndSet(0));
            run.world.runFor(100 * MILLISECOND);
        }

        assertThat(check.getFenceCount()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "until it ends, the first pause of a whole process looks like a power loss",
            withExceptions = BrokenPromiseException.class)
    void shouldKeepOwnerWhileAllPartitionsHaveLongSchedulingDelays() {
        long fenceCount = countFencesWithSchedulingDelays(50);
        checkPromise(fenceCount == 0, "fenceCount=" + fenceCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldKeepOwnerOnceAllPartitionsHaveHadRandomSchedulingDelays(long seed) {
        ScriptedRun run = startTradingWithStandby();
        Random random = new Random(seed);
        pausePartitionsAtRandom(run, random, 25);
        LivenessCheck check = new LivenessCheck(run.simulation);

        pausePartitionsAtRandom(run, random, 600);

        assertThat(check.getFenceCount()).isZero();
    }

    /** One pause starts every 200 ms. Its duration is exponential, with a mean of 35 ms. */
    private static void pausePartitionsAtRandom(ScriptedRun run, Random random, int pauseCount) {
        for (int index = 0; index < pauseCount; index++) {
            long pauseMillis = 1 + Math.min(190, (long) (35 * random.nextExponential()));
            run.injectFault(
                    run.cluster.getMember(Role.PARTITION, random.nextInt(3)),
                    NodeFault.PAUSE,
                    pauseMillis * MILLISECOND);
            run.world.runFor(200 * MILLISECOND);
        }
    }

    private static ScriptedRun startTradingWithStandby() {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("coordinator: {recovery_target_millis: 0}"));
        run.world.runFor(25 * SECOND); // The gateways' timeout decays to its minimum.
        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            new CommandFlow(run, gatewayIndex).sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 4 * MILLISECOND);
        }
        run.world.runFor(SECOND);
        return run;
    }

    private static long countFencesWithSchedulingDelays(int delayMillis) {
        ScriptedRun run = startTradingWithStandby();
        LivenessCheck check = new LivenessCheck(run.simulation);
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.pausePeriodically(partition, delayMillis * MILLISECOND, 300 * MILLISECOND);
            run.world.runFor(100 * MILLISECOND);
        }
        run.world.runFor(5 * SECOND);
        return check.getFenceCount();
    }
}
