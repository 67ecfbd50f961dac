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
import io.beacon.snapshot.CheckpointLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    private static final int MAX_OPEN_SCAN_COUNT = 16;
    /** A larger book is loaded in its turn, so an export needs little more memory than its largest book. */
    private static final long MAX_PREFETCHED_BOOK_BYTES = 4 << 20;

    private final ReplayBuffers buffers = new ReplayBuffers(Long.MAX_VALUE);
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
        scanPairs(List.of(pair), unused -> query);
    }

    /**
     * Like {@link #scanPair}, for each pair in turn. A small pair's time is mostly round trips, so the next pairs load their
     * checkpoints and read their first entries meanwhile. Of their queries, only canStartFrom runs early.
     */
    void scanPairs(List<PairDefinition> pairs, Function<PairDefinition, Query> createQuery) {
        long startNanos = environment.getMonotonicNanos();
        Iterator<PairDefinition> remainingPairs = pairs.iterator();
        ArrayDeque<Scan> openScans = new ArrayDeque<>();
        while (remainingPairs.hasNext() || !openScans.isEmpty()) {
            // Scans that open together share their connections to the checkpoint servers.
            if (openScans.size() <= MAX_OPEN_SCAN_COUNT / 2) {
                while (remainingPairs.hasNext() && openScans.size() < MAX_OPEN_SCAN_COUNT) {
                    PairDefinition pair = remainingPairs.next();
                    Scan scan = new Scan(pair, createQuery.apply(pair), startNanos);
                    openScans.add(scan);
                    environment.execute(scan::openScan);
                }
            }
            Scan scan = openScans.remove();
            environment.execute(scan::startOutput);
            // The environment terminates first only with an exception, which join throws.
            CompletableFuture.anyOf(scan.result, environment.getTermination()).join();
        }
    }

    @Override
    public void close() {
        environment.close();
    }

    private JournalClient getJournal(int group) {
        return journalsByGroup.computeIfAbsent(group, key -> new JournalClient(environment, catalog, group));
    }

    private final class Scan {
        private final PairDefinition pair;
        private final Query query;
        private final long startNanos;
        private final CompletableFuture<Void> result = new CompletableFuture<>();
        private final OutcomeDecoder outcome = new OutcomeDecoder();
        private final List<Environment.Cancellable> callbacks = new ArrayList<>();
        private @Nullable CheckpointLoad load;
        private @Nullable JournalReplayer openReplayer;
        private long maxCheckpointSequence;
        private boolean outputStarted;
        private boolean rangeEnded;
        private boolean journalEnded;
        private long checkedEntrySequence;
        private int stalledSeconds;

        Scan(PairDefinition pair, Query query, long startNanos) {
            this.pair = pair;
            this.query = query;
            this.startNanos = startNanos;
            maxCheckpointSequence = query.getMaxCheckpointSequence();
        }

        void openScan() {
            callbacks.add(environment.addPoller(this::poll));
            loadCheckpoint();
        }

        void startOutput() {
            outputStarted = true;
            callbacks.add(environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), this::checkProgress));
            if (load == null && openReplayer == null) {
                loadCheckpoint();
            }
        }

        private void loadCheckpoint() {
            load = checkpoints.loadCheckpoint(pair, maxCheckpointSequence, this::onCheckpointLoaded);
        }

        private void onCheckpointLoaded(PairState state) {
            load = null;
            if (state.getOutcomeSequence() > 0 && !query.canStartFrom(state)) {
                maxCheckpointSequence = state.getOutcomeSequence() - 1;
                state.close();
                loadCheckpoint();
                return;
            }
            openReplayer = new JournalReplayer(
                    getJournal(pair.journalGroup()),
                    state,
                    buffers,
                    worker,
                    entry -> failScan("the journal has lost entry sequence=" + entry.sequence()));
        }

        private boolean poll() {
            if (!outputStarted && load != null && load.getSizeBytes() > MAX_PREFETCHED_BOOK_BYTES) {
                load.cancel();
                load = null;
            }
            JournalReplayer replayer = openReplayer;
            if (!outputStarted || replayer == null) {
                return false;
            }
            try {
                advanceReplay(replayer);
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
            if (result.isDone()) {
                callbacks.forEach(Environment.Cancellable::cancel);
                replayer.close();
            }
            return false;
        }

        private void advanceReplay(JournalReplayer replayer) {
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
            JournalReplayer replayer = openReplayer;
            if (replayer == null) {
                return;
            }
            stalledSeconds = replayer.getAppliedSequence() > checkedEntrySequence ? 0 : stalledSeconds + 1;
            checkedEntrySequence = replayer.getAppliedSequence();
            if (getJournal(pair.journalGroup()).isGroupStopped()) {
                failScan(CompletenessCheck.describeStoppedGroup(pair.journalGroup()));
            } else if (stalledSeconds >= timeoutSeconds) {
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
