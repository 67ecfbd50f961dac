package io.beacon.simulation;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Applies the table of requirements in docs/guarantees.md to persistent faults. A slow node meets them like any other. */
final class Requirements {
    private final Simulation simulation;
    private final Catalog catalog;
    private final LivenessCheck.Faults faults;

    Requirements(Simulation simulation, Catalog catalog, LivenessCheck.Faults faults) {
        this.simulation = simulation;
        this.catalog = catalog;
        this.faults = faults;
    }

    /** Returns whether each pair has a partition that can become its owner, and reaches a gateway. */
    boolean canServeAllPairs() {
        return catalog.pairs().stream()
                .allMatch(pair -> hasSuccessor(pair.pairId(), partition -> countReachedGateways(partition) > 0));
    }

    /** Returns false if the gateway does not reach the pair's owner, and nothing requires another owner. */
    boolean canTrade(Member gateway, int pairId) {
        Member owner = getOwner(pairId);
        if (faults.areConnected(gateway, owner) || !reachesQuorum(owner, pairId)) {
            return true;
        }
        List<Member> gateways = listRunningMembers(Role.GATEWAY);
        long cutOffCount = gateways.stream()
                .filter(other -> !faults.areConnected(other, owner))
                .count();
        return countReachedGateways(owner) == 0
                || (2 * cutOffCount > gateways.size()
                        && hasSuccessor(pairId, partition -> 2 * countReachedGateways(partition) > gateways.size()));
    }

    boolean canLogIn(Member gateway) {
        return canTrade(gateway, Records.SESSION_REGISTRY_PAIR_ID);
    }

    boolean canResume(Member gateway, int pairId) {
        return catalog.getFeeds(pairId).stream()
                .anyMatch(feed -> faults.areConnected(gateway, feed) && reachesQuorum(feed, pairId));
    }

    /** Returns whether the pair's owner reaches replica, and has no quorum among the replicas that pass isFaster. */
    boolean limitsCommits(Member replica, int pairId, Predicate<Member> isFaster) {
        PairDefinition pair = catalog.findPair(pairId);
        List<Member> replicas =
                catalog.getJournalGroup(Objects.requireNonNull(pair).journalGroup());
        Member owner = getOwner(pairId);
        return replicas.contains(replica)
                && faults.areConnected(owner, replica)
                && 2
                                * countReachedPeers(
                                        owner,
                                        replicas.stream().filter(isFaster).toList())
                        <= replicas.size();
    }

    /** The owner may have been added after the faults were drawn, and then has none. */
    Member getOwner(int pairId) {
        String host = simulation.monitor.getOwnerHost(pairId);
        return catalog.getMembers(Role.PARTITION).stream()
                .filter(partition -> partition.host().equals(host))
                .findFirst()
                .orElseGet(() -> new Member(
                        Role.PARTITION, catalog.getMembers(Role.PARTITION).size(), host, ClusterPlan.PORT, false));
    }

    /** The faults do not affect ZooKeeper, so one coordinator suffices. */
    private boolean hasSuccessor(int pairId, Predicate<Member> condition) {
        List<Member> coordinators = catalog.getMembers(Role.COORDINATOR);
        return catalog.getMembers(Role.PARTITION).stream()
                .filter(condition)
                .anyMatch(partition ->
                        reachesQuorum(partition, pairId) && countReachedPeers(partition, coordinators) > 0);
    }

    private boolean reachesQuorum(Member member, int pairId) {
        List<Member> replicas = catalog.getJournalGroup(
                Objects.requireNonNull(catalog.findPair(pairId)).journalGroup());
        return 2
                        * countReachedPeers(
                                member,
                                replicas.stream()
                                        .filter(replica -> canVote(replica, replicas))
                                        .toList())
                > replicas.size();
    }

    /** An earlier fault may still restart a replica. */
    private boolean canVote(Member replica, List<Member> replicas) {
        List<Member> relays = new ArrayList<>(replicas);
        relays.addAll(catalog.getMembers(Role.PARTITION));
        return simulation.cluster.isJournalReady(replica)
                || replicas.stream().allMatch(peer -> relays.stream()
                        .anyMatch(relay -> faults.areConnected(replica, relay) && faults.areConnected(relay, peer)));
    }

    private List<Member> listRunningMembers(Role role) {
        return catalog.getMembers(role).stream()
                .filter(member -> !faults.pausedMembers().contains(member))
                .toList();
    }

    private long countReachedGateways(Member partition) {
        return countReachedPeers(partition, catalog.getMembers(Role.GATEWAY));
    }

    private long countReachedPeers(Member member, List<Member> peers) {
        return peers.stream().filter(peer -> faults.areConnected(member, peer)).count();
    }
}
