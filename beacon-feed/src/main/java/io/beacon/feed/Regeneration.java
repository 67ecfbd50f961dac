package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.PairDefinition;
import io.beacon.journal.JournalClient;
import io.beacon.matching.PairState;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recomputes missing outcomes of one pair from a checkpoint and the journal, as far as readers ask for them. */
final class Regeneration {
    private static final Logger LOG = LoggerFactory.getLogger(Regeneration.class);

    private final int pairId;
    private final StreamIndex index;
    private final SegmentLog log;
    private final BlockAppender appender;
    private final int readAheadCount;
    private Environment.@Nullable Cancellable download;
    private @Nullable JournalReplayer replayer;
    /** Outcomes before this one are replayed but not stored. */
    private long firstStoredSequence = Long.MAX_VALUE;

    /** The highest outcome that a reader waits for. The replay reads ahead from there to targetSequence. */
    private long neededSequence;

    private long targetSequence;
    private long checkpointSequence;

    private boolean progressed = true;

    Regeneration(OutcomeStore store, int pairId, int readAheadCount) {
        this.pairId = pairId;
        this.readAheadCount = readAheadCount;
        index = store.getIndex(pairId);
        log = store.getLog();
        appender = new BlockAppender(store, pairId);
    }

    /** Loads the newest checkpoint before outcome sequence. */
    void start(
            PairDefinition pair,
            long sequence,
            CheckpointClient checkpoints,
            JournalClient journal,
            JournalReplayer.Pools pools) {
        download = checkpoints.loadCheckpoint(pair, sequence - 1, (PairState state) -> {
            LOG.info(
                    "regenerating outcomes: pairId={}, neededSequence={}, checkpointOutcomeSequence={}",
                    pairId,
                    sequence,
                    state.getOutcomeSequence());
            checkpointSequence = state.getOutcomeSequence();
            replayer = new JournalReplayer(journal, pairId, state, pools, this::storeOutcomes);
            progressed = true;
        });
    }

    int getPairId() {
        return pairId;
    }

    boolean isLoading() {
        return replayer == null;
    }

    boolean isIdle() {
        return replayer != null && replayer.getState().getOutcomeSequence() >= targetSequence;
    }

    /** Returns whether a reader waits for an outcome that this replay has not produced yet. */
    boolean isAwaited() {
        return replayer == null || replayer.getState().getOutcomeSequence() < neededSequence;
    }

    /**
     * Returns whether sequence is ahead of this replay, and so near that a newer checkpoint would gain little. The
     * distance grows with the work so far, because there may be no newer checkpoint.
     */
    boolean canReach(long sequence) {
        return replayer != null
                && replayer.getState().getOutcomeSequence() < sequence
                && sequence <= targetSequence + Math.max(readAheadCount, targetSequence - checkpointSequence);
    }

    /** Makes the replay produce the missing outcome sequence, and those that its reader will need next. */
    void extendTarget(long sequence, ReadPattern pattern) {

        long lastMissingSequence = Math.min(index.getMissingEnd(sequence) - 1, index.getLastSequence());
        neededSequence = Math.max(neededSequence, sequence);
        targetSequence = Math.max(targetSequence, Math.min(lastMissingSequence, sequence + readAheadCount));
        firstStoredSequence = Math.min(firstStoredSequence, pattern.isForward() ? sequence : 1);
    }

    /** Returns false if there was nothing to do. */
    boolean replaySlice(long maxWorkBudget) {
        // Read-ahead pauses while the disk is behind, because its blocks would only pass through the cache.
        boolean paused = !isAwaited() && log.isBacklogged();
        if (replayer == null || isIdle() || paused || !replayer.replaySlice(Long.MAX_VALUE, maxWorkBudget)) {
            return false;
        }
        progressed = true;
        if (isIdle()) {
            appender.flushBlock();
        }
        return true;
    }

    /** Returns whether the replay has loaded its checkpoint and applied nothing since the previous call. */
    boolean checkUnused() {
        boolean unused = !progressed && !isLoading();
        progressed = false;
        return unused;
    }

    void close() {
        appender.flushBlock();
        if (replayer != null) {
            replayer.close();
        } else if (download != null) {
            download.cancel();
        }
    }

    private void storeOutcomes(
            int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
        long startSequence = Math.max(firstSequence, firstStoredSequence);
        // Later outcomes arrive from the owner, with the partition and epoch that really emitted them.
        long endSequence = Math.min(firstSequence + outcomeCount, index.getLastSequence() + 1);
        if (startSequence < endSequence) {
            int startOffset = offset + (int) (startSequence - firstSequence) * OUTCOME_LENGTH;
            appender.appendOutcomes(
                    partitionId, epoch, startSequence, buffer, startOffset, (int) (endSequence - startSequence));
        }
    }
}
