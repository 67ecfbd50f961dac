package io.beacon.partition.publisher;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Encodes one large batch for a feed at a time, on a worker. The worker reads the event loop's chunks in place, so the
 * caller must discard the frames if their outcomes have left the queue meanwhile.
 */
final class FeedEncoder {
    record Frame(DirectBuffer chunk, int offset, int outcomeCount, OutcomeCodec.Encoder payload) {}

    private final Worker worker;
    private final List<OutcomeCodec.Encoder> payloads = new ArrayList<>();
    private final List<Frame> frames = new ArrayList<>();

    FeedEncoder(Environment environment) {
        worker = environment.createWorker("feed-encoder");
    }

    boolean isIdle() {
        return frames.isEmpty();
    }

    /** Requires {@link #isIdle}. The frames are valid until onEncoded returns. */
    void encodeOutcomes(RecordQueue outcomes, long firstSequence, long lastSequence, Consumer<List<Frame>> onEncoded) {
        for (long sequence = firstSequence; sequence <= lastSequence; ) {
            if (frames.size() == payloads.size()) {
                payloads.add(new OutcomeCodec.Encoder());
            }
            int count = outcomes.getContiguousCount(sequence, lastSequence);
            frames.add(new Frame(
                    outcomes.getBuffer(sequence), outcomes.getOffset(sequence), count, payloads.get(frames.size())));
            sequence += count;
        }
        worker.submit(this::encodeFrames, failure -> {
            onEncoded.accept(frames);
            frames.clear();
        });
    }

    private void encodeFrames() {
        for (Frame frame : frames) {
            frame.payload().reset();
            frame.payload().appendOutcomes(frame.chunk(), frame.offset(), frame.outcomeCount());
        }
    }
}
