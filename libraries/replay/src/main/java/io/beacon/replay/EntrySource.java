package io.beacon.replay;

import io.beacon.protocol.EntryMark;

/** Where a replay reads committed entries; normally the client of a journal group. */
public interface EntrySource {
    /** Delivers the entries after predecessor, which is committed or NONE, unless the journal has lost it. */
    LogReader read(int pairId, EntryMark predecessor, LogReader.Listener listener);
}
