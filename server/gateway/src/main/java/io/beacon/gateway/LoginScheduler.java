package io.beacon.gateway;

import java.util.ArrayDeque;

/** Bounds the work and memory of a login storm: the fences in flight, and the logins that replay in one round. */
final class LoginScheduler {
    private static final int MAX_ROUND_FENCE_COUNT = 4096;
    private static final int MAX_ROUND_REPLAY_COUNT = 32;

    private final int maxPendingFenceCount;
    private final ArrayDeque<SessionLogin> loginsToFence = new ArrayDeque<>();
    private final ArrayDeque<SessionLogin> loginsToReplay = new ArrayDeque<>();
    private int pendingFenceCount;

    LoginScheduler(GatewaySettings settings) {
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
        int roundFenceLimit = pendingFenceCount + MAX_ROUND_FENCE_COUNT;
        while (canSendFences() && pendingFenceCount < roundFenceLimit) {
            SessionLogin login = loginsToFence.removeFirst();
            if (!login.isAbandoned()) {
                login.sendFences();
            }
        }
        boolean replayReady = continueReplays();
        return replayReady || canSendFences();
    }

    private boolean canSendFences() {
        return !loginsToFence.isEmpty() && pendingFenceCount < maxPendingFenceCount;
    }

    private boolean continueReplays() {
        int replayCount = 0;
        for (int remainingCount = loginsToReplay.size();
                remainingCount > 0 && replayCount < MAX_ROUND_REPLAY_COUNT;
                remainingCount--) {
            SessionLogin login = loginsToReplay.removeFirst();
            login.replayScheduled = false;
            if (login.canSendMessages()) {
                replayCount++;
            }
            if (login.continueReplay()) {
                scheduleReplay(login);
            }
        }
        return replayCount > 0 && !loginsToReplay.isEmpty();
    }
}
