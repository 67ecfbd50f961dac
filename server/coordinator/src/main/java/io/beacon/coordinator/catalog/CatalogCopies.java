package io.beacon.coordinator.catalog;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.coordinator.view.ClusterView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which of the nodes' copies of the catalog are this cluster's. A leftover directory may hold a newer one of another. */
public final class CatalogCopies {
    private final ClusterView view;
    private final ApiKeys apiKeys;

    /** The refused copies that the log may still show to be this cluster's, as after a change of the secret. */
    private final Map<String, Catalog> undecidedCopiesByOrigin = new TreeMap<>();

    /** The copies with changes that the view's catalog lacks. None descends from another. */
    private final List<Catalog> divergedCopies = new ArrayList<>();

    public CatalogCopies(ClusterView view, ApiKeys apiKeys) {
        this.view = view;
        this.apiKeys = apiKeys;
    }

    /** Returns false if the view's catalog stays older than copy. Without a clusterId in the view, the secret decides. */
    public boolean tryAdoptCopy(Catalog copy) {
        Catalog current = view.getCatalog();
        if (getOrigin(copy).equals(getOrigin(current))
                || apiKeys.matchesSecret(copy.keys())
                || current.lacksChangesOf(copy)) {
            adoptCatalog(copy);
        } else if (!current.hasClusterId()) {
            undecidedCopiesByOrigin.merge(
                    getOrigin(copy), copy, BinaryOperator.maxBy(Comparator.comparingLong(Catalog::version)));
        }
        return view.getCatalog().version() >= copy.version();
    }

    /** Throws IllegalStateException if the view and the log belong to two clusters. */
    void adoptLogCatalog(Catalog logCatalog, String logClusterId) {
        adoptCatalog(logCatalog);
        if (view.getCatalog().hasClusterId()
                && !logClusterId.equals(view.getCatalog().clusterId())) {
            throw new IllegalStateException(
                    "this coordinator has the catalog of another cluster than the journal's: clusterId="
                            + view.getCatalog().clusterId() + ", journalClusterId=" + logClusterId);
        }
        adoptCatalog(undecidedCopiesByOrigin.getOrDefault(getOrigin(logCatalog), logCatalog));
        undecidedCopiesByOrigin.clear();
    }

    /** catalog comes from this coordinator's disk, from the log or from another coordinator. */
    public void adoptCatalog(Catalog catalog) {
        Catalog previous = view.getCatalog();
        if (catalog.supersedes(previous)) {
            view.setCatalog(catalog);
            divergedCopies.removeIf(catalog::descendsFrom);
            retainIfDiverged(previous);
        } else {
            retainIfDiverged(catalog);
        }
    }

    /** Returns a copy with changes that logCatalog lacks, or null. */
    @Nullable
    Catalog findUnmergedCopy(Catalog logCatalog) {
        return Stream.concat(Stream.of(view.getCatalog()), divergedCopies.stream())
                .filter(copy -> !logCatalog.descendsFrom(copy))
                .findFirst()
                .orElse(null);
    }

    private void retainIfDiverged(Catalog copy) {
        if (view.getCatalog().lacksChangesOf(copy)
                && divergedCopies.stream().noneMatch(other -> other.descendsFrom(copy))) {
            divergedCopies.removeIf(copy::descendsFrom);
            divergedCopies.add(copy);
        }
    }

    private static String getOrigin(Catalog catalog) {
        return catalog.hasClusterId()
                ? "cluster " + catalog.clusterId()
                : "secret " + catalog.keys().secretFingerprint();
    }
}
