package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes a cluster file with the catalog's members, so that a command can start one that the file does not list. */
public final class MemberLookup {
    private static final Logger LOG = LoggerFactory.getLogger(MemberLookup.class);

    private MemberLookup() {}

    /** As {@link #resolveMembers}, but prefers the member's own copy of the catalog. */
    public static ClusterFile resolveMember(ClusterFile file, String memberName) {
        Catalog ownCopy = readCatalog(file.getDataDirectory().resolve(memberName));
        ClusterFile resolved = file.withMembersOf(ownCopy);
        return ownCopy.isCommitted() && hasLocalMember(resolved, memberName)
                ? resolved
                : resolveMembers(file, List.of(memberName));
    }

    /** Uses the newest catalog on this machine. Asks the coordinators unless that places each of memberNames on this machine. */
    public static ClusterFile resolveMembers(ClusterFile file, List<String> memberNames) {
        ClusterFile resolved = file.withMembersOf(findNewestCatalog(file.getDataDirectory()));
        return memberNames.stream().allMatch(name -> hasLocalMember(resolved, name))
                ? resolved
                : resolveAllMembers(file);
    }

    /** Uses the newest catalog of this machine and the coordinators, for a command that connects to members. Needs no leader. */
    public static ClusterFile resolveAllMembers(ClusterFile file) {
        Catalog newest = findNewestCatalog(file.getDataDirectory());
        try {
            Catalog received = new AdminClient(file).getCatalogCopy();
            newest = newest.supersedes(received) ? newest : received;
        } catch (AdminException e) {
            LOG.warn("cannot read the members from a coordinator: cause={}", e.getMessage());
        }
        return file.withMembersOf(newest);
    }

    private static boolean hasLocalMember(ClusterFile file, String memberName) {
        return file.getCatalog().members().stream()
                .anyMatch(member ->
                        member.getName().equals(memberName) && FreePorts.isFree(new Address(member.host(), 0)));
    }

    /** Returns {@link Catalog#EMPTY} if no member in dataDirectory has a readable copy. */
    public static Catalog findNewestCatalog(Path dataDirectory) {
        if (!Files.isDirectory(dataDirectory) || !Files.isReadable(dataDirectory)) {
            return Catalog.EMPTY;
        }
        try (Stream<Path> directories = Files.list(dataDirectory)) {
            return LiveCatalog.readNewestCopy(
                    directories.filter(MemberLookup::isMemberDirectory).toList(), MemberLookup::readCatalog);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + dataDirectory + ": " + e, e);
        }
    }

    /** A directory that was moved aside, such as journal-0.old, may hold a catalog that a restore has discarded. */
    private static boolean isMemberDirectory(Path directory) {
        String name = directory.getFileName().toString();
        return Stream.of(Role.values()).anyMatch(role -> name.matches(role.getLabel() + "-\\d+"));
    }

    /** Skips a damaged copy, which its own member reports when it starts. */
    private static Catalog readCatalog(Path directory) {
        try {
            return LiveCatalog.readStoredCopy(directory);
        } catch (IOException e) {
            return Catalog.EMPTY;
        }
    }
}
