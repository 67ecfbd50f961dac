package io.beacon.journal.archive;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.journal.storage.JournalFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Consecutive rows of an archive file's index, compressed.
 *
 * @param mayHaveEntries false only if every row's range is empty
 */
public record IndexPage(int firstPairId, ByteBuffer content, boolean mayHaveEntries) {
    public static final int MAX_ROW_COUNT = 256;

    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    static IndexPage encodePage(List<IndexRow> rows) {
        byte[] rawBytes =
                new byte[rows.stream().mapToInt(IndexRow::getEncodedLength).sum()];
        ByteBuffer raw = ByteBuffer.wrap(rawBytes).order(LITTLE_ENDIAN);
        rows.forEach(row -> row.encodeRow(raw));
        byte[] compressed = LZ4.fastCompressor().compress(rawBytes);
        ByteBuffer content = JournalFiles.allocateBuffer(Integer.BYTES + compressed.length);
        content.putInt(raw.capacity()).put(compressed).flip();
        return new IndexPage(rows.get(0).pairId(), content, rows.stream().anyMatch(row -> row.getEntryCount() > 0));
    }

    ByteBuffer decompressRows() {
        ByteBuffer raw = JournalFiles.allocateBuffer(content.getInt(0));
        int length = LZ4.safeDecompressor()
                .decompress(content, Integer.BYTES, content.limit() - Integer.BYTES, raw, 0, raw.capacity());
        if (length != raw.capacity()) {
            throw new LZ4Exception("index page is too short: length=" + length + ", expectedLength=" + raw.capacity());
        }
        return raw;
    }

    public List<IndexRow> decodeRows() {
        ByteBuffer raw = decompressRows();
        List<IndexRow> rows = new ArrayList<>();
        while (raw.hasRemaining()) {
            rows.add(IndexRow.decodeRow(raw));
        }
        return rows;
    }
}
