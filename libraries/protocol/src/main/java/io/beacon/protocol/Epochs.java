package io.beacon.protocol;

/** An epoch is (term, handoff count) in one number, so that numeric order is lexicographic order. */
public final class Epochs {
    /** Precedes every real epoch; the first term is 1. */
    public static final long NONE = 0;

    private Epochs() {}

    public static long createEpoch(int term, int handoffCount) {
        return (long) term << 32 | handoffCount;
    }

    public static int getTerm(long epoch) {
        return (int) (epoch >>> 32);
    }

    public static int getHandoffCount(long epoch) {
        return (int) epoch;
    }

    public static long getNextTermEpoch(long epoch) {
        return createEpoch(Math.incrementExact(getTerm(epoch)), 0);
    }

    public static long getNextHandoffEpoch(long epoch) {
        return createEpoch(getTerm(epoch), Math.incrementExact(getHandoffCount(epoch)));
    }

    /** Returns "term.handoffCount". */
    public static String formatEpoch(long epoch) {
        return getTerm(epoch) + "." + getHandoffCount(epoch);
    }
}
