package io.beacon.gateway;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.RefusalReason;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Pooled storage for one entry or outcome. A command's slot holds its entry until the ack arrives, and then the ack if
 * it cannot be delivered yet. Slots carry their own list links, so queues allocate nothing.
 */
final class Slot {
    /** The heap memory of a slot, for buffer limits. */
    static final int SIZE_BYTES = 256;

    enum State {
        /** In a queue of its {@link SessionPair}; never sent, so it can still be refused. */
        QUEUED,
        /** In the window of its {@link PairChannel}, which owns the slot until the outcome arrives. */
        FORWARDED,
        /** Holds an outcome. */
        REPORTED,
        REFUSED
    }

    final int poolIndex;
    final UnsafeBuffer record = new UnsafeBuffer(new byte[OUTCOME_LENGTH]);
    State state = State.QUEUED;

    /** Whether the entry uses the credits for orders, and not those for cancels and session entries. */
    boolean refusable;

    /** Whether the command's result waits for a confirmation of the list of pairs. */
    boolean resultHeld;

    long requestSequence;
    long arrivalNanos;
    long forwardNanos;

    int pairId;
    int partitionId;
    long epoch;
    RefusalReason refusalReason = RefusalReason.NULL_VAL;

    @Nullable
    SessionPair sessionPair;

    /** The next slot of a {@link SlotQueue} or, after a held ack, the next report that waits for that ack. */
    @Nullable
    Slot next;

    /** The session's next command, in submission order. */
    @Nullable
    Slot nextSubmitted;

    /** The next slot that holds a CONTINUATION entry of this command. It is released with this one. */
    @Nullable
    Slot continuation;

    Slot(int poolIndex) {
        this.poolIndex = poolIndex;
    }

    /** Includes this slot. */
    int countSlots() {
        return continuation == null ? 1 : 1 + continuation.countSlots();
    }

    /** Writes the command's entries in journal order from firstIndex on, and returns the index after them. */
    int copyEntries(MutableDirectBuffer entries, int firstIndex) {
        int index = firstIndex;
        for (Slot slot = continuation; slot != null; slot = slot.continuation) {
            entries.putBytes(index++ * ENTRY_LENGTH, slot.record, 0, ENTRY_LENGTH);
        }
        entries.putBytes(index * ENTRY_LENGTH, record, 0, ENTRY_LENGTH);
        return index + 1;
    }

    SessionPair getSessionPair() {
        return Objects.requireNonNull(sessionPair);
    }

    /**
     * Returns whether no client waits for this entry, and no cancel-on-disconnect needs it. Before matching rules 5, a
     * SESSION_END takes its grace period from the login's fence.
     */
    boolean isOrphaned() {
        Session session = getSessionPair().session;
        byte entryType = record.getByte(EntryDecoder.entryTypeEncodingOffset());
        return session.isClosed()
                && entryType != EntryType.SESSION_END.value()
                && (entryType != EntryType.SESSION_FENCE.value()
                        || !(session.hasCancelOnDisconnect() || getSessionPair().deadlineRunning));
    }

    /**
     * Returns whether the entry must not be sent again. The login of a closed connection could supersede the client's
     * next one, and a command could trade after cancel-on-disconnect has applied on another pair.
     */
    boolean isAbandoned() {
        return isOrphaned()
                && (pairId == Records.SESSION_REGISTRY_PAIR_ID
                        || getSessionPair().session.hasCancelOnDisconnect());
    }

    void storeOutcome(int outcomePairId, int outcomePartitionId, long outcomeEpoch, DirectBuffer buffer, int offset) {
        state = State.REPORTED;
        pairId = outcomePairId;
        partitionId = outcomePartitionId;
        epoch = outcomeEpoch;
        record.putBytes(0, buffer, offset, OUTCOME_LENGTH);
    }
}
