package io.beacon.client;

import io.beacon.protocol.ConfigurationFields;
import io.beacon.protocol.codec.TradingStatus;

/** The content of a CONTROL outcome that concerns a whole pair. */
public sealed interface PairEvent {
    /** A TRADING_STATUS entry. */
    record StatusChange(TradingStatus tradingStatus) implements PairEvent {}

    /** A PAIR_CONFIGURATION entry. */
    record Configuration(ConfigurationFields fields) implements PairEvent {}

    /** A TRADING_RULES entry. */
    record Rules(long priceIncrementTicks, long quantityIncrementLots, int priceBandBasisPoints) implements PairEvent {}

    /** A FUNDS_RULES entry. */
    record FundsRules(boolean fundsCheck, int makerFeePpm, int takerFeePpm, long minNotionalUnits)
            implements PairEvent {}

    /** The epoch that an EPOCH_START entry begins or a SEAL entry announces, and its owner. */
    record OwnerChange(long epoch, int partitionId) implements PairEvent {}
}
