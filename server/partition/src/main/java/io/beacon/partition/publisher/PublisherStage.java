package io.beacon.partition.publisher;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of one large batch of outcomes at a time on a thread of its own, while the event loop reads, sequences
 * and writes. The stage's thread owns the batch while it runs. It reads the event loop's chunks in place, so the frames are
 * valid only if the batch is still in its queue afterwards. See journal/partition-stages.md.
 */
final class PublisherStage {
    static final class Frame {
        final int gatewayId;
        final OutcomeCodec.Encoder payload;
        int outcomeCount;
        long lastSequence;

        private Frame(int gatewayId, OutcomeCodec.Encoder payload) {
            this.gatewayId = gatewayId;
            this.payload = payload;
        }
    }

    /** Outcomes that are adjacent in chunk, from offset on. */
    private record Range(DirectBuffer chunk, int offset, long firstSequence, long lastSequence) {}

    /** Two wake-ups can take longer than encoding less. The rounds of a saturated event loop grow beyond it. */
    private static final long MIN_BATCH_FRAME_COUNT = 4;
    /** The largest batch needs under half of this time. */
    private static final long BATCH_TIMEOUT_NANOS = 3_000_000;

    private final Environment environment;
    private final Stage stage;
    private final int maxFrameOutcomeCount;
    private final EncoderPool encoders = new EncoderPool();
    private final ArrayDeque<Range> ranges = new ArrayDeque<>();
    private final List<Frame> frames = new ArrayList<>();
    private final Int2ObjectHashMap<Frame> lastFramesByGatewayId = new Int2ObjectHashMap<>();

    // The current batch is (previousSequence, lastSequence] of this queue.
    private @Nullable RecordQueue queue;
    private long previousSequence;
    private long lastSequence;
    private long startNanos;

    PublisherStage(Environment environment, int maxFrameOutcomeCount) {
        this.environment = environment;
        this.maxFrameOutcomeCount = maxFrameOutcomeCount;
        stage = environment.createStage("publisher", this::encodeNextRange);
    }

    /** Returns false if the stage is running, or if the batch is too small to pay for a wake-up. Discards the previous batch. */
    boolean tryStartBatch(RecordQueue outcomes, long cursor, long endSequence) {
        if (stage.isRunning() || endSequence - cursor < MIN_BATCH_FRAME_COUNT * maxFrameOutcomeCount) {
            return false;
        }
        frames.forEach(frame -> encoders.releaseEncoder(frame.gatewayId, frame.payload));
        frames.clear();
        lastFramesByGatewayId.clear();
        queue = outcomes;
        previousSequence = cursor;
        for (lastSequence = cursor; lastSequence < endSequence; ) {
            long sequence = lastSequence + 1;
            lastSequence += outcomes.getContiguousCount(sequence, endSequence);
            ranges.add(new Range(outcomes.getBuffer(sequence), outcomes.getOffset(sequence), sequence, lastSequence));
        }
        startNanos = environment.getMonotonicNanos();
        stage.start();
        return true;
    }

    /** Returns whether the running or finished batch follows cursor in outcomes. */
    boolean hasBatch(RecordQueue outcomes, long cursor) {
        return queue == outcomes && previousSequence == cursor;
    }

    boolean isRunning() {
        return stage.isRunning();
    }

    /** Returns whether the event loop should encode the running batch itself, because the stage's thread gets too little CPU time. */
    boolean hasTimedOut() {
        return environment.getMonotonicNanos() - startNanos > BATCH_TIMEOUT_NANOS;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the frames of the finished batch. Those of one subscriber are in order. */
    List<Frame> getFrames() {
        return frames;
    }

    private boolean encodeNextRange() {
        Range range = ranges.remove();
        GatewayRuns.forEachRun(
                range.chunk(),
                range.offset(),
                range.firstSequence(),
                range.lastSequence(),
                (gatewayId, runStart, runEnd) -> appendOutcomes(range, gatewayId, runStart, runEnd));
        appendOutcomes(range, Records.NO_GATEWAY_ID, range.firstSequence(), range.lastSequence());
        return !ranges.isEmpty();
    }

    private void appendOutcomes(Range range, int gatewayId, long runStart, long runEnd) {
        for (long sequence = runStart; sequence <= runEnd; ) {
            Frame frame = lastFramesByGatewayId.get(gatewayId);
            if (frame == null || frame.outcomeCount == maxFrameOutcomeCount) {
                frame = new Frame(gatewayId, encoders.acquireEncoder(gatewayId));
                frames.add(frame);
                lastFramesByGatewayId.put(gatewayId, frame);
            }
            int count = (int) Math.min(runEnd - sequence + 1, maxFrameOutcomeCount - frame.outcomeCount);
            int offset = range.offset() + (int) (sequence - range.firstSequence()) * Records.OUTCOME_LENGTH;
            frame.payload.appendOutcomes(range.chunk(), offset, count);
            frame.outcomeCount += count;
            sequence += count;
            frame.lastSequence = sequence - 1;
        }
    }
}
