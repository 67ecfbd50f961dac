package io.beacon.fix;

import io.beacon.journal.JournalClient;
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

/**
 * The stored sessions of one thread, and their memory budget. A session {@linkplain #isAboveShare above its share} stops
 * growing by its own requests. What still exceeds the budget is {@linkplain #enforceBudget released}.
 */
final class SessionCache {
    /** A TreeMap entry with a boxed key and value, without compressed references. */
    static final int MAP_ENTRY_BYTES = 112;

    private static final int EXPIRY_MILLIS = 60_000;

    /** Each load buffers a checkpoint, and has a read of up to 4,096 entries in flight. */
    private static final int MAX_CONCURRENT_LOAD_COUNT = 16;

    private final FixSettings settings;

    /** In the order of their last Logon. */
    private final Map<Integer, StoredSession> sessionsById = new LinkedHashMap<>();

    private final Set<StoredSession> queuedLoads = new LinkedHashSet<>();
    private final Set<StoredSession> runningLoads = new LinkedHashSet<>();
    private long usedBytes;
    private long discardableBytes;

    SessionCache(FixSettings settings) {
        this.settings = settings;
    }

    /** Requires that the session has no connection. */
    StoredSession openSession(JournalClient journal, int sessionId) {
        StoredSession session = sessionsById.get(sessionId);
        if (session != null && !session.isReusable()) {
            session.discardState("");
        }
        session = sessionsById.remove(sessionId);
        if (session == null) {
            session = new StoredSession(this, journal, sessionId, settings);
        }
        sessionsById.put(sessionId, session);
        return session;
    }

    void removeSession(StoredSession session) {
        sessionsById.remove(session.sessionId);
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

    void expireSessions(int elapsedMillis) {
        for (StoredSession session : List.copyOf(sessionsById.values())) {
            if (session.advanceIdleTime(elapsedMillis) >= EXPIRY_MILLIS) {
                session.discardState("");
            }
        }
    }

    /** The arguments are negative for released memory. */
    void addCharge(long addedBytes, long addedDiscardableBytes) {
        usedBytes += addedBytes;
        discardableBytes += addedDiscardableBytes;
    }

    /**
     * A session may use half of the budget, so that an empty thread can also buffer its checkpoint. Once the budget is
     * nearly used, the share is that of one of maxConnectionCount sessions.
     */
    boolean isAboveShare(long requiredBytes) {
        return requiredBytes
                > settings.maxMemoryBytes() / (isNearlyFull() ? Math.max(2, settings.maxConnectionCount()) : 2);
    }

    /** Releases memory in the order of increasing cost to clients. Must not be called during a session's callback. */
    void enforceBudget() {
        while (usedBytes > settings.maxMemoryBytes()) {
            if (!discardOldest(StoredSession::isLoggedOff)
                    && !discardDetails()
                    && !discardOldest(session -> !session.isAttached())) {
                findLargest(StoredSession::getRequiredBytes)
                        .discardState(new Failure(
                                        Failure.MEMORY_LIMIT,
                                        true,
                                        "the session is the largest of a thread above maxMemoryBytes="
                                                + settings.maxMemoryBytes())
                                .formatText());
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
