package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.protocol.OptionalFields.WORD_COUNT;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.OptionalFields;
import java.nio.ByteBuffer;

/**
 * The optional fields of the open orders, one record for each orderId and ContinuationType. Only an order for which
 * {@link OrderRecord#hasOptionalFields} holds has a record.
 */
final class OrderFieldTable extends RecordPool {
    /** The types that an order can have. */
    static final int TYPE_MASK = OptionalFields.computeTypeMask(Continuations::isOrderField);

    private static final int TYPE = 0;
    private static final int PADDING = 4;
    private static final int ORDER_ID = 8;
    private static final int WORDS = 16;

    private final HashIndex recordsByKey;
    private long stateHash;

    OrderFieldTable(PageStore store, long hashSeed) {
        super(store, PageAllocator.LINE_LENGTH, PADDING);
        recordsByKey = new HashIndex(store, this, TYPE, ORDER_ID, hashSeed);
    }

    @Override
    int getMaxRecordsPerEntry() {
        return Integer.bitCount(TYPE_MASK);
    }

    /** Returns 0 in the initial state. */
    long getStateHash() {
        return stateHash;
    }

    long getSizeBytes() {
        return getPageBytes() + recordsByKey.getPageBytes();
    }

    /** Returns the address of the field's words, or 0 if the order lacks it. */
    long findWords(long orderId, int type) {
        int index = recordsByKey.findRecord(recordsByKey.locateKey(type, orderId), type, orderId);
        return index == NO_RECORD ? 0 : getAddress(index) + WORDS;
    }

    /** Returns whether the order has each of the order fields in expected, with the same words. */
    boolean hasEqualFieldsOutOfLine(long orderId, OptionalFields expected) {
        for (int mask = expected.getTypeMask() & TYPE_MASK; mask != 0; mask &= mask - 1) {
            int type = OptionalFields.getFirstType(mask);
            long words = findWords(orderId, type);
            for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
                if (words == 0 || getLong(words + (long) wordIndex * Long.BYTES) != expected.getWord(type, wordIndex)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Stores the order fields in source for a new order, which is in no list yet. */
    void addFieldsOutOfLine(long order, OptionalFields source) {
        int typeMask = source.getTypeMask() & TYPE_MASK;
        for (int mask = typeMask; mask != 0; mask &= mask - 1) {
            int type = OptionalFields.getFirstType(mask);
            addField(OrderRecord.getOrderId(order), type, source, type);
        }
        OrderRecord.setHasOptionalFields(order, typeMask != 0);
    }

    /** Stores the words of sourceType as the order's field of type, which must be absent. */
    void addField(long orderId, int type, OptionalFields source, int sourceType) {
        int index = allocateRecord();
        long record = getWritableAddress(index);
        putInt(record + TYPE, type);
        putLong(record + ORDER_ID, orderId);
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            putLong(record + WORDS + (long) wordIndex * Long.BYTES, source.getWord(sourceType, wordIndex));
        }
        stateHash += hashRecord(record);
        recordsByKey.addRecord(recordsByKey.locateKey(type, orderId), index);
    }

    boolean hasAnyField(long orderId) {
        for (int mask = TYPE_MASK; mask != 0; mask &= mask - 1) {
            if (findWords(orderId, OptionalFields.getFirstType(mask)) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Removes those of the order's fields that are in typeMask. */
    void removeFieldsOutOfLine(long orderId, int typeMask) {
        for (int mask = typeMask; mask != 0; mask &= mask - 1) {
            int type = OptionalFields.getFirstType(mask);
            long locator = recordsByKey.locateKey(type, orderId);
            int index = recordsByKey.findRecord(locator, type, orderId);
            if (index != NO_RECORD) {
                long record = getAddress(index);
                stateHash -= hashRecord(record);
                recordsByKey.removeRecord(locator, index);
                freeRecord(index, record);
            }
        }
    }

    /** This and the next method fetch only the field of the first type, and require that the table has a page. */
    void prefetchBucket(long orderId) {
        recordsByKey.prefetchLine(HashIndex.getHomeIndex(locateFirstField(orderId)));
    }

    void prefetchRecordsOutOfLine(OrderBook book, int[] orderIndexes, int orderCount) {
        for (int position = 0; position < orderCount; position++) {
            long order = book.getAddress(orderIndexes[position]);
            if (OrderRecord.hasOptionalFields(order)) {
                prefetchBucket(OrderRecord.getOrderId(order));
            }
        }
        for (int position = 0; position < orderCount; position++) {
            long order = book.getAddress(orderIndexes[position]);
            if (OrderRecord.hasOptionalFields(order)) {
                prefetchLine(recordsByKey.findCandidate(locateFirstField(OrderRecord.getOrderId(order))));
            }
        }
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(stateHash);
        super.writeFields(fields);
        recordsByKey.writeFields(fields);
    }

    @Override
    void readFields(ByteBuffer fields) {
        stateHash = fields.getLong();
        super.readFields(fields);
        recordsByKey.readFields(fields);
    }

    private long locateFirstField(long orderId) {
        return recordsByKey.locateKey(OptionalFields.getFirstType(TYPE_MASK), orderId);
    }

    private static long hashRecord(long record) {
        long hash = getLong(record + ORDER_ID) * 0xD6E8FEB86659FD93L + getInt(record + TYPE);
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            hash = hash * 0x78BD642F + getLong(record + WORDS + (long) wordIndex * Long.BYTES);
        }
        return Hashes.mixBits(hash);
    }
}
