package io.beacon.reference;

import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The section "Commands" of docs/matching-rules.md. Each try method either returns the reason for a rejection without
 * any effect, or publishes the ack and the reports and returns NONE.
 */
final class CommandProcessor {
    private final EntryDecoder entry;
    private final CommandContinuations continuations;
    private final OrderBook book;
    private final Allowances allowances;
    private final FundsCommands funds;
    private final AccountScans scans;
    private final OrderExecutor executor;
    private final OutcomePublisher publisher;
    private @Nullable PairLimits limits;
    private int rulesVersion;
    private TradingRules rules = TradingRules.NONE;

    /** Is null without a band, and before rules version 4. */
    private @Nullable BandReference bandReference;

    private TradingStatus tradingStatus = TradingStatus.OPEN;
    private boolean uncrossing;

    CommandProcessor(
            EntryDecoder entry,
            CommandContinuations continuations,
            OrderBook book,
            Allowances allowances,
            FundsCommands funds,
            AccountScans scans,
            OutcomePublisher publisher) {
        this.entry = entry;
        this.continuations = continuations;
        this.book = book;
        this.allowances = allowances;
        this.funds = funds;
        this.scans = scans;
        executor = new OrderExecutor(book, allowances, scans, publisher, this::recordTrade);
        this.publisher = publisher;
    }

    void setLimits(PairLimits limits) {
        this.limits = limits;
    }

    void setRulesVersion(int rulesVersion) {
        this.rulesVersion = rulesVersion;
        updateBandReference();
    }

    void setRules(TradingRules rules) {
        this.rules = rules;
        updateBandReference();
    }

    void setReferencePrice(long price) {
        if (bandReference != null && price > 0) {
            bandReference.setPrice(price);
        }
    }

    private void updateBandReference() {
        if (rulesVersion < 4 || !rules.hasBand()) {
            bandReference = null;
        } else if (bandReference == null) {
            bandReference = new BandReference(book.getLastTradePrice());
        }
    }

    private void recordTrade(long price, long quantity) {
        if (bandReference != null) {
            bandReference.recordTrade(price, quantity, entry.timestampNanos());
        }
    }

    void executeAuctionTrade(Order maker, Order taker, long price, long quantity) {
        executor.executeTrade(maker, taker, price, quantity, OutcomeReason.AUCTION);
        setReferencePrice(price);
    }

    /** Returns 0 without a reference. */
    long getBandReferencePrice() {
        return bandReference == null ? 0 : bandReference.getPrice();
    }

    long getPriceIncrement() {
        return Math.max(1, rules.priceIncrement());
    }

    boolean isUncrossing() {
        return uncrossing;
    }

    void setUncrossing(boolean uncrossing) {
        this.uncrossing = uncrossing;
    }

    boolean isDelisted() {
        return tradingStatus == TradingStatus.DELISTED;
    }

    TradingStatus getTradingStatus() {
        return tradingStatus;
    }

    void setTradingStatus(TradingStatus tradingStatus) {
        this.tradingStatus = tradingStatus;
    }

    void applyCommand(long entrySequence, Session session) {
        if (scans.hasQueuedScans() && checkAccess(session) == OutcomeReason.NONE) {
            publishPrecedingReports(session.accountId, Objects.requireNonNull(limits));
            releaseCancelledReservations(session.accountId);
        }
        OutcomeReason reason = tryCommand(entrySequence, session);
        if (reason != OutcomeReason.NONE) {
            publisher.beginAck(OutcomeType.REJECTED, session, continuations).reason(reason);
            publisher.publishInChain(session);
        }
    }

    private void publishPrecedingReports(int accountId, PairLimits pairLimits) {
        publishReportsOfNamedOrder(accountId, entry.clientOrderId());
        Order order = book.findOrder(accountId, entry.clientOrderId());
        if (entry.entryType() == EntryType.NEW_ORDER) {
            publishReportsOfCrossedOrders(entry.side());
            while (book.getAccountOrderCount(accountId) >= pairLimits.maxAccountOrderCount()) {
                if (!scans.isScanning(accountId) || !tryTakeStep(true)) {
                    return;
                }
                scans.advanceScan(accountId);
            }
            while (book.getOrderCount() >= pairLimits.maxRestingOrderCount()
                    && scans.hasQueuedScans()
                    && tryTakeStep(true)) {
                scans.advanceFirstQueuedScan();
            }
        } else if (entry.entryType() == EntryType.REPLACE && order != null) {
            publishReportsOfNamedOrder(accountId, entry.relatedId());
            publishReportsOfCrossedOrders(order.side);
        } else if (entry.entryType() == EntryType.LIST_ORDERS && entry.clientOrderId() == 0) {
            while (scans.isScanning(accountId)
                    && tryTakeStep(book.getAccountOrderCount(accountId) <= AccountScans.MAX_STEPS_PER_ENTRY)) {
                scans.advanceScan(accountId);
            }
        }
    }

