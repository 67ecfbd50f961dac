package io.beacon.cluster;

import io.beacon.protocol.Records;
import java.math.BigDecimal;

/**
 * A pair's fixed properties. Prices are in ticks and quantities in lots.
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
        int maxRestingOrderCount) {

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

    public boolean isTradingPair() {
        return pairId != Records.SESSION_REGISTRY_PAIR_ID;
    }
}
