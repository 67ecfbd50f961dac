package io.beacon.matching;

/**
 * Finds from the book's sums and the taker's own orders that a FILL_OR_KILL order cannot be filled. It finds every such
 * order, unless cancelled orders whose reports are pending hide the shortfall.
 */
final class LiquidityCheck {
    private static final long NO_ORDER = 0;

    private final OrderBook book;
    private final AccountScans scans;
    private final QuantitySum available = new QuantitySum();
    private final QuantitySum required = new QuantitySum();
    private int makerSide;
    private long limitKey;
    private boolean skipsOwnOrders;

    /** The address of the own order with the highest priority within the limit. */
    private long blockingOrder;

    LiquidityCheck(OrderBook book, AccountScans scans) {
        this.book = book;
        this.scans = scans;
    }

    void startCheck(long taker, int side, long minKey) {
        makerSide = side;
        limitKey = minKey;
        skipsOwnOrders = OrderRecord.getSelfTradePrevention(taker) == EntryRecord.CANCEL_MAKER;
        blockingOrder = NO_ORDER;
        required.clear();
        required.addQuantity(OrderRecord.getQuantity(taker));
    }

    /** Takes the orders of the taker's account in the order of its list, which is their priority at one price. */
    void addOwnOrder(long order) {
        long key = OrderBook.getOrderKey(order);
        if (OrderRecord.getSide(order) != makerSide || key < limitKey) {
            return;
        }
        if (skipsOwnOrders) {
            required.addQuantity(OrderRecord.getRemainingQuantity(order));
        } else if ((blockingOrder == NO_ORDER || key > OrderBook.getOrderKey(blockingOrder))
                && !scans.isCancelled(order)) {
            blockingOrder = order;
        }
    }

    /** Considers the own orders that have been added. */
    boolean isUnfillable() {
        BookSide bookSide = book.getBookSide(makerSide);
        available.clear();
        if (blockingOrder == NO_ORDER) {
            bookSide.getTree().sumLevelsFrom(limitKey, available);
        } else {
            long key = OrderBook.getOrderKey(blockingOrder);
            bookSide.getTree().sumLevelsFrom(key + 1, available);
            book.segments.sumQuantityAhead(book, blockingOrder, available);
        }
        return available.isBelow(required);
    }
}
