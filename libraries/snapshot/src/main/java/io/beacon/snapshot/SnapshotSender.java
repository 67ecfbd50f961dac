package io.beacon.snapshot;

import io.beacon.matching.Snapshot;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Streams a snapshot to a {@link SnapshotReceiver}. A worker encodes it; the environment's thread only copies encoded
 * bytes, a bounded number in each round of pollers.
 */
public final class SnapshotSender {
    private final ChunkPrefetcher chunks;
    private final ChunkSender sender;
    private final Environment.Cancellable poller;
    private final Runnable onSent;
    private boolean closed;

    /**
     * Starts the transfer and takes ownership of snapshot.
     *
     * @param closer closes snapshot on the thread of its state
     * @param maxBytesPerSecond the rate limit, or 0 for flow control only
     * @param onSent runs once the receiver has acknowledged the last chunk
     */
    public SnapshotSender(
            Environment environment,
            Worker encoder,
            Connection connection,
            Snapshot snapshot,
            Consumer<Snapshot> closer,
            long maxBytesPerSecond,
            Runnable onSent) {
        this.onSent = onSent;
        chunks = new ChunkPrefetcher(encoder, ChunkSource.wrapSnapshot(snapshot, closer, false), failure -> {
            throw new UncheckedIOException(failure);
        });
        sender = new ChunkSender(environment, connection, chunks, maxBytesPerSecond);
        poller = environment.addPoller(this::sendFragments);
    }

    /** Handles a frame of the connection with a template identifier from 300 to 349. */
    public void onFrame(DirectBuffer buffer, int offset, int length) {
        if (closed) {
            return;
        }
        sender.onFrame(buffer, offset);
        if (sender.isAcknowledged()) {
            close();
            onSent.run();
        }
    }

    /** Stops the transfer, and closes the snapshot as soon as no chunk is being encoded. The connection stays open. */
    public void close() {
        if (!closed) {
            closed = true;
            poller.cancel();
            chunks.close();
        }
    }

    private boolean sendFragments() {
        boolean hasMore = sender.sendFragments();
        chunks.releaseChunksBefore(sender.getNextChunkIndex());
        return hasMore;
    }
}
