package io.beacon.client;

/**
 * The content of a grant or a recall (docs/funds.md).
 *
 * @param number counts the issuer's grants and recalls on one pair from 1
 * @param accountId whose allowance changes; 0 recalls fees
 * @param baseAmount in lots
 * @param quoteAmount in quote units; see {@link Pair#convertToQuoteUnits}
 */
public record Transfer(long number, int accountId, long baseAmount, long quoteAmount) {}
