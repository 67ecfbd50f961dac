package io.beacon.matching;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.HistoryBreak;
import java.nio.ByteBuffer;

/**
 * What tells a pair's history from one that its journal group has discarded. It is not part of the state
 * hash, because release 0.3.0 omits it from the checkpoints that it writes.
 */
public final class HistoryBounds {
    private long firstAmbiguousSequence = Cursors.NO_AMBIGUOUS_SEQUENCE;
    private long epochTimestampNanos = Cursors.NO_TIMESTAMP;

    private long generation;
    /** The last of the consecutive entries that start this history and that no gateway has sent, or -1. No snapshot stores it. */
    private long historyStartSequence = -1;

    HistoryBounds() {}

    /** Returns the lowest outcome sequence that a discarded history may have used for another outcome. */
    public long getFirstAmbiguousSequence() {
        return firstAmbiguousSequence;
    }

    /**
     * Returns a timestamp that identifies the current epoch among those of all histories: that of its EPOCH_START, or of its last
     * PAIR_CONFIGURATION. It is NO_TIMESTAMP while the pair's snapshots have version 8, which cannot store it.
     */
    public long getEpochTimestampNanos() {
        return epochTimestampNanos;
    }

    /** Returns whether this copy has applied a restore or an accepted loss, and no gateway's entry from there to appliedSequence. */
    public boolean isAtHistoryStart(long appliedSequence) {
        return historyStartSequence == appliedSequence;
    }

    /** Call it for each entry that no gateway has sent. */
    void recordOwnerEntry(long entrySequence) {
        if (historyStartSequence == entrySequence - 1) {
            historyStartSequence = entrySequence;
        }
    }

    /** Returns the bound that an EPOCH_START with the raw value historyBreak and this outcome sequence sets. */
    public static long computeFirstAmbiguousSequence(int historyBreak, long sequence) {
        if (historyBreak == HistoryBreak.ACCEPTED_LOSS.value()) {
            return 1;
        }
        return historyBreak == HistoryBreak.RESTORE.value() ? sequence : Cursors.NO_AMBIGUOUS_SEQUENCE;
    }

    /** Returns the history generation of docs/funds.md. */
    long getGeneration() {
        return generation;
    }

    /** Returns whether the EPOCH_START at entry is the first after a restore or an accepted loss. */
    boolean tryRaiseGeneration(long entry, long entrySequence) {
        int historyBreak = NativeMemory.getUnsignedByte(entry + EpochEntryDecoder.historyBreakEncodingOffset());
        long entryGeneration = NativeMemory.getLong(entry + EpochEntryDecoder.historyGenerationEncodingOffset());
        boolean raised = entryGeneration > generation
                && (historyBreak == HistoryBreak.RESTORE.value() || historyBreak == HistoryBreak.ACCEPTED_LOSS.value());
        generation = raised ? entryGeneration : generation;
        historyStartSequence = raised ? entrySequence : historyStartSequence;
        return raised;
    }

    boolean hasAmbiguousSequence() {
        return firstAmbiguousSequence != Cursors.NO_AMBIGUOUS_SEQUENCE;
    }

    void applyEpochStart(long entry, long sequence, int rulesVersion) {
        int historyBreak = NativeMemory.getUnsignedByte(entry + EpochEntryDecoder.historyBreakEncodingOffset());
        firstAmbiguousSequence =
                Math.min(firstAmbiguousSequence, computeFirstAmbiguousSequence(historyBreak, sequence));
        recordTimestamp(entry, rulesVersion);
    }

    void recordTimestamp(long entry, int rulesVersion) {
        if (rulesVersion >= 4 || hasAmbiguousSequence()) {
            epochTimestampNanos = NativeMemory.getLong(entry + EpochEntryDecoder.timestampNanosEncodingOffset());
        }
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(firstAmbiguousSequence).putLong(epochTimestampNanos).putLong(generation);
    }

    void readFields(ByteBuffer fields) {
        firstAmbiguousSequence = fields.getLong();
        epochTimestampNanos = fields.getLong();
        generation = fields.getLong();
    }
}
