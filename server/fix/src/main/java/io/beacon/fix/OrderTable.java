package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The orders of a session and its ClOrdIDs. A ClOrdID is active while its request has no answer or its order is open.
 * It then moves to {@link RetiredIds}.
 */
final class OrderTable {
    // Heap sizes without compressed references, for a ClOrdID of the maximum length.
    private static final int OPEN_ORDER_BYTES = 288;
    private static final int ACTIVE_ID_BYTES = 176;
    private static final int HASH_SLOT_BYTES = 24;
    private static final int STRING_BYTES = 64;

    /** A book has about one partially filled order for each price that it has recently traded at. */
    static final int TRADING_ORDER_RESERVE_COUNT = 256;

    private static final int MIN_SHRINK_ENTRY_COUNT = 256;

    final RetiredIds retiredIds;
    final UsedIdRanges usedIdRanges = new UsedIdRanges();
    private final int maxStoredOrderCount;

    private Map<Order.Key, Order> openOrders = new HashMap<>();

    /** The value is null for a request that names no order. */
    private Map<String, @Nullable Order> activeIds = new HashMap<>();

    /** Determines the capacity of the two maps, which never shrink by themselves. */
    private int peakEntryCount;

    private long accountBytes;

    /** maxStoredOrderCount is the number of open orders from which {@link #canStoreForeignOrder} is false. */
    OrderTable(int retainedIdCount, int maxStoredOrderCount) {
        this.maxStoredOrderCount = maxStoredOrderCount;
        retiredIds = new RetiredIds(retainedIdCount, key -> openOrders.get(key));
    }

    /** Orders of other protocols pass no admission check, so they get at most a quarter of the memory budget. */
    static int computeMaxStoredOrderCount(FixSettings settings) {
        return (int) Math.min(
                settings.maxOpenOrderCount(), settings.maxMemoryBytes() / 4 / (OPEN_ORDER_BYTES + HASH_SLOT_BYTES));
    }

    /** pendingCount further orders are about to be stored. */
    boolean canStoreForeignOrder(int pendingCount) {
        return openOrders.size() + pendingCount < maxStoredOrderCount;
    }

    /**
     * Returns whether the table takes the order of another protocol that outcome reports. Only the table can supply the price and
     * the earlier fills for a later report, so an order that is trading may exceed the limit. An order that crosses the book is always taken,
     * because a pair matches one at a time; see {@link #tryRemoveExcessOrder}.
     */
    boolean canStoreForeignOrder(OutcomeDecoder outcome) {
        boolean placement = TradingState.isPlacement(outcome);
        if (outcome.outcomeType() == OutcomeType.ACCEPTED && !placement) {
            return false; // The ack of a replace may name an order of another session, which receives all of its later
            // reports.
        }
        if (placement && outcome.placement() != Placement.RESTING) {
            return true;
        }
        return openOrders.size()
                < maxStoredOrderCount + (outcome.filledQuantity() > 0 ? TRADING_ORDER_RESERVE_COUNT : 0);
    }

    /** Call it once order has finished matching. Removes it and returns true if it is of another protocol, and beyond the reserve. */
    boolean tryRemoveExcessOrder(Order order) {
        return openOrders.size() > maxStoredOrderCount + TRADING_ORDER_RESERVE_COUNT
                && !order.equals(activeIds.get(order.clOrdId))
                && openOrders.remove(new Order.Key(order.pairId, order.orderId)) != null;
    }

    boolean containsId(String clOrdId) {
        return activeIds.containsKey(clOrdId) || retiredIds.containsId(clOrdId) || usedIdRanges.containsId(clOrdId);
    }

    /** Returns whether clOrdId was used, and the order that it names, if any, is unknown. */
    boolean isStatusDiscarded(String clOrdId) {
        return retiredIds.containsId(clOrdId)
                ? retiredIds.isDetailDiscarded(clOrdId)
                : !activeIds.containsKey(clOrdId) && usedIdRanges.containsId(clOrdId);
    }

    @Nullable
    Order findById(String clOrdId) {
        return activeIds.containsKey(clOrdId) ? activeIds.get(clOrdId) : retiredIds.findOrder(clOrdId);
    }

    void activateId(String clOrdId, @Nullable Order order) {
        activeIds.put(clOrdId, order);
    }

    void retireId(String clOrdId) {
        if (activeIds.containsKey(clOrdId)) {
            Order order = activeIds.remove(clOrdId);
            retiredIds.addId(clOrdId, order, order != null && order.isClosed());
        }
        shrinkMaps();
    }

