package io.beacon.matching;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes and loads snapshots as lists of chunks. */
final class Snapshots {
    private static final int CHUNK_OFFSET = 3;

    private Snapshots() {}

    static byte[] encodeChunk(Snapshot snapshot, int chunkIndex) {
        byte[] bytes = new byte[CHUNK_OFFSET + Snapshot.MAX_CHUNK_LENGTH];
        int length = snapshot.encodeChunk(chunkIndex, new UnsafeBuffer(bytes), CHUNK_OFFSET);
        return Arrays.copyOfRange(bytes, CHUNK_OFFSET, CHUNK_OFFSET + length);
    }

    static List<byte[]> encodeChunks(Snapshot snapshot) {
        List<byte[]> chunks = new ArrayList<>();
        while (chunks.size() < snapshot.getChunkCount()) {
            chunks.add(encodeChunk(snapshot, chunks.size()));
        }
        return chunks;
    }

    static List<byte[]> encodeState(PairState state) {
        try (Snapshot snapshot = state.freeze()) {
            return encodeChunks(snapshot);
        }
    }

    static PairState loadState(int pairId, PageAllocator allocator, List<byte[]> chunks) throws SnapshotException {
        try (SnapshotLoader loader = new SnapshotLoader(pairId, allocator)) {
            for (byte[] chunk : chunks) {
                loader.loadChunk(new UnsafeBuffer(chunk), 0, chunk.length);
            }
            return loader.takeState();
        }
    }
}
