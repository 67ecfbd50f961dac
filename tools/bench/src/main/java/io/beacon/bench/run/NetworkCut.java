package io.beacon.bench.run;

import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.scenario.Fault;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.List;
import java.util.stream.Stream;

/** The nodes between which a fault cuts or slows the links. A node on neither side reaches both. */
record NetworkCut(Fault.Action action, List<Member> victimSide, List<Member> peerSide) {
    static NetworkCut createCut(Fault fault, Member victim, Catalog catalog) {
        List<Member> victimSide = Stream.concat(
                        Stream.of(victim), findMembers("same_side_nodes", fault.sameSideNodes, catalog).stream())
                .distinct()
                .toList();
        List<Member> namedPeers = findMembers("peer_nodes", fault.peerNodes, catalog);
        return new NetworkCut(
                fault.action,
                victimSide,
                catalog.members().stream()
                        .filter(peer ->
                                namedPeers.isEmpty() ? fault.peers.contains(peer.role()) : namedPeers.contains(peer))
                        .filter(peer -> !victimSide.contains(peer))
                        .filter(peer -> fault.role != Fault.Victim.ZONE
                                || !catalog.zones().shareZone(victim, peer))
                        .toList());
    }

    /** Throws IllegalArgumentException if the fault names an unknown node, or one on both sides. */
    static void validateNames(Fault fault, Catalog catalog) {
        List<Member> peers = findMembers("peer_nodes", fault.peerNodes, catalog);
        for (Member member : findMembers("same_side_nodes", fault.sameSideNodes, catalog)) {
            if (peers.contains(member)) {
                throw new IllegalArgumentException(
                        "faults: " + member.getName() + " is in both same_side_nodes and peer_nodes");
            }
        }
    }

    /** Starts the cut with a delta of 1, and ends it with -1. */
    void changeCutCounts(FaultControlFile control, int delta) {
        for (Member victim : victimSide) {
            for (Member peer : peerSide) {
                if (action != Fault.Action.PARTITION_INBOUND) {
                    control.changeCutCount(victim, peer, delta);
                }
                if (action != Fault.Action.PARTITION_OUTBOUND) {
                    control.changeCutCount(peer, victim, delta);
                }
            }
        }
    }

    void changeDelays(FaultControlFile control, int deltaMicros) {
        victimSide.forEach(victim -> peerSide.forEach(peer -> control.changeLinkDelay(victim, peer, deltaMicros)));
    }

    private static List<Member> findMembers(String key, List<String> names, Catalog catalog) {
        List<Member> candidates = catalog.members().stream()
                .filter(member -> member.role() != Role.ZOOKEEPER)
                .toList();
        return names.stream()
                .map(name -> candidates.stream()
                        .filter(member -> member.getName().equals(name))
                        .findAny()
                        .orElseThrow(() -> new IllegalArgumentException("faults: " + key + " has " + name
                                + ", but the nodes that can be cut off are "
                                + candidates.stream().map(Member::getName).toList())))
                .toList();
    }
}
