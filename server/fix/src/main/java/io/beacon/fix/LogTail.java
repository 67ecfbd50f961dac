package io.beacon.fix;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What the end of a session log says without a replay. It receives entries in descending order. */
final class LogTail {
    /** The fields of SEQUENCE_NUMBERS, which are the last bytes of every transaction. */
    private final byte[] numbers = new byte[2 * Integer.BYTES];

    private int missingLength = numbers.length;
    private long checkpointSequence;

    void addPrecedingEntry(DirectBuffer entries, int offset) {
        if (isComplete() || !LogEntries.hasPayload(entries, offset)) {
            return;
        }
        if (checkpointSequence == 0) {
            checkpointSequence = LogEntries.getCheckpointSequence(entries, offset);
        }
        if (missingLength < numbers.length || LogEntries.endsTransaction(entries, offset)) {
            int payloadLength = LogEntries.getPayloadLength(entries, offset);
            int length = Math.min(missingLength, payloadLength);
            missingLength -= length;
            entries.getBytes(
                    offset + LogEntries.PAYLOAD_OFFSET + payloadLength - length, numbers, missingLength, length);
        }
    }

    /** Returns whether a complete transaction was found. */
    boolean isComplete() {
        return missingLength == 0;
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
        return isComplete() ? new UnsafeBuffer(numbers).getInt(offset, LITTLE_ENDIAN) : 1;
    }
}
