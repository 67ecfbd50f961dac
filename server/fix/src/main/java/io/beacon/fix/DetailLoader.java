package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.replay.LogReader;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.OrigClOrdID;

/** Reads the details of retired ClOrdIDs from the log, one chunk at a time, when they are first needed after a logon. */
final class DetailLoader {
    private final SessionLog log;
    private final RetiredIds retiredIds;
    private final Runnable progressListener;
    private @Nullable LogReader reader;

    DetailLoader(SessionLog log, RetiredIds retiredIds, Runnable progressListener) {
        this.log = log;
        this.retiredIds = retiredIds;
        this.progressListener = progressListener;
    }

    /** Returns true if the orders that message names are in memory. Otherwise the session is polled after a read. */
    boolean tryLoadDetails(InboundMessage message) {
        return retiredIds.findUnloadedChunk() == null
                || (tryLoadChunk(retiredIds.findRequiredChunk(message.getValue(ClOrdID.FIELD)))
                        && tryLoadChunk(retiredIds.findRequiredChunk(message.getValue(OrigClOrdID.FIELD))));
    }

    /** As {@link #tryLoadDetails}, for every order. */
    boolean tryLoadAllDetails() {
        return tryLoadChunk(retiredIds.findUnloadedChunk());
    }

    boolean isReadingLog() {
        return reader != null;
    }

    void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private boolean tryLoadChunk(@Nullable RetiredIdChunk chunk) {
        if (chunk != null && reader == null) {
            LogMessageStore.EntryRange range = requireNonNull(chunk.getStoredRange());
            TransactionDecoder decoder = new TransactionDecoder((type, record, sequence) -> {
                if (type == RecordType.RETIRED_ID_CHUNK) {
                    retiredIds.loadDetails(chunk, record);
                    progressListener.run();
                }
            });
            reader = log.openReader(range.firstSequence(), range.lastSequence(), decoder, this::closeReader);
        }
        return chunk == null;
    }
}
