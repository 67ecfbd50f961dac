package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.RequestSequences;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The sessions and accounts that a pair has seen. A session is one 64-byte record and is never removed, so index order
 * is the order of first entries. An account's fields are in the record of its first session, which saves a cache miss
 * for an account with one session. A parameter named session is the address of a record, which the caller of a
 * setter has made writable.
 */
final class SessionTable extends RecordPool {
    static final int ACCOUNT_FIRST_ORDER = 52;
    static final int ACCOUNT_LAST_ORDER = 56;
    static final int ACCOUNT_ORDER_COUNT = 60;

    private static final int RECORD_LENGTH = 64;
    private static final int REQUEST_SEQUENCE = 0;
    private static final int CHAIN_END = 8;
    private static final int LOGIN_NONCE = 16;

    /** Only without FLAG_HAS_NONCE. It is not in the state hash. */
    private static final int CHAIN_END_TIMESTAMP = LOGIN_NONCE;

    /** An odd hash of the constant fields. The state hash is the sum of weight times a linear form of the others. */
    private static final int HASH_WEIGHT = 24;

    private static final int SESSION_ID = 32;
    private static final int ACCOUNT_ID = 36;
    private static final int GATEWAY_ID = 40;
    private static final int FLAGS = 44;
    private static final int ACCOUNT_INDEX = 48;

    /** A byte of FLAGS that has no flag. */
    private static final int PADDING = FLAGS + 2;

    private static final int FLAG_CANCEL_ON_DISCONNECT = 1;
    private static final int FLAG_HAS_NONCE = 2;
    private static final int FLAG_REVOKED = 4;
    private static final int FLAG_DISABLED = 8;
    private static final int FLAG_INSTANCE_KNOWN = 16;
    /** FLAGS has the restore count of the session's logins in the 7 bits from this one. */
    private static final int RESTORE_COUNT_SHIFT = 24;
    /** The account's. It is not in the state hash. */
    private static final int FLAG_LISTING_PARITY = Integer.MIN_VALUE;

    private static final long REQUEST_SEQUENCE_FACTOR = 0xC2B2AE3D27D4EB4FL;
    private static final long CHAIN_END_FACTOR = 0x165667B19E3779F9L;
    private static final long LOGIN_NONCE_FACTOR = 0x85EBCA77C2B2AE63L;
    private static final long LOGIN_SEQUENCE_FACTOR = 0x9FB21C651E98DF25L;
    private static final long HISTORY_ID_FACTOR = 0xD6E8FEB86659FD93L;
    private static final long GATEWAY_ID_FACTOR = 0x27D4EB2F165667C5L;
    private static final long FLAGS_FACTOR = 0xFF51AFD7ED558CCDL;

    private static final int MIN_CACHE_LENGTH = 16;
    private static final int MAX_CACHE_LENGTH = 1 << 16;

    final SessionExtensions extensions;
    private final HashIndex sessionsById;
    private final HashIndex accountsById;
    /** The indexes of the sessions with cancel-on-disconnect, by gatewayId. Derived from the records. */
    private final Int2ObjectHashMap<IntHashSet> flaggedSessions = new Int2ObjectHashMap<>();

    /** The keys of flaggedSessions, or null after they have changed. */
    private int @Nullable [] flaggedGatewayIds;

    private long stateHash;
    /** A direct-mapped cache of sessionsById. The record tells whether an index is that of the requested session. */
    private int[] cache = new int[MIN_CACHE_LENGTH];

    SessionTable(PageStore store, long hashSeed) {
        super(store, RECORD_LENGTH, PADDING);
        extensions = new SessionExtensions(store, this);
        sessionsById = new HashIndex(store, this, SESSION_ID, HashIndex.NO_LONG_KEY, hashSeed);
        accountsById = new HashIndex(store, this, ACCOUNT_ID, HashIndex.NO_LONG_KEY, hashSeed);
    }

    @Override
    int getMaxRecordsPerEntry() {
        return 1;
    }

    long getStateHash() {
        return stateHash;
    }

    /** Includes the extensions and the indexes. */
    long getSizeBytes() {
        return getPageBytes() + extensions.getPageBytes() + sessionsById.getPageBytes() + accountsById.getPageBytes();
    }

