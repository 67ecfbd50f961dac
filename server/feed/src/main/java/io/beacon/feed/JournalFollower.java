package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.HistoryBounds;
import io.beacon.matching.PairState;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.LogReader;
import io.beacon.replay.OutcomeSink;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Continues a stream from the journal while its feed hears no owner. It loads the book only once the journal has an entry
 * after the stream's last complete one, so a pair without an owner costs no memory. If the last entry may or may not be
 * complete, it replays that far and releases the book.
 * Used on the environment's thread.
 */
final class JournalFollower implements OutcomeSink {
    /** Whether a stream has every outcome of its last entry. Stored blocks do not record it. */
    enum EntryCompleteness {
        COMPLETE,
        INCOMPLETE,
        UNKNOWN
    }

    private static final int CHECK_STALL_TIMEOUT_MILLIS = 1000;

    /** A starved owner is silent too, and thousands of simultaneous replays would then starve its journal. */
    private static final int MAX_STARTING_COUNT = 8;

    private final PairDefinition pair;
    private final RunClock clock;
    private final FeedResources resources;
    private final long startSequence;
    private final Consumer<StreamBatch> listener;
    private final BooleanSupplier isReplayDeferred;
    private final LogReader probe;
    private final EpochEntryDecoder epochEntry = new EpochEntryDecoder();
    private final Environment.Cancellable poller;
    private @Nullable CheckpointReplay replay;
    private @Nullable JournalReplayer replayer;
    private boolean hasLaterEntry;
    private boolean needsEntryCheck;
    private boolean holdsPermit;
    private long replayedSequence;
    private long firstAmbiguousSequence;
    private long checkedSequence = -1;
    private long checkProgressNanos;

    /** The first batches for listener may repeat outcomes of the stream, or leave a gap after lastEntry. */
    JournalFollower(
            PairDefinition pair,
            StreamServices services,
            EntryMark lastEntry,
            EntryCompleteness completeness,
            BooleanSupplier isReplayDeferred,
            Consumer<StreamBatch> listener) {
        this.isReplayDeferred = isReplayDeferred;
        this.pair = pair;
        this.listener = listener;
        clock = services.clock();
        resources = services.resources();
        startSequence = lastEntry.sequence();
        probe = resources
                .getJournal(pair)
                .read(pair.pairId(), lastEntry, (sequence, entries, offset, count) -> recordLaterEntry());
        needsEntryCheck = completeness == EntryCompleteness.UNKNOWN && startSequence > 0;
        if (completeness == EntryCompleteness.INCOMPLETE) {
            recordLaterEntry();
        }
        poller = services.environment().addPoller(this::poll);
    }

    /** Returns an age such that every outcome that was committed longer ago has been passed on, or Long.MAX_VALUE. */
    long computeStalenessNanos() {
        if (needsEntryCheck) {
            return Long.MAX_VALUE;
        }
        return replayer == null ? probe.computeStalenessNanos(startSequence) : replayer.computeStalenessNanos();
    }

    /** Returns whether a replay has started, and has not passed the stream's last entry yet. */
    boolean isRepeatingOutcomes() {
        return replay != null && replayedSequence <= startSequence;
    }

    boolean hasFailed() {
        return replay != null && replay.getFailure() != null;
    }

    void close() {
        probe.close();
        poller.cancel();
        releasePermit();
        if (replay != null) {
            replay.close();
        }
    }

    @Override
    public void onOutcomes(
            int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
        EntryMark entry = EntryMark.readOutcomeMark(buffer, offset + (outcomeCount - 1) * OUTCOME_LENGTH);
        replayedSequence = entry.sequence();
        // The state belongs to the worker. A call has the outcomes of one epoch, so only the first can start one.
        if (epochEntry.wrap(buffer, offset).entryTypeRaw() == EntryType.EPOCH_START.value()) {
            firstAmbiguousSequence = Math.min(
                    firstAmbiguousSequence,
                    HistoryBounds.computeFirstAmbiguousSequence(epochEntry.historyBreakRaw(), firstSequence));
        }
        listener.accept(new StreamBatch(
                pair.pairId(),
                partitionId,
                epoch,
                firstSequence - 1,
                firstSequence - 1 + outcomeCount,
                entry,
                buffer,
                offset,
                outcomeCount,
                true,
                firstAmbiguousSequence));
    }

    private void recordLaterEntry() {
        probe.close();
        hasLaterEntry = true;
    }

    private void startReplay() {
        replay = resources.replays.startWorkerReplay(pair, Long.MAX_VALUE, loaded -> {
            replayer = loaded;
            PairState state = loaded.getState();
            long cursor = state.getOutcomeSequence();
            firstAmbiguousSequence = state.getHistoryBounds().getFirstAmbiguousSequence();
            listener.accept(new StreamBatch(
                    pair.pairId(),
                    state.getOwnerPartitionId(),
                    state.getEpoch(),
                    cursor,
                    cursor,
                    state.getLastEntryMark(),
                    new UnsafeBuffer(),
                    0,
                    0,
                    false,
                    firstAmbiguousSequence));
        });
    }

    /** Returns true after new outcomes, so that their readers are polled. */
    private boolean poll() {
        if (replay == null
                && (hasLaterEntry || needsEntryCheck)
                && !isReplayDeferred.getAsBoolean()
                && tryAcquirePermit()) {
            startReplay();
        }
        if (replayer == null || hasFailed()) {
            return false;
        }
        boolean hasOutcomes = replayer.findOutcomes() != null;
        replayer.emitOutcomes(this);
        if (needsEntryCheck && replayer.getAppliedSequence() >= startSequence) {
            finishEntryCheck();
            return true;
        }
        if (replayer.getAppliedSequence() >= startSequence) {
            releasePermit();
        } else if (holdsPermit) {
            releasePermitIfStalled(replayer.getAppliedSequence());
        }
        replayer.submitEntries(Long.MAX_VALUE, JournalReplayer.MAX_WORK_BUDGET);
        return hasOutcomes;
    }

    private void finishEntryCheck() {
        needsEntryCheck = false;
        releasePermit();
        if (!hasLaterEntry && replay != null) {
            replay.close();
            replay = null;
            replayer = null;
        }
    }

    private boolean tryAcquirePermit() {
        holdsPermit =
                resources.startingFollowerCounts.get(pair.journalGroup()) < (hasLaterEntry ? MAX_STARTING_COUNT : 1);
        if (holdsPermit) {
            resources.startingFollowerCounts.incrementAndGet(pair.journalGroup());
        }
        return holdsPermit;
    }

    /** One pair's entries may be unreadable indefinitely. Its check then continues without delaying those of other pairs. */
    private void releasePermitIfStalled(long appliedSequence) {
        if (appliedSequence != checkedSequence) {
            checkedSequence = appliedSequence;
            checkProgressNanos = clock.getNanos();
        } else if (clock.hasElapsed(checkProgressNanos, CHECK_STALL_TIMEOUT_MILLIS)) {
            releasePermit();
        }
    }

    private void releasePermit() {
        if (holdsPermit) {
            holdsPermit = false;
            resources.startingFollowerCounts.decrementAndGet(pair.journalGroup());
        }
    }
}
