package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.runtime.Disk;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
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
    private volatile Catalog catalog;

    // Used only on the thread of the writer's environment.
    private Catalog storedCatalog;
    private boolean writing;
    private Catalog previousIntervalCatalog;

    /**
     * Without a stored copy, the catalog is not committed.
     *
     * @param checkMembership receives each later catalog once it is stored, or after a failing or stalled write
     */
    LiveCatalog(Path directory, Catalog fileCatalog, Consumer<Catalog> checkMembership) throws IOException {
        this.checkMembership = checkMembership;
        Path file = directory.resolve(CatalogFile.FILE_NAME);
        catalog = Files.exists(file)
                ? CatalogFile.readFile(file).withMembersOf(fileCatalog)
                : DataLayout.applyRecordedPairs(directory, fileCatalog);
        storedCatalog = catalog;
        previousIntervalCatalog = catalog;
    }

    /** Returns the newest committed catalog in the data directories of this machine, or null. */
    public static @Nullable Catalog findStoredCatalog(ClusterFile file) throws IOException {
        Catalog newest = Catalog.EMPTY;
        for (Member member : file.getCatalog().members()) {
            Catalog stored = readStoredCopy(file.getDataDirectory(member));
            newest = stored.version() > newest.version() ? stored : newest;
        }
        return newest.isCommitted() ? newest.withMembersOf(file.getCatalog()) : null;
    }

    /** Returns {@link Catalog#EMPTY} if directory has no readable copy. */
    static Catalog readStoredCopy(Path directory) throws IOException {
        Path file = directory.resolve(CatalogFile.FILE_NAME);
        return Files.isReadable(file) ? CatalogFile.readFile(file) : Catalog.EMPTY;
    }

    Catalog getCatalog() {
        return catalog;
    }

    synchronized void adoptCatalog(Catalog received) {
        if (received.version() > catalog.version()) {
            catalog = received;
        }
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

    private void checkUnstoredCatalog(Worker worker, Disk disk) {
        if (previousIntervalCatalog.version() > storedCatalog.version()) {
            checkMembership.accept(catalog);
            submitWrite(worker, disk);
        }
        previousIntervalCatalog = catalog;
    }

    private void submitWrite(Worker worker, Disk disk) {
        Catalog newest = catalog;
        if (writing || newest.version() <= storedCatalog.version()) {
            return;
        }
        writing = true;
        worker.submit(() -> CatalogFile.writeFile(disk, newest), failure -> {
            writing = false;
            if (failure != null) {
                LOG.error("cannot store the catalog: version={}, cause={}", newest.version(), failure.toString());
                return;
            }
            storedCatalog = newest;
            LOG.info("stored the catalog: version={}", newest.version());
            checkMembership.accept(newest);
            submitWrite(worker, disk);
        });
    }
}
