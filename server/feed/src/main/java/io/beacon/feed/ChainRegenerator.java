package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.replay.ReplayResources;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Regenerates the outcomes that resuming sessions have missed. A replay starts at the checkpoint before a missing outcome,
 * runs on a worker, and serves every waiting session with an outcome nearby. The cost of a resume is therefore one
 * checkpoint interval for each interval in which it missed something, however long ago. See journal/feed-storage.md.
 */
final class ChainRegenerator {
    /**
     * A session needs its outcome sequence, and then the earlier ones after cursor. It will ask for those up to
     * lastSequence later.
     */
    record Range(int sessionId, long cursor, long sequence, long lastSequence) {}

    record Request(PairDefinition pair, Range range, Runnable onDone) {}

    private record OutcomeKey(int pairId, long sequence) {}

    private static final int MAX_CACHED_OUTCOME_COUNT = 1 << 16;

    private final Environment environment;
    private final ReplayResources resources;
    private final FeedSettings settings;
    private final OutcomeStore store;

    /** The requests that no replay serves yet, oldest first. */
    private final Set<Request> pendingRequests = new LinkedHashSet<>();

    private final List<ChainReplay> replays = new ArrayList<>();

    /** One outcome per block, oldest first. */
    private final Map<OutcomeKey, Block> cachedOutcomes = new LinkedHashMap<>();

    ChainRegenerator(Environment environment, ReplayResources resources, FeedSettings settings, OutcomeStore store) {
        this.environment = environment;
        this.resources = resources;
        this.settings = settings;
        this.store = store;
    }

    @Nullable
    Block findOutcome(int pairId, long sequence) {
        return cachedOutcomes.get(new OutcomeKey(pairId, sequence));
    }

    /**
     * onDone runs when a replay for range has ended, also by a failure. A running replay outlives a cancelled request,
     * because a session whose login has timed out asks again.
     */
    Environment.Cancellable requestRange(PairDefinition pair, Range range, Runnable onDone) {
        Request request = new Request(pair, range, onDone);
        pendingRequests.add(request);
        return () -> {
            pendingRequests.remove(request);
            replays.forEach(replay -> replay.requests.remove(request));
        };
    }

    /** Ends the pair's replays, and forgets their results. */
    void discardOutcomes(int pairId) {
        for (int index = replays.size() - 1; index >= 0; index--) {
            if (replays.get(index).pairId == pairId) {
                finishReplay(replays.remove(index));
            }
        }
        cachedOutcomes.keySet().removeIf(key -> key.pairId() == pairId);
    }

    /** Returns true if a replay has ended. */
    boolean poll() {
        boolean ended = false;
        for (int index = replays.size() - 1; index >= 0; index--) {
            if (!replays.get(index).advanceReplay()) {
                finishReplay(replays.remove(index));
                ended = true;
            }
        }
        Iterator<Request> requests = pendingRequests.iterator();
        while (replays.size() < settings.maxRegenerationCount() && requests.hasNext()) {
            Request request = requests.next();
            if (resources.canStartReplay(request.pair().pairId())
                    && replays.stream().noneMatch(replay -> replay.mayServe(request))) {
                startReplay(request);
            }
        }
        return ended;
    }

    private void startReplay(Request request) {
        // The results of all running replays fit in half of the cache, so they stay until their readers have run.
        int maxOutcomeCount = MAX_CACHED_OUTCOME_COUNT / 2 / settings.maxRegenerationCount();
        replays.add(new ChainReplay(
                environment,
                resources,
                store,
                request,
                settings.regenerationReadAheadCount(),
                maxOutcomeCount,
                pendingRequests));
    }

    private void finishReplay(ChainReplay replay) {
        for (Block block : replay.close()) {
            OutcomeKey key = new OutcomeKey(replay.pairId, block.firstSequence);
            cachedOutcomes.remove(key);
            cachedOutcomes.put(key, block);
            if (cachedOutcomes.size() > MAX_CACHED_OUTCOME_COUNT) {
                cachedOutcomes.remove(cachedOutcomes.keySet().iterator().next());
            }
        }
        replay.requests.forEach(request -> request.onDone().run());
    }
}
