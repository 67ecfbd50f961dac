package io.beacon.cli;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.ReplayBuffers;
import io.beacon.runtime.Environment;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.Worker;
import io.beacon.snapshot.CheckpointClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Recomputes a range of a pair's outcomes in this process, from a checkpoint and the journal of a running cluster. */
final class JournalScanner implements AutoCloseable {
    /** Selects the range and receives it, on the scanner's thread. */
    interface Query {
        /** Returns whether the scan may start from checkpoint. If none qualifies, it starts at the first entry. */
        boolean canStartFrom(PairState checkpoint);

        /** Returns false to end the scan. */
        boolean visitOutcome(OutcomeDecoder outcome);

        /** Returns the highest outcome sequence of a checkpoint that is worth loading. */
        default long getMaxCheckpointSequence() {
            return Long.MAX_VALUE;
        }

        default long getLastEntrySequence() {
            return Long.MAX_VALUE;
        }

        default void visitFinalState(PairState state) {}
    }

    private final NettyEnvironment environment = NettyEnvironment.start("export");
    private final PageAllocator allocator =
            new PageAllocator(System.nanoTime(), Runtime.getRuntime().maxMemory());
    private final Map<Integer, JournalClient> journalsByGroup = new HashMap<>();
    private final Worker worker = CompletableFuture.supplyAsync(
                    () -> environment.createWorker("export-matcher"), environment::execute)
            .join();
    private final Catalog catalog;
    private final CheckpointClient checkpoints;
    private final int timeoutSeconds;

    JournalScanner(ClusterFile file, Catalog catalog, int timeoutSeconds) {
        this.catalog = catalog;
        this.timeoutSeconds = timeoutSeconds;
        environment.setSecurity(file.createClientSecurity(catalog));
        checkpoints = new CheckpointClient(environment, () -> catalog, allocator);
    }

    /** Unless query ends it earlier, the scan includes every entry that was committed before this call. */
    void scanPair(PairDefinition pair, Query query) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        environment.execute(() -> loadCheckpoint(pair, query, query.getMaxCheckpointSequence(), result));
        // The environment terminates first only with an exception, which join throws.
        CompletableFuture.anyOf(result, environment.getTermination()).join();
    }

    @Override
    public void close() {
        environment.close();
    }

    private void loadCheckpoint(
            PairDefinition pair, Query query, long maxOutcomeSequence, CompletableFuture<Void> result) {
        checkpoints.loadCheckpoint(pair, maxOutcomeSequence, state -> {
            long outcomeSequence = state.getOutcomeSequence();
            if (outcomeSequence == 0 || query.canStartFrom(state)) {
                new Scan(pair, query, state, result).start();
            } else {
                state.close();
                loadCheckpoint(pair, query, outcomeSequence - 1, result);
            }
        });
    }

    private final class Scan {
        private final PairDefinition pair;
        private final Query query;
        private final CompletableFuture<Void> result;
        private final JournalReplayer replayer;
        private final OutcomeDecoder outcome = new OutcomeDecoder();
        private final long startNanos = environment.getMonotonicNanos();
        private List<Environment.Cancellable> callbacks = List.of();
        private boolean rangeEnded;
        private boolean journalEnded;
        private long checkedEntrySequence;
        private int stalledSeconds;

        Scan(PairDefinition pair, Query query, PairState state, CompletableFuture<Void> result) {
            this.pair = pair;
            this.query = query;
            this.result = result;
            replayer = new JournalReplayer(
                    journalsByGroup.computeIfAbsent(
                            pair.journalGroup(), group -> new JournalClient(environment, catalog, group)),
                    state,
                    new ReplayBuffers(Long.MAX_VALUE),
                    worker,
                    entry -> failScan("the journal has lost entry sequence=" + entry.sequence()));
        }

        void start() {
            callbacks = List.of(
                    environment.addPoller(this::poll),
                    environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), this::checkProgress));
        }

        private boolean poll() {
            try {
                advanceReplay();
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
            if (result.isDone()) {
                callbacks.forEach(Environment.Cancellable::cancel);
                replayer.close();
            }
            return false;
        }

        private void advanceReplay() {
            replayer.emitOutcomes((partitionId, epoch, firstSequence, buffer, offset, outcomeCount) -> {
                for (int index = 0; index < outcomeCount && !rangeEnded; index++) {
                    rangeEnded = !query.visitOutcome(outcome.wrap(buffer, offset + index * OUTCOME_LENGTH));
                }
            });
            journalEnded |= replayer.getAppliedSequence() >= query.getLastEntrySequence()
                    || replayer.computeStalenessNanos() <= environment.getMonotonicNanos() - startNanos;
            if (!rangeEnded
                    && !(journalEnded
                            && (!replayer.isIdle() || replayer.getState().isBetweenEntries()))) {
                replayer.submitEntries(query.getLastEntrySequence(), JournalReplayer.MAX_WORK_BUDGET);
            } else if (replayer.isIdle()) {
                query.visitFinalState(replayer.getState());
                result.complete(null);
            }
        }

        private void checkProgress() {
            stalledSeconds = replayer.getAppliedSequence() > checkedEntrySequence ? 0 : stalledSeconds + 1;
            checkedEntrySequence = replayer.getAppliedSequence();
            if (stalledSeconds >= timeoutSeconds) {
                failScan("no journal quorum answered within timeoutSeconds=" + timeoutSeconds
                        + ", or only a new owner can commit the last entries");
            }
        }

        private void failScan(String cause) {
            result.completeExceptionally(
                    new IllegalStateException("the output is incomplete: " + cause + ": pair=" + pair.symbol()));
        }
    }
}
