package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * At least the last retainedIdCount retired ClOrdIDs of a session. Detecting a duplicate needs only a fingerprint, the
 * first 64 bits of the identifier's SHA-256. The order that it names is a detail record, which is 15 times as large and
 * can be discarded:
 *
 * <pre>
 * int32 pairId, int64 orderId   0 for an identifier that names no order
 * uint8                         1 if the order's final state follows; otherwise it is open, or in a later record
 * </pre>
 *
 * <p>A reference to an open order is never discarded, and the first ClOrdID of an open order is never forgotten. The details of a
 * full chunk are written to the log once. A checkpoint refers to them, and {@link DetailLoader} reads them on demand.
 */
final class RetiredIds {
    private static final int CHUNK_COUNT = 32;

    /** Two slots of a hash table. */
    private static final int FIRST_ID_BYTES = 32;

    private final int retainedIdCount;
    private final Function<Order.Key, @Nullable Order> openOrders;
    private final Long2ObjectHashMap<Order> openOrdersByFirstId = new Long2ObjectHashMap<>();
    private final MessageDigest digest;
    private final RecordBuffer newDetail = new RecordBuffer();

    /** Oldest first. All but the last are full. */
    private final List<RetiredIdChunk> chunks = new ArrayList<>();

    private int idCount;
    private long fullChunkBytes;
    private long discardableBytes;
    private boolean idsForgotten;

