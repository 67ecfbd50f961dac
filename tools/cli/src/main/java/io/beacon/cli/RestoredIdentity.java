package io.beacon.cli;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import io.beacon.node.MachineIdentity;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Decides whether a restore continues the backup's cluster, or creates a separate copy, which never links with the original. */
final class RestoredIdentity {
    private RestoredIdentity() {}

    /**
     * Returns the clusterId of the restored replicas. Throws IllegalArgumentException if the machine belongs to another cluster.
     *
     * @param backupId is NONE for a backup of release 0.2.0
     * @param stored the backup's catalog, or {@link Catalog#EMPTY} if this machine lacks that part of the backup
     */
    static String selectClusterId(ClusterFile file, String backupId, Catalog stored, boolean copyRequested)
            throws IOException {
        MachineIdentity machine = new MachineIdentity(file);
        String machineId = machine.findClusterId();
        boolean assigned = !machineId.equals(ClusterIdentity.NONE);
        if (backupId.equals(ClusterIdentity.NONE)) {
            return assigned ? machineId : file.createClusterId();
        }
        boolean configured = !file.getConfiguredClusterId().equals(ClusterIdentity.NONE);
        boolean hasData = assigned && machine.hasMemberData();
        boolean copy = copyRequested || (!hasData && describesSeparateCopy(file.getDeclaredCatalog(), stored));
        if (copy && !copyRequested) {
            requireOwnAddresses(file.getDeclaredCatalog(), stored);
        }
        if (assigned && !machineId.equals(backupId)) {
            // A wrong backup has other addresses too, so only a new machine with the backup's secret implies a copy.
            if (!copyRequested && !(copy && configured && !machine.hasBeenUsed() && hasBackupSecret(file, stored))) {
                throw new IllegalArgumentException(
                        "the backup has the data of another cluster than this machine's: backupClusterId=" + backupId
                                + ", expectedClusterId=" + machineId
                                + "; to make this cluster a copy of that one, empty the directories of all its members and add --as-copy;"
                                + " to restore that cluster here, set cluster_id to backupClusterId");
            }
            return machineId;
        }
        if (copy && (configured || hasData)) {
            throw new IllegalArgumentException(
                    "a separate copy needs another cluster_id than the original: clusterId=" + backupId
                            + "; set a new one in the cluster file and add --as-copy, or, to move the original, list its replicas in restored_journals");
        }
        return copy ? file.createClusterId() : backupId;
    }

    /** The copy's commands and clients would reach the original's member. */
    private static void requireOwnAddresses(Catalog file, Catalog stored) {
        List<String> sharedNames = file.members().stream()
                .filter(member -> member.role() == Role.GATEWAY || member.role() == Role.FEED)
                .filter(member -> MemberNumbering.isAddressKnown(member, stored))
                .map(Member::getName)
                .toList();
        if (!sharedNames.isEmpty()) {
            throw new IllegalArgumentException(
                    "the file describes a separate copy, but has the original's addresses for members=" + sharedNames
                            + "; give them new addresses, or, on an isolated network, add --as-copy");
        }
    }

    private static boolean hasBackupSecret(ClusterFile file, Catalog stored) {
        return Files.exists(file.getSecretFile())
                && new ApiKeys(file.readSecrets(), stored::keys).matchesSecret(stored.keys());
    }

    private static boolean describesSeparateCopy(Catalog file, Catalog stored) {
        return stored.isCommitted()
                && file.memberChanges().added().isEmpty()
                && MemberNumbering.isRelocated(file, stored);
    }
}
