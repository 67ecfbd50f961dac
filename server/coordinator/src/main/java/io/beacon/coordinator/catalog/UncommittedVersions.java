package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The appended versions of the catalog that wait for their commit. It retains only the oldest and the newest catalog, because each can
 * take megabytes. A version between them is published as part of the newest.
 */
final class UncommittedVersions {
    private record Batch(Catalog catalog, List<Runnable> callbacks) {}

    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final Consumer<Catalog> publishCatalog;

    UncommittedVersions(Consumer<Catalog> publishCatalog) {
        this.publishCatalog = publishCatalog;
    }

    /** onPublished runs once catalog, or a later version, is committed and published. */
    void addVersion(Catalog catalog, Runnable onPublished) {
        List<Runnable> callbacks = batches.size() > 1 ? batches.removeLast().callbacks() : new ArrayList<>();
        callbacks.add(onPublished);
        batches.addLast(new Batch(catalog, callbacks));
    }

    /** Call it for each added version, in order. */
    void recordCommit(long version) {
        if (batches.getFirst().catalog().version() == version) {
            Batch batch = batches.removeFirst();
            publishCatalog.accept(batch.catalog());
            batch.callbacks().forEach(Runnable::run);
        }
    }
}