    /** Returns the index of the session if it is cached, and otherwise that of another session or NO_RECORD. */
    int findCachedSession(int sessionId) {
        return cache[sessionId & (cache.length - 1)];
    }

    /** Returns the index of the session. accountId applies only if the session is new. */
    int findOrAddSession(int sessionId, int accountId) {
        int index = findCachedSession(sessionId);
        return index != NO_RECORD && getSessionId(getAddress(index)) == sessionId
                ? index
                : searchIndexOutOfLine(sessionId, accountId);
    }

    /** Returns the index of the record with the account's fields, or NO_RECORD. */
    int findAccount(int accountId) {
        return accountsById.findRecord(accountsById.locateKey(accountId, 0), accountId, 0);
    }

    /** Returns the address of the record with the fields of the session's account. */
    long getAccount(long session) {
        return getAddress(getAccountIndex(session));
    }

    /** The same, and faster for the first session of an account. session is the address of index. */
    long getAccount(int index, long session) {
        return getAccountIndex(session) == index ? session : getAccount(session);
    }

    /** Includes cancelled orders with a pending report. */
    boolean hasAccountOrders(long session) {
        return getInt(getAccount(session) + ACCOUNT_ORDER_COUNT) > 0;
    }

    static int getAccountIndex(long session) {
        return getInt(session + ACCOUNT_INDEX);
    }

    /** Returns 0 or Integer.MIN_VALUE. */
    static int getListingParity(long account) {
        return getInt(account + FLAGS) & FLAG_LISTING_PARITY;
    }

    static void toggleListingParity(long account) {
        putInt(account + FLAGS, getInt(account + FLAGS) ^ FLAG_LISTING_PARITY);
    }

    static int getSessionId(long session) {
        return getInt(session + SESSION_ID);
    }

    static int getAccountId(long session) {
        return getInt(session + ACCOUNT_ID);
    }

    static int getGatewayId(long session) {
        return getInt(session + GATEWAY_ID);
    }

    static long getRequestSequence(long session) {
        return getLong(session + REQUEST_SEQUENCE);
    }

    static long getChainEnd(long session) {
        return getLong(session + CHAIN_END);
    }

    /** Returns 0 for an empty chain, and for a session that has had a login. */
    static long getChainEndTimestampNanos(long session) {
        return hasNonce(session) ? 0 : getLong(session + CHAIN_END_TIMESTAMP);
    }

    static boolean hasCancelOnDisconnect(long session) {
        return (getInt(session + FLAGS) & FLAG_CANCEL_ON_DISCONNECT) != 0;
    }

    static boolean hasLoginNonce(long session, long nonce) {
        return hasNonce(session) && getLastNonce(session) == nonce;
    }

    private static boolean hasNonce(long session) {
        return (getInt(session + FLAGS) & FLAG_HAS_NONCE) != 0;
    }

    static long getLastNonce(long session) {
        return hasNonce(session) ? getLong(session + LOGIN_NONCE) : 0;
    }

    /** Returns false if the last login's gateway was older than 0.3.0, and so ignored the client's instanceId. */
    static boolean isInstanceKnown(long session) {
        return (getInt(session + FLAGS) & FLAG_INSTANCE_KNOWN) != 0;
    }

    /** Negative nonces are ordered, and all others are not. */
    static boolean hasLaterLogin(long session, long nonce) {
        long lastNonce = getLastNonce(session);
        return lastNonce < 0 && nonce < lastNonce;
    }

    static boolean isRevoked(long session) {
        return (getInt(session + FLAGS) & FLAG_REVOKED) != 0;
    }

    static boolean isDisabled(long session) {
        return (getInt(session + FLAGS) & FLAG_DISABLED) != 0;
    }

    /**
     * Admits a command that changes only the requestSequence of session, which may be any record. Returns false, with no
     * effect, for any other command.
     */
    boolean tryAdmitRoutineCommand(long entry, int index, long session) {
        long difference = (getLong(session + SESSION_ID) ^ EntryRecord.getSessionAndAccountIds(entry))
                | (getGatewayId(session) ^ EntryRecord.getGatewayId(entry))
                | ((getInt(session + FLAGS) & FLAG_CANCEL_ON_DISCONNECT) ^ EntryRecord.getRawCancelOnDisconnect(entry))
                | (getInt(session + FLAGS) & (FLAG_REVOKED | FLAG_DISABLED));
        if (difference != 0 || EntryRecord.getRequestSequence(entry) <= getRequestSequence(session)) {
            return false;
        }
        prepareLineWrite(index);
        setRequestSequence(session, EntryRecord.getRequestSequence(entry));
        return true;
    }

