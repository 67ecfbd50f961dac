package io.beacon.reference;

import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.SelfTradePrevention;

/** Trades and cancels orders, and publishes the order reports. */
final class OrderExecutor {
    interface TradeListener {
        void onTrade(long price, long quantity);
    }

    private static final int MAX_CHECKED_ORDER_COUNT = 4_096;

    private final OrderBook book;
    private final Allowances allowances;
    private final AccountScans scans;
    private final OutcomePublisher publisher;
    private final TradeListener tradeListener;

    OrderExecutor(
            OrderBook book,
            Allowances allowances,
            AccountScans scans,
            OutcomePublisher publisher,
            TradeListener tradeListener) {
        this.tradeListener = tradeListener;
        this.scans = scans;
        this.book = book;
        this.allowances = allowances;
        this.publisher = publisher;
    }

    /** Returns the placement in the ack of an accepted order that is not in the book. */
    Placement getAckPlacement(Order order) {
        return order.canRest() && !book.crossesBook(order, order.price) ? Placement.RESTING : Placement.NONE;
    }

    /** Processes an order that is not in the book, after its ack. */
    void executeOrder(Order taker, Placement ackPlacement, long quantityIncrement) {
        if (ackPlacement == Placement.RESTING) {
            book.addOrder(taker);
            return;
        }
        if (taker.orderType == OrderType.FILL_OR_KILL
                && !book.canFillCompletely(taker, getMaxCheckedOrderCount(taker))) {
            publisher.publishCancelled(taker, Placement.NONE, OutcomeReason.UNFILLED);
            return;
        }
        while (taker.getRemainingQuantity() > 0 && book.crossesBook(taker, taker.price)) {
            Order maker = book.getBestMaker(taker);
            if (scans.publishPendingReports(maker)) {
                continue;
            }
            if (!taker.isWithinBand(maker.price)) {
                publisher.publishCancelled(taker, Placement.NONE, OutcomeReason.PRICE_BAND);
                return;
            }
            if (maker.session.accountId != taker.session.accountId) {
                long affordableQuantity = allowances.computeAffordableQuantity(taker, maker.price, quantityIncrement);
                if (affordableQuantity == 0) {
                    publisher.publishCancelled(
                            taker,
                            Placement.NONE,
                            taker.orderType == OrderType.MARKET
                                    ? OutcomeReason.INSUFFICIENT_FUNDS
                                    : OutcomeReason.UNFILLED);
                    return;
                }
                long quantity = Math.min(
                        affordableQuantity, Math.min(maker.getRemainingQuantity(), taker.getRemainingQuantity()));
                tradeListener.onTrade(maker.price, quantity);
                executeTrade(maker, taker, maker.price, quantity, OutcomeReason.NONE);
                continue;
            }
            if (taker.selfTradePrevention != SelfTradePrevention.CANCEL_TAKER) {
                cancelRestingOrder(maker, OutcomeReason.SELF_TRADE);
            }
            if (taker.selfTradePrevention != SelfTradePrevention.CANCEL_MAKER) {
                publisher.publishCancelled(taker, Placement.NONE, OutcomeReason.SELF_TRADE);
                return;
            }
        }
        if (taker.getRemainingQuantity() == 0) {
            return;
        }
        if (taker.canRest()) {
            book.addOrder(taker);
            publisher.beginReport(OutcomeType.RESTED, taker, taker.session, Placement.RESTING);
            publisher.publishInChain(taker.session);
        } else {
            publisher.publishCancelled(taker, Placement.NONE, OutcomeReason.UNFILLED);
        }
    }

    private long getMaxCheckedOrderCount(Order taker) {
        boolean hasManyOrders = book.getAccountOrderCount(taker.session.accountId) > MAX_CHECKED_ORDER_COUNT;
        return scans.getRulesVersion() == 2 && (hasManyOrders || scans.hasQueuedScans())
                ? MAX_CHECKED_ORDER_COUNT
                : Long.MAX_VALUE;
    }

    private void cancelRestingOrder(Order order, OutcomeReason reason) {
        book.removeOrder(order);
        publisher.publishCancelled(order, Placement.RESTING, reason);
    }

    void executeTrade(Order maker, Order taker, long price, long quantity, OutcomeReason reason) {
        book.recordTrade(price);
        maker.filledQuantity += quantity;
        taker.filledQuantity += quantity;
        Allowances.Fees fees = allowances.settleTrade(maker, taker, price, quantity, scans.getRulesVersion() >= 5);
        publisher.publishContinuation(maker.session, ContinuationType.CLIENT_ORDER_TEXT, maker.text);
        publisher.publishContinuation(taker.session, ContinuationType.CLIENT_ORDER_TEXT, taker.text);
        finishFill(maker, true, taker, price, quantity, fees.makerFee(), reason);
        finishFill(taker, false, maker, price, quantity, fees.takerFee(), reason);
    }

    private void finishFill(
            Order order, boolean isMaker, Order otherOrder, long price, long quantity, long fee, OutcomeReason reason) {
        if (order.level != null && order.getRemainingQuantity() == 0) {
            book.removeOrder(order);
        }
        publisher
                .beginReport(OutcomeType.FILL, order, order.session, isMaker ? Placement.RESTING : Placement.NONE)
                .reason(reason)
                .price(price)
                .quantity(quantity)
                .requestSequence(fee)
                .relatedId(otherOrder.orderId);
        publisher.publishInChain(order.session);
    }
}
