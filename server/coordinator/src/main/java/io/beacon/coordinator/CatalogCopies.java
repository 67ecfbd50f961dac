package io.beacon.coordinator;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Decides which of the nodes' copies of the catalog are this cluster's. A leftover directory may hold a newer one of another. */
final class CatalogCopies {
    private final ClusterView view;
    private final ApiKeys apiKeys;

    /** The refused copies that the log may still show to be this cluster's, as after a change of the secret. */
    private final Map<String, Catalog> undecidedCopiesByOrigin = new TreeMap<>();

    CatalogCopies(ClusterView view, ApiKeys apiKeys) {
        this.view = view;
        this.apiKeys = apiKeys;
    }

    /** Returns false if the view's catalog stays older than copy. Without a clusterId in the view, the secret decides. */
    boolean tryAdoptCopy(Catalog copy) {
        Catalog current = view.getCatalog();
        if (getOrigin(copy).equals(getOrigin(current)) || apiKeys.matchesSecret(copy.keys())) {
            adoptCatalog(copy);
        } else if (!current.hasClusterId()) {
            undecidedCopiesByOrigin.merge(
                    getOrigin(copy), copy, BinaryOperator.maxBy(Comparator.comparingLong(Catalog::version)));
        }
        return view.getCatalog().version() >= copy.version();
    }

    /** Throws IllegalStateException if the view and the log belong to two clusters. */
    void adoptLogCatalog(Catalog logCatalog) {
        adoptCatalog(logCatalog);
        if (logCatalog.hasClusterId()
                && !logCatalog.clusterId().equals(view.getCatalog().clusterId())) {
            throw new IllegalStateException(
                    "this coordinator has the catalog of another cluster than the journal's: clusterId="
                            + view.getCatalog().clusterId() + ", journalClusterId=" + logCatalog.clusterId());
        }
        adoptCatalog(undecidedCopiesByOrigin.getOrDefault(getOrigin(logCatalog), logCatalog));
        undecidedCopiesByOrigin.clear();
    }

    /** catalog comes from this coordinator's disk, from the log or from another coordinator. */
    void adoptCatalog(Catalog catalog) {
        if (catalog.supersedes(view.getCatalog())) {
            view.setCatalog(catalog);
        }
    }

    private static String getOrigin(Catalog catalog) {
        return catalog.hasClusterId()
                ? "cluster " + catalog.clusterId()
                : "secret " + catalog.keys().secretFingerprint();
    }
}
