package io.beacon.fix;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The layout of a session log. A transaction is a run of records, each a type byte, an int32 length and its fields. It
 * is split over consecutive journal entries:
 *
 * <pre>
 * 0   uint8   0x3F + the format version, so no EntryType; the journal's own EPOCH_START entries lie between logons
 * 1   uint8   payload length, plus 0x80 in the last entry of a transaction
 * 2   int64   sequence of the first entry of the last checkpoint before this transaction, or 1
 * 10  58 B    payload
 * </pre>
 */
final class LogEntries {
    static final int PAYLOAD_OFFSET = 10;
    private static final int MAX_PAYLOAD_LENGTH = ENTRY_LENGTH - PAYLOAD_OFFSET;
    private static final byte VERSION_1_MARKER = 0x40;
    private static final int MAX_VERSION = 6;
    private static final int LAST_ENTRY_FLAG = 0x80;
    private static final int CHECKPOINT_OFFSET = 2;

    private LogEntries() {}

    static int countEntries(int transactionLength) {
        return (transactionLength + MAX_PAYLOAD_LENGTH - 1) / MAX_PAYLOAD_LENGTH;
    }

    /** Writes the entry with entryIndex of a transaction at offset. */
    static void encodeEntry(
            RecordBuffer transaction,
            int entryIndex,
            long checkpointSequence,
            MutableDirectBuffer entries,
            int offset) {
        int payloadStart = entryIndex * MAX_PAYLOAD_LENGTH;
        int length = Math.min(MAX_PAYLOAD_LENGTH, transaction.position - payloadStart);
        boolean last = payloadStart + length == transaction.position;
        entries.setMemory(offset, ENTRY_LENGTH, (byte) 0);
        entries.putByte(offset, (byte) (VERSION_1_MARKER + MAX_VERSION - 1));
        entries.putByte(offset + 1, (byte) (last ? length | LAST_ENTRY_FLAG : length));
        entries.putLong(offset + CHECKPOINT_OFFSET, checkpointSequence, LITTLE_ENDIAN);
        entries.putBytes(offset + PAYLOAD_OFFSET, transaction.bytes, payloadStart, length);
    }

    /** Throws IllegalStateException for a later format version, whose entries must not be skipped. */
    static boolean hasPayload(DirectBuffer entries, int offset) {
        byte marker = entries.getByte(offset);
        int version = marker - VERSION_1_MARKER + 1;
        if (version > MAX_VERSION) {
            throw new IllegalStateException(
                    "session log has another format: maxVersion=" + MAX_VERSION + ", version=" + version);
        }
        return marker >= VERSION_1_MARKER;
    }

    static int getPayloadLength(DirectBuffer entries, int offset) {
        return entries.getByte(offset + 1) & (LAST_ENTRY_FLAG - 1);
    }

    static boolean endsTransaction(DirectBuffer entries, int offset) {
        return (entries.getByte(offset + 1) & LAST_ENTRY_FLAG) != 0;
    }

    static long getCheckpointSequence(DirectBuffer entries, int offset) {
        return entries.getLong(offset + CHECKPOINT_OFFSET, LITTLE_ENDIAN);
    }
}
