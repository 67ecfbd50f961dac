package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFile;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest catalog of a process, and its copy in the data directory. With the copy, a node that restarts while no
 * coordinator is reachable still knows the pairs, revoked keys and disabled accounts. Thread safe.
 */
public final class LiveCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(LiveCatalog.class);
    private static final long WRITE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Consumer<Catalog> checkMembership;
    private final Role role;
    private final String clusterId;
    private final ClusterIdentity identity;
    private volatile Catalog catalog;
    private volatile Catalog storedCatalog;

    // Used only on the thread of the writer's environment.
    private boolean writing;
    private Catalog previousIntervalCatalog;

    /**
     * Without a stored copy, the catalog is not committed.
     *
     * @param checkMembership receives each later catalog once it is stored, or after a failing or stalled write
     */
    LiveCatalog(
            Path directory,
            Catalog fileCatalog,
            Member self,
            ClusterIdentity identity,
            Consumer<Catalog> checkMembership)
            throws IOException {

        clusterId = fileCatalog.clusterId();
        this.identity = identity;

        this.checkMembership = checkMembership;
        Path file = directory.resolve(CatalogFile.FILE_NAME);
        Catalog copy = Files.exists(file) ? CatalogFile.readFile(file) : null;
        catalog = copy != null
                ? MemberNumbering.createNodeCatalog(fileCatalog, copy, self)
                : DataLayout.applyRecordedPairs(directory, fileCatalog);
        restrictLinks(catalog);
        role = self.role();

        storedCatalog = catalog;
        previousIntervalCatalog = catalog;
    }

    /** Returns the newest committed catalog in the data directories of this machine, or null. */
    public static @Nullable Catalog findStoredCatalog(ClusterFile file) throws IOException {
        Catalog newest = readNewestCopy(
                file.getCatalog().members().stream().map(file::getDataDirectory).toList(),
                new MachineIdentity(file).findClusterId(),
                LiveCatalog::readStoredCopy);
        return newest.isCommitted() ? newest.withMembersOf(file.getCatalog()) : null;
    }

    /** Stores catalog as the copy of the stopped member in directory, unless that has one. */
    public static void storeCopyIfAbsent(Path directory, Catalog catalog) throws IOException {
        if (!Files.exists(directory.resolve(CatalogFile.FILE_NAME))) {
            try (FileDisk disk = FileDisk.open(directory)) {
                CatalogFile.writeFile(disk, catalog);
            }
        }
    }

    interface CopyReader {
        Catalog readCopy(Path directory) throws IOException;
    }

    /** Returns the newest copy that names clusterId. It holds one copy at a time, because each can have a million key digests. */
    static Catalog readNewestCopy(List<Path> directories, String clusterId, CopyReader reader) throws IOException {
        Path newestDirectory = null;
        long newestVersion = -1;
        for (Path directory : directories) {
            Catalog copy = reader.readCopy(directory).withKeys(KeyState.EMPTY);
            if (copy.clusterId().equals(clusterId) && copy.version() > newestVersion) {
                newestDirectory = directory;
                newestVersion = copy.version();
            }
        }
        return newestDirectory == null ? Catalog.EMPTY : reader.readCopy(newestDirectory);
    }

    /** Returns {@link Catalog#EMPTY} if directory has no readable copy. */
    static Catalog readStoredCopy(Path directory) throws IOException {
        Path file = directory.resolve(CatalogFile.FILE_NAME);
        return Files.isReadable(file) ? CatalogFile.readFile(file) : Catalog.EMPTY;
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** An adopted or copied log has this cluster's identifier only from its next change on. */
    synchronized void adoptCatalog(Catalog received) {

        if (received.supersedes(catalog)) {
            restrictLinks(received);
            catalog = received.withClusterId(clusterId);
        }
    }

    /** Throws IllegalStateException if this build does not support the level of newest. */
    private void restrictLinks(Catalog newest) {
        identity.setCreationMillis(newest.creationMillis());
        identity.getProtocolVersions().raiseMinVersion(Feature.getProtocolVersion(newest.featureLevel()));
    }

    /** Returns a listener that adopts each catalog and stores it on a worker thread. A process has at most one. */
    Consumer<Catalog> createWriter(Environment environment) {
        Worker worker = environment.createWorker("catalog");
        Disk disk = environment.getDisk();
        environment.scheduleRepeating(WRITE_CHECK_INTERVAL_NANOS, () -> checkUnstoredCatalog(worker, disk));
        submitWrite(worker, disk);
        return received -> {
            adoptCatalog(received);
            submitWrite(worker, disk);
        };
    }

    /** Blocks until the copy has the catalog of this call's time. Returns false at the timeout. Not for the writer's thread. */
    boolean awaitStoredCopy(long timeoutNanos) {
        Catalog newest = catalog;
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        while (newest.supersedes(storedCatalog)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        return true;
    }

    private void checkUnstoredCatalog(Worker worker, Disk disk) {
        if (previousIntervalCatalog.supersedes(storedCatalog)) {
            checkMembership.accept(catalog);
            submitWrite(worker, disk);
        }
        previousIntervalCatalog = catalog;
    }

    private void submitWrite(Worker worker, Disk disk) {
        Catalog newest = catalog;
        if (writing || !newest.supersedes(storedCatalog)) {
            return;
        }
        writing = true;
        worker.submit(() -> CatalogFile.writeFile(disk, newest), failure -> {
            writing = false;
            if (failure != null) {
                LOG.error("cannot store the catalog: version={}, cause={}", newest.version(), failure.toString());
                return;
            }
            // A feed's streams and replays keep the journal group that their pairId had when they were opened.
            if (role == Role.FEED && storedCatalog.isCommitted() && newest.hasPairIdConflict(storedCatalog)) {
                throw new IllegalStateException(
                        "a restore has changed the pair identifiers; start the feed again: catalogVersion="
                                + newest.version());
            }
            storedCatalog = newest;
            LOG.info("stored the catalog: version={}", newest.version());
            checkMembership.accept(newest);
            submitWrite(worker, disk);
        });
    }
}
