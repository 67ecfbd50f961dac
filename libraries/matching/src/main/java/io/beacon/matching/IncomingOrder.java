package io.beacon.matching;

import static io.beacon.matching.OrderRecord.getOrderId;
import static io.beacon.matching.OrderRecord.getOrderType;
import static io.beacon.matching.OrderRecord.getPrice;
import static io.beacon.matching.OrderRecord.getRemainingQuantity;
import static io.beacon.matching.OrderRecord.getSelfTradePrevention;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Matches one incoming order against the book, one resting order per step. */
final class IncomingOrder {

    private static final long NO_BUDGET = -1;

    private final OrderBook book;
    private final AccountScans scans;
    private final PairControls controls;
    private final PriceBand priceBand;
    private final ReferenceQuotes quotes;
    private final PrecedingReports precedingReports;
    private final FillOrKillCheck fillOrKillCheck;
    private final OutcomeWriter outcomes;
    private final UnsafeBuffer record = new UnsafeBuffer(ByteBuffer.allocateDirect(OrderRecord.LENGTH));
    private final long taker = record.addressOffset();
    private boolean active;
    private int takerAccountId;
    private int makerSide;
    private long limitKey;
    private long bandKey;

    /** The quote amount that a market buy may still spend, or NO_BUDGET. */
    private long quoteBudget;

    /** Whether fillOrKillCheck has yet to decide. */
    private boolean checking;

    IncomingOrder(
            PairControls controls,
            OrderBook book,
            AccountScans scans,
            ReferenceQuotes quotes,
            PrecedingReports precedingReports,
            OutcomeWriter outcomes) {
        this.controls = controls;
        this.quotes = quotes;
        this.precedingReports = precedingReports;
        this.scans = scans;
        priceBand = controls.priceBand;
        fillOrKillCheck = new FillOrKillCheck(controls, book, scans, taker);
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

    /**
     * Precedes trySetLimits. Returns false if the price band's quotes take further steps to find. The command, which must have
     * changed nothing, is then held and applied again after them.
     */
    boolean tryFindQuotes(long entry, int sessionIndex, long session) {
        if (!priceBand.needsQuotes()
                || quotes.tryFindPrices(outcomes.getEntrySequence(), SessionTable.getAccountId(session))) {
            return true;
        }
        precedingReports.holdCommand(entry, sessionIndex);
        return false;
    }

    /**
     * Fixes the limits of the next incoming order, before it changes the book. price is 0 for a MARKET order. Returns false
     * if the order crosses only outside the price band.
     */
    boolean trySetLimits(int side, long price) {
        makerSide = OrderBook.getOppositeSide(side);
        limitKey = price == 0 ? 0 : OrderBook.getKey(makerSide, price);
        boolean crosses = book.hasOrderWithin(makerSide, limitKey);
        bandKey = priceBand.isEnabled() && crosses
                ? priceBand.computeLimitKey(quotes, makerSide, outcomes.getTimestampNanos())
                : 0;
        return !crosses || book.hasOrderWithin(makerSide, bandKey);
    }

    /** Follows trySetLimits. Only a QUOTE_MARKET order uses quoteAmount. */
    void start(long quoteAmount) {
        active = true;
        takerAccountId = book.getAccountId(taker);
        quoteBudget = getPrice(taker) == 0 ? findBudget(quoteAmount) : NO_BUDGET;
        checking = OrderTypes.requiresCompleteFill(getOrderType(taker));
        if (checking) {
            fillOrKillCheck.startCheck(makerSide, Math.max(limitKey, bandKey));
        }
    }

    /** Takes at most workBudget steps and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; active && remainingBudget > 0; remainingBudget--) {
            if (checking) {
                checkNextOrder();
            } else if (book.hasOrderWithin(makerSide, limitKey)) {
                takeOrder(book.getBestOrder(makerSide));
            } else if (OrderTypes.canRest(getOrderType(taker))) {
                book.addOrderCopy(taker);
                outcomes.appendReport(OutcomeType.RESTED, OutcomeReason.NONE, taker, true);
                active = false;
            } else {
                cancelTaker(OutcomeReason.UNFILLED);
            }
        }
        return remainingBudget;
    }

    private long findBudget(long quoteAmount) {
        if (OrderTypes.hasQuoteAmount(getOrderType(taker))) {
            return quoteAmount;
        }
        FundsLedger funds = book.getFunds();
        return funds != null && makerSide == EntryRecord.SELL
                ? funds.getFreeAmount(takerAccountId, EntryRecord.BUY)
                : NO_BUDGET;
    }

    /** Returns the part of quantity that the budget pays for at price, and deducts its cost. */
    private long spendBudgetOutOfLine(long price, long quantity) {
        quoteBudget = findBudget(quoteBudget);
        long paidQuantity = Math.min(quantity, controls.roundDownQuantity(quoteBudget / price));
        quoteBudget -= price * paidQuantity;
        return paidQuantity;
    }

    private void checkNextOrder() {
        FillOrKillCheck.Result result = fillOrKillCheck.takeStep();
        checking = result == FillOrKillCheck.Result.PENDING;
        if (result == FillOrKillCheck.Result.UNFILLABLE) {
            cancelTaker(OutcomeReason.UNFILLED);
        }
    }

    private void takeOrder(int makerIndex) {
        if (!book.scanQueue.isEmpty() && scans.appendPendingReports(makerIndex)) {
            return;
        }
        if (!book.hasOrderWithin(makerSide, bandKey)) {
            cancelTaker(OutcomeReason.PRICE_BAND);
            return;
        }
        long maker = book.getAddress(makerIndex);
        if (book.getAccountId(maker) == takerAccountId) {
            preventSelfTrade(makerIndex, maker);
            return;
        }
        long quantity = Math.min(getRemainingQuantity(maker), getRemainingQuantity(taker));
        if (quoteBudget != NO_BUDGET) {
            quantity = spendBudgetOutOfLine(getPrice(maker), quantity);
        }
        if (quantity > 0) {
            executeTrade(makerIndex, maker, quantity);
        } else {
            cancelTaker(
                    OrderTypes.hasQuoteAmount(getOrderType(taker))
                            ? OutcomeReason.UNFILLED
                            : OutcomeReason.INSUFFICIENT_FUNDS);
        }
    }

    private void executeTrade(int makerIndex, long maker, long quantity) {
        if (quantity < getRemainingQuantity(taker)) {
            book.prefetchRemovalOutOfLine(NativeMemory.getInt(maker + OrderRecord.NEXT_IN_SEGMENT));
        }
        book.fillOrder(makerIndex, quantity);
        priceBand.recordTrade(getPrice(maker), quantity, outcomes.getTimestampNanos());
        OrderRecord.addFilledQuantity(taker, quantity);
        outcomes.beginTrade(maker, taker);
        long makerFill =
                outcomes.appendFill(maker, OutcomeReason.NONE, true, getPrice(maker), quantity, getOrderId(taker));
        long takerFill =
                outcomes.appendFill(taker, OutcomeReason.NONE, false, getPrice(maker), quantity, getOrderId(maker));
        FundsLedger funds = book.getFunds();
        if (funds != null) {
            funds.settleTradeOutOfLine(makerFill, takerFill);
        }
        if (getRemainingQuantity(maker) == 0) {
            book.removeOrder(makerIndex);
        }
        active = getRemainingQuantity(taker) > 0;
        if (!active) {
            book.releaseOptionalFields(taker);
        }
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
        book.releaseOptionalFields(taker);
        active = false;
    }
}
