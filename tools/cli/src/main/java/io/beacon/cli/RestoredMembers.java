package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.coordinator.catalog.CatalogDecoder;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.journal.JournalBackup;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the members in a backup's catalog with the cluster file. Their addresses may still belong to a running cluster. */
final class RestoredMembers {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredMembers.class);

    private RestoredMembers() {}

    /**
     * Throws IllegalArgumentException if the restored cluster would ignore a replica of file, and use the original's. Has no
     * effect on a machine that has only another group's part of the backup.
     */
    static void verifyMembers(JournalBackup backup, ClusterFile file) throws IOException {
        List<Member> group = file.getCatalog().getJournalGroup(CatalogLog.JOURNAL_GROUP);
        if (group.stream().map(Member::getName).noneMatch(backup.listMemberNames()::contains)) {
            return;
        }
        CatalogDecoder decoder = new CatalogDecoder();
        backup.readLog(group, CatalogLog.LOG_ID, decoder);
        Catalog stored = decoder.getCatalog();
        List<Member> keptMembers = MemberNumbering.resolveFile(file.getCatalog(), stored).members().stream()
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
        if (!keptMembers.isEmpty()) {
            LOG.warn(
                    "the restored cluster also uses members that the cluster file omits: {}",
                    formatMembers(keptMembers));
        }
    }

    private static String formatMembers(List<Member> members) {
        return members.stream()
                .map(member -> member.getName() + " at " + member.getInternalAddress())
                .collect(Collectors.joining(", "));
    }
}
