package io.beacon.client;

import io.beacon.protocol.codec.TradingStatus;
import java.math.BigDecimal;

/** The content of a CONTROL outcome that concerns a whole pair. */
public sealed interface PairEvent {
    /** A TRADING_STATUS entry. */
    record StatusChange(TradingStatus tradingStatus) implements PairEvent {}

    /** A PAIR_CONFIGURATION entry. */
    record Configuration(
            int rulesVersion,
            BigDecimal tickSize,
            BigDecimal lotSize,
            long maxPriceTicks,
            long minQuantityLots,
            long maxQuantityLots,
            int maxAccountOrderCount,
            int maxRestingOrderCount)
            implements PairEvent {}

    /** A TRADING_RULES entry. */
    record Rules(long priceIncrementTicks, long quantityIncrementLots, int priceBandBasisPoints) implements PairEvent {}

    /** The epoch that an EPOCH_START entry begins or a SEAL entry announces, and its owner. */
    record OwnerChange(long epoch, int partitionId) implements PairEvent {}
}