    /** Item 6 of the preceding reports, which is in docs/funds.md. */
    private void releaseCancelledReservations(int accountId) {
        Order order = book.findOrder(accountId, entry.clientOrderId());
        Side side =
                switch (entry.entryType()) {
                    case NEW_ORDER -> entry.side();
                    case REPLACE -> order == null ? Side.NONE : order.side;
                    default -> Side.NONE;
                };
        if (allowances.isCheckEnabled() && (side == Side.BUY || side == Side.SELL)) {
            while (scans.isScanning(accountId)
                    && !allowances.coversEntry(accountId, side, entry.price(), entry.quantity())) {
                scans.advanceScan(accountId);
            }
        }
    }

    private boolean tryTakeStep(boolean freeInVersion3) {
        return (freeInVersion3 && rulesVersion >= 3) || scans.tryConsumeStep();
    }

    private void publishReportsOfNamedOrder(int accountId, long clientOrderId) {
        Order order = book.findOrder(accountId, clientOrderId);
        if (order != null) {
            scans.publishPendingReports(order);
        }
    }

    private void publishReportsOfCrossedOrders(Side side) {
        while ((side == Side.BUY || side == Side.SELL) && entry.price() >= (rulesVersion < 3 ? 1 : 0)) {
            Order maker = book.findBestOrder(side == Side.BUY ? Side.SELL : Side.BUY);
            if (maker == null
                    || !maker.isCancelled()
                    || (entry.price() != 0
                            && (side == Side.BUY ? maker.price > entry.price() : maker.price < entry.price()))) {
                return;
            }
            scans.publishPendingReports(maker);
        }
    }

    private OutcomeReason checkAccess(Session session) {
        if (session.revoked) {
            return OutcomeReason.KEY_REVOKED;
        }
        boolean placesOrder = entry.entryType() == EntryType.NEW_ORDER || entry.entryType() == EntryType.REPLACE;
        return session.disabled && placesOrder ? OutcomeReason.ACCOUNT_DISABLED : OutcomeReason.NONE;
    }

    private OutcomeReason tryCommand(long entrySequence, Session session) {
        EntryType entryType = entry.entryType();
        OutcomeReason accessReason = checkAccess(session);
        if (accessReason != OutcomeReason.NONE) {
            return accessReason;
        }
        if (limits == null) {
            return OutcomeReason.PAIR_NOT_CONFIGURED;
        }
        if (isDelisted() && entryType != EntryType.LIST_ORDERS) {
            return OutcomeReason.PAIR_DELISTED;
        }
        if (tradingStatus == TradingStatus.HALTED && entryType != EntryType.LIST_ORDERS) {
            return OutcomeReason.PAIR_HALTED;
        }
        if (uncrossing && entryType != EntryType.LIST_ORDERS) {
            return OutcomeReason.PAIR_UNCROSSING;
        }
        if (entryType == EntryType.NEW_ORDER || entryType == EntryType.REPLACE) {
            if (tradingStatus == TradingStatus.CANCEL_ONLY || book.hasUnfundedOrders()) {
                return OutcomeReason.PAIR_CANCEL_ONLY;
            }
            if (!funds.isReconciled()) {
                return OutcomeReason.FUNDS_NOT_RECONCILED;
            }
        }
        return switch (entryType) {
            case NEW_ORDER -> tryNewOrder(entrySequence, session, limits);
            case CANCEL -> tryCancel(session);
            case REPLACE -> tryReplace(session, limits);
            case MASS_CANCEL -> tryMassCancel(session);
            case LIST_ORDERS -> tryListOrders(session);
            default -> throw new IllegalArgumentException("not a client command: entryType=" + entryType);
        };
    }

    private OutcomeReason tryNewOrder(long orderId, Session session, PairLimits pairLimits) {
        Order order = new Order(orderId, session, entry.side(), entry.orderType(), entry.selfTradePrevention());
        order.clientOrderId = entry.clientOrderId();
        order.text = continuations.getText();
        order.price = entry.price();
        order.quantity = entry.quantity();
        order.remainingQuoteAmount = entry.relatedId();
        order.funded = allowances.isCheckEnabled();
        OutcomeReason reason = checkNewOrder(order, pairLimits);
        if (reason == OutcomeReason.NONE) {
            Placement placement = getAckPlacement(order);
            publisher.publishContinuation(session, ContinuationType.CLIENT_ORDER_TEXT, order.text);
            publisher.beginOrderAck(order, placement);
            publisher.publishInChain(session);
            executor.executeOrder(order, placement, rules.quantityIncrement());
        }
        return reason;
    }

    private Placement getAckPlacement(Order order) {
        return tradingStatus == TradingStatus.AUCTION ? Placement.RESTING : executor.getAckPlacement(order);
    }

