package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.codec.OutcomeReason;

/** Applies NEW_ORDER. */
final class NewOrderHandler extends CommandHandler {
    private final IncomingOrder incomingOrder;

    NewOrderHandler(
            PairControls controls,
            SessionTable sessions,
            OrderBook book,
            OutcomeWriter outcomes,
            IncomingOrder incomingOrder) {
        super(controls, sessions, book, outcomes);
        this.incomingOrder = incomingOrder;
    }

    @Override
    boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator) {
        OutcomeReason reason = checkNewOrderFields(entry);
        if (reason != NONE) {
            return rejectEntry(entry, session, reason);
        }
        if (findNamedOrder(entry, sessionIndex, session, locator) != NO_RECORD) {
            return rejectEntry(entry, session, OutcomeReason.DUPLICATE_CLIENT_ORDER_ID);
        }
        FundsLedger funds = book.getFunds();
        if (funds != null && !isFundedOutOfLine(funds, entry, session)) {
            return rejectEntry(entry, session, OutcomeReason.INSUFFICIENT_FUNDS);
        }
        int orderType = EntryRecord.getOrderType(entry);
        if (!OrderTypes.canRest(orderType)) {
            return startTakerOutOfLine(entry, sessionIndex, session);
        }
        long account = sessions.getAccount(sessionIndex, session);
        reason = controls.checkOrderCounts(getInt(account + SessionTable.ACCOUNT_ORDER_COUNT), book.getOrderCount());
        if (reason != NONE) {
            return rejectEntry(entry, session, reason);
        }
        if (book.isCrossing(EntryRecord.getSide(entry), EntryRecord.getPrice(entry))) {
            if (OrderTypes.isPostOnly(orderType)) {
                return rejectEntry(entry, session, OutcomeReason.POST_ONLY_WOULD_TRADE);
            }
            if (!controls.isInAuction()) {
                return startTakerOutOfLine(entry, sessionIndex, session);
            }
        }
        int index = book.allocateOrder();
        long order = book.getAddress(index);
        initializeOrder(order, entry, sessionIndex);
        book.addOrder(index, order, account, locator);
        outcomes.appendNewOrderAck(entry, session, true);
        return false;
    }

    private boolean startTakerOutOfLine(long entry, int sessionIndex, long session) {
        if (controls.isInAuction()) {
            return rejectEntry(entry, session, OutcomeReason.PAIR_AUCTION);
        }
        if (!incomingOrder.tryFindQuotes(entry, sessionIndex, session)) {
            return true;
        }
        if (!incomingOrder.trySetLimits(EntryRecord.getSide(entry), EntryRecord.getPrice(entry))) {
            return rejectEntry(entry, session, OutcomeReason.PRICE_BAND);
        }
        initializeOrder(incomingOrder.getAddress(), entry, sessionIndex);
        outcomes.appendNewOrderAck(entry, session, false);
        incomingOrder.start(EntryRecord.getRelatedId(entry));
        return true;
    }

    private void initializeOrder(long order, long entry, int sessionIndex) {
        OrderRecord.initializeOrder(order, entry, outcomes.getEntrySequence(), sessionIndex);
        if (EntryRecord.getContinuationCount(entry) != 0) {
            book.getFieldTable().addFieldsOutOfLine(order, outcomes.commandFields);
        }
    }

    private static boolean isFundedOutOfLine(FundsLedger funds, long entry, long session) {
        int side = EntryRecord.getSide(entry);
        // The cost of a MARKET buy is 0, because it has no price.
        long requiredAmount = OrderTypes.hasQuoteAmount(EntryRecord.getOrderType(entry))
                ? EntryRecord.getRelatedId(entry)
                : Math.max(
                        1, FundsLedger.computeCost(side, EntryRecord.getPrice(entry), EntryRecord.getQuantity(entry)));
        return funds.getFreeAmount(SessionTable.getAccountId(session), side) >= requiredAmount;
    }

    private OutcomeReason checkNewOrderFields(long entry) {
        OutcomeReason reason = controls.checkTradingAllowed();
        if (reason != NONE) {
            return reason;
        }
        int side = EntryRecord.getSide(entry);
        if (side < BUY || side > SELL) {
            return OutcomeReason.INVALID_SIDE;
        }
        int orderType = EntryRecord.getOrderType(entry);
        if (!OrderTypes.isValid(orderType, side, controls)) {
            return OutcomeReason.INVALID_ORDER_TYPE;
        }
        if (EntryRecord.getSelfTradePrevention(entry) > EntryRecord.CANCEL_BOTH) {
            return OutcomeReason.INVALID_SELF_TRADE_PREVENTION;
        }
        if (EntryRecord.getClientOrderId(entry) <= 0) {
            return OutcomeReason.INVALID_CLIENT_ORDER_ID;
        }
        reason = controls.checkPriceAndQuantity(
                EntryRecord.getPrice(entry), EntryRecord.getQuantity(entry), !OrderTypes.hasPrice(orderType));
        return OrderTypes.hasQuoteAmount(orderType) && reason == NONE
                ? controls.checkQuoteAmount(EntryRecord.getRelatedId(entry))
                : reason;
    }
}
