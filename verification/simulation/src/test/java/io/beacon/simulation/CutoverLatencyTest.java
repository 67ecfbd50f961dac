package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The p99 of the time to an ack or refusal, for the commands that are outstanding during a cutover. */
class CutoverLatencyTest {
    private static final ClusterPlan PLAN = TestPlans.createPlan(
            "partition: {slice_work_units: 16, round_work_units: 16, checkpoint_entry_count: 1048576}");

    /** The latency depends on the phase of the cutover, so one run does not show that the bound holds. */
    private static final int SEED_COUNT = 6;

    @Test
    void shouldMeetBoundOnASaturatedSource() {
        verifyCutoverBound(CutoverLatencyTest::limitSourceRate, CommandFlow.UNFILLED_ORDER, 60, 50);
    }

    @Test
    void shouldMeetBoundOnASaturatedSourceWithACpuQuota() {
        verifyCutoverBound(CutoverLatencyTest::limitSourceCpuTime, CommandFlow.UNFILLED_ORDER, 60, 450, 100, 50);
    }

    /** Two of these pauses and the time between them exceed the bound. The search ends at the first such seed. */
    @Test
    @ExpectedToFail(
            value = "a command can wait for two pauses of the source",
            withExceptions = BrokenPromiseException.class)
    void shouldMeetBoundOnASourceThatStaysSaturatedWithACpuQuota() {
        verifyCutoverBound(run -> limitSourceCpuTime(run, 24), CommandFlow.UNFILLED_ORDER, 60, 1500, 3000, 75);
    }

    @Test
    void shouldRarelyMissBoundOnASaturatedSourceWithACpuQuota() {
        List<Long> missesMillis = new ArrayList<>();
        for (long seed = 1; seed <= 200; seed++) {
            ScriptedRun run = new ScriptedRun(seed, PLAN);
            limitSourceCpuTime(run);
            long p99Millis = measureCutoverP99Millis(run, CommandFlow.UNFILLED_ORDER, 60, 1500);
            if (p99Millis >= 50) {
                missesMillis.add(p99Millis);
            }
        }

        assertThat(missesMillis).hasSizeLessThanOrEqualTo(3).allMatch(p99Millis -> p99Millis < 75);
    }

    @Test
    @ExpectedToFail(value = "admission never refuses a cancel", withExceptions = BrokenPromiseException.class)
    void shouldMeetBoundWhileCancelsSaturateTheSource() {
        verifyCutoverBound(CutoverLatencyTest::limitSourceRate, CommandFlow.UNKNOWN_ORDER_CANCEL, 60, 250);
    }

    @Test
    void shouldMeetBoundWithASlowJournal() {
        verifyCutoverBound(CutoverLatencyTest::slowJournalSyncs, CommandFlow.UNFILLED_ORDER, 5, 50);
    }

    @Test
    @ExpectedToFail(value = "credits do not bound the journal's queue", withExceptions = BrokenPromiseException.class)
    void shouldMeetBoundWithASaturatedJournal() {
        verifyCutoverBound(CutoverLatencyTest::slowJournalSyncs, CommandFlow.UNFILLED_ORDER, 200, 250);
    }

    /** With a one-way latency of 8 ms, the p99 before the migration is 49 to 50 ms. */
    @Test
    @ExpectedToFail(value = "a cutover adds network hops to a command", withExceptions = BrokenPromiseException.class)
    void shouldMeetBoundOnASlowNetwork() {
        verifyCutoverBound(
                run -> run.world.getNetwork().setLatencyNanos(8 * MILLISECOND, 8 * MILLISECOND),
                CommandFlow.UNFILLED_ORDER,
                1,
                100);
    }

    /** The source then applies about 40 work units per millisecond. */
    private static void limitSourceRate(ScriptedRun run) {
        run.cluster.getProcess(run.source).setRoundDelayNanos(400 * MICROSECOND);
    }

    private static void slowJournalSyncs(ScriptedRun run) {
        for (Member journal : run.journals) {
            run.cluster.getDisk(journal).setSyncLatencyNanos(5 * MILLISECOND, 5 * MILLISECOND);
        }
    }

    private static void limitSourceCpuTime(ScriptedRun run) {
        limitSourceCpuTime(run, 20);
    }

    /** The source runs for 5 ms after each pause. */
    private static void limitSourceCpuTime(ScriptedRun run, int pauseMillis) {
        limitSourceRate(run);
        run.pausePeriodically(run.source, pauseMillis * MILLISECOND, (pauseMillis + 5) * MILLISECOND);
    }

    private static void verifyCutoverBound(
            Consumer<ScriptedRun> applyLimit, Trader.Command command, int commandsPerMillisecond, long maxP99Millis) {
        verifyCutoverBound(applyLimit, command, commandsPerMillisecond, 450, SEED_COUNT, maxP99Millis);
    }

    /** A p99 of maxP99Millis or more also fails a test that is expected to miss the bound. */
    private static void verifyCutoverBound(
            Consumer<ScriptedRun> applyLimit,
            Trader.Command command,
            int commandsPerMillisecond,
            int surgeMillis,
            int seedCount,
            long maxP99Millis) {
        for (long seed = 1; seed <= seedCount; seed++) {
            ScriptedRun run = new ScriptedRun(seed, PLAN);
            applyLimit.accept(run);
            long p99Millis = measureCutoverP99Millis(run, command, commandsPerMillisecond, surgeMillis);
            assertThat(p99Millis).as("p99Millis of seed=%d", seed).isLessThan(maxP99Millis);
            checkPromise(p99Millis < 50, "p99Millis=" + p99Millis + ", seed=" + seed);
        }
    }

    private static long measureCutoverP99Millis(
            ScriptedRun run, Trader.Command command, int commandsPerMillisecond, int surgeMillis) {
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(command, commandsPerMillisecond, MILLISECOND);
        run.world.runFor(surgeMillis * MILLISECOND);

        AtomicLong startNanos = new AtomicLong();
        AtomicLong endNanos = new AtomicLong();
        run.runAtPhase(MigrationPhase.CUTOVER, () -> startNanos.set(run.world.getMonotonicNanos()));
        run.runAtPhase(MigrationPhase.COMPLETED, () -> endNanos.set(run.world.getMonotonicNanos()));
        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();
        run.world.runFor(200 * MILLISECOND);
        return flow.computePercentileMillis(99, startNanos.get(), endNanos.get());
    }
}
