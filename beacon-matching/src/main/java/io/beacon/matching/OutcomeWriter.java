package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putByte;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers entries and outcomes, and writes outcomes in place in the caller's queue. Each append method defines every
 * byte of the outcome and returns its address, for the setters of further fields.
 */
final class OutcomeWriter {
    /** The bytes of the first word that an entry and its head outcome share. */
    private static final long ENTRY_BYTES_MASK = (1L << (OutcomeEncoder.outcomeTypeEncodingOffset() * Byte.SIZE)) - 1;

    private static final int RESTING = Placement.RESTING.value();

    private final SessionTable sessions;
    private @Nullable RecordQueue queue;
    private long outcomeSequence;
    private long entrySequence;
    private int entryType;
    private long timestampNanos;

    OutcomeWriter(SessionTable sessions) {
        this.sessions = sessions;
    }

    long getOutcomeSequence() {
        return outcomeSequence;
    }

    /** Returns the sequence of the last entry that was started. */
    long getEntrySequence() {
        return entrySequence;
    }

    void setQueue(RecordQueue queue) {
        if (queue.getNextSequence() != outcomeSequence + 1) {
            throw new IllegalArgumentException("outcome queue is misaligned: expectedNextSequence="
                    + (outcomeSequence + 1) + ", actualNextSequence=" + queue.getNextSequence());
        }
        this.queue = queue;
    }

    void beginEntry(long entry) {
        entrySequence++;
        entryType = EntryRecord.getRawEntryType(entry);
        timestampNanos = EntryRecord.getTimestampNanos(entry);
    }

    long appendControl(long entry, OutcomeReason reason) {
        return appendHead(entry, OutcomeType.CONTROL, reason);
    }

    /** Appends ACCEPTED if reason is NONE, and REJECTED otherwise. */
    long appendAck(long entry, long session, OutcomeReason reason) {
        long outcome =
                appendHead(entry, reason == OutcomeReason.NONE ? OutcomeType.ACCEPTED : OutcomeType.REJECTED, reason);
        setPreviousSessionSequence(outcome, sessions.extendChain(session, outcomeSequence));
        return outcome;
    }

    void appendSuperseded(int sessionId, int gatewayId, long requestSequence) {
        long outcome = claimOutcome();
        NativeMemory.clearBytes(outcome + OutcomeEncoder.requestSequenceEncodingOffset(), 5 * Long.BYTES);
        putLong(outcome, entryType | packType(OutcomeType.SESSION_SUPERSEDED, OutcomeReason.NONE));
        setRecipient(outcome, gatewayId, sessionId, 0);
        setRequestSequence(outcome, requestSequence);
    }

    /** Appends a report about order for the session that placed it. */
    long appendReport(OutcomeType type, OutcomeReason reason, long order, boolean resting) {
        return appendReportFor(sessions.getAddress(OrderRecord.getSessionIndex(order)), type, reason, order, resting);
    }

    long appendReportFor(long session, OutcomeType type, OutcomeReason reason, long order, boolean resting) {
        long outcome = claimOutcome();
        putLong(outcome, entryType | packType(type, reason));
        setRecipient(
                outcome,
                SessionTable.getGatewayId(session),
                SessionTable.getSessionId(session),
                OrderRecord.getAccountId(order));
        setRequestSequence(outcome, 0);
        setRelatedId(outcome, 0);
        putLong(outcome + OutcomeEncoder.clientOrderIdEncodingOffset(), OrderRecord.getClientOrderId(order));
        setOrderFields(outcome, order, resting);
        setPreviousSessionSequence(outcome, sessions.extendChain(session, outcomeSequence));
        return outcome;
    }

    void appendCancelled(long order, OutcomeReason reason, boolean resting) {
        setRemainingQuantity(appendReport(OutcomeType.CANCELLED, reason, order, resting), 0);
    }

    void appendFill(long order, boolean resting, long price, long quantity, long otherOrderId) {
        long outcome = appendReport(OutcomeType.FILL, OutcomeReason.NONE, order, resting);
        putLong(outcome + OutcomeEncoder.priceEncodingOffset(), price);
        putLong(outcome + OutcomeEncoder.quantityEncodingOffset(), quantity);
        setRelatedId(outcome, otherOrderId);
    }

