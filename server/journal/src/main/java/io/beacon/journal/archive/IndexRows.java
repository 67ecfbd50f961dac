package io.beacon.journal.archive;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A decompressed {@link IndexPage}, from which single rows are decoded. One worker uses it. */
final class IndexRows {
    private final ByteBuffer content;
    private final int[] pairIds = new int[IndexPage.MAX_ROW_COUNT];
    private final int[] offsets = new int[IndexPage.MAX_ROW_COUNT];
    private int rowCount;

    IndexRows(ByteBuffer content) {
        this.content = content;
        for (int offset = 0; offset < content.limit(); offset += IndexRow.readEncodedLength(content, offset)) {
            pairIds[rowCount] = content.getInt(offset);
            offsets[rowCount++] = offset;
        }
    }

    @Nullable
    IndexRow findRow(int pairId) {
        int rowIndex = Arrays.binarySearch(pairIds, 0, rowCount, pairId);
        return rowIndex < 0 ? null : IndexRow.decodeRow(content.position(offsets[rowIndex]));
    }

    long getHeapBytes() {
        return content.capacity() + 2L * IndexPage.MAX_ROW_COUNT * Integer.BYTES;
    }
}
