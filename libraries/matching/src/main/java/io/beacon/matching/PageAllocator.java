package io.beacon.matching;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A pool of pre-touched, aligned, off-heap pages for the pairs of one thread. The memory counts toward {@code
 * -XX:MaxDirectMemorySize}, and returns to the operating system when the allocator is garbage collected. Thread safe.
 */
public final class PageAllocator {
    /** Whole huge pages, of which at least 32 MiB are usable. */
    public static final int LARGE_SLAB_BYTES = 34 << 20;

    static final int PAGE_SHIFT = 14;
    static final int PAGE_LENGTH = 1 << PAGE_SHIFT;
    static final int LINE_SHIFT = 6;
    static final int LINE_LENGTH = 1 << LINE_SHIFT;
    /** Converts the index of a line to the number of its page. */
    static final int PAGE_NUMBER_SHIFT = PAGE_SHIFT - LINE_SHIFT;

    static final int LINES_PER_PAGE = 1 << PAGE_NUMBER_SHIFT;

    static final int MIN_BLOCK_LENGTH = 4 * LINE_LENGTH;

    /** An empty pool grows on the matcher's thread, so the step is small. */
    private static final int ON_DEMAND_SLAB_PAGE_COUNT = 16;

    private static final int MAX_SLAB_PAGE_COUNT = 2048;
    private static final int MALLOC_OVERHEAD_BYTES = 1024;
    private static final long MAX_CACHE_BYTES = 32 << 20;

    /** One cache may grow by this part of the free budget, so large caches stop growing first. */
    private static final int CACHE_GROWTH_DIVISOR = 64;

    /** Keeps the memory reachable. */
    private final List<ByteBuffer> slabs = new ArrayList<>();

    /** The addresses of the free parts of split pages, by length. Insertion order keeps the usage independent of the addresses. */
    private final Int2ObjectHashMap<Set<Long>> freeBlocks = new Int2ObjectHashMap<>();

    private final long hashSeed;
    private final long maxCacheBytes;
    private long[] freePages = new long[0];
    private int freePageCount;
    private int totalPageCount;
    private long freeBlockBytes;
    private long cacheBytes;
    /** Written under the lock, and read without it for each group of entries. */
    private volatile long usedBytes;

    /** Uses a constant hash seed, which is safe only if no client chooses identifiers to collide under it. */
    public PageAllocator() {
        this(0);
    }

    /** hashSeed keys the indexes of new pair states. It affects no outcome, and must be unknown to clients. */
    public PageAllocator(long hashSeed) {
        this(hashSeed, Long.MAX_VALUE);
    }

