package io.beacon.journal.client;

import io.beacon.cluster.Catalog;
import io.beacon.protocol.EntryMark;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Asks a journal group whether a log holds an entry. It needs no writer's links. */
public final class EntryVerifier {
    private final ReaderChannel readers;

    public EntryVerifier(ReaderChannel readers) {
        this.readers = readers;
    }

    /** Passes whether the log still holds entry, which was committed. It waits for the journal without a timeout. */
    public Environment.Cancellable verifyEntry(int pairId, EntryMark entry, Consumer<Boolean> onResult) {
        List<LogReader> opened = new ArrayList<>();
        Environment.Cancellable closeReaders = () -> opened.forEach(LogReader::close);
        LogReader.Listener listener = new LogReader.Listener() {
            @Override
            public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {}

            @Override
            public void onPredecessorFound() {
                closeReaders.cancel();
                onResult.accept(true);
            }

            @Override
            public void onEntryLost(EntryMark lostEntry) {
                closeReaders.cancel();
                onResult.accept(false);
            }
        };
        // Consecutive readers start at different replicas, so one that lags causes no delay.
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            opened.add(readers.openReader(pairId, entry.sequence() + 1, entry, 1, listener));
        }
        return closeReaders;
    }
}
