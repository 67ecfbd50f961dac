package io.beacon.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A history without files or threads, for the deterministic simulation and for tests. Not thread safe. */
public final class MemoryHistory {
    private final List<HistoryWriter> writers = new ArrayList<>();
    private final List<StoredBlock> blocks = new ArrayList<>();

    public HistoryWriter createWriter() {
        HistoryWriter writer = new HistoryWriter(
                writers.size(),
                (header, records) -> blocks.add(new MemoryBlock(header, Arrays.copyOf(records, header.length()))));
        writers.add(writer);
        return writer;
    }

    /** Returns everything recorded so far. Recording may continue. */
    List<StoredBlock> getBlocks() {
        writers.forEach(HistoryWriter::flushBlocks);
        return List.copyOf(blocks);
    }

    private static final class MemoryBlock implements StoredBlock {
        private final BlockHeader header;
        private final byte[] records;

        MemoryBlock(BlockHeader header, byte[] records) {
            this.header = header;
            this.records = records;
        }

        @Override
        public int processIndex() {
            return 0;
        }

        @Override
        public BlockHeader header() {
            return header;
        }

        @Override
        public byte[] readRecords(BlockCodec codec) {
            return records;
        }
    }
}
