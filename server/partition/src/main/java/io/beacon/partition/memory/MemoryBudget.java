package io.beacon.partition.memory;

import io.beacon.protocol.Records;

/**
 * Divides a partition's direct memory. A pool never returns memory to another, so each has a fixed share. What the
 * shares leave is for socket buffers, the journal writers and the queues' free chunks.
 *
 * <p>Within a share, a consumer may grow while it is smaller than the free remainder. The largest consumer therefore stops
 * first, at half of what the others leave, and the smaller ones can still grow. See journal/partition-memory.md.
 *
 * @param pageBytes the share of books, session tables, copy-on-write and incoming snapshots
 * @param entryCount the share of all pairs' entry queues
 * @param outcomeCount the share of all pairs' retained outcomes
 * @param sendQueueBytes the share of the outcomes that subscribers' sockets have not accepted
 */
public record MemoryBudget(long pageBytes, long entryCount, long outcomeCount, long sendQueueBytes) {
    private static final int COPY_ON_WRITE_DIVISOR = 4;

    /** This part of pageBytes is left for new sessions and recalls. */
    private static final int RESERVE_DIVISOR = 16;

    /** This part of the reserve is left for growth that cannot be refused, such as forwarded commands and fences. */
    private static final int FINAL_RESERVE_DIVISOR = 4;

    /** The 17 pages of one issuer's last transfers, and the 2 pages of their index. */
    public static final long ISSUER_BYTES = 19 * (16 << 10);

    /** Orders leave at most this part of pageBytes to the transfer records of future recalls. */
    private static final int MAX_RECALL_RESERVE_DIVISOR = 4;

    /** A busy copy has about 32 KiB of live objects, and the collector needs a fifth of the heap free. */
    private static final long COPY_HEAP_BYTES = 40 << 10;

    /** An order with its own price level. */
    private static final int MAX_ORDER_BYTES = 256;

    public static MemoryBudget divideLimit(long limitBytes) {
        return divideLimit(limitBytes, Long.MAX_VALUE);
    }

    /** Frames that wait for a gateway thread's window are on the heap. */
    public static MemoryBudget divideLimit(long limitBytes, long heapBytes) {
        long unitBytes = limitBytes / 32;
        return new MemoryBudget(
                22 * unitBytes,
                unitBytes / Records.ENTRY_LENGTH,
                3 * unitBytes / Records.OUTCOME_LENGTH,
                Math.min(unitBytes, heapBytes / 4));
    }

    /**
     * Returns the limit on outcomes that the event loop has not taken from the matcher. A round adds as many to the retained
     * outcomes before it trims them, so both pools have this much beyond outcomeCount.
     */
    public long computeMaxPendingOutcomeCount() {
        return Math.max(1, outcomeCount / 8);
    }

    /** Returns how many copies of pairs fit in a heap of heapBytes. */
    public static long computeMaxCopyCount(long heapBytes) {
        return heapBytes / COPY_HEAP_BYTES;
    }

    /** Returns the pages that a copy keeps free for the copy-on-write of its snapshots. */
    public static long computeHeadroomBytes(long sizeBytes) {
        return sizeBytes / COPY_ON_WRITE_DIVISOR;
    }

    /** Returns the available memory that a partition needs to accept a copy of sizeBytes. */
    public static long computeRequiredBytes(long sizeBytes) {
        return sizeBytes + computeHeadroomBytes(sizeBytes);
    }

    /** Returns the size at which a book reaches the reserve. totalBytes includes its ownBytes. */
    public long computeReserveLimitBytes(long totalBytes, long ownBytes) {
        return Math.max(0, pageBytes - pageBytes / RESERVE_DIVISOR - (totalBytes - ownBytes));
    }

    /**
     * Returns the number of orders in flight that fit in the free pages. It is 0 once half of the reserve is used, because
     * small books still add pages above their limits.
     */
    public long computeMaxOrderCredits(long totalBytes) {
        long freeBytes = pageBytes - totalBytes;
        return freeBytes < pageBytes / RESERVE_DIVISOR / 2 ? 0 : freeBytes / MAX_ORDER_BYTES;
    }

    /** Returns what new sessions and recalls may add to books of totalBytes. */
    public long computeRefusableBytes(long totalBytes) {
        return pageBytes - pageBytes / RESERVE_DIVISOR / FINAL_RESERVE_DIVISOR - totalBytes;
    }

    /** Returns what one issuer's recalls can add to a pair whose transfers take transferBytes. A pair without a transfer has no funds. */
    public static long computeRecallBytes(long transferBytes) {
        return transferBytes == 0 ? 0 : Math.max(0, ISSUER_BYTES - transferBytes);
    }

    public long computeMaxRecallReserveBytes() {
        return pageBytes / MAX_RECALL_RESERVE_DIVISOR;
    }

    /** Returns how large one consumer of a share may become. totalUsage includes its ownUsage. */
    public static long computeConsumerLimit(long share, long totalUsage, long ownUsage) {
        return Math.max(0, share - (totalUsage - ownUsage)) / 2;
    }
}
