package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.ReplayBuffers;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a pair from the first entry of its journal, without any snapshot, and compares every outcome byte for byte
 * with the one that a feed publishes. It includes every entry that was committed when it started. Used on the
 * environment's thread.
 */
public final class ReplayCheck {
    /** A state of this size keeps RESERVED_BYTES free, in large slabs, because only large allocations get huge pages. */
    private static final long LARGE_STATE_BYTES = 1 << 20;

    private static final long RESERVED_BYTES = 32 << 20;

    private final Environment environment;
    private final PairDefinition pair;
    private final Consumer<ReplayResult> onResult;
    private final int timeoutSeconds;
    private final PageAllocator allocator;
    private final Worker memoryWorker;
    private final JournalReplayer replay;
    private final PublishedOutcomes published;
    private final List<Environment.Cancellable> callbacks = new ArrayList<>();
    private final long startNanos;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private long comparedCount;
    private @Nullable String failure;
    private long lastEntrySequence = Long.MAX_VALUE;
    private boolean reserving;
    private long tradeCount;
    private long epochCount;
    private long checkedEntrySequence;
    private int stalledSeconds;

    /**
     * @param apiKey a privileged key
     * @param timeoutSeconds time without progress after which the check fails
     */
    public ReplayCheck(
            Environment environment,
            Catalog catalog,
            PairDefinition pair,
            String apiKey,
            int timeoutSeconds,
            Consumer<ReplayResult> onResult) {
        this.environment = environment;
        this.pair = pair;
        this.timeoutSeconds = timeoutSeconds;
        this.onResult = onResult;
        startNanos = environment.getMonotonicNanos();
        allocator = new PageAllocator(environment.getRandom().nextLong(), environment.getHeapLimitBytes());
        memoryWorker = environment.createWorker("replay-memory");
        replay = new JournalReplayer(
                new JournalClient(environment, catalog, pair.journalGroup()),
                new PairState(pair.pairId(), allocator),
                new ReplayBuffers(Long.MAX_VALUE),
                environment.createWorker("replay-matcher"),
                entry -> failure =
                        "the journal has lost entry sequence=" + entry.sequence() + ": pairId=" + pair.pairId());
        published = new PublishedOutcomes(environment, catalog, pair.pairId(), apiKey);
    }

    public void start() {
        published.start();
        callbacks.add(environment.addPoller(this::poll));
        callbacks.add(environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), this::checkProgress));
    }

    private boolean poll() {
        if (lastEntrySequence == Long.MAX_VALUE
                && replay.computeStalenessNanos() <= environment.getMonotonicNanos() - startNanos) {
            lastEntrySequence = replay.getKnownCommittedSequence();
        }
        if (failure == null) {
            failure = published.getFailure();
        }
        RecordQueue replayed = replay.findOutcomes();
        while (failure == null && replayed != null && published.getQueue().getRecordCount() > 0) {
            compareOutcomes(replayed, published.getQueue());
            stalledSeconds = 0;
            replayed = replay.findOutcomes();
        }
        if (failure != null || (replay.getAppliedSequence() >= lastEntrySequence && replayed == null)) {
            if (replay.isIdle()) {
                finishCheck(replay.getState());
            }
        } else {
            replay.submitEntries(lastEntrySequence, JournalReplayer.MAX_WORK_BUDGET);
            reserveMemory();
            published.updateSubscription(replayed == null ? comparedCount : replayed.getNextSequence() - 1);
        }
        return false;
    }

    private void reserveMemory() {
        if (!reserving && allocator.getUsedBytes() >= LARGE_STATE_BYTES && allocator.getFreeBytes() < RESERVED_BYTES) {
            reserving = true;
            memoryWorker.submit(allocator::addLargeSlab, unused -> reserving = false);
        }
    }

    /** Compares and removes the first outcomes that are adjacent in both queues, up to the first difference. */
    private void compareOutcomes(RecordQueue replayed, RecordQueue queue) {
        long sequence = comparedCount + 1;
        int count = Math.min(
                replayed.getContiguousCount(sequence, replayed.getNextSequence() - 1),
                queue.getContiguousCount(sequence, queue.getNextSequence() - 1));
        int byteIndex = sliceOutcomes(replayed, count).mismatch(sliceOutcomes(queue, count));
        int equalCount = byteIndex < 0 ? count : byteIndex / OUTCOME_LENGTH;
        DirectBuffer buffer = replayed.getBuffer(sequence);
        for (int index = 0; index < equalCount; index++) {
            countOutcome(buffer, replayed.getOffset(sequence + index));
        }
        comparedCount += equalCount;
        replayed.removeBefore(comparedCount + 1);
        queue.removeBefore(comparedCount + 1);
        if (byteIndex >= 0) {
            failure = "outcome differs: pairId=" + pair.pairId() + ", sequence=" + (comparedCount + 1) + ", byteIndex="
                    + byteIndex % OUTCOME_LENGTH + "\n  replayed:  " + formatFirstOutcome(replayed) + "\n  published: "
                    + formatFirstOutcome(queue);
        }
    }

    private static ByteBuffer sliceOutcomes(RecordQueue queue, int outcomeCount) {
        long sequence = queue.getFirstSequence();
        DirectBuffer chunk = queue.getBuffer(sequence);
        return chunk.byteBuffer()
                .slice(chunk.wrapAdjustment() + queue.getOffset(sequence), outcomeCount * OUTCOME_LENGTH);
    }

    private String formatFirstOutcome(RecordQueue queue) {
        long sequence = queue.getFirstSequence();
        return outcome.wrap(queue.getBuffer(sequence), queue.getOffset(sequence))
                .toString();
    }

    private void countOutcome(DirectBuffer buffer, int offset) {
        outcome.wrap(buffer, offset);
        if (outcome.outcomeType() == OutcomeType.FILL && outcome.placement() == Placement.RESTING) {
            tradeCount++;
        } else if (outcome.entryTypeRaw() == EntryType.EPOCH_START.value()) {
            epochCount++;
        }
    }

    private void checkProgress() {
        if (replay.getAppliedSequence() > checkedEntrySequence) {
            checkedEntrySequence = replay.getAppliedSequence();
            stalledSeconds = 0;
        }
        if (++stalledSeconds > timeoutSeconds && failure == null) {
            String source = replay.findOutcomes() != null
                    ? "no feed delivered outcome sequence=" + (comparedCount + 1)
                    : "no journal replica delivered entry sequence=" + (replay.getAppliedSequence() + 1)
                            + ", and no quorum confirmed that the log ends before it,";
            failure = source + " within timeoutSeconds=" + timeoutSeconds + ": pairId=" + pair.pairId();
        }
    }

    private void finishCheck(PairState state) {
        ReplayResult result = new ReplayResult(
                state.getAppliedSequence(),
                comparedCount,
                tradeCount,
                epochCount,
                state.getRestingOrderCount(),
                state.getStateHash(),
                environment.getMonotonicNanos() - startNanos,
                failure);
        callbacks.forEach(Environment.Cancellable::cancel);
        published.close();
        replay.close();
        onResult.accept(result);
    }
}
