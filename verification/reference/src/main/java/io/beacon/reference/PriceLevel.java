package io.beacon.reference;

import org.jspecify.annotations.Nullable;

/** The orders at one price, oldest first, as a doubly linked list through {@link Order#newerOrder}. */
final class PriceLevel {
    private @Nullable Order oldestOrder;
    private @Nullable Order newestOrder;

    /** Returns null if the level is empty. */
    @Nullable
    Order getOldestOrder() {
        return oldestOrder;
    }

    void addOrder(Order order) {
        order.level = this;
        order.olderOrder = newestOrder;
        if (newestOrder == null) {
            oldestOrder = order;
        } else {
            newestOrder.newerOrder = order;
        }
        newestOrder = order;
    }

    void removeOrder(Order order) {
        if (order.olderOrder == null) {
            oldestOrder = order.newerOrder;
        } else {
            order.olderOrder.newerOrder = order.newerOrder;
        }
        if (order.newerOrder == null) {
            newestOrder = order.olderOrder;
        } else {
            order.newerOrder.olderOrder = order.olderOrder;
        }
        order.level = null;
        order.olderOrder = null;
        order.newerOrder = null;
    }
}
