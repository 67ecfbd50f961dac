package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The content of a pair's TRADING_RULES entry.
 *
 * @param priceIncrement in ticks
 * @param quantityIncrement in lots
 * @param priceBandBasisPoints is 0 for no band
 * @param revision rises with each change of these rules or of the pair's limits, so that an owner never restores older ones
 * @param referencePrice the price band's reference that an operator last set, in ticks, or 0
 * @param referenceRevision the revision that set referencePrice; a pair that has applied it ignores the price in later entries
 * @param funds null for a pair that has never had one of these settings
 */
public record TradingRules(
        long priceIncrement,
        long quantityIncrement,
        int priceBandBasisPoints,
        int revision,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long referencePrice,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int referenceRevision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FundsRules funds) {
    /** What a pair has without such an entry. */
    public static final TradingRules NONE = new TradingRules(1, 1, 0, 0, 0, 0, null);

    /** Higher revisions come from the admin API. */
    public static final int CLUSTER_FILE_REVISION = 1;

    public static final int MAX_PRICE_BAND_BASIS_POINTS = 10_000;

    public FundsRules getFundsOrNone() {
        return funds == null ? FundsRules.NONE : funds;
    }
}
