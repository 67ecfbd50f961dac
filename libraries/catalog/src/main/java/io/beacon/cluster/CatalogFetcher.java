package io.beacon.cluster;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the catalog from a partition that has announced a newer one, if no coordinator sends that. */
final class CatalogFetcher implements ConnectionHandler {
    /** Encoding a whole catalog delays a partition's orders, so the leader's difference gets this long to arrive. */
    private static final long COORDINATOR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long FRAME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private final BiConsumer<Connection, Catalog> listener;
    private final CatalogFrames.Receiver receiver = new CatalogFrames.Receiver();
    private @Nullable Link link;
    /** The node's version when a newer one was first announced, or -1. */
    private long outdatedVersion = -1;

    private long deadlineNanos;

    CatalogFetcher(Environment environment, BiConsumer<Connection, Catalog> listener) {
        this.environment = environment;
        this.listener = listener;
    }

    /** Call it periodically, with the node's version and the partitions that have a higher one. */
    void fetchIfOutdated(long version, List<Address> holders) {
        long nowNanos = environment.getMonotonicNanos();
        if (holders.isEmpty() || version != outdatedVersion) {
            closeLink();
            outdatedVersion = holders.isEmpty() ? -1 : version;
            deadlineNanos = nowNanos + COORDINATOR_TIMEOUT_NANOS;
        } else if (nowNanos >= deadlineNanos) {
            closeLink();
            deadlineNanos = nowNanos + FRAME_TIMEOUT_NANOS;
            link = new Link(environment, holders.get(environment.getRandom().nextInt(holders.size())), this);
        }
    }

    @Override
    public void onOpen(Connection connection) {
        receiver.clearFragments();
        new CatalogFrames(Catalog.EMPTY).sendTo(connection);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        deadlineNanos = environment.getMonotonicNanos() + FRAME_TIMEOUT_NANOS;
        Catalog received = receiver.decodeFrame(connection, Catalog.EMPTY, buffer, offset);
        if (received != null && received.isCommitted()) {
            listener.accept(connection, received);
        }
    }

    private void closeLink() {
        if (link != null) {
            link.close();
            link = null;
        }
    }
}
