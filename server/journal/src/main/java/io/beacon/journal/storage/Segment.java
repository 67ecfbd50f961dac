package io.beacon.journal.storage;

import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One write-ahead log file. It is first prepared: written to its full size, so that a later fdatasync changes no
 * metadata. One thread at a time uses it.
 */
public final class Segment {
    public static final String NEW_FILE_PATH = JournalFiles.WAL_DIRECTORY + "/next.tmp";

    private static final Logger LOG = LoggerFactory.getLogger(Segment.class);

    private final JournalFiles files;
    private final long segmentId;
    private final long salt;
    private final int sizeBytes;
    private String sourcePath;
    private boolean renamed;
    private @Nullable DiskFile file;

    /** sourcePath is a new file, or an archived segment, whose blocks need no second write. */
    public Segment(JournalFiles files, long segmentId, long salt, int sizeBytes, String sourcePath) {
        this.files = files;
        this.segmentId = segmentId;
        this.salt = salt;
        this.sizeBytes = sizeBytes;
        this.sourcePath = sourcePath;
    }

    long getSegmentId() {
        return segmentId;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    /** Appends about stepBytes of zeros, or completes the segment. Returns whether it is ready. */
    public boolean prepareStep(ByteBuffer zeros, int stepBytes) throws IOException {
        if (!renamed) {
            try {
                if (!fillSource(zeros, stepBytes)) {
                    return false;
                }
                files.disk().renameFile(sourcePath, JournalFiles.getSegmentPath(segmentId));
            } catch (IOException e) {
                // The error may belong to this file. A full disk keeps it, because its blocks are allocated.
                if (!(e instanceof JournalFiles.SyncException) && files.disk().getFreeBytes() > sizeBytes) {
                    files.discardFile(NEW_FILE_PATH, e);
                    sourcePath = NEW_FILE_PATH;
                }
                throw e;
            }
            renamed = true;
            files.syncDirectory(JournalFiles.WAL_DIRECTORY);
        }
        file = files.disk().openFile(JournalFiles.getSegmentPath(segmentId));
        return true;
    }

    /** Closes a prepared segment that gets no last batch. */
    void closeFile() throws IOException {
        Objects.requireNonNull(file).close();
    }

    private boolean fillSource(ByteBuffer zeros, int stepBytes) throws IOException {
        try (DiskFile source = files.disk().openFile(sourcePath)) {
            long size = source.getSize();
            if (size < sizeBytes) {
                for (long end = Math.min(sizeBytes, size + stepBytes); size < end; size += zeros.limit()) {
                    source.write(zeros.clear().limit((int) Math.min(zeros.capacity(), end - size)), size);
                }
                JournalFiles.syncFile(source);
                return false;
            }
            source.write(SegmentFormat.encodeHeader(files.memberIndex(), segmentId, salt), 0);
            JournalFiles.syncFile(source);
        }

        return true;
    }

    /** Writes and syncs zeros at position, where the next batch will start. They end the log, as the earlier content did. */
    void clearBatchHeader(long position) throws IOException {
        writeDurably(Objects.requireNonNull(file), ByteBuffer.allocate(SegmentFormat.BATCH_HEADER_LENGTH), position);
    }

    private static void writeDurably(DiskFile target, ByteBuffer bytes, long position) throws IOException {
        target.write(bytes, position);
        JournalFiles.syncFile(target);
    }

    /** Writes and syncs the batch that ends at the buffer's position. The last batch closes the file. */
    public void writeBatch(ByteBuffer batch, long position, boolean last) throws IOException {
        DiskFile target = Objects.requireNonNull(file);
        SegmentFormat.encodeBatchHeader(batch, batch.position(), salt, last);
        writeDurably(target, batch.duplicate().flip(), position);
        if (last) {
            try {
                target.close();
            } catch (IOException e) {
                // The batch is durable, and a retry could never write to the closed file.
                LOG.warn("cannot close a complete segment: segmentId={}, cause={}", segmentId, e.toString());
            }
        }
    }
}
