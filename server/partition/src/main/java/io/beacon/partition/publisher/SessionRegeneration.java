package io.beacon.partition.publisher;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.PairDefinition;
import io.beacon.partition.context.PartitionContext;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.JournalReplayer;
import io.beacon.runtime.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes the chains of resuming sessions that no feed serves. A partition runs one such replay at a time, on a worker, and only
 * if the second copy of the book fits. A gateway repeats its request until it is served, so any read may be dropped.
 */
public final class SessionRegeneration {
    public interface OwnedPairs {
        /** Returns the epoch in which this partition publishes the pair, or 0. */
        long findActiveEpoch(int pairId);

        /** Requires an active epoch. */
        boolean hasMemoryForCopy(int pairId);
    }

    /** Exceeds the interval at which a gateway with default settings repeats a request. */
    private static final long TIMEOUT_TICK_COUNT = TimeUnit.SECONDS.toNanos(5) / PartitionContext.TICK_NANOS;

    private static final int MAX_READ_COUNT = 16_384;
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    /** One replay also serves the reads whose targets follow that of its first read by up to this many outcomes. */
    private static final long READ_AHEAD_OUTCOME_COUNT = 1 << 18;

    private final PartitionContext context;
    private final PublisherResources resources;
    private final OwnedPairs pairs;

    /** In the order of their turns. */
    private final LinkedHashMap<SessionRead.Key, SessionRead> reads = new LinkedHashMap<>();

    /** The reads that the current replay serves. */
    private final Int2ObjectHashMap<List<SessionRead>> activeReadsBySessionId = new Int2ObjectHashMap<>();

    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final OutcomeCodec.Encoder payload = new OutcomeCodec.Encoder();
    private final OutcomeBatchEncoder batchEncoder = new OutcomeBatchEncoder();
    private @Nullable CheckpointReplay replay;
    private @Nullable JournalReplayer replayer;
    private int pairId;
    private long epoch;
    private long maxTargetSequence;
    private long progressCount;
    private long lastSizeBytes;
    private int stalledTickCount;

    public SessionRegeneration(PartitionContext context, PublisherResources resources, OwnedPairs pairs) {
        this.context = context;
        this.resources = resources;
        this.pairs = pairs;
    }

    /** A repeated request gets an empty batch if the replays have advanced, which keeps its login from timing out. */
    public void addRequest(Connection connection, ReadSessionOutcomesDecoder request) {
        SessionRead.Key key = new SessionRead.Key(connection, request.requestId());
        SessionRead read = reads.get(key);
        long activeEpoch = pairs.findActiveEpoch(request.pairId());
        if (activeEpoch == 0 || (read == null && reads.size() >= MAX_READ_COUNT)) {
            return;
        }
        if (read == null) {
            read = new SessionRead(key, request);
            reads.put(key, read);
        } else if (read.reportedProgressCount < progressCount) {
            sendBatch(read, activeEpoch, read.sentCursor, 0);
        }
        read.reportedProgressCount = progressCount;
        read.idleTickCount = 0;
    }

    /** Returns true if work remains that needs no further event. */
    public boolean advanceReplay() {
        if (replay == null) {
            return !reads.isEmpty() && !tryStartReplay();
        }
        if (replay.getFailure() != null || pairs.findActiveEpoch(pairId) != epoch) {
            closeReplay();
        } else if (replayer != null) {
            replayer.emitOutcomes(this::selectOutcomes);
            if (activeReadsBySessionId.isEmpty()) {
                closeReplay();
            } else {
                replayer.submitEntries(Long.MAX_VALUE, JournalReplayer.MAX_WORK_BUDGET);
            }
        }
        return replay == null;
    }

    public void onTick() {
        reads.values().removeIf(read -> ++read.idleTickCount > TIMEOUT_TICK_COUNT);
        if (replay == null) {
            return;
        }
        if (replayer == null && resources.getRegenerationBytes() > lastSizeBytes) {
            lastSizeBytes = resources.getRegenerationBytes();
            recordProgress();
        }
        if (reads.isEmpty() || ++stalledTickCount > TIMEOUT_TICK_COUNT) {
            closeReplay();
        }
    }

