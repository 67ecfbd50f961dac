package io.beacon.cluster;

import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;

/** A trading pair with the units that convert its ticks and lots to and from decimal text. */
public record DecimalPair(PairDefinition definition, DecimalUnit tick, DecimalUnit lot, TradingStatus tradingStatus) {
    public DecimalPair(PairDefinition definition) {
        this(definition, TradingStatus.OPEN);
    }

    public DecimalPair(PairDefinition definition, TradingStatus tradingStatus) {
        this(definition, new DecimalUnit(definition.tickSize()), new DecimalUnit(definition.lotSize()), tradingStatus);
    }

    /** Returns the unit of quote amounts, which is one tick times one lot. */
    public DecimalUnit createQuoteUnit() {
        return new DecimalUnit(definition.tickSize().multiply(definition.lotSize()));
    }

    public int getPairId() {
        return definition.pairId();
    }

    public String getSymbol() {
        return definition.symbol();
    }

    /** Returns the unit of the asset that side receives, and pays its fee in. */
    public DecimalUnit getFeeUnit(Side side) {
        return side == Side.BUY ? lot : createQuoteUnit();
    }
}
