package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.catalog.CatalogLogReader;
import io.beacon.node.LiveCatalog;
import io.beacon.node.MemberLookup;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Resolves a pair's symbol or identifier for the commands that read the journal, also without a coordinator. */
final class PairLookup {
    private static final int DEFAULT_TIMEOUT_SECONDS = 30;

    private PairLookup() {}

    /** Returns the current catalog, from the leader or else from the journal. Throws AdminException if neither answers. */
    static Catalog readCatalog(ClusterFile file) throws IOException {
        return readCatalog(file, List.of(), DEFAULT_TIMEOUT_SECONDS);
    }

    /** As above. For a command that names its pairs, this machine's copy suffices if it has each of pairNames. */
    static Catalog readCatalog(ClusterFile file, List<String> pairNames, int timeoutSeconds) throws IOException {
        try {
            return new AdminClient(file).getCatalog().withMembersOf(file.getCatalog());
        } catch (AdminException e) {
            if (e.getKind() != AdminException.Kind.UNAVAILABLE) {
                throw e;
            }
            ClusterFile resolved = MemberLookup.resolveAllMembers(file);
            Catalog committed = readCatalogLog(resolved, timeoutSeconds);
            if (committed.isCommitted()) {
                return committed.withMembersOf(resolved.getCatalog()).withClusterId(resolved.resolveClusterId());
            }
            Catalog stored = LiveCatalog.findStoredCatalog(resolved);
            if (stored != null
                    && !pairNames.isEmpty()
                    && pairNames.stream()
                            .allMatch(name -> findPair(stored, name).isPresent())) {
                return stored;
            }
            throw new AdminException(
                    e.getKind(), "cannot read the catalog from journal group 0, and " + e.getMessage());
        }
    }

    static PairDefinition getPair(Catalog catalog, String pairName) {
        return findPair(catalog, pairName)
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no pair " + pairName));
    }

    static Optional<PairDefinition> findPair(Catalog catalog, String pairName) {
        return catalog.pairs().stream()
                .filter(pair -> pairName.equals(pair.symbol()) || pairName.equals(Integer.toString(pair.pairId())))
                .findAny();
    }

    private static Catalog readCatalogLog(ClusterFile file, int timeoutSeconds) {
        CompletableFuture<Catalog> result = new CompletableFuture<>();
        try (NettyEnvironment environment = NettyEnvironment.start("catalog")) {
            environment.setSecurity(file.createClientSecurity());
            environment.execute(() -> new CatalogLogReader(environment, timeoutSeconds, result::complete)
                    .startReading(file.getCatalog()));
            // The environment terminates first only with an exception, which join throws.
            CompletableFuture.anyOf(result, environment.getTermination()).join();
            return result.join();
        }
    }
}
