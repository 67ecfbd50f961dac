package io.beacon.client;

import java.math.BigDecimal;

/** A trading pair. maxPrice is in ticks; minQuantity and maxQuantity are in lots. */
public record Pair(
        int pairId,
        String symbol,
        BigDecimal tickSize,
        BigDecimal lotSize,
        long maxPrice,
        long minQuantity,
        long maxQuantity) {

    /** Throws IllegalArgumentException unless price is a whole number of ticks. */
    public long convertToTicks(BigDecimal price) {
        return divideExactly("price", price, tickSize);
    }

    /** Throws IllegalArgumentException unless quantity is a whole number of lots. */
    public long convertToLots(BigDecimal quantity) {
        return divideExactly("quantity", quantity, lotSize);
    }

    public BigDecimal convertToPrice(long ticks) {
        return tickSize.multiply(BigDecimal.valueOf(ticks));
    }

    public BigDecimal convertToQuantity(long lots) {
        return lotSize.multiply(BigDecimal.valueOf(lots));
    }

    private long divideExactly(String name, BigDecimal value, BigDecimal increment) {
        try {
            return value.divide(increment).longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    name + "=" + value + " is not a 64-bit multiple of " + increment.toPlainString() + ": symbol="
                            + symbol,
                    e);
        }
    }
}
