package io.beacon.replay;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.runtime.Worker;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayBuffersTest {
    private static final int ENTRY_COUNT = 10_000;

    private final UnsafeBuffer log = new UnsafeBuffer(new byte[ENTRY_COUNT * ENTRY_LENGTH]);
    private long outcomeCount;

    @ParameterizedTest
    @CsvSource({"128, 1", "128, 60", "1024, 400"})
    void shouldKeepConcurrentReplaysWithinTheirShare(long limitMebibytes, int replayerCount) {
        for (int index = 0; index < ENTRY_COUNT; index++) {
            new EntryEncoder()
                    .wrap(log, index * ENTRY_LENGTH)
                    .entryType(EntryType.CANCEL)
                    .sessionId(1)
                    .accountId(1)
                    .requestSequence(index + 1L);
        }
        ReplayBuffers buffers = new ReplayBuffers(limitMebibytes << 20);
        List<JournalReplayer> replayers = new ArrayList<>();
        SimulatedWorld world = new SimulatedWorld(1);

        world.startProcess("node", environment -> {
            PageAllocator allocator = new PageAllocator();
            Worker worker = environment.createWorker("replay");
            EntrySource source = (pairId, predecessor, listener) -> {
                FakeReader reader = new FakeReader(listener);
                environment.scheduleRepeating(MILLISECONDS.toNanos(1), reader::deliverEntries);
                return reader;
            };
            for (int pairId = 1; pairId <= replayerCount; pairId++) {
                replayers.add(
                        new JournalReplayer(source, new PairState(pairId, allocator), buffers, worker, entry -> {}));
            }
            environment.scheduleRepeating(MILLISECONDS.toNanos(5), () -> replayers.forEach(this::advanceReplay));
        });

        assertThat(world.runUntil(() -> outcomeCount == (long) replayerCount * ENTRY_COUNT, SECONDS.toNanos(60)))
                .isTrue();
        replayers.forEach(JournalReplayer::close);
        assertThat(buffers.getAllocatedBytes()).isBetween(1L, (limitMebibytes << 20) / 32);
    }

    @Test
    void shouldReadLargeBatchesOfABusyLogBesideIdleReplays() {
        ReplayBuffers buffers = new ReplayBuffers(1L << 30);
        List<FakeReader> readers = new ArrayList<>();
        EntrySource source = (pairId, predecessor, listener) -> {
            readers.add(new FakeReader(listener));
            return readers.get(pairId);
        };
        List<EntryBuffer> entryBuffers = new ArrayList<>();
        for (int pairId = 0; pairId < 400; pairId++) {
            entryBuffers.add(new EntryBuffer(
                    source, pairId, EntryMark.NONE, buffers.openEntryQueue(1), buffers, ENTRY_COUNT, entry -> {}));
        }

        readers.get(0).deliverEntries();

        assertThat(entryBuffers.get(0).getMaxReadCount()).isGreaterThan(3_000);
        assertThat(entryBuffers.get(1).getMaxReadCount()).isLessThan(200);
    }

    private void advanceReplay(JournalReplayer replayer) {
        replayer.emitOutcomes((partitionId, epoch, sequence, buffer, offset, count) -> outcomeCount += count);
        replayer.submitEntries(Long.MAX_VALUE, JournalReplayer.MAX_WORK_BUDGET);
    }

    private final class FakeReader implements LogReader {
        private static final int MAX_READ_COUNT = 4096;

        private final Listener listener;
        private int deliveredCount;
        private boolean paused;

        FakeReader(Listener listener) {
            this.listener = listener;
        }

        void deliverEntries() {
            int count =
                    (int) Math.min(Math.min(MAX_READ_COUNT, ENTRY_COUNT - deliveredCount), listener.getMaxReadCount());
            if (!paused && count > 0) {
                listener.onEntries(deliveredCount + 1L, log, deliveredCount * ENTRY_LENGTH, count);
                deliveredCount += count;
            }
        }

        @Override
        public void setPaused(boolean paused) {
            this.paused = paused;
        }

        @Override
        public long getKnownCommittedSequence() {
            return ENTRY_COUNT;
        }

        @Override
        public long computeStalenessNanos(long appliedSequence) {
            return 0;
        }

        @Override
        public void close() {
            paused = true;
        }
    }
}
