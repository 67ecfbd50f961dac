package io.beacon.microbenchmarks;

/** The size of a benchmark's book, and the prices and accounts over which its orders are spread. */
public enum BookShape {
    SMALL(1_000, 375, 1_000),
    SMALL_MANY_ACCOUNTS(1_000, 375, 60_000),
    DEEP(2_000_000, 5_000, 60_000),
    DEEP_10M(10_000_000, 5_000, 60_000),
    /** Nearly every order is alone in its level. */
    SPARSE(2_000_000, 1L << 48, 60_000),
    SINGLE_PRICE(2_000_000, 1, 60_000),
    /** The prices of the last two shapes are not uniform. They follow the default of a scenario's flow. */
    LOGNORMAL(5_000, 100_000, 1_000),
    /** The hot pair of the scenario slice. */
    DEEP_LOGNORMAL(2_000_000, 100_000, 2_000);

    final int restingOrderCount;
    final long priceCountPerSide;
    final int accountCount;

    BookShape(int restingOrderCount, long priceCountPerSide, int accountCount) {
        this.restingOrderCount = restingOrderCount;
        this.priceCountPerSide = priceCountPerSide;
        this.accountCount = accountCount;
    }
}
