package io.beacon.partition.admission;

import java.util.ArrayDeque;

/**
 * Derives the rate limit of {@link PairAdmission} from a catch-up: a share of the target's replay rate if the target
 * would not catch up in time, and none otherwise. Has no I/O. See journal/admission.md.
 */
public final class CatchUpRate {
    private static final long SAMPLE_INTERVAL_NANOS = 100_000_000;

    /** Rates span this many intervals, because a target that is short of CPU replays in bursts. */
    private static final int RATE_INTERVAL_COUNT = 5;

    /** Leaves room for the cancels of an ordinary flow, which are never refused. */
    private static final double REPLAY_SHARE = 0.6;

    /** The share is at least this minus the lag in seconds, so that few retries are pending at the cutover. */
    private static final double FINAL_REPLAY_SHARE = 0.9;

    /** A target that replays less than this share of the demand is abandoned without a refusal. */
    private static final double MIN_DEMAND_SHARE = 0.2;

    /** Until the elapsed time and the lag add up to this, a retransmission can explain the lag. */
    private static final double MIN_EVIDENCE_SECONDS = 1.25;

    /** With less backlog the target waits for entries, so its rate is not its capacity. */
    private static final double MIN_BACKLOG_SECONDS = 0.05;

    /** A source that sequences more than this multiple of its limit does so because of cancels. */
    private static final double LIMIT_TOLERANCE_FACTOR = 1.1;

    /** Cancels are delayed only if the lag then closes in this share of maxDurationNanos. The rest is for the final, higher limit. */
    private static final double CANCEL_DURATION_SHARE = 0.75;

    /** limitPerSecond is the limit of the interval that ends with the sample. */
    private record Sample(long nanos, long sourceSequence, long targetSequence, long limitPerSecond) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final long startNanos;
    private final long maxDurationNanos;
    private boolean everLimited;
    private boolean everLimitedCancels;
    private boolean limitingCancels;
    private long cancelLimitStartNanos;
    private double demandPerSecond;
    private long latestReplayPerSecond;
    private long limitPerSecond;

    /** A target that will catch up within maxDurationNanos needs no limit. The limit includes cancels for at most as long. */
    public CatchUpRate(long nowNanos, long maxDurationNanos, long sourceSequence, long targetSequence) {
        startNanos = nowNanos;
        this.maxDurationNanos = maxDurationNanos;
        samples.add(new Sample(nowNanos, sourceSequence, targetSequence, 0));
    }

    /**
     * Returns the limit in entries per second, or 0 for none.
     *
     * @param transitCount the sequenced entries that the target cannot read yet; they are not its backlog
     */
    public long updateLimit(long nowNanos, long sourceSequence, long targetSequence, long transitCount) {
        Sample previous = samples.getLast();
        if (nowNanos - previous.nanos() < SAMPLE_INTERVAL_NANOS) {
            return limitPerSecond;
        }
        samples.addLast(new Sample(nowNanos, sourceSequence, targetSequence, limitPerSecond));
        latestReplayPerSecond =
                (long) ((targetSequence - previous.targetSequence()) * 1e9 / (nowNanos - previous.nanos()));
        if (samples.size() <= RATE_INTERVAL_COUNT) {
            return 0;
        }
        Sample oldest = samples.removeFirst();
        double seconds = (nowNanos - oldest.nanos()) / 1e9;
        double replayPerSecond = (targetSequence - oldest.targetSequence()) / seconds;
        double sourcePerSecond = (sourceSequence - oldest.sourceSequence()) / seconds;
        if (!everLimited) { // Afterwards, retries inflate the demand.
            demandPerSecond = sourcePerSecond;
        }
        double lagCount = (double) (sourceSequence - targetSequence - transitCount);
        if (replayPerSecond < demandPerSecond * MIN_DEMAND_SHARE) {
            limitPerSecond = 0;
        } else if (lagCount > Math.max(1, replayPerSecond * MIN_BACKLOG_SECONDS)
                && (everLimited || isTooSlow(nowNanos, lagCount, replayPerSecond))) {
            double share = Math.max(REPLAY_SHARE, FINAL_REPLAY_SHARE - lagCount / replayPerSecond);
            limitPerSecond = (long) Math.ceil(replayPerSecond * share);
            everLimited = true;
        }
        if (!everLimitedCancels && needsCancelLimit(lagCount, replayPerSecond, sourcePerSecond)) {
            everLimitedCancels = true;
            cancelLimitStartNanos = nowNanos;
        }
        limitingCancels =
                everLimitedCancels && limitPerSecond > 0 && nowNanos - cancelLimitStartNanos < maxDurationNanos;
        return limitPerSecond;
    }

    /** Returns whether the result of the last {@link #updateLimit} applies to cancels too. */
    public boolean isLimitingCancels() {
        return limitingCancels;
    }

    /** Returns the target's rate in the last interval. */
    public long getReplayPerSecond() {
        return latestReplayPerSecond;
    }

    public long getDemandPerSecond() {
        return (long) demandPerSecond;
    }

    private boolean isTooSlow(long nowNanos, double lagCount, double replayPerSecond) {
        return demandPerSecond > replayPerSecond * REPLAY_SHARE
                && (nowNanos - startNanos) / 1e9 + lagCount / demandPerSecond >= MIN_EVIDENCE_SECONDS
                && lagCount
                        > (replayPerSecond - demandPerSecond)
                                * Math.max(0, startNanos + maxDurationNanos - nowNanos)
                                / 1e9;
    }

    /** A cancel cannot be refused, so limiting it delays it. That is the last resort, and only if the catch-up then completes. */
    private boolean needsCancelLimit(double lagCount, double replayPerSecond, double sourcePerSecond) {
        for (Sample sample : samples) {
            if (sample.limitPerSecond() == 0 || sourcePerSecond <= sample.limitPerSecond() * LIMIT_TOLERANCE_FACTOR) {
                return false;
            }
        }
        double maxSeconds = maxDurationNanos / 1e9;
        return lagCount > Math.max(0, replayPerSecond - sourcePerSecond) * maxSeconds
                && lagCount <= replayPerSecond * (1 - REPLAY_SHARE) * maxSeconds * CANCEL_DURATION_SHARE;
    }
}
