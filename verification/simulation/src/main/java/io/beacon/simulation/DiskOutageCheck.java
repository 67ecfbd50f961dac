package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;

/** One replica's disk hangs or fills, the pairs become idle, and a peer restarts. It must vote before that disk works again. */
final class DiskOutageCheck {
    /** Exceeds the time after which a replica that cannot write counts as down. */
    private static final long OUTAGE_NANOS = 36 * SECOND;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Choices choices;

    DiskOutageCheck(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        choices = simulation.choices;
    }

    void verifyRestartDuringOutage(int group) {
        simulation.waitUntilReady();
        List<Member> replicas = new ArrayList<>(cluster.getCurrentCatalog().getJournalGroup(group));
        Member broken = replicas.remove(choices.drawInt(0, replicas.size() - 1));
        SimulatedDisk disk = cluster.getDisk(broken);
        boolean hangs = choices.drawPercent(50);
        simulation.coverage.countEvent("fault: restart while a peer's disk is " + (hangs ? "hung" : "full"));
        if (hangs) {
            disk.setHung(true);
        } else {
            disk.setCapacityBytes(0);
        }
        cluster.world.runFor(choices.drawPercent(50) ? 0 : SECOND);
        simulation.workload.stopSending();
        // A full disk takes writes until its segment ends, so its outage starts with the first failed write.
        boolean stillWrites = !hangs && !cluster.world.runUntil(() -> !cluster.isJournalReady(broken), OUTAGE_NANOS);
        if (!stillWrites) {
            cluster.world.runFor(OUTAGE_NANOS);
        }

        Member restarted = choices.pickElement(replicas);
        cluster.getProcess(restarted).kill();
        cluster.world.runFor(choices.drawPercent(50) ? 0 : SECOND);
        cluster.startMember(restarted);
        simulation.waitUntil(
                "the vote of " + restarted.getName(),
                () -> cluster.isJournalReady(restarted) || (stillWrites && !cluster.isJournalReady(broken))
                        ? null
                        : "it is not ready");

        disk.setHung(false);
        disk.setCapacityBytes(Long.MAX_VALUE);
        simulation.workload.startSending(100);
        cluster.world.runFor(SECOND / 2);
    }
}
