package io.beacon.gateway;

import static io.beacon.gateway.SessionManager.TICK_MILLIS;

import io.beacon.protocol.codec.DisconnectReason;

/**
 * Enforces one session's timeouts, and charges its buffers to the shard's budget. It runs in the tick after any input or output, and
 * otherwise only when a timeout is due.
 */
final class SessionMonitor {
    private final SessionManager manager;
    private final Session session;
    private final SessionTimers timers;
    private final SessionTimers.Timer timer;
    private long progressTickCount;
    private long chargedBytes;

    SessionMonitor(SessionManager manager, Session session) {
        this.manager = manager;
        this.session = session;
        timers = manager.getTimers();
        timer = timers.createTimer(this::onTimer);
        restartTimeout();
    }

    void restartTimeout() {
        progressTickCount = timers.getTickCount();
        requestTick();
    }

    void requestTick() {
        timer.scheduleWithin(1);
    }

    void close() {
        timer.close();
        updateCharge();
    }

    private void onTimer() {
        if (session.onTick()) {
            requestTick();
        }
        checkTimeout();
        updateCharge();
    }

    private void checkTimeout() {
        boolean active = session.isActive();
        GatewaySettings settings = manager.getResources().settings();
        int timeoutMillis = active ? settings.idleTimeoutMillis() : settings.loginTimeoutMillis();
        long idleTickCount = timers.getTickCount() - progressTickCount;
        // Rounded up, and the first tick can follow the progress at once.
        long timeoutTickCount = (timeoutMillis - 1L) / TICK_MILLIS + 2;
        long probeTickCount = active ? Math.max(1, timeoutMillis / 3 / TICK_MILLIS) : -1;
        if (idleTickCount >= timeoutTickCount) {
            session.disconnect(
                    active ? DisconnectReason.IDLE_TIMEOUT : DisconnectReason.LOGIN_TIMEOUT,
                    (active ? "no message" : "no login progress") + " for timeoutMillis=" + timeoutMillis);
            return;
        }
        if (idleTickCount == probeTickCount) {
            session.getTransport().probeClient();
        }
        timer.scheduleWithin((idleTickCount < probeTickCount ? probeTickCount : timeoutTickCount) - idleTickCount);
    }

    private void updateCharge() {
        long bufferedBytes = session.getBufferedBytes();
        manager.getBudget().addCharge(bufferedBytes - chargedBytes);
        chargedBytes = bufferedBytes;
    }
}
