package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.OrderRecord.getOrderId;
import static io.beacon.matching.OrderRecord.getPrice;
import static io.beacon.matching.OrderRecord.getRemainingQuantity;
import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Applies the section "The uncross" of docs/matching-rules.md. {@link PairControls} stores whether one is running. */
final class Uncross {
    static final int MAX_STEPS_PER_ENTRY = 1_024;

    private final PairControls controls;
    private final OrderBook book;
    private final AccountScans scans;
    private final OutcomeWriter outcomes;
    private @Nullable LongConsumer limitPriceListener;
    /** 0 until the first match of the last uncross. */
    private long price;

    // The other fields describe the current entry.
    private int remainingStepCount;
    /** Null unless the price is being computed, which takes work but no step of the rules. */
    private @Nullable AuctionPrice computation;

    private int nextBidIndex;
    private int nextAskIndex;

    Uncross(PairControls controls, OrderBook book, AccountScans scans, OutcomeWriter outcomes) {
        this.controls = controls;
        this.book = book;
        this.scans = scans;
        this.outcomes = outcomes;
    }

    void setLimitPriceListener(LongConsumer listener) {
        limitPriceListener = listener;
    }

    /** Follows each entry that sets the status OPEN. */
    void openPair() {
        if (isBookCrossed() && controls.tryStartUncross()) {
            price = 0;
        }
        startSteps();
    }

    void startSteps() {
        remainingStepCount = controls.isUncrossing() ? MAX_STEPS_PER_ENTRY : 0;
        endIfUncrossed();
    }

    /** Returns whether the current entry has steps left to take. */
    boolean isActive() {
        return remainingStepCount > 0;
    }

    /** Visits at most workBudget orders or pairs of orders, and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; isActive() && remainingBudget > 0; remainingBudget--) {
            if (computation != null) {
                advanceComputation(computation);
            } else if (tryTakeStep()) {
                remainingStepCount--;
                endIfUncrossed();
            }
        }
        return remainingBudget;
    }

    /** Returns 0 for a pair that has had no auction, so that earlier states keep their hashes. */
    long getStateHash() {
        return price * 0x27D4EB2F165667C5L + controls.getAuctionHash();
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(price);
        controls.writeAuctionFields(fields);
    }

    void readFields(ByteBuffer fields) {
        price = fields.getLong();
        controls.readAuctionFields(fields);
    }

    private boolean isBookCrossed() {
        long bestBid = book.getBestPrice(EntryRecord.BUY);
        return bestBid > 0 && book.isCrossing(EntryRecord.BUY, bestBid);
    }

    private void endIfUncrossed() {
        if (!isBookCrossed()) {
            controls.endUncross();
            remainingStepCount = 0;
        }
    }

    /** Returns false if it has only started the computation of the price. */
    private boolean tryTakeStep() {
        int bidIndex = book.getBestOrder(EntryRecord.BUY);
        int askIndex = book.getBestOrder(EntryRecord.SELL);
        if (!book.scanQueue.isEmpty()
                && (scans.appendPendingReports(bidIndex) || scans.appendPendingReports(askIndex))) {
            return true;
        }
        long bid = book.getAddress(bidIndex);
        long ask = book.getAddress(askIndex);
        if (getPrice(bid) < price || getPrice(ask) > price) {
            computation = new AuctionPrice();
            nextBidIndex = bidIndex;
            nextAskIndex = askIndex;
            return false;
        }
        book.prefetchRemovalOutOfLine(getInt(bid + OrderRecord.NEXT_IN_SEGMENT));
        book.prefetchRemovalOutOfLine(getInt(ask + OrderRecord.NEXT_IN_SEGMENT));
        long quantity = Math.min(getRemainingQuantity(bid), getRemainingQuantity(ask));
        boolean bidIsMaker = isPostOnly(bid) == isPostOnly(ask) ? getOrderId(bid) < getOrderId(ask) : isPostOnly(bid);
        int makerIndex = bidIsMaker ? bidIndex : askIndex;
        int takerIndex = bidIsMaker ? askIndex : bidIndex;
        if (book.getAccountId(bid) == book.getAccountId(ask)) {
            preventSelfTrade(makerIndex, takerIndex, quantity);
        } else {
            executeTrade(makerIndex, takerIndex, quantity);
        }
        return true;
    }

