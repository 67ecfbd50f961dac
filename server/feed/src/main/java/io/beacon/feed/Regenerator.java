package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.replay.ReplayResources;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a bounded number of {@link Regeneration}s, a few slices per poll, so that live outcomes never wait long. A reader
 * repeats its request in every poll until its outcome is present, so no request needs to be remembered.
 */
final class Regenerator {

    private static final long UNUSED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Longer than the time for which a subscriber may read nothing. */
    private static final long SLOW_READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final long SLOT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MAX_BACKFILL_COUNT = 16 << 10;

    private static final int MAX_SLICES_PER_POLL = 8;

    /** Bounds the buffers and pinned blocks, which the budget of the replays does not count. */
    private static final int MAX_TOTAL_COUNT = 128;

    /** The other slots are left to gateways and large gaps, so that thousands of small pairs cannot starve a hot one. */
    private static final int MAX_SMALL_GAP_COUNT = 96;

    private static final int LARGE_GAP_OUTCOME_COUNT = 4096;

    private record Backfill(PairDefinition pair, long sequence) {}

    private final Environment environment;

    private final FeedSettings settings;
    private final OutcomeStore store;
    private final ReplayResources resources;
    private final List<Regeneration> regenerations = new ArrayList<>();
    private final ArrayDeque<Backfill> backfills = new ArrayDeque<>();
    private int nextIndex;
    private boolean hasNewRequest;
    private boolean slotRetryScheduled;

    Regenerator(Environment environment, ReplayResources resources, FeedSettings settings, OutcomeStore store) {
        this.environment = environment;
        this.resources = resources;
        this.settings = settings;
        this.store = store;

        environment.scheduleRepeating(UNUSED_TIMEOUT_NANOS, this::closeUnusedRegenerations);
    }

    /** Asks for a missing outcome that is known to be published. */
    void requestOutcome(PairDefinition pair, long sequence, ReadPattern pattern) {
        Regeneration regeneration = findNearestRegeneration(pair, sequence);
        if (regeneration == null) {
            startRegeneration(pair, sequence, pattern);
        } else {
            hasNewRequest |= regeneration.isIdle();
            regeneration.extendTarget(sequence, pattern);
        }
    }

    /** Returns whether block must stay in memory, because a reader that lost it would restart a replay. */
    boolean isPinned(Block block) {
        for (int i = 0; i < regenerations.size(); i++) {
            if (regenerations.get(i).isPinned(block)) {
                return true;
            }
        }
        return false;
    }

    void recordForwardRead(Block block) {
        for (int i = 0; i < regenerations.size(); i++) {
            if (regenerations.get(i).isPinned(block)) {
                regenerations.get(i).recordPinnedBlockRead();
            }
        }
    }

    /** Returns whether a request since the last poll gave an idle regeneration work, for which no event will come. */
    boolean hasNewRequest() {
        return hasNewRequest;
    }

    /** Regenerates a new gap from its newest checkpoint to sequence, when idle, before that checkpoint expires. */
    void scheduleBackfill(PairDefinition pair, long sequence) {
        if (backfills.size() < MAX_BACKFILL_COUNT) {
            backfills.add(new Backfill(pair, sequence));
        }
    }

    /** Ends the pair's regenerations and backfills. */
    void cancelRegenerations(int pairId) {
        backfills.removeIf(backfill -> backfill.pair().pairId() == pairId);
        for (int i = regenerations.size() - 1; i >= 0; i--) {
            if (regenerations.get(i).getPairId() == pairId) {
                regenerations.remove(i).close();
            }
        }
    }

    /** Returns true if it did work. */
    boolean poll() {
        hasNewRequest = false;
        // A slice must fit in the free half of the write queue, or its blocks would not be stored.
        long maxOutcomeCount = Math.max(1, (long) settings.blockOutcomeCount() * settings.maxPendingBlockCount() / 4);
        boolean reserved = false;
        int sliceCount = 0;
        for (int i = 0; i < regenerations.size() && sliceCount < MAX_SLICES_PER_POLL; i++) {
            nextIndex = (nextIndex + 1) % regenerations.size();
            Regeneration regeneration = regenerations.get(nextIndex);
            if (regeneration.hasFailed() || regeneration.isFinishedBackfill()) {
                regenerations.remove(nextIndex).close();
                return true;
            }
            if (regeneration.replaySlice(maxOutcomeCount)) {
                sliceCount += store.getLog().isBacklogged() ? MAX_SLICES_PER_POLL : 1;
            }
            reserved |= regeneration.isReserved();
        }
        if (sliceCount > 0 || reserved || backfills.isEmpty() || store.getLog().isBacklogged()) {
            return sliceCount > 0;
        }
        Backfill backfill = backfills.removeFirst();
        if (store.getIndex(backfill.pair().pairId()).isMissing(backfill.sequence())) {
            requestOutcome(backfill.pair(), backfill.sequence(), ReadPattern.BACKFILL);
        }
        return true;
    }

