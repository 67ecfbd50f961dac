package io.beacon.fix;

import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A session's accepted mass cancels. Each takes effect at its ack, although the reports of its orders may follow much later. */
final class MassCancels {
    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

    /** The entry sequence of the last mass cancel of each pair and side. */
    private final Map<Long, Long> sequencesByKey = new TreeMap<>();

    /** cancelledSide is NONE for both sides. */
    void addMassCancel(int pairId, Side cancelledSide, long entrySequence) {
        for (Side side : cancelledSide == Side.NONE ? SIDES : List.of(cancelledSide)) {
            sequencesByKey.put(createKey(pairId, side), entrySequence);
        }
    }

    boolean coversOrder(Order order) {
        return order.orderId < sequencesByKey.getOrDefault(createKey(order.pairId, order.side), 0L);
    }

    /** Removes the pair's mass cancels whose entry sequence is above entrySequence. */
    void removeMassCancelsAfter(int pairId, long entrySequence) {
        for (Side side : SIDES) {
            sequencesByKey.computeIfPresent(
                    createKey(pairId, side), (key, sequence) -> sequence > entrySequence ? null : sequence);
        }
    }

    /** Removes those that cover no open order, once they are the majority. The amortized cost is constant. */
    void removeFinishedMassCancels(OrderTable orders) {
        if (sequencesByKey.size() > 2L * orders.getOpenOrderCount()) {
            sequencesByKey
                    .keySet()
                    .retainAll(orders.listOpenOrders(this::coversOrder).stream()
                            .map(order -> createKey(order.pairId, order.side))
                            .collect(Collectors.toSet()));
        }
    }

    long getHeapBytes() {
        return (long) SessionCache.MAP_ENTRY_BYTES * sequencesByKey.size();
    }

    void encodeState(RecordBuffer record) {
        record.writeInt(sequencesByKey.size());
        sequencesByKey.forEach((key, sequence) -> record.writeLong(key).writeLong(sequence));
    }

    void clearState() {
        sequencesByKey.clear();
    }

    /** Requires {@link #clearState}. */
    void decodeState(RecordBuffer record) {
        for (int count = record.readInt(); count > 0; count--) {
            sequencesByKey.put(record.readLong(), record.readLong());
        }
    }

    private static long createKey(int pairId, Side side) {
        return (long) pairId << Byte.SIZE | side.value();
    }
}
