package io.beacon.fix;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The outgoing messages of a session. Each leaves once it is durable, and after any resend that was requested before it. */
final class MessageOutput {
    private static final int MAX_RESEND_QUEUED_BYTES = 1 << 20;

    private final FixConnection connection;
    private final SessionLog log;
    private final ArrayDeque<Runnable> heldActions = new ArrayDeque<>();
    private long unwrittenBytes;
    private boolean resendRequested;
    private boolean resendsEnabled;
    private @Nullable Runnable deferredRead;

    /** Null unless a resend is reading the log. */
    private @Nullable TransactionDecoder resendDecoder;

    MessageOutput(FixConnection connection, SessionLog log) {
        this.connection = connection;
        this.log = log;
    }

    void sendMessage(String message) {
        unwrittenBytes += message.length();
        runInOrder(() -> {
            unwrittenBytes -= message.length();
            connection.writeText(message);
        });
    }

    /** Runs an action after all earlier messages have been written to the connection. */
    void runInOrder(Runnable action) {
        log.runWhenDurable(() -> {
            if (resendDecoder != null) {
                heldActions.addLast(action);
            } else {
                action.run();
            }
        });
    }

    /** Requires that no resend is active. */
    void startResend(Resend resend, Supplier<LogMessageStore.@Nullable EntryRange> rangeSource) {
        resendRequested = true;
        runInOrder(() -> {
            TransactionDecoder decoder = new TransactionDecoder(resend);
            resendDecoder = decoder;
            deferredRead = () -> readMessages(resend, decoder, rangeSource.get());
            startDeferredRead();
        });
    }

    /** The index of the sent messages is loaded, and the log's reader is free. */
    void enableResends() {
        resendsEnabled = true;
        startDeferredRead();
    }

    boolean isResendActive() {
        return resendRequested;
    }

    /** Reads the log no faster than the client reads the resend. */
    void throttleResend() {
        if (resendDecoder != null) {
            log.setReadPaused(connection.getQueuedBytes() > MAX_RESEND_QUEUED_BYTES);
        }
    }

    long getQueuedBytes() {
        return unwrittenBytes + connection.getQueuedBytes();
    }

    /** An unwritten message also has a String and two actions. The transport charges the connection's queue. */
    long getHeapBytes() {
        return 2 * unwrittenBytes + (resendDecoder == null ? 0 : resendDecoder.getHeapBytes());
    }

    private void finishResend(Resend resend) {
        resend.finishRange();
        resendRequested = false;
        resendDecoder = null;
        while (!heldActions.isEmpty()) {
            heldActions.removeFirst().run();
        }
    }

    private void startDeferredRead() {
        Runnable read = deferredRead;
        if (resendsEnabled && read != null) {
            deferredRead = null;
            read.run();
        }
    }

    private void readMessages(Resend resend, TransactionDecoder decoder, LogMessageStore.@Nullable EntryRange range) {
        if (range == null) {
            finishResend(resend);
            return;
        }
        SessionLog.EntryHandler handler = (sequence, entries, offset) -> {
            connection.recordProgress();
            decoder.onEntry(sequence, entries, offset);
        };
        log.readEntries(
                range.firstSequence(),
                Math.min(range.lastSequence(), log.getCommittedSequence()),
                handler,
                () -> finishResend(resend));
    }
}
