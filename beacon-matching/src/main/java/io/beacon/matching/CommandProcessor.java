package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.GOOD_TILL_CANCELLED;
import static io.beacon.matching.EntryRecord.MARKET;
import static io.beacon.matching.EntryRecord.POST_ONLY;
import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;

/**
 * Applies the section "Commands" of docs/matching-rules.md to admitted entries. Work that depends on the size of the
 * book is only started here, in the IncomingOrder or the AccountScan.
 */
final class CommandProcessor {
    private final PairControls controls;
    private final SessionTable sessions;
    private final OrderBook book;
    private final OutcomeWriter outcomes;
    private final IncomingOrder incomingOrder;
    private final AccountScan accountScan;

    CommandProcessor(
            PairControls controls,
            SessionTable sessions,
            OrderBook book,
            OutcomeWriter outcomes,
            IncomingOrder incomingOrder,
            AccountScan accountScan) {
        this.controls = controls;
        this.sessions = sessions;
        this.book = book;
        this.outcomes = outcomes;
        this.incomingOrder = incomingOrder;
        this.accountScan = accountScan;
    }

    void applyNewOrder(long entry, int sessionIndex) {
        long session = sessions.getAddress(sessionIndex);
        OutcomeReason reason = checkNewOrderFields(entry);
        if (reason == NONE) {
            reason = checkNewOrderAgainstBook(entry, session);
        }
        long ack = outcomes.appendAck(entry, session, reason);
        if (reason == NONE) {
            long order = incomingOrder.getAddress();
            OrderRecord.initializeOrder(
                    order, entry, outcomes.getEntrySequence(), sessionIndex, SessionTable.getAccountId(session));
            OutcomeWriter.setOrderFields(ack, order, submitOrder(order));
        }
    }

    void applyCancel(long entry, int sessionIndex) {
        long session = sessions.getAddress(sessionIndex);
        int index = findNamedOrder(entry, session);
        OutcomeReason reason = controls.checkCancelAllowed();
        if (reason == NONE && index == NO_RECORD) {
            reason = OutcomeReason.UNKNOWN_ORDER;
        }
        long ack = outcomes.appendAck(entry, session, reason);
        if (reason == NONE) {
            long order = book.getAddress(index);
            OutcomeWriter.setOrderFields(ack, order, true);
            OutcomeWriter.setRemainingQuantity(ack, 0);
            if (OrderRecord.getSessionIndex(order) != sessionIndex) {
                outcomes.appendCancelled(order, OutcomeReason.REQUESTED, true);
            }
            book.removeOrder(index);
        }
    }

    void applyReplace(long entry, int sessionIndex) {
        long session = sessions.getAddress(sessionIndex);
        int index = findNamedOrder(entry, session);
        OutcomeReason reason = controls.checkTradingAllowed();
        if (reason == NONE) {
            reason = index == NO_RECORD ? OutcomeReason.UNKNOWN_ORDER : checkReplace(entry, book.getAddress(index));
        }
        long ack = outcomes.appendAck(entry, session, reason);
        if (reason != NONE) {
            return;
        }
        long order = book.getAddress(index);
        long price = EntryRecord.getPrice(entry);
        long quantity = EntryRecord.getQuantity(entry);
        boolean resting = true;
        if (price == OrderRecord.getPrice(order) && quantity <= OrderRecord.getQuantity(order)) {
            book.amendOrder(index, getNewClientOrderId(entry), quantity);
        } else {
            order = incomingOrder.getAddress();
            book.extractOrder(index, order);
            putLong(order + OrderRecord.CLIENT_ORDER_ID, getNewClientOrderId(entry));
            putLong(order + OrderRecord.PRICE, price);
            putLong(order + OrderRecord.QUANTITY, quantity);
            resting = submitOrder(order);
        }
        OutcomeWriter.setOrderFields(ack, order, resting);
        if (OrderRecord.getSessionIndex(order) != sessionIndex) {
            long report = outcomes.appendReport(OutcomeType.REPLACED, NONE, order, resting);
            OutcomeWriter.setRelatedId(report, EntryRecord.getClientOrderId(entry));
        }
    }

    void applyMassCancel(long entry, int sessionIndex) {
        long session = sessions.getAddress(sessionIndex);
        int side = EntryRecord.getSide(entry);
        OutcomeReason reason = controls.checkCancelAllowed();
        if (reason == NONE && side > SELL) {
            reason = OutcomeReason.INVALID_SIDE;
        }
        outcomes.appendAck(entry, session, reason);
        if (reason == NONE) {
            accountScan.startAccountCancel(sessions.getAccount(session), side, OutcomeReason.MASS_CANCEL);
        }
    }

