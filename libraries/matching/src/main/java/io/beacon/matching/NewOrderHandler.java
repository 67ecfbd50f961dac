package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.GOOD_TILL_CANCELLED;
import static io.beacon.matching.EntryRecord.MARKET;
import static io.beacon.matching.EntryRecord.POST_ONLY;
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
    boolean applyCommand(long entry, int sessionIndex, long session, long locator) {
        OutcomeReason reason = checkNewOrderFields(entry);
        if (reason != NONE) {
            return rejectEntry(entry, session, reason);
        }
        if (findNamedOrder(entry, sessionIndex, session, locator) != NO_RECORD) {
            return rejectEntry(entry, session, OutcomeReason.DUPLICATE_CLIENT_ORDER_ID);
        }
        int orderType = EntryRecord.getOrderType(entry);
        long account = sessions.getAccount(session);
        boolean resting = orderType == GOOD_TILL_CANCELLED || orderType == POST_ONLY;
        if (resting) {
            reason =
                    controls.checkOrderCounts(getInt(account + SessionTable.ACCOUNT_ORDER_COUNT), book.getOrderCount());
            if (reason != NONE) {
                return rejectEntry(entry, session, reason);
            }
            resting = !book.isCrossing(EntryRecord.getSide(entry), EntryRecord.getPrice(entry));
            if (!resting && orderType == POST_ONLY) {
                return rejectEntry(entry, session, OutcomeReason.POST_ONLY_WOULD_TRADE);
            }
        }
        if (!resting && !incomingOrder.trySetLimits(EntryRecord.getSide(entry), EntryRecord.getPrice(entry))) {
            return rejectEntry(entry, session, OutcomeReason.PRICE_BAND);
        }
        int index = resting ? book.allocateOrder() : NO_RECORD;
        long order = resting ? book.getAddress(index) : incomingOrder.getAddress();
        OrderRecord.initializeOrder(order, entry, outcomes.getEntrySequence(), sessionIndex);
        outcomes.appendOrderAck(entry, session, order, resting);
        if (resting) {
            book.addOrder(index, order, account, locator);
        } else {
            incomingOrder.start();
        }
        return !resting;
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
}
