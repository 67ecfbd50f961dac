package io.beacon.history;

import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.MutableLong;

/** For one pair, the highest outcome sequence that was received from each emitter. Not thread safe. */
final class Emissions {
    /** The epoch and partition that a frame names. */
    record Emitter(long epoch, int partitionId) {}

    private final Map<Emitter, MutableLong> highestSequences = new LinkedHashMap<>();
    private Emitter lastEmitter = new Emitter(0, 0);
    private MutableLong lastHighestSequence = new MutableLong();

    void addDelivery(long epoch, int partitionId, long sequence) {
        if (epoch != lastEmitter.epoch() || partitionId != lastEmitter.partitionId() || highestSequences.isEmpty()) {
            lastEmitter = new Emitter(epoch, partitionId);
            lastHighestSequence = highestSequences.computeIfAbsent(lastEmitter, emitter -> new MutableLong());
        }
        lastHighestSequence.value = Math.max(lastHighestSequence.value, sequence);
    }

    void addAll(Emissions other) {
        other.highestSequences.forEach(
                (emitter, sequence) -> addDelivery(emitter.epoch(), emitter.partitionId(), sequence.value));
    }

    Map<Emitter, MutableLong> getHighestSequences() {
        return highestSequences;
    }
}
