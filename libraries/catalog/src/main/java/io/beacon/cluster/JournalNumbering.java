package io.beacon.cluster;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import java.util.ArrayList;
import java.util.List;

/**
 * The journal replicas of a stored catalog, with a cluster file's additions. An address identifies a replica, and the file
 * cannot give another address to one that stores a log: the process there might be empty, or another replica.
 *
 * @param replicas in index order
 * @param conflicts the file's entries that were not applied
 */
record JournalNumbering(List<Member> replicas, List<String> conflicts) {
    static JournalNumbering resolveReplicas(Catalog file, Catalog stored) {
        List<Member> replicas = new ArrayList<>(stored.getMembers(Role.JOURNAL));
        List<String> conflicts = new ArrayList<>();
        for (int group = 0; group < file.getJournalGroupCount(); group++) {
            List<Member> unknown = file.getJournalGroup(group).stream()
                    .filter(entry -> !MemberNumbering.isAddressKnown(entry, stored))
                    .toList();
            if (unknown.size() == JOURNAL_GROUP_SIZE
                    && unknown.stream().noneMatch(entry -> displacesReplica(entry, file, stored))) {
                unknown.forEach(entry -> replicas.add(entry.withIndex(replicas.size())));
                continue;
            }
            for (Member entry : unknown) {
                if (displacesReplica(entry, file, stored) && !stored.hasLogs(group)) {
                    replicas.set(entry.index(), entry);
                } else {
                    conflicts.add(describeConflict(entry, stored));
                }
            }
        }
        return new JournalNumbering(replicas, conflicts);
    }

    /** Returns whether entry has the position of a replica that came from a cluster file, and that this file omits. */
    private static boolean displacesReplica(Member entry, Catalog file, Catalog stored) {
        Member replica = stored.findMember(Role.JOURNAL, entry.index());
        if (replica == null || file.members().stream().anyMatch(replica::hasSameRoleAndAddress)) {
            return false;
        }
        return entry.index() < JOURNAL_GROUP_SIZE
                || !stored.memberChanges().added().contains(replica);
    }

    private static String describeConflict(Member entry, Catalog stored) {
        Member replica = stored.findMember(Role.JOURNAL, entry.index());
        return entry.getName() + " is " + entry.getInternalAddress() + " in the file and "
                + (replica == null ? "absent" : replica.getInternalAddress())
                + " in the store; a new group needs 3 new addresses, and `beacon member replace` moves a replica";
    }
}
