package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.beacon.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 1000;
    private static final int MAX_EXEMPTED_PERCENT = 5;

    @Test
    void shouldFindNoViolationInFixedSeeds() {
        List<String> violations = new ArrayList<>();
        SimulationRunner runner = new SimulationRunner(
                1, SEED_COUNT, 5, result -> violations.add("seed=" + result.seed() + ": " + result.violation()));

        SimulationRunner.Summary summary =
                runner.runSeeds(Math.min(4, Runtime.getRuntime().availableProcessors()));

        assertThat(violations).isEmpty();
        assertThat(summary.seedCount()).isEqualTo(SEED_COUNT);
        assertThat(summary.coverage().countMissingPhaseFaults()).isZero();
        assertThat(summary.coverage().getEventCount(LivenessCheck.OVERLOAD_EVENT)
                        + summary.coverage().getEventCount(LivenessCheck.LOST_QUORUM_EVENT))
                .as("liveness checks that ended a fault early")
                .isLessThanOrEqualTo(
                        summary.coverage().getEventCount(LivenessCheck.RUN_EVENT) * MAX_EXEMPTED_PERCENT / 100);
        assertThat(List.of(
                        "migration completed: throttled, among faults",
                        "migration completed: throttled, after the faults",
                        "migration completed: to an earlier owner",
                        "migration onto a standby",
                        "migration aborted: HANDOFF_UNCONFIRMED",
                        "checkpoint download",
                        "checkpoint copied by a replica or backup",
                        "checkpoint restored from a backup",
                        "zone fault in phase CUTOVER",
                        "feed read for a resuming session",
                        "feed read for a lagging gateway",
                        "fault: owner paused for a minute",
                        "total resent entries filtered",
                        "request: replica moved to a former address",
                        "total trades"))
                .allSatisfy(event -> assertThat(summary.coverage().getEventCount(event))
                        .as(event)
                        .isPositive());
    }

    @Test
    void shouldGiveSameTraceForSameSeedAndAnotherForEachOtherSeed() {
        List<Long> traceHashes = LongStream.rangeClosed(1, 40)
                .mapToObj(SimulationTest::computeTraceHash)
                .toList();

        List<Long> repeatedHashes = LongStream.rangeClosed(1, 40)
                .parallel()
                .mapToObj(SimulationTest::computeTraceHash)
                .toList();

        assertThat(repeatedHashes).isEqualTo(traceHashes).doesNotHaveDuplicates();
    }

    /** Three lost disks are outside the fault model, so acknowledged entries are lost. */
    @Test
    void shouldReportViolationWhenAllJournalDisksAreLost() {
        ScriptedRun run = new ScriptedRun(1);
        run.world.runFor(500 * MILLISECOND); // The leader stores the epochs of the pairs.
        for (Member member : run.cluster.catalog.members()) {
            run.injectFault(member, NodeFault.KILL, MILLISECOND);
            run.cluster.getDisk(member).wipe();
        }
        // With this record, the cluster would stop instead of breaking a promise.
        Map<String, String> records = new TreeMap<>(run.cluster.ensemble.copyRecords());
        records.remove("newest-entries");
        run.cluster.ensemble.restoreRecords(records);

        // The catalog's log is the first to restart its epochs.
        assertThatThrownBy(run::verifyRecovery).hasMessageContaining("two owners in one epoch");
        // Each pair's log can repeat its first epoch before any outcome is published.
        assertThat(Stream.generate(() -> catchThrowable(run::verifyRecovery))
                        .limit(run.cluster.catalog.pairs().size() + 1)
                        .dropWhile(violation -> String.valueOf(violation).contains("two owners in one epoch"))
                        .findFirst()
                        .orElseThrow())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("outcome changed");
    }

    private static long computeTraceHash(long seed) {
        return new Simulation(seed).runSeed().traceHash();
    }
}
