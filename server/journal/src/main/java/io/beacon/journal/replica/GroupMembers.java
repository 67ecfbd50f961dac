package io.beacon.journal.replica;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A replica's view of its group in the live catalog. */
public record GroupMembers(Supplier<Catalog> catalogSource, Member self) {
    public List<Member> listMembers() {
        return catalogSource.get().getJournalGroup(self.index() / JOURNAL_GROUP_SIZE);
    }

    public List<Member> listPeers() {
        return listMembers().stream()
                .filter(member -> member.index() != self.index())
                .toList();
    }

    /**
     * Identifies the addresses that commands have given to the group's replicas. A learner recovers only from peers with the same
     * value, and a replaced process shares its value with none, so it and its replacement never both register.
     */
    public long computeConfigurationId() {
        Catalog catalog = catalogSource.get();
        boolean replaced = catalog.memberChanges().findRemovedMember(self) != null
                || catalog.members().stream()
                        .anyMatch(member -> member.hasSameRoleAndAddress(self) && member.index() != self.index());
        String configuration = replaced
                ? "replaced " + self
                : catalog.memberChanges().added().stream()
                        .filter(member -> member.role() == Role.JOURNAL
                                && member.index() / JOURNAL_GROUP_SIZE == self.index() / JOURNAL_GROUP_SIZE)
                        .map(member -> member.getName() + "=" + member.getInternalAddress())
                        .distinct()
                        .sorted()
                        .collect(Collectors.joining(","));
        return UUID.nameUUIDFromBytes(configuration.getBytes(UTF_8)).getMostSignificantBits();
    }
}
