package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import java.util.ArrayList;
import java.util.List;

/** Moves journal replicas to other hosts as the runbook says, without an edit of the cluster file. */
final class ReplicaReplacements {
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Choices choices;

    ReplicaReplacements(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        choices = simulation.choices;
    }

    /** Later replacements mostly use an address that an earlier one has freed. */
    void replaceRandomReplicas(int group) {
        List<String> formerHosts = new ArrayList<>();
        for (int remainingCount = choices.drawInt(1, 3); remainingCount > 0; remainingCount--) {
            simulation.waitUntilReady();
            Member replaced = choices.pickElement(cluster.getCurrentCatalog().getJournalGroup(group));
            String host = formerHosts.isEmpty() || choices.drawPercent(25)
                    ? "journal-new-" + remainingCount
                    : choices.pickElement(formerHosts);
            simulation.coverage.countEvent(
                    "request: replica moved to a " + (formerHosts.remove(host) ? "former" : "new") + " address");
            formerHosts.add(replaced.host());
            pausePeers(replaceReplica(replaced, host));
        }
    }

    /** Returns the successor once it is ready. Until it starts, the old process runs, and must not permit another replacement. */
    Member replaceReplica(Member replaced, String host) {
        Member successor = new Member(Role.JOURNAL, replaced.index(), host, ClusterPlan.PORT, false);
        simulation.waitUntil("the replacement of " + replaced.getName(), () -> {
            Catalog catalog = cluster.callAdmin(AdminService::getCatalog);
            if (catalog != null && catalog.members().contains(successor)) {
                return null;
            }
            cluster.callAdmin(admin -> admin.replaceMember(successor.getName(), successor.getInternalAddress(), null));
            return "it is not committed";
        });
        cluster.world.runFor(choices.drawNanos(MILLISECOND, SECOND));
        Member peer = choices.pickElement(listPeers(successor));
        if (cluster.callAdmin(admin -> admin.replaceMember(peer.getName(), replaced.getInternalAddress(), null))
                != null) {
            throw new Violation(
                    peer.getName() + " was replaced before the successor of " + replaced.getName() + " ran");
        }
        cluster.moveReplica(replaced, successor);
        simulation.waitUntilReady();
        return successor;
    }

    /** Sends orders while only replica runs. {@link SafetyMonitor} reports a commit of any of them. */
    void pausePeers(Member replica) {
        long durationNanos = choices.drawNanos(20 * MILLISECOND, 500 * MILLISECOND);
        listPeers(replica).forEach(peer -> simulation.injector.injectFault(peer, NodeFault.PAUSE, durationNanos));
        simulation.workload.sendBurst(simulation.workload.getPairIds(), 5);
        cluster.world.runFor(durationNanos);
    }

    private List<Member> listPeers(Member replica) {
        return cluster.getCurrentCatalog().getJournalGroup(replica.index() / Catalog.JOURNAL_GROUP_SIZE).stream()
                .filter(member -> member.index() != replica.index())
                .toList();
    }
}
