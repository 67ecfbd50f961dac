package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.TreeSet;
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

    /** Derived from the records. */
    private final TreeSet<SessionDeadline> runningDeadlines = new TreeSet<>(
            Comparator.comparingLong(SessionDeadline::deadlineNanos).thenComparingInt(SessionDeadline::key));

    private long stateHash;

    /** No grace period has started later, on the clock that has set its deadline. It is not part of the pair's state. */
    private long maxGraceStartNanos;

    SessionDeadlines(PageStore store, long hashSeed) {
        super(store, PageAllocator.LINE_LENGTH, PADDING);
        recordsByKey = new HashIndex(store, this, KEY, HashIndex.NO_LONG_KEY, hashSeed);
    }

    @Override
    int getMaxRecordsPerEntry() {
        return 1;
    }

    /** Returns 0 while there is no record. */
    long getStateHash() {
        return stateHash;
    }

    @Nullable
    SessionDeadline findDeadline(int key) {
        int index = findRecord(key);
        return index == NO_RECORD ? null : readRecord(index);
    }

    @Nullable
    SessionDeadline findEarliestRunning() {
        return runningDeadlines.isEmpty() ? null : runningDeadlines.first();
    }

    /**
     * Returns the earliest running deadline, with a start that has passed. A failed login can store a shorter period with a running
     * deadline, and an owner would take the resulting start in the future for a predecessor's faster clock.
     */
    @Nullable
    SessionDeadline findNextTimeout() {
        SessionDeadline deadline = findEarliestRunning();
        return deadline == null || deadline.isForAccount() ? deadline : deadline.withMaxStartNanos(maxGraceStartNanos);
    }

    /** Call it with the timestamp of each entry that starts or resumes a grace period, and of a loaded snapshot's last entry. */
    void recordGraceStart(long timestampNanos) {
        maxGraceStartNanos = Math.max(maxGraceStartNanos, timestampNanos);
    }

    /** Replaces the previous deadline with the same key. */
    void storeDeadline(SessionDeadline deadline) {
        int index = findRecord(deadline.key());
        if (index == NO_RECORD) {
            index = allocateRecord();
            putInt(getWritableAddress(index) + KEY, deadline.key());
            recordsByKey.addRecord(recordsByKey.locateKey(deadline.key(), 0), index);
        } else {
            SessionDeadline previous = readRecord(index);
            runningDeadlines.remove(previous);
            stateHash -= computeHash(getAddress(index));
        }
        long record = getWritableAddress(index);
        putInt(record + GENERATION, deadline.generation());
        putInt(record + PERIOD_MILLIS, deadline.periodMillis());
        putLong(record + DEADLINE_NANOS, deadline.deadlineNanos());
        putInt(record + RUNNING, deadline.running() ? 1 : 0);
        stateHash += computeHash(record);
        if (deadline.running()) {
            runningDeadlines.add(deadline);
        }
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
            SessionDeadline deadline = readRecord(pageNumber * PageAllocator.LINES_PER_PAGE + line);
            if (deadline.running()) {
                runningDeadlines.add(deadline);
            }
        }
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
                getLong(record + DEADLINE_NANOS),
                getInt(record + RUNNING) != 0);
    }

    private static long computeHash(long record) {
        long hash = 0;
        for (int offset = 0; offset <= RUNNING; offset += Long.BYTES) {
            hash = Hashes.appendValue(hash, getLong(record + offset));
        }
        return hash;
    }
}
