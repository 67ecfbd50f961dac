package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.journal.client.JournalClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session's log, and the state that results from replaying it. It outlives a connection: a client that disconnects
 * after a fixed time could otherwise never load a log that takes longer. Committed entries never change, so the
 * state stays valid, within one history of the journal, when another gateway continues the log, and the next Logon here replays only the new entries.
 */
final class StoredSession implements SessionLog.Owner {
    private enum Phase {
        /** The state includes the entries before nextSequence, and no read is running. */
        IDLE,
        /** Waits for the cache's permission to read up to lastSequence. */
        QUEUED,
        LOADING,
        /** The state includes every entry that the log's writer has appended. */
        WRITING,
        DISCARDED
    }

    private static final Logger LOG = LoggerFactory.getLogger(StoredSession.class);

    /** The objects of an idle session, including those of QuickFIX/J and the session core. */
    private static final int FIXED_BYTES = 16 << 10;

    /** A load of fewer entries takes one small read, and does not wait for longer ones. */
    private static final int SHORT_LOAD_ENTRY_COUNT = 512;

    final int sessionId;
    final SessionLog log;
    final LogMessageStore store;
    final TradingState state;

    /** The restores that the catalog had recorded at the last Logon. */
    int restoreCount;

    private final SessionCache cache;
    private final LogonOrder logonOrder = new LogonOrder();
    private @Nullable FixSession session;
    private Phase phase = Phase.IDLE;
    private TransactionDecoder decoder = new TransactionDecoder(this::applyRecord);
    private long nextSequence = 1;
    private long lastSequence;

    /** The history of group 0 from which the state was read. */
    private long historyGeneration;

    /** Whether lastSequence is the end of the log as the attached session's takeover found it. */
    private boolean takeoverComplete;

    private @Nullable CheckpointWriter checkpointWriter;
    private boolean checkpointRequested;
    private int idleMillis;
    private long chargedBytes;
    private long chargedDiscardableBytes;
    private long chargedCheckpointBytes;

    StoredSession(SessionCache cache, JournalClient journal, int sessionId, FixSettings settings) {
        this.cache = cache;
        this.sessionId = sessionId;
        log = new SessionLog(journal, sessionId, settings.checkpointEntryCount(), this);
        store = new LogMessageStore(log);
        state = new TradingState(
                sessionId, settings.retainedIdCount(), OrderTable.computeMaxStoredOrderCount(settings));
    }

    /** Returns false if the state includes entries that a takeover might not adopt. */
    boolean isReusable() {
        return phase != Phase.WRITING || log.getUncommittedBytes() == 0;
    }

    /**
     * Takes the log over, calls {@link FixSession#onLogTail} once the sequence numbers are known, and {@link
     * FixSession#onStateLoad} once the state is current. Requires {@link #isReusable}.
     */
    void attachSession(FixSession newSession, InboundMessage logon, long incarnation) {
        if (phase == Phase.WRITING) {
            nextSequence = log.getTransactionSequence();
            phase = Phase.IDLE;
        }
        session = newSession;
        idleMillis = 0;
        log.closeWriter();
        int writerId = logonOrder.startLogon(logon, newSession.getConnection().getAcceptDelayNanos());
        log.takeOver(writerId, logonOrder.getMinimumEpoch(), logonOrder.getPriority(), incarnation);
        updateCharge();
    }

    /** failed means that an exception may have left the state inconsistent. */
    void detachSession(boolean failed) {
        session = null;
        takeoverComplete = false;
        if (failed || store.hasChanges()) {
            discardState("");
        } else if (phase == Phase.WRITING) {
            log.closeReader();
            log.discardWaitingActions();
            if (checkpointWriter != null) {
                checkpointWriter.close();
                endCheckpoint();
            }
        } else {
            log.closeWriter(); // An unfinished takeover would fence the client's next Logon.
        }
        updateCharge();
    }

