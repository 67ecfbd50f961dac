package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.PairDefinition;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.ReplayResources;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes missing outcomes of one pair on a worker, from a checkpoint and the journal. It stores only what readers ask for, and
 * its last two slices are pinned in memory. A forward reader therefore needs one replay, however little the store retains.
 */
final class Regeneration {
    private static final Logger LOG = LoggerFactory.getLogger(Regeneration.class);
    /** A shorter pause between two slices is the feed's own polling, and not a slow reader. */
    private static final long MIN_IDLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int SLICE_OUTCOME_COUNT = 1024;

    /** The worker stays about this far ahead of the readers. */
    private static final int PREFETCH_OUTCOME_COUNT = 4096;

    /** A reader that does not read forward gets this many outcomes before the one that it requested. */
    private static final int MAX_BACKWARD_OUTCOME_COUNT = 4 << 20;

    private final Environment environment;
    private final int pairId;
    private final StreamIndex index;
    private final BlockAppender appender;
    private final int readAheadCount;
    private final long startNanos;
    private @Nullable CheckpointReplay replay;
    private @Nullable JournalReplayer replayer;
    private long checkpointSequence;
    private long appliedEntrySequence;

    /** The last outcome that has been stored or skipped. */
    private long replayedSequence;
    /** Outcomes before this one are replayed but not stored. */
    private long firstStoredSequence = Long.MAX_VALUE;
    /** The highest outcome that a reader waits for. */
    private long neededSequence;
    /** The highest outcome that a reader has waited for or announced. */
    private long horizonSequence;

    private long firstPinnedSequence;
    private long lastSliceSequence;
    private boolean hasReader;
    private boolean hasForwardReader;
    private boolean pinnedBlockRead;
    /** The time that it took to produce the first needed outcome, which a restart would take again; or -1. */
    private long startupNanos = -1;
    /** The sum of the completed idle periods. */
    private long idleNanos;

    private long progressNanos;

    Regeneration(Environment environment, OutcomeStore store, int pairId, int readAheadCount) {
        this.environment = environment;
        this.pairId = pairId;
        this.readAheadCount = readAheadCount;
        index = store.getIndex(pairId);
        appender = new BlockAppender(store, pairId);
        startNanos = environment.getMonotonicNanos();
    }

    /** Loads the newest checkpoint before outcome sequence. */
    void start(PairDefinition pair, long sequence, ReplayResources resources) {
        horizonSequence = sequence;
        replay = resources.startWorkerReplay(pair, sequence - 1, loaded -> {
            LOG.info(
                    "regenerating outcomes: pairId={}, neededSequence={}, checkpointOutcomeSequence={}",
                    pairId,
                    sequence,
                    loaded.getOutcomeSequence());
            checkpointSequence = loaded.getOutcomeSequence();
            replayedSequence = checkpointSequence;
            firstPinnedSequence = checkpointSequence + 1;
            lastSliceSequence = firstPinnedSequence;
            neededSequence = Math.max(neededSequence, checkpointSequence + 1);
            replayer = loaded;
            progressNanos = environment.getMonotonicNanos();
        });
    }

    int getPairId() {
        return pairId;
    }

    long getReplayedSequence() {
        return replayedSequence;
    }

    boolean hasFailed() {
        return replay != null && replay.getFailure() != null;
    }

    boolean isFinishedBackfill() {
        return isIdle() && !hasReader;
    }

    boolean isLoading() {
        return replayer == null;
    }

    /** Returns whether it has produced every outcome that a reader has asked for. */
    boolean isIdle() {
        return replayer != null && replayedSequence >= neededSequence;
    }

    /** Returns whether a forward reader will ask for the next outcome, unless that reader has ended. */
    boolean expectsRequest() {
        long sequence = replayedSequence + 1;
        return hasForwardReader && sequence <= index.getLastSequence() && index.isMissing(sequence);
    }

