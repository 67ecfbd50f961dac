package io.beacon.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fixed-length records with consecutive sequence numbers, appended at the end and removed from the front. Records are
 * stored in pooled chunks, so growth never copies them. The caller bounds the size. Not thread safe.
 *
 * <p>With a pool from {@link ChunkPool#createWithParts}, a queue of few records holds no whole chunk. It stores the records of a chunk
 * in parts, which it acquires and releases one at a time.
 */
public final class RecordQueue {
    private static final int PART_SHIFT = 4;
    private static final int PART_MASK = (1 << PART_SHIFT) - 1;

    /** Chunks for the queues of one thread and one record length. */
    public static final class ChunkPool {
        private final ArrayDeque<UnsafeBuffer> freeChunks = new ArrayDeque<>();
        private final int recordLength;
        private final int chunkShift;
        private final @Nullable ChunkPool parent;

        /** The chunks of parent that this pool has divided. */
        private final List<UnsafeBuffer> parentChunks = new ArrayList<>();

        private int chunkCount;
        private @Nullable ChunkPool partPool;
        private long partThresholdCount;
        private long maxWholeRecordCount = Long.MAX_VALUE;

        /** The lowest number of free parts since the last returnUnusedMemory. */
        private int minFreePartCount;

        /** Each chunk holds 2^chunkShift records. */
        public ChunkPool(int recordLength, int chunkShift) {
            this.recordLength = recordLength;
            this.chunkShift = chunkShift;
            parent = null;
        }

        /** Creates a pool that allocates nothing, and divides the larger chunks of parent instead. */
        public ChunkPool(ChunkPool parent, int chunkShift) {
            recordLength = parent.recordLength;
            this.chunkShift = chunkShift;
            this.parent = parent;
        }

        /** Creates a pool for many queues of which most hold few records. */
        public static ChunkPool createWithParts(int recordLength, int chunkShift) {
            return createWithParts(recordLength, chunkShift, 0);
        }

        /** Parts divide batches, so this pool uses them only while its used records number partThresholdCount or more. */
        public static ChunkPool createWithParts(int recordLength, int chunkShift, long partThresholdCount) {
            ChunkPool pool = new ChunkPool(recordLength, chunkShift);
            pool.partThresholdCount = partThresholdCount;
            pool.partPool = chunkShift > PART_SHIFT ? new ChunkPool(pool, PART_SHIFT) : null;
            return pool;
        }

        /** While recordCount records or more are in use, even long queues get parts, so that none takes much more than it fills. */
        public void limitWholeChunks(long recordCount) {
            maxWholeRecordCount = recordCount;
        }

        private boolean needsParts(long queueRecordCount) {
            boolean shortQueue = 2 * queueRecordCount < 1L << chunkShift;
            return partPool != null && getUsedRecordCount() >= (shortQueue ? partThresholdCount : maxWholeRecordCount);
        }

        /** Gives the parent each of its chunks that no queue uses any part of. It sorts the free chunks, so call it rarely. */
        public void returnUnusedMemory() {
            ChunkPool owner = Objects.requireNonNull(parent);
            int partCount = 1 << (owner.chunkShift - chunkShift);
            long[] freeAddresses = freeChunks.stream()
                    .mapToLong(UnsafeBuffer::addressOffset)
                    .sorted()
                    .toArray();
            BitSet returnedIndexes = new BitSet();
            parentChunks.removeIf(chunk -> {
                int firstIndex = Arrays.binarySearch(freeAddresses, chunk.addressOffset());
                int endIndex = firstIndex + partCount;
                boolean isFree = firstIndex >= 0
                        && endIndex <= freeAddresses.length
                        && freeAddresses[endIndex - 1] < chunk.addressOffset() + chunk.capacity();
                if (isFree) {
                    returnedIndexes.set(firstIndex, endIndex);
                    owner.freeChunks.push(chunk);
                }
                return isFree;
            });
            freeChunks.removeIf(
                    chunk -> returnedIndexes.get(Arrays.binarySearch(freeAddresses, chunk.addressOffset())));
            chunkCount -= returnedIndexes.cardinality();
        }

        public long getFreeRecordCount() {
            return (long) freeChunks.size() << chunkShift;
        }

        public long getUsedRecordCount() {
            return (long) (chunkCount - freeChunks.size()) << chunkShift;
        }

        public long getAllocatedBytes() {
            return ((long) chunkCount * recordLength) << chunkShift;
        }

        /** Returns touched memory for {@link #addMemory}, for at least recordCount records. Callable from any thread. */
        public ByteBuffer allocateMemory(int recordCount) {
            return ByteBuffer.allocateDirect(BitUtil.align(recordCount, 1 << chunkShift) * recordLength);
        }

        public void addMemory(ByteBuffer memory) {
            int chunkLength = recordLength << chunkShift;
            for (int offset = 0; offset < memory.capacity(); offset += chunkLength) {
                freeChunks.addLast(new UnsafeBuffer(memory, offset, chunkLength));
                chunkCount++;
            }
        }

        private UnsafeBuffer acquireChunk() {
            if (freeChunks.isEmpty() && parent != null) {
                UnsafeBuffer chunk = parent.acquireChunk();
                parentChunks.add(chunk);
                addMemory(chunk.byteBuffer().slice(chunk.wrapAdjustment(), chunk.capacity()));
            } else if (freeChunks.isEmpty()) {
                addMemory(allocateMemory(1));
            }
            return freeChunks.pop();
        }

        private void releasePart(UnsafeBuffer part) {
            ChunkPool parts = Objects.requireNonNull(partPool);
            minFreePartCount = Math.min(minFreePartCount, parts.freeChunks.size());
            parts.freeChunks.push(part);
            // The threshold keeps the cost per released part constant.
            if (parts.freeChunks.size() == parts.chunkCount
                    || parts.freeChunks.size()
                            > 2 * minFreePartCount + parts.parentChunks.size() + (1 << (chunkShift - PART_SHIFT))) {
                parts.returnUnusedMemory();
                minFreePartCount = parts.freeChunks.size();
            }
        }
    }

    private final ChunkPool pool;
    private final int recordLength;
    private final int chunkShift;
    private final int recordMask;
    /** A ring indexed by chunk number; holds chunks firstChunkNumber to endChunkNumber - 1. */
    private UnsafeBuffer[] chunks = new UnsafeBuffer[4];

    /** A ring like chunks, with the parts of each chunk that is null there. A part without records may be null. */
    private UnsafeBuffer[][] parts = new UnsafeBuffer[chunks.length][];

    private long firstChunkNumber;
    private long endChunkNumber;
    private long firstSequence;
    private long nextSequence;

    public RecordQueue(ChunkPool pool, long firstSequence) {
        this.pool = pool;
        recordLength = pool.recordLength;
        chunkShift = pool.chunkShift;
        recordMask = (1 << chunkShift) - 1;
        reset(firstSequence);
    }

    /** Returns all chunks to the pool. The next record gets the number sequence. */
    public void reset(long sequence) {
        releaseChunksBefore(endChunkNumber);
        firstSequence = sequence;
        nextSequence = sequence;
        firstChunkNumber = sequence >> chunkShift;
        endChunkNumber = firstChunkNumber;
    }

    public long getFirstSequence() {
        return firstSequence;
    }

    public long getNextSequence() {
        return nextSequence;
    }

    public long getRecordCount() {
        return nextSequence - firstSequence;
    }

    /** Returns the chunk that holds the record, which is at {@link #getOffset} in it. */
    public UnsafeBuffer getBuffer(long sequence) {
        if (sequence < firstSequence || sequence >= nextSequence) {
            throw new IndexOutOfBoundsException("record not in queue: sequence=" + sequence + ", firstSequence="
                    + firstSequence + ", nextSequence=" + nextSequence);
        }
        int ringIndex = getRingIndex(sequence >> chunkShift);
        UnsafeBuffer chunk = chunks[ringIndex];
        return chunk != null ? chunk : parts[ringIndex][getPartIndex(sequence)];
    }

    public int getOffset(long sequence) {
        return ((int) sequence & getBufferMask(sequence)) * recordLength;
    }

    /** Returns how many records from sequence to lastSequence, inclusive, are adjacent in one chunk. */
    public int getContiguousCount(long sequence, long lastSequence) {
        return (int) (Math.min(lastSequence, sequence | getBufferMask(sequence)) - sequence + 1);
    }

    /** Fills a chunk with at least one record of undefined content and returns it. removeFrom undoes any surplus. */
    public MutableDirectBuffer claimRestOfChunk() {
        UnsafeBuffer chunk = getTailChunk(recordMask + 1);
        nextSequence = (nextSequence | getBufferMask(nextSequence)) + 1;
        return chunk;
    }

    public void appendRecords(DirectBuffer source, int offset, int recordCount) {
        long lastSequence = nextSequence + recordCount - 1;
        while (nextSequence <= lastSequence) {
            UnsafeBuffer chunk = getTailChunk(recordCount);
            int count = getContiguousCount(nextSequence, lastSequence);
            chunk.putBytes(getOffset(nextSequence), source, offset, count * recordLength);
            offset += count * recordLength;
            nextSequence += count;
        }
    }

    /** Appends the records of source from getNextSequence() on. source must not start after that sequence. */
    public void appendLaterRecords(RecordQueue source) {
        while (nextSequence < source.nextSequence) {
            int count = source.getContiguousCount(nextSequence, source.nextSequence - 1);
            appendRecords(source.getBuffer(nextSequence), source.getOffset(nextSequence), count);
        }
    }

    /** Copies the records from startSequence to lastSequence, inclusive, to offset 0, and returns the bytes copied. */
    public int copyRecords(long startSequence, long lastSequence, MutableDirectBuffer destination) {
        int length = 0;
        for (long sequence = startSequence; sequence <= lastSequence; ) {
            int count = getContiguousCount(sequence, lastSequence);
            destination.putBytes(length, getBuffer(sequence), getOffset(sequence), count * recordLength);
            length += count * recordLength;
            sequence += count;
        }
        return length;
    }

    /** Removes the records below sequence, or all of them if it is past the end. */
    public void removeBefore(long sequence) {
        firstSequence = Math.max(firstSequence, Math.min(sequence, nextSequence));
        releaseChunksBefore(firstSequence >> chunkShift);
        if (firstChunkNumber < endChunkNumber) {
            releaseParts(getRingIndex(firstChunkNumber), getPartIndex(firstSequence));
        }
    }

    /** Removes the records from sequence on; sequence must not be below getFirstSequence(). */
    public void removeFrom(long sequence) {
        if (sequence < firstSequence) {
            throw new IndexOutOfBoundsException("sequence=" + sequence + " is below firstSequence=" + firstSequence);
        }
        nextSequence = Math.min(sequence, nextSequence);
    }

    /** Returns the partly used chunk of an empty queue to the pool. */
    public void releaseIfEmpty() {
        if (firstSequence == nextSequence) {
            reset(nextSequence);
        }
    }

    private int getRingIndex(long chunkNumber) {
        return (int) chunkNumber & (chunks.length - 1);
    }

    private int getPartIndex(long sequence) {
        return ((int) sequence & recordMask) >> PART_SHIFT;
    }

    /** Returns the bits of sequence that are its position in its chunk or part. */
    private int getBufferMask(long sequence) {
        return pool.partPool == null || parts[getRingIndex(sequence >> chunkShift)] == null ? recordMask : PART_MASK;
    }

    /** Returns the chunk or part for nextSequence. addedCount is the number of records that the caller appends. */
    private UnsafeBuffer getTailChunk(int addedCount) {
        long chunkNumber = nextSequence >> chunkShift;
        if (chunkNumber == endChunkNumber) {
            addChunk(pool.needsParts(getRecordCount() + addedCount));
        }
        int ringIndex = getRingIndex(chunkNumber);
        if (chunks[ringIndex] != null) {
            return chunks[ringIndex];
        }
        int partIndex = getPartIndex(nextSequence);
        if (parts[ringIndex][partIndex] == null) {
            parts[ringIndex][partIndex] = Objects.requireNonNull(pool.partPool).acquireChunk();
        }
        return parts[ringIndex][partIndex];
    }

    private void addChunk(boolean inParts) {
        if (endChunkNumber - firstChunkNumber == chunks.length) {
            UnsafeBuffer[] grown = new UnsafeBuffer[chunks.length * 2];
            UnsafeBuffer[][] grownParts = new UnsafeBuffer[grown.length][];
            for (long number = firstChunkNumber; number < endChunkNumber; number++) {
                grown[(int) number & (grown.length - 1)] = chunks[getRingIndex(number)];
                grownParts[(int) number & (grown.length - 1)] = parts[getRingIndex(number)];
            }
            chunks = grown;
            parts = grownParts;
        }
        int ringIndex = getRingIndex(endChunkNumber++);
        chunks[ringIndex] = inParts ? null : pool.acquireChunk();
        parts[ringIndex] = inParts ? new UnsafeBuffer[1 << (chunkShift - PART_SHIFT)] : null;
    }

    private void releaseChunksBefore(long chunkNumber) {
        while (firstChunkNumber < chunkNumber) {
            int ringIndex = getRingIndex(firstChunkNumber++);
            if (chunks[ringIndex] != null) {
                pool.freeChunks.push(chunks[ringIndex]);
            } else {
                releaseParts(ringIndex, parts[ringIndex].length);
            }
        }
    }

    private void releaseParts(int ringIndex, int endPartIndex) {
        UnsafeBuffer[] chunkParts = parts[ringIndex];
        for (int index = 0; chunkParts != null && index < endPartIndex; index++) {
            if (chunkParts[index] != null) {
                pool.releasePart(chunkParts[index]);
                chunkParts[index] = null;
            }
        }
    }
}