    /** Gives order the ClOrdID of its accepted cancel or replace. {@link #updateOrder} must follow. */
    void renameOrder(Order order, String clOrdId) {
        if (activeIds.remove(order.clOrdId, order)) {
            retiredIds.addReplacedId(order);
        }
        order.clOrdId = clOrdId;
        activeIds.put(clOrdId, order);
    }

    int getOpenOrderCount() {
        return openOrders.size();
    }

    long getHeapBytes() {
        return (long) OPEN_ORDER_BYTES * openOrders.size()
                + (long) ACTIVE_ID_BYTES * activeIds.size()
                + (long) HASH_SLOT_BYTES * Math.max(peakEntryCount, openOrders.size() + activeIds.size())
                + accountBytes
                + usedIdRanges.getHeapBytes()
                + retiredIds.getHeapBytes();
    }

    /** Returns the open orders that filter accepts, oldest first. */
    List<Order> listOpenOrders(Predicate<Order> filter) {
        return openOrders.values().stream()
                .filter(filter)
                .sorted(Comparator.comparingLong(order -> order.number))
                .toList();
    }

    @Nullable
    Order findOpenOrder(int pairId, long orderId) {
        return openOrders.get(new Order.Key(pairId, orderId));
    }

    /** Call after each change of an order's status. */
    void updateOrder(Order order) {
        if (order.isClosed()) {
            accountBytes -= computeAccountBytes(openOrders.remove(new Order.Key(order.pairId, order.orderId)));
            retiredIds.releaseFirstId(order);
            if (order.equals(activeIds.get(order.clOrdId))) {
                retireId(order.clOrdId);
            }
            shrinkMaps();
        } else if (order.orderId != 0) {
            Order previous = openOrders.put(new Order.Key(order.pairId, order.orderId), order);
            accountBytes += computeAccountBytes(order) - computeAccountBytes(previous);
        }
    }

    void encodeTable(CheckpointOrders orders, RecordBuffer record, StepQueue steps) {
        steps.addStep(
                () -> record.writeByte(retiredIds.hasForgottenIds() ? 1 : 0).writeInt(openOrders.size()));
        steps.addSteps(openOrders.values(), order -> orders.encodeReference(order, record));
        steps.addStep(() -> record.writeInt(activeIds.size()));
        steps.addSteps(
                activeIds.keySet(),
                clOrdId -> orders.encodeReference(activeIds.get(clOrdId), record.writeString(clOrdId)));
        retiredIds.encodeIds(record, steps);
    }

    void decodeTable(RecordType type, CheckpointOrders orders, RecordBuffer record) {
        retiredIds.clearIds(record.readByte() != 0);
        usedIdRanges.clearRanges();
        openOrders.clear();
        accountBytes = 0;
        activeIds.clear();
        for (int count = record.readInt(); count > 0; count--) {
            updateOrder(requireNonNull(orders.decodeReference(record)));
        }
        for (int count = record.readInt(); count > 0; count--) {
            activeIds.put(record.readString(), orders.decodeReference(record));
        }
        if (type != RecordType.TRADING_CHECKPOINT) { // Earlier formats stored every order of another protocol.
            openOrders
                    .values()
                    .removeIf(order ->
                            openOrders.size() > maxStoredOrderCount && !order.equals(activeIds.get(order.clOrdId)));
        }
        if (type != RecordType.TRADING_CHECKPOINT_V1) {
            retiredIds.decodeIds(record);
            return;
        }
        for (int count = record.readInt(); count > 0; count--) {
            String clOrdId = record.readString();
            Order order = orders.decodeReference(record);
            retiredIds.addId(clOrdId, order, order != null && order.isClosed());
        }
    }

    private static int computeAccountBytes(@Nullable Order order) {
        return order == null || order.account.isEmpty() ? 0 : STRING_BYTES + order.account.length();
    }

    private void shrinkMaps() {
        int entryCount = openOrders.size() + activeIds.size();
        peakEntryCount = Math.max(peakEntryCount, entryCount);
        if (peakEntryCount > Math.max(MIN_SHRINK_ENTRY_COUNT, 8 * entryCount)) {
            openOrders = new HashMap<>(openOrders);
            activeIds = new HashMap<>(activeIds);
            peakEntryCount = entryCount;
        }
    }
}