    /** Leaves the cache. An attached session is disconnected with logoutText. */
    void discardState(String logoutText) {
        if (phase != Phase.DISCARDED) {
            phase = Phase.DISCARDED;
            endCheckpoint();
            log.closeWriter();
            log.closeReader();
            updateCharge();
            cache.removeSession(this);
            if (session != null) {
                session.getConnection().abortConnection(logoutText);
            }
        }
    }

    /** Returns whether the state is current, so that the attached session may write. */
    boolean isLoaded() {
        return phase == Phase.WRITING;
    }

    boolean isAttached() {
        return session != null;
    }

    /** Returns whether the last connection ended after its Logon was answered. */
    boolean isLoggedOff() {
        return session == null && phase == Phase.WRITING;
    }

    /** Returns for how long the state has been neither used nor advanced by a load. */
    int advanceIdleTime(int elapsedMillis) {
        if (isLoggedOff() && isReusable()) {
            log.closeWriter();
        }
        idleMillis = session != null ? 0 : idleMillis + elapsedMillis;
        return idleMillis;
    }

    long getMemoryBytes() {
        return FIXED_BYTES
                + state.getHeapBytes()
                + store.getHeapBytes()
                + (phase == Phase.WRITING ? log.getMemoryBytes() : decoder.getHeapBytes())
                + (session == null ? 0 : session.getHeapBytes());
    }

    /** Returns the memory that cannot be released without disconnecting a client. */
    long getRequiredBytes() {
        return session == null ? 0 : getMemoryBytes() - state.orders.retiredIds.getDiscardableBytes();
    }

    /** Returns the part of the required memory that no admission check has approved: a whole load, or buffers. */
    long getUnadmittedBytes() {
        return session == null || phase != Phase.WRITING
                ? getRequiredBytes()
                : log.getMemoryBytes() + session.getHeapBytes();
    }

    boolean tryAdmitLargeRequest() {
        updateCharge();
        return cache.tryAdmitLargeRequest(this);
    }

    boolean isWritingCheckpoint() {
        return checkpointWriter != null;
    }

    void requestCheckpoint() {
        checkpointRequested = true;
    }

    /** Commits the open transaction, which waits while a checkpoint is written, and advances a checkpoint that is due. */
    void commitChanges() {
        if (checkpointWriter == null) {
            store.commitChanges();
            if (phase == Phase.WRITING
                    && (checkpointRequested || log.isCheckpointDue())
                    && cache.tryStartCheckpoint()) {
                checkpointRequested = false;
                checkpointWriter = new CheckpointWriter(log, store, state);
            }
        }
        if (checkpointWriter != null && checkpointWriter.advanceCheckpoint()) {
            endCheckpoint();
            store.commitChanges();
        }
    }

    void recordProgress() {
        idleMillis = 0;
        if (session != null) {
            session.getConnection().recordProgress();
        }
    }

    void updateCharge() {
        long memoryBytes = phase == Phase.DISCARDED ? 0 : getMemoryBytes();
        long discardableBytes = phase == Phase.DISCARDED ? 0 : memoryBytes - getRequiredBytes();
        long checkpointBytes = phase == Phase.WRITING ? log.getUncommittedCheckpointBytes() : 0;
        cache.addCharge(
                memoryBytes - chargedBytes,
                discardableBytes - chargedDiscardableBytes,
                checkpointBytes - chargedCheckpointBytes);
        chargedCheckpointBytes = checkpointBytes;
        chargedBytes = memoryBytes;
        chargedDiscardableBytes = discardableBytes;
    }

    /** Returns whether the session must not grow. */
    boolean isMemoryLimited() {
        updateCharge();
        return cache.isAboveShare(
                chargedBytes - chargedDiscardableBytes,
                chargedBytes
                        - FIXED_BYTES
                        - state.orders.retiredIds.getHeapBytes()
                        - state.orders.usedIdRanges.getHeapBytes());
    }

    /** Returns whether the session's buffers must not grow. */
    boolean isBufferLimited() {
        return isMemoryLimited() || cache.isAboveBufferShare(getUnadmittedBytes() + state.getRequestBytes());
    }

