package io.beacon.protocol;

import io.beacon.protocol.codec.OutcomeDecoder;

/** The fee arithmetic of docs/funds.md. */
public final class Fees {
    /** A rate of 100%, in parts per million. */
    public static final int MAX_FEE_PPM = 1_000_000;

    private Fees() {}

    /** Returns the fee on amount, which is not negative, rounded down. No intermediate value overflows. */
    public static long computeFee(long amount, int feePpm) {
        return amount / MAX_FEE_PPM * feePpm + amount % MAX_FEE_PPM * feePpm / MAX_FEE_PPM;
    }

    /** Returns the part of the fee that {@link #computeFee} omits, in millionths of a unit. */
    public static long computeFeeFraction(long amount, int feePpm) {
        return amount % MAX_FEE_PPM * feePpm % MAX_FEE_PPM;
    }

    /** Returns the fee of a FILL: lots for a buy, and quote units for a sell. */
    public static long getFee(OutcomeDecoder fill) {
        return fill.requestSequence();
    }
}
