package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.OutcomeSink;
import io.beacon.replay.ReplayResources;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replay of the {@link ChainRegenerator}. It keeps only the outcomes of the sessions that wait for it. */
final class ChainReplay implements OutcomeSink {
    private static final Logger LOG = LoggerFactory.getLogger(ChainReplay.class);

    /** Frees the slot while the pair's journal group is unavailable. */
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The union of one session's ranges, and its last outcomes up to sequence, followed by later ones that fit. */
    private static final class Selection {
        private final ArrayDeque<Block> outcomes = new ArrayDeque<>();
        private long cursor = Long.MAX_VALUE;
        private long sequence;
    }

    final int pairId;
    final Set<ChainRegenerator.Request> requests = new LinkedHashSet<>();
    private final Environment environment;
    private final CheckpointReplay replay;
    private final BlockAppender appender;
    private final long targetSequence;
    private final int readAheadCount;
    private final int maxOutcomeCount;
    private final Int2ObjectHashMap<Selection> selectionsBySessionId = new Int2ObjectHashMap<>();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private @Nullable JournalReplayer replayer;
    private long lastSequence;

    /** Once a chain has exceeded its share of maxOutcomeCount, all outcomes up to this one go to the store. */
    private long lastStoredSequence;

    private long progressSequence;
    private long progressNanos;

    /** Takes the requests that it can serve from pendingRequests, once the checkpoint before first is loaded. */
    ChainReplay(
            Environment environment,
            ReplayResources resources,
            OutcomeStore store,
            ChainRegenerator.Request first,
            int readAheadCount,
            int maxOutcomeCount,
            Set<ChainRegenerator.Request> pendingRequests) {
        this.environment = environment;
        this.readAheadCount = readAheadCount;
        this.maxOutcomeCount = maxOutcomeCount;
        pairId = first.pair().pairId();
        targetSequence = first.range().sequence();
        appender = new BlockAppender(store, pairId);
        replay = resources.startWorkerReplay(first.pair(), targetSequence - 1, loaded -> {
            replayer = loaded;
            progressNanos = environment.getMonotonicNanos();
            pendingRequests.removeIf(request -> tryAddRequest(request, loaded.getOutcomeSequence()));
            LOG.info(
                    "regenerating session outcomes: pairId={}, checkpointOutcomeSequence={}, lastSequence={}, sessionCount={}",
                    pairId,
                    loaded.getOutcomeSequence(),
                    lastSequence,
                    selectionsBySessionId.size());
        });
    }

    /** Returns whether the checkpoint is still loading, and is likely to be the one for request too. */
    boolean mayServe(ChainRegenerator.Request request) {
        return replayer == null
                && request.pair().pairId() == pairId
                && Math.abs(request.range().sequence() - targetSequence) <= readAheadCount;
    }

    /** Returns false once the replay has finished or failed. */
    boolean advanceReplay() {
        if (replayer == null || replay.getFailure() != null) {
            return replay.getFailure() == null;
        }
        replayer.emitOutcomes(this);
        if (replayer.getOutcomeSequence() >= lastSequence) {
            return false;
        }
        replayer.submitEntries(Long.MAX_VALUE, JournalReplayer.MAX_WORK_BUDGET);
        long nowNanos = environment.getMonotonicNanos();
        if (replayer.getOutcomeSequence() > progressSequence) {
            progressSequence = replayer.getOutcomeSequence();
            progressNanos = nowNanos;
        }
        return nowNanos - progressNanos < PROGRESS_TIMEOUT_NANOS;
    }

    /** Returns the selected outcomes. */
    List<Block> close() {
        appender.flushBlock();
        replay.close();
        return selectionsBySessionId.values().stream()
                .flatMap(selection -> selection.outcomes.stream())
                .toList();
    }

    @Override
    public void onOutcomes(
            int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
        int count = (int) Math.min(outcomeCount, lastSequence + 1 - firstSequence);
        for (int index = 0; index < count; index++) {
            outcome.wrap(buffer, offset + index * OUTCOME_LENGTH);
            Selection selection = selectionsBySessionId.get(outcome.sessionId());
            if (selection != null && firstSequence + index > selection.cursor) {
                selectOutcome(selection, partitionId, epoch, firstSequence + index);
            }
        }
        if (firstSequence <= lastStoredSequence) {
            int storedCount = (int) Math.min(outcomeCount, lastStoredSequence + 1 - firstSequence);
            appender.appendOutcomes(partitionId, epoch, firstSequence, buffer, offset, storedCount);
        }
    }

    private boolean tryAddRequest(ChainRegenerator.Request request, long checkpointSequence) {
        ChainRegenerator.Range range = request.range();
        long maxSequence = targetSequence + readAheadCount;
        if (request.pair().pairId() != pairId
                || range.sequence() <= checkpointSequence
                || range.sequence() > maxSequence
                || selectionsBySessionId.size() >= maxOutcomeCount) {
            return false;
        }
        Selection selection = selectionsBySessionId.computeIfAbsent(range.sessionId(), sessionId -> new Selection());
        selection.cursor = Math.min(selection.cursor, range.cursor());
        selection.sequence = Math.max(selection.sequence, range.sequence());
        lastSequence = Math.max(lastSequence, Math.min(range.lastSequence(), maxSequence));
        return requests.add(request);
    }

    private void selectOutcome(Selection selection, int partitionId, long epoch, long sequence) {
        if (selection.outcomes.size() >= maxOutcomeCount / selectionsBySessionId.size()) {
            if (sequence > selection.sequence) {
                return;
            }
            selection.outcomes.removeFirst();
            lastStoredSequence = Math.max(lastStoredSequence, selection.sequence);
        }
        selection.outcomes.add(Block.copyOutcome(partitionId, epoch, sequence, outcome.buffer(), outcome.offset()));
    }
}
