package io.beacon.fix;

/** Holds a client's Logout until its earlier requests are answered, because the end of a login drops its queued commands. */
final class LogoutDelay {
    private final TradingState state;
    private boolean holding;
    private long lastAnswerCount;
    private int waitMillis;

    LogoutDelay(TradingState state) {
        this.state = state;
    }

    boolean tryAdmitLogout() {
        holding = state.getUnansweredCount() > 0;
        return !holding;
    }

    /** Starts the timeout for a Logout that flow control holds. */
    void startWait() {
        holding = true;
    }

    /** Counts one tick, and returns for how long a Logout has been held without any answer. */
    int advanceWait() {
        waitMillis = holding && state.getAnswerCount() == lastAnswerCount ? waitMillis + FixAcceptor.TICK_MILLIS : 0;
        lastAnswerCount = state.getAnswerCount();
        return waitMillis;
    }
}
