package io.beacon.gateway;

import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the work and memory of a login storm: the fences in flight, and the fences and replayed messages of one round.
 * The limits of a round grow with the length of the previous one, so that a saturated shard still completes logins.
 */
final class LoginScheduler {
    /** The next two limits apply once for each such period of the previous round. */
    private static final long BUDGET_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(700);

    private static final int MAX_ROUND_FENCE_COUNT = 512;

    /** The replays of one round share this many messages. */
    private static final int MAX_ROUND_MESSAGE_COUNT = 1024;

    /** A replay step needs a socket write, which costs about as much as this many messages. */
    private static final int MIN_STEP_MESSAGE_COUNT = 32;

    private static final int MAX_PERIOD_COUNT = 32;

    private final Environment environment;
    private final int maxPendingFenceCount;
    private final ArrayDeque<SessionLogin> loginsToFence = new ArrayDeque<>();
    private final ArrayDeque<SessionLogin> loginsToReplay = new ArrayDeque<>();
    private int pendingFenceCount;
    private long lastBusyNanos;

    LoginScheduler(Environment environment, GatewaySettings settings) {
        this.environment = environment;
        maxPendingFenceCount = settings.maxPendingFenceCount();
    }

    void scheduleFences(SessionLogin login) {
        loginsToFence.addLast(login);
    }

    void addPendingFences(int fenceCount) {
        pendingFenceCount += fenceCount;
    }

    void scheduleReplay(SessionLogin login) {
        if (!login.replayScheduled) {
            login.replayScheduled = true;
            loginsToReplay.addLast(login);
        }
    }

    void removeAbandonedLogins() {
        loginsToFence.removeIf(SessionLogin::isAbandoned);
    }

    /** Returns true if work remains that needs no further event. */
    boolean pollLogins() {
        long busyNanos = environment.getBusyNanos();
        int periodCount = (int) Math.min(MAX_PERIOD_COUNT, 1 + (busyNanos - lastBusyNanos) / BUDGET_PERIOD_NANOS);
        lastBusyNanos = busyNanos;
        int roundFenceLimit = pendingFenceCount + periodCount * MAX_ROUND_FENCE_COUNT;
        while (canSendFences() && pendingFenceCount < roundFenceLimit) {
            SessionLogin login = loginsToFence.removeFirst();
            if (!login.isAbandoned()) {
                login.sendFences();
            }
        }
        boolean replayReady = continueReplays(periodCount * MAX_ROUND_MESSAGE_COUNT);
        return replayReady || canSendFences();
    }

    private boolean canSendFences() {
        return !loginsToFence.isEmpty() && pendingFenceCount < maxPendingFenceCount;
    }

    private boolean continueReplays(int maxMessageCount) {
        int stepMessageCount = Math.max(MIN_STEP_MESSAGE_COUNT, maxMessageCount / Math.max(1, loginsToReplay.size()));
        int replayCount = 0;
        for (int remainingCount = loginsToReplay.size();
                remainingCount > 0 && replayCount * stepMessageCount < maxMessageCount;
                remainingCount--) {
            SessionLogin login = loginsToReplay.removeFirst();
            login.replayScheduled = false;
            if (login.canSendMessages()) {
                replayCount++;
            }
            if (login.continueReplay(stepMessageCount)) {
                scheduleReplay(login);
            }
        }
        return replayCount > 0 && !loginsToReplay.isEmpty();
    }
}