    private @Nullable Regeneration findNearestRegeneration(PairDefinition pair, long sequence) {
        Regeneration nearest = null;
        for (int i = 0; i < regenerations.size(); i++) {
            Regeneration candidate = regenerations.get(i);
            if (candidate.getPairId() == pair.pairId()
                    && candidate.canReach(sequence)
                    && (nearest == null || candidate.getReplayedSequence() > nearest.getReplayedSequence())) {
                nearest = candidate;
            }
        }
        return nearest;
    }

    /** Starts a replay from the newest checkpoint before sequence. */
    private void startRegeneration(PairDefinition pair, long sequence, ReadPattern pattern) {
        if (!resources.canStartReplay(pair.pairId())) {
            return;
        }
        for (int i = 0; i < regenerations.size(); i++) {
            // A checkpoint that is being loaded may be early enough for this request too.
            if (regenerations.get(i).getPairId() == pair.pairId()
                    && regenerations.get(i).isLoading()) {
                return;
            }
        }
        if (tryFreeSlot(pair, sequence, pattern)) {
            Regeneration regeneration =
                    new Regeneration(environment, store, pair.pairId(), settings.regenerationReadAheadCount());
            regeneration.extendTarget(sequence, pattern);
            regeneration.start(pair, sequence, resources);
            regenerations.add(regeneration);
        } else if (!slotRetryScheduled) {
            // No event marks the end of a reservation. The timer causes a poll, in which the reader asks again.
            slotRetryScheduled = true;
            environment.schedule(SLOT_RETRY_NANOS, () -> slotRetryScheduled = false);
        }
    }

    private boolean tryFreeSlot(PairDefinition pair, long sequence, ReadPattern pattern) {
        int maxCount = settings.maxRegenerationCount() * (pattern.isUrgent() ? 2 : 1);
        // Pairs compete for these slots only while memory is short.
        boolean shared = !resources.hasSpareMemory();
        List<Regeneration> competitors = new ArrayList<>(regenerations);
        competitors.removeIf(other -> !shared && other.getPairId() != pair.pairId());
        StreamIndex index = store.getIndex(pair.pairId());
        long gapOutcomeCount = Math.min(index.getMissingEnd(sequence), index.getLastSequence() + 1) - sequence;
        boolean preferred = pattern.isUrgent() || gapOutcomeCount >= LARGE_GAP_OUTCOME_COUNT;
        return freeSlot(competitors, maxCount)
                && freeSlot(new ArrayList<>(regenerations), preferred ? MAX_TOTAL_COUNT : MAX_SMALL_GAP_COUNT);
    }

    private boolean freeSlot(List<Regeneration> competitors, int maxCount) {
        return freeSlot(competitors, maxCount, false) || freeSlot(competitors, maxCount, true);
    }

    /** Closes unreserved regenerations, oldest first, until fewer than maxCount remain. Returns whether it succeeded. */
    private boolean freeSlot(List<Regeneration> competitors, int maxCount, boolean displacesReaders) {
        int index = 0;
        while (competitors.size() >= maxCount && index < competitors.size()) {
            Regeneration candidate = competitors.get(index);
            if (!candidate.isReserved() && (displacesReaders || !candidate.expectsRequest())) {
                regenerations.remove(competitors.remove(index));
                candidate.close();
            } else {
                index++;
            }
        }
        return competitors.size() < maxCount;
    }

    /** Frees the states that nobody reads from, and those whose journal group is unavailable. */
    private void closeUnusedRegenerations() {
        for (int i = regenerations.size() - 1; i >= 0; i--) {
            Regeneration regeneration = regenerations.get(i);
            boolean waitsForReader = regeneration.isIdle() && regeneration.expectsRequest();
            if (regeneration.computeUnusedNanos()
                    >= (waitsForReader ? SLOW_READER_TIMEOUT_NANOS : UNUSED_TIMEOUT_NANOS)) {
                regenerations.remove(i).close();
            }
        }
    }
}
