package io.beacon.cluster;

/**
 * The content of a pair's FUNDS_RULES entry (docs/funds.md).
 *
 * @param minNotional in quote units, which are one tick times one lot
 */
public record FundsRules(boolean fundsCheck, int makerFeePpm, int takerFeePpm, long minNotional) {
    /** What a pair has without such an entry. */
    public static final FundsRules NONE = new FundsRules(false, 0, 0, 0);
}
