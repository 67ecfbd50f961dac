package io.beacon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Each record is its own sequence. */
class RecordQueuePartsTest {
    private final RecordQueue.ChunkPool pool = RecordQueue.ChunkPool.createWithParts(Long.BYTES, 9);
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[1 << 20]);

    @Test
    void shouldHoldNoWholeChunkForFewRecords() {
        List<RecordQueue> queues = createQueues(1_000);
        for (int round = 0; round < 1_100; round++) {
            for (RecordQueue queue : queues) {
                appendRecords(queue, 1);
                queue.removeBefore(queue.getNextSequence() - 4);
            }
        }
        assertThat(pool.getUsedRecordCount()).isLessThan(33L * queues.size());

        queues.forEach(queue -> queue.reset(0));
        assertThat(pool.getUsedRecordCount()).isZero();
    }

    @Test
    void shouldUseWholeChunksOnlyBelowTheThreshold() {
        RecordQueue.ChunkPool limitedPool = RecordQueue.ChunkPool.createWithParts(Long.BYTES, 9, 4_096);
        List<RecordQueue> queues = LongStream.range(0, 1_000)
                .mapToObj(index -> new RecordQueue(limitedPool, 0))
                .toList();

        queues.forEach(queue -> appendRecords(queue, 20));

        assertThat(queues.get(7).getContiguousCount(0, 19)).isEqualTo(20);
        assertThat(limitedPool.getUsedRecordCount()).isLessThan(4_096 + 33L * queues.size());
    }

    @Test
    void shouldGiveLongQueuesNoWholeChunkAboveTheLimit() {
        pool.limitWholeChunks(4_096);
        List<RecordQueue> queues = createQueues(1_000);

        queues.forEach(queue -> appendRecords(queue, 300));

        assertThat(pool.getUsedRecordCount()).isLessThan(4_096 + 332L * queues.size());
    }

    @Test
    void shouldKeepRecordsAcrossPartsAndChunks() {
        SplittableRandom random = new SplittableRandom(1);
        List<RecordQueue> queues = createQueues(20);
        for (int step = 0; step < 50_000; step++) {
            RecordQueue queue = queues.get(random.nextInt(queues.size()));
            int count = random.nextInt(1 << random.nextInt(12));
            switch (random.nextInt(5)) {
                case 0 -> queue.removeBefore(queue.getNextSequence() - count);
                case 1 -> queue.removeFrom(Math.max(queue.getFirstSequence(), queue.getNextSequence() - count));
                case 2 -> queue.releaseIfEmpty();
                default -> appendRecords(queue, count);
            }
            queue.copyRecords(queue.getFirstSequence(), queue.getNextSequence() - 1, buffer);
            assertThat(LongStream.range(0, queue.getRecordCount())
                            .filter(index ->
                                    buffer.getLong((int) index * Long.BYTES) != queue.getFirstSequence() + index))
                    .isEmpty();
        }
    }

    private List<RecordQueue> createQueues(int queueCount) {
        return LongStream.range(0, queueCount)
                .mapToObj(index -> new RecordQueue(pool, index * 1_000_000_007L))
                .toList();
    }

    private void appendRecords(RecordQueue queue, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            buffer.putLong(index * Long.BYTES, queue.getNextSequence() + index);
        }
        queue.appendRecords(buffer, 0, recordCount);
    }
}
