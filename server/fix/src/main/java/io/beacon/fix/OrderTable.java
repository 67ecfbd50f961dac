package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The orders of a session and its ClOrdIDs. A ClOrdID is active while its request has no answer or its order is open.
 * It is then retired, and forgotten after retainedIdCount later retirements.
 */
final class OrderTable {
    private record OrderKey(int pairId, long orderId) {}

    private final int retainedIdCount;
    private final Map<OrderKey, Order> openOrders = new HashMap<>();

    /** The value is null for a request that names no order. */
    private final Map<String, @Nullable Order> activeIds = new HashMap<>();

    private final Map<String, @Nullable Order> retiredIds = new LinkedHashMap<>();
    private boolean idsForgotten;

    OrderTable(int retainedIdCount) {
        this.retainedIdCount = retainedIdCount;
    }

    boolean containsId(String clOrdId) {
        return activeIds.containsKey(clOrdId) || retiredIds.containsKey(clOrdId);
    }

    /** Returns whether an unknown ClOrdID may nevertheless have been used. */
    boolean hasForgottenIds() {
        return idsForgotten;
    }

    @Nullable
    Order findById(String clOrdId) {
        Order order = activeIds.get(clOrdId);
        return order == null ? retiredIds.get(clOrdId) : order;
    }

    void activateId(String clOrdId, @Nullable Order order) {
        activeIds.put(clOrdId, order);
    }

    void retireId(String clOrdId) {
        if (activeIds.containsKey(clOrdId)) {
            retiredIds.put(clOrdId, activeIds.remove(clOrdId));
        }
        while (retiredIds.size() > retainedIdCount) {
            retiredIds.remove(retiredIds.keySet().iterator().next());
            idsForgotten = true;
        }
    }

    int getOpenOrderCount() {
        return openOrders.size();
    }

    @Nullable
    Order findOpenOrder(int pairId, long orderId) {
        return openOrders.get(new OrderKey(pairId, orderId));
    }

    /** Call after each change of an order's status. */
    void updateOrder(Order order) {
        if (order.isClosed()) {
            openOrders.remove(new OrderKey(order.pairId, order.orderId));
            if (order.equals(activeIds.get(order.clOrdId))) {
                retireId(order.clOrdId);
            }
        } else if (order.orderId != 0) {
            openOrders.put(new OrderKey(order.pairId, order.orderId), order);
        }
    }

    void encodeTable(CheckpointOrders orders, RecordBuffer record) {
        record.writeByte(idsForgotten ? 1 : 0).writeInt(openOrders.size());
        openOrders.values().forEach(order -> orders.encodeReference(order, record));
        for (Map<String, @Nullable Order> ids : List.of(activeIds, retiredIds)) {
            record.writeInt(ids.size());
            ids.forEach((clOrdId, order) -> orders.encodeReference(order, record.writeString(clOrdId)));
        }
    }

    void decodeTable(CheckpointOrders orders, RecordBuffer record) {
        idsForgotten = record.readByte() != 0;
        openOrders.clear();
        for (int count = record.readInt(); count > 0; count--) {
            updateOrder(requireNonNull(orders.decodeReference(record)));
        }
        for (Map<String, @Nullable Order> ids : List.of(activeIds, retiredIds)) {
            ids.clear();
            for (int count = record.readInt(); count > 0; count--) {
                ids.put(record.readString(), orders.decodeReference(record));
            }
        }
    }
}
