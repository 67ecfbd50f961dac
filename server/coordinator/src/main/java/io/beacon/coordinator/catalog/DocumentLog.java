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
 * A journal log of text documents, which is followed from its start and then written for one term. The term fences the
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

    private record PendingAppend(long lastSequence, Runnable onCommitted) {}

    /** 0x3F plus the format version, which is no EntryType. */
    private static final int MARKER = 0x41;

    private static final int VERSION_1_MARKER = 0x40;

    private static final int TIMESTAMP_OFFSET = EntryDecoder.timestampNanosEncodingOffset();
    private static final int PAYLOAD_OFFSET = 2;
    private static final int MAX_PAYLOAD_LENGTH = TIMESTAMP_OFFSET - PAYLOAD_OFFSET;
    private static final int LAST_ENTRY_FLAG = 0x80;

    private final Environment environment;
    private final JournalClient journal;
    private final int logId;
    private final Consumer<String> onDocument;
    private final Listener listener;
    private final ByteArrayOutputStream partialDocument = new ByteArrayOutputStream();
    private final ArrayDeque<PendingAppend> pendingAppends = new ArrayDeque<>();
    private @Nullable LogWriter writer;
    private LogReader reader;
    private EntryMark lastReadEntry = EntryMark.NONE;
    private long diskGeneration;
    private boolean replayed;

    DocumentLog(
            Environment environment, JournalClient journal, int logId, Consumer<String> onDocument, Listener listener) {
        this.environment = environment;
        this.journal = journal;
        this.logId = logId;
        this.onDocument = onDocument;
        this.listener = listener;
        reader = openReader(Long.MAX_VALUE);
        reader.setBatched(true);
    }

    void startTerm(int writerId) {
        reader.close();
        writer = journal.takeOver(logId, 0, writerId, environment.getRandom().nextLong(1, Long.MAX_VALUE), this);
    }

    /** onCommitted runs once the document is durable, and never if the log is closed first. */
    void appendDocument(String document, Runnable onCommitted) {
        byte[] bytes = document.getBytes(UTF_8);
        int entryCount = (bytes.length + MAX_PAYLOAD_LENGTH - 1) / MAX_PAYLOAD_LENGTH;
        UnsafeBuffer entries = new UnsafeBuffer(new byte[entryCount * ENTRY_LENGTH]);
        long timestampNanos = environment.getEpochNanos();
        for (int index = 0; index < entryCount; index++) {
            int offset = index * ENTRY_LENGTH;
            int length = Math.min(MAX_PAYLOAD_LENGTH, bytes.length - index * MAX_PAYLOAD_LENGTH);
            entries.putByte(offset, (byte) MARKER);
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
        if (epochStartSequence <= lastReadEntry.sequence()) {
            handleLoss();
            return;
        }
        // The reader stays open after the replay, because a writer cannot continue a log that was restored from an old
        // copy.
        reader = openReader(epochStartSequence);
    }

    private LogReader openReader(long epochStartSequence) {
        return journal.read(logId, lastReadEntry, new LogReader.Listener() {
            @Override
            public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
                for (int index = 0; index < entryCount && firstSequence + index < epochStartSequence; index++) {
                    decodeEntry(logId, entries, offset + index * ENTRY_LENGTH, partialDocument, onDocument);
                }
                lastReadEntry = new EntryMark(
                        firstSequence + entryCount - 1,
                        EntryMark.readTimestampNanos(entries, offset + (entryCount - 1) * ENTRY_LENGTH));
                if (!replayed && lastReadEntry.sequence() >= epochStartSequence) {
                    replayed = true;
                    listener.onReplayed();
                }
            }

            @Override
            public void onEntryLost(EntryMark lostEntry) {
                handleLoss();
            }
        });
    }

    private void handleLoss() {
        close();
        if (replayed) {
            listener.onFenced();
        } else {
            listener.onDocumentsLost();
        }
    }

    long getDiskGeneration() {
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
        int marker = Byte.toUnsignedInt(entries.getByte(offset));
        if (marker > MARKER) {
            throw new IllegalStateException("unsupported format of a log: logId=" + logId
                    + ", maxVersion=2, actualVersion=" + (marker - VERSION_1_MARKER + 1));
        }
        if (marker < VERSION_1_MARKER) {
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
