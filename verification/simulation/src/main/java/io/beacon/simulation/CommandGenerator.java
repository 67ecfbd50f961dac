package io.beacon.simulation;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** Draws commands of every kind around one price, so that orders trade, rest, are cancelled and are rejected. */
final class CommandGenerator {
    static final int MIDDLE_PRICE = 1000;
    private static final int RECENT_ORDER_COUNT = 12;
    private static final List<OrderType> ORDER_TYPES =
            List.of(OrderType.IMMEDIATE_OR_CANCEL, OrderType.FILL_OR_KILL, OrderType.POST_ONLY, OrderType.MARKET);
    private static final List<SelfTradePrevention> PREVENTIONS = List.of(
            SelfTradePrevention.CANCEL_TAKER, SelfTradePrevention.CANCEL_MAKER, SelfTradePrevention.CANCEL_BOTH);

    boolean drawsQuoteAmounts;
    boolean usesTexts;

    private final Choices choices;
    private final int priceRange;
    private final Long2LongHashMap lastOrderIdsByAccountAndPair = new Long2LongHashMap(0);

    CommandGenerator(Choices choices) {
        this.choices = choices;
        priceRange = choices.pickInt(3, 20, 500);
    }

    Trader.Command drawCommand(int accountId, int pairId) {
        Trader.Command command = drawNumberedCommand(accountId, pairId);
        return usesTexts ? TextIdentifiers.addTexts(command) : command;
    }

    private Trader.Command drawNumberedCommand(int accountId, int pairId) {
        long key = (long) accountId << 32 | pairId;
        long recentOrderId =
                Math.max(1, lastOrderIdsByAccountAndPair.get(key) - choices.drawInt(0, RECENT_ORDER_COUNT));
        Side side = choices.drawPercent(50) ? Side.BUY : Side.SELL;
        int kind = choices.drawInt(0, 99);
        if (kind < 68) {
            OrderType type = choices.drawPercent(70) ? OrderType.GOOD_TILL_CANCELLED : choices.pickElement(ORDER_TYPES);
            boolean hasQuoteAmount = drawsQuoteAmounts && type == OrderType.MARKET && side == Side.BUY && kind % 2 == 0;
            return new Trader.Command(
                    pairId,
                    EntryType.NEW_ORDER,
                    side,
                    hasQuoteAmount ? OrderType.QUOTE_MARKET : type,
                    choices.pickElement(PREVENTIONS),
                    choices.drawPercent(2) ? recentOrderId : createOrderId(key),
                    type == OrderType.MARKET ? 0 : drawPrice(side),
                    drawQuantity(),
                    hasQuoteAmount ? (long) kind * MIDDLE_PRICE / 8 : 0);
        }
        if (kind < 82) {
            return Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, recentOrderId);
        }
        if (kind < 96) {
            return new Trader.Command(
                    pairId,
                    EntryType.REPLACE,
                    Side.NONE,
                    OrderType.NONE,
                    SelfTradePrevention.CANCEL_TAKER,
                    recentOrderId,
                    drawPrice(side),
                    drawQuantity(),
                    choices.drawPercent(50) ? 0 : createOrderId(key));
        }
        if (kind < 98) {
            return Trader.Command.createWithoutOrder(
                    pairId, EntryType.MASS_CANCEL, choices.drawPercent(30) ? Side.NONE : side, 0);
        }
        return Trader.Command.createWithoutOrder(
                pairId, EntryType.LIST_ORDERS, Side.NONE, choices.drawPercent(50) ? 0 : recentOrderId);
    }

    private long createOrderId(long key) {
        long clientOrderId = lastOrderIdsByAccountAndPair.get(key) + 1;
        lastOrderIdsByAccountAndPair.put(key, clientOrderId);
        return clientOrderId;
    }

    /** About a quarter of the prices cross the middle. */
    private long drawPrice(Side side) {
        int distance = choices.drawInt(-priceRange / 3, priceRange);
        return side == Side.BUY ? MIDDLE_PRICE - distance : MIDDLE_PRICE + distance;
    }

    /** 0 is invalid, and a large quantity sweeps many orders. */
    private long drawQuantity() {
        return choices.drawPercent(4) ? choices.pickInt(0, 300) : choices.drawInt(1, 10);
    }
}
