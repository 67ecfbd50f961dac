package io.beacon.partition.matcher;

import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The matcher's side of a {@link PairReplica}: the only class of a partition that calls a loaded {@link PairState}. */
final class MatchedPair {
    /** Every method runs on the event loop. */
    interface Listener {
        void onEntriesApplied(TurnResult result);

        void onProbeReached(Probe probe);

        void onFailure(RuntimeException cause);
    }

    /** Committed entries in a chunk of the event loop's queue, which keeps them until they are reported as applied. */
    private static final class EntryRange {
        private final DirectBuffer chunk;
        private int offset;
        private int entryCount;

        private EntryRange(DirectBuffer chunk, int offset) {
            this.chunk = chunk;
            this.offset = offset;
        }
    }

    private static final long NO_PROBE = Long.MAX_VALUE;

    /** Copy-on-write makes a work unit several times slower, and other pairs wait for the whole slice. */
    private static final int SNAPSHOT_SLICE_WORK_UNITS = 64;

    /** The matcher's queue that contains this pair. */
    @Nullable
    ArrayDeque<MatchedPair> runQueue;

    /** See {@link PairReplica#setBackground}. */
    boolean background;

    private final PairState state;
    private final LongSupplier clock;
    private final Listener listener;
    private final Consumer<TurnResult> entriesHandler;
    private final ArrayDeque<EntryRange> ranges = new ArrayDeque<>();
    private final ArrayDeque<Consumer<TurnResult>> responses = new ArrayDeque<>();
    private final HashHistory hashHistory = new HashHistory();
    private long probeSequence = NO_PROBE;
    private long maxOutcomeSequence = Long.MAX_VALUE;
    private @Nullable ObjLongConsumer<Snapshot> snapshotHandler;
    private boolean stopped;

    MatchedPair(PairState state, LongSupplier clock, Listener listener) {
        this.state = state;
        this.clock = clock;
        this.listener = listener;
        entriesHandler = listener::onEntriesApplied;
    }

    /** The entries follow those of the previous call, so only an offset of 0 starts another chunk. */
    void addEntries(DirectBuffer chunk, int offset, int entryCount) {
        if (ranges.isEmpty() || offset == 0) {
            ranges.addLast(new EntryRange(chunk, offset));
        }
        ranges.getLast().entryCount += entryCount;
    }

    void setProbe(long sequence, Runnable onSet) {
        long startedSequence = state.getAppliedSequence() + (state.isBetweenEntries() ? 0 : 1);
        probeSequence = sequence >= startedSequence && !stopped ? sequence : NO_PROBE;
        if (probeSequence == NO_PROBE && hashHistory.hasHash(sequence)) {
            reportProbe(sequence, hashHistory.getHash(sequence));
        }
        checkProbe();
        responses.add(result -> onSet.run());
    }

    /** Freezes the state now, or at the end of the current entry. */
    void requestSnapshot(ObjLongConsumer<Snapshot> handler) {
        snapshotHandler = handler;
        freezeIfRequested();
    }

    <T> void queryState(Function<PairState, T> query, Consumer<T> handler) {
        if (!stopped) {
            T value = query.apply(state);
            responses.add(result -> handler.accept(value));
        }
    }

    void close(Runnable onClosed) {
        stopped = true;
        state.close();
        responses.add(result -> onClosed.run());
    }

    /** The pair starts no slice once it has yielded the outcome with this sequence. */
    void setMaxOutcomeSequence(long sequence) {
        maxOutcomeSequence = sequence;
    }

    boolean hasEntries() {
        return !stopped && !ranges.isEmpty() && state.getOutcomeSequence() < maxOutcomeSequence;
    }

    boolean needsTurn() {
        return hasEntries() || !responses.isEmpty();
    }

    /** Applies at most workUnits. An exception stops only this pair, and none of that turn's outcomes is published. */
    void runTurn(int workUnits, RecordQueue scratchOutcomes, TurnResult result) {
        moveResponses(result);
        if (hasEntries()) {
            try {
                applySlice(
                        state.hasFrozenPages() ? Math.min(workUnits, SNAPSHOT_SLICE_WORK_UNITS) : workUnits,
                        scratchOutcomes,
                        result);
                result.handlers.add(entriesHandler);
            } catch (RuntimeException e) {
                stopped = true;
                responses.add(ignored -> listener.onFailure(e));
            }
            moveResponses(result);
        }
    }

    private void applySlice(int workUnits, RecordQueue scratchOutcomes, TurnResult result) {
        long startNanos = clock.getAsLong();
        EntryRange range = ranges.getFirst();
        long hashSequence = HashHistory.getNextSequence(state.getAppliedSequence());
        int entryCount = snapshotHandler != null
                ? 1
                : (int) Math.min(range.entryCount, Math.min(probeSequence, hashSequence) - state.getAppliedSequence());
        result.outcomes.reset(state.getOutcomeSequence() + 1);
        scratchOutcomes.reset(state.getOutcomeSequence() + 1);
        int completedCount = state.applyEntries(range.chunk, range.offset, entryCount, workUnits, scratchOutcomes);
        result.outcomes.appendLaterRecords(scratchOutcomes);
        range.offset += completedCount * Records.ENTRY_LENGTH;
        range.entryCount -= completedCount;
        if (range.entryCount == 0) {
            ranges.removeFirst();
        }
        if (state.getAppliedSequence() == hashSequence) {
            hashHistory.addHash(hashSequence, state.getStateHash());
        }
        checkProbe();
        freezeIfRequested();
        result.progress.copyFromState(state);
        result.workUnitCount = completedCount < entryCount ? workUnits : completedCount;
        result.elapsedNanos = clock.getAsLong() - startNanos;
    }

    private void checkProbe() {
        if (state.getAppliedSequence() == probeSequence) {
            reportProbe(probeSequence, state.getStateHash());
            probeSequence = NO_PROBE;
        }
    }

    private void reportProbe(long sequence, long stateHash) {
        Probe probe = new Probe(sequence, stateHash, clock.getAsLong());
        responses.add(result -> listener.onProbeReached(probe));
    }

    private void freezeIfRequested() {
        ObjLongConsumer<Snapshot> handler = snapshotHandler;
        if (handler != null && !stopped && state.isBetweenEntries()) {
            snapshotHandler = null;
            long startNanos = clock.getAsLong();
            Snapshot snapshot = state.freeze();
            long pauseNanos = clock.getAsLong() - startNanos;
            responses.add(result -> handler.accept(snapshot, pauseNanos));
        }
    }

    private void moveResponses(TurnResult result) {
        while (!responses.isEmpty()) {
            result.handlers.add(responses.remove());
        }
    }
}
