package io.beacon.matching;

import java.util.concurrent.TimeUnit;

/**
 * The time at which a pair cancels the orders of a session, or of its account.
 *
 * @param key the session's position among those of the pair, plus ACCOUNT_FLAG for the cancel deadline of its account
 * @param generation the login that has asked for periodMillis
 * @param deadlineNanos on the clock of the entries' timestamps
 * @param running whether it can expire
 */
public record SessionDeadline(int key, int generation, int periodMillis, long deadlineNanos, boolean running) {
    private static final int ACCOUNT_FLAG = 1 << 30;

    /** The result is stopped if timeoutMillis is 0. */
    static SessionDeadline createForAccount(int accountIndex, int timeoutMillis, long startNanos) {
        return new SessionDeadline(accountIndex | ACCOUNT_FLAG, 0, timeoutMillis, 0, timeoutMillis > 0)
                .withStartNanos(startNanos);
    }

    boolean isForAccount() {
        return (key & ACCOUNT_FLAG) != 0;
    }

    int getSessionIndex() {
        return key & ~ACCOUNT_FLAG;
    }

    public long getStartNanos() {
        return deadlineNanos - TimeUnit.MILLISECONDS.toNanos(periodMillis);
    }

    SessionDeadline withStartNanos(long startNanos) {
        return new SessionDeadline(
                key, generation, periodMillis, startNanos + TimeUnit.MILLISECONDS.toNanos(periodMillis), running);
    }

    SessionDeadline withRunning(boolean newRunning) {
        return new SessionDeadline(key, generation, periodMillis, deadlineNanos, newRunning);
    }
}
