package io.beacon.gateway;

import java.util.ArrayDeque;

/** Bounds the work and memory of a login storm: the fences in flight, and the logins that replay in one round. */
final class LoginScheduler {
    private static final int MAX_ROUND_FENCE_COUNT = 512;

    /** The replays of one round share this many messages. */
    private static final int MAX_ROUND_MESSAGE_COUNT = 1024;

    /** A replay step needs a socket write, which costs about as much as this many messages. */
    private static final int MIN_STEP_MESSAGE_COUNT = 32;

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
        int stepMessageCount =
                Math.max(MIN_STEP_MESSAGE_COUNT, MAX_ROUND_MESSAGE_COUNT / Math.max(1, loginsToReplay.size()));
        int replayCount = 0;
        for (int remainingCount = loginsToReplay.size();
                remainingCount > 0 && replayCount * stepMessageCount < MAX_ROUND_MESSAGE_COUNT;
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
