package io.beacon.snapshot;

import io.beacon.protocol.EntryMark;
import java.util.function.Consumer;

/** Tells a checkpoint of the group's current history from one of a discarded history or of another cluster. */
public interface HistoryCheck {
    /** Passes whether the pair's log holds entry. It waits for the journal without a timeout. */
    void verifyEntry(int pairId, EntryMark entry, Consumer<Boolean> onResult);
}
