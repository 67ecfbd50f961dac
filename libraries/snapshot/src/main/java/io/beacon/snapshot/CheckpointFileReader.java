package io.beacon.snapshot;

import io.beacon.matching.Snapshot;
import io.beacon.matching.SnapshotHeader;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;

/** Checks the records of one checkpoint file against their checksums, in steps. Blocking. */
final class CheckpointFileReader implements Closeable {
    private final DiskFile file;
    private final byte[] chunk = new byte[Snapshot.MAX_CHUNK_LENGTH];
    private final EntryMark lastEntry;
    private long position = CheckpointFormat.HEADER_LENGTH;
    private int remainingChunkCount;

    /** Reads the header and the first chunk. */
    CheckpointFileReader(Disk disk, String path, CheckpointId id) throws IOException {
        file = disk.openFile(path);
        try {
            remainingChunkCount = CheckpointFormat.readHeader(file, id);
            EntryMark entry = SnapshotHeader.readLastEntry(chunk, readChunk());
            lastEntry = entry.sequence() == id.appliedSequence() ? entry : EntryMark.NONE;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Returns the entry that identifies the checkpoint's history, or {@link EntryMark#NONE} if this release cannot load it. */
    EntryMark getLastEntry() {
        return lastEntry;
    }

    /** Reads about maxBytes, and returns whether that has reached the last chunk. */
    boolean verifyChunks(long maxBytes) throws IOException {
        for (long startPosition = position; remainingChunkCount > 0 && position - startPosition < maxBytes; ) {
            var unused = readChunk();
        }
        return remainingChunkCount == 0;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private int readChunk() throws IOException {
        int length = CheckpointFormat.readRecord(file, position, chunk, 0);
        position += CheckpointFormat.RECORD_HEADER_LENGTH + length;
        remainingChunkCount--;
        return length;
    }
}
