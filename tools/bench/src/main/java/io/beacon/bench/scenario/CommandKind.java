package io.beacon.bench.scenario;

import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;

/** The keys of a command mix. */
public enum CommandKind implements Labeled {
    LIMIT(OrderType.GOOD_TILL_CANCELLED),
    POST_ONLY(OrderType.POST_ONLY),
    MARKETABLE_LIMIT(OrderType.GOOD_TILL_CANCELLED),
    IMMEDIATE_OR_CANCEL(OrderType.IMMEDIATE_OR_CANCEL),
    FILL_OR_KILL(OrderType.FILL_OR_KILL),
    MARKET(OrderType.MARKET),
    CANCEL(EntryType.CANCEL),
    REPLACE(EntryType.REPLACE),
    MASS_CANCEL(EntryType.MASS_CANCEL),
    LIST_ORDERS(EntryType.LIST_ORDERS);

    private final EntryType entryType;
    private final OrderType orderType;

    CommandKind(OrderType orderType) {
        this.entryType = EntryType.NEW_ORDER;
        this.orderType = orderType;
    }

    CommandKind(EntryType entryType) {
        this.entryType = entryType;
        this.orderType = OrderType.NONE;
    }

    public EntryType getEntryType() {
        return entryType;
    }

    /** Returns NONE unless the command is a new order. */
    public OrderType getOrderType() {
        return orderType;
    }

    public boolean canRest() {
        OrderTerms terms = OrderTerms.findTerms(orderType);
        return terms != null && terms.canRest();
    }
}
