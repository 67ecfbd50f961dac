package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.codec.EntryType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Remembers every entry that a writer reported as committed or a reader delivered, and fails on a contradiction. */
final class CommitOracle {
    private final Map<Integer, TreeMap<Long, byte[]>> entriesByPairId = new HashMap<>();
    private final Map<String, Object> writersByEpoch = new HashMap<>();

    void recordEntry(int pairId, long sequence, byte[] entry) {
        byte[] previous = getEntries(pairId).putIfAbsent(sequence, entry);
        if (entry.length != ENTRY_LENGTH || (previous != null && !Arrays.equals(previous, entry))) {
            throw new AssertionError("committed entry changed: pairId=" + pairId + ", sequence=" + sequence);
        }
    }

    void recordEpochStart(int pairId, long epoch, Object writer) {
        if (writersByEpoch.put(pairId + "/" + epoch, writer) != null) {
            throw new AssertionError("two writers started: pairId=" + pairId + ", epoch=" + epoch);
        }
    }

    /** Fails if a takeover has placed its EPOCH_START at or before an entry that was committed when it began. */
    void checkTakeover(int pairId, long committedBeforeTakeover, long epochStartSequence) {
        if (epochStartSequence <= committedBeforeTakeover) {
            throw new AssertionError(
                    "committed entry lost: pairId=" + pairId + ", sequence=" + committedBeforeTakeover);
        }
    }

    /** For a group that has continued without committed entries. */
    void clearHistory() {
        entriesByPairId.clear();
        writersByEpoch.clear();
    }

    long getLastSequence(int pairId) {
        return getEntries(pairId).isEmpty() ? 0 : getEntries(pairId).lastKey();
    }

    /** Returns the last sequence of each pair that has an entry. */
    Map<Integer, Long> getLastSequences() {
        Map<Integer, Long> sequencesByPairId = new TreeMap<>();
        entriesByPairId.keySet().forEach(pairId -> sequencesByPairId.put(pairId, getLastSequence(pairId)));
        sequencesByPairId.values().removeIf(sequence -> sequence == 0);
        return sequencesByPairId;
    }

    void copyEntries(CommitOracle source, int pairId, long lastSequence) {
        getEntries(pairId).putAll(source.getEntries(pairId).headMap(lastSequence, true));
    }

    long countEntries(int pairId, EntryType type) {
        return getEntries(pairId).values().stream()
                .filter(entry -> new UnsafeBuffer(entry).getByte(0) == type.value())
                .count();
    }

    private NavigableMap<Long, byte[]> getEntries(int pairId) {
        return entriesByPairId.computeIfAbsent(pairId, key -> new TreeMap<>());
    }
}
