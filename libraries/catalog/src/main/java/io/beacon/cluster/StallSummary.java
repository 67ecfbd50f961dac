package io.beacon.cluster;

import io.beacon.protocol.codec.StallReportDecoder;
import io.beacon.protocol.codec.StallReportEncoder;

/**
 * The recent stalls of one member: the intervals in which its process could not run, whatever its own load was.
 *
 * @param shortWindow the last 100 ms, which show a severe shortage of CPU time soonest
 * @param longWindow the last second, which shows a mild one
 * @param burstFraction the stalled fraction of the time since the end of a recent stall, or 0 after a single one
 * @param longestStallNanos the longest stall since the previous summary
 */
public record StallSummary(Window shortWindow, Window longWindow, double burstFraction, long longestStallNanos) {
    public static final StallSummary NONE = new StallSummary(new Window(0, 0), new Window(0, 0), 0, 0);

    /** No member is slow below these fractions. One stall alone adds at most three quarters of each. */
    public static final double MIN_SHORT_FRACTION = 0.2;

    public static final double MIN_LONG_FRACTION = 0.1;

    /**
     * One exponentially weighted window.
     *
     * @param fraction the stalled fraction of the window
     * @param peakFraction its highest value of the last seconds
     */
    public record Window(double fraction, double peakFraction) {}

    /** Returns the higher of the two windows' fractions. */
    public double getStalledFraction() {
        return Math.max(shortWindow.fraction(), longWindow.fraction());
    }

    public static StallSummary decodeReport(StallReportDecoder report) {
        return new StallSummary(
                new Window(report.shortFraction(), report.shortPeakFraction()),
                new Window(report.longFraction(), report.longPeakFraction()),
                report.burstFraction(),
                report.longestStallNanos());
    }

    void encodeReport(StallReportEncoder report) {
        report.shortFraction((float) shortWindow.fraction())
                .shortPeakFraction((float) shortWindow.peakFraction())
                .longFraction((float) longWindow.fraction())
                .longPeakFraction((float) longWindow.peakFraction())
                .burstFraction((float) burstFraction)
                .longestStallNanos(longestStallNanos);
    }
}
