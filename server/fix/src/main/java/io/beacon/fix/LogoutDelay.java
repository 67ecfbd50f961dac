package io.beacon.fix;

/** Holds a client's Logout until its earlier requests are answered, because the end of a login drops its queued commands. */
final class LogoutDelay {
    private final TradingState state;
    private final FixApplication application;
    private boolean logoutReceived;
    private boolean holding;
    private long lastAnswerCount;
    private int waitMillis;

    LogoutDelay(TradingState state, FixApplication application) {
        this.state = state;
        this.application = application;
    }

    boolean tryAdmitLogout() {
        logoutReceived = true;
        holding = state.getUnansweredCount() > 0 || application.isSendingList();
        return !holding;
    }

    /** Starts the timeout for a Logout that flow control holds. */
    void startWait() {
        logoutReceived = true;
        holding = true;
    }

    boolean isLogoutReceived() {
        return logoutReceived;
    }

    /** Counts one tick, and returns for how long a Logout has been held without any answer or message of a list. */
    int advanceWait(boolean waitingForClient) {
        long answerCount = state.getAnswerCount() + application.getListMessageCount();
        waitMillis = holding && !waitingForClient && answerCount == lastAnswerCount
                ? waitMillis + FixAcceptor.TICK_MILLIS
                : 0;
        lastAnswerCount = answerCount;
        return waitMillis;
    }

    String describeMissingAnswers() {
        return application.isSendingList()
                ? "a mass status or security list is incomplete"
                : "the next logon has the results of unansweredCount=" + state.getUnansweredCount() + " requests";
    }
}
