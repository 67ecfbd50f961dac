package io.beacon.bench.run;

import io.beacon.cluster.PairDefinition;
import io.beacon.history.HistoryFile;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adds the journal's copy of every stream to a history whose recording ended at the drain timeout. */
final class JournalRecorder {
    private static final int THREAD_COUNT = 8;
    private static final int READ_TIMEOUT_SECONDS = 10;

    /** A report of an entry this close to the end of the recording may still have been in transit. */
    private static final long TRANSIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BenchCluster cluster;
    private final JournalOutcomeReader.Factory readers;
    private final long endEpochNanos;
    private final Consumer<String> progress;
    private final Queue<PairDefinition> remainingPairs;

    /** Consecutive failures. After THREAD_COUNT of them, the group's other pairs are skipped. */
    private final Map<Integer, Integer> failureCountsByGroup = new ConcurrentHashMap<>();

    /** endEpochNanos is the time of the drain timeout. */
    JournalRecorder(
            BenchCluster cluster, JournalOutcomeReader.Factory readers, long endEpochNanos, Consumer<String> progress) {
        this.cluster = cluster;
        this.readers = readers;
        this.endEpochNanos = endEpochNanos;
        this.progress = progress;
        remainingPairs = new ConcurrentLinkedQueue<>(cluster.getCatalog().getTradingPairs());
    }

    void recordStreams(Path historyDirectory) throws IOException {
        try (HistoryFile file = HistoryFile.createJournalCopy(historyDirectory)) {
            CompletableFuture.allOf(IntStream.range(0, Math.min(THREAD_COUNT, remainingPairs.size()))
                            .mapToObj(index -> CompletableFuture.runAsync(
                                    () -> recordRemainingPairs(file.createWriter()),
                                    task -> new Thread(task, "journal-recorder-" + index).start()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private void recordRemainingPairs(HistoryWriter history) {
        try (JournalOutcomeReader reader =
                readers.openReader(cluster.getFile(), cluster.getCatalog(), READ_TIMEOUT_SECONDS)) {
            for (PairDefinition pair = remainingPairs.poll(); pair != null; pair = remainingPairs.poll()) {
                if (failureCountsByGroup.getOrDefault(pair.journalGroup(), 0) < THREAD_COUNT) {
                    recordPair(pair, reader, history);
                }
            }
        }
    }

    private void recordPair(PairDefinition pair, JournalOutcomeReader reader, HistoryWriter history) {
        StreamCopy copy = new StreamCopy(pair.pairId(), history);
        try {
            reader.readOutcomes(pair, copy::recordOutcome);
        } catch (CompletionException e) {
            failureCountsByGroup.merge(pair.journalGroup(), 1, Integer::sum);
            progress.accept("WARNING: cannot read the journal: " + e.getCause());
            return;
        }
        failureCountsByGroup.remove(pair.journalGroup());
        history.recordJournalEnd(endEpochNanos, pair.pairId(), copy.lastOwedSequence);
    }

    private final class StreamCopy {
        private final int pairId;
        private final HistoryWriter history;
        private int partitionId;
        private long epoch;
        private long lastOwedSequence;

        StreamCopy(int pairId, HistoryWriter history) {
            this.pairId = pairId;
            this.history = history;
        }

        void recordOutcome(OutcomeDecoder outcome) {
            if (outcome.entryType() == EntryType.EPOCH_START) {
                EpochEntryDecoder entry = new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset());
                partitionId = entry.partitionId();
                epoch = entry.epoch();
            }
            if (outcome.timestampNanos() <= endEpochNanos - TRANSIT_NANOS) {
                lastOwedSequence = outcome.sequence();
            }
            history.recordStreamOutcome(
                    0, endEpochNanos, pairId, partitionId, epoch, outcome.buffer(), outcome.offset());
        }
    }
}
