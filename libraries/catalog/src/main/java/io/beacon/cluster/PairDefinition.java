package io.beacon.cluster;

import io.beacon.protocol.Records;
import java.math.BigDecimal;
import java.util.Objects;

/**
 * A pair's properties. Only the limits and the rules can change. Prices are in ticks and quantities in lots.
 *
 * @param homePartitionId the partition that owns the pair at first, and after a surge
 */
public record PairDefinition(
        int pairId,
        String symbol,
        int journalGroup,
        int homePartitionId,
        BigDecimal tickSize,
        BigDecimal lotSize,
        long maxPrice,
        long minQuantity,
        long maxQuantity,
        int maxAccountOrderCount,
        int maxRestingOrderCount,
        TradingRules rules) {

    private static final int MAX_DECIMAL_SCALE = 18;
    private static final int MAX_SIGNIFICANT_DIGIT_COUNT = 9;

    /** A stored catalog of an older version has no rules. */
    public PairDefinition {
        rules = Objects.requireNonNullElse(rules, TradingRules.NONE);
    }

    public PairDefinition(
            int pairId,
            String symbol,
            int journalGroup,
            int homePartitionId,
            BigDecimal tickSize,
            BigDecimal lotSize,
            long maxPrice,
            long minQuantity,
            long maxQuantity,
            int maxAccountOrderCount,
            int maxRestingOrderCount) {
        this(
                pairId,
                symbol,
                journalGroup,
                homePartitionId,
                tickSize,
                lotSize,
                maxPrice,
                minQuantity,
                maxQuantity,
                maxAccountOrderCount,
                maxRestingOrderCount,
                TradingRules.NONE);
    }

    /** Commands accept a symbol or an identifier, so a symbol needs a letter. Throws IllegalArgumentException. */
    public static void requireValidSymbol(String symbol) {
        if (!symbol.matches("(?=.*[A-Za-z])[A-Za-z0-9][\\w./-]{0,31}")) {
            throw new IllegalArgumentException("symbol must be 1 to 32 letters, digits or the characters _./-, start"
                    + " with a letter or digit, and contain a letter: symbol=" + symbol);
        }
    }

    /** Throws IllegalArgumentException unless a PAIR_CONFIGURATION entry can hold the tick or lot size as written. */
    public static void requireValidIncrement(String name, BigDecimal value) {
        if (value.signum() <= 0
                || Math.abs((long) value.scale()) > MAX_DECIMAL_SCALE
                || value.setScale(Math.max(0, value.scale())).precision() > MAX_SIGNIFICANT_DIGIT_COUNT) {
            throw new IllegalArgumentException(name + " must be positive, with at most " + MAX_SIGNIFICANT_DIGIT_COUNT
                    + " significant digits and " + MAX_DECIMAL_SCALE + " decimal places: " + name + "=" + value);
        }
    }

    /** Returns a pair with the default tick size, lot size and limits. */
    public static PairDefinition createDefault(int pairId, String symbol, int journalGroup, int homePartitionId) {
        return new PairDefinition(
                pairId,
                symbol,
                journalGroup,
                homePartitionId,
                new BigDecimal("0.01"),
                new BigDecimal("0.00000001"),
                1_000_000_000_000_000L,
                1,
                1_000_000_000_000_000L,
                1_000_000,
                50_000_000);
    }

    public static PairDefinition createSessionRegistry(int homePartitionId) {
        return createDefault(Records.SESSION_REGISTRY_PAIR_ID, "session-registry", 0, homePartitionId);
    }

    public PairDefinition withPlacement(int newPairId, int newHomePartitionId) {
        return createCopy(newPairId, symbol, newHomePartitionId);
    }

    public PairDefinition withSymbol(String newSymbol) {
        return createCopy(pairId, newSymbol, homePartitionId);
    }

    private PairDefinition createCopy(int newPairId, String newSymbol, int newHomePartitionId) {
        return new PairDefinition(
                newPairId,
                newSymbol,
                journalGroup,
                newHomePartitionId,
                tickSize,
                lotSize,
                maxPrice,
                minQuantity,
                maxQuantity,
                maxAccountOrderCount,
                maxRestingOrderCount,
                rules);
    }

    public boolean isTradingPair() {
        return pairId != Records.SESSION_REGISTRY_PAIR_ID;
    }
}
