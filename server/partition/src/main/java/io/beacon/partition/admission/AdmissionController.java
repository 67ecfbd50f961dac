package io.beacon.partition.admission;

/**
 * Enforces a limit on a pair's intake by choosing the share of new orders that gateways refuse on arrival. Nothing is
 * queued, so cancels and admitted orders keep their latency, and a cutover finds no backlog. The share follows the
 * measured intake, because retries make the offered load unknown. See journal/catch-up-throttle.md.
 */
public final class AdmissionController {
    private static final int PERMILLE = 1000;
    private static final double MIN_ADMITTED_SHARE = 0.005;
    private static final double MIN_STEP_FACTOR = 0.5;
    private static final double MAX_STEP_FACTOR = 1.5;

    private long limitPerSecond;
    private double admittedShare = 1;
    private long lastNanos;
    private long lastCommandCount;

    public AdmissionController(long nowNanos) {
        lastNanos = nowNanos;
    }

    /** 0 removes the limit at once. */
    public void setLimitPerSecond(long commandsPerSecond) {
        limitPerSecond = commandsPerSecond;
        if (commandsPerSecond == 0) {
            admittedShare = 1;
        }
    }

    /** commandCount is cumulative, and includes the commands that gateways cannot refuse. */
    public void recordIntake(long nowNanos, long commandCount) {
        if (limitPerSecond > 0) {
            double allowedCount = limitPerSecond * ((nowNanos - lastNanos) / 1e9);
            double factor = allowedCount / Math.max(1, commandCount - lastCommandCount);
            admittedShare *= Math.max(MIN_STEP_FACTOR, Math.min(factor, MAX_STEP_FACTOR));
            admittedShare = Math.max(MIN_ADMITTED_SHARE, Math.min(admittedShare, 1));
        }
        lastNanos = nowNanos;
        lastCommandCount = commandCount;
    }

    public int getRefusalPermille() {
        return (int) Math.round((1 - admittedShare) * PERMILLE);
    }
}
