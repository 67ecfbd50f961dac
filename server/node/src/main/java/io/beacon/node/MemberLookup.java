package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes a cluster file with the catalog's members, so that a command can start one that the file does not list. */
public final class MemberLookup {
    private static final Logger LOG = LoggerFactory.getLogger(MemberLookup.class);

    /** The longest delay of a replica's start by coordinators that do not respond. */
    private static final long REPLICA_LOOKUP_TIMEOUT_MILLIS = 2_500;

    private MemberLookup() {}

    /** As {@link #resolveMembers}, for a starting member. Only a replica can move while it is stopped, so any other uses its own copy. */
    public static ClusterFile resolveMember(ClusterFile unresolved, String memberName) {
        ClusterFile file = addClusterId(unresolved);
        MemberDirectory directory = new MemberDirectory(file.getDataDirectory().resolve(memberName));
        Catalog ownCopy = directory.readCatalog();
        if (!ownCopy.isCommitted() || !isSameCluster(file, ownCopy)) {
            return resolveMembers(file, List.of(memberName));
        }
        Catalog newest = ownCopy;
        if (directory.hasRole(Role.JOURNAL)) {
            Catalog received = CompletableFuture.supplyAsync(() -> new AdminClient(file).getCatalogCopy())
                    .exceptionally(unavailable -> Catalog.EMPTY)
                    .completeOnTimeout(Catalog.EMPTY, REPLICA_LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
            newest = selectNewestCatalog(file, received);
        }
        ClusterFile resolved = file.withMembersOf(newest);
        return hasLocalMember(resolved, memberName) ? resolved : resolveMembers(file, List.of(memberName));
    }

    /** Uses the newest catalog on this machine. Asks the coordinators unless that places each of memberNames on this machine. */
    public static ClusterFile resolveMembers(ClusterFile unresolved, List<String> memberNames) {
        ClusterFile file = addClusterId(unresolved);
        ClusterFile resolved = file.withMembersOf(selectNewestCatalog(file, Catalog.EMPTY));
        return memberNames.stream().allMatch(name -> hasLocalMember(resolved, name))
                ? resolved
                : resolveAllMembers(file);
    }

    /**
     * Uses the newest catalog of this machine and the coordinators, for a command that connects to members. Needs no leader. On a machine
     * that belongs to no cluster, a command addresses that of the coordinators. A member takes its own from {@link MachineIdentity}.
     */
    public static ClusterFile resolveAllMembers(ClusterFile unresolved) {
        ClusterFile file = addClusterId(unresolved);
        Catalog received = Catalog.EMPTY;
        try {
            received = new AdminClient(file).getCatalogCopy();
        } catch (AdminException e) {
            LOG.warn("cannot read the members from a coordinator: cause={}", e.getMessage());
        }
        Catalog newest = selectNewestCatalog(file, received);
        return (newest.isCommitted() ? file.withClusterId(newest.clusterId()) : file).withMembersOf(newest);
    }

    private static ClusterFile addClusterId(ClusterFile file) {
        try {
            return file.withClusterId(new MachineIdentity(file).findClusterId());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file.getDataDirectory() + ": " + e, e);
        }
    }

    private static boolean isSameCluster(ClusterFile file, Catalog copy) {
        String clusterId = file.getCatalog().clusterId();
        return clusterId.equals(ClusterIdentity.NONE) || clusterId.equals(copy.clusterId());
    }

    private static boolean hasLocalMember(ClusterFile file, String memberName) {
        return file.getCatalog().members().stream()
                .anyMatch(member ->
                        member.getName().equals(memberName) && FreePorts.isFree(new Address(member.host(), 0)));
    }

    /** Returns the newest of received and this machine's readable copies, or {@link Catalog#EMPTY}. */
    private static Catalog selectNewestCatalog(ClusterFile file, Catalog received) {
        List<Path> directories = MemberDirectory.listDirectories(file.getDataDirectory()).stream()
                .map(MemberDirectory::path)
                .toList();
        try {
            Catalog stored = LiveCatalog.readNewestCopy(
                    directories, file.getCatalog().clusterId(), path -> new MemberDirectory(path).readCatalog());
            return isSameCluster(file, received) && received.version() > stored.version() ? received : stored;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file.getDataDirectory() + ": " + e, e);
        }
    }
}