    private OutcomeReason checkNewOrder(Order order, PairLimits pairLimits) {
        if (order.side != Side.BUY && order.side != Side.SELL) {
            return OutcomeReason.INVALID_SIDE;
        }
        if (order.orderType == OrderType.NONE
                || (order.orderType == OrderType.QUOTE_MARKET && (rulesVersion < 4 || order.side == Side.SELL))
                || order.orderType == OrderType.SBE_UNKNOWN
                || order.orderType == OrderType.NULL_VAL) {
            return OutcomeReason.INVALID_ORDER_TYPE;
        }
        if (order.selfTradePrevention == SelfTradePrevention.SBE_UNKNOWN
                || order.selfTradePrevention == SelfTradePrevention.NULL_VAL) {
            return OutcomeReason.INVALID_SELF_TRADE_PREVENTION;
        }
        if (order.clientOrderId <= 0) {
            return OutcomeReason.INVALID_CLIENT_ORDER_ID;
        }
        OutcomeReason reason = checkAmounts(order, pairLimits);
        if (reason != OutcomeReason.NONE) {
            return reason;
        }
        if (book.findOrder(order.session.accountId, order.clientOrderId) != null) {
            return OutcomeReason.DUPLICATE_CLIENT_ORDER_ID;
        }
        if (!allowances.hasSufficientFunds(order, entry.price(), entry.quantity())) {
            return OutcomeReason.INSUFFICIENT_FUNDS;
        }
        if (order.canRest()
                && book.getAccountOrderCount(order.session.accountId) >= pairLimits.maxAccountOrderCount()) {
            return OutcomeReason.ACCOUNT_ORDER_LIMIT;
        }
        if (order.canRest() && book.getOrderCount() >= pairLimits.maxRestingOrderCount()) {
            return OutcomeReason.BOOK_FULL;
        }
        return checkCrossing(order, order.price);
    }

    private OutcomeReason checkAmounts(Order order, PairLimits pairLimits) {
        OutcomeReason reason = pairLimits.checkPriceAndQuantity(order, entry.price(), entry.quantity(), rules);
        return reason == OutcomeReason.NONE ? allowances.checkNotional(order, entry.price(), entry.quantity()) : reason;
    }

    /** Also fixes the order's band limit. */
    private OutcomeReason checkCrossing(Order order, long price) {
        if (tradingStatus == TradingStatus.AUCTION && order.orderType != OrderType.POST_ONLY) {
            return order.canRest() ? OutcomeReason.NONE : OutcomeReason.PAIR_AUCTION;
        }
        if (!book.crossesBook(order, price)) {
            return OutcomeReason.NONE;
        }
        if (order.orderType == OrderType.POST_ONLY) {
            return OutcomeReason.POST_ONLY_WOULD_TRADE;
        }
        if (bandReference != null) {
            bandReference.endPeriodIfDue(entry.timestampNanos(), rules);
        }
        order.bandLimit = rules.computeBandLimit(order.side, rules.hasBand() ? findReferencePrice(order) : 0);
        return order.isWithinBand(book.getBestMaker(order).price) ? OutcomeReason.NONE : OutcomeReason.PRICE_BAND;
    }

    private long findReferencePrice(Order order) {
        if (bandReference != null && bandReference.getPrice() != 0) {
            return bandReference.getPrice();
        }
        return book.computeReferencePrice(quote ->
                rulesVersion < 3 || (!quote.isCancelled() && quote.session.accountId != order.session.accountId));
    }

    private @Nullable Order findOrderWithText(Session session) {
        Order order = book.findOrder(session.accountId, entry.clientOrderId());
        return order == null
                        || continuations.getText() == null
                        || continuations.getText().equals(order.text)
                ? order
                : null;
    }

    private @Nullable Order findNamedOrder(Session session) {
        Order order = findOrderWithText(session);
        if (order == null || !isScoped()) {
            return order;
        }
        boolean hasExpectedId = entry.relatedId() == 0 || entry.relatedId() == order.orderId;
        return order.side == entry.side() && order.session == session && hasExpectedId ? order : null;
    }

    private boolean isScoped() {
        return rulesVersion >= 3 && entry.side() != Side.NONE;
    }

    private long getUnscopedRelatedId() {
        return isScoped() ? 0 : entry.relatedId();
    }

    private OutcomeReason tryCancel(Session session) {
        Order order = findNamedOrder(session);
        if (order == null) {
            return OutcomeReason.UNKNOWN_ORDER;
        }
        book.removeOrder(order);
        publisher.publishContinuation(session, ContinuationType.CLIENT_ORDER_TEXT, order.text);
        publisher.beginOrderAck(order, Placement.RESTING).remainingQuantity(0).relatedId(getUnscopedRelatedId());
        publisher.publishInChain(session);
        if (order.session != session) {
            publisher.publishCancelled(order, Placement.RESTING, OutcomeReason.REQUESTED);
        }
        return OutcomeReason.NONE;
    }