    void setRevoked(long session) {
        replaceInt(session, FLAGS, FLAGS_FACTOR, getInt(session + FLAGS) | FLAG_REVOKED);
    }

    void setDisabled(long session, boolean disabled) {
        int otherFlags = getInt(session + FLAGS) & ~FLAG_DISABLED;
        replaceInt(session, FLAGS, FLAGS_FACTOR, otherFlags | (disabled ? FLAG_DISABLED : 0));
    }

    void setRequestSequence(long session, long requestSequence) {
        replaceLong(session, REQUEST_SEQUENCE, REQUEST_SEQUENCE_FACTOR, requestSequence);
    }

    /** Returns the previous end of the chain. */
    long extendChain(long session, long outcomeSequence, long timestampNanos) {
        if (!hasNonce(session)) {
            putLong(session + CHAIN_END_TIMESTAMP, timestampNanos);
        }
        return replaceLong(session, CHAIN_END, CHAIN_END_FACTOR, outcomeSequence);
    }

    void setLoginNonce(long session, long nonce, boolean instanceKnown) {
        putLong(session + LOGIN_NONCE, getLastNonce(session)); // Removes a timestamp, which the hash lacks.
        replaceLong(session, LOGIN_NONCE, LOGIN_NONCE_FACTOR, nonce);
        int otherFlags = (getInt(session + FLAGS) & ~FLAG_INSTANCE_KNOWN) | FLAG_HAS_NONCE;
        replaceInt(session, FLAGS, FLAGS_FACTOR, otherFlags | (instanceKnown ? FLAG_INSTANCE_KNOWN : 0));
    }

    long getLoginSequence(int index) {
        return getLong(extensions.getAddress(index) + SessionExtensions.LOGIN_SEQUENCE);
    }

    void setLoginSequence(int index, long outcomeSequence) {
        stateHash += getLong(getAddress(index) + HASH_WEIGHT)
                * LOGIN_SEQUENCE_FACTOR
                * (outcomeSequence - getLoginSequence(index));
        putLong(extensions.getWritableAddress(index) + SessionExtensions.LOGIN_SEQUENCE, outcomeSequence);
    }

    /** Raises the session's restore count to at least restoreCount, and returns the increase. */
    int raiseRestoreCount(long session, int restoreCount) {
        int flags = getInt(session + FLAGS);
        int increase =
                Math.max(0, restoreCount - ((flags >>> RESTORE_COUNT_SHIFT) & RequestSequences.MAX_RESTORE_COUNT));
        replaceInt(session, FLAGS, FLAGS_FACTOR, flags + (increase << RESTORE_COUNT_SHIFT));
        return increase;
    }

    int getHistoryId(int index) {
        return extensions.getField(index, SessionExtensions.HISTORY_ID);
    }

    void setHistoryId(int index, int historyId) {
        stateHash +=
                getLong(getAddress(index) + HASH_WEIGHT) * HISTORY_ID_FACTOR * ((long) historyId - getHistoryId(index));
        extensions.setField(index, SessionExtensions.HISTORY_ID, historyId);
    }

    void setConnection(long session, int gatewayId, boolean cancelOnDisconnect) {
        if (getGatewayId(session) != gatewayId || hasCancelOnDisconnect(session) != cancelOnDisconnect) {
            changeConnection(session, gatewayId, cancelOnDisconnect);
        }
    }

    /** Returns the indexes of the gateway's sessions with cancel-on-disconnect, in ascending order. */
    int[] listCancelOnDisconnectSessions(int gatewayId) {
        IntHashSet indexes = flaggedSessions.get(gatewayId);
        return indexes == null
                ? new int[0]
                : indexes.stream().mapToInt(Integer::intValue).sorted().toArray();
    }

    int[] getCancelOnDisconnectGatewayIds() {
        if (flaggedGatewayIds == null) {
            flaggedGatewayIds = flaggedSessions.keySet().stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
        }
        return flaggedGatewayIds;
    }

