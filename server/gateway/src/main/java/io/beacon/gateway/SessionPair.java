package io.beacon.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of one login on one pair. Its commands wait in two queues, so that expiry never walks over cancels; they
 * leave in submission order.
 */
final class SessionPair {
    /** The heap memory of this object or of a login's cursor, for buffer limits. */
    static final int SIZE_BYTES = 192;

    final Session session;
    final PairChannel channel;
    final SlotQueue refusableCommands = new SlotQueue();
    final SlotQueue unrefusableCommands = new SlotQueue();

    /** Whether each lane of the {@link AdmissionQueue} contains this object. */
    private boolean awaitingOrderCredit;

    private boolean awaitingCancelCredit;

    /** Whether an entry of this login may have reached the pair. */
    boolean forwarded;

    /** Whether the pair has answered this login. Earlier reports belong to an earlier login, and are replayed. */
    boolean attached;

    /** The newest outcome of this pair that the session's {@link ReorderBuffer} holds. */
    @Nullable
    Slot lastHeldOutcome;

    SessionPair(Session session, PairChannel channel) {
        this.session = session;
        this.channel = channel;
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
