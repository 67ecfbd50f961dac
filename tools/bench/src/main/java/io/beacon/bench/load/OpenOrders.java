package io.beacon.bench.load;

import io.beacon.protocol.codec.Side;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The orders that one session believes it has on one pair. Adding, removing by identifier and choosing a uniform or a
 * recent order take constant time and need no hash table, because an order's slot is part of its client order identifier:
 * from the highest bits, a counter (15 bits), the session index (20), the slot (27) and the side (1).
 */
final class OpenOrders {
    static final long NO_ORDER = 0;

    private static final int SLOT_BITS = 27;
    private static final int SESSION_BITS = 20;
    private static final int MAX_COUNTER = (1 << 15) - 1;
    private static final int RECENT_CAPACITY = 8;
    private static final int ID = 0;
    private static final int PRICE = 1;
    private static final int QUANTITY = 2;
    private static final int POSITION = 3;
    private static final int FIELD_COUNT = 4;

    private final long sessionBits;
    private final long[] recentIds = new long[RECENT_CAPACITY];
    private long[] fields = new long[0];

    /** A permutation of all slots. The first count are in use. */
    private int[] slots = new int[0];

    private int count;
    private int counter;
    private int recentIndex;

    OpenOrders(int sessionIndex, int initialCapacity) {
        sessionBits = (long) sessionIndex << (SLOT_BITS + 1);
        growTo(Math.max(4, initialCapacity));
    }

    static Side getSide(long clientOrderId) {
        return (clientOrderId & 1) == 0 ? Side.BUY : Side.SELL;
    }

    int getCount() {
        return count;
    }

    /** Returns an identifier for an order that cannot rest. It differs from that of every order in this set. */
    long createTransientId(Side side) {
        return createId((1 << SLOT_BITS) - 1, side);
    }

    /** Returns the new order's client order identifier. */
    long addOrder(Side side, long price, long quantity) {
        if (count == slots.length) {
            growTo(2 * count);
        }
        int slot = slots[count];
        long clientOrderId = createId(slot, side);
        fields[slot * FIELD_COUNT + ID] = clientOrderId;
        fields[slot * FIELD_COUNT + POSITION] = count++;
        updateOrder(clientOrderId, price, quantity);
        recentIndex = (recentIndex + 1) % RECENT_CAPACITY;
        recentIds[recentIndex] = clientOrderId;
        return clientOrderId;
    }

    boolean containsOrder(long clientOrderId) {
        return clientOrderId != NO_ORDER
                && getSlot(clientOrderId) < slots.length
                && fields[getSlot(clientOrderId) * FIELD_COUNT + ID] == clientOrderId;
    }

    /** Has no effect on an unknown identifier. */
    void removeOrder(long clientOrderId) {
        if (!containsOrder(clientOrderId)) {
            return;
        }
        int slot = getSlot(clientOrderId);
        int position = (int) fields[slot * FIELD_COUNT + POSITION];
        int lastSlot = slots[--count];
        slots[position] = lastSlot;
        slots[count] = slot;
        fields[lastSlot * FIELD_COUNT + POSITION] = position;
        fields[slot * FIELD_COUNT + ID] = NO_ORDER;
    }

    void updateOrder(long clientOrderId, long price, long quantity) {
        fields[getSlot(clientOrderId) * FIELD_COUNT + PRICE] = price;
        fields[getSlot(clientOrderId) * FIELD_COUNT + QUANTITY] = quantity;
    }

    long getPrice(long clientOrderId) {
        return fields[getSlot(clientOrderId) * FIELD_COUNT + PRICE];
    }

    long getQuantity(long clientOrderId) {
        return fields[getSlot(clientOrderId) * FIELD_COUNT + QUANTITY];
    }

    /** Requires at least one order. */
    long chooseUniformOrder(RandomGenerator random) {
        return fields[slots[random.nextInt(count)] * FIELD_COUNT + ID];
    }

    /** Returns the newest of the last few orders that is still open, or else a uniform one. */
    long chooseRecentOrder(RandomGenerator random) {
        for (int age = 0; age < RECENT_CAPACITY; age++) {
            long clientOrderId = recentIds[(recentIndex - age + RECENT_CAPACITY) % RECENT_CAPACITY];
            if (containsOrder(clientOrderId)) {
                return clientOrderId;
            }
        }
        return chooseUniformOrder(random);
    }

    private long createId(int slot, Side side) {
        counter = counter % MAX_COUNTER + 1;
        return (long) counter << (SESSION_BITS + SLOT_BITS + 1)
                | sessionBits
                | (long) slot << 1
                | (side == Side.BUY ? 0 : 1);
    }

    private static int getSlot(long clientOrderId) {
        return (int) (clientOrderId >>> 1) & ((1 << SLOT_BITS) - 1);
    }

    private void growTo(int capacity) {
        int oldCapacity = slots.length;
        slots = Arrays.copyOf(slots, capacity);
        fields = Arrays.copyOf(fields, Math.multiplyExact(capacity, FIELD_COUNT));
        for (int slot = oldCapacity; slot < capacity; slot++) {
            slots[slot] = slot;
        }
    }
}
