package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The orders that a shard may have in flight on all pairs of one partition together. The limit follows the rate at which the
 * partition has recently returned results, so it bounds a burst before the partition has measured its own saturation. The rest of
 * the burst waits in the gateway, where it can still be refused or sent to the next owner.
 *
 * <p>An order is charged only for {@link #INTERVAL_COUNT} intervals. A steady flow therefore continues during a stall, and a
 * stalled pair does not keep the credits of the others. See journal/credit-pool.md.
 */
final class CreditPool {
    static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    static final int MIN_CREDIT_COUNT = 256;

    private static final int INTERVAL_COUNT = 3;

    /** A peak counts for one to two periods of this many intervals. */
    private static final int PEAK_INTERVAL_COUNT = 100;

    /** The orders without a result, by the number of the interval in which they were forwarded, modulo the length. */
    private final int[] orderCounts = new int[INTERVAL_COUNT];

    private final long startNanos;
    private long intervalNumber;
    private int chargedCount;
    private int intervalResultCount;
    private int peakResultCount;
    private int previousPeakResultCount;

    CreditPool(long nowNanos) {
        startNanos = nowNanos;
    }

    boolean hasCredit(long nowNanos) {
        advanceInterval(nowNanos);
        return chargedCount < MIN_CREDIT_COUNT + INTERVAL_COUNT * Math.max(peakResultCount, previousPeakResultCount);
    }

    void chargeOrder(long nowNanos) {
        advanceInterval(nowNanos);
        orderCounts[getIndex(intervalNumber)]++;
        chargedCount++;
    }

    /** chargeNanos is the argument of the order's {@link #chargeOrder}. */
    void releaseOrder(long chargeNanos) {
        long chargeIntervalNumber = getIntervalNumber(chargeNanos);
        if (intervalNumber - chargeIntervalNumber < INTERVAL_COUNT) {
            orderCounts[getIndex(chargeIntervalNumber)]--;
            chargedCount--;
        }
    }

    /** Counts the result of any command. */
    void recordResult(long nowNanos) {
        advanceInterval(nowNanos);
        peakResultCount = Math.max(peakResultCount, ++intervalResultCount);
    }

    private void advanceInterval(long nowNanos) {
        long newNumber = getIntervalNumber(nowNanos);
        if (newNumber <= intervalNumber) {
            return;
        }
        for (long number = intervalNumber + 1;
                number <= Math.min(newNumber, intervalNumber + INTERVAL_COUNT);
                number++) {
            chargedCount -= orderCounts[getIndex(number)];
            orderCounts[getIndex(number)] = 0;
        }
        long endedPeriodCount = newNumber / PEAK_INTERVAL_COUNT - intervalNumber / PEAK_INTERVAL_COUNT;
        if (endedPeriodCount > 0) {
            previousPeakResultCount = endedPeriodCount == 1 ? peakResultCount : 0;
            peakResultCount = 0;
        }
        intervalResultCount = 0;
        intervalNumber = newNumber;
    }

    private long getIntervalNumber(long nanos) {
        return (nanos - startNanos) / INTERVAL_NANOS;
    }

    private static int getIndex(long number) {
        return (int) (number % INTERVAL_COUNT);
    }
}
