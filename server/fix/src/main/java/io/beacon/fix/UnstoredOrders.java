package io.beacon.fix;

import io.beacon.protocol.codec.OutcomeDecoder;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Knows, in constant memory per pair, whether an order of another protocol that the {@link OrderTable} had no room for may still be
 * open. It keeps a digest of those orders, which is 0 once all have closed. If the key cancels another session's order meanwhile,
 * the digest stays nonzero until the pair's next mass cancel.
 */
final class UnstoredOrders {
    private record Digest(long firstOrderId, long hashSum) {}

    private final Map<Integer, Digest> digestsByPairId = new TreeMap<>();

    /** pairId 0 selects all pairs. */
    boolean mayHaveOpenOrder(int pairId) {
        return pairId == 0 ? !digestsByPairId.isEmpty() : digestsByPairId.containsKey(pairId);
    }

    /** Call for each outcome of an order that was not stored before it. stored is whether the table takes the order now. */
    void recordOutcome(Order order, OutcomeDecoder outcome, boolean stored) {
        if (TradingState.isPlacement(outcome)) {
            addHash(
                    order.pairId,
                    digestsByPairId.getOrDefault(order.pairId, new Digest(order.orderId, 0)),
                    hashOrder(order));
        }
        Digest digest = digestsByPairId.get(order.pairId);
        if ((stored || order.isClosed()) && digest != null && order.orderId >= digest.firstOrderId()) {
            addHash(order.pairId, digest, -hashOrder(order));
        }
    }

    /** Every order of the pair is cancelled, although the reports may follow much later. */
    void removePair(int pairId) {
        digestsByPairId.remove(pairId);
    }

    long getHeapBytes() {
        return 2L * SessionCache.MAP_ENTRY_BYTES * digestsByPairId.size();
    }

    void encodeState(RecordBuffer record) {
        record.writeInt(digestsByPairId.size());
        digestsByPairId.forEach((pairId, digest) ->
                record.writeInt(pairId).writeLong(digest.firstOrderId()).writeLong(digest.hashSum()));
    }

    void clearState() {
        digestsByPairId.clear();
    }

    /** Requires {@link #clearState}. */
    void decodeState(RecordBuffer record) {
        for (int count = record.readInt(); count > 0; count--) {
            digestsByPairId.put(record.readInt(), new Digest(record.readLong(), record.readLong()));
        }
    }

    private void addHash(int pairId, Digest digest, long hash) {
        if (digest.hashSum() + hash == 0) {
            digestsByPairId.remove(pairId);
        } else {
            digestsByPairId.put(pairId, new Digest(digest.firstOrderId(), digest.hashSum() + hash));
        }
    }

    /** The function is part of the stored format. It must not be linear, or different sets of orders would have equal sums. */
    private static long hashOrder(Order order) {
        return UUID.nameUUIDFromBytes(
                        ByteBuffer.allocate(Long.BYTES).putLong(order.orderId).array())
                .getLeastSignificantBits();
    }
}
