package io.beacon.websocket;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * The total quantity at each price of one side, best price first. A total has 128 bits, because the orders of one level
 * can add up to more than a long holds. Levels are in sorted arrays of at most 128, so that a level takes about 50 bytes
 * and no operation copies more than one array.
 */
final class LevelTable {
    interface LevelVisitor {
        void visitLevel(long price, BigInteger quantity);
    }

    /** A level is its key, the high half of its total and the low half. */
    private static final int LEVEL_LENGTH = 3;

    private static final int MAX_CHUNK_LEVEL_COUNT = 128;

    private static final class Chunk {
        private long[] levels = new long[LEVEL_LENGTH];
        private int levelCount;

        /** Returns the index of the first level whose key is at least key. */
        int findIndex(long key) {
            int low = 0;
            int high = levelCount;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (levels[middle * LEVEL_LENGTH] < key) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        boolean hasKey(int index, long key) {
            return index < levelCount && levels[index * LEVEL_LENGTH] == key;
        }

        BigInteger getQuantity(int index) {
            long high = levels[index * LEVEL_LENGTH + 1];
            long low = levels[index * LEVEL_LENGTH + 2];
            // The low half is unsigned, and BigInteger.valueOf would subtract 2^64 from it if its top bit is set.
            long signedHigh = low < 0 ? high + 1 : high;
            return signedHigh == 0
                    ? BigInteger.valueOf(low)
                    : BigInteger.valueOf(signedHigh).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
        }

        void insertLevel(int index, long key) {
            if (levelCount * LEVEL_LENGTH == levels.length) {
                levels = Arrays.copyOf(levels, 2 * levels.length);
            }
            int offset = index * LEVEL_LENGTH;
            System.arraycopy(levels, offset, levels, offset + LEVEL_LENGTH, (levelCount++ - index) * LEVEL_LENGTH);
            levels[offset] = key;
            levels[offset + 1] = 0;
            levels[offset + 2] = 0;
        }

        void removeLevel(int index) {
            int offset = index * LEVEL_LENGTH;
            System.arraycopy(levels, offset + LEVEL_LENGTH, levels, offset, (--levelCount - index) * LEVEL_LENGTH);
            if (levelCount > 0 && levelCount * LEVEL_LENGTH * 4 <= levels.length) {
                levels = Arrays.copyOf(levels, levels.length / 2);
            }
        }

        /** Moves the upper half to a new chunk, and returns it. */
        Chunk splitChunk() {
            Chunk upper = new Chunk();
            upper.levelCount = levelCount / 2;
            levelCount -= upper.levelCount;
            upper.levels = Arrays.copyOfRange(
                    levels, levelCount * LEVEL_LENGTH, (levelCount + upper.levelCount) * LEVEL_LENGTH);
            levels = Arrays.copyOf(levels, levelCount * LEVEL_LENGTH);
            return upper;
        }
    }

    /** A key is the price times this sign, so that the best price has the lowest key. */
    private final int keySign;
    /** By the lowest key that each may hold. The first has Long.MIN_VALUE, and is the only one that may be empty. */
    private final TreeMap<Long, Chunk> chunks = new TreeMap<>(Map.of(Long.MIN_VALUE, new Chunk()));

    private int levelCount;

    LevelTable(boolean buy) {
        keySign = buy ? -1 : 1;
    }

    int getLevelCount() {
        return levelCount;
    }

    void addQuantity(long price, long quantityChange) {
        long key = price * keySign;
        Map.Entry<Long, Chunk> entry = chunks.floorEntry(key);
        Chunk chunk = entry.getValue();
        int index = chunk.findIndex(key);
        if (!chunk.hasKey(index, key)) {
            chunk.insertLevel(index, key);
            levelCount++;
        }
        int offset = index * LEVEL_LENGTH;
        long low = chunk.levels[offset + 2] + quantityChange;
        long carry = Long.compareUnsigned(low, quantityChange) < 0 ? 1 : 0;
        long high = chunk.levels[offset + 1] + (quantityChange >> (Long.SIZE - 1)) + carry;
        if (high < 0) {
            throw new IllegalStateException("negative level: price=" + price + ", quantityChange=" + quantityChange);
        }
        chunk.levels[offset + 1] = high;
        chunk.levels[offset + 2] = low;
        if (high == 0 && low == 0) {
            chunk.removeLevel(index);
            levelCount--;
        }
        if (chunk.levelCount == 0 && entry.getKey() != Long.MIN_VALUE) {
            chunks.remove(entry.getKey());
        } else if (chunk.levelCount == MAX_CHUNK_LEVEL_COUNT) {
            Chunk upper = chunk.splitChunk();
            chunks.put(upper.levels[0], upper);
        }
    }

    /** Returns 0 if there is no such level. */
    BigInteger getQuantity(long price) {
        long key = price * keySign;
        Chunk chunk = chunks.floorEntry(key).getValue();
        int index = chunk.findIndex(key);
        return chunk.hasKey(index, key) ? chunk.getQuantity(index) : BigInteger.ZERO;
    }

    /**
     * Visits up to maxLevelCount levels, from firstPrice toward worse prices; firstPrice 0 means the best. Returns the
     * price of the next level, or -1 if there is none.
     */
    long visitLevels(long firstPrice, int maxLevelCount, LevelVisitor visitor) {
        long firstKey = firstPrice == 0 ? Long.MIN_VALUE : firstPrice * keySign;
        int visitedCount = 0;
        for (Chunk chunk : chunks.tailMap(chunks.floorKey(firstKey)).values()) {
            for (int index = chunk.findIndex(firstKey); index < chunk.levelCount; index++) {
                long price = chunk.levels[index * LEVEL_LENGTH] * keySign;
                if (visitedCount++ == maxLevelCount) {
                    return price;
                }
                visitor.visitLevel(price, chunk.getQuantity(index));
            }
        }
        return -1;
    }
}
