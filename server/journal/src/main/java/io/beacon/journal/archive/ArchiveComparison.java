package io.beacon.journal.archive;

import io.beacon.journal.recovery.EntryLookup;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.EntryMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Finds out from the peers' committed entries whether an archive file belongs to the group's history. */
final class ArchiveComparison {
    enum Result {
        /** For each entry, a peer has the same one. */
        SAME_HISTORY,
        /** Both peers have another entry in the place of one. */
        OTHER_HISTORY,
        UNKNOWN
    }

    /** A log's last entry in a file, which identifies the earlier ones too. */
    record LastEntry(int pairId, EntryMark mark) {}

    private final ReplicaState state;
    private final EntryLookup lookup;

    /** The peer that is asked first. It changes, so that a silent peer does not cost a timeout for each entry. */
    private int firstPeerIndex;

    ArchiveComparison(ReplicaState state, EntryLookup lookup) {
        this.state = state;
        this.lookup = lookup;
    }

    /** Blocking. Returns the entries of at most maxLogCount logs. */
    static List<LastEntry> readLastEntries(ArchiveReader reader, long segmentId, int maxLogCount) throws IOException {
        List<LastEntry> entries = new ArrayList<>();
        reader.visitRows(segmentId, row -> {
            if (row.getEntryCount() > 0 && entries.size() < maxLogCount) {
                entries.add(new LastEntry(row.pairId(), reader.readLastMark(segmentId, row)));
            }
        });
        return entries;
    }

    /** Calls onResult once, possibly later. */
    void compareEntries(Iterator<LastEntry> entries, Consumer<Result> onResult) {
        if (!entries.hasNext()) {
            onResult.accept(Result.SAME_HISTORY);
            return;
        }
        LastEntry entry = entries.next();
        if (!state.hasLog(entry.pairId())) {
            onResult.accept(Result.UNKNOWN);
            return;
        }
        PairLog log = state.getLog(entry.pairId());
        long sequence = entry.mark().sequence();
        int secondPeerIndex = 1 - firstPeerIndex;
        lookup.readPeerEntry(firstPeerIndex, log, sequence, firstMark -> {
            if (entry.mark().equals(firstMark)) {
                compareEntries(entries, onResult);
                return;
            }
            lookup.readPeerEntry(secondPeerIndex, log, sequence, secondMark -> {
                if (entry.mark().equals(secondMark)) {
                    firstPeerIndex = secondPeerIndex;
                    compareEntries(entries, onResult);
                } else if (firstMark != null && firstMark.equals(secondMark) && firstMark.sequence() == sequence) {
                    onResult.accept(Result.OTHER_HISTORY);
                } else {
                    onResult.accept(Result.UNKNOWN);
                }
            });
        });
    }
}
