package io.beacon.fix;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** What the end of a session log says without a replay. It receives entries in descending order. */
final class LogTail {
    private static final int NUMBERS_OFFSET = LogHistory.ENCODED_LENGTH;
    private static final int FLAGS_OFFSET = NUMBERS_OFFSET - Integer.BYTES;

    /** The fields of SEQUENCE_NUMBERS, which are the last bytes of every transaction. They may lack the {@link LogHistory}. */
    private final UnsafeBuffer fields = new UnsafeBuffer(new byte[NUMBERS_OFFSET + 2 * Integer.BYTES]);

    private int missingLength = fields.capacity();
    private long checkpointSequence;

    void addPrecedingEntry(DirectBuffer entries, int offset) {
        if (isComplete() || !LogEntries.hasPayload(entries, offset)) {
            return;
        }
        if (checkpointSequence == 0) {
            checkpointSequence = LogEntries.getCheckpointSequence(entries, offset);
        }
        if (missingLength < fields.capacity() || LogEntries.endsTransaction(entries, offset)) {
            int payloadLength = LogEntries.getPayloadLength(entries, offset);
            int length = Math.min(missingLength, payloadLength);
            missingLength -= length;
            entries.getBytes(
                    offset + LogEntries.PAYLOAD_OFFSET + payloadLength - length, fields, missingLength, length);
        }
    }

    /** Returns whether a complete transaction was found. */
    boolean isComplete() {
        return missingLength == 0 || (missingLength <= FLAGS_OFFSET && !LogHistory.isPresent(getFlags()));
    }

    /** Returns null if the log has no complete transaction, or if release 0.4.0 or earlier wrote the last one. */
    @Nullable
    LogHistory findHistory() {
        return isComplete() && LogHistory.isPresent(getFlags())
                ? LogHistory.decodeHistory(fields.getLong(0, LITTLE_ENDIAN), getFlags())
                : null;
    }

    /** Returns the sequence from which a replay restores the whole state. */
    long getCheckpointSequence() {
        return Math.max(1, checkpointSequence);
    }

    int getNextSenderNumber() {
        return getNumber(0);
    }

    int getNextTargetNumber() {
        return getNumber(Integer.BYTES);
    }

    private int getNumber(int offset) {
        return isComplete() ? fields.getInt(NUMBERS_OFFSET + offset, LITTLE_ENDIAN) : 1;
    }

    private int getFlags() {
        return fields.getInt(FLAGS_OFFSET, LITTLE_ENDIAN);
    }
}
