package io.beacon.partition;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import java.lang.management.ManagementFactory;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A partition's budget covers only the pages of its pairs, so input must not grow a pair's heap. */
class DeadlineMemoryTest {
    private static final int ACCOUNT_COUNT = 500_000;

    @Test
    void shouldKeepRunningDeadlinesOffTheHeap() {
        try (PairState state = new PairState(1, new PageAllocator())) {
            RecordQueue outcomes = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 16), 1);
            UnsafeBuffer buffer = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
            new ConfigurationEntryEncoder()
                    .wrap(buffer, 0)
                    .entryType(EntryType.PAIR_CONFIGURATION)
                    .rulesVersion(Records.RULES_VERSION)
                    .maxPrice(1_000_000)
                    .minQuantity(1)
                    .maxQuantity(1_000_000)
                    .maxAccountOrderCount(1_000_000)
                    .maxRestingOrderCount(1_000_000)
                    .tickUnscaledValue(1)
                    .lotUnscaledValue(1);
            state.applyEntries(buffer, 0, 1, Integer.MAX_VALUE, outcomes);
            buffer.setMemory(0, Records.ENTRY_LENGTH, (byte) 0);
            EntryEncoder entry = new EntryEncoder()
                    .wrap(buffer, 0)
                    .entryType(EntryType.CANCEL_ALL_AFTER)
                    .requestSequence(1)
                    .quantity(600_000);
            long initialBytes = measureLiveHeapBytes();

            for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
                entry.sessionId(accountId).accountId(accountId);
                state.applyEntries(buffer, 0, 1, Integer.MAX_VALUE, outcomes);
                outcomes.removeBefore(outcomes.getNextSequence());
            }

            long bytesPerDeadline = (measureLiveHeapBytes() - initialBytes) / ACCOUNT_COUNT;
            assertThat(outcomes.getNextSequence()).isGreaterThan(ACCOUNT_COUNT);
            checkPromise(bytesPerDeadline < 20, "bytesPerDeadline=" + bytesPerDeadline);
        }
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
