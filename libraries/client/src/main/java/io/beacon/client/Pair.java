package io.beacon.client;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.protocol.codec.TradingStatus;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A trading pair. Prices are in ticks and quantities in lots. priceBandBasisPoints is 0 for no band. */
public record Pair(
        int pairId,
        String symbol,
        BigDecimal tickSize,
        BigDecimal lotSize,
        long maxPrice,
        long minQuantity,
        long maxQuantity,
        long priceIncrement,
        long quantityIncrement,
        int priceBandBasisPoints,
        TradingStatus tradingStatus,
        PairEvent.FundsRules funds) {
    private static final PairEvent.FundsRules NO_FUNDS_RULES = new PairEvent.FundsRules(false, 0, 0, 0);

    /** A pair without funds settings. */
    public Pair(
            int pairId,
            String symbol,
            BigDecimal tickSize,
            BigDecimal lotSize,
            long maxPrice,
            long minQuantity,
            long maxQuantity,
            long priceIncrement,
            long quantityIncrement,
            int priceBandBasisPoints,
            TradingStatus tradingStatus) {
        this(
                pairId,
                symbol,
                tickSize,
                lotSize,
                maxPrice,
                minQuantity,
                maxQuantity,
                priceIncrement,
                quantityIncrement,
                priceBandBasisPoints,
                tradingStatus,
                NO_FUNDS_RULES);
    }

    /** An open pair with increments of 1 and no price band. */
    public Pair(
            int pairId,
            String symbol,
            BigDecimal tickSize,
            BigDecimal lotSize,
            long maxPrice,
            long minQuantity,
            long maxQuantity) {
        this(pairId, symbol, tickSize, lotSize, maxPrice, minQuantity, maxQuantity, 1, 1, 0, TradingStatus.OPEN);
    }

    Pair withRules(long newPriceIncrement, long newQuantityIncrement, int newBasisPoints, TradingStatus newStatus) {
        return new Pair(
                pairId,
                symbol,
                tickSize,
                lotSize,
                maxPrice,
                minQuantity,
                maxQuantity,
                newPriceIncrement,
                newQuantityIncrement,
                newBasisPoints,
                newStatus);
    }

    private Pair withFunds(PairEvent.FundsRules newFunds) {
        return new Pair(
                pairId,
                symbol,
                tickSize,
                lotSize,
                maxPrice,
                minQuantity,
                maxQuantity,
                priceIncrement,
                quantityIncrement,
                priceBandBasisPoints,
                tradingStatus,
                newFunds);
    }

    /** Throws IllegalArgumentException unless price is a whole number of ticks. */
    public long convertToTicks(BigDecimal price) {
        return divideExactly("price", price, tickSize);
    }

    /** Throws IllegalArgumentException unless quantity is a whole number of lots. */
    public long convertToLots(BigDecimal quantity) {
        return divideExactly("quantity", quantity, lotSize);
    }

    /** Throws IllegalArgumentException unless amount is a whole number of quote units, which are one tick times one lot. */
    public long convertToQuoteUnits(BigDecimal amount) {
        return divideExactly("amount", amount, tickSize.multiply(lotSize));
    }

    public BigDecimal convertToQuoteAmount(long quoteUnits) {
        return tickSize.multiply(lotSize).multiply(BigDecimal.valueOf(quoteUnits));
    }

    public BigDecimal convertToPrice(long ticks) {
        return tickSize.multiply(BigDecimal.valueOf(ticks));
    }

    public BigDecimal convertToQuantity(long lots) {
        return lotSize.multiply(BigDecimal.valueOf(lots));
    }

    private long divideExactly(String name, BigDecimal value, BigDecimal increment) {
        try {
            return value.divide(increment).longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    name + "=" + value + " is not a 64-bit multiple of " + increment.toPlainString() + ": symbol="
                            + symbol,
                    e);
        }
    }

    /** The decoder's buffer ends with the frame, which shows whether the last group is present. */
    static PairListDecoder wrapPairList(DirectBuffer buffer, int offset, int length) {
        return Messages.wrapMessage(new PairListDecoder(), new UnsafeBuffer(buffer, offset, length), 0);
    }

    static List<Pair> decodePairs(PairListDecoder message) {
        List<Pair> pairs = new ArrayList<>();
        for (PairListDecoder.PairsDecoder pair : message.pairs()) {
            pairs.add(new Pair(
                    pair.pairId(),
                    pair.symbol(),
                    BigDecimal.valueOf(pair.tickUnscaledValue(), pair.tickScale()),
                    BigDecimal.valueOf(pair.lotUnscaledValue(), pair.lotScale()),
                    pair.maxPrice(),
                    pair.minQuantity(),
                    pair.maxQuantity()));
        }
        int index = 0;
        for (PairListDecoder.RulesDecoder rules : message.rules()) {
            pairs.set(
                    index,
                    pairs.get(index)
                            .withRules(
                                    rules.priceIncrement(),
                                    rules.quantityIncrement(),
                                    rules.priceBandBasisPoints(),
                                    rules.tradingStatus()));
            index++;
        }
        Map<Integer, PairEvent.FundsRules> fundsByPairId = new HashMap<>();
        if (message.limit() < message.buffer().capacity()) {
            for (PairListDecoder.FundsDecoder funds : message.funds()) {
                fundsByPairId.put(
                        funds.pairId(),
                        new PairEvent.FundsRules(
                                funds.fundsCheck() == BooleanType.TRUE,
                                funds.makerFeePpm(),
                                funds.takerFeePpm(),
                                funds.minNotional()));
            }
        }
        return pairs.stream()
                .map(pair -> pair.withFunds(fundsByPairId.getOrDefault(pair.pairId(), NO_FUNDS_RULES)))
                .toList();
    }
}
