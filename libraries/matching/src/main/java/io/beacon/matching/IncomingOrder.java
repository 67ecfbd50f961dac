package io.beacon.matching;

import static io.beacon.matching.OrderRecord.getOrderId;
import static io.beacon.matching.OrderRecord.getOrderType;
import static io.beacon.matching.OrderRecord.getPrice;
import static io.beacon.matching.OrderRecord.getRemainingQuantity;
import static io.beacon.matching.OrderRecord.getSelfTradePrevention;
import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Matches one incoming order against the book, one resting order per step. */
final class IncomingOrder {
    /** Visiting this many orders costs less than the sums, and decides most FILL_OR_KILL orders. */
    private static final int ORDERS_PER_ROUND = 512;

    /** Skipped own orders show no progress, but only the account's index avoids them, and that costs far more. */
    private static final int OWN_ORDERS_PER_ROUND = 16 * ORDERS_PER_ROUND;

    private final OrderBook book;
    private final AccountScans scans;
    private final LiquidityCheck liquidityCheck;
    private final OutcomeWriter outcomes;
    private final UnsafeBuffer record = new UnsafeBuffer(ByteBuffer.allocateDirect(OrderRecord.LENGTH));
    private final long taker = record.addressOffset();
    private boolean active;
    private int takerAccountId;
    private int makerSide;
    private long limitKey;
    /** The quantity that the check of a FILL_OR_KILL order has not found yet; 0 once the order is matching. */
    private long unconfirmedQuantity;

    private int nextCheckedIndex;
    private int checkedOrderCount;
    private int ownOrderCount;

    /** unconfirmedQuantity at the start of the current round. */
    private long roundStartQuantity;

    private boolean sumsRead;

    IncomingOrder(SessionTable sessions, OrderBook book, AccountScans scans, OutcomeWriter outcomes) {
        this.scans = scans;
        liquidityCheck = new LiquidityCheck(sessions, book, scans);
        this.book = book;
        this.outcomes = outcomes;
    }

    /** Returns the address of the order record that the caller fills before start(). It is in no page. */
    long getAddress() {
        return taker;
    }

    boolean isActive() {
        return active;
    }

    void start() {
        int orderType = getOrderType(taker);
        active = true;
        takerAccountId = book.getAccountId(taker);
        makerSide = OrderBook.getOppositeSide(OrderRecord.getSide(taker));
        limitKey = orderType == EntryRecord.MARKET ? 0 : OrderBook.getKey(makerSide, getPrice(taker));
        if (orderType == EntryRecord.FILL_OR_KILL) {
            checkedOrderCount = 0;
            ownOrderCount = 0;
            unconfirmedQuantity = getRemainingQuantity(taker);
            roundStartQuantity = unconfirmedQuantity;
            sumsRead = false;
            nextCheckedIndex = book.hasOrderWithin(makerSide, limitKey) ? book.getBestOrder(makerSide) : NO_RECORD;
        }
    }

    /** Takes at most workBudget steps and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; active && remainingBudget > 0; remainingBudget--) {
            if (unconfirmedQuantity > 0) {
                checkNextOrder();
            } else if (book.hasOrderWithin(makerSide, limitKey)) {
                takeOrder(book.getBestOrder(makerSide));
            } else if (getOrderType(taker) == EntryRecord.GOOD_TILL_CANCELLED) {
                book.addOrderCopy(taker);
                outcomes.appendReport(OutcomeType.RESTED, OutcomeReason.NONE, taker, true);
                active = false;
            } else {
                cancelTaker(OutcomeReason.UNFILLED);
            }
        }
        return remainingBudget;
    }

    private void checkNextOrder() {
        if (nextCheckedIndex == NO_RECORD) {
            cancelTaker(OutcomeReason.UNFILLED);
            return;
        }
        long maker = book.getAddress(nextCheckedIndex);
        boolean isOpen = !scans.isCancelled(maker);
        boolean isOwnOrder = isOpen && book.getAccountId(maker) == takerAccountId;
        if (OrderBook.getKey(makerSide, getPrice(maker)) < limitKey
                || (isOwnOrder && getSelfTradePrevention(taker) != EntryRecord.CANCEL_MAKER)) {
            cancelTaker(OutcomeReason.UNFILLED);
            return;
        }
        if (isOpen && !isOwnOrder) {
            unconfirmedQuantity -= Math.min(unconfirmedQuantity, getRemainingQuantity(maker));
        }
        nextCheckedIndex = book.findNextOrder(maker);
        boolean endsRound =
                isOwnOrder ? ++ownOrderCount % OWN_ORDERS_PER_ROUND == 0 : ++checkedOrderCount % ORDERS_PER_ROUND == 0;
        if (endsRound && finishRound()) {
            cancelTaker(OutcomeReason.UNFILLED);
        }
    }

    /**
     * Returns true if the order is unfillable. A visit that halves unconfirmedQuantity in each round ends after a number of
     * rounds that does not depend on the book. Any other reads the sums once, which may first have to be computed.
     */
    private boolean finishRound() {
        boolean converging = unconfirmedQuantity <= roundStartQuantity / 2;
        roundStartQuantity = unconfirmedQuantity;
        if (converging || sumsRead || !book.isSummed()) {
            return false;
        }
        sumsRead = true;
        return liquidityCheck.isUnfillable(taker, makerSide, limitKey);
    }

    private void takeOrder(int makerIndex) {
        if (!book.scanQueue.isEmpty() && scans.appendPendingReports(makerIndex)) {
            return;
        }
        long maker = book.getAddress(makerIndex);
        if (book.getAccountId(maker) == takerAccountId) {
            preventSelfTrade(makerIndex, maker);
            return;
        }
        long quantity = Math.min(getRemainingQuantity(maker), getRemainingQuantity(taker));
        book.fillOrder(makerIndex, quantity);
        OrderRecord.addFilledQuantity(taker, quantity);
        outcomes.appendFill(maker, true, getPrice(maker), quantity, getOrderId(taker));
        outcomes.appendFill(taker, false, getPrice(maker), quantity, getOrderId(maker));
        if (getRemainingQuantity(maker) == 0) {
            book.removeOrder(makerIndex);
        }
        active = getRemainingQuantity(taker) > 0;
    }

    private void preventSelfTrade(int makerIndex, long maker) {
        int selfTradePrevention = getSelfTradePrevention(taker);
        if (selfTradePrevention != EntryRecord.CANCEL_TAKER) {
            outcomes.appendCancelled(maker, OutcomeReason.SELF_TRADE, true);
            book.removeOrder(makerIndex);
        }
        if (selfTradePrevention != EntryRecord.CANCEL_MAKER) {
            cancelTaker(OutcomeReason.SELF_TRADE);
        }
    }

    private void cancelTaker(OutcomeReason reason) {
        outcomes.appendCancelled(taker, reason, false);
        unconfirmedQuantity = 0;
        active = false;
    }
}
