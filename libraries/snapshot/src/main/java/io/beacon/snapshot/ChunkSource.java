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

    static ChunkSource wrapSnapshot(Snapshot snapshot, Consumer<Snapshot> closer) {
        return new ChunkSource() {
            @Override
            public int getChunkCount() {
                return snapshot.getChunkCount();
            }

            @Override
            public int readChunk(int chunkIndex, MutableDirectBuffer destination, int offset) {
                return snapshot.encodeChunk(chunkIndex, destination, offset);
            }

            @Override
            public void close() {
                closer.accept(snapshot);
            }
        };
    }
}
