package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.JournalClient;
import io.beacon.matching.PageAllocator;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Runs a bounded number of {@link Regeneration}s, one slice per poll, so that live outcomes never wait long. A reader
 * repeats its request in every poll until its outcome is present, so no request needs to be remembered.
 */
final class Regenerator {
    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MAX_BACKFILL_COUNT = 16 << 10;

    private record Backfill(PairDefinition pair, long sequence) {}

    private final Environment environment;
    private final Catalog catalog;
    private final FeedSettings settings;
    private final OutcomeStore store;
    private final CheckpointClient checkpoints;
    private final JournalReplayer.Pools pools = new JournalReplayer.Pools();
    private final Int2ObjectHashMap<JournalClient> journalsByGroup = new Int2ObjectHashMap<>();
    private final List<Regeneration> regenerations = new ArrayList<>();
    private final ArrayDeque<Backfill> backfills = new ArrayDeque<>();
    private int nextIndex;
    private boolean hasNewRequest;

    Regenerator(Environment environment, Catalog catalog, FeedSettings settings, OutcomeStore store) {
        this.environment = environment;
        this.catalog = catalog;
        this.settings = settings;
        this.store = store;
        checkpoints = new CheckpointClient(
                environment, catalog, new PageAllocator(environment.getRandom().nextLong()));
        environment.scheduleRepeating(EXPIRY_INTERVAL_NANOS, this::closeUnusedRegenerations);
    }

    /** Asks for a missing outcome that is known to be published. */
    void requestOutcome(PairDefinition pair, long sequence, ReadPattern pattern) {
        boolean loading = false;
        for (int i = 0; i < regenerations.size(); i++) {
            Regeneration regeneration = regenerations.get(i);
            if (regeneration.getPairId() == pair.pairId()) {
                if (regeneration.canReach(sequence)) {
                    hasNewRequest |= !regeneration.isAwaited();
                    regeneration.extendTarget(sequence, pattern);
                    return;
                }
                loading |= regeneration.isLoading();
            }
        }
        // A checkpoint that is being loaded may be early enough for this request too.
        if (!loading && reserveSlot(pattern.isUrgent())) {
            JournalClient journal = journalsByGroup.computeIfAbsent(
                    pair.journalGroup(), group -> new JournalClient(environment, catalog, group));
            Regeneration regeneration = new Regeneration(store, pair.pairId(), settings.regenerationReadAheadCount());
            regeneration.extendTarget(sequence, pattern);
            regeneration.start(pair, sequence, checkpoints, journal, pools);
            regenerations.add(regeneration);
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

    /** Returns true if it did work. */
    boolean poll() {
        hasNewRequest = false;
        // A slice must fit in the free half of the write queue, or its blocks would not be stored.
        long maxWorkBudget = Math.max(1, (long) settings.blockOutcomeCount() * settings.maxPendingBlockCount() / 8);
        boolean idle = true;
        for (int i = 0; i < regenerations.size(); i++) {
            nextIndex = (nextIndex + 1) % regenerations.size();
            Regeneration regeneration = regenerations.get(nextIndex);
            if (regeneration.replaySlice(maxWorkBudget)) {
                return true;
            }
            idle &= regeneration.isIdle();
        }
        if (!idle || backfills.isEmpty() || store.getLog().isBacklogged()) {
            return false;
        }
        Backfill backfill = backfills.removeFirst();
        if (store.getIndex(backfill.pair().pairId()).getPresentEnd(backfill.sequence()) == backfill.sequence()) {
            requestOutcome(backfill.pair(), backfill.sequence(), ReadPattern.BACKFILL);
        }
        return true;
    }

    /**
     * Closes idle regenerations, oldest first, until a slot is free. Returns whether it succeeded. Only an urgent request
     * displaces one that reads ahead, because its subscriber would start again from the checkpoint for each block.
     */
    private boolean reserveSlot(boolean urgent) {
        int maxCount = settings.maxRegenerationCount() * (urgent ? 2 : 1);
        Iterator<Regeneration> candidates = regenerations.iterator();
        while (regenerations.size() >= maxCount && candidates.hasNext()) {
            Regeneration candidate = candidates.next();
            if (candidate.isIdle() || (urgent && !candidate.isAwaited())) {
                candidate.close();
                candidates.remove();
            }
        }
        return regenerations.size() < maxCount;
    }

    /** Frees the states that nobody reads from, and those whose journal group is unavailable. */
    private void closeUnusedRegenerations() {
        for (int i = regenerations.size() - 1; i >= 0; i--) {
            if (regenerations.get(i).checkUnused()) {
                regenerations.remove(i).close();
            }
        }
    }
}
