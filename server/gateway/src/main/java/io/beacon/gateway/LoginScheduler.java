package io.beacon.gateway;

import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Bounds the work and memory of a login storm: the fences in flight, and the fences and replayed messages of one round.
 * Beyond the total of fences each pair keeps an equal share, so an unavailable pair delays only the logins that need it.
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

    private record BlockedLogin(SessionLogin login, int pairId) {}

    private final Environment environment;
    private final Router router;
    private final int maxPendingFenceCount;
    private final ArrayDeque<SessionLogin> loginsToFence = new ArrayDeque<>();
    private final ArrayDeque<SessionLogin> loginsToReplay = new ArrayDeque<>();
    private final ArrayDeque<BlockedLogin> blockedLogins = new ArrayDeque<>();
    private final Int2IntCounterMap fenceCountsByPairId = new Int2IntCounterMap(0);
    /** Whether a blocked login may be able to continue. */
    private boolean fencesReleased;

    private int pendingFenceCount;
    private long lastBusyNanos;

    LoginScheduler(Environment environment, GatewaySettings settings, Router router) {
        this.router = router;
        this.environment = environment;
        maxPendingFenceCount = settings.maxPendingFenceCount();
    }

    void scheduleFences(SessionLogin login) {
        loginsToFence.addLast(login);
    }

    /** If it returns false, the scheduler later calls the login's sendFences again. */
    boolean tryReserveFences(SessionLogin login, List<PairChannel> channels) {
        for (PairChannel channel : channels) {
            if (!hasFenceBudget(channel.getPairId())) {
                blockedLogins.addLast(new BlockedLogin(login, channel.getPairId()));
                return false;
            }
        }
        channels.forEach(channel -> fenceCountsByPairId.incrementAndGet(channel.getPairId()));
        pendingFenceCount += channels.size();
        return true;
    }

    void releaseFence(int pairId) {
        fenceCountsByPairId.decrementAndGet(pairId);
        pendingFenceCount--;
        fencesReleased = true;
    }

    void scheduleReplay(SessionLogin login) {
        if (!login.replayScheduled) {
            login.replayScheduled = true;
            loginsToReplay.addLast(login);
        }
    }

    void removeAbandonedLogins() {
        loginsToFence.removeIf(SessionLogin::isAbandoned);
        blockedLogins.removeIf(blocked -> blocked.login.isAbandoned());
    }

    /** Returns true if work remains that needs no further event. */
    boolean pollLogins() {
        long busyNanos = environment.getBusyNanos();
        int periodCount = (int) Math.min(MAX_PERIOD_COUNT, 1 + (busyNanos - lastBusyNanos) / BUDGET_PERIOD_NANOS);
        lastBusyNanos = busyNanos;
        int roundFenceLimit = pendingFenceCount + periodCount * MAX_ROUND_FENCE_COUNT;
        if (fencesReleased) {
            retryBlockedLogins(roundFenceLimit);
        }
        while (!loginsToFence.isEmpty() && pendingFenceCount < roundFenceLimit) {
            SessionLogin login = loginsToFence.removeFirst();
            if (!login.isAbandoned()) {
                login.sendFences();
            }
        }
        boolean replayReady = continueReplays(periodCount * MAX_ROUND_MESSAGE_COUNT);
        return replayReady || fencesReleased || !loginsToFence.isEmpty();
    }

    /** Keeps the order of the logins that stay blocked. */
    private void retryBlockedLogins(int roundFenceLimit) {
        for (int remainingCount = blockedLogins.size(); remainingCount > 0; remainingCount--) {
            BlockedLogin blocked = blockedLogins.removeFirst();
            if (pendingFenceCount >= roundFenceLimit || !hasFenceBudget(blocked.pairId)) {
                blockedLogins.addLast(blocked);
            } else if (!blocked.login.isAbandoned()) {
                blocked.login.sendFences();
            }
        }
        fencesReleased = pendingFenceCount >= roundFenceLimit;
    }

    private boolean hasFenceBudget(int pairId) {
        return pendingFenceCount < maxPendingFenceCount
                || (long) fenceCountsByPairId.get(pairId)
                                * router.getTradingChannels().size()
                        < maxPendingFenceCount;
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
