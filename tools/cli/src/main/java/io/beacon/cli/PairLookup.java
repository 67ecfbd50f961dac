package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.node.LiveCatalog;
import java.io.IOException;

/** Resolves a pair's symbol or identifier for the commands that read the journal, also without a coordinator. */
final class PairLookup {
    private PairLookup() {}

    /** Returns the live catalog, or else this machine's stored copy. Throws AdminException if there is neither. */
    static Catalog readCatalog(ClusterFile file) throws IOException {
        try {
            return new AdminClient(file).getCatalog().withMembersOf(file.getCatalog());
        } catch (AdminException e) {
            Catalog stored = LiveCatalog.findStoredCatalog(file);
            if (stored == null) {
                throw e;
            }
            return stored;
        }
    }

    static PairDefinition getPair(Catalog catalog, String pairName) {
        return catalog.pairs().stream()
                .filter(pair -> pairName.equals(pair.symbol()) || pairName.equals(Integer.toString(pair.pairId())))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no pair " + pairName));
    }
}
