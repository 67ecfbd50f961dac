package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.RecordQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What replaces a closed segment: each pair's newly committed entries, and the rest of the replica's state as {@link
 * StateRecords}. Committed entries never change, so a worker may read them in place.
 */
record ArchiveContent(long segmentId, List<PairEntries> pairs, ByteBuffer stateRecords) {
    /** A pair's entries from firstSequence to lastSequence, which may be none. Each slice holds whole entries. */
    record PairEntries(int pairId, long firstSequence, long lastSequence, List<DirectBuffer> slices) {
        /** The caller keeps the entries in the queue until they are archived. */
        static PairEntries referenceEntries(int pairId, RecordQueue queue, long firstSequence, long lastSequence) {
            List<DirectBuffer> slices = new ArrayList<>();
            for (long sequence = firstSequence; sequence <= lastSequence; ) {
                int count = queue.getContiguousCount(sequence, lastSequence);
                slices.add(
                        new UnsafeBuffer(queue.getBuffer(sequence), queue.getOffset(sequence), count * ENTRY_LENGTH));
                sequence += count;
            }
            return new PairEntries(pairId, firstSequence, lastSequence, slices);
        }
    }
}
