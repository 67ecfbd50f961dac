package io.beacon.journal.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReplicaStateTest {
    private static final int LOG_COUNT = 16_384;
    private static final int CHUNK_ENTRY_COUNT = 8;

    @Test
    void shouldReuseTheMemoryOfManyShortLogsForOneLongLog() {
        ReplicaState state = new ReplicaState(8);
        UnsafeBuffer entries = new UnsafeBuffer(new byte[CHUNK_ENTRY_COUNT * Records.ENTRY_LENGTH]);
        entries.setMemory(0, entries.capacity(), (byte) 0x41);
        for (int pairId = 1; pairId <= LOG_COUNT; pairId++) {
            state.getLog(pairId).replaceSuffix(1, entries, 0, 1);
            state.getLog(pairId).advanceCommit(1);
        }
        state.releaseArchivedEntries(state.captureArchiveContent(1));
        state.trimSmallPool(0);
        long previousBytes = getDirectMemoryBytes();

        PairLog longLog = state.getLog(1);
        for (int batchIndex = 0; batchIndex < LOG_COUNT - 100; batchIndex++) {
            longLog.replaceSuffix(longLog.getLastSequence() + 1, entries, 0, CHUNK_ENTRY_COUNT);
        }

        assertThat(getDirectMemoryBytes()).isLessThanOrEqualTo(previousBytes);
    }

    @Test
    void shouldKeepTheEntriesThatShareAChunkWithFreedOnes() {
        ReplicaState state = new ReplicaState(8);
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        entry.putByte(0, (byte) 0x41);
        for (int pairId = 1; pairId <= 1_000; pairId++) {
            entry.putInt(8, pairId);
            state.getLog(pairId).replaceSuffix(1, entry, 0, 1);
            state.getLog(pairId).advanceCommit(pairId % 97 == 0 ? 0 : 1);
        }
        state.releaseArchivedEntries(state.captureArchiveContent(1));
        state.trimSmallPool(0);

        for (long sequence = 2; sequence < 10_000; sequence++) {
            state.getLog(1).replaceSuffix(sequence, entry, 0, 1);
        }

        for (int pairId = 97; pairId <= 1_000; pairId += 97) {
            RecordQueue queue = state.getLog(pairId).getMemoryEntries();
            assertThat(queue.getBuffer(1).getInt(queue.getOffset(1) + 8)).isEqualTo(pairId);
        }
    }

    private static long getDirectMemoryBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getTotalCapacity)
                .sum();
    }
}
