package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.coordinator.view.ClusterView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the newest of the nodes' copies of the catalog in the view, and retains those with changes that it lacks. */
public final class CatalogCopies {
    private final ClusterView view;

    /** The copies with changes that the view's catalog lacks. None descends from another. */
    private final List<Catalog> divergedCopies = new ArrayList<>();

    public CatalogCopies(ClusterView view) {
        this.view = view;
    }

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

    /** Returns the copies with changes that logCatalog lacks, the newest first. */
    List<Catalog> listUnimportedCopies(Catalog logCatalog) {
        return Stream.concat(Stream.of(view.getCatalog()), divergedCopies.stream())
                .filter(copy -> !logCatalog.descendsFrom(copy))
                .sorted(Comparator.comparingLong(Catalog::version).reversed())
                .toList();
    }

    private void retainIfDiverged(Catalog copy) {
        if (view.getCatalog().lacksChangesOf(copy)
                && divergedCopies.stream().noneMatch(other -> other.descendsFrom(copy))) {
            divergedCopies.removeIf(copy::descendsFrom);
            divergedCopies.add(copy);
        }
    }
}
