package io.beacon.fix;

import org.agrona.DirectBuffer;

/** Reassembles the entries of a session log, from the start of a transaction. It discards an unfinished transaction. */
final class TransactionDecoder implements SessionLog.EntryHandler {
    interface RecordHandler {
        /** record is positioned at the first field. transactionSequence is that of the transaction's first entry. */
        void onRecord(RecordType type, RecordBuffer record, long transactionSequence);

        /** If false, checkpoints are skipped without being buffered. */
        default boolean readsCheckpoints() {
            return true;
        }
    }

    private final RecordHandler handler;
    private final RecordBuffer transaction = new RecordBuffer();
    private long transactionSequence;
    private boolean skipping;

    TransactionDecoder(RecordHandler handler) {
        this.handler = handler;
    }

    @Override
    public void onEntry(long sequence, DirectBuffer entries, int offset) {
        if (!LogEntries.hasPayload(entries, offset)) {
            transaction.position = 0;
            skipping = false;
            return;
        }
        if (transaction.position == 0 && !skipping) {
            transactionSequence = sequence;
            skipping = !handler.readsCheckpoints()
                    && RecordType.fromCode(entries.getByte(offset + LogEntries.PAYLOAD_OFFSET))
                            .startsCheckpoint();
        }
        if (skipping) {
            skipping = !LogEntries.endsTransaction(entries, offset);
            return;
        }
        transaction.writeBytes(
                entries, offset + LogEntries.PAYLOAD_OFFSET, LogEntries.getPayloadLength(entries, offset));
        if (LogEntries.endsTransaction(entries, offset)) {
            dispatchRecords(transaction.position);
            transaction.position = 0;
        }
    }

    long getHeapBytes() {
        return transaction.bytes.capacity();
    }

    private void dispatchRecords(int transactionLength) {
        for (int recordStart = 0; recordStart < transactionLength; ) {
            transaction.position = recordStart;
            RecordType type = RecordType.fromCode(transaction.readByte());
            int length = transaction.readInt();
            recordStart = transaction.position + length;
            transaction.recordEnd = recordStart;
            handler.onRecord(type, transaction, transactionSequence);
        }
    }
}
