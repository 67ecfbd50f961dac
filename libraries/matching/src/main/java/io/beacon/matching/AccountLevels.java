package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;

/**
 * The quantities of an account by side and price, for {@link LiquidityCheck}. An index triples the time of the account's
 * commands, so a side has one only from the first check that needs it until it has no order. A level's first order is
 * NO_RECORD while it is unknown. Parameters named account are addresses.
 */
final class AccountLevels {
    /** Following one link of a list takes about as long as reading this many adjacent records. */
    private static final int RECORDS_PER_LINK = 32;

    private final OrderBook orders;
    private final SessionExtensions extensions;
    private final RecordPool nodes;
    /** Shared by all accounts and sides. */
    private final PriceTree tree;

    AccountLevels(PageStore store, OrderBook orders, SessionExtensions extensions) {
        this.orders = orders;
        this.extensions = extensions;
        nodes = new RecordPool(store, PriceTree.NODE_LENGTH);
        tree = new PriceTree(nodes);
    }

    /** account must be writable, and side not indexed. */
    void indexSide(long account, int side) {
        SessionTable.toggleIndexed(account, side);
        if (getInt(account + SessionTable.ACCOUNT_ORDER_COUNT) > orders.getEndIndex() / RECORDS_PER_LINK) {
            for (int index = 1; index < orders.getEndIndex(); index++) {
                indexRecord(account, side, index);
            }
            return;
        }
        int index = getInt(account + SessionTable.ACCOUNT_FIRST_ORDER);
        for (; index != NO_RECORD; index = getInt(orders.getAddress(index) + OrderRecord.NEXT_IN_ACCOUNT)) {
            indexRecord(account, side, index);
        }
    }

    /** Records that the order with index is added (orderCount 1), changed (0) or removed (-1). */
    void addToLevel(long account, int index, long quantity, int orderCount) {
        long order = orders.getAddress(index);
        long key = OrderBook.getOrderKey(order);
        long root = loadTree(account, OrderRecord.getSide(order));
        long level = tree.findOrAddLevel(key);
        if (QuantitySum.addToStored(nodes.prepareWrite(level) + PriceTree.LEVEL_SUM, quantity, orderCount)) {
            tree.markLevelStale(key);
        }
        int levelOrderCount = QuantitySum.getOrderCount(level + PriceTree.LEVEL_SUM);
        if (levelOrderCount == 0) {
            tree.removeLevel(key);
            if (tree.findBestLevel() == PriceTree.NO_LEVEL) {
                SessionTable.toggleIndexed(account, OrderRecord.getSide(order));
            }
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

    private void indexRecord(long account, int side, int index) {
        long order = orders.getAddress(index);
        int difference =
                (orders.getAccountId(order) ^ SessionTable.getAccountId(account)) | (OrderRecord.getSide(order) ^ side);
        if (difference == 0 && OrderRecord.getSessionIndex(order) != NO_RECORD) {
            addToLevel(account, index, OrderRecord.getRemainingQuantity(order), 1);
        }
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
