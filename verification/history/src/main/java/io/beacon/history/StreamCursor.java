package io.beacon.history;

import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the recorded copies of a pair's stream, and visits each sequence once, in ascending order. Blocks are read in
 * the order of their first sequences, so whatever a block repeats is in the one block that reaches furthest so far.
 */
final class StreamCursor {
    interface RedeliveryListener {
        /** Both records have the same sequence; block contains the redelivery. */
        void onRedelivery(HistoryRecord firstDelivery, HistoryRecord redelivery, StoredBlock block);
    }

    private final Iterator<StoredBlock> blocks;
    private final @Nullable RedeliveryListener listener;
    private HistoryRecord record = new HistoryRecord();
    private HistoryRecord nextRecord = new HistoryRecord();
    private @Nullable BlockHeader header;

    /** Without a listener, blocks that only repeat outcomes are not read. */
    StreamCursor(List<StoredBlock> pairBlocks, @Nullable RedeliveryListener listener) {
        blocks = pairBlocks.stream()
                .sorted(Comparator.comparingLong(block -> block.header().firstSequence()))
                .iterator();
        this.listener = listener;
    }

    /** Moves to the next higher sequence, which may follow a gap; returns false at the end. */
    boolean advanceOutcome() throws DamagedHistoryException {
        if (record.advanceRecord()) {
            return true;
        }
        while (blocks.hasNext()) {
            if (mergeBlock(blocks.next())) {
                return record.advanceRecord();
            }
        }
        return false;
    }

    HistoryRecord getRecord() {
        return record;
    }

    OutcomeDecoder getOutcome() {
        return record.getOutcome();
    }

    /** Returns whether block extends the stream; if so, the cursor is just before its first new outcome. */
    private boolean mergeBlock(StoredBlock block) throws DamagedHistoryException {
        BlockHeader nextHeader = block.header();
        boolean extendsStream = header == null || nextHeader.getLastSequence() > header.getLastSequence();
        if (!extendsStream && listener == null) {
            return false;
        }
        nextRecord.loadBlock(block);
        if (header != null) {
            long lastRepeatedSequence = Math.min(header.getLastSequence(), nextHeader.getLastSequence());
            for (long sequence = nextHeader.firstSequence();
                    sequence <= lastRepeatedSequence && nextRecord.advanceRecord();
                    sequence++) {
                if (listener != null) {
                    record.seekStreamRecord(sequence - header.firstSequence());
                    listener.onRedelivery(record, nextRecord, block);
                }
            }
        }
        if (extendsStream) {
            HistoryRecord previousRecord = record;
            record = nextRecord;
            nextRecord = previousRecord;
            header = nextHeader;
        }
        return extendsStream;
    }
}
