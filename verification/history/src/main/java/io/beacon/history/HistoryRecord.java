package io.beacon.history;

import io.beacon.protocol.codec.OutcomeDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The layout of history records, and a reusable cursor over the records of a block. */
final class HistoryRecord {
    // Every record: the type code at offset 0, and then these. A subscriberId has the offset of a clientId.
    static final int CLIENT_ID_OFFSET = 4;
    static final int TIME_OFFSET = 8;

    // LOGIN (the previous generation) and LOGIN_ACCEPTED.
    static final int GENERATION_OFFSET = 16;
    static final int SESSION_ID_OFFSET = 32;
    static final int ACCOUNT_ID_OFFSET = 36;

    // REFUSAL and DISCONNECT.
    static final int REASON_OFFSET = 16;

    // LOGIN_CURSOR, JOURNAL_END, COMMAND, REPORT and STREAM_OUTCOME.
    static final int PAIR_ID_OFFSET = 16;

    // The request sequence of LOGIN_ACCEPTED, COMMAND and REFUSAL, and the outcome sequence of the others.
    static final int SEQUENCE_OFFSET = 24;

    // COMMAND. Its four enum bytes are those that start an Entry.
    static final int ENUMS_OFFSET = 20;
    static final int CLIENT_ORDER_ID_OFFSET = 32;
    static final int PRICE_OFFSET = 40;
    static final int QUANTITY_OFFSET = 48;
    static final int RELATED_ID_OFFSET = 56;
    static final int SEND_DELAY_OFFSET = 64;

    // REPORT and STREAM_OUTCOME.
    static final int PARTITION_ID_OFFSET = 20;
    static final int EPOCH_OFFSET = 24;
    static final int OUTCOME_OFFSET = 32;

    // PROTOCOL_VIOLATION: a 32-bit length, and ASCII text.
    static final int TEXT_OFFSET = 16;
    static final int MAX_TEXT_LENGTH = 236;

    private final BlockCodec codec = new BlockCodec();
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[0]);
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private RecordType type = RecordType.LOGIN;
    private int offset;
    private int nextOffset;
    private int blockLength;

    /** Reads block and positions the cursor before its first record. */
    void loadBlock(StoredBlock block) throws DamagedHistoryException {
        buffer.wrap(block.readRecords(codec));
        blockLength = block.header().length();
        nextOffset = 0;
    }

    /** Moves to a record of a stream block; index counts from 0. */
    void seekStreamRecord(long index) {
        nextOffset = (int) index * RecordType.STREAM_OUTCOME.length;
        advanceRecord();
    }

    /** Moves to the next record; returns false at the end of the block. */
    boolean advanceRecord() {
        if (nextOffset >= blockLength) {
            return false;
        }
        offset = nextOffset;
        type = RecordType.getByCode(buffer.getByte(offset));
        nextOffset += type.length;
        outcome.wrap(buffer, offset + OUTCOME_OFFSET);
        return true;
    }

    RecordType getType() {
        return type;
    }

    int getInt(int fieldOffset) {
        return buffer.getInt(offset + fieldOffset);
    }

    long getLong(int fieldOffset) {
        return buffer.getLong(offset + fieldOffset);
    }

    String getText() {
        return buffer.getStringAscii(offset + TEXT_OFFSET);
    }

    int getClientId() {
        return getInt(CLIENT_ID_OFFSET);
    }

    int getPairId() {
        return getInt(PAIR_ID_OFFSET);
    }

    int getPartitionId() {
        return getInt(PARTITION_ID_OFFSET);
    }

    long getEpoch() {
        return getLong(EPOCH_OFFSET);
    }

    OutcomeDecoder getOutcome() {
        return outcome;
    }
}
