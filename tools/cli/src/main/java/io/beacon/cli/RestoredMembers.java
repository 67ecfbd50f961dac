package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the members in a backup's catalog with the cluster file. Their addresses may still belong to a running cluster. */
final class RestoredMembers {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredMembers.class);

    private RestoredMembers() {}

    /** Throws IllegalArgumentException if the restored cluster would ignore a replica of file, and use that of stored. */
    static void verifyMembers(Catalog stored, ClusterFile file) {
        Catalog resolved = MemberNumbering.resolveFile(file.getCatalog(), stored);
        requireStoredOrder(resolved, file);
        List<Member> keptMembers = resolved.members().stream()
                .filter(member -> file.getDeclaredCatalog().members().stream().noneMatch(member::hasSameRoleAndAddress))
                .toList();
        // This machine's copy of the catalog may know a replica that has moved since the backup.
        List<Member> ignoredReplicas = MemberNumbering.listIgnoredReplicas(file.getDeclaredCatalog(), stored).stream()
                .filter(replica -> !file.getCatalog().memberChanges().added().contains(replica))
                .toList();
        if (!ignoredReplicas.isEmpty()) {
            throw new IllegalArgumentException("the restored cluster would use " + formatMembers(keptMembers)
                    + " from the backup's catalog, and not " + formatMembers(ignoredReplicas)
                    + "; to move these replicas, list them in restored_journals in every cluster file; for a separate copy,"
                    + " give every coordinator and replica an address that the original never had");
        }
        List<Member> formerReplicas = listFormerReplicas(stored, file);
        if (!formerReplicas.isEmpty()) {
            throw new IllegalArgumentException(
                    "the restored cluster would use " + formatMembers(keptMembers)
                            + " from the backup's catalog, in which member replace has retired "
                            + formatMembers(formerReplicas)
                            + "; list the backup's addresses in journals, or an unused port of the same machine in journals and restored_journals");
        }
        if (!keptMembers.isEmpty()) {
            LOG.warn(
                    "the restored cluster also uses members that the cluster file omits: {}",
                    formatMembers(keptMembers));
        }
    }

    /** Without a copy of the catalog, a replica's position in file decides which files it gets and under which name it starts. */
    private static void requireStoredOrder(Catalog resolved, ClusterFile file) {
        List<Member> replicas = resolved.getMembers(Role.JOURNAL);
        for (Member listed : file.getCatalog().getMembers(Role.JOURNAL)) {
            if (replicas.stream()
                    .anyMatch(replica -> replica.hasSameRoleAndAddress(listed) && replica.index() != listed.index())) {
                throw new IllegalArgumentException(
                        "the cluster file lists journals in another order than the backup's catalog; use this order on every machine: "
                                + formatMembers(replicas));
            }
        }
    }

    /** No cluster file moves a replica back to a former address, because an outdated file would then undo member replace. */
    private static List<Member> listFormerReplicas(Catalog stored, ClusterFile file) {
        return file.getCatalog().getMembers(Role.JOURNAL).stream()
                .filter(replica -> stored.hasLogs(replica.index() / Catalog.JOURNAL_GROUP_SIZE)
                        && stored.memberChanges().removed().stream().anyMatch(replica::hasSameRoleAndAddress)
                        && stored.members().stream().noneMatch(replica::hasSameRoleAndAddress))
                // On the same host, the stored replica finds the restored files.
                .filter(replica -> stored.members().stream()
                        .noneMatch(current -> current.getName().equals(replica.getName())
                                && current.host().equals(replica.host())))
                // This machine's copy of the catalog may have moved the replica back.
                .filter(replica ->
                        file.getDeclaredCatalog().memberChanges().added().contains(replica)
                                || !file.getCatalog().memberChanges().added().contains(replica))
                .toList();
    }

    private static String formatMembers(List<Member> members) {
        return members.stream()
                .map(member -> member.getName() + " at " + member.getInternalAddress())
                .collect(Collectors.joining(", "));
    }
}