    RetiredIds(int retainedIdCount, Function<Order.Key, @Nullable Order> openOrders) {
        this.openOrders = openOrders;
        this.retainedIdCount = retainedIdCount;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** finalStateIncluded must be true for at least one identifier of a closed order, and for each one after that. */
    void addId(String clOrdId, @Nullable Order order, boolean finalStateIncluded) {
        addFingerprint(computeFingerprint(clOrdId), order, finalStateIncluded);
    }

    /** Retires the current ClOrdID of an order that gets another one. */
    void addReplacedId(Order order) {
        long fingerprint = computeFingerprint(order.clOrdId);
        addFingerprint(fingerprint, order, false);
        if (order.firstIdFingerprint == 0 && !order.isClosed()) {
            addFirstId(fingerprint, order);
        }
    }

    /** The order has closed. Call before its last ClOrdID is added. */
    void releaseFirstId(Order order) {
        if (openOrdersByFirstId.remove(order.firstIdFingerprint) == null) {
            return;
        }
        if (findChunkIndex(order.firstIdFingerprint) < 0) {
            addFingerprint(order.firstIdFingerprint, order, false);
        }
        if (openOrdersByFirstId.size() < openOrdersByFirstId.capacity() / 16) {
            openOrdersByFirstId.compact();
        }
    }

    private void addFirstId(long fingerprint, Order order) {
        order.firstIdFingerprint = fingerprint;
        openOrdersByFirstId.put(fingerprint, order);
    }

    private void addFingerprint(long fingerprint, @Nullable Order order, boolean finalStateIncluded) {
        newDetail.position = 0;
        newDetail.writeInt(order == null ? 0 : order.pairId).writeLong(order == null ? 0 : order.orderId);
        if (order != null && finalStateIncluded) {
            order.encodeOrder(newDetail.writeByte(1));
        } else {
            newDetail.writeByte(0);
        }
        RetiredIdChunk chunk = findOpenChunk();
        if (chunk == null) {
            chunk = new RetiredIdChunk(Math.max(1, retainedIdCount / CHUNK_COUNT));
            chunks.add(chunk);
        }
        idCount -= chunk.getIdCount();
        chunk.addId(fingerprint, newDetail);
        idCount += chunk.getIdCount();
        if (chunk.isFull()) {
            while (idCount - chunks.get(0).getIdCount() >= retainedIdCount) {
                idCount -= chunks.remove(0).getIdCount();
                idsForgotten = true;
            }
            updateTotals();
        }
    }

    boolean containsId(String clOrdId) {
        long fingerprint = computeFingerprint(clOrdId);
        return openOrdersByFirstId.containsKey(fingerprint) || findChunkIndex(fingerprint) >= 0;
    }

    /** Returns whether an unknown ClOrdID may nevertheless have been used. */
    boolean hasForgottenIds() {
        return idsForgotten;
    }

    /** Returns whether clOrdId is retained without its detail record. */
    boolean isDetailDiscarded(String clOrdId) {
        long fingerprint = computeFingerprint(clOrdId);
        int chunkIndex = findChunkIndex(fingerprint);
        return chunkIndex >= 0 && chunks.get(chunkIndex).findDetail(fingerprint) == null;
    }

    /** Returns an open order, a copy of a closed order, or null. */
    @Nullable
    Order findOrder(String clOrdId) {
        long fingerprint = computeFingerprint(clOrdId);
        int chunkIndex = findChunkIndex(fingerprint);
        RecordBuffer detail = chunkIndex < 0 ? null : chunks.get(chunkIndex).findDetail(fingerprint);
        if (detail == null) {
            return openOrdersByFirstId.get(fingerprint);
        }
        Order.Key key = new Order.Key(detail.readInt(), detail.readLong());
        if (detail.readByte() != 0) {
            return Order.decodeOrder(detail);
        }
        Order openOrder = openOrders.apply(key);
        return openOrder != null || key.orderId() == 0 ? openOrder : findFinalState(key, chunkIndex);
    }

    /** Returns the next chunk to load before {@link #findOrder} is conclusive, or null. */
    @Nullable
    RetiredIdChunk findRequiredChunk(String clOrdId) {
        long fingerprint = computeFingerprint(clOrdId);
        int chunkIndex = findChunkIndex(fingerprint);
        if (chunkIndex < 0 || findOrder(clOrdId) != null) {
            return null;
        }
        RetiredIdChunk chunk = chunks.get(chunkIndex);
        RecordBuffer detail = chunk.findDetail(fingerprint);
        if (detail == null) {
            return chunk.isUnloaded() ? chunk : null;
        }
        Order.Key key = new Order.Key(detail.readInt(), detail.readLong());
        return key.orderId() == 0 ? null : findUnloadedChunkFrom(chunkIndex);
    }

    @Nullable
    RetiredIdChunk findUnloadedChunk() {
        return findUnloadedChunkFrom(0);
    }

    void loadDetails(RetiredIdChunk chunk, RecordBuffer record) {
        chunk.loadDetails(record);
        updateTotals();
    }

    /** Returns the full chunks whose details are only in memory. */
    List<RetiredIdChunk> listUnstoredChunks() {
        return chunks.stream()
                .filter(chunk -> chunk.getStoredRange() == null && chunk.getDiscardableBytes() > 0)
                .toList();
    }

    /** Requires that {@link #getDiscardableBytes} is positive. */
    void discardOldestDetails() {
        chunks.stream()
                .filter(chunk -> chunk.getDiscardableBytes() > 0)
                .findFirst()
                .orElseThrow()
                .compactDetails(key -> openOrders.apply(key) != null);
        updateTotals();
    }

    long getDiscardableBytes() {
        return discardableBytes;
    }

    long getHeapBytes() {
        RetiredIdChunk openChunk = findOpenChunk();
        return fullChunkBytes
                + (long) FIRST_ID_BYTES * openOrdersByFirstId.size()
                + (openChunk == null ? 0 : openChunk.getHeapBytes());
    }

    void encodeIds(RecordBuffer record, StepQueue steps) {
        steps.addStep(() -> record.writeInt(chunks.size()));
        steps.addSteps(chunks, chunk -> chunk.createCheckpointChunk(key -> openOrders.apply(key) != null)
                .encodeChunk(record));
    }

    void encodeStoredRanges(RecordBuffer record) {
        chunks.forEach(chunk -> chunk.encodeStoredRange(record));
    }

    void decodeStoredRanges(RecordBuffer record) {
        chunks.forEach(chunk -> chunk.decodeStoredRange(record));
        updateTotals();
    }

    void clearIds(boolean earlierIdsForgotten) {
        idsForgotten = earlierIdsForgotten;
        chunks.clear();
        openOrdersByFirstId.clear();
        updateTotals();
    }

    /** Requires {@link #clearIds}. */
    void decodeIds(RecordBuffer record) {
        for (int count = record.readInt(); count > 0; count--) {
            chunks.add(RetiredIdChunk.decodeChunk(record));
        }
        updateTotals();
    }

    void encodeFirstIds(CheckpointOrders orders, RecordBuffer record, StepQueue steps) {
        steps.addStep(() -> record.writeInt(openOrdersByFirstId.size()));
        steps.addSteps(
                openOrdersByFirstId.entrySet(),
                entry -> orders.encodeReference(entry.getValue(), record.writeLong(entry.getKey())));
    }

    void decodeFirstIds(CheckpointOrders orders, RecordBuffer record) {
        for (int count = record.readInt(); count > 0; count--) {
            addFirstId(record.readLong(), requireNonNull(orders.decodeReference(record)));
        }
    }

    /** Returns copies of a pair's remembered closed orders, by orderId. */
    Map<Long, Order> listFinalStates(int pairId) {
        Map<Long, Order> ordersById = new HashMap<>();
        visitDetails(pairId, (key, detail) -> {
            if (detail.readByte() != 0) {
                ordersById.put(key.orderId(), Order.decodeOrder(detail));
            }
        });
        return ordersById;
    }

    /** The pair has lost the orders above lastOrderId, whose orderIds it will reuse, and the end of those that are open again. */
    void removeLostDetails(int pairId, long lastOrderId) {
        chunks.forEach(chunk -> chunk.setStoredRange(null));
        visitDetails(pairId, (key, detail) -> {
            if (key.orderId() > lastOrderId) {
                detail.position -= Long.BYTES;
                detail.writeLong(0).writeByte(0);
            } else if (openOrders.apply(key) != null) {
                detail.writeByte(0);
            }
        });
    }

    /** Passes each record of a pair, positioned after its key. */
    private void visitDetails(int pairId, BiConsumer<Order.Key, RecordBuffer> visitor) {
        for (RetiredIdChunk chunk : chunks) {
            for (int index = 0; index < chunk.getIdCount(); index++) {
                RecordBuffer detail = chunk.findDetailAt(index);
                if (detail != null && detail.readInt() == pairId) {
                    visitor.accept(new Order.Key(pairId, detail.readLong()), detail);
                }
            }
        }
    }

    private @Nullable Order findFinalState(Order.Key key, int firstChunkIndex) {
        for (RetiredIdChunk chunk : chunks.subList(firstChunkIndex, chunks.size())) {
            for (int index = 0; index < chunk.getIdCount(); index++) {
                RecordBuffer detail = chunk.findDetailAt(index);
                if (detail != null
                        && detail.readInt() == key.pairId()
                        && detail.readLong() == key.orderId()
                        && detail.readByte() != 0) {
                    return Order.decodeOrder(detail);
                }
            }
        }
        return null;
    }

    /** Returns -1 if no chunk has the fingerprint. */
    private int findChunkIndex(long fingerprint) {
        int index = chunks.size() - 1;
        while (index >= 0 && !chunks.get(index).containsId(fingerprint)) {
            index--;
        }
        return index;
    }

    private @Nullable RetiredIdChunk findUnloadedChunkFrom(int firstIndex) {
        for (int index = firstIndex; index < chunks.size(); index++) {
            if (chunks.get(index).isUnloaded()) {
                return chunks.get(index);
            }
        }
        return null;
    }

    private @Nullable RetiredIdChunk findOpenChunk() {
        return chunks.isEmpty() || chunks.get(chunks.size() - 1).isFull() ? null : chunks.get(chunks.size() - 1);
    }

    private void updateTotals() {
        idCount = 0;
        fullChunkBytes = 0;
        discardableBytes = 0;
        for (RetiredIdChunk chunk : chunks) {
            idCount += chunk.getIdCount();
            if (chunk.isFull()) {
                fullChunkBytes += chunk.getHeapBytes();
                discardableBytes += chunk.getDiscardableBytes();
            }
        }
    }

    private long computeFingerprint(String clOrdId) {
        return ByteBuffer.wrap(digest.digest(clOrdId.getBytes(ISO_8859_1))).getLong();
    }
}
