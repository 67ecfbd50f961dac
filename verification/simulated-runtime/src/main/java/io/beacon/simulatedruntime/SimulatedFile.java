package io.beacon.simulatedruntime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The contents of a file in the page cache and on the medium. The two share the sectors that are not dirty. */
final class SimulatedFile {
    private static final int SECTOR_LENGTH = 512;
    private static final byte[] ZERO_SECTOR = new byte[SECTOR_LENGTH];

    private final BitSet dirtySectors = new BitSet();
    /** No sector is modified in place, so copies of these arrays are independent. */
    private byte[][] cachedSectors = new byte[0][];

    private byte[][] durableSectors = new byte[0][];
    private long size;
    private long durableSize;

    long getSize() {
        return size;
    }

    int read(ByteBuffer destination, long position) {
        long end = Math.min(size, position + destination.remaining());
        long next = position;
        while (next < end) {
            int offset = (int) (next % SECTOR_LENGTH);
            int length = (int) Math.min(SECTOR_LENGTH - offset, end - next);
            destination.put(cachedSectors[(int) (next / SECTOR_LENGTH)], offset, length);
            next += length;
        }
        return (int) (next - position);
    }

    void write(ByteBuffer source, long position) {
        if (source.hasRemaining()) {
            size = Math.max(size, position + source.remaining());
            ensureCapacity();
        }
        long next = position;
        while (source.hasRemaining()) {
            int index = (int) (next / SECTOR_LENGTH);
            int offset = (int) (next % SECTOR_LENGTH);
            int length = Math.min(SECTOR_LENGTH - offset, source.remaining());
            byte[] sector = cachedSectors[index].clone();
            source.get(sector, offset, length);
            cachedSectors[index] = Arrays.equals(sector, ZERO_SECTOR) ? ZERO_SECTOR : sector;
            dirtySectors.set(index);
            next += length;
        }
    }

    void truncate(long newSize) {
        if (newSize < size) {
            write(ByteBuffer.allocate((int) (size - newSize)), newSize);
            size = newSize;
        }
    }

    byte[] copyDirtyRange() {
        int firstIndex = Math.max(dirtySectors.nextSetBit(0), 0);
        ByteBuffer range = ByteBuffer.allocate((dirtySectors.length() - firstIndex) * SECTOR_LENGTH);
        read(range, (long) firstIndex * SECTOR_LENGTH);
        return range.array();
    }

    void sync() {
        dirtySectors.stream().forEach(index -> durableSectors[index] = cachedSectors[index]);
        dirtySectors.clear();
        durableSize = size;
    }

    /** As Linux does after a write-back error, marks the sectors clean although they never reached the medium. */
    void discardDirtyFlags() {
        dirtySectors.clear();
    }

    void loseUnsyncedData(RandomGenerator random, double survivalProbability) {
        for (int index = dirtySectors.nextSetBit(0); index >= 0; index = dirtySectors.nextSetBit(index + 1)) {
            if (random.nextDouble() < survivalProbability) {
                durableSectors[index] = cachedSectors[index];
            }
        }
        long survivingSize = random.nextDouble() < survivalProbability ? size : durableSize;
        if (size > durableSize && random.nextInt(4) == 0) {
            survivingSize = random.nextLong(durableSize, size + 1);
        }
        cachedSectors = durableSectors.clone();
        dirtySectors.clear();
        size = Math.max(size, durableSize);
        truncate(survivingSize);
        sync();
    }

    void flipBit(long position, int bitIndex) {
        int index = (int) (position / SECTOR_LENGTH);
        byte[] sector = cachedSectors[index].clone();
        sector[(int) (position % SECTOR_LENGTH)] ^= (byte) (1 << bitIndex);
        cachedSectors[index] = sector;
        durableSectors[index] = sector;
    }

    /** Returns a durable copy of the contents that a reader sees. */
    SimulatedFile createCopy() {
        SimulatedFile copy = new SimulatedFile();
        copy.cachedSectors = cachedSectors.clone();
        copy.durableSectors = cachedSectors.clone();
        copy.size = size;
        copy.durableSize = size;
        return copy;
    }

    private void ensureCapacity() {
        int previousCount = cachedSectors.length;
        int requiredCount = Math.toIntExact((size + SECTOR_LENGTH - 1) / SECTOR_LENGTH);
        if (requiredCount > previousCount) {
            int count = Math.max(requiredCount, previousCount * 2);
            cachedSectors = Arrays.copyOf(cachedSectors, count);
            durableSectors = Arrays.copyOf(durableSectors, count);
            Arrays.fill(cachedSectors, previousCount, count, ZERO_SECTOR);
            Arrays.fill(durableSectors, previousCount, count, ZERO_SECTOR);
        }
    }
}
