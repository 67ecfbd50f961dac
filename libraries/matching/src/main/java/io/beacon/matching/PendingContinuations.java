package io.beacon.matching;

import static io.beacon.protocol.OptionalFields.WORD_COUNT;

import io.beacon.protocol.CommandType;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.codec.EntryType;
import java.nio.ByteBuffer;

/** Collects the CONTINUATION entries of the next command. They are state, because a snapshot can precede that command. */
final class PendingContinuations {
    /** By raw entryType. */
    private static final int[] PERMITTED_TYPE_MASKS = new int[256];

    static {
        for (EntryType entryType : EntryType.values()) {
            CommandType command = CommandType.findForEntry(entryType);
            if (command != null) {
                PERMITTED_TYPE_MASKS[entryType.value()] =
                        OptionalFields.computeTypeMask(type -> Continuations.isPermitted(type, command));
            }
        }
    }

    /** The fields of the current command, unless its continuationCount is 0. */
    final OptionalFields fields = new OptionalFields();

    /** Stops at Continuations.MAX_COUNT + 1, which no valid command has. */
    private int entryCount;

    private int sessionId;
    private long requestSequence;

    boolean isEmpty() {
        return entryCount == 0;
    }

    void addEntry(long entry) {
        if (!belongsToPendingCommand(entry)) {
            entryCount = 0;
            fields.clear();
            sessionId = EntryRecord.getSessionId(entry);
            requestSequence = EntryRecord.getRequestSequence(entry);
        }
        entryCount = Math.min(entryCount, Continuations.MAX_COUNT) + 1;
        int type = NativeMemory.getUnsignedByte(entry + OptionalFields.TYPE_OFFSET);
        if (OptionalFields.isKnownType(type)) {
            for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
                fields.setWord(
                        type,
                        wordIndex,
                        NativeMemory.getLong(entry + OptionalFields.WORDS_OFFSET + (long) wordIndex * Long.BYTES));
            }
        }
    }

    /** Call it for each other entry. Returns whether that has exactly its continuationCount valid ones, and otherwise clears fields. */
    boolean finishCommand(long entry) {
        boolean complete = completesCommand(entry);
        boolean valid = complete || (EntryRecord.getContinuationCount(entry) == 0 && !belongsToPendingCommand(entry));
        if (!complete) {
            fields.clear();
        }
        discardEntries();
        return valid;
    }

    /** Returns whether entries are pending, and are the valid continuations of entry. */
    boolean completesCommand(long entry) {
        // An unknown or a repeated type adds no bit.
        return belongsToPendingCommand(entry)
                && entryCount == EntryRecord.getContinuationCount(entry)
                && entryCount
                        == Integer.bitCount(
                                fields.getTypeMask() & PERMITTED_TYPE_MASKS[EntryRecord.getRawEntryType(entry)]);
    }

    /** Leaves fields unchanged. */
    void discardEntries() {
        entryCount = 0;
    }

    /** Returns 0 if no entry is pending. */
    long getStateHash() {
        if (isEmpty()) {
            return 0;
        }
        long hash = Hashes.appendValue(Hashes.appendValue(entryCount, sessionId), requestSequence);
        for (int mask = fields.getTypeMask(); mask != 0; mask &= mask - 1) {
            int type = OptionalFields.getFirstType(mask);
            for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
                hash = Hashes.appendValue(hash + type, fields.getWord(type, wordIndex));
            }
        }
        return hash;
    }

    void writeFields(ByteBuffer snapshot) {
        snapshot.putInt(entryCount);
        if (isEmpty()) {
            return;
        }
        snapshot.putInt(sessionId).putLong(requestSequence).putInt(fields.getTypeMask());
        for (int mask = fields.getTypeMask(); mask != 0; mask &= mask - 1) {
            for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
                snapshot.putLong(fields.getWord(OptionalFields.getFirstType(mask), wordIndex));
            }
        }
    }

    void readFields(ByteBuffer snapshot) {
        entryCount = snapshot.getInt();
        if (isEmpty()) {
            return;
        }
        sessionId = snapshot.getInt();
        requestSequence = snapshot.getLong();
        for (int mask = snapshot.getInt(); mask != 0; mask &= mask - 1) {
            for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
                fields.setWord(OptionalFields.getFirstType(mask), wordIndex, snapshot.getLong());
            }
        }
    }

    private boolean belongsToPendingCommand(long entry) {
        return entryCount > 0
                && EntryRecord.getSessionId(entry) == sessionId
                && EntryRecord.getRequestSequence(entry) == requestSequence;
    }
}
