package io.beacon.bench.run;

import io.beacon.bench.fault.FaultControlFile.Suspension;
import io.beacon.bench.scenario.Fault;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the nodes that a fault names, and the pairs that depend on them. A null status means that it is unknown. */
final class FaultVictims {
    private FaultVictims() {}

    /** Rejects a fault that names a node that the cluster lacks. */
    static void validateFaults(List<Fault> faults, Catalog catalog) {
        if (faults.stream().anyMatch(fault -> fault.role == Fault.Victim.ZONE)
                && !catalog.zones().isConfigured()) {
            throw new IllegalArgumentException("faults: the role zone requires cluster.zones");
        }
        faults.stream().filter(fault -> fault.index != null).forEach(fault -> getIndexedMember(fault, catalog));
        faults.forEach(fault -> NetworkCut.validateNames(fault, catalog));
    }

    /** Returns the members of the selected member's zone for the role ZONE, and otherwise only that member. */
    static List<Member> listVictims(Fault fault, Member selectedMember, Catalog catalog) {
        return fault.role == Fault.Victim.ZONE
                ? catalog.members().stream()
                        .filter(member -> catalog.zones().shareZone(member, selectedMember))
                        .toList()
                : List.of(selectedMember);
    }

    static String formatVictimName(Fault fault, Member selectedMember, Catalog catalog) {
        return fault.role == Fault.Victim.ZONE
                ? "zone-" + catalog.zones().getZone(selectedMember)
                : selectedMember.getName();
    }

    /** Returns the member with the fault's index, by default 0, or a member of the zone with that index. */
    static Member getIndexedMember(Fault fault, Catalog catalog) {
        return getMember(fault, catalog, Objects.requireNonNullElse(fault.index, 0));
    }

    static Member findVictim(
            Fault fault, ClusterFile file, int pairId, @Nullable ClusterStatus status, @Nullable Suspension migration) {
        Catalog catalog = file.getCatalog();
        if (fault.index != null) {
            return getIndexedMember(fault, catalog);
        }
        return switch (fault.getSelectingRole()) {
            case SOURCE ->
                getMember(fault, catalog, Objects.requireNonNull(migration).sourcePartitionId());
            case TARGET ->
                getMember(fault, catalog, Objects.requireNonNull(migration).targetPartitionId());
            case OWNER -> {
                int ownerId = findOwnerId(pairId, status);
                if (ownerId < 0) {
                    throw new IllegalStateException("the owner is unknown: pairId=" + pairId);
                }
                yield getMember(fault, catalog, ownerId);
            }
            case COORDINATOR -> {
                if (status == null || !status.leader()) {
                    throw new IllegalStateException("no coordinator is the leader");
                }
                yield file.getMember(status.coordinator());
            }
            default -> getIndexedMember(fault, catalog);
        };
    }

    /** The migrating pair, and the pairs that the victim owns or journals. Another role, or several victims, affect all. */
    static List<Integer> listAffectedPairs(
            Fault fault,
            Member victim,
            Catalog catalog,
            @Nullable ClusterStatus status,
            @Nullable Suspension migration) {
        return catalog.getTradingPairs().stream()
                .filter(pair -> fault.role == Fault.Victim.ZONE
                        || !fault.sameSideNodes.isEmpty()
                        || (migration != null && migration.pairId() == pair.pairId())
                        || switch (victim.role()) {
                            case PARTITION -> {
                                int ownerId = findOwnerId(pair.pairId(), status);
                                yield ownerId < 0 || ownerId == victim.index();
                            }
                            case JOURNAL -> pair.journalGroup() == victim.index() / Catalog.JOURNAL_GROUP_SIZE;
                            default -> true;
                        })
                .map(PairDefinition::pairId)
                .toList();
    }

    private static int findOwnerId(int pairId, @Nullable ClusterStatus status) {
        ClusterStatus.PairStatus pair = status == null ? null : status.findPair(pairId);
        return pair == null ? -1 : pair.ownerPartitionId();
    }

    private static Member getZoneMember(Catalog catalog, int zoneIndex) {
        List<String> zoneNames = catalog.zones().listNames(catalog.members());
        return catalog.members().stream()
                .filter(member -> zoneNames.indexOf(catalog.zones().getZone(member)) == zoneIndex)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "faults: the cluster has no zone with the index " + zoneIndex + "; zones=" + zoneNames));
    }

    private static Member getMember(Fault fault, Catalog catalog, int index) {
        if (fault.getSelectingRole() == Fault.Victim.ZONE) {
            return getZoneMember(catalog, index);
        }
        Role role =
                switch (fault.getSelectingRole()) {
                    case OWNER, SOURCE, TARGET -> Role.PARTITION;
                    default -> Role.valueOf(fault.getSelectingRole().name());
                };
        Member member = catalog.findMember(role, index);
        if (member == null) {
            throw new IllegalArgumentException(
                    "faults: the cluster has no " + role.getLabel() + " with the index " + index);
        }
        return member;
    }
}
