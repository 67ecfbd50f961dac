package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.runtime.Disk;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last catalog that a gateway or feed received, in its data directory. With it, a node that restarts while no
 * coordinator is reachable still knows the revoked keys, disabled accounts and added pairs.
 */
final class StoredCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(StoredCatalog.class);
    private static final String FILE_NAME = ".catalog";
    private static final String HEADER = "beacon-catalog 1\n";

    private StoredCatalog() {}

    /** Returns the stored catalog with the members and additional pairs of fileCatalog, or else fileCatalog. */
    static Catalog readCatalog(Path directory, Catalog fileCatalog) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return fileCatalog;
        }
        Catalog stored;
        try {
            String text = Files.readString(file);
            if (!text.startsWith(HEADER)) {
                throw new IllegalArgumentException("expectedHeader=" + HEADER.strip());
            }
            stored = Json.parseJson(text.substring(HEADER.length()), Catalog.class);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(
                    "cannot read the stored catalog, which lists the revoked keys: path=" + file + ", cause="
                            + e.getMessage() + "; delete it and start the node while a coordinator is reachable",
                    e);
        }
        List<Member> members = new ArrayList<>(fileCatalog.members());
        stored.getMembers(Role.PARTITION).stream()
                .filter(partition -> fileCatalog.findMember(Role.PARTITION, partition.index()) == null)
                .forEach(members::add);
        List<PairDefinition> pairs = new ArrayList<>(stored.pairs());
        fileCatalog.pairs().stream()
                .filter(pair -> stored.findPair(pair.pairId()) == null)
                .filter(pair -> stored.pairs().stream()
                        .noneMatch(other -> other.symbol().equals(pair.symbol())))
                .forEach(pairs::add);
        return stored.withLayout(members, pairs, fileCatalog.feedCopyCount());
    }

    /** Returns a listener that stores each catalog on a worker thread. A data directory has at most one. */
    static Consumer<Catalog> createWriter(Environment environment) {
        Worker worker = environment.createWorker("catalog");
        Disk disk = environment.getDisk();
        return catalog -> worker.submit(
                () -> DataLayout.replaceFile(disk, FILE_NAME, HEADER + Json.formatJson(catalog)), failure -> {
                    if (failure == null) {
                        LOG.info("stored the catalog: version={}", catalog.version());
                    } else {
                        LOG.error("cannot store the catalog: version={}", catalog.version(), failure);
                    }
                });
    }
}
