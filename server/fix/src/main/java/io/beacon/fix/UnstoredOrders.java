package io.beacon.fix;

import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Knows, in constant memory per pair, whether an order of another protocol that the {@link OrderTable} had no room for may still be
 * open. It keeps a digest of those orders, which is 0 once all have closed. If the key cancels another session's order meanwhile,
 * the digest stays nonzero until the pair's next mass cancel. An order whose placement the session has skipped can be
 * reported any number of times, so those are listed individually.
 */
final class UnstoredOrders {
    private record Digest(long firstOrderId, long hashSum) {}

    /** A further order makes its pair's digest nonzero. */
    private static final int MAX_LISTED_ORDER_COUNT = 256;

    private final Map<Integer, Digest> digestsByPairId = new TreeMap<>();

    /** The last outcome of each pair that the session has skipped. An orderId is at most the sequence of the order's first outcome. */
    private final Map<Integer, Long> skippedSequencesByPairId = new TreeMap<>();

    /** Any order of a digest with a higher orderId has had all of its fills at its current limit. */
    private final Map<Integer, Long> lastMixedOrderIdsByPairId = new TreeMap<>();

    private final Set<Order.Key> listedOrders = new LinkedHashSet<>();

    /** pairId 0 selects all pairs. */
    boolean mayHaveOpenOrder(int pairId) {
        return (pairId == 0 ? !digestsByPairId.isEmpty() : digestsByPairId.containsKey(pairId))
                || listedOrders.stream().anyMatch(key -> pairId == 0 || key.pairId() == pairId);
    }

    /** Call for each outcome of an order that was not stored before it. stored is whether the table takes the order now. */
    void recordOutcome(Order order, OutcomeDecoder outcome, boolean stored) {
        if (TradingState.isPlacement(outcome)) {
            addOrder(order);
        }
        Digest digest = digestsByPairId.get(order.pairId);
        boolean inDigest = digest != null && order.orderId >= digest.firstOrderId();
        Order.Key key = new Order.Key(order.pairId, order.orderId);
        if (stored || order.isClosed()) {
            listedOrders.remove(key);
            if (digest != null && inDigest) {
                addHash(order.pairId, digest, -hashOrder(order));
            }
        } else if (!inDigest && order.orderId <= skippedSequencesByPairId.getOrDefault(order.pairId, 0L)) {
            if (listedOrders.size() < MAX_LISTED_ORDER_COUNT) {
                listedOrders.add(key);
            } else if (!listedOrders.contains(key)) {
                addHash(order.pairId, digest == null ? new Digest(Long.MAX_VALUE, 0) : digest, hashOrder(order));
            }
        }
    }

    /** Call before {@link #recordOutcome}, with the same arguments. Gives order its earlier fills if all were at the price of outcome. */
    void inferEarlierFills(Order order, OutcomeDecoder outcome, boolean stored) {
        Digest digest = digestsByPairId.get(order.pairId);
        // The ack of a cancel may name an order of another session, but a cancellation's report cannot.
        if (!Order.isFillAtLimit(outcome) && outcome.outcomeType() != OutcomeType.CANCELLED) {
            if (order.filledQuantity > 0 && !stored && !order.isClosed()) {
                lastMixedOrderIdsByPairId.merge(order.pairId, order.orderId, Math::max);
            }
        } else if (digest != null
                && order.orderId >= digest.firstOrderId()
                && order.orderId > lastMixedOrderIdsByPairId.getOrDefault(order.pairId, 0L)) {
            order.observedQuantity = order.filledQuantity;
            order.observedNotional = BigInteger.valueOf(order.price).multiply(BigInteger.valueOf(order.filledQuantity));
        }
    }

    /** The pair's orders up to lastOrderId may have fills at any price. */
    void forgetFillPrices(int pairId, long lastOrderId) {
        lastMixedOrderIdsByPairId.put(pairId, lastOrderId);
    }

    /** Adds an order that the table held only while it was matching. */
    void addRemovedOrder(Order order) {
        addOrder(order);
        if (order.filledQuantity > 0) {
            lastMixedOrderIdsByPairId.merge(order.pairId, order.orderId, Math::max);
        }
    }

    /** Adds an open order that the digest does not have. */
    void addOrder(Order order) {
        Digest digest = digestsByPairId.getOrDefault(order.pairId, new Digest(order.orderId, 0));
        addHash(
                order.pairId,
                new Digest(Math.min(digest.firstOrderId(), order.orderId), digest.hashSum()),
                hashOrder(order));
    }

    /** The session may not have seen the pair's outcomes up to sequence. */
    void recordSkippedOutcomes(int pairId, long sequence) {
        skippedSequencesByPairId.put(pairId, sequence);
    }

    /** Every order of the pair is cancelled, although the reports may follow much later. */
    void removePair(int pairId) {
        digestsByPairId.remove(pairId);
        skippedSequencesByPairId.remove(pairId);
        listedOrders.removeIf(key -> key.pairId() == pairId);
    }

    /** rebuilt has followed the pair's whole chain, and no other pair. */
    void replacePair(int pairId, UnstoredOrders rebuilt) {
        removePair(pairId);
        digestsByPairId.putAll(rebuilt.digestsByPairId);
    }

    long getHeapBytes() {
        return 2L
                * SessionCache.MAP_ENTRY_BYTES
                * (digestsByPairId.size()
                        + skippedSequencesByPairId.size()
                        + lastMixedOrderIdsByPairId.size()
                        + listedOrders.size());
    }

    void encodeDigests(RecordBuffer record) {
        record.writeInt(digestsByPairId.size());
        digestsByPairId.forEach((pairId, digest) ->
                record.writeInt(pairId).writeLong(digest.firstOrderId()).writeLong(digest.hashSum()));
    }

    /** Writes the end of a checkpoint, which those of releases up to 0.4.0 lack. */
    void encodeState(RecordBuffer record) {
        encodeDigests(record);
        record.writeInt(skippedSequencesByPairId.size());
        skippedSequencesByPairId.forEach(
                (pairId, sequence) -> record.writeInt(pairId).writeLong(sequence));
        record.writeInt(listedOrders.size());
        listedOrders.forEach(key -> record.writeInt(key.pairId()).writeLong(key.orderId()));
    }

    void encodeMixedOrderIds(RecordBuffer record) {
        record.writeInt(lastMixedOrderIdsByPairId.size());
        lastMixedOrderIdsByPairId.forEach(
                (pairId, orderId) -> record.writeInt(pairId).writeLong(orderId));
    }

    /** Requires {@link #clearState}. */
    void decodeMixedOrderIds(RecordBuffer record) {
        for (int count = record.readInt(); count > 0; count--) {
            lastMixedOrderIdsByPairId.put(record.readInt(), record.readLong());
        }
    }

    /** Requires {@link #clearState}. */
    void decodeState(RecordBuffer record) {
        decodeDigests(record);
        for (int count = record.readInt(); count > 0; count--) {
            skippedSequencesByPairId.put(record.readInt(), record.readLong());
        }
        for (int count = record.readInt(); count > 0; count--) {
            listedOrders.add(new Order.Key(record.readInt(), record.readLong()));
        }
    }

    void clearState() {
        digestsByPairId.clear();
        skippedSequencesByPairId.clear();
        lastMixedOrderIdsByPairId.clear();
        listedOrders.clear();
    }

    /** Requires {@link #clearState}. */
    void decodeDigests(RecordBuffer record) {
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
