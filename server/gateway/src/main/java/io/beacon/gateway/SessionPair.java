package io.beacon.gateway;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of one login on one pair. Its commands wait in two queues, so that expiry never walks over cancels; they
 * leave in submission order.
 */
final class SessionPair {
    /** The heap memory of this object or of a login's cursor, for buffer limits. */
    static final int SIZE_BYTES = 192;

    /** See {@link UsedPairs}. */
    enum RecordState {
        UNRECORDED,
        /** The queued commands wait for the registry, and no lane of the {@link AdmissionQueue} schedules them. */
        REQUESTED,
        RECORDED
    }

    RecordState recordState;

    /** The index in the channel's {@link PairSessions}. */
    int channelIndex;

    final Session session;
    final PairChannel channel;
    final SlotQueue refusableCommands = new SlotQueue();
    final SlotQueue unrefusableCommands = new SlotQueue();

    /** Whether each lane of the {@link AdmissionQueue} contains this object. */
    private boolean awaitingOrderCredit;

    private boolean awaitingCancelCredit;

    /** Whether an entry of this login may have reached the pair. */
    boolean forwarded;

    /** Whether the login's fence must precede its first forwarded command. A refused order then leaves no trace on the pair. */
    boolean needsFence;

    /** Whether the pair has answered this login. Earlier reports belong to an earlier login, and are replayed. */
    boolean attached;

    /** Whether the login's fence has found an earlier login's deadline running, and the accepted fence has no outcome yet. */
    boolean deadlineRunning;

    /** The newest outcome of this pair that the session's {@link ReorderBuffer} holds. */
    @Nullable
    Slot lastHeldOutcome;

    private boolean mayHaveOrders;

    /** The OPEN_ORDER reports that acknowledged lists have yet to yield. */
    private int pendingListReportCount;

    SessionPair(Session session, PairChannel channel, boolean recorded) {
        recordState = recorded ? RecordState.RECORDED : RecordState.UNRECORDED;
        this.session = session;
        this.channel = channel;
    }

    void recordFence(OutcomeDecoder fence) {
        mayHaveOrders = fence.quantity() != 0;
    }

    void recordAck(OutcomeDecoder ack) {
        if (ack.outcomeType() != OutcomeType.ACCEPTED) {
            return;
        }
        if (ack.entryType() == EntryType.NEW_ORDER) {
            mayHaveOrders = true;
        } else if (ack.entryType() == EntryType.LIST_ORDERS) {
            pendingListReportCount += (int) ack.remainingQuantity();
            mayHaveOrders &= ack.remainingQuantity() > 0;
        }
    }

    void recordListReport() {
        // The list may be that of an earlier login.
        pendingListReportCount = Math.max(0, pendingListReportCount - 1);
    }

    /** Returns whether the pair can yield a report for this login, or end it, without a further command. */
    boolean expectsOutcomes() {
        return mayHaveOrders || pendingListReportCount > 0 || (forwarded && session.hasCancelOnDisconnect());
    }

    /** Returns true if it is a change. */
    boolean setScheduled(boolean refusable, boolean scheduled) {
        boolean previous = refusable ? awaitingOrderCredit : awaitingCancelCredit;
        if (refusable) {
            awaitingOrderCredit = scheduled;
        } else {
            awaitingCancelCredit = scheduled;
        }
        return previous != scheduled;
    }

    /** Returns whether the accepted fence that stops a running deadline has not been forwarded. It precedes every command. */
    boolean isAcceptanceQueued() {
        Slot first = unrefusableCommands.peekFirst();
        return deadlineRunning && first != null && RequestSequences.getCounter(first.requestSequence) == 0;
    }

    boolean hasQueuedCommands() {
        return !refusableCommands.isEmpty() || !unrefusableCommands.isEmpty();
    }

    /** Requires {@link #hasQueuedCommands}. */
    Slot peekOldestCommand() {
        return Objects.requireNonNull(selectOldestQueue().peekFirst());
    }

    Slot removeOldestCommand() {
        return selectOldestQueue().removeFirst();
    }

    private SlotQueue selectOldestQueue() {
        Slot refusable = refusableCommands.peekFirst();
        Slot unrefusable = unrefusableCommands.peekFirst();
        boolean refusableIsOldest =
                unrefusable == null || (refusable != null && refusable.requestSequence < unrefusable.requestSequence);
        return refusableIsOldest ? refusableCommands : unrefusableCommands;
    }
}
