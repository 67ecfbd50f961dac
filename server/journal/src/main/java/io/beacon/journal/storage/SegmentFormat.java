package io.beacon.journal.storage;

import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a write-ahead log segment: a header, then checksummed batches of {@link StateRecords}. Each batch
 * repeats the header's random salt, which distinguishes it from the earlier content of a reused file.
 */
public final class SegmentFormat {
    /**
     * The valid prefix of a segment.
     *
     * @param closed whether the prefix ends with the segment's last batch
     * @param damage what shows that synced data is invalid, or null if at most the last write is torn
     * @param unreadable whether the damage is a read error, which may be transient
     */
    public record Scan(
            List<ByteBuffer> batches,
            boolean closed,
            @Nullable String damage,
            boolean unreadable) {
        public Scan(List<ByteBuffer> batches, boolean closed, @Nullable String damage) {
            this(batches, closed, damage, false);
        }
    }

    public static final int HEADER_LENGTH = 32;
    public static final int BATCH_HEADER_LENGTH = 17;
    /** "BJWL" in file order. */
    private static final int MAGIC = 0x4C574A42;

    private static final int FORMAT_VERSION = 3;
    private static final int HEADER_CHECKSUM_OFFSET = 28;
    private static final int BATCH_LENGTH_OFFSET = 4;
    private static final int BATCH_SALT_OFFSET = 8;
    private static final int BATCH_LAST_OFFSET = 16;
    private static final int SEARCH_WINDOW_BYTES = 256 << 10;

    private SegmentFormat() {}

    public static ByteBuffer encodeHeader(int memberIndex, long segmentId, long salt) {
        ByteBuffer header = JournalFiles.allocateBuffer(HEADER_LENGTH);
        header.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(memberIndex);
        header.putLong(segmentId).putLong(salt);
        return header.putInt(JournalFiles.computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET))
                .flip();
    }

    /** Fills in the header of the batch of the given length that starts at index 0. */
    static void encodeBatchHeader(ByteBuffer batch, int length, long salt, boolean last) {
        batch.putInt(BATCH_LENGTH_OFFSET, length).putLong(BATCH_SALT_OFFSET, salt);
        batch.put(BATCH_LAST_OFFSET, (byte) (last ? 1 : 0));
        batch.putInt(0, computeBatchChecksum(batch, 0, length));
    }

    public static Scan scanSegment(JournalFiles files, long segmentId) throws IOException {
        String path = JournalFiles.getSegmentPath(segmentId);
        try (DiskFile file = files.disk().openFile(path)) {
            ByteBuffer content = ByteBuffer.allocate(0);
            try {
                // A segment that grew while the disk was slow can exceed the heap.
                content = ByteBuffer.allocateDirect(Math.toIntExact(file.getSize()))
                        .order(ByteOrder.LITTLE_ENDIAN);
                file.read(content, 0);
            } catch (IOException e) {
                String damage = path + ": unreadable, offset=" + content.position() + ": " + e.getMessage();
                Scan prefix = scanContent(files, segmentId, content.flip());
                return new Scan(prefix.batches(), prefix.closed(), damage, true);
            }
            return scanContent(files, segmentId, content.flip());
        }
    }

    private static Scan scanContent(JournalFiles files, long segmentId, ByteBuffer content) throws IOException {
        String path = JournalFiles.getSegmentPath(segmentId);
        if (content.limit() < HEADER_LENGTH
                || content.getInt() != MAGIC
                || content.getInt(HEADER_CHECKSUM_OFFSET)
                        != JournalFiles.computeChecksum(content, 0, HEADER_CHECKSUM_OFFSET)) {
            return new Scan(List.of(), false, path + ": invalid header");
        }
        files.requireCompatibleFile(path, content.getInt(), FORMAT_VERSION, content.getInt());
        if (content.getLong() != segmentId) {
            return new Scan(List.of(), false, path + ": the header names another segment");
        }
        long salt = content.getLong();
        Scan scan = scanBatches(path, content, salt);
        if (!scan.batches().isEmpty()) {
            SegmentSalts.requireOwnSegment(files, path, salt);
        }
        return scan;
    }

    private static Scan scanBatches(String path, ByteBuffer content, long salt) {
        List<ByteBuffer> batches = new ArrayList<>();
        int offset = HEADER_LENGTH;
        while (isValidBatch(content, offset, salt)) {
            int length = content.getInt(offset + BATCH_LENGTH_OFFSET);
            batches.add(content.slice(offset + BATCH_HEADER_LENGTH, length - BATCH_HEADER_LENGTH)
                    .order(content.order()));
            if (content.get(offset + BATCH_LAST_OFFSET) != 0) {
                return new Scan(batches, true, null);
            }
            offset += length;
        }
        // A batch is written only after its predecessor is synced, so a valid batch never follows a torn one.
        return new Scan(
                batches,
                false,
                hasValidBatchAfter(content, offset, salt)
                        ? path + ": invalid batch before a valid one, offset=" + offset
                        : null);
    }

    /** Horspool's search for the salt. It reads about one byte in eight of the unused space, which can be two whole segments. */
    private static boolean hasValidBatchAfter(ByteBuffer content, int offset, long salt) {
        int[] shiftsByByte = new int[1 << Byte.SIZE];
        Arrays.fill(shiftsByByte, Long.BYTES);
        for (int index = 0; index < Long.BYTES - 1; index++) {
            shiftsByByte[(int) (salt >>> (Byte.SIZE * index)) & 0xFF] = Long.BYTES - 1 - index;
        }
        byte lastSaltByte = (byte) (salt >>> (Long.SIZE - Byte.SIZE));
        int lastSaltByteOffset = BATCH_SALT_OFFSET + Long.BYTES - 1;
        // This loop runs before most code is compiled, when an array is far faster than a buffer.
        byte[] window = new byte[Math.min(content.limit(), SEARCH_WINDOW_BYTES)];
        for (int start = offset + 1 + lastSaltByteOffset; start < content.limit(); ) {
            int length = Math.min(window.length, content.limit() - start);
            content.get(start, window, 0, length);
            int index = 0;
            for (; index < length; index += shiftsByByte[window[index] & 0xFF]) {
                if (window[index] == lastSaltByte && isValidBatch(content, start + index - lastSaltByteOffset, salt)) {
                    return true;
                }
            }
            start += index;
        }
        return false;
    }

    private static boolean isValidBatch(ByteBuffer content, int offset, long salt) {
        if (content.limit() - offset < BATCH_HEADER_LENGTH || content.getLong(offset + BATCH_SALT_OFFSET) != salt) {
            return false;
        }
        int length = content.getInt(offset + BATCH_LENGTH_OFFSET);
        return length >= BATCH_HEADER_LENGTH
                && length <= content.limit() - offset
                && content.getInt(offset) == computeBatchChecksum(content, offset, length);
    }

    private static int computeBatchChecksum(ByteBuffer content, int offset, int length) {
        return JournalFiles.computeChecksum(content, offset + Integer.BYTES, length - Integer.BYTES);
    }
}