    void applyListOrders(long entry, int sessionIndex) {
        long session = sessions.getAddress(sessionIndex);
        boolean listsAll = EntryRecord.getClientOrderId(entry) == 0;
        int index = findNamedOrder(entry, session);
        OutcomeReason reason = controls.checkConfigured();
        if (reason == NONE && !listsAll && index == NO_RECORD) {
            reason = OutcomeReason.UNKNOWN_ORDER;
        }
        long ack = outcomes.appendAck(entry, session, reason);
        if (reason != NONE) {
            return;
        }
        if (listsAll) {
            OutcomeWriter.setRemainingQuantity(ack, getAccountOrderCount(session));
            accountScan.startListing(sessionIndex);
        } else {
            OutcomeWriter.setRemainingQuantity(ack, 1);
            outcomes.appendReportFor(session, OutcomeType.OPEN_ORDER, NONE, book.getAddress(index), true);
        }
    }

    /** Adds the incoming order to the book and returns true, or starts to match it and returns false. */
    private boolean submitOrder(long order) {
        if (canRest(OrderRecord.getOrderType(order))
                && !book.isCrossing(OrderRecord.getSide(order), OrderRecord.getPrice(order))) {
            book.addOrder(order);
            return true;
        }
        incomingOrder.start();
        return false;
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
        if (orderType < GOOD_TILL_CANCELLED || orderType > MARKET) {
            return OutcomeReason.INVALID_ORDER_TYPE;
        }
        if (EntryRecord.getSelfTradePrevention(entry) > EntryRecord.CANCEL_BOTH) {
            return OutcomeReason.INVALID_SELF_TRADE_PREVENTION;
        }
        if (EntryRecord.getClientOrderId(entry) <= 0) {
            return OutcomeReason.INVALID_CLIENT_ORDER_ID;
        }
        return controls.checkPriceAndQuantity(
                EntryRecord.getPrice(entry), EntryRecord.getQuantity(entry), orderType == MARKET);
    }

    private OutcomeReason checkNewOrderAgainstBook(long entry, long session) {
        if (findNamedOrder(entry, session) != NO_RECORD) {
            return OutcomeReason.DUPLICATE_CLIENT_ORDER_ID;
        }
        int orderType = EntryRecord.getOrderType(entry);
        if (!canRest(orderType)) {
            return NONE;
        }
        OutcomeReason reason = controls.checkOrderCounts(getAccountOrderCount(session), book.getOrderCount());
        return reason != NONE
                ? reason
                : checkPostOnly(orderType, EntryRecord.getSide(entry), EntryRecord.getPrice(entry));
    }

    private OutcomeReason checkReplace(long entry, long order) {
        if (EntryRecord.getRelatedId(entry) < 0) {
            return OutcomeReason.INVALID_CLIENT_ORDER_ID;
        }
        long price = EntryRecord.getPrice(entry);
        long quantity = EntryRecord.getQuantity(entry);
        OutcomeReason reason = controls.checkPriceAndQuantity(price, quantity, false);
        if (reason != NONE) {
            return reason;
        }
        if (quantity <= OrderRecord.getFilledQuantity(order)) {
            return OutcomeReason.QUANTITY_NOT_ABOVE_FILLED;
        }
        long newClientOrderId = getNewClientOrderId(entry);
        if (newClientOrderId != OrderRecord.getClientOrderId(order)
                && book.findOrder(OrderRecord.getAccountId(order), newClientOrderId) != NO_RECORD) {
            return OutcomeReason.DUPLICATE_CLIENT_ORDER_ID;
        }
        return checkPostOnly(OrderRecord.getOrderType(order), OrderRecord.getSide(order), price);
    }

    private OutcomeReason checkPostOnly(int orderType, int side, long price) {
        return orderType == POST_ONLY && book.isCrossing(side, price) ? OutcomeReason.POST_ONLY_WOULD_TRADE : NONE;
    }

    private int findNamedOrder(long entry, long session) {
        return book.findOrder(SessionTable.getAccountId(session), EntryRecord.getClientOrderId(entry));
    }

    private int getAccountOrderCount(long session) {
        return getInt(sessions.getAccount(session) + SessionTable.ACCOUNT_ORDER_COUNT);
    }

    private static long getNewClientOrderId(long entry) {
        long relatedId = EntryRecord.getRelatedId(entry);
        return relatedId == 0 ? EntryRecord.getClientOrderId(entry) : relatedId;
    }

    private static boolean canRest(int orderType) {
        return orderType == GOOD_TILL_CANCELLED || orderType == POST_ONLY;
    }
}
