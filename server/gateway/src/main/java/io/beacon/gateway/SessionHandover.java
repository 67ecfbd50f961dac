package io.beacon.gateway;

import io.beacon.protocol.codec.DisconnectReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Ends the sessions of a draining gateway whose clients do not leave by themselves, so that they resume on another. Their logins are
 * spread over five seconds. A later login stays, because its client may know no other gateway.
 */
final class SessionHandover {
    private static final int SPREAD_TICKS = 5000 / SessionManager.TICK_MILLIS;
    /** After this, a session ends although it has unresolved commands. Its resume resolves them. */
    private static final int DEADLINE_TICKS = SPREAD_TICKS + 1000 / SessionManager.TICK_MILLIS;

    /** Lets the FIX port close before the first session reconnects. */
    private static final int START_DELAY_TICKS = 4;

    private final SessionTable sessions;
    private final PairChannel registryChannel;
    private final ArrayDeque<Session> waitingSessions = new ArrayDeque<>();
    private final List<Session> dueSessions = new ArrayList<>();
    private boolean draining;
    private int elapsedTicks;

    SessionHandover(SessionTable sessions, PairChannel registryChannel) {
        this.registryChannel = registryChannel;
        this.sessions = sessions;
    }

    void setDraining(boolean nowDraining) {
        if (nowDraining != draining) {
            draining = nowDraining;
            elapsedTicks = -START_DELAY_TICKS;
            dueSessions.clear();
            waitingSessions.clear();
            if (draining) {
                waitingSessions.addAll(sessions.copySessions());
            }
        }
    }

    /** Returns whether sessions are about to be ended. One that waits for an outage does not count after the deadline. */
    boolean isRunning() {
        return elapsedTicks <= DEADLINE_TICKS && !(waitingSessions.isEmpty() && dueSessions.isEmpty());
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. */
    void onTick() {
        if (waitingSessions.isEmpty() && dueSessions.isEmpty()) {
            return;
        }
        if (elapsedTicks >= DEADLINE_TICKS) {
            restartAfterOutage();
        }
        int remainingTicks = Math.max(1, SPREAD_TICKS - elapsedTicks++);
        if (elapsedTicks <= 0 || elapsedTicks > DEADLINE_TICKS) {
            return;
        }
        for (int count = (waitingSessions.size() + remainingTicks - 1) / remainingTicks; count > 0; count--) {
            dueSessions.add(waitingSessions.removeFirst());
        }
        dueSessions.removeIf(this::tryEndSession);
    }

    /** The FIX port is open again after the deadline, so the sessions that have waited for an outage need a new start delay. */
    private void restartAfterOutage() {
        dueSessions.removeIf(Session::isClosed);
        if (dueSessions.stream().anyMatch(this::canResume)) {
            waitingSessions.addAll(dueSessions);
            dueSessions.clear();
            elapsedTicks = -START_DELAY_TICKS;
        }
    }

    /** Returns false if session needs another attempt. */
    private boolean tryEndSession(Session session) {
        if (session.isClosed() || session.getTransport().leavesDrainingGateway() || !session.keepsOrdersInResume()) {
            return true;
        }
        if ((!session.isIdle() && elapsedTicks < DEADLINE_TICKS) || !canResume(session)) {
            return false;
        }
        session.disconnect(DisconnectReason.UNAVAILABLE, "the gateway is draining; resume on another");
        return true;
    }

    /** A resume that waits for one pair would keep the session from cancelling on the others. */
    private boolean canResume(Session session) {
        return isAvailable(registryChannel)
                && session.getPairs().copyPairs().stream().allMatch(pair -> isAvailable(pair.channel));
    }

    private static boolean isAvailable(PairChannel channel) {
        return channel.hasOwner() && channel.canCommit();
    }
}
