package io.beacon.bench.report;

import java.util.BitSet;

/** The milliseconds in which one pair had an intended command or a result. */
final class ResultGaps {
    private final BitSet intendedMillis = new BitSet();
    private final BitSet resultMillis = new BitSet();

    void recordSample(Sample sample) {
        intendedMillis.set((int) (sample.intendedMicros / 1000));
        if (sample.isAccepted()) {
            resultMillis.set((int) (sample.getResultMicros() / 1000));
        }
    }

    /**
     * Returns the length of the longest interval without a result that begins from startMillis to endMillis. An interval
     * in which no command was intended does not count, and one that never ends is infinite.
     */
    double findLongestGapMillis(int startMillis, int endMillis) {
        double longest = 0;
        int previous = startMillis;
        while (previous < endMillis) {
            int nextIntended = intendedMillis.nextSetBit(previous + 1);
            int nextResult = resultMillis.nextSetBit(previous + 1);
            if (nextResult < 0) {
                return nextIntended < 0 ? longest : Double.POSITIVE_INFINITY;
            }
            if (nextIntended >= 0 && nextIntended <= nextResult) {
                longest = Math.max(longest, nextResult - previous);
            }
            previous = nextResult;
        }
        return longest;
    }
}
