package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.PairBitmaps;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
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

    /** The same without the bytes that describe an order. */
    private static final long NON_ORDER_BYTES_MASK = ENTRY_BYTES_MASK & ~OrderRecord.ATTRIBUTE_BYTES_MASK;

    private static final long RESTING =
            (long) Placement.RESTING.value() << (OutcomeEncoder.placementEncodingOffset() * Byte.SIZE);
    private static final long ACCEPTED = packType(OutcomeType.ACCEPTED, OutcomeReason.NONE);
    private static final long CONTINUATION =
            EntryType.CONTINUATION.value() | packType(OutcomeType.CONTROL, OutcomeReason.NONE);

    final TimestampBounds timestampBounds = new TimestampBounds();

    /** The optional fields of the current command, if its continuationCount is not 0. */
    final OptionalFields commandFields;

    private final SessionTable sessions;
    private final OrderFieldTable orderFields;
    private @Nullable RecordQueue queue;
    /** The addresses of the records that have been claimed from the queue and not written yet. */
    private long nextOutcome;

    private long claimedEnd;
    private long outcomeSequence;
    private long entrySequence;
    private int entryType;
    private long timestampNanos;

    /** The distance bits of the two fills of the current trade. */
    private long makerDistanceBits;

    private long takerDistanceBits;

    OutcomeWriter(SessionTable sessions, OrderFieldTable orderFields, OptionalFields commandFields) {
        this.sessions = sessions;
        this.orderFields = orderFields;
        this.commandFields = commandFields;
    }

    long getOutcomeSequence() {
        return outcomeSequence;
    }

    /** Returns the sequence of the last entry that was started. */
    long getEntrySequence() {
        return entrySequence;
    }

    /** Returns the timestamp of the last entry that was started. */
    long getTimestampNanos() {
        return timestampNanos;
    }

    int getEntryType() {
        return entryType;
    }

    /** Sets the entryType of the current entry's further reports. */
    void setCurrentEntryType(int type) {
        entryType = type;
    }

    /** Starts to append to queue, which the caller must not use until detachQueue. */
    void attachQueue(RecordQueue queue) {
        if (queue.getNextSequence() != outcomeSequence + 1) {
            throw new IllegalArgumentException("outcome queue is misaligned: expectedNextSequence="
                    + (outcomeSequence + 1) + ", actualNextSequence=" + queue.getNextSequence());
        }
        this.queue = queue;
    }

    /** Returns the unwritten records to the queue. */
    void detachQueue() {
        Objects.requireNonNull(queue).removeFrom(outcomeSequence + 1);
        claimedEnd = nextOutcome;
    }

    void beginEntry(long entry) {
        reserveOutcome();
        entrySequence++;
        entryType = EntryRecord.getRawEntryType(entry);
        timestampNanos = EntryRecord.getTimestampNanos(entry);
    }

    long appendControl(long entry, OutcomeReason reason) {
        return appendHead(entry, packType(OutcomeType.CONTROL, reason));
    }

    /** Appends ACCEPTED if reason is NONE, and REJECTED otherwise. The session of an ack must be writable. */
    long appendAck(long entry, long session, OutcomeReason reason) {
        long typeBytes = packType(reason == OutcomeReason.NONE ? OutcomeType.ACCEPTED : OutcomeType.REJECTED, reason);
        long outcome = appendHead(entry, typeBytes | repeatCommandFields(entry, session));
        setPreviousSessionSequence(outcome, sessions.extendChain(session, outcomeSequence, timestampNanos));
        return outcome;
    }

    /** Appends ACCEPTED for a NEW_ORDER. */
    void appendNewOrderAck(long entry, long session, boolean resting) {
        long outcome =
                appendEntryFields(entry, ACCEPTED | (resting ? RESTING : 0) | repeatCommandFields(entry, session));
        putLong(outcome + OutcomeEncoder.orderIdEncodingOffset(), entrySequence);
        setRemainingQuantity(outcome, EntryRecord.getQuantity(entry));
        putLong(outcome + OutcomeEncoder.filledQuantityEncodingOffset(), 0);
        setPreviousSessionSequence(outcome, sessions.extendChain(session, outcomeSequence, timestampNanos));
    }

    /** Appends ACCEPTED with the fields of order, except its clientOrderId. */
    long appendOrderAck(long entry, long session, long order, boolean resting) {
        long distanceBits = OrderRecord.hasOptionalFields(order) || EntryRecord.getContinuationCount(entry) != 0
                ? appendChangeContinuationsOutOfLine(entry, session, order)
                : 0;
        long outcome = claimOutcome();
        copyRequestFields(outcome, entry);
        setOrderFields(outcome, (getLong(entry) & NON_ORDER_BYTES_MASK) | ACCEPTED | distanceBits, order, resting);
        setPreviousSessionSequence(outcome, sessions.extendChain(session, outcomeSequence, timestampNanos));
        return outcome;
    }

    void appendSuperseded(int sessionId, int gatewayId, long requestSequence, OutcomeReason reason) {
        appendNotice(packType(OutcomeType.SESSION_SUPERSEDED, reason), sessionId, gatewayId, requestSequence);
    }

    void appendUsedPairs(long session, long blockIndex, long bitmapAddress) {
        long outcome = appendNotice(
                packType(OutcomeType.USED_PAIRS, OutcomeReason.NONE),
                SessionTable.getSessionId(session),
                SessionTable.getGatewayId(session),
                SessionTable.getRequestSequence(session) | blockIndex);
        NativeMemory.copyBytes(bitmapAddress, outcome + PairBitmaps.BITMAP_OFFSET, PairBitmaps.WORD_COUNT * Long.BYTES);
    }

    /** Appends an outcome for a gateway that is in no session's chain. */
    private long appendNotice(long typeBytes, int sessionId, int gatewayId, long requestSequence) {
        reserveOutcome();
        long outcome = claimOutcome();
        NativeMemory.clearBytes(outcome + OutcomeEncoder.requestSequenceEncodingOffset(), 5 * Long.BYTES);
        clearResultFields(outcome);
        putLong(outcome, entryType | typeBytes);
        setRecipient(outcome, gatewayId, sessionId, 0);
        setRequestSequence(outcome, requestSequence);
        return outcome;
    }

    /** Appends a report about order for the session that placed it. */
    long appendReport(OutcomeType type, OutcomeReason reason, long order, boolean resting) {
        return appendReportFor(OrderRecord.getSessionIndex(order), type, reason, order, resting);
    }

    long appendReportFor(int sessionIndex, OutcomeType type, OutcomeReason reason, long order, boolean resting) {
        long distanceBits = 0;
        if (OrderRecord.hasOptionalFields(order)) {
            distanceBits = computeDistanceBits(appendOrderContinuationsOutOfLine(sessionIndex, order), 1);
        }
        return appendOrderReport(sessionIndex, packType(type, reason) | distanceBits, order, resting);
    }

    /** typeBytes has the outcomeType, the reason and the distance bits. */
    private long appendOrderReport(int sessionIndex, long typeBytes, long order, boolean resting) {
        long session = sessions.getWritableAddress(sessionIndex);
        reserveOutcome();
        long outcome = claimOutcome();
        setRecipient(
                outcome,
                SessionTable.getGatewayId(session),
                SessionTable.getSessionId(session),
                SessionTable.getAccountId(session));
        setRequestSequence(outcome, 0);
        setRelatedId(outcome, 0);
        putLong(outcome + OutcomeEncoder.clientOrderIdEncodingOffset(), OrderRecord.getClientOrderId(order));
        setOrderFields(outcome, entryType | typeBytes, order, resting);
        setPreviousSessionSequence(outcome, sessions.extendChain(session, outcomeSequence, timestampNanos));
        return outcome;
    }

    long appendCancelled(long order, OutcomeReason reason, boolean resting) {
        long outcome = appendReport(OutcomeType.CANCELLED, reason, order, resting);
        setRemainingQuantity(outcome, 0);
        return outcome;
    }

    /** Precedes the two fills of a trade. It appends the continuations of both, so that the fills stay adjacent. */
    void beginTrade(long maker, long taker) {
        makerDistanceBits = 0;
        takerDistanceBits = 0;
        if (OrderRecord.hasOptionalFields(maker) || OrderRecord.hasOptionalFields(taker)) {
            appendTradeContinuationsOutOfLine(maker, taker);
        }
    }

    long appendFill(long order, OutcomeReason reason, boolean isMaker, long price, long quantity, long otherOrderId) {
        long typeBytes = packType(OutcomeType.FILL, reason) | (isMaker ? makerDistanceBits : takerDistanceBits);
        long outcome = appendOrderReport(OrderRecord.getSessionIndex(order), typeBytes, order, isMaker);
        putLong(outcome + OutcomeEncoder.priceEncodingOffset(), price);
        putLong(outcome + OutcomeEncoder.quantityEncodingOffset(), quantity);
        setRelatedId(outcome, otherOrderId);
        return outcome;
    }

    static void setFee(long fill, long fee) {
        setRequestSequence(fill, fee);
    }

    static void setEntryType(long outcome, int entryType) {
        NativeMemory.putByte(outcome + OutcomeEncoder.entryTypeEncodingOffset(), entryType);
    }

    static void setRequestSequence(long outcome, long requestSequence) {
        putLong(outcome + OutcomeEncoder.requestSequenceEncodingOffset(), requestSequence);
    }

    static void setRelatedId(long outcome, long relatedId) {
        putLong(outcome + OutcomeEncoder.relatedIdEncodingOffset(), relatedId);
    }

    void setFenceTimestamps(long fenceOutcome, long session) {
        putLong(fenceOutcome + OutcomeEncoder.orderIdEncodingOffset(), SessionTable.getChainEndTimestampNanos(session));
        setRemainingQuantity(fenceOutcome, timestampBounds.getMaxDecreaseNanos());
        putLong(
                fenceOutcome + OutcomeEncoder.filledQuantityEncodingOffset(),
                timestampBounds.getHighestBeforeDecreaseNanos());
    }

    static void setHistoryId(long loginOutcome, int historyId) {
        putLong(loginOutcome + OutcomeEncoder.orderIdEncodingOffset(), historyId);
    }

    /** Sets the fields that the ack of a transfer or of a QUERY_FUNDS adds to those of its entry. */
    static void setFundsResult(long ack, long orderId, long baseAmount, long quoteAmount) {
        putLong(ack + OutcomeEncoder.orderIdEncodingOffset(), orderId);
        putLong(ack + OutcomeEncoder.filledQuantityEncodingOffset(), baseAmount);
        setRemainingQuantity(ack, quoteAmount);
    }

    static void setFreeFunds(long queryAck, long lastTransferNumber, long baseAmount, long quoteAmount) {
        putLong(queryAck + OutcomeEncoder.clientOrderIdEncodingOffset(), lastTransferNumber);
        putLong(queryAck + OutcomeEncoder.quantityEncodingOffset(), baseAmount);
        putLong(queryAck + OutcomeEncoder.priceEncodingOffset(), quoteAmount);
    }

    static void setAccountHasOrders(long fenceOutcome, boolean hasOrders) {
        putLong(fenceOutcome + OutcomeEncoder.quantityEncodingOffset(), hasOrders ? 1 : 0);
    }

    static void setDeadlineRunning(long fenceOutcome, boolean running) {
        putLong(fenceOutcome + OutcomeEncoder.clientOrderIdEncodingOffset(), running ? 1 : 0);
    }

    static void setRemainingQuantity(long outcome, long remainingQuantity) {
        putLong(outcome + OutcomeEncoder.remainingQuantityEncodingOffset(), remainingQuantity);
    }

    static void setPreviousSessionSequence(long outcome, long sequence) {
        putLong(outcome + OutcomeEncoder.previousSessionSequenceEncodingOffset(), sequence);
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(entrySequence).putLong(outcomeSequence).putLong(timestampNanos);
        timestampBounds.writeFields(fields);
    }

    void readFields(ByteBuffer fields) {
        entrySequence = fields.getLong();
        outcomeSequence = fields.getLong();
        timestampNanos = fields.getLong();
        timestampBounds.readFields(fields);
    }

    /** Appends the continuations of an ack that repeats its command, and returns its distance bits. */
    private long repeatCommandFields(long entry, long session) {
        return EntryRecord.getContinuationCount(entry) == 0
                ? 0
                : computeDistanceBits(appendCommandContinuationsOutOfLine(session, commandFields.getTypeMask(), 0), 1);
    }

    /** The order's own fields take the position of the same fields of the command. Returns the ack's distance bits. */
    private long appendChangeContinuationsOutOfLine(long entry, long session, long order) {
        long lastSequence = OrderRecord.hasOptionalFields(order) ? appendStoredContinuations(session, order) : 0;
        int typeMask = EntryRecord.getContinuationCount(entry) == 0 ? 0 : commandFields.getTypeMask();
        return computeDistanceBits(
                appendCommandContinuationsOutOfLine(session, typeMask & ~OrderFieldTable.TYPE_MASK, lastSequence), 1);
    }

    private void appendTradeContinuationsOutOfLine(long maker, long taker) {
        long makerSequence = OrderRecord.hasOptionalFields(maker)
                ? appendOrderContinuationsOutOfLine(OrderRecord.getSessionIndex(maker), maker)
                : 0;
        long takerSequence = OrderRecord.hasOptionalFields(taker)
                ? appendOrderContinuationsOutOfLine(OrderRecord.getSessionIndex(taker), taker)
                : 0;
        makerDistanceBits = computeDistanceBits(makerSequence, 1);
        takerDistanceBits = computeDistanceBits(takerSequence, 2);
    }

    /** Returns the bits for the outcome at position from now, counted from 1, whose last continuation is lastSequence, or 0 without one. */
    private long computeDistanceBits(long lastSequence, int position) {
        return lastSequence == 0 ? 0 : (outcomeSequence + position - lastSequence) << Continuations.DISTANCE_SHIFT;
    }

    /** This and the next two methods return the sequence of the outcome's last continuation, or 0. */
    private long appendOrderContinuationsOutOfLine(int sessionIndex, long order) {
        return appendStoredContinuations(sessions.getAddress(sessionIndex), order);
    }

    private long appendStoredContinuations(long session, long order) {
        long lastSequence = 0;
        for (int mask = OrderFieldTable.TYPE_MASK; mask != 0; mask &= mask - 1) {
            int type = OptionalFields.getFirstType(mask);
            long words = orderFields.findWords(OrderRecord.getOrderId(order), type);
            if (words != 0) {
                long destination = appendContinuation(session, type, lastSequence);
                for (int offset = 0; offset < OptionalFields.WORD_COUNT * Long.BYTES; offset += Long.BYTES) {
                    putLong(destination + offset, getLong(words + offset));
                }
                lastSequence = outcomeSequence;
            }
        }
        return lastSequence;
    }

    private long appendCommandContinuationsOutOfLine(long session, int typeMask, long previousSequence) {
        long lastSequence = previousSequence;
        for (int mask = typeMask; mask != 0; mask &= mask - 1) {
            int type = OptionalFields.getFirstType(mask);
            long destination = appendContinuation(session, type, lastSequence);
            for (int wordIndex = 0; wordIndex < OptionalFields.WORD_COUNT; wordIndex++) {
                putLong(destination + (long) wordIndex * Long.BYTES, commandFields.getWord(type, wordIndex));
            }
            lastSequence = outcomeSequence;
        }
        return lastSequence;
    }

    /** Returns the address of its words, and reserves the next outcome. previousSequence is 0 for an outcome's first continuation. */
    private long appendContinuation(long session, int type, long previousSequence) {
        reserveOutcome();
        long outcome = claimOutcome();
        putLong(outcome, CONTINUATION | (long) type << (OptionalFields.TYPE_OFFSET * Byte.SIZE));
        setRecipient(
                outcome,
                SessionTable.getGatewayId(session),
                SessionTable.getSessionId(session),
                SessionTable.getAccountId(session));
        setRequestSequence(outcome, 0);
        clearResultFields(outcome);
        setPreviousSessionSequence(
                outcome, previousSequence == 0 ? SessionTable.getChainEnd(session) : previousSequence);
        reserveOutcome();
        return outcome + OptionalFields.WORDS_OFFSET;
    }

    private long appendHead(long entry, long typeBytes) {
        long outcome = appendEntryFields(entry, typeBytes);
        clearResultFields(outcome);
        return outcome;
    }

    /** Leaves the result fields undefined. typeBytes has the bytes of the first word that an entry lacks. */
    private long appendEntryFields(long entry, long typeBytes) {
        long outcome = claimOutcome();
        putLong(outcome, (getLong(entry) & ENTRY_BYTES_MASK) | typeBytes);
        copyRequestFields(outcome, entry);
        putLong(outcome + OutcomeEncoder.priceEncodingOffset(), EntryRecord.getPrice(entry));
        putLong(outcome + OutcomeEncoder.quantityEncodingOffset(), EntryRecord.getQuantity(entry));
        return outcome;
    }

    /**
     * Returns the address of the next outcome, with its timestamp and its two sequences set. It must have been reserved,
     * which beginEntry does for an entry's head outcome.
     */
    private long claimOutcome() {
        long outcome = nextOutcome;
        nextOutcome += OUTCOME_LENGTH;
        timestampBounds.recordTimestamp(timestampNanos);
        putLong(outcome + OutcomeEncoder.timestampNanosEncodingOffset(), timestampNanos);
        putLong(outcome + OutcomeEncoder.sequenceEncodingOffset(), ++outcomeSequence);
        putLong(outcome + OutcomeEncoder.entrySequenceEncodingOffset(), entrySequence);
        return outcome;
    }

    /** Must precede a head outcome that is not the first outcome of its entry. */
    void reserveOutcome() {
        if (nextOutcome == claimedEnd) {
            claimChunkOutOfLine();
        }
    }

    private void claimChunkOutOfLine() {
        RecordQueue outcomes = Objects.requireNonNull(queue);
        long sequence = outcomes.getNextSequence();
        nextOutcome = outcomes.claimRestOfChunk().addressOffset() + outcomes.getOffset(sequence);
        claimedEnd = nextOutcome + (outcomes.getNextSequence() - sequence) * OUTCOME_LENGTH;
    }

    /** Copies gatewayId, sessionId, accountId, requestSequence, clientOrderId and relatedId. */
    private static void copyRequestFields(long outcome, long entry) {
        int gatewayAndSessionOffset = OutcomeEncoder.gatewayIdEncodingOffset();
        putLong(outcome + gatewayAndSessionOffset, getLong(entry + gatewayAndSessionOffset));
        putInt(outcome + OutcomeEncoder.accountIdEncodingOffset(), EntryRecord.getAccountId(entry));
        setRequestSequence(outcome, EntryRecord.getRequestSequence(entry));
        putLong(outcome + OutcomeEncoder.clientOrderIdEncodingOffset(), EntryRecord.getClientOrderId(entry));
        setRelatedId(outcome, EntryRecord.getRelatedId(entry));
    }

    /** Sets the placement and the order fields, except clientOrderId. firstWord has the other bytes of the first 8. */
    private static void setOrderFields(long outcome, long firstWord, long order, boolean resting) {
        putLong(outcome, firstWord | OrderRecord.getAttributeBytes(order) | (resting ? RESTING : 0));
        putLong(outcome + OutcomeEncoder.priceEncodingOffset(), OrderRecord.getPrice(order));
        long quantity = OrderRecord.getQuantity(order);
        long filledQuantity = OrderRecord.getFilledQuantity(order);
        putLong(outcome + OutcomeEncoder.quantityEncodingOffset(), quantity);
        putLong(outcome + OutcomeEncoder.orderIdEncodingOffset(), OrderRecord.getOrderId(order));
        putLong(outcome + OutcomeEncoder.filledQuantityEncodingOffset(), filledQuantity);
        setRemainingQuantity(outcome, quantity - filledQuantity);
    }

    private static void clearResultFields(long outcome) {
        setPreviousSessionSequence(outcome, 0);
        putLong(outcome + OutcomeEncoder.orderIdEncodingOffset(), 0);
        setRemainingQuantity(outcome, 0);
        putLong(outcome + OutcomeEncoder.filledQuantityEncodingOffset(), 0);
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
