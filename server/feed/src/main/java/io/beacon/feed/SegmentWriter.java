package io.beacon.feed;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the encoded blocks of all pairs to one segment file at a time. It syncs only to bound dirty pages: a large
 * writeback would delay the journal's fdatasync on a shared disk. Used on one worker.
 */
final class SegmentWriter {
    private final Disk disk;
    private final FeedSettings settings;
    private final List<BlockLocation> segmentLocations = new ArrayList<>();
    private @Nullable DiskFile file;
    private long segmentNumber;
    private int position;
    private int syncedPosition;

    /** A segment of an earlier process is never appended to. */
    SegmentWriter(Disk disk, FeedSettings settings, long firstSegmentNumber) {
        this.disk = disk;
        this.settings = settings;
        segmentNumber = firstSegmentNumber;
    }

    /** Writes the encoded blocks of batch and sets its locations. After a failure the next write starts a segment. */
    void writeBatch(WriteBatch batch) throws IOException {
        batch.locations.clear();
        batch.segmentNumber = -1;
        if (file != null
                && (position >= settings.segmentBytes()
                        || segmentLocations.size() + batch.blocks.size() > SegmentFiles.MAX_BLOCK_COUNT)) {
            closeSegment(file);
        }
        if (file == null) {
            file = openSegment();
        }
        batch.segmentNumber = segmentNumber;
        try {
            appendBlocks(file, batch);
        } catch (IOException e) {
            closeSegment(file);
            throw e;
        }
    }

    /** Durably discards the pair's blocks that have been written so far. */
    void discardBlocks(int pairId) throws IOException {
        StoreMarkers.writeDiscard(disk, pairId, segmentNumber, position);
    }

    private DiskFile openSegment() throws IOException {
        long freeBytes = disk.getFreeBytes();
        if (freeBytes < settings.minFreeBytes()) {
            throw new IOException(
                    "not enough disk space: freeBytes=" + freeBytes + ", minFreeBytes=" + settings.minFreeBytes());
        }
        return disk.openFile(SegmentFiles.getSegmentPath(segmentNumber));
    }

    private void appendBlocks(DiskFile segment, WriteBatch batch) throws IOException {
        segment.write(ByteBuffer.wrap(batch.encoded.byteArray(), 0, batch.encodedLength), position);
        for (int i = 0; i < batch.blocks.size(); i++) {
            Block block = batch.blocks.get(i);
            int length = batch.lengths.getInt(i);
            batch.locations.add(new BlockLocation(
                    block.pairId, block.firstSequence, block.outcomeCount, segmentNumber, position, length));
            position += length;
        }
        if (position - syncedPosition >= settings.syncIntervalBytes()) {
            segment.sync();
            syncedPosition = position;
        }
        segmentLocations.addAll(batch.locations);
    }

    private void closeSegment(DiskFile segment) throws IOException {
        try (segment) {
            segment.sync();
            SegmentFiles.writeIndex(disk, segmentNumber, segmentLocations);
        } finally {
            file = null;
            segmentNumber++;
            position = 0;
            syncedPosition = 0;
            segmentLocations.clear();
        }
    }
}
