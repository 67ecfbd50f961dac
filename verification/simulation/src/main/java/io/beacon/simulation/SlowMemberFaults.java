package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.simulation.RandomScenario.Action;
import java.util.ArrayList;
import java.util.List;

/** Withholds a part of a member's CPU time, so that evacuations meet the other faults. */
record SlowMemberFaults(Simulation simulation, RandomTargets targets) {
    List<Action> createFaults() {
        List<Action> faults = new ArrayList<>();
        for (Role role : List.of(Role.PARTITION, Role.JOURNAL, Role.GATEWAY)) {
            faults.add(new Action(role.getLabel() + " under a CPU quota", () -> restrictCpu(targets.pickMember(role))));
        }
        faults.add(new Action("owner under a CPU quota", () -> {
            Member owner = simulation.cluster.findOwner(targets.pickTradingPairId());
            if (owner != null) {
                restrictCpu(owner);
            }
        }));
        faults.add(new Action(
                "partition with recorded stalls",
                () -> simulation.injector.replayStalls(
                        targets.pickMember(Role.PARTITION), StallTrace.BECOMES_SLOW, 5 * SECOND, drawDurationNanos())));
        return faults;
    }

    private void restrictCpu(Member member) {
        long durationNanos = drawDurationNanos();
        pausePeriodically(
                member,
                simulation.choices.drawNanos(4 * MILLISECOND, 30 * MILLISECOND),
                simulation.choices.drawNanos(2 * MILLISECOND, 20 * MILLISECOND),
                simulation.world.getMonotonicNanos() + durationNanos);
        simulation.injector.scheduleRepair(durationNanos, () -> countEvacuation(member));
    }

    private long drawDurationNanos() {
        return simulation.choices.drawNanos(200 * MILLISECOND, 2 * SECOND);
    }

    private void pausePeriodically(Member member, long pauseNanos, long runNanos, long endNanos) {
        if (simulation.world.getMonotonicNanos() >= endNanos) {
            return;
        }
        if (simulation.cluster.isActiveMember(member) && simulation.cluster.isRunning(member)) {
            simulation.injector.injectFault(member, NodeFault.PAUSE, pauseNanos);
        }
        simulation.injector.scheduleAction(
                pauseNanos + runNanos, () -> pausePeriodically(member, pauseNanos, runNanos, endNanos));
    }

    private void countEvacuation(Member member) {
        List<MigrationRecord> migrations = simulation.cluster.callAdmin(AdminService::getMigrations);
        if (member.role() == Role.PARTITION
                && migrations != null
                && migrations.stream()
                        .anyMatch(migration -> migration.automatic()
                                && migration.trigger() == MigrationRecord.Trigger.DRAIN
                                && migration.sourcePartitionId() == member.index())) {
            simulation.coverage.countEvent("handoff from a slow partition");
        }
    }
}
