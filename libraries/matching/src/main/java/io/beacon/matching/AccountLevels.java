package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;

/**
 * The quantities of an indexed account by side and price, for {@link LiquidityCheck}. An account is indexed from the
 * first check that needs it, or from MIN_INDEXED_ORDER_COUNT orders, which bounds the time to build the index, until it
 * has no order. A level's first order is NO_RECORD while it is unknown. Parameters named account are addresses.
 */
final class AccountLevels {
    static final int MIN_INDEXED_ORDER_COUNT = 32_768;

    private final RecordPool orders;
    private final SessionExtensions extensions;
    private final RecordPool nodes;
    /** Shared by all accounts and sides. */
    private final PriceTree tree;

    AccountLevels(PageStore store, RecordPool orders, SessionExtensions extensions) {
        this.orders = orders;
        this.extensions = extensions;
        nodes = new RecordPool(store, PriceTree.NODE_LENGTH);
        tree = new PriceTree(nodes);
    }

    /** account must be writable, and not indexed. */
    void indexAccount(long account) {
        SessionTable.setIndexed(account, true);
        for (int index = getInt(account + SessionTable.ACCOUNT_FIRST_ORDER); index != NO_RECORD; ) {
            long order = orders.getAddress(index);
            addToLevel(account, index, OrderRecord.getRemainingQuantity(order), 1);
            index = getInt(order + OrderRecord.NEXT_IN_ACCOUNT);
        }
    }

    /** Records that the order with index is added (orderCount 1), changed (0) or removed (-1). */
    void addToLevel(long account, int index, long quantity, int orderCount) {
        long order = orders.getAddress(index);
        long key = OrderBook.getOrderKey(order);
        long root = loadTree(account, OrderRecord.getSide(order));
        long level = tree.findOrAddLevel(key);
        tree.addToLevel(level, key, quantity, orderCount);
        int levelOrderCount = QuantitySum.getOrderCount(level + PriceTree.LEVEL_SUM);
        if (levelOrderCount == 0) {
            tree.removeLevel(key);
            SessionTable.setIndexed(account, getInt(account + SessionTable.ACCOUNT_ORDER_COUNT) > 0);
        } else if (levelOrderCount == orderCount) {
            putInt(level + PriceTree.LEVEL_FIRST_ORDER, index);
        } else if (orderCount < 0 && getInt(level + PriceTree.LEVEL_FIRST_ORDER) == index) {
            putInt(level + PriceTree.LEVEL_FIRST_ORDER, NO_RECORD);
        }
        storeTree(root);
    }

    void sumLevelsFrom(long account, int side, long minKey, QuantitySum sum) {
        long root = loadTree(account, side);
        tree.sumLevelsFrom(minKey, sum);
        storeTree(root);
    }

    /** Returns the key of the account's best price on side, or NO_KEY. */
    long findBestKey(long account, int side) {
        loadTree(account, side);
        long level = tree.findBestLevel();
        return level == PriceTree.NO_LEVEL ? BookSide.NO_KEY : getLong(level);
    }

    /** Returns the index of the account's order with the highest priority on side, where it must have one. */
    int findBestOrder(long account, int side) {
        loadTree(account, side);
        long level = tree.findBestLevel();
        int index = getInt(account + SessionTable.ACCOUNT_FIRST_ORDER);
        while (getInt(level + PriceTree.LEVEL_FIRST_ORDER) == NO_RECORD) {
            long order = orders.getAddress(index);
            if (OrderRecord.getSide(order) == side && OrderBook.getOrderKey(order) == getLong(level)) {
                putInt(nodes.prepareWrite(level) + PriceTree.LEVEL_FIRST_ORDER, index);
            }
            index = getInt(order + OrderRecord.NEXT_IN_ACCOUNT);
        }
        return getInt(level + PriceTree.LEVEL_FIRST_ORDER);
    }

    void writeFields(ByteBuffer fields) {
        nodes.writeFields(fields);
        tree.writeFields(fields);
    }

    void readFields(ByteBuffer fields) {
        nodes.readFields(fields);
        tree.readFields(fields);
    }

    /** Returns the address of the tree's root descriptor. */
    private long loadTree(long account, int side) {
        long root = extensions.getAddress(SessionTable.getAccountIndex(account))
                + SessionExtensions.getLevelTreeOffset(side);
        tree.setRootDescriptor(getLong(root));
        return root;
    }

    private void storeTree(long root) {
        putLong(extensions.prepareWrite(root), tree.getRootDescriptor());
    }
}
