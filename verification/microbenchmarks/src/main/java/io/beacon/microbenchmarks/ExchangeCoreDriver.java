package io.beacon.microbenchmarks;

import exchange.core2.collections.objpool.ObjectsPool;
import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.SymbolType;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.cmd.OrderCommandType;
import exchange.core2.core.common.config.LoggingConfiguration;
import exchange.core2.core.orderbook.IOrderBook;
import exchange.core2.core.orderbook.OrderBookDirectImpl;
import exchange.core2.core.orderbook.OrderBookEventsHelper;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.HashMap;
import java.util.Map;

/**
 * Drives the faster of exchange-core's two order books, without its risk engine or its ring buffer. It starts with a
 * full book. Unlike a PairState, that book keeps no sessions, per-account lists or state hash, and writes no acks.
 */
final class ExchangeCoreDriver implements BookDriver {
    // Tables by raw value keep unpredictable branches out of the conversion.
    private static final OrderCommandType[] COMMAND_TYPES = new OrderCommandType[4];
    private static final OrderType[] ORDER_TYPES = new OrderType[3];
    private static final OrderAction[] ACTIONS = new OrderAction[3];

    static {
        COMMAND_TYPES[EntryType.NEW_ORDER.value()] = OrderCommandType.PLACE_ORDER;
        COMMAND_TYPES[EntryType.CANCEL.value()] = OrderCommandType.CANCEL_ORDER;
        COMMAND_TYPES[EntryType.REPLACE.value()] = OrderCommandType.MOVE_ORDER;
        ORDER_TYPES[io.beacon.protocol.codec.OrderType.GOOD_TILL_CANCELLED.value()] = OrderType.GTC;
        ORDER_TYPES[io.beacon.protocol.codec.OrderType.IMMEDIATE_OR_CANCEL.value()] = OrderType.IOC;
        ACTIONS[Side.BUY.value()] = OrderAction.BID;
        ACTIONS[Side.SELL.value()] = OrderAction.ASK;
    }

    private final CommandStream stream;
    private final IOrderBook book;
    private final EntryDecoder entry = new EntryDecoder();
    private final OrderCommand command = new OrderCommand();
    private int appliedSequence;

    private long tradeChecksum;

    ExchangeCoreDriver(CommandStream stream) {
        this.stream = stream;
        appliedSequence = stream.getSettingsEntryCount();
        Map<Integer, Integer> poolSizes = new HashMap<>();
        poolSizes.put(ObjectsPool.DIRECT_ORDER, 1 << 20);
        for (int type : new int[] {
            ObjectsPool.DIRECT_BUCKET,
            ObjectsPool.ART_NODE_4,
            ObjectsPool.ART_NODE_16,
            ObjectsPool.ART_NODE_48,
            ObjectsPool.ART_NODE_256
        }) {
            poolSizes.put(type, 1 << 16);
        }
        book = new OrderBookDirectImpl(
                CoreSymbolSpecification.builder()
                        .type(SymbolType.CURRENCY_EXCHANGE_PAIR)
                        .build(),
                new ObjectsPool(poolSizes),
                OrderBookEventsHelper.NON_POOLED_EVENTS_HELPER,
                LoggingConfiguration.DEFAULT);
        command.reserveBidPrice = Long.MAX_VALUE;
        applyEntries(stream.getSetupEntryCount() - appliedSequence);
    }

    @Override
    public void applyEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            applyEntry(++appliedSequence);
        }
    }

    @Override
    public void verifyTrades() {
        stream.verifyTrades(appliedSequence, tradeChecksum);
    }

    @SuppressWarnings("NullAway") // exchange-core has no nullness annotations.
    private void applyEntry(int sequence) {
        entry.wrap(stream.getEntries(), CommandStream.getOffset(sequence));
        command.command = COMMAND_TYPES[entry.entryTypeRaw()];
        command.orderType = ORDER_TYPES[entry.orderTypeRaw()];
        command.action = ACTIONS[entry.sideRaw()];
        command.uid = entry.accountId();
        command.orderId = entry.clientOrderId();
        command.price = entry.price();
        command.size = entry.quantity();
        command.resultCode = CommandResultCode.VALID_FOR_MATCHING_ENGINE;
        command.matcherEvent = null;
        CommandResultCode resultCode = IOrderBook.processCommand(book, command);
        if (resultCode != CommandResultCode.SUCCESS) {
            throw new IllegalStateException(
                    "exchange-core failed: sequence=" + sequence + ", resultCode=" + resultCode);
        }
        for (MatcherTradeEvent trade = command.matcherEvent; trade != null; trade = trade.nextEvent) {
            if (trade.eventType == MatcherEventType.TRADE) {
                tradeChecksum = CommandStream.addTrade(tradeChecksum, trade.matchedOrderId, trade.price, trade.size);
            }
        }
    }
}
