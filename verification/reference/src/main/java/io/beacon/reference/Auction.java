package io.beacon.reference;

import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;

/** The sections "Start and end", "The auction price" and "The uncross" of docs/matching-rules.md. */
final class Auction {
    private final OrderBook book;
    private final Allowances allowances;
    private final FundsCommands funds;
    private final AccountScans scans;
    private final CommandProcessor commands;
    private final OutcomePublisher publisher;

    private long price;

    Auction(
            OrderBook book,
            Allowances allowances,
            FundsCommands funds,
            AccountScans scans,
            CommandProcessor commands,
            OutcomePublisher publisher) {
        this.book = book;
        this.allowances = allowances;
        this.funds = funds;
        this.scans = scans;
        this.commands = commands;
        this.publisher = publisher;
    }

    void setTradingStatus(TradingStatus status) {
        commands.setTradingStatus(status);

        if (status != TradingStatus.OPEN) {
            commands.setUncrossing(false);
        } else if (!commands.isUncrossing() && funds.isReconciled() && !book.hasUnfundedOrders()) {
            commands.setUncrossing(true);
            price = 0;
        }
        continueUncross();
    }

    void continueUncross() {
        for (int step = 0;
                step < AccountScans.MAX_STEPS_PER_ENTRY && commands.isUncrossing() && book.isCrossed();
                step++) {
            Order bid = Objects.requireNonNull(book.findBestOrder(Side.BUY));
            Order ask = Objects.requireNonNull(book.findBestOrder(Side.SELL));
            if (!scans.publishPendingReports(bid) && !scans.publishPendingReports(ask)) {
                matchOrders(bid, ask);
            }
        }
        if (!book.isCrossed()) {
            commands.setUncrossing(false);
        }
    }

    private void matchOrders(Order bid, Order ask) {
        if (price == 0 || bid.price < price || ask.price > price) {
            price = computePrice();
        }
        boolean bidIsMaker =
                bid.orderType == ask.orderType ? bid.orderId < ask.orderId : bid.orderType == OrderType.POST_ONLY;
        List<Order> orders = bidIsMaker ? List.of(bid, ask) : List.of(ask, bid);
        long quantity = Math.min(bid.getRemainingQuantity(), ask.getRemainingQuantity());
        if (bid.session.accountId != ask.session.accountId) {
            commands.executeAuctionTrade(orders.get(0), orders.get(1), price, quantity);
            return;
        }
        for (Order order : orders) {
            if (order.getRemainingQuantity() == quantity) {
                book.removeOrder(order);
                publisher.publishCancelled(order, Placement.RESTING, OutcomeReason.SELF_TRADE);
            }
        }
        for (Order order : orders) {
            if (order.getRemainingQuantity() > quantity) {
                order.quantity -= quantity;
                allowances.updateReservation(order);
                publisher
                        .beginReport(OutcomeType.REPLACED, order, order.session, Placement.RESTING)
                        .reason(OutcomeReason.SELF_TRADE)
                        .relatedId(order.clientOrderId);
                publisher.publishInChain(order.session);
            }
        }
    }

    private long computePrice() {
        ArrayDeque<Order> bids = book.listUncancelledOrders(Side.BUY);
        ArrayDeque<Order> asks = book.listUncancelledOrders(Side.SELL);
        long pairedBidQuantity = 0;
        long pairedAskQuantity = 0;
        long low = 0;
        long high = 0;
        while (!bids.isEmpty() && !asks.isEmpty() && bids.getFirst().price >= asks.getFirst().price) {
            low = asks.getFirst().price;
            high = bids.getFirst().price;
            long quantity = Math.min(
                    bids.getFirst().getRemainingQuantity() - pairedBidQuantity,
                    asks.getFirst().getRemainingQuantity() - pairedAskQuantity);
            pairedBidQuantity = removeIfPaired(bids, pairedBidQuantity + quantity);
            pairedAskQuantity = removeIfPaired(asks, pairedAskQuantity + quantity);
        }
        low = bids.isEmpty() ? low : Math.max(low, bids.getFirst().price);
        high = asks.isEmpty() ? high : Math.min(high, asks.getFirst().price);
        long target = commands.getBandReferencePrice();
        if (target == 0) {
            target = book.getLastTradePrice() != 0 ? book.getLastTradePrice() : low + (high - low) / 2;
        }
        return Math.max(low, Math.min(high, target - target % commands.getPriceIncrement()));
    }

    /** Returns the paired quantity of the order that is first afterwards. */
    private static long removeIfPaired(ArrayDeque<Order> orders, long pairedQuantity) {
        if (pairedQuantity < orders.getFirst().getRemainingQuantity()) {
            return pairedQuantity;
        }
        orders.removeFirst();
        return 0;
    }
}
