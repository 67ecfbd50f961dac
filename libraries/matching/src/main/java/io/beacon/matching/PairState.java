package io.beacon.matching;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.TradingStatus;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state of one pair, which is a function of the journal entries applied to it under docs/matching-rules.md. It does
 * no I/O and reads no clock. Not thread safe; only {@link Snapshot#encodeChunk} may run on another thread.
 */
public final class PairState implements AutoCloseable {
    /** A copy of the current group of entries, if the caller passes a buffer on the heap. */
    private static final ThreadLocal<UnsafeBuffer> ENTRY_GROUP = ThreadLocal.withInitial(
            () -> new UnsafeBuffer(ByteBuffer.allocateDirect(EntryPrefetcher.GROUP_SIZE * ENTRY_LENGTH)));

    private final int pairId;
    private final PageStore store;
    private final PairControls controls = new PairControls();
    private final SessionTable sessions;
    private final SessionPairSets pairSets;
    private final OrderBook book;
    private final OutcomeWriter outcomeWriter;
    private final AccountScans scans;
    private final FundsLedger funds;
    private final Uncross uncross;
    private final SessionDeadlines deadlines;
    private final OrderFieldTable orderFields;
    private final PendingContinuations continuations = new PendingContinuations();
    private final EntryProcessor processor;

    public PairState(int pairId, PageAllocator allocator) {
        this.pairId = pairId;
        long hashSeed = Hashes.appendValue(allocator.getHashSeed(), pairId);
        store = new PageStore(allocator);
        sessions = new SessionTable(store, hashSeed);
        book = new OrderBook(store, sessions, hashSeed);
        pairSets = new SessionPairSets(store, sessions.extensions);
        funds = new FundsLedger(store, controls, book, hashSeed);
        deadlines = new SessionDeadlines(store, hashSeed);
        orderFields = new OrderFieldTable(store, hashSeed);
        book.setFieldTable(orderFields);
        outcomeWriter = new OutcomeWriter(sessions, orderFields, continuations.fields);
        scans = new AccountScans(controls, book, sessions, outcomeWriter);
        uncross = new Uncross(controls, book, scans, outcomeWriter);
        processor = new EntryProcessor(
                pairId,
                store,
                controls,
                sessions,
                pairSets,
                deadlines,
                book,
                scans,
                funds,
                uncross,
                continuations,
                outcomeWriter);
    }

    /**
     * Applies the entries from getAppliedSequence() + 1 on, which are at offset, and appends their outcomes.
     *
     * @param workBudget the most entries, orders and sessions to visit; each appends at most two outcomes, or five with optional fields
     * @param outcomes a queue whose next sequence is getOutcomeSequence() + 1
     * @return the number of entries completed; the next call starts with the first incomplete entry, which resumes
     * @throws IllegalStateException at a PAIR_CONFIGURATION with an unsupported rulesVersion, which is not applied
     */
    public int applyEntries(DirectBuffer entries, int offset, int entryCount, int workBudget, RecordQueue outcomes) {
        requireOpen();
        outcomeWriter.attachQueue(outcomes);
        store.unfreezeEncodedPages();
        try {
            // This keeps the outcomes of a call, and its duration, about the same as without optional fields.
            int stepCount = orderFields.getEndIndex() == 0 ? workBudget : workBudget - workBudget / 2;
            return applyGroups(entries, offset, entryCount, stepCount);
        } finally {
            outcomeWriter.detachQueue();
            // The garbage collector must not free off-heap memory while its addresses are in use.
            Reference.reachabilityFence(this);
            Reference.reachabilityFence(entries);
        }
    }

    private int applyGroups(DirectBuffer entries, int offset, int entryCount, int workBudget) {
        int remainingBudget = workBudget;
        int completedCount = 0;
        if (entryCount > 0 && processor.isActive()) {
            remainingBudget = processor.resumeEntry(remainingBudget);
            completedCount = processor.isActive() ? 0 : 1;
        }
        while (completedCount < entryCount && remainingBudget > 0) {
            int groupSize =
                    Math.min(EntryPrefetcher.GROUP_SIZE, Math.min(entryCount - completedCount, remainingBudget));
            long firstEntry = findGroupAddress(entries, offset + completedCount * ENTRY_LENGTH, groupSize);
            long previousSequence = getAppliedSequence();
            remainingBudget = processor.applyEntries(firstEntry, groupSize, remainingBudget);
            completedCount += (int) (getAppliedSequence() - previousSequence);
        }
        return completedCount;
    }

    public int getPairId() {
        return pairId;
    }

    public boolean isBetweenEntries() {
        return !processor.isActive();
    }

    /** Returns the sequence of the last completed entry. */
    public long getAppliedSequence() {
        return outcomeWriter.getEntrySequence() - (isBetweenEntries() ? 0 : 1);
    }

    /** Returns the last entry that was started, which may be incomplete. */
    public EntryMark getLastEntryMark() {
        return new EntryMark(outcomeWriter.getEntrySequence(), outcomeWriter.getTimestampNanos());
    }

    /** Covers every outcome so far, and changes with later ones. */
    public TimestampBounds getTimestampBounds() {
        return outcomeWriter.timestampBounds;
    }

    public HistoryBounds getHistoryBounds() {
        return controls.historyBounds;
    }

    /** Returns the sequence of the last outcome, which may belong to an incomplete entry. */
    public long getOutcomeSequence() {
        return outcomeWriter.getOutcomeSequence();
    }

    /** Returns, in constant time, a hash that is independent of memory layout. Compare it only between entries. */
    public long getStateHash() {
        long hash = Hashes.appendValue(getAppliedSequence(), getOutcomeSequence());
        hash = Hashes.appendValue(hash, controls.getStateHash());
        hash = Hashes.appendValue(hash, sessions.getStateHash() + pairSets.getStateHash() + deadlines.getStateHash());
        hash = Hashes.appendValue(hash, scans.getStateHash());
        hash += orderFields.getStateHash() + continuations.getStateHash();
        return Hashes.appendValue(hash, book.getStateHash() + funds.getStateHash() + uncross.getStateHash());
    }

    /** Returns whether the owner must append CONTINUE_SCANS. */
    public boolean hasQueuedScans() {
        return scans.hasQueuedWork();
    }

    /** Returns whether the owner must append UNCROSS. */
    public boolean isUncrossing() {
        return controls.isUncrossing();
    }

    /** Returns when the owner must append UNCROSS to end the auction, or 0. */
    public long getAuctionEndNanos() {
        return controls.getAuctionEndNanos();
    }

    /** Returns the price of an uncross of the book that auction has been given. Its volume must be positive. */
    public long selectAuctionPrice(AuctionPrice auction) {
        return controls.selectAuctionPrice(auction);
    }

    /** Includes the cancelled orders whose reports are pending. */
    public long getRestingOrderCount() {
        return book.getOrderCount();
    }

    /** Returns the allocated bytes that new orders can reuse, or Long.MAX_VALUE if at most half of the records are in use. */
    public long getUnusedOrderBytes() {
        return book.getUnusedBytes();
    }

    /** Returns the same for the pools that only some new orders need: the two of the price levels, and that of the optional fields. */
    public long getUnusedLevelBytes() {
        return book.getUnusedLevelBytes();
    }

    /** Returns the size of the pages of those pools. */
    public long getLevelPageBytes() {
        return book.getLevelPageBytes();
    }

    /** Returns the smallest number of unused records among the pools that a new order may need. */
    public long getReusableRecordCount() {
        return book.getReusableRecordCount();
    }

    /** Returns the size of the pages with the sessions. */
    public long getSessionBytes() {
        return sessions.getSizeBytes();
    }

    /** Returns the size of the pages with the accounts' allowances. */
    public long getAllowanceBytes() {
        return funds.allowances.getSizeBytes();
    }

    /** Returns the size of the pages with the issuers' last transfers. */
    public long getTransferBytes() {
        return funds.transfers.getSizeBytes();
    }

    /** Returns the size of the state's pages. Freed records are reused, so it follows the largest size of the book. */
    public long getSizeBytes() {
        return store.getSizeBytes();
    }

    /** Returns the rulesVersion of the last applied PAIR_CONFIGURATION, or 0. */
    public int getRulesVersion() {
        return controls.getRulesVersion();
    }

    /** Returns the revision of the last applied TRADING_RULES, or 0. */
    public int getRulesRevision() {
        return controls.getRulesRevision();
    }

    /** Returns the revision of the last applied TRADING_STATUS, or 0. */
    public long getStatusRevision() {
        return controls.getStatusRevision();
    }

    /** Returns the revision of the last applied ACCESS_REVISION, or 0. */
    public long getAccessRevision() {
        return controls.getAccessRevision();
    }

    public boolean hasFundsCheck() {
        return funds.isEnabled();
    }

    /** Returns whether the pair waits for RECONCILE_FUNDS. */
    public boolean isUnreconciled() {
        return controls.isUnreconciled();
    }

    public TradingStatus getTradingStatus() {
        return controls.getTradingStatus();
    }

    /** Returns the epoch of the last applied EPOCH_START, or 0. */
    public long getEpoch() {
        return controls.getEpoch();
    }

    /** Returns the partition of the last applied EPOCH_START, or 0. */
    public int getOwnerPartitionId() {
        return controls.getOwnerPartitionId();
    }

    /** Returns the earliest running deadline, or null. */
    public @Nullable SessionDeadline findNextSessionDeadline() {
        return deadlines.findEarliestRunning();
    }

    /** Returns each gatewayId that has a session with cancel-on-disconnect, once. Nobody may modify the array, so any thread can read it. */
    public int[] getCancelOnDisconnectGatewayIds() {
        return sessions.getCancelOnDisconnectGatewayIds();
    }

    /**
     * Visits up to maxSessionCount sessions from cursor on. The first cursor is 0.
     * Returns the next cursor, which also precedes all sessions added later.
     */
    public int visitSessions(int cursor, int maxSessionCount, SessionVisitor visitor) {
        requireOpen();
        return sessions.visitSessions(cursor, maxSessionCount, visitor);
    }

    /** Captures the state in constant time. It must be between entries and have no open snapshot. */
    public Snapshot freeze() {
        requireOpen();
        if (!isBetweenEntries() || hasOpenSnapshot()) {
            throw new IllegalStateException("cannot freeze: pairId=" + pairId + ", isBetweenEntries="
                    + isBetweenEntries() + ", hasOpenSnapshot=" + hasOpenSnapshot());
        }
        return new Snapshot(this);
    }

    public boolean hasOpenSnapshot() {
        return store.hasOpenSnapshot();
    }

    /** Returns whether a change may need copy-on-write. That ends when the open snapshot has copied its pages. */
    public boolean hasFrozenPages() {
        return store.hasFrozenPages();
    }

    /** Returns the pages to the allocator. An open snapshot stays valid, and returns them when it is closed. */
    @Override
    public void close() {
        store.close();
    }

    OrderBook getBook() {
        requireOpen();
        return book;
    }

    AccountScans getScans() {
        return scans;
    }

    Uncross getUncross() {
        return uncross;
    }

    EntryProcessor getProcessor() {
        return processor;
    }

    PageStore getStore() {
        return store;
    }

    /** Returns the oldest version that holds all of the state. */
    SnapshotVersion getSnapshotVersion() {
        if (getRulesVersion() >= Continuations.FIRST_RULES_VERSION || orderFields.getEndIndex() > 0) {
            return SnapshotVersion.VERSION_11;
        }
        if (getRulesVersion() >= 5 || deadlines.getShiftNanos() != 0) {
            return SnapshotVersion.VERSION_10;
        }
        return getRulesVersion() >= 4
                        || controls.historyBounds.hasAmbiguousSequence()
                        || pairSets.getEndIndex() > 0
                        || deadlines.getEndIndex() > 0
                        || funds.getStateHash() != 0
                        || uncross.getStateHash() != 0
                ? SnapshotVersion.VERSION_9
                : SnapshotVersion.VERSION_8;
    }

    /** Writes all state that is neither in a page nor derived from one. Each version appends its fields. */
    void writeFields(ByteBuffer fields, SnapshotVersion version) {
        outcomeWriter.writeFields(fields);
        controls.writeFields(fields);
        sessions.writeFields(fields);
        book.writeFields(fields);
        scans.writeFields(fields);
        if (version.isAtLeast(SnapshotVersion.VERSION_9)) {
            controls.priceBand.tradedReference.writeFields(fields);
            controls.historyBounds.writeFields(fields);
            funds.writeFields(fields);
            pairSets.writeFields(fields);
            deadlines.writeFields(fields);
            uncross.writeFields(fields);
        }
        if (version.isAtLeast(SnapshotVersion.VERSION_10)) {
            fields.putLong(deadlines.getShiftNanos());
        }
        if (version.isAtLeast(SnapshotVersion.VERSION_11)) {
            orderFields.writeFields(fields);
            continuations.writeFields(fields);
        }
    }

    void readFields(ByteBuffer fields, SnapshotVersion version) {
        outcomeWriter.readFields(fields);
        controls.readFields(fields);
        processor.selectPageLayout();
        sessions.readFields(fields);
        book.readFields(fields);
        scans.readFields(fields);
        if (version.isAtLeast(SnapshotVersion.VERSION_9)) {
            controls.priceBand.tradedReference.readFields(fields);
            controls.historyBounds.readFields(fields);
            funds.readFields(fields);
            pairSets.readFields(fields);
            deadlines.readFields(fields);
            uncross.readFields(fields);
        }
        if (version.isAtLeast(SnapshotVersion.VERSION_10)) {
            deadlines.shiftDeadlines(fields.getLong());
        }
        if (version.isAtLeast(SnapshotVersion.VERSION_11)) {
            orderFields.readFields(fields);
            continuations.readFields(fields);
        }
    }

    private long findGroupAddress(DirectBuffer entries, int offset, int groupSize) {
        if (entries.byteArray() == null) {
            entries.boundsCheck(offset, groupSize * ENTRY_LENGTH);
            return entries.addressOffset() + offset;
        }
        UnsafeBuffer entryGroup = ENTRY_GROUP.get();
        entries.getBytes(offset, entryGroup, 0, groupSize * ENTRY_LENGTH);
        return entryGroup.addressOffset();
    }

    void requireOpen() {
        if (store.isClosed()) {
            throw new IllegalStateException("pair state is closed: pairId=" + pairId);
        }
    }
}
