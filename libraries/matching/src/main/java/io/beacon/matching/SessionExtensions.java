package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.RecordPool.NO_RECORD;

/**
 * The rarely used fields of each session and account, in one line with the index that it has in {@link SessionTable}.
 * A cancellation is the entrySequence of the latest one, above one byte each with its entryType and its reason.
 */
final class SessionExtensions extends PageTable {
    static final int SESSION_CANCELLATION = 0;
    /** The first and the last order that the account's scan has yet to visit. The first is NO_RECORD if there is none. */
    static final int SCAN_FIRST_ORDER = 24;

    static final int SCAN_LAST_ORDER = 28;
    static final int SCAN_REPEAT_FLAG = 32;
    static final int SCAN_QUEUED_FLAG = 36;
    static final int NEXT_QUEUED_ACCOUNT = 40;
    static final int LISTING_SESSION = 44;

    /** The outcome sequence of the last successful SESSION_LOGIN that had a connection position, or 0. */
    static final int LOGIN_SEQUENCE = 48;

    /** The head of the session's list in {@link SessionPairSets}. */
    static final int FIRST_PAIR_RECORD = 56;

    /** The history of the cluster in which that list is complete, or 0. */
    static final int HISTORY_ID = 60;

    private static final int SIDE_CANCELLATIONS = 8;

    private final RecordPool sessions;

    SessionExtensions(PageStore store, RecordPool sessions) {
        super(store, NO_PADDING);
        this.sessions = sessions;
    }

    @Override
    int getRequiredLineCount() {
        return sessions.getRequiredLineCount();
    }

    static int getCancellationOffset(int side) {
        return SIDE_CANCELLATIONS + (side - EntryRecord.BUY) * Long.BYTES;
    }

    int getField(int index, int offset) {
        return getInt(getAddress(index) + offset);
    }

    void setField(int index, int offset, int value) {
        putInt(getWritableAddress(index) + offset, value);
    }

    /** Excludes the order with index, which is between previous and next in its account, from the account's scan. */
    void excludeFromScan(int accountIndex, int index, int previous, int next) {
        boolean isLast = getField(accountIndex, SCAN_LAST_ORDER) == index;
        if (getField(accountIndex, SCAN_FIRST_ORDER) == index) {
            setField(accountIndex, SCAN_FIRST_ORDER, isLast ? NO_RECORD : next);
        } else if (isLast) {
            setField(accountIndex, SCAN_LAST_ORDER, previous);
        }
    }
}
