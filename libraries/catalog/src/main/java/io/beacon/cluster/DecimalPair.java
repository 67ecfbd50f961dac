package io.beacon.cluster;

/** A trading pair with the units that convert its ticks and lots to and from decimal text. */
public record DecimalPair(PairDefinition definition, DecimalUnit tick, DecimalUnit lot) {
    public DecimalPair(PairDefinition definition) {
        this(definition, new DecimalUnit(definition.tickSize()), new DecimalUnit(definition.lotSize()));
    }

    public int getPairId() {
        return definition.pairId();
    }

    public String getSymbol() {
        return definition.symbol();
    }
}
