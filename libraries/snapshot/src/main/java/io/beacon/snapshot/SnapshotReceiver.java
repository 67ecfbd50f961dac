package io.beacon.snapshot;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.SnapshotException;
import io.beacon.matching.SnapshotLoader;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Builds a pair state from the frames of a {@link SnapshotSender}, at most one chunk per frame. */
public final class SnapshotReceiver {
    private final SnapshotLoader loader;
    private final ChunkAssembler assembler;
    private boolean closed;

    public SnapshotReceiver(int pairId, PageAllocator allocator) {
        loader = new SnapshotLoader(pairId, allocator);
        assembler = new ChunkAssembler(loader::loadChunk);
    }

    /**
     * Handles a frame with a template identifier from 300 to 349. Returns the state, which the caller then owns, for
     * the last frame, and null for every other. After an exception the caller closes this receiver.
     */
    public @Nullable PairState onFrame(Connection connection, DirectBuffer buffer, int offset, int length)
            throws SnapshotException {
        if (closed) {
            return null;
        }
        assembler.addFragment(buffer, offset, length);
        assembler.sendAck(connection);
        if (!loader.isComplete()) {
            return null;
        }
        PairState state = loader.takeState();
        close();
        return state;
    }

    /** Returns the memory that the complete state needs, or 0 before the first chunk. */
    public long getSizeBytes() {
        return loader.getSizeBytes();
    }

    /** Returns the share of the state that is loaded, from 0 to 1. */
    double getLoadedShare() {
        return loader.getLoadedShare();
    }

    /** Frees an incomplete state. */
    public void close() {
        if (!closed) {
            closed = true;
            loader.close();
        }
    }
}
