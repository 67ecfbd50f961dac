package io.beacon.coordinator.catalog;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A journal log of text documents, which is followed from a recent checkpoint and then written for one term. The term fences the
 * previous writer, and replays the remaining documents. docs/formats/catalog.md specifies how a document is split over entries.
 */
public final class DocumentLog implements LogWriter.Listener {
    public interface Listener {

        /** All documents of earlier terms have been delivered, and appends are allowed. */
        void onReplayed();

        /** Before onReplayed, the journal has lost a delivered entry. This log is closed. */
        void onDocumentsLost();

        /** Another writer has opened the log, or the journal has lost its end. This one is closed. */
        void onFenced();
    }

    /** The state that the documents describe. */
    interface StateMachine {
        /** Receives each document from the start of the log, or after the loaded checkpoint. */
        void applyDocument(String document);

        /** Receives consecutive documents from the middle of the log. Returns true if document completes a checkpoint. */
        boolean tryLoadCheckpoint(String document);
    }

    private record PendingAppend(long lastSequence, Runnable onCommitted) {}

    static final int NEWEST_VERSION = 3;

    /** An entry starts with this value plus the format version, which is no EntryType. */
    private static final int MARKER_BASE = 0x3F;

    private static final int TIMESTAMP_OFFSET = EntryDecoder.timestampNanosEncodingOffset();
    private static final int PAYLOAD_OFFSET = 2;
    private static final int MAX_PAYLOAD_LENGTH = TIMESTAMP_OFFSET - PAYLOAD_OFFSET;
    private static final int LAST_ENTRY_FLAG = 0x80;
    private static final long MIN_SEARCH_ENTRY_COUNT = 1_024;

    private final Environment environment;
    private final JournalClient journal;
    private final int logId;
    private final StateMachine state;
    private final Listener listener;
    private final ByteArrayOutputStream partialDocument = new ByteArrayOutputStream();
    private final ArrayDeque<PendingAppend> pendingAppends = new ArrayDeque<>();
    private @Nullable LogWriter writer;
    private LogReader reader;
    private EntryMark lastReadEntry = EntryMark.NONE;
    private long diskGeneration;
    private boolean replayed;

    /** The committed sequence at the first read, or 0 before it. */
    private long searchEndSequence;

    /** How many entries before searchEndSequence the search for a checkpoint has started, or 0 outside a search. */
    private long searchEntryCount;

    /** Whether the reader has started inside the log, and has not reached the end of a document yet. */
    private boolean documentTruncated;

    DocumentLog(Environment environment, JournalClient journal, int logId, StateMachine state, Listener listener) {
        this.environment = environment;
        this.journal = journal;
        this.logId = logId;
        this.state = state;
        this.listener = listener;
        reader = journal.read(logId, lastReadEntry, createReadListener(Long.MAX_VALUE));
        reader.setBatched(true);
    }

    void startTerm(int writerId) {
        reader.close();
        writer = journal.takeOver(logId, 0, writerId, environment.getRandom().nextLong(1, Long.MAX_VALUE), this);
    }

    /** onCommitted runs once the document is durable, and never if the log is closed first. */
    void appendDocument(int formatVersion, String document, Runnable onCommitted) {
        byte[] bytes = document.getBytes(UTF_8);
        int entryCount = (bytes.length + MAX_PAYLOAD_LENGTH - 1) / MAX_PAYLOAD_LENGTH;
        UnsafeBuffer entries = new UnsafeBuffer(new byte[entryCount * ENTRY_LENGTH]);
        long timestampNanos = environment.getEpochNanos();
        for (int index = 0; index < entryCount; index++) {
            int offset = index * ENTRY_LENGTH;
            int length = Math.min(MAX_PAYLOAD_LENGTH, bytes.length - index * MAX_PAYLOAD_LENGTH);
            entries.putByte(offset, (byte) (MARKER_BASE + formatVersion));
            entries.putByte(offset + 1, (byte) (index == entryCount - 1 ? length | LAST_ENTRY_FLAG : length));
            entries.putLong(offset + TIMESTAMP_OFFSET, timestampNanos, LITTLE_ENDIAN);
            entries.putBytes(offset + PAYLOAD_OFFSET, bytes, index * MAX_PAYLOAD_LENGTH, length);
        }
        LogWriter termWriter = Objects.requireNonNull(writer);
        pendingAppends.addLast(new PendingAppend(termWriter.getNextSequence() + entryCount - 1, onCommitted));
        termWriter.appendEntries(entries, 0, entryCount);
    }

    /** Returns whether the takeover, the replay or an append is incomplete. */
    boolean isWaitingForJournal() {
        return !replayed || !pendingAppends.isEmpty();
    }

    /** Grows while the replay or the appends make progress. */
    long getLastReadSequence() {
        return lastReadEntry.sequence();
    }

