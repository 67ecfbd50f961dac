package io.beacon.fix;

import io.beacon.fix.LogMessageStore.Range;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quickfix.MessageUtils;
import quickfix.field.MsgSeqNum;

/**
 * The outgoing messages of a session. Each leaves once it is durable, and after any resend that was requested before it. A
 * client may not read while either side resends, so the application messages of that time wait in the log instead of memory.
 */
final class MessageOutput {
    interface ResendFactory {
        Resend createResend(Range range, boolean duplicate);
    }

    private sealed interface Step {}

    private record Action(Runnable callback, int messageBytes) implements Step {}

    private record StoredRange(Range range, boolean duplicate) implements Step {}

    private static final int MAX_RESEND_QUEUED_BYTES = 1 << 20;

    /** Beyond this, further application messages are read from the log when they are due. */
    private static final int MAX_HELD_BYTES = 64 << 10;

    private static final int STEP_BYTES = 64;

    private final FixConnection connection;
    private final SessionLog log;
    private final LogMessageStore store;
    private final ResendFactory resendFactory;
    private final BooleanSupplier clientResending;

    /** Durable output that waits for an earlier range. */
    private final ArrayDeque<Step> heldSteps = new ArrayDeque<>();

    private long uncommittedBytes;
    private long heldMessageBytes;

    /** The ranges that are uncommitted, held or being read. */
    private int rangeCount;

    private int resetCount;
    private boolean resendsEnabled;
    private boolean suspended;

    /** Null unless a resend is reading the log. */
    private @Nullable TransactionDecoder resendDecoder;

    MessageOutput(
            FixConnection connection,
            SessionLog log,
            LogMessageStore store,
            ResendFactory resendFactory,
            BooleanSupplier clientResending) {
        this.connection = connection;
        this.log = log;
        this.store = store;
        this.resendFactory = resendFactory;
        this.clientResending = clientResending;
    }

    void sendMessage(String message) {
        uncommittedBytes += message.length();
        int initialResetCount = resetCount;
        log.runWhenDurable(() -> {
            uncommittedBytes -= message.length();
            boolean overflowing = isHolding()
                    ? heldMessageBytes > MAX_HELD_BYTES
                    : clientResending.getAsBoolean() && isConnectionFull();
            if (overflowing && resetCount == initialResetCount && LogMessageStore.isStoredType(message)) {
                addStoredMessage(Integer.parseInt(MessageUtils.getStringField(message, MsgSeqNum.FIELD)));
            } else if (isHolding()) {
                addStep(new Action(() -> connection.writeText(Resend.updateSendingTime(message)), message.length()));
            } else {
                connection.writeText(message);
            }
        });
    }

    /** Runs an action after all earlier messages have been written to the connection. */
    void runInOrder(Runnable action) {
        log.runWhenDurable(() -> addStep(new Action(action, 0)));
    }

    void startResend(Range range) {
        rangeCount++;
        log.runWhenDurable(() -> addStep(new StoredRange(range, true)));
    }

    /** The earlier messages can no longer be found in the log. Requires that no resend is active. */
    void onSequenceReset() {
        resetCount++;
    }

    /** The index of the sent messages is loaded, and the log's reader is free. */
    void enableResends() {
        resendsEnabled = true;
        continueOutput();
    }

    void setSuspended(boolean newSuspended) {
        suspended = newSuspended;
        continueOutput();
    }

    boolean isSuspended() {
        return suspended;
    }

    boolean isResendActive() {
        return rangeCount > 0;
    }

    /** Returns whether a resend waits for the journal, and not for the client. */
    boolean isReadingLog() {
        return resendDecoder != null && !isConnectionFull();
    }

    /** Runs the steps that are due, and reads the log no faster than the client reads its messages. */
    void continueOutput() {
        while (!suspended && resendDecoder == null && !heldSteps.isEmpty()) {
            if (heldSteps.getFirst() instanceof Action action) {
                heldSteps.removeFirst();
                heldMessageBytes -= action.messageBytes();
                action.callback().run();
            } else if (resendsEnabled && !isConnectionFull()) {
                readMessages((StoredRange) heldSteps.removeFirst());
            } else {
                break;
            }
        }
        if (resendDecoder != null) {
            log.setReadPaused(isConnectionFull());
        }
    }

    /** Returns the unsent bytes to which a further application message would add. */
    long getQueuedBytes() {
        long connectionBytes = connection.getQueuedBytes();
        // The excess over a resend's share consists of session messages, which are not stored.
        return uncommittedBytes
                + (isHolding() || clientResending.getAsBoolean()
                        ? Math.max(0, connectionBytes - 4L * MAX_RESEND_QUEUED_BYTES)
                        : connectionBytes);
    }

    long getHeldBytes() {
        return heldMessageBytes + (long) STEP_BYTES * rangeCount;
    }

    /** An unwritten message also has a String and two actions. The transport charges the connection's queue. */
    long getHeapBytes() {
        return 2 * (uncommittedBytes + getHeldBytes()) + (resendDecoder == null ? 0 : resendDecoder.getHeapBytes());
    }

    private boolean isHolding() {
        return suspended || resendDecoder != null || !heldSteps.isEmpty();
    }

    private boolean isConnectionFull() {
        return connection.getQueuedBytes() > MAX_RESEND_QUEUED_BYTES;
    }

    private void addStep(Step step) {
        heldMessageBytes += step instanceof Action action ? action.messageBytes() : 0;
        heldSteps.addLast(step);
        continueOutput();
    }

    private void addStoredMessage(int number) {
        int firstNumber = number;
        if (heldSteps.peekLast() instanceof StoredRange last
                && !last.duplicate()
                && last.range().lastNumber() == number - 1) {
            heldSteps.removeLast();
            firstNumber = last.range().firstNumber();
        } else {
            rangeCount++;
        }
        addStep(new StoredRange(new Range(firstNumber, number), false));
    }

    private void finishResend(Resend resend) {
        resend.finishRange();
        rangeCount--;
        resendDecoder = null;
    }

    private void readMessages(StoredRange stored) {
        Resend resend = resendFactory.createResend(stored.range(), stored.duplicate());
        LogMessageStore.EntryRange range = store.findEntries(stored.range());
        if (range == null) {
            finishResend(resend);
            return;
        }
        TransactionDecoder decoder = new TransactionDecoder(resend);
        resendDecoder = decoder;
        SessionLog.EntryHandler handler = (sequence, entries, offset) -> {
            connection.recordProgress();
            decoder.onEntry(sequence, entries, offset);
        };
        log.readEntries(
                range.firstSequence(), Math.min(range.lastSequence(), log.getCommittedSequence()), handler, () -> {
                    finishResend(resend);
                    continueOutput();
                });
    }
}
