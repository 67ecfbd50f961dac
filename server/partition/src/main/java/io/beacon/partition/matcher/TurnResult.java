package io.beacon.partition.matcher;

import io.beacon.protocol.RecordQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The result of one turn of one pair. It passes from the matcher to the event loop, and back for reuse. */
final class TurnResult {
    /** The event loop only reads it, because its pool belongs to the matcher. */
    final RecordQueue outcomes;

    /** Run on the event loop, in order. */
    final List<Consumer<TurnResult>> handlers = new ArrayList<>();

    PairProgress progress = new PairProgress();
    int workUnitCount;
    long elapsedNanos;

    TurnResult(RecordQueue.ChunkPool outcomePool) {
        outcomes = new RecordQueue(outcomePool, 0);
    }
}