    private OutcomeReason tryReplace(Session session, PairLimits pairLimits) {
        Order order = findNamedOrder(session);
        if (order == null) {
            return OutcomeReason.UNKNOWN_ORDER;
        }
        long newClientOrderId = getUnscopedRelatedId() == 0 ? order.clientOrderId : entry.relatedId();
        OutcomeReason reason = checkReplace(order, newClientOrderId, pairLimits);
        if (reason != OutcomeReason.NONE) {
            return reason;
        }
        boolean keepsPriority = entry.price() == order.price && entry.quantity() <= order.quantity;
        publisher.publishContinuation(session, ContinuationType.CLIENT_ORDER_TEXT, order.text);
        publisher.publishContinuation(session, ContinuationType.NEW_CLIENT_ORDER_TEXT, continuations.getNewText());
        if (continuations.getNewText() != null || newClientOrderId != order.clientOrderId) {
            order.text = continuations.getNewText();
        }
        book.changeClientOrderId(order, newClientOrderId);
        if (!keepsPriority) {
            book.removeOrder(order);
        }
        order.price = entry.price();
        order.quantity = entry.quantity();
        allowances.updateReservation(order);
        Placement placement = keepsPriority ? Placement.RESTING : getAckPlacement(order);
        publisher
                .beginOrderAck(order, placement)
                .clientOrderId(entry.clientOrderId())
                .relatedId(getUnscopedRelatedId());
        publisher.publishInChain(session);
        if (order.session != session) {
            publisher
                    .beginReport(OutcomeType.REPLACED, order, order.session, placement)
                    .relatedId(entry.clientOrderId());
            publisher.publishInChain(order.session);
        }
        if (!keepsPriority) {
            executor.executeOrder(order, placement, rules.quantityIncrement());
        }
        return OutcomeReason.NONE;
    }

    private OutcomeReason checkReplace(Order order, long newClientOrderId, PairLimits pairLimits) {
        boolean entersFixRange = rulesVersion >= 3
                && newClientOrderId != order.clientOrderId
                && newClientOrderId >>> Integer.SIZE == ((1 << 30) | order.session.sessionId);
        boolean hasTextWithoutNumber = continuations.getNewText() != null && getUnscopedRelatedId() == 0;
        if (newClientOrderId < 0 || entersFixRange || hasTextWithoutNumber) {
            return OutcomeReason.INVALID_CLIENT_ORDER_ID;
        }
        OutcomeReason reason = checkAmounts(order, pairLimits);
        if (reason != OutcomeReason.NONE) {
            return reason;
        }
        if (entry.quantity() <= order.filledQuantity) {
            return OutcomeReason.QUANTITY_NOT_ABOVE_FILLED;
        }
        if (newClientOrderId != order.clientOrderId
                && book.findOrder(order.session.accountId, newClientOrderId) != null) {
            return OutcomeReason.DUPLICATE_CLIENT_ORDER_ID;
        }
        if (!allowances.hasSufficientFunds(order, entry.price(), entry.quantity())) {
            return OutcomeReason.INSUFFICIENT_FUNDS;
        }
        return checkCrossing(order, entry.price());
    }

    private OutcomeReason tryMassCancel(Session session) {
        Side side = entry.side();
        if (side != Side.BUY && side != Side.SELL && side != Side.NONE) {
            return OutcomeReason.INVALID_SIDE;
        }
        publisher.beginHead(OutcomeType.ACCEPTED);
        publisher.publishInChain(session);
        scans.cancelOrders(
                session.accountId, order -> side == Side.NONE || order.side == side, OutcomeReason.MASS_CANCEL);
        return OutcomeReason.NONE;
    }

    private OutcomeReason tryListOrders(Session session) {
        if (entry.clientOrderId() == 0) {
            if (scans.isScanning(session.accountId)) {
                return OutcomeReason.REPORTS_PENDING;
            }
            publisher
                    .beginAck(OutcomeType.ACCEPTED, session, continuations)
                    .remainingQuantity(book.getAccountOrderCount(session.accountId));
            publisher.publishInChain(session);
            scans.listOrders(session);
            return OutcomeReason.NONE;
        }
        Order order = findOrderWithText(session);
        if (order == null) {
            return OutcomeReason.UNKNOWN_ORDER;
        }
        publisher.beginAck(OutcomeType.ACCEPTED, session, continuations).remainingQuantity(1);
        publisher.publishInChain(session);
        publisher.beginReport(OutcomeType.OPEN_ORDER, order, session, Placement.RESTING);
        publisher.publishInChain(session);
        return OutcomeReason.NONE;
    }
}
