package io.beacon.reference;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.ContinuationEncoder;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes and numbers the outcomes of the current entry. A begin method starts one, and a publish method ends it. */
final class OutcomePublisher {
    private final byte[] bytes = new byte[Records.OUTCOME_LENGTH];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final OutcomeEncoder outcome = new OutcomeEncoder().wrap(buffer, 0);
    private final EntryDecoder entry;
    private OutcomeListener listener = (outcomeBuffer, offset) -> {};
    private long entrySequence;
    private long outcomeSequence;

    OutcomePublisher(EntryDecoder entry) {
        this.entry = entry;
    }

    void beginEntry(long entrySequence, OutcomeListener listener) {
        this.entrySequence = entrySequence;
        this.listener = listener;
    }

    long getOutcomeSequence() {
        return outcomeSequence;
    }

    OutcomeEncoder beginHead(OutcomeType outcomeType) {
        beginOutcome();
        buffer.putBytes(0, entry.buffer(), entry.offset(), Records.ENTRY_LENGTH);
        return outcome.outcomeType(outcomeType).reason(OutcomeReason.NONE).placement(Placement.NONE);
    }

    /** Begins an ACCEPTED or REJECTED head outcome that repeats the continuations of its command. */
    OutcomeEncoder beginAck(OutcomeType outcomeType, Session session, CommandContinuations continuations) {
        publishContinuation(session, ContinuationType.CLIENT_ORDER_TEXT, continuations.getText());
        publishContinuation(session, ContinuationType.NEW_CLIENT_ORDER_TEXT, continuations.getNewText());
        return beginHead(outcomeType);
    }

    /** Has no effect if words is null. */
    void publishContinuation(Session recipient, ContinuationType type, CommandContinuations.@Nullable Words words) {
        if (words == null) {
            return;
        }
        beginOutcome();
        new ContinuationEncoder()
                .wrap(buffer, 0)
                .entryType(EntryType.CONTINUATION)
                .continuationType(type)
                .putWords(words.first(), words.second(), words.third(), words.fourth());
        outcome.outcomeType(OutcomeType.CONTROL)
                .gatewayId(recipient.gatewayId)
                .sessionId(recipient.sessionId)
                .accountId(recipient.accountId)
                .previousSessionSequence(
                        recipient.continuationSequence == 0
                                ? recipient.chainEndSequence
                                : recipient.continuationSequence);
        publishOutsideChain();
        recipient.continuationSequence = outcomeSequence;
    }

    /** Begins an ACCEPTED head outcome with the order fields. */
    OutcomeEncoder beginOrderAck(Order order, Placement placement) {
        beginHead(OutcomeType.ACCEPTED);
        return setOrderFields(order).placement(placement);
    }

    OutcomeEncoder beginReport(OutcomeType outcomeType, Order order, Session recipient, Placement placement) {
        if (outcomeType != OutcomeType.FILL) {
            publishContinuation(recipient, ContinuationType.CLIENT_ORDER_TEXT, order.text);
        }
        beginOutcome();
        return setOrderFields(order)
                .outcomeType(outcomeType)
                .placement(placement)
                .accountId(order.session.accountId)
                .sessionId(recipient.sessionId)
                .gatewayId(recipient.gatewayId);
    }

    void publishControl(OutcomeReason reason) {
        beginHead(OutcomeType.CONTROL).reason(reason);
        publishOutsideChain();
    }

    void publishCancelled(Order order, Placement placement, OutcomeReason reason) {
        beginCancelled(order, placement, reason);
        publishInChain(order.session);
    }

    OutcomeEncoder beginCancelled(Order order, Placement placement, OutcomeReason reason) {
        return beginReport(OutcomeType.CANCELLED, order, order.session, placement)
                .reason(reason)
                .remainingQuantity(0);
    }

    void publishSuperseded(Session session, int gatewayId) {
        beginSuperseded(session, gatewayId)
                .requestSequence(RequestSequences.createRequestSequence(session.getGeneration(), 0));
        publishOutsideChain();
    }

    void publishLoginEnded(Session session, int gatewayId) {
        beginSuperseded(session, gatewayId)
                .reason(OutcomeReason.DISCONNECTED)
                .requestSequence(session.highestRequestSequence);
        publishOutsideChain();
    }

    void publishUsedPairs(Session session, UsedPairBlock block) {
        beginOutcome();
        outcome.outcomeType(OutcomeType.USED_PAIRS)
                .gatewayId(entry.gatewayId())
                .sessionId(session.sessionId)
                .requestSequence(RequestSequences.createRequestSequence(session.getGeneration(), block.blockIndex))
                .clientOrderId(block.words[0])
                .price(block.words[1])
                .quantity(block.words[2])
                .relatedId(block.words[3]);
        publishOutsideChain();
    }

    void publishInChain(Session session) {
        outcome.previousSessionSequence(session.chainEndSequence);
        if (session.continuationSequence != 0) {
            long distance = outcomeSequence + 1 - session.continuationSequence;
            bytes[OutcomeEncoder.cancelOnDisconnectEncodingOffset()] |= (byte) (2 * distance);
            session.continuationSequence = 0;
        }
        publishOutsideChain();
        session.chainEndSequence = outcomeSequence;
        session.chainEndTimestampNanos = entry.timestampNanos();
    }

    void publishOutsideChain() {
        outcome.sequence(++outcomeSequence);
        listener.onOutcome(buffer, 0);
    }

    private OutcomeEncoder beginSuperseded(Session session, int gatewayId) {
        beginOutcome();
        return outcome.outcomeType(OutcomeType.SESSION_SUPERSEDED)
                .sessionId(session.sessionId)
                .gatewayId(gatewayId);
    }

    private void beginOutcome() {
        Arrays.fill(bytes, (byte) 0);
        buffer.putByte(OutcomeEncoder.entryTypeEncodingOffset(), (byte) entry.entryTypeRaw());
        outcome.entrySequence(entrySequence).timestampNanos(entry.timestampNanos());
    }

    private OutcomeEncoder setOrderFields(Order order) {
        return outcome.orderId(order.orderId)
                .clientOrderId(order.clientOrderId)
                .side(order.side)
                .orderType(order.orderType)
                .selfTradePrevention(order.selfTradePrevention)
                .price(order.price)
                .quantity(order.quantity)
                .remainingQuantity(order.getRemainingQuantity())
                .filledQuantity(order.filledQuantity);
    }
}
