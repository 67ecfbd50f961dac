package io.beacon.cluster;

/**
 * The content of a pair's TRADING_RULES entry.
 *
 * @param priceIncrement in ticks
 * @param quantityIncrement in lots
 * @param priceBandBasisPoints is 0 for no band
 * @param revision rises with each change of these rules or of the pair's limits, so that an owner never restores older ones
 */
public record TradingRules(long priceIncrement, long quantityIncrement, int priceBandBasisPoints, int revision) {
    /** What a pair has without such an entry. */
    public static final TradingRules NONE = new TradingRules(1, 1, 0, 0);

    /** Higher revisions come from the admin API. */
    public static final int CLUSTER_FILE_REVISION = 1;

    public static final int MAX_PRICE_BAND_BASIS_POINTS = 10_000;
}