    /** Frees the copy of the book. The reads keep their positions. */
    public void closeReplay() {
        if (replay != null) {
            replay.close();
        }
        replay = null;
        replayer = null;
        activeReadsBySessionId.clear();
    }

    private boolean tryStartReplay() {
        SessionRead read = reads.values().iterator().next();
        reads.remove(read.key);
        pairId = read.pairId;
        epoch = pairs.findActiveEpoch(pairId);
        PairDefinition pair = context.getCatalog().findPair(pairId);
        if (epoch == 0 || pair == null || !pairs.hasMemoryForCopy(pairId)) {
            return false;
        }
        reads.put(read.key, read);
        maxTargetSequence = read.getTargetSequence() + READ_AHEAD_OUTCOME_COUNT;
        stalledTickCount = 0;
        replay = resources.getReplays().startWorkerReplay(pair, read.getTargetSequence() - 1, this::activateReads);
        lastSizeBytes = resources.getRegenerationBytes();
        return true;
    }

    private void activateReads(JournalReplayer loaded) {
        replayer = loaded;
        for (SessionRead read : reads.values()) {
            if (read.pairId == pairId
                    && read.getTargetSequence() > loaded.getOutcomeSequence()
                    && read.getTargetSequence() <= maxTargetSequence) {
                activeReadsBySessionId
                        .computeIfAbsent(read.sessionId, unused -> new ArrayList<>())
                        .add(read);
            }
        }
    }

    private void selectOutcomes(
            int partitionId, long outcomeEpoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
        recordProgress();
        for (int index = 0; index < outcomeCount; index++) {
            outcome.wrap(buffer, offset + index * OUTCOME_LENGTH);
            List<SessionRead> sessionReads = activeReadsBySessionId.get(outcome.sessionId());
            if (sessionReads != null
                    && (outcome.outcomeType() != OutcomeType.CONTROL || Continuations.isContinuationOutcome(outcome))
                    && outcome.outcomeType() != OutcomeType.SESSION_SUPERSEDED) {
                sessionReads.removeIf(read -> !offerOutcome(read));
                if (sessionReads.isEmpty()) {
                    activeReadsBySessionId.remove(outcome.sessionId());
                }
            }
        }
    }

    /** Returns whether the current replay can serve read further. */
    private boolean offerOutcome(SessionRead read) {
        if (outcome.sequence() <= read.getCursor()) {
            return true;
        }
        if (read.key.connection().getQueuedBytes() > MAX_QUEUED_BYTES) {
            reads.remove(read.key, read);
            return false;
        }
        if (!read.tryAdvance(outcome)) {
            return false;
        }
        boolean selected = read.selectOutcome(outcome);
        long skippedSequence = selected ? Continuations.getPreviousChainSequence(outcome) : outcome.sequence();
        if ((selected || read.isFinished()) && skippedSequence > read.sentCursor) {
            sendBatch(read, epoch, skippedSequence, 0);
        }
        if (selected) {
            sendBatch(read, epoch, outcome.sequence(), 1);
        }
        if (read.isFinished()) {
            reads.remove(read.key, read);
            return false;
        }
        return read.getTargetSequence() <= maxTargetSequence;
    }

    /** outcomeCount is 1 to send the current outcome, or 0. */
    private void sendBatch(SessionRead read, long activeEpoch, long cursor, int outcomeCount) {
        payload.reset();
        if (outcomeCount > 0) {
            payload.appendOutcomes(outcome.buffer(), outcome.offset(), outcomeCount);
        }
        context.beginMessage(batchEncoder)
                .pairId(read.pairId)
                .subscriptionId(read.key.requestId())
                .partitionId(context.getPartitionId())
                .epoch(activeEpoch)
                .previousCursor(read.sentCursor)
                .cursor(cursor)
                .entrySequence(0)
                .entryTimestampNanos(0)
                .entryIncomplete((byte) 0);
        context.sendMessage(read.key.connection(), payload.getBuffer(), 0, payload.getLength());
        read.sentCursor = cursor;
        read.idleTickCount = 0;
    }

    private void recordProgress() {
        progressCount++;
        stalledTickCount = 0;
    }
}
