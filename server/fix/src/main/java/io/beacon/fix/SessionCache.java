package io.beacon.fix;

import io.beacon.journal.client.JournalClient;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The stored sessions of one thread, and their memory budget. A session {@linkplain #isAboveShare above its share} stops
 * growing by its own requests. What still exceeds the budget is {@linkplain #enforceBudget released}.
 */
final class SessionCache {
    /** A TreeMap entry with a boxed key and value, without compressed references. */
    static final int MAP_ENTRY_BYTES = 112;

    /**
     * A held message, one request and a window of reports. Flow control cannot reduce a session's buffers below that, and open
     * orders may have filled the budget, so each session may exceed the budget by this amount.
     */
    private static final int MIN_BUFFER_BYTES = 16 << 10;

    private static final int EXPIRY_MILLIS = 60_000;

    /** Each load buffers a checkpoint, and has a read of up to 16,384 entries in flight. */
    private static final int MAX_CONCURRENT_LOAD_COUNT = 8;

    /** The direct memory of uncommitted checkpoints, above which further ones wait. */
    private static final long MAX_CHECKPOINT_BYTES = 16 << 20;

    /** The connections and loads that an exception has ended. Tests require 0, because a reconnect hides it. */
    int exceptionCount;

    private final FixSettings settings;

    /** In the order of their last Logon. */
    private final Map<Integer, StoredSession> sessionsById = new LinkedHashMap<>();

    private final Set<StoredSession> queuedLoads = new LinkedHashSet<>();
    private final Set<StoredSession> runningLoads = new LinkedHashSet<>();
    private @Nullable StoredSession largeRequestSession;
    private boolean checkpointRunning;
    private boolean loadAdvanced;
    private long usedBytes;
    private long discardableBytes;
    private long checkpointBytes;

    SessionCache(FixSettings settings) {
        this.settings = settings;
    }

    /** Requires that the session has no connection. restoreCount is that of {@link LogHistory}. */
    StoredSession openSession(JournalClient journal, int sessionId, int restoreCount) {
        StoredSession session = sessionsById.get(sessionId);
        if (session != null && (!session.isReusable() || session.restoreCount != restoreCount)) {
            session.discardState("");
        }
        session = sessionsById.remove(sessionId);
        if (session == null) {
            session = new StoredSession(this, journal, sessionId, settings);
        }
        session.restoreCount = restoreCount;
        sessionsById.put(sessionId, session);
        return session;
    }

    void removeSession(StoredSession session) {
        sessionsById.remove(session.sessionId);
        if (session.equals(largeRequestSession)) {
            largeRequestSession = null;
        }
        endLoad(session);
    }

    /** Calls {@link StoredSession#startLoad} now or later. */
    void requestLoad(StoredSession session) {
        queuedLoads.add(session);
        startQueuedLoads();
    }

    /** Ends the session's queued or running load, if it has one. */
    void endLoad(StoredSession session) {
        queuedLoads.remove(session);
        runningLoads.remove(session);
        startQueuedLoads();
    }

    /** The progress of a running load is also that of the queued ones. */
    void recordLoadProgress() {
        loadAdvanced = true;
    }

    void expireSessions(int elapsedMillis) {
        if (loadAdvanced) {
            loadAdvanced = false;
            queuedLoads.forEach(StoredSession::recordProgress);
        }
        for (StoredSession session : List.copyOf(sessionsById.values())) {
            if (session.advanceIdleTime(elapsedMillis) >= EXPIRY_MILLIS) {
                session.discardState("");
            }
        }
    }

    /** The arguments are negative for released memory. */
    void addCharge(long addedBytes, long addedDiscardableBytes, long addedCheckpointBytes) {
        checkpointBytes += addedCheckpointBytes;
        usedBytes += addedBytes;
        discardableBytes += addedDiscardableBytes;
    }

    /**
     * A session may use half of the budget, so that an empty thread can also buffer its checkpoint. Once the budget is
     * nearly used, the share is that of one of maxConnectionCount sessions, and its variableBytes are at most a quarter of
     * what is free, so that new orders never fill the budget.
     */
    boolean isAboveShare(long requiredBytes, long variableBytes) {
        long maxBytes = settings.maxMemoryBytes();
        long freeBytes = maxBytes - (usedBytes - discardableBytes);
        return isNearlyFull()
                ? requiredBytes > maxBytes / settings.maxConnectionCount() || variableBytes > freeBytes / 4
                : requiredBytes > maxBytes / 2;
    }

    /** The buffers of maxConnectionCount sessions get half of what a nearly full budget has left, and their responses the rest. */
    boolean isAboveBufferShare(long bufferBytes) {
        return isNearlyFull() && bufferBytes > settings.maxMemoryBytes() / 16 / settings.maxConnectionCount();
    }

    /** Admits a message that becomes a request per pair. A nearly full thread has one of them unanswered at a time. */
    boolean tryAdmitLargeRequest(StoredSession session) {
        StoredSession previous = largeRequestSession;
        if (isNearlyFull() && previous != null && previous.isAttached() && previous.state.hasUnansweredMassCancel()) {
            return false;
        }
        largeRequestSession = session;
        return true;
    }

    boolean isRequiredMemoryAboveBudget() {
        return usedBytes - discardableBytes > settings.maxMemoryBytes();
    }

    /** One checkpoint is written at a time, because its buffer is not charged. */
    boolean tryStartCheckpoint() {
        boolean started = !checkpointRunning && checkpointBytes < MAX_CHECKPOINT_BYTES;
        checkpointRunning |= started;
        return started;
    }

    void endCheckpoint() {
        checkpointRunning = false;
    }

    String formatLimitText() {
        return new Failure(
                        Failure.MEMORY_LIMIT,
                        true,
                        "the session's state or buffers do not fit in a thread with maxMemoryBytes="
                                + settings.maxMemoryBytes())
                .formatText();
    }

    /** Releases memory in the order of increasing cost to clients. Must not be called during a session's callback. */
    void enforceBudget() {
        while (usedBytes > settings.maxMemoryBytes()) {
            if (!discardOldest(StoredSession::isLoggedOff)
                    && !discardDetails()
                    && !discardOldest(session -> !session.isAttached())) {
                if (usedBytes <= settings.maxMemoryBytes() + (long) MIN_BUFFER_BYTES * sessionsById.size()) {
                    return;
                }
                findLargest(StoredSession::getUnadmittedBytes).discardState(formatLimitText());
            }
        }
    }

    private boolean isNearlyFull() {
        return usedBytes - discardableBytes > settings.maxMemoryBytes() / 8 * 7;
    }

    private boolean discardOldest(Predicate<StoredSession> filter) {
        Optional<StoredSession> oldest =
                sessionsById.values().stream().filter(filter).findFirst();
        oldest.ifPresent(session -> session.discardState(""));
        return oldest.isPresent();
    }

    private boolean discardDetails() {
        StoredSession largest = findLargest(session -> session.state.orders.retiredIds.getDiscardableBytes());
        RetiredIds retiredIds = largest.state.orders.retiredIds;
        if (retiredIds.getDiscardableBytes() == 0) {
            return false;
        }
        retiredIds.discardOldestDetails();
        largest.updateCharge();
        return true;
    }

    private StoredSession findLargest(ToLongFunction<StoredSession> sizeFunction) {
        return Collections.max(sessionsById.values(), Comparator.comparingLong(sizeFunction));
    }

    private void startQueuedLoads() {
        while (runningLoads.size() < (isNearlyFull() ? 1 : MAX_CONCURRENT_LOAD_COUNT) && !queuedLoads.isEmpty()) {
            StoredSession session = queuedLoads.iterator().next();
            queuedLoads.remove(session);
            runningLoads.add(session);
            session.startLoad();
        }
    }
}