    void close() {
        pendingAppends.clear();
        reader.close();
        if (writer != null) {
            writer.close();
        }
    }

    @Override
    public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int entryOffset) {
        if (epochStartSequence <= Math.max(lastReadEntry.sequence(), searchEndSequence)) {
            handleLoss();
            return;
        }
        // The reader stays open after the replay, because a writer cannot continue a log that was restored from an old
        // copy.
        if (lastReadEntry.sequence() == 0) {
            restartReader(epochStartSequence);
        } else {
            reader = journal.read(logId, lastReadEntry, createReadListener(epochStartSequence));
        }
    }

    /** Searches twice as many entries, or replays the whole log if they are half of it. */
    private void widenSearch(long epochStartSequence) {
        long entryCount = Math.max(MIN_SEARCH_ENTRY_COUNT, 2 * searchEntryCount);
        searchEntryCount = 2 * entryCount < searchEndSequence ? entryCount : 0;
        reader.close();
        restartReader(epochStartSequence);
    }

    private void restartReader(long epochStartSequence) {
        partialDocument.reset();
        lastReadEntry = EntryMark.NONE;
        documentTruncated = searchEntryCount > 0;
        reader = journal.read(
                logId,
                searchEntryCount > 0 ? searchEndSequence - searchEntryCount : 1,
                createReadListener(epochStartSequence));
        reader.setBatched(writer == null);
    }

    private void onDocument(String document) {
        if (documentTruncated) {
            documentTruncated = false;
        } else if (searchEntryCount == 0) {
            state.applyDocument(document);
        } else if (state.tryLoadCheckpoint(document)) {
            searchEntryCount = 0;
        }
    }

    private LogReader.Listener createReadListener(long epochStartSequence) {
        return new LogReader.Listener() {
            @Override
            public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
                if (searchEndSequence == 0) {
                    searchEndSequence = Math.min(Math.max(1, reader.getKnownCommittedSequence()), epochStartSequence);
                    if (searchEndSequence > 2 * MIN_SEARCH_ENTRY_COUNT) {
                        widenSearch(epochStartSequence);
                        return;
                    }
                }
                for (int index = 0; index < entryCount && firstSequence + index < epochStartSequence; index++) {
                    decodeEntry(
                            logId,
                            entries,
                            offset + index * ENTRY_LENGTH,
                            partialDocument,
                            DocumentLog.this::onDocument);
                }
                lastReadEntry = new EntryMark(
                        firstSequence + entryCount - 1,
                        EntryMark.readTimestampNanos(entries, offset + (entryCount - 1) * ENTRY_LENGTH));
                if (searchEntryCount > 0 && lastReadEntry.sequence() >= searchEndSequence) {
                    widenSearch(epochStartSequence);
                } else if (!replayed && lastReadEntry.sequence() >= epochStartSequence) {
                    replayed = true;
                    listener.onReplayed();
                }
            }

            @Override
            public void onEntryLost(EntryMark lostEntry) {
                handleLoss();
            }
        };
    }

    private void handleLoss() {
        close();
        if (replayed) {
            listener.onFenced();
        } else {
            listener.onDocumentsLost();
        }
    }

    /** Follows the group's history during the term, without an append: the open reader polls the replicas. */
    long getDiskGeneration() {
        onDiskGeneration(journal.getPolledGeneration());
        return diskGeneration;
    }

    @Override
    public void onDiskGeneration(long generation) {
        diskGeneration = Math.max(diskGeneration, generation);
    }

    @Override
    public void onCommit(long committedSequence) {
        while (!pendingAppends.isEmpty() && pendingAppends.getFirst().lastSequence() <= committedSequence) {
            pendingAppends.removeFirst().onCommitted().run();
        }
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        close();
        listener.onFenced();
    }

    /** Appends the payload of the entry to document, and passes that on after its last entry. */
    static void decodeEntry(
            int logId, DirectBuffer entries, int offset, ByteArrayOutputStream document, Consumer<String> onDocument) {
        int formatVersion = Byte.toUnsignedInt(entries.getByte(offset)) - MARKER_BASE;
        if (formatVersion > NEWEST_VERSION) {
            throw new IllegalStateException("unsupported format of a log: logId=" + logId + ", maxVersion="
                    + NEWEST_VERSION + ", actualVersion=" + formatVersion);
        }
        if (formatVersion < 1) {
            document.reset(); // EPOCH_START: the previous writer may have stopped inside a document.
            return;
        }
        int lengthAndFlag = Byte.toUnsignedInt(entries.getByte(offset + 1));
        byte[] payload = new byte[lengthAndFlag & ~LAST_ENTRY_FLAG];
        entries.getBytes(offset + PAYLOAD_OFFSET, payload);
        document.writeBytes(payload);
        if ((lengthAndFlag & LAST_ENTRY_FLAG) != 0) {
            onDocument.accept(document.toString(UTF_8));
            document.reset();
        }
    }
}
