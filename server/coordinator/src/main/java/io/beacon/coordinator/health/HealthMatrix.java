package io.beacon.coordinator.health;

import static io.beacon.cluster.StallSummary.MIN_LONG_FRACTION;
import static io.beacon.cluster.StallSummary.MIN_SHORT_FRACTION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.StallSummary;
import io.beacon.runtime.PeerLiveness;
import java.util.List;

/**
 * The rows of the running members of one role. Whether one of them is slow is a pure function of them: it stalls, or its link
 * delays a probe, far more than most of the others do. Neither depends on its load. See journal/slow-members.md.
 */
public final class HealthMatrix {

    /** A slow member's stalled fraction is this multiple of its peers' highest recent one. The short window fluctuates more. */
    private static final double SHORT_FACTOR = 3;

    private static final double LONG_FACTOR = 2.5;
    /** A member that is slow stays so down to this share of each threshold. */
    private static final double HYSTERESIS_FACTOR = 0.5;
    /** Above this stalled fraction, each step of a handoff would wait for a stall. */
    private static final double MIN_STARVED_FRACTION = 2.0 / 3;

    /** The shortest response time of a probe that shows a slow link. */
    public static final long MIN_LINK_DELAY_NANOS = MILLISECONDS.toNanos(8);

    public enum Finding {
        NONE,
        /** It stalls, and still runs often enough to hand its work over. */
        STALLING,
        /** It stalls for most of the time. */
        STARVED,
        /** It does not stall, but every probe is late. */
        SLOW_LINK
    }

    /**
     * What is known of one member.
     *
     * @param linkDelayNanos the shortest of its consecutive late probes, or 0
     * @param responseTimeNanos the mean round trip of a ping, which includes its load, or 0
     * @param pauseTimeoutNanos the silence that its own recent stalls explain
     */
    public record Row(StallSummary stalls, long linkDelayNanos, long responseTimeNanos, long pauseTimeoutNanos) {}

    private final boolean hasPeers;
    private final PeerValues shortPeaks;
    private final PeerValues longPeaks;
    private final PeerValues responseTimes;
    private final PeerValues pauseTimeouts;

    public HealthMatrix(List<Row> rows) {
        hasPeers = rows.size() > 1;
        shortPeaks = new PeerValues(rows, row -> row.stalls().shortWindow().peakFraction());
        longPeaks = new PeerValues(rows, row -> row.stalls().longWindow().peakFraction());
        responseTimes = new PeerValues(rows, row -> (double) row.responseTimeNanos());
        pauseTimeouts = new PeerValues(rows, row -> (double) row.pauseTimeoutNanos());
    }

    /** row must be one of this matrix. wasSlow lowers the thresholds, so that a fluctuation ends no slowness. */
    public Finding classifyMember(Row row, boolean wasSlow) {
        if (!hasPeers) {
            return Finding.NONE;
        }
        StallSummary stalls = row.stalls();
        double thresholdFactor = wasSlow ? HYSTERESIS_FACTOR : 1;
        double shortThreshold = computeThreshold(stalls.shortWindow(), shortPeaks, SHORT_FACTOR, MIN_SHORT_FRACTION);
        double longThreshold = computeThreshold(stalls.longWindow(), longPeaks, LONG_FACTOR, MIN_LONG_FRACTION);
        if (stalls.shortWindow().fraction() >= shortThreshold && stalls.burstFraction() >= MIN_STARVED_FRACTION) {
            return Finding.STARVED;
        }
        // A few stalls in a row exceed the short threshold by chance, and add little to the long window.
        double confirmationThreshold = computeThreshold(stalls.longWindow(), longPeaks, 1, MIN_LONG_FRACTION / 2);
        boolean severe = stalls.shortWindow().fraction() >= thresholdFactor * shortThreshold;
        if (stalls.longWindow().fraction() >= thresholdFactor * (severe ? confirmationThreshold : longThreshold)) {

            return Finding.STALLING;
        }
        double peerResponseNanos = responseTimes.getMedianOfOthers((double) row.responseTimeNanos());
        boolean linkSlow = stalls.burstFraction() == 0
                && row.linkDelayNanos()
                        >= Math.max((double) MIN_LINK_DELAY_NANOS, PeerLiveness.SLOW_FACTOR * peerResponseNanos);
        return linkSlow ? Finding.SLOW_LINK : Finding.NONE;
    }

    /** Returns the silence after which the member counts as stopped. The stalls of a minority of its peers do not lengthen it. */
    public long computePauseTimeoutNanos(Row row) {
        return Math.max(
                row.pauseTimeoutNanos(), (long) pauseTimeouts.getMedianOfOthers((double) row.pauseTimeoutNanos()));
    }

    private static double computeThreshold(StallSummary.Window window, PeerValues peaks, double factor, double margin) {
        double peerFraction = peaks.getMedianOfOthers(window.peakFraction());
        return Math.max(factor * peerFraction, peerFraction + margin);
    }
}
