package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import io.beacon.protocol.PairBitmaps;
import java.nio.ByteBuffer;

/** The pairs that each session of the registry has used. A record is one block of {@link PairBitmaps}, in its session's list. */
final class SessionPairSets extends RecordPool {
    private static final int RECORD_LENGTH = 64;
    private static final int BITMAP = 0;
    private static final int BLOCK_INDEX = 32;
    private static final int NEXT_RECORD = 40;

    private final SessionExtensions extensions;
    private long stateHash;

    SessionPairSets(PageStore store, SessionExtensions extensions) {
        super(store, RECORD_LENGTH, NO_PADDING);
        this.extensions = extensions;
    }

    /** Returns 0 while there is no record. */
    long getStateHash() {
        return stateHash;
    }

    /** Returns the index of the session's newest record, or NO_RECORD. */
    int getFirstRecord(int sessionIndex) {
        return extensions.getField(sessionIndex, SessionExtensions.FIRST_PAIR_RECORD);
    }

    int getNextRecord(int index) {
        return getInt(getAddress(index) + NEXT_RECORD);
    }

    int countRecords(int sessionIndex) {
        int recordCount = 0;
        for (int index = getFirstRecord(sessionIndex); index != NO_RECORD; index = getNextRecord(index)) {
            recordCount++;
        }
        return recordCount;
    }

    long getBlockIndex(int index) {
        return getLong(getAddress(index) + BLOCK_INDEX);
    }

    long getBitmapAddress(int index) {
        return getAddress(index) + BITMAP;
    }

    void addPairs(int sessionIndex, long blockIndex, long bitmapAddress) {
        int index = findOrAddRecord(sessionIndex, blockIndex);
        long record = getWritableAddress(index);
        for (int offset = 0; offset < PairBitmaps.WORD_COUNT * Long.BYTES; offset += Long.BYTES) {
            long previousWord = getLong(record + BITMAP + offset);
            long word = previousWord | getLong(bitmapAddress + offset);
            long seed = Hashes.appendValue(index, offset);
            stateHash += Hashes.appendValue(seed, word) - Hashes.appendValue(seed, previousWord);
            putLong(record + BITMAP + offset, word);
        }
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(stateHash);
        super.writeFields(fields);
    }

    @Override
    void readFields(ByteBuffer fields) {
        stateHash = fields.getLong();
        super.readFields(fields);
    }

    private int findOrAddRecord(int sessionIndex, long blockIndex) {
        for (int index = getFirstRecord(sessionIndex); index != NO_RECORD; index = getNextRecord(index)) {
            if (getBlockIndex(index) == blockIndex) {
                return index;
            }
        }
        int index = allocateRecord();
        long record = getWritableAddress(index);
        putLong(record + BLOCK_INDEX, blockIndex);
        putInt(record + NEXT_RECORD, getFirstRecord(sessionIndex));
        extensions.setField(sessionIndex, SessionExtensions.FIRST_PAIR_RECORD, index);
        stateHash += Hashes.appendValue(Hashes.appendValue(index, sessionIndex), blockIndex);
        return index;
    }
}
