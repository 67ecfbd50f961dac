package io.beacon.feed;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks through one open file. Segments are deleted here too, so that a deletion follows every read that was
 * submitted before it. Used on one worker.
 */
final class SegmentReader {
    private final Disk disk;
    private final BlockCodec codec = new BlockCodec();
    private @Nullable DiskFile file;
    private long segmentNumber;

    SegmentReader(Disk disk) {
        this.disk = disk;
    }

    void readBlock(BlockLocation location, Block block) throws IOException {
        if (file == null || segmentNumber != location.segmentNumber()) {
            closeFile();
            segmentNumber = location.segmentNumber();
            file = disk.openFile(SegmentFiles.getSegmentPath(segmentNumber));
        }
        codec.readBlock(file, location, block);
    }

    void deleteSegment(long deletedNumber) throws IOException {
        closeFile();
        SegmentFiles.deleteSegment(disk, deletedNumber);
    }

    private void closeFile() throws IOException {
        DiskFile closed = file;
        file = null;
        if (closed != null) {
            closed.close();
        }
    }
}
