package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.JournalClient;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a pair from the first entry of its journal, without any snapshot, and compares every outcome byte for byte
 * with the one that a feed publishes. It ends at the last entry that was committed when it started. Used on the
 * environment's thread.
 */
public final class ReplayCheck {
    /** Replay runs at most this far ahead of the feed's outcomes. */
    private static final int MAX_UNCOMPARED_COUNT = 64 << 10;
    /** One replica's commit position can lag behind acks, so the end is read this long after its first answer. */
    private static final long END_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** A state of this size grows by RESERVED_BYTES at a time, because only large allocations get huge pages. */
    private static final long LARGE_STATE_BYTES = 1 << 20;

    private static final long RESERVED_BYTES = 32 << 20;

    private final Environment environment;
    private final PairDefinition pair;
    private final Consumer<ReplayResult> onResult;
    private final int timeoutSeconds;
    private final PageAllocator allocator;
    private final JournalReplayer replayer;
    private final RecordQueue replayed;
    private final PublishedOutcomes published;
    private final List<Environment.Cancellable> callbacks = new ArrayList<>();
    private final long startNanos;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final byte[] replayedBytes = new byte[OUTCOME_LENGTH];
    private final byte[] publishedBytes = new byte[OUTCOME_LENGTH];
    private long lastEntrySequence = Long.MAX_VALUE;
    private boolean endScheduled;
    private long tradeCount;
    private long epochCount;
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
        JournalReplayer.Pools pools = new JournalReplayer.Pools();
        replayed = new RecordQueue(pools.outcomes, 1);
        allocator = new PageAllocator(environment.getRandom().nextLong());
        replayer = new JournalReplayer(
                new JournalClient(environment, catalog, pair.journalGroup()),
                pair.pairId(),
                new PairState(pair.pairId(), allocator),
                pools,
                (partitionId, epoch, firstSequence, buffer, offset, count) ->
                        replayed.appendRecords(buffer, offset, count));
        published = new PublishedOutcomes(environment, catalog, pair.pairId(), apiKey, pools.outcomes);
    }

    public void start() {
        published.start();
        callbacks.add(environment.addPoller(this::poll));
        callbacks.add(environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), this::checkProgress));
    }

    private boolean poll() {
        if (!endScheduled && replayer.getKnownCommittedSequence() >= 0) {
            endScheduled = true;
            environment.schedule(END_DELAY_NANOS, () -> lastEntrySequence = replayer.getKnownCommittedSequence());
        }
        if (allocator.getUsedBytes() >= LARGE_STATE_BYTES && allocator.getFreeBytes() < LARGE_STATE_BYTES) {
            allocator.reserveBytes(RESERVED_BYTES);
        }
        boolean progressed =
                replayed.getRecordCount() < MAX_UNCOMPARED_COUNT && replayer.replaySlice(lastEntrySequence);
        long startSequence = replayed.getFirstSequence();
        String failure = published.getFailure() != null ? published.getFailure() : compareOutcomes();
        progressed |= replayed.getFirstSequence() > startSequence;
        if (failure != null
                || (replayer.getState().getAppliedSequence() >= lastEntrySequence && replayed.getRecordCount() == 0)) {
            finishCheck(failure);
            return false;
        }
        published.updateSubscription(replayed.getNextSequence() - 1);
        if (progressed) {
            stalledSeconds = 0;
        }
        return progressed;
    }

    /** Compares and removes the outcomes that both sides have. Returns the first difference, or null. */
    private @Nullable String compareOutcomes() {
        RecordQueue queue = published.getQueue();
        long endSequence = Math.min(replayed.getNextSequence(), queue.getNextSequence());
        for (long sequence = replayed.getFirstSequence(); sequence < endSequence; sequence++) {
            DirectBuffer buffer = replayed.getBuffer(sequence);
            outcome.wrap(buffer, replayed.getOffset(sequence));
            buffer.getBytes(replayed.getOffset(sequence), replayedBytes);
            queue.getBuffer(sequence).getBytes(queue.getOffset(sequence), publishedBytes);
            int byteIndex = Arrays.mismatch(replayedBytes, publishedBytes);
            if (byteIndex >= 0) {
                String difference = "outcome differs: pairId=" + pair.pairId() + ", sequence=" + sequence
                        + ", byteIndex=" + byteIndex + "\n  replayed:  " + outcome + "\n  published: "
                        + new OutcomeDecoder().wrap(queue.getBuffer(sequence), queue.getOffset(sequence));
                replayed.removeBefore(sequence);
                return difference;
            }
            countOutcome();
        }
        replayed.removeBefore(endSequence);
        queue.removeBefore(endSequence);
        return null;
    }

    private void countOutcome() {
        if (outcome.outcomeType() == OutcomeType.FILL && outcome.placement() == Placement.RESTING) {
            tradeCount++;
        } else if (outcome.entryTypeRaw() == EntryType.EPOCH_START.value()) {
            epochCount++;
        }
    }

    private void checkProgress() {
        if (++stalledSeconds > timeoutSeconds) {
            String source = replayed.getRecordCount() > 0
                    ? "no feed delivered outcome sequence=" + replayed.getFirstSequence()
                    : "no journal replica delivered entry sequence="
                            + (replayer.getState().getAppliedSequence() + 1);
            finishCheck(source + " within timeoutSeconds=" + timeoutSeconds + ": pairId=" + pair.pairId());
        }
    }

    private void finishCheck(@Nullable String failure) {
        PairState state = replayer.getState();
        ReplayResult result = new ReplayResult(
                state.getAppliedSequence(),
                replayed.getFirstSequence() - 1,
                tradeCount,
                epochCount,
                state.getRestingOrderCount(),
                state.getStateHash(),
                environment.getMonotonicNanos() - startNanos,
                failure);
        callbacks.forEach(Environment.Cancellable::cancel);
        published.close();
        replayer.close();
        onResult.accept(result);
    }
}
