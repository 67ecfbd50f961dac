package io.beacon.fix;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import quickfix.Session;

/** The heartbeats of a session. QuickFIX/J's timer would count the gateway's own delays as the client's silence. */
final class HeartbeatTimer {
    private static final double TEST_REQUEST_INTERVAL_COUNT = 1.5;
    private static final double TIMEOUT_INTERVAL_COUNT = 2.4;

    private final Session protocol;
    private final LongSupplier monotonicClock;
    private long intervalMillis;
    private long lastOutputNanos;

    /** Counted in ticks, so that a pause of the gateway does not add to it. */
    private long silenceMillis;

    private boolean testRequestSent;

    /** monotonicClock returns nanoseconds. */
    HeartbeatTimer(Session protocol, LongSupplier monotonicClock) {
        this.protocol = protocol;
        this.monotonicClock = monotonicClock;
        protocol.setHeartBeatInterval(0);
    }

    void setIntervalSeconds(int intervalSeconds) {
        intervalMillis = TimeUnit.SECONDS.toMillis(intervalSeconds);
    }

    long getTimeoutMillis() {
        return Math.round(TIMEOUT_INTERVAL_COUNT * intervalMillis);
    }

    void recordInput() {
        silenceMillis = 0;
        testRequestSent = false;
    }

    void recordOutput() {
        lastOutputNanos = monotonicClock.getAsLong();
    }

    /** Counts one tick as the client's silence. Returns true at the timeout. */
    boolean advanceSilence() {
        silenceMillis += FixAcceptor.TICK_MILLIS;
        if (!testRequestSent && silenceMillis > TEST_REQUEST_INTERVAL_COUNT * intervalMillis) {
            testRequestSent = true;
            protocol.generateTestRequest("TEST");
        }
        return silenceMillis > getTimeoutMillis();
    }

    /** While input is held, a TestRequest would get no answer, so heartbeats are twice as frequent. */
    void sendHeartbeatIfDue(boolean inputHeld) {
        long idleMillis = TimeUnit.NANOSECONDS.toMillis(monotonicClock.getAsLong() - lastOutputNanos);
        if (inputHeld ? idleMillis >= intervalMillis / 2 : idleMillis >= intervalMillis && !testRequestSent) {
            protocol.generateHeartbeat();
        }
    }
}
