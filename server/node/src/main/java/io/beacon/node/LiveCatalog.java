package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.cluster.LegacyCatalog;
import io.beacon.cluster.Member;
import io.beacon.runtime.Disk;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    private static final String FILE_NAME = ".catalog";
    private static final String HEADER = "beacon-catalog 2\n";
    private static final String VERSION_1_HEADER = "beacon-catalog 1\n";

    private final Consumer<Catalog> onStored;
    private volatile Catalog catalog;

    /** Used only on the writer's thread. */
    private long storedVersion;

    /** Without a stored copy, the catalog is not committed. */
    LiveCatalog(Path directory, Catalog fileCatalog, Consumer<Catalog> onStored) throws IOException {
        this.onStored = onStored;
        Path file = directory.resolve(FILE_NAME);
        catalog = Files.exists(file)
                ? readFile(file).withMembersOf(fileCatalog)
                : DataLayout.applyRecordedPairs(directory, fileCatalog);
        storedVersion = catalog.version();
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
        Path file = directory.resolve(FILE_NAME);
        return Files.isReadable(file) ? readFile(file) : Catalog.EMPTY;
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
        Consumer<Catalog> writer = received -> {
            adoptCatalog(received);
            worker.submit(() -> writeFile(disk), failure -> {
                if (failure != null) {
                    LOG.error("cannot store the catalog: version={}", catalog.version(), failure);
                }
            });
        };
        writer.accept(catalog);
        return writer;
    }

    private void writeFile(Disk disk) throws IOException {
        Catalog newest = catalog;
        if (newest.version() > storedVersion) {
            DataLayout.replaceFile(disk, FILE_NAME, HEADER + Json.formatJson(newest));
            storedVersion = newest.version();
            LOG.info("stored the catalog: version={}", storedVersion);
            onStored.accept(newest);
        }
    }

    private static Catalog readFile(Path file) throws IOException {
        try {
            String text = Files.readString(file);
            if (text.startsWith(VERSION_1_HEADER)) {
                return Json.parseJson(text.substring(VERSION_1_HEADER.length()), LegacyCatalog.class)
                        .convertToCatalog();
            }
            if (!text.startsWith(HEADER)) {
                throw new IllegalArgumentException("expectedHeader=" + HEADER.strip());
            }
            return Json.parseJson(text.substring(HEADER.length()), Catalog.class);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(
                    "cannot read the stored catalog, which lists the revoked keys: path=" + file + ", cause="
                            + e.getMessage() + "; delete it and start the node while a coordinator is reachable",
                    e);
        }
    }
}
