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

    private record Sample(long nanos, long sourceSequence, long targetSequence) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final long startNanos;
    private final long deadlineNanos;
    private boolean everLimited;
    private double demandPerSecond;
    private long latestReplayPerSecond;
    private long limitPerSecond;

    /** A target that will catch up within maxDurationNanos needs no limit. */
    public CatchUpRate(long nowNanos, long maxDurationNanos, long sourceSequence, long targetSequence) {
        startNanos = nowNanos;
        deadlineNanos = nowNanos + maxDurationNanos;
        samples.add(new Sample(nowNanos, sourceSequence, targetSequence));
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
        samples.addLast(new Sample(nowNanos, sourceSequence, targetSequence));
        latestReplayPerSecond =
                (long) ((targetSequence - previous.targetSequence()) * 1e9 / (nowNanos - previous.nanos()));
        if (samples.size() <= RATE_INTERVAL_COUNT) {
            return 0;
        }
        Sample oldest = samples.removeFirst();
        double seconds = (nowNanos - oldest.nanos()) / 1e9;
        double replayPerSecond = (targetSequence - oldest.targetSequence()) / seconds;
        if (!everLimited) { // Afterwards, retries inflate the demand.
            demandPerSecond = (sourceSequence - oldest.sourceSequence()) / seconds;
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
        return limitPerSecond;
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
                && lagCount > (replayPerSecond - demandPerSecond) * Math.max(0, deadlineNanos - nowNanos) / 1e9;
    }
}
