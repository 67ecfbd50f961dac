package io.beacon.snapshot;

import io.beacon.matching.Snapshot;
import java.io.IOException;
import java.util.function.Consumer;
import org.agrona.MutableDirectBuffer;

/** The chunks of one snapshot, from a frozen pair state or from a checkpoint file. */
interface ChunkSource {
    int getChunkCount();

    /** Writes a chunk at offset and returns its length. Runs on a worker, once per chunk, in ascending order. */
    int readChunk(int chunkIndex, MutableDirectBuffer destination, int offset) throws IOException;

    /** Runs once on the environment's thread, while no readChunk runs. */
    void close();

    /** copiesAhead suits a slow transfer: it delays the first chunk, and spares the matcher most of the copy-on-write. */
    static ChunkSource wrapSnapshot(Snapshot snapshot, Consumer<Snapshot> closer, boolean copiesAhead) {
        return new ChunkSource() {
            @Override
            public int getChunkCount() {
                return snapshot.getChunkCount();
            }

            @Override
            public int readChunk(int chunkIndex, MutableDirectBuffer destination, int offset) {
                if (copiesAhead) {
                    // Some free pages remain for growth and copy-on-write. A later call continues with a refilled
                    // reserve.
                    snapshot.copyPagesAhead(snapshot.getSizeBytes() / 8);
                }
                return snapshot.encodeChunk(chunkIndex, destination, offset);
            }

            @Override
            public void close() {
                closer.accept(snapshot);
            }
        };
    }
}