    /**
     * Returns whether it must keep its slot. It does until a forward reader has left it idle for as long as a restart
     * would take. A fast reader therefore finishes, and a slow one spends at most half of its time on restarts.
     */
    boolean isReserved() {
        return !isIdle() || (hasForwardReader && idleNanos + computeIdlePeriodNanos() < startupNanos);
    }

    /** Returns the time since it loaded its checkpoint or applied an entry, or 0 while it is loading. */
    long computeUnusedNanos() {
        return isLoading() ? 0 : environment.getMonotonicNanos() - progressNanos;
    }

    /**
     * Returns whether sequence is ahead of this replay, and so near that a newer checkpoint would gain little. The
     * distance grows with the work so far, because there may be no newer checkpoint.
     */
    boolean canReach(long sequence) {
        return replayer != null
                && replayedSequence < sequence
                && sequence <= horizonSequence + Math.max(readAheadCount, horizonSequence - checkpointSequence);
    }

    /** Makes the replay produce the missing outcome sequence. */
    void extendTarget(long sequence, ReadPattern pattern) {
        idleNanos += computeIdlePeriodNanos();
        neededSequence = Math.max(neededSequence, sequence);
        horizonSequence = Math.max(horizonSequence, sequence);
        firstStoredSequence = Math.min(
                firstStoredSequence,
                pattern.isForward() ? sequence : Math.max(1, sequence - MAX_BACKWARD_OUTCOME_COUNT));
        hasReader |= pattern != ReadPattern.BACKFILL;
        hasForwardReader |= pattern.isForward();
    }

    boolean isPinned(Block block) {
        return block.pairId == pairId
                && block.getEndSequence() > firstPinnedSequence
                && block.firstSequence <= replayedSequence;
    }

    /** Postpones the next slice by one poll, so that the first of many readers does not leave the others behind. */
    void recordPinnedBlockRead() {
        pinnedBlockRead = true;
    }

    /** Returns false if there was nothing to do. */
    boolean replaySlice(long maxOutcomeCount) {
        boolean postponed = pinnedBlockRead;
        pinnedBlockRead = false;
        if (replayer == null || isIdle()) {
            return false;
        }
        if (postponed) {
            return true;
        }
        long previousSequence = replayedSequence;
        long skippedSequence = Math.max(replayedSequence, firstStoredSequence - 1);
        replayer.emitOutcomes(this::storeOutcomes, skippedSequence + Math.min(SLICE_OUTCOME_COUNT, maxOutcomeCount));
        long missingCount = neededSequence + PREFETCH_OUTCOME_COUNT - replayer.getOutcomeSequence();
        replayer.submitEntries(replayer.getAppliedSequence() + missingCount, JournalReplayer.MAX_WORK_BUDGET);
        if (replayer.getAppliedSequence() > appliedEntrySequence || replayedSequence > previousSequence) {
            appliedEntrySequence = replayer.getAppliedSequence();
            progressNanos = environment.getMonotonicNanos();
        }
        if (replayedSequence == previousSequence) {
            return false;
        }
        firstPinnedSequence = Math.max(lastSliceSequence, replayedSequence + 1 - 2 * SLICE_OUTCOME_COUNT);
        lastSliceSequence = previousSequence + 1;
        if (isIdle() && !expectsRequest()) {
            appender.flushBlock();
        }
        if (isIdle() && startupNanos < 0) {
            startupNanos = progressNanos - startNanos;
        }
        return true;
    }

    void close() {
        appender.flushBlock();
        if (replay != null) {
            replay.close();
        }
    }

    private long computeIdlePeriodNanos() {
        long periodNanos = isIdle() ? computeUnusedNanos() : 0;
        return periodNanos < MIN_IDLE_PERIOD_NANOS ? 0 : periodNanos;
    }

    private void storeOutcomes(
            int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
        replayedSequence = firstSequence + outcomeCount - 1;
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