    /** Implements {@link PairState#visitSessions}; a cursor is a record index. */
    int visitSessions(int cursor, int maxSessionCount, SessionVisitor visitor) {
        int endCursor = (int) Math.min(getEndIndex(), (long) cursor + maxSessionCount);
        for (int index = cursor; index < endCursor; index++) {
            if (!isPageHeader(index)) {
                long session = getAddress(index);
                visitor.visitSession(
                        getSessionId(session), getAccountId(session), isDisabled(session), isRevoked(session));
            }
        }
        return endCursor;
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(stateHash);
        super.writeFields(fields);
        sessionsById.writeFields(fields);
        accountsById.writeFields(fields);
    }

    @Override
    void readFields(ByteBuffer fields) {
        stateHash = fields.getLong();
        super.readFields(fields);
        sessionsById.readFields(fields);
        accountsById.readFields(fields);
    }

    /** Does what findOrAddSession does for a session that is not cached. */
    private int searchIndexOutOfLine(int sessionId, int accountId) {
        if (cache.length < Math.min(2L * getEndIndex(), MAX_CACHE_LENGTH)) {
            cache = store.growCache(cache);
        }
        int index = sessionsById.findRecord(sessionsById.locateKey(sessionId, 0), sessionId, 0);
        if (index == NO_RECORD) {
            index = addSession(sessionId, accountId);
        }
        cache[sessionId & (cache.length - 1)] = index;
        return index;
    }

    private int addSession(int sessionId, int accountId) {
        int index = allocateRecord();
        if (extensions.getPageCount() < getPageCount()) {
            extensions.addPageOutOfLine();
        }
        long session = getWritableAddress(index);
        long weight = Hashes.appendValue(Hashes.appendValue(index, sessionId), accountId) | 1;
        stateHash += weight;
        putLong(session + HASH_WEIGHT, weight);
        putInt(session + SESSION_ID, sessionId);
        putInt(session + ACCOUNT_ID, accountId);
        sessionsById.addRecord(sessionsById.locateKey(sessionId, 0), index);
        int accountIndex = findAccount(accountId);
        if (accountIndex == NO_RECORD) {
            accountIndex = index;
            accountsById.addRecord(accountsById.locateKey(accountId, 0), index);
        }
        putInt(session + ACCOUNT_INDEX, accountIndex);
        return index;
    }

    private void changeConnection(long session, int gatewayId, boolean cancelOnDisconnect) {
        if (hasCancelOnDisconnect(session)) {
            IntHashSet indexes = Objects.requireNonNull(flaggedSessions.get(getGatewayId(session)));
            indexes.remove(findIndex(session));
            if (indexes.isEmpty()) {
                flaggedSessions.remove(getGatewayId(session));
                flaggedGatewayIds = null;
            }
        }
        int otherFlags = getInt(session + FLAGS) & ~FLAG_CANCEL_ON_DISCONNECT;
        replaceInt(session, FLAGS, FLAGS_FACTOR, otherFlags | (cancelOnDisconnect ? FLAG_CANCEL_ON_DISCONNECT : 0));
        replaceInt(session, GATEWAY_ID, GATEWAY_ID_FACTOR, gatewayId);
        registerFlaggedSession(session);
    }

    private void registerFlaggedSession(long session) {
        if (hasCancelOnDisconnect(session)) {
            IntHashSet indexes =
                    flaggedSessions.computeIfAbsent(getGatewayId(session), (int gatewayId) -> new IntHashSet());
            if (indexes.isEmpty()) {
                flaggedGatewayIds = null;
            }
            indexes.add(findIndex(session));
        }
    }

    private long replaceLong(long session, int fieldOffset, long factor, long value) {
        long previous = getLong(session + fieldOffset);
        stateHash += getLong(session + HASH_WEIGHT) * factor * (value - previous);
        putLong(session + fieldOffset, value);
        return previous;
    }

    private void replaceInt(long session, int fieldOffset, long factor, int value) {
        stateHash += getLong(session + HASH_WEIGHT) * factor * ((long) value - getInt(session + fieldOffset));
        putInt(session + fieldOffset, value);
    }

    @Override
    void onPageLoaded(int pageNumber) {
        for (int line = 1; line < PageAllocator.LINES_PER_PAGE; line++) {
            registerFlaggedSession(getAddress(pageNumber * PageAllocator.LINES_PER_PAGE + line));
        }
    }
}