    /** The caches of its pairs get at most an eighth of heapLimitBytes. */
    public PageAllocator(long hashSeed, long heapLimitBytes) {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new UnsupportedOperationException("the matcher requires a little-endian processor");
        }
        this.hashSeed = hashSeed;
        maxCacheBytes = Math.min(MAX_CACHE_BYTES, heapLimitBytes / 8);
    }

    /** Allocates and touches memory until byteCount bytes are free. Other threads can use the pool meanwhile. */
    public void reserveBytes(long byteCount) {
        reserveBytes(byteCount, Long.MAX_VALUE);
    }

    /** As above, but stops once the pool has maxTotalBytes, including the pages that are taken meanwhile. */
    public void reserveBytes(long byteCount, long maxTotalBytes) {
        long missingBytes;
        while ((missingBytes = Math.min(byteCount - getFreeBytes(), maxTotalBytes - getTotalBytes())) > 0) {
            addSlab((int) Math.min(MAX_SLAB_PAGE_COUNT, (missingBytes - 1) / PAGE_LENGTH + 1));
        }
    }

    /**
     * Adds nearly LARGE_SLAB_BYTES in one allocation. Linux aligns a mapping of whole huge pages, so all of it can get them.
     * If another thread takes pages meanwhile, reserveBytes ends with ever smaller allocations, which cannot.
     */
    public void addLargeSlab() {
        ByteBuffer slab = ByteBuffer.allocateDirect(LARGE_SLAB_BYTES - MALLOC_OVERHEAD_BYTES);
        registerSlab(slab, slab.capacity() / PAGE_LENGTH - 1);
    }

    public synchronized long getFreeBytes() {
        return (long) freePageCount * PAGE_LENGTH + freeBlockBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns all direct memory of this pool, including the alignment padding. */
    public synchronized long getSlabBytes() {
        return slabs.stream().mapToLong(ByteBuffer::capacity).sum();
    }

    /** Charges heap memory for a cache, which affects only speed. Returns false if the cache must keep its size. */
    synchronized boolean tryReserveCacheBytes(long byteCount) {
        boolean fits = byteCount <= (maxCacheBytes - cacheBytes) / CACHE_GROWTH_DIVISOR;
        cacheBytes += fits ? byteCount : 0;
        return fits;
    }

    synchronized void releaseCacheBytes(long byteCount) {
        cacheBytes -= byteCount;
    }

    long getHashSeed() {
        return hashSeed;
    }

    /** Returns the address of a page with undefined content. */
    synchronized long acquirePage() {
        if (freePageCount == 0) {
            addSlab(ON_DEMAND_SLAB_PAGE_COUNT);
        }
        freePageCount--;
        updateUsedBytes();
        return freePages[freePageCount];
    }

    synchronized void releasePages(long[] addresses, int pageCount) {
        System.arraycopy(addresses, 0, freePages, freePageCount, pageCount);
        freePageCount += pageCount;
        updateUsedBytes();
    }

    /** Returns the address of a block with undefined content, aligned to its length: a power of two up to PAGE_LENGTH. */
    synchronized long acquireBlock(int length) {
        if (length == PAGE_LENGTH) {
            return acquirePage();
        }
        Set<Long> blocks = getFreeBlocks(length);
        if (blocks.isEmpty()) {
            long parent = acquireBlock(2 * length);
            blocks.add(parent);
            blocks.add(parent + length);
            freeBlockBytes += 2L * length;
        }
        long block = blocks.iterator().next();
        blocks.remove(block);
        freeBlockBytes -= length;
        updateUsedBytes();
        return block;
    }

    /** Merges the block with its buddy if that is free, so a page whose blocks are all free is a free page again. */
    synchronized void releaseBlock(long block, int length) {
        if (length == PAGE_LENGTH) {
            freePages[freePageCount++] = block;
        } else if (getFreeBlocks(length).remove(block ^ length)) {
            freeBlockBytes -= length;
            releaseBlock(block & ~(long) length, 2 * length);
        } else {
            getFreeBlocks(length).add(block);
            freeBlockBytes += length;
        }
        updateUsedBytes();
    }

    private Set<Long> getFreeBlocks(int length) {
        return freeBlocks.computeIfAbsent(length, (int key) -> new LinkedHashSet<>());
    }

    private void updateUsedBytes() {
        usedBytes = (long) (totalPageCount - freePageCount) * PAGE_LENGTH - freeBlockBytes;
    }

    private synchronized long getTotalBytes() {
        return (long) totalPageCount * PAGE_LENGTH;
    }

    private void addSlab(int pageCount) {
        // allocateDirect zeroes the memory, which takes every page fault now.
        registerSlab(ByteBuffer.allocateDirect((pageCount + 1) * PAGE_LENGTH), pageCount);
    }

    private synchronized void registerSlab(ByteBuffer slab, int pageCount) {
        slabs.add(slab);
        totalPageCount += pageCount;
        if (freePages.length < totalPageCount) {
            freePages = Arrays.copyOf(freePages, BitUtil.findNextPositivePowerOfTwo(totalPageCount));
        }
        long firstPage = (BufferUtil.address(slab) + PAGE_LENGTH - 1) & -PAGE_LENGTH;
        for (int index = pageCount - 1; index >= 0; index--) {
            freePages[freePageCount++] = firstPage + (long) index * PAGE_LENGTH;
        }
    }
}
