package io.beacon.journal.archive;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.RecordQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What replaces a closed segment. Committed entries never change, so a worker may read them in place.
 *
 * @param pairs the logs that changed since the previous file, in ascending order of pairId
 * @param stateRecords the incarnation vector and the entries that are not known to be committed
 * @param indexBuilder holds the index of the previous file when this one is written
 */
public record ArchiveContent(
        long segmentId, List<PairEntries> pairs, ByteBuffer stateRecords, IndexBuilder indexBuilder) {
    /** A row without blocks, and the entries of its range. Each slice holds whole entries. */
    public record PairEntries(IndexRow row, List<DirectBuffer> slices) {
        /** The entries start at queueSequence. The caller keeps them in the queue until they are archived. */
        public static PairEntries referenceEntries(IndexRow row, RecordQueue queue, long queueSequence) {
            List<DirectBuffer> slices = new ArrayList<>();
            long lastSequence = queueSequence + row.getEntryCount() - 1;
            for (long sequence = queueSequence; sequence <= lastSequence; ) {
                int count = queue.getContiguousCount(sequence, lastSequence);
                slices.add(
                        new UnsafeBuffer(queue.getBuffer(sequence), queue.getOffset(sequence), count * ENTRY_LENGTH));
                sequence += count;
            }
            return new PairEntries(row, List.copyOf(slices));
        }
    }
}
