package io.beacon.client;

import java.math.BigDecimal;

/** A trading pair. Prices are in ticks and quantities in lots. priceBandBasisPoints is 0 for no band. */
public record Pair(
        int pairId,
        String symbol,
        BigDecimal tickSize,
        BigDecimal lotSize,
        long maxPrice,
        long minQuantity,
        long maxQuantity,
        long priceIncrement,
        long quantityIncrement,
        int priceBandBasisPoints) {

    /** A pair with increments of 1 and no price band. */
    public Pair(
            int pairId,
            String symbol,
            BigDecimal tickSize,
            BigDecimal lotSize,
            long maxPrice,
            long minQuantity,
            long maxQuantity) {
        this(pairId, symbol, tickSize, lotSize, maxPrice, minQuantity, maxQuantity, 1, 1, 0);
    }

    Pair withRules(long newPriceIncrement, long newQuantityIncrement, int newBasisPoints) {
        return new Pair(
                pairId,
                symbol,
                tickSize,
                lotSize,
                maxPrice,
                minQuantity,
                maxQuantity,
                newPriceIncrement,
                newQuantityIncrement,
                newBasisPoints);
    }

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