    /** Sets the placement and the order fields, except clientOrderId. */
    static void setOrderFields(long outcome, long order, boolean resting) {
        putByte(outcome + OutcomeEncoder.sideEncodingOffset(), OrderRecord.getSide(order));
        putByte(outcome + OutcomeEncoder.orderTypeEncodingOffset(), OrderRecord.getOrderType(order));
        putByte(
                outcome + OutcomeEncoder.selfTradePreventionEncodingOffset(),
                OrderRecord.getSelfTradePrevention(order));
        putByte(outcome + OutcomeEncoder.placementEncodingOffset(), resting ? RESTING : 0);
        putLong(outcome + OutcomeEncoder.priceEncodingOffset(), OrderRecord.getPrice(order));
        putLong(outcome + OutcomeEncoder.quantityEncodingOffset(), OrderRecord.getQuantity(order));
        putLong(outcome + OutcomeEncoder.orderIdEncodingOffset(), OrderRecord.getOrderId(order));
        putLong(outcome + OutcomeEncoder.filledQuantityEncodingOffset(), OrderRecord.getFilledQuantity(order));
        setRemainingQuantity(outcome, OrderRecord.getRemainingQuantity(order));
    }

    static void setRequestSequence(long outcome, long requestSequence) {
        putLong(outcome + OutcomeEncoder.requestSequenceEncodingOffset(), requestSequence);
    }

    static void setRelatedId(long outcome, long relatedId) {
        putLong(outcome + OutcomeEncoder.relatedIdEncodingOffset(), relatedId);
    }

    static void setRemainingQuantity(long outcome, long remainingQuantity) {
        putLong(outcome + OutcomeEncoder.remainingQuantityEncodingOffset(), remainingQuantity);
    }

    static void setPreviousSessionSequence(long outcome, long sequence) {
        putLong(outcome + OutcomeEncoder.previousSessionSequenceEncodingOffset(), sequence);
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(entrySequence).putLong(outcomeSequence);
    }

    void readFields(ByteBuffer fields) {
        entrySequence = fields.getLong();
        outcomeSequence = fields.getLong();
    }

    private long appendHead(long entry, OutcomeType type, OutcomeReason reason) {
        long outcome = claimOutcome();
        putLong(outcome, (getLong(entry) & ENTRY_BYTES_MASK) | packType(type, reason));
        putInt(
                outcome + OutcomeEncoder.gatewayIdEncodingOffset(),
                getInt(entry + OutcomeEncoder.gatewayIdEncodingOffset()));
        for (int offset = OutcomeEncoder.sessionIdEncodingOffset();
                offset < OutcomeEncoder.timestampNanosEncodingOffset();
                offset += Long.BYTES) {
            putLong(outcome + offset, getLong(entry + offset));
        }
        return outcome;
    }

    /** Returns the address of the next outcome, with the fields from timestampNanos on set or zeroed. */
    private long claimOutcome() {
        RecordQueue outcomes = Objects.requireNonNull(queue);
        long outcome = outcomes.claimRecord().addressOffset() + outcomes.getOffset(++outcomeSequence);
        putLong(outcome + OutcomeEncoder.timestampNanosEncodingOffset(), timestampNanos);
        putLong(outcome + OutcomeEncoder.sequenceEncodingOffset(), outcomeSequence);
        putLong(outcome + OutcomeEncoder.entrySequenceEncodingOffset(), entrySequence);
        setPreviousSessionSequence(outcome, 0);
        putLong(outcome + OutcomeEncoder.orderIdEncodingOffset(), 0);
        setRemainingQuantity(outcome, 0);
        putLong(outcome + OutcomeEncoder.filledQuantityEncodingOffset(), 0);
        return outcome;
    }

    private static long packType(OutcomeType type, OutcomeReason reason) {
        return (long) type.value() << (OutcomeEncoder.outcomeTypeEncodingOffset() * Byte.SIZE)
                | (long) reason.value() << (OutcomeEncoder.reasonEncodingOffset() * Byte.SIZE);
    }

    private static void setRecipient(long outcome, int gatewayId, int sessionId, int accountId) {
        putInt(outcome + OutcomeEncoder.gatewayIdEncodingOffset(), gatewayId);
        putInt(outcome + OutcomeEncoder.sessionIdEncodingOffset(), sessionId);
        putInt(outcome + OutcomeEncoder.accountIdEncodingOffset(), accountId);
    }
}
