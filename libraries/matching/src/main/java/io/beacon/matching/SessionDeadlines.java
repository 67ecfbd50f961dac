package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One record for each session that has asked for a grace period on the pair, and for each account that has used CANCEL_ALL_AFTER. */
final class SessionDeadlines extends RecordPool {
    private static final int KEY = 0;
    private static final int PADDING = 4;
    private static final int GENERATION = 8;
    private static final int PERIOD_MILLIS = 12;
    private static final int DEADLINE_NANOS = 16;
    private static final int RUNNING = 24;

    private final HashIndex recordsByKey;

    private final DeadlineHeap runningDeadlines = new DeadlineHeap(this);
    private long stateHash;

    /** The sum of all clock steps. A record stores its deadline less this value, so a step changes no record. */
    private long shiftNanos;

    /** Derived: the earliest running deadline, or Long.MAX_VALUE. */
    private long earliestNanos = Long.MAX_VALUE;

    SessionDeadlines(PageStore store, long hashSeed) {
        super(store, PageAllocator.LINE_LENGTH, PADDING);
        recordsByKey = new HashIndex(store, this, KEY, HashIndex.NO_LONG_KEY, hashSeed);
    }

    @Override
    int getMaxRecordsPerEntry() {
        return 1;
    }

    /** Returns 0 in the initial state. */
    long getStateHash() {
        return stateHash + shiftNanos * 0xC2B2AE3D27D4EB4FL;
    }

    long getShiftNanos() {
        return shiftNanos;
    }

    /** Adds stepNanos to every deadline. */
    void shiftDeadlines(long stepNanos) {
        shiftNanos += stepNanos;
        updateEarliest();
    }

    long getEarliestNanos() {
        return earliestNanos;
    }

    boolean hasDeadlineUpTo(long timestampNanos) {
        return earliestNanos <= timestampNanos && runningDeadlines.getFirstIndex() != NO_RECORD;
    }

    @Nullable
    SessionDeadline findDeadline(int key) {
        int index = findRecord(key);
        return index == NO_RECORD ? null : readRecord(index);
    }

    @Nullable
    SessionDeadline findEarliestRunning() {
        int index = runningDeadlines.getFirstIndex();
        return index == NO_RECORD ? null : readRecord(index);
    }

    /** Returns whether the record with index expires before the one with otherIndex. */
    boolean isEarlier(int index, int otherIndex) {
        long record = getAddress(index);
        long other = getAddress(otherIndex);
        long deadlineNanos = getDeadlineNanos(record);
        long otherNanos = getDeadlineNanos(other);
        return deadlineNanos == otherNanos ? getInt(record + KEY) < getInt(other + KEY) : deadlineNanos < otherNanos;
    }

    /** Replaces the previous deadline with the same key. */
    void storeDeadline(SessionDeadline deadline) {
        int index = findRecord(deadline.key());
        if (index == NO_RECORD) {
            index = allocateRecord();
            putInt(getWritableAddress(index) + KEY, deadline.key());
            recordsByKey.addRecord(recordsByKey.locateKey(deadline.key(), 0), index);
        } else {
            if (isRunning(index)) {
                runningDeadlines.removeRecord(index);
            }
            stateHash -= computeHash(getAddress(index));
        }
        long record = getWritableAddress(index);
        putInt(record + GENERATION, deadline.generation());
        putInt(record + PERIOD_MILLIS, deadline.periodMillis());
        putLong(record + DEADLINE_NANOS, deadline.deadlineNanos() - shiftNanos);
        putInt(record + RUNNING, deadline.running() ? 1 : 0);
        stateHash += computeHash(record);
        if (deadline.running()) {
            runningDeadlines.addRecord(index);
        }
        updateEarliest();
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(stateHash);
        super.writeFields(fields);
        recordsByKey.writeFields(fields);
    }

    @Override
    void readFields(ByteBuffer fields) {
        stateHash = fields.getLong();
        super.readFields(fields);
        recordsByKey.readFields(fields);
    }

    @Override
    void onPageLoaded(int pageNumber) {
        for (int line = 1; line < PageAllocator.LINES_PER_PAGE; line++) {
            int index = pageNumber * PageAllocator.LINES_PER_PAGE + line;
            if (isRunning(index)) {
                runningDeadlines.addRecord(index);
            }
        }
        updateEarliest();
    }

    @Override
    void clearDerivedBytes(long pageCopy) {
        DeadlineHeap.clearPage(pageCopy);
    }

    private void updateEarliest() {
        int index = runningDeadlines.getFirstIndex();
        earliestNanos = index == NO_RECORD ? Long.MAX_VALUE : getDeadlineNanos(getAddress(index));
    }

    private long getDeadlineNanos(long record) {
        return getLong(record + DEADLINE_NANOS) + shiftNanos;
    }

    private boolean isRunning(int index) {
        return getInt(getAddress(index) + RUNNING) != 0;
    }

    private int findRecord(int key) {
        return recordsByKey.findRecord(recordsByKey.locateKey(key, 0), key, 0);
    }

    private SessionDeadline readRecord(int index) {
        long record = getAddress(index);
        return new SessionDeadline(
                getInt(record + KEY),
                getInt(record + GENERATION),
                getInt(record + PERIOD_MILLIS),
                getDeadlineNanos(record),
                isRunning(index));
    }

    private static long computeHash(long record) {
        long hash = 0;
        for (int offset = 0; offset <= RUNNING; offset += Long.BYTES) {
            hash = Hashes.appendValue(hash, getLong(record + offset));
        }
        return hash;
    }
}
