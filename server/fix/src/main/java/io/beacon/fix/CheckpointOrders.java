package io.beacon.fix;

import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Preserves shared references in one checkpoint: a reference is the order's number, and the first one has its fields. */
final class CheckpointOrders {
    private final Long2ObjectHashMap<Order> ordersByNumber = new Long2ObjectHashMap<>();

    void encodeReference(@Nullable Order order, RecordBuffer record) {
        record.writeLong(order == null ? 0 : order.number);
        if (order != null && ordersByNumber.put(order.number, order) == null) {
            order.encodeOrder(record);
        }
    }

    @Nullable
    Order decodeReference(RecordBuffer record) {
        long number = record.readLong();
        if (number != 0 && !ordersByNumber.containsKey(number)) {
            ordersByNumber.put(number, Order.decodeOrder(record));
        }
        return ordersByNumber.get(number);
    }
}
