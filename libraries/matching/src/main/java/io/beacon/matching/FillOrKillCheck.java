package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;

/**
 * Decides whether a FILL_OR_KILL order trades, one resting order per step. Only the visit of the book finds an order
 * fillable, and the order then changes all that was visited. The {@link LiquidityCheck} ends a failing visit early, so no
 * outcome depends on it.
 */
final class FillOrKillCheck {
    enum Result {
        PENDING,
        FILLABLE,
        UNFILLABLE
    }

    /** The limit of rules version 2 on either the visited orders or the account's orders. */
    static final int MAX_ORDER_COUNT = 4_096;

    /** Reading the sums of a large tree without stale levels takes as long as visiting this many orders. */
    private static final int MIN_VISITED_COUNT = 128;

    private final PairControls controls;
    private final OrderBook book;
    private final AccountScans scans;
    private final LiquidityCheck liquidity;
    private final long taker;
    private long account;
    private long limitKey;
    private long missingQuantity;
    private int visitedCount;

    /** The visitedCount at which the sums are read: when the visit has cost about as much as that will. */
    private int summingCount;

    private int nextMakerIndex;

    /** While this is not NO_RECORD, the steps pass the account's orders to the liquidity check. */
    private int nextOwnIndex;

    /** taker is the address of the incoming order's record. */
    FillOrKillCheck(PairControls controls, OrderBook book, AccountScans scans, long taker) {
        this.controls = controls;
        this.book = book;
        this.scans = scans;
        this.taker = taker;
        liquidity = new LiquidityCheck(book, scans);
    }

    void startCheck(int side, long minKey) {
        account = book.getAccount(taker);
        limitKey = minKey;
        missingQuantity = OrderRecord.getQuantity(taker);
        visitedCount = 0;
        summingCount = Math.min(
                AccountScans.MAX_STEPS_PER_ENTRY,
                MIN_VISITED_COUNT + book.getBookSide(side).getTree().getStaleLevelCount());
        nextMakerIndex = book.hasOrderWithin(side, minKey) ? book.getBestOrder(side) : NO_RECORD;
        liquidity.startCheck(taker, side, minKey);
    }

    Result takeStep() {
        return nextOwnIndex == NO_RECORD ? visitMaker() : visitOwnOrder();
    }

    private Result visitMaker() {
        if (nextMakerIndex == NO_RECORD) {
            return Result.UNFILLABLE;
        }
        long maker = book.getAddress(nextMakerIndex);
        if (OrderBook.getOrderKey(maker) < limitKey) {
            return Result.UNFILLABLE;
        }
        if (!scans.isCancelled(maker)) {
            if (book.getAccountId(maker) != SessionTable.getAccountId(account)) {
                missingQuantity -= OrderRecord.getRemainingQuantity(maker);
            } else if (OrderRecord.getSelfTradePrevention(taker) != EntryRecord.CANCEL_MAKER) {
                return Result.UNFILLABLE;
            }
        }
        if (missingQuantity <= 0) {
            return Result.FILLABLE;
        }
        nextMakerIndex = book.findNextOrder(maker);
        return ++visitedCount >= summingCount && tryEndVisit() ? Result.UNFILLABLE : Result.PENDING;
    }

    /** The account's orders are read once the visit has cost as much, so they at most double the time of a check. */
    private boolean tryEndVisit() {
        int ownOrderCount = getInt(account + SessionTable.ACCOUNT_ORDER_COUNT);
        if (visitedCount == MAX_ORDER_COUNT
                && controls.getRulesVersion() == 2
                && (ownOrderCount > MAX_ORDER_COUNT || !book.scanQueue.isEmpty())) {
            return true;
        }
        if (visitedCount == summingCount && liquidity.isUnfillable()) {
            return true;
        }
        if (visitedCount == Math.max(summingCount, ownOrderCount)) {
            nextOwnIndex = getInt(account + SessionTable.ACCOUNT_FIRST_ORDER);
        }
        return false;
    }

    private Result visitOwnOrder() {
        long order = book.getAddress(nextOwnIndex);
        liquidity.addOwnOrder(order);
        nextOwnIndex = getInt(order + OrderRecord.NEXT_IN_ACCOUNT);
        return nextOwnIndex == NO_RECORD && liquidity.isUnfillable() ? Result.UNFILLABLE : Result.PENDING;
    }
}
