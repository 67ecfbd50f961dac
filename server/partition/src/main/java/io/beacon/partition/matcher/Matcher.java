package io.beacon.partition.matcher;

import io.beacon.matching.PageAllocator;
import io.beacon.partition.PartitionSettings;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * The matching thread: it runs requests, and gives each pair with committed entries equal slices in turn. Standbys have a
 * lower priority. It never waits. Only the three queues are shared with the event loop.
 */
final class Matcher {
    record Request(MatchedPair pair, Consumer<MatchedPair> action) {}

    /** With the default slice, the matcher can run about 5 ms ahead of the event loop. */
    private static final int MAX_PENDING_SLICE_COUNT = 128;

    /** Short turns need more results, or thousands of pairs with one entry each would wait for dozens of rounds. */
    private static final int RESULT_COUNT = 8 * MAX_PENDING_SLICE_COUNT;

    /** While other pairs have work, standbys together get one of this many turns. See journal/standby-replay.md. */
    private static final int BACKGROUND_TURN_INTERVAL = 16;

    private static final int REQUEST_CAPACITY = 1024;
    private static final int MAX_CHUNK_SHIFT = 7;
    private static final int MAX_RESULT_CHUNK_SHIFT = 5;
    private static final int RESERVED_OUTCOME_COUNT = MAX_PENDING_SLICE_COUNT * (3 << MAX_CHUNK_SHIFT);

    final Queue<Request> requests = new OneToOneConcurrentArrayQueue<>(REQUEST_CAPACITY);
    final Queue<TurnResult> results = new OneToOneConcurrentArrayQueue<>(RESULT_COUNT);
    final Queue<TurnResult> consumedResults = new OneToOneConcurrentArrayQueue<>(RESULT_COUNT);
    final RecordQueue.ChunkPool resultPool;

    /** A stack, so that a lightly loaded partition reuses memory that is still cached. */
    private final ArrayDeque<TurnResult> freeResults = new ArrayDeque<>();

    /**
     * Receives a turn's outcomes, which are then copied to its result at once. The event loop's core has read a result's
     * memory, so single stores to it would each wait for that core, and delay the stores to the book behind them.
     */
    private final RecordQueue scratchOutcomes;

    private final ArrayDeque<MatchedPair> foregroundPairs = new ArrayDeque<>();
    private final ArrayDeque<MatchedPair> backgroundPairs = new ArrayDeque<>();
    private final int sliceWorkUnits;
    private final int roundWorkUnits;
    private final PageAllocator allocator;
    private final long maxPageBytes;

    /** The work units do not bound the outcomes, because an entry that ends within its slice counts as one unit. */
    private final long maxPendingOutcomeCount;

    /** The work of the results that are not free. */
    private long pendingWorkUnits;

    private long turnCount;

    Matcher(PartitionSettings settings, MemoryBudget budget, PageAllocator allocator) {
        this.allocator = allocator;
        maxPageBytes = budget.pageBytes();
        maxPendingOutcomeCount = budget.computeMaxPendingOutcomeCount();
        sliceWorkUnits = settings.sliceWorkUnits();
        roundWorkUnits = settings.roundWorkUnits();
        int chunkShift = Math.min(settings.queueChunkShift(), MAX_CHUNK_SHIFT);
        scratchOutcomes = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, chunkShift), 0);
        resultPool = new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, Math.min(chunkShift, MAX_RESULT_CHUNK_SHIFT));
        if (settings.reserveMebibytes() > 0) {
            resultPool.addMemory(
                    resultPool.allocateMemory((int) Math.min(RESERVED_OUTCOME_COUNT, maxPendingOutcomeCount)));
        }
        for (int index = 0; index < RESULT_COUNT; index++) {
            freeResults.push(new TurnResult(resultPool));
        }
    }

    boolean hasScheduledPairs() {
        return !foregroundPairs.isEmpty() || !backgroundPairs.isEmpty();
    }

    /** Does about roundWorkUnits of work. Returns false if no work, or no free result, is left. */
    boolean runStep() {
        for (TurnResult result = consumedResults.poll(); result != null; result = consumedResults.poll()) {
            result.outcomes.reset(0);
            result.handlers.clear();
            pendingWorkUnits -= result.workUnitCount;
            result.workUnitCount = 0;
            result.elapsedNanos = 0;
            freeResults.push(result);
        }
        for (Request request = requests.poll(); request != null; request = requests.poll()) {
            request.action().accept(request.pair());
            schedulePair(request.pair());
        }
        int remainingUnits = roundWorkUnits;
        while (remainingUnits > 0 && hasScheduledPairs() && canAddResult()) {
            MatchedPair pair = removeNextPair();
            TurnResult result = freeResults.pop();
            pair.runTurn(sliceWorkUnits, scratchOutcomes, result);
            remainingUnits -= result.workUnitCount;
            pendingWorkUnits += result.workUnitCount;
            results.add(result);
            schedulePair(pair);
        }
        boolean hasFreeResult = canAddResult() || !consumedResults.isEmpty();
        return hasFreeResult && (hasScheduledPairs() || !requests.isEmpty());
    }

    /** Above maxPageBytes, the event loop gets to drop a copy after each turn. Hundreds of replays could otherwise grow first. */
    private boolean canAddResult() {
        if (allocator.getUsedBytes() > maxPageBytes) {
            return freeResults.size() == RESULT_COUNT;
        }
        return !freeResults.isEmpty()
                && pendingWorkUnits < (long) MAX_PENDING_SLICE_COUNT * sliceWorkUnits
                && resultPool.getUsedRecordCount() < maxPendingOutcomeCount;
    }

    private MatchedPair removeNextPair() {
        boolean backgroundDue = ++turnCount % BACKGROUND_TURN_INTERVAL == 0 && !backgroundPairs.isEmpty();
        MatchedPair pair =
                (backgroundDue || foregroundPairs.isEmpty() ? backgroundPairs : foregroundPairs).removeFirst();
        pair.runQueue = null;
        return pair;
    }

    private void schedulePair(MatchedPair pair) {
        ArrayDeque<MatchedPair> runQueue = pair.background ? backgroundPairs : foregroundPairs;
        if (pair.runQueue != runQueue && pair.needsTurn()) {
            if (pair.runQueue != null) {
                pair.runQueue.remove(pair);
            }
            pair.runQueue = runQueue;
            runQueue.addLast(pair);
        }
    }
}