    /** Adds one segment, or one order while a segment's sum may include cancelled orders. */
    private void advanceComputation(AuctionPrice auction) {
        int index = auction.needsBid() ? nextBidIndex : nextAskIndex;
        if (auction.isComplete()) {
            price = controls.selectAuctionPrice(auction);
            computation = null;
        } else if (index == NO_RECORD) {
            auction.endSide();
        } else if (book.scanQueue.isEmpty()) {
            long segment = book.segments.getAddress(OrderRecord.getSegmentIndex(book.getAddress(index)));
            addQuantityUpTo(
                    auction,
                    book.getAddress(getInt(segment + LevelSegments.LAST_ORDER)),
                    QuantitySum.readStored(segment + LevelSegments.SEGMENT_SUM));
        } else {
            long order = book.getAddress(index);
            addQuantityUpTo(
                    auction, order, BigInteger.valueOf(scans.isCancelled(order) ? 0 : getRemainingQuantity(order)));
        }
    }

    private void addQuantityUpTo(AuctionPrice auction, long lastOrder, BigInteger quantity) {
        if (auction.needsBid()) {
            nextBidIndex = book.findNextOrder(lastOrder);
        } else {
            nextAskIndex = book.findNextOrder(lastOrder);
        }
        auction.addQuantity(getPrice(lastOrder), quantity);
    }

    private void executeTrade(int makerIndex, int takerIndex, long quantity) {
        long makerOrderId = getOrderId(book.getAddress(makerIndex));
        outcomes.beginTrade(book.getAddress(makerIndex), book.getAddress(takerIndex));
        long makerFill = fillOrder(makerIndex, true, quantity, getOrderId(book.getAddress(takerIndex)));
        long takerFill = fillOrder(takerIndex, false, quantity, makerOrderId);
        FundsLedger funds = book.getFunds();
        if (funds != null) {
            funds.settleTradeOutOfLine(makerFill, takerFill);
        }
        controls.priceBand.recordAuctionTrade(price);
    }

    /** Returns the address of the FILL. */
    private long fillOrder(int index, boolean isMaker, long quantity, long otherOrderId) {
        book.fillOrder(index, quantity);
        long order = book.getAddress(index);
        long fill = outcomes.appendFill(order, OutcomeReason.AUCTION, isMaker, price, quantity, otherOrderId);
        if (limitPriceListener != null) {
            limitPriceListener.accept(getPrice(order));
        }
        if (getRemainingQuantity(order) == 0) {
            book.removeOrder(index);
        }
        return fill;
    }

    private void preventSelfTrade(int makerIndex, int takerIndex, long quantity) {
        boolean cancelsMaker = getRemainingQuantity(book.getAddress(makerIndex)) == quantity;
        reduceOrder(cancelsMaker ? makerIndex : takerIndex, quantity);
        reduceOrder(cancelsMaker ? takerIndex : makerIndex, quantity);
    }

    private void reduceOrder(int index, long quantity) {
        long order = book.getAddress(index);
        if (getRemainingQuantity(order) == quantity) {
            outcomes.appendCancelled(order, OutcomeReason.SELF_TRADE, true);
            book.removeOrder(index);
            return;
        }
        long clientOrderId = OrderRecord.getClientOrderId(order);
        book.changeOrder(
                index,
                book.getAccount(order),
                clientOrderId,
                getPrice(order),
                OrderRecord.getQuantity(order) - quantity);
        long report =
                outcomes.appendReport(OutcomeType.REPLACED, OutcomeReason.SELF_TRADE, book.getAddress(index), true);
        OutcomeWriter.setRelatedId(report, clientOrderId);
    }

    private static boolean isPostOnly(long order) {
        return OrderTypes.isPostOnly(OrderRecord.getOrderType(order));
    }
}
