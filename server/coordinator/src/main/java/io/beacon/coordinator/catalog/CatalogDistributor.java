package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.CatalogFrames;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.runtime.Connection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends the view's catalog: as a change to a node that has the preceding version, and whole to any other node. */
public final class CatalogDistributor {
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private final ClusterView view;
    private final Set<Connection> receivers = new LinkedHashSet<>();
    private Catalog previous = Catalog.EMPTY;
    private Catalog current = Catalog.EMPTY;
    private @Nullable CatalogFrames wholeFrames;
    private @Nullable CatalogFrames changeFrames;

    public CatalogDistributor(ClusterView view) {
        this.view = view;
    }

    /** Returns false, and sends nothing, while earlier receivers have more than MAX_QUEUED_BYTES to read. */
    public boolean trySendCatalog(Connection connection, long nodeVersion) {
        receivers.removeIf(receiver -> !receiver.isOpen() || receiver.getQueuedBytes() == 0);
        if (receivers.stream().mapToLong(Connection::getQueuedBytes).sum() > MAX_QUEUED_BYTES) {
            return false;
        }
        receivers.add(connection);
        encodeCatalog(nodeVersion).sendTo(connection);
        return true;
    }

    private CatalogFrames encodeCatalog(long nodeVersion) {
        if (current.version() != view.getCatalog().version()) {
            previous = current;
            current = view.getCatalog();
            wholeFrames = null;
            changeFrames = null;
        }
        if (previous.isCommitted() && nodeVersion == previous.version()) {
            if (changeFrames == null) {
                // Copies of one version differ in the members that each node's cluster file adds.
                changeFrames = new CatalogFrames(CatalogChange.computeChange(previous.withMembers(List.of()), current));
            }
            return changeFrames;
        }
        if (wholeFrames == null) {
            wholeFrames = new CatalogFrames(current);
        }
        return wholeFrames;
    }
}