    void startLoad() {
        phase = Phase.LOADING;
        SessionLog.EntryHandler handler = (sequence, entries, offset) -> {
            decoder.onEntry(sequence, entries, offset);
            nextSequence = sequence + 1;
            recordProgress();
            cache.recordLoadProgress();
        };
        log.readEntries(nextSequence, lastSequence, handler, this::finishLoad);
    }

    /** A closed connection drops its callbacks, which would leave a gap in a load. */
    @Override
    public void runGuarded(Runnable callback) {
        if (session != null && phase == Phase.WRITING) {
            session.getConnection().runGuarded(callback);
        } else if (phase != Phase.DISCARDED) {
            try {
                callback.run();
                updateCharge();
            } catch (RuntimeException e) {
                cache.exceptionCount++;
                LOG.warn("cannot load a FIX session: sessionId={}", sessionId, e);
                discardState("UNAVAILABLE retryable=true: the gateway cannot load the session's log");
            }
        }
    }

    @Override
    public void onTakeover() {
        if (nextSequence > 1 && historyGeneration != log.getHistoryGeneration()) {
            discardState("UNAVAILABLE retryable=true: the session's cached state is from a discarded history");
            return;
        }
        historyGeneration = log.getHistoryGeneration();
        phase = Phase.IDLE;
        cache.endLoad(this);
        takeoverComplete = true;
        lastSequence = log.getTransactionSequence() - 1;
        if (lastSequence < nextSequence) {
            throw new IllegalStateException(
                    "session log has lost entries: lastSequence=" + lastSequence + ", nextSequence=" + nextSequence);
        }
        log.readTail(lastSequence, tail -> {
            if (session != null && takeoverComplete) {
                store.startConnection(tail);
                FixSession attached = session;
                attached.getConnection().runGuarded(() -> attached.onLogTail(tail));
            }
            if (tail.getCheckpointSequence() > nextSequence) {
                nextSequence = tail.getCheckpointSequence();
                decoder = new TransactionDecoder(this::applyRecord);
            }
            if (lastSequence - nextSequence < SHORT_LOAD_ENTRY_COUNT) {
                startLoad();
            } else {
                phase = Phase.QUEUED;
                cache.requestLoad(this);
            }
        });
    }

    @Override
    public void onTransactionOpen() {
        if (session != null) {
            session.getConnection().schedulePoll();
        }
    }

    @Override
    public void onConflict(long otherEpoch, int otherWriterId) {
        if (session != null && !logonOrder.canReplaceWriter(otherEpoch, otherWriterId)) {
            log.closeWriter();
            session.getConnection()
                    .abortConnection("UNAVAILABLE retryable=true: the session has a Logon with a later SendingTime");
        }
    }

    @Override
    public void onFenced() {
        takeoverComplete = false;
        String logoutText =
                "SUPERSEDED retryable=false: the session has a later logon, or its journal has a new history";
        if (session != null && phase == Phase.WRITING) {
            discardState(logoutText); // The fence may have interrupted the append of a transaction.
        } else if (session != null) {
            session.getConnection().abortConnection(logoutText);
        }
    }

    private void endCheckpoint() {
        if (checkpointWriter != null) {
            checkpointWriter = null;
            cache.endCheckpoint();
        }
    }

    private void finishLoad() {
        // The last entry is an EPOCH_START, so the decoder has no unfinished transaction, and its buffer can go.
        decoder = new TransactionDecoder(this::applyRecord);
        phase = Phase.IDLE;
        cache.endLoad(this);
        if (session != null && takeoverComplete) {
            updateCharge();
            if (cache.isRequiredMemoryAboveBudget()) {
                discardState(cache.formatLimitText());
                return;
            }
            phase = Phase.WRITING;
            store.finishLoad();
            runGuarded(session::onStateLoad);
        }
    }

    private void applyRecord(RecordType type, RecordBuffer record, long transactionSequence) {
        if (type.startsCheckpoint()) {
            log.setCheckpointEntryCount(nextSequence - transactionSequence + 1);
        }
        if (!store.applyRecord(type, record, transactionSequence)) {
            state.applyRecord(type, record);
        }
    }
}
