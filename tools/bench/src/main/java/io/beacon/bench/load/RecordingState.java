package io.beacon.bench.load;

import java.util.HashMap;
import java.util.Map;

/**
 * How far the recordings of some threads or processes reach. Both maps are by pairId.
 *
 * @param required the highest sequence of a recorded report, and the highest epoch that any recorded frame names
 * @param recorded the last sequence of the recorded stream, and the highest epoch that it starts or grants
 */
public record RecordingState(Map<Integer, Position> required, Map<Integer, Position> recorded) {
    public static final RecordingState EMPTY = new RecordingState(Map.of(), Map.of());

    public record Position(long sequence, long epoch) {
        static final Position START = new Position(0, 0);

        Position mergeWith(Position other) {
            return new Position(Math.max(sequence, other.sequence), Math.max(epoch, other.epoch));
        }
    }

    public RecordingState mergeWith(RecordingState other) {
        return new RecordingState(mergePositions(required, other.required), mergePositions(recorded, other.recorded));
    }

    /** Returns a state whose streams include every report of the required pairs. */
    public RecordingState withUnlimitedStreams() {
        Map<Integer, Position> unlimited = new HashMap<>(required);
        unlimited.replaceAll((pairId, position) -> new Position(Long.MAX_VALUE, Long.MAX_VALUE));
        return new RecordingState(required, unlimited);
    }

    public boolean areStreamsComplete() {
        return mergePositions(required, recorded).equals(recorded);
    }

    private static Map<Integer, Position> mergePositions(Map<Integer, Position> first, Map<Integer, Position> second) {
        Map<Integer, Position> merged = new HashMap<>(first);
        second.forEach((pairId, position) -> merged.merge(pairId, position, Position::mergeWith));
        return merged;
    }
}
