package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityMonitorTest {
    private static final long DELAY_NANOS = 10 * MILLISECOND;

    /** Each plan limits the owner to at most 200 commands/s. */
    @ParameterizedTest
    @CsvSource({
        "2, 32768, 50, false",
        "2, 32768, 400, true",
        "64, 4, 100, false",
        "64, 4, 150, false",
        "64, 4, 190, false",
        "64, 4, 240, true",
        "64, 4, 400, true"
    })
    void shouldReportOnlyALoadAboveTheCapacity(
            int roundWorkUnits, int maxUnappliedCount, int commandsPerSecond, boolean expectedOverload) {
        ScriptedRun run = new ScriptedRun(
                1,
                TestPlans.createPlan(
                        "partition: {slice_work_units: 1, round_work_units: %d, max_unapplied_entry_count: %d}"
                                .formatted(roundWorkUnits, maxUnappliedCount)));
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.PAUSE, 100 * SECOND));
        CapacityMonitor monitor = new CapacityMonitor(run.simulation);
        run.simulation.workload.startSending(commandsPerSecond);
        run.world.runFor(20 * SECOND);

        monitor.startInterval();
        run.cluster.getProcess(run.source).setRoundDelayNanos(DELAY_NANOS);
        long initialBacklogCount = countCommandsWithoutAck(run);
        run.world.runFor(5 * SECOND);

        long addedBacklogCount = countCommandsWithoutAck(run) - initialBacklogCount;
        if (expectedOverload) {
            assertThat(addedBacklogCount)
                    .as("the owner falls behind by over 0.5 s of commands")
                    .isGreaterThan(commandsPerSecond / 2);
        }
        assertThat(monitor.computePartitionUtilization(run.source, DELAY_NANOS) > 1)
                .isEqualTo(expectedOverload);
        assertThat(monitor.computePartitionUtilization(run.target, DELAY_NANOS)).isZero();
    }

    private static long countCommandsWithoutAck(ScriptedRun run) {
        Workload workload = run.simulation.workload;
        return workload.getSentCommandCount(ScriptedRun.PAIR_ID)
                - workload.getLiveTraders().stream()
                        .mapToLong(Trader::getAckCount)
                        .sum();
    }
}
