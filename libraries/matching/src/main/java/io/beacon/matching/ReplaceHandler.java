package io.beacon.matching;

import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;

/** Applies REPLACE. */
final class ReplaceHandler extends CommandHandler {
    private static final int TEXT = ContinuationType.CLIENT_ORDER_TEXT.value();
    private static final int NEW_TEXT = ContinuationType.NEW_CLIENT_ORDER_TEXT.value();

    private final IncomingOrder incomingOrder;

    ReplaceHandler(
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
        int index = findTargetOrder(entry, sessionIndex, session, locator);
        OutcomeReason reason = controls.checkTradingAllowed();
        if (reason == NONE) {
            reason = index == NO_RECORD ? OutcomeReason.UNKNOWN_ORDER : checkReplace(entry, book.getAddress(index));
        }
        if (reason != NONE) {
            return rejectEntry(entry, session, reason);
        }
        long order = book.getAddress(index);
        long price = EntryRecord.getPrice(entry);
        long quantity = EntryRecord.getQuantity(entry);
        boolean resting = !book.isCrossing(OrderRecord.getSide(order), price)
                || (controls.isInAuction() && !OrderTypes.isPostOnly(OrderRecord.getOrderType(order)));
        if (resting) {
            book.changeOrder(
                    index, sessions.getAccount(sessionIndex, session), getNewClientOrderId(entry), price, quantity);
        } else if (OrderTypes.isPostOnly(OrderRecord.getOrderType(order))) {
            return rejectEntry(entry, session, OutcomeReason.POST_ONLY_WOULD_TRADE);
        } else if (!incomingOrder.tryFindQuotes(entry, sessionIndex, session)) {
            return true;
        } else if (!incomingOrder.trySetLimits(OrderRecord.getSide(order), price)) {
            return rejectEntry(entry, session, OutcomeReason.PRICE_BAND);
        } else {
            order = incomingOrder.getAddress();
            book.extractOrder(index, order);
            putLong(order + OrderRecord.CLIENT_ORDER_ID, getNewClientOrderId(entry));
            putLong(order + OrderRecord.PRICE, price);
            putLong(order + OrderRecord.QUANTITY, quantity);
            incomingOrder.start(0);
        }
        acceptChange(entry, session, order, resting);
        if (hasNewText(entry) || OrderRecord.hasOptionalFields(order)) {
            changeTextOutOfLine(entry, resting ? index : NO_RECORD, order);
        }
        if (OrderRecord.getSessionIndex(order) != sessionIndex) {
            long report = outcomes.appendReport(OutcomeType.REPLACED, NONE, order, resting);
            OutcomeWriter.setRelatedId(report, EntryRecord.getClientOrderId(entry));
        }
        return !resting;
    }

    private boolean hasNewText(long entry) {
        return EntryRecord.getContinuationCount(entry) != 0 && outcomes.commandFields.hasField(NEW_TEXT);
    }

    /** It follows the ack, which has the previous text. index is NO_RECORD for an order that has left the book. */
    private void changeTextOutOfLine(long entry, int index, long order) {
        if (!hasNewText(entry) && getNewClientOrderId(entry) == EntryRecord.getClientOrderId(entry)) {
            return;
        }
        OrderFieldTable table = book.getFieldTable();
        long orderId = OrderRecord.getOrderId(order);
        table.removeFieldsOutOfLine(orderId, 1 << TEXT);
        if (hasNewText(entry)) {
            table.addField(orderId, TEXT, outcomes.commandFields, NEW_TEXT);
        }
        if (index == NO_RECORD) {
            OrderRecord.setHasOptionalFields(order, table.hasAnyField(orderId));
        } else {
            book.setHasOptionalFields(index, table.hasAnyField(orderId));
        }
    }

    private OutcomeReason checkReplace(long entry, long order) {
        long newClientOrderId = getNewClientOrderId(entry);
        boolean renaming = newClientOrderId != OrderRecord.getClientOrderId(order);
        if (newClientOrderId < 0
                || (renaming && isReservedId(newClientOrderId, order))
                || (hasNewText(entry) && (EntryRecord.getRelatedId(entry) == 0 || isScoped(entry)))) {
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
        if (renaming && book.findOrder(book.getAccountId(order), newClientOrderId) != NO_RECORD) {
            return OutcomeReason.DUPLICATE_CLIENT_ORDER_ID;
        }
        FundsLedger funds = book.getFunds();
        return funds == null || isFundedOutOfLine(funds, order, price, quantity)
                ? NONE
                : OutcomeReason.INSUFFICIENT_FUNDS;
    }

    private boolean isFundedOutOfLine(FundsLedger funds, long order, long price, long quantity) {
        int side = OrderRecord.getSide(order);
        long reservedAmount =
                FundsLedger.computeCost(side, OrderRecord.getPrice(order), OrderRecord.getRemainingQuantity(order));
        long requiredAmount = FundsLedger.computeCost(side, price, quantity - OrderRecord.getFilledQuantity(order));
        return funds.getFreeAmount(book.getAccountId(order), side) >= requiredAmount - reservedAmount;
    }

    /** A scoped entry for an unacknowledged order has no orderId, so no other order of its session may get its identifier. */
    private boolean isReservedId(long clientOrderId, long order) {
        int sessionId = SessionTable.getSessionId(sessions.getAddress(OrderRecord.getSessionIndex(order)));
        return clientOrderId == Records.createReservedClientOrderId(sessionId, clientOrderId)
                && controls.getRulesVersion() >= 3;
    }

    private long getNewClientOrderId(long entry) {
        long relatedId = EntryRecord.getRelatedId(entry);
        return relatedId == 0 || isScoped(entry) ? EntryRecord.getClientOrderId(entry) : relatedId;
    }
}
