package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import org.junit.jupiter.api.Test;

/** Faults in the content of the outcome stream, and in the ownership of its epochs. */
class StreamViolationTest extends ViolationTestBase {
    @Test
    void shouldDetectAckPastEndOfStream() {
        events.remove(findEvent(RecordType.STREAM_OUTCOME, 4));
        assertOnlyViolation(
                ViolationKind.ACK_NOT_IN_STREAM, "pairId=1, sequence=4, sessionId=2", "requestSequence=1.1");
    }

    @Test
    void shouldDetectAckedCommandLostInTakeover() {
        events.removeIf(event -> event.type == RecordType.STREAM_OUTCOME);
        ModelVenue rolledBackVenue = new ModelVenue(2, events::add);
        rolledBackVenue.takeOverPair(1, 6);
        rolledBackVenue.takeOverPair(1, 7);
        assertViolation(ViolationKind.ACK_NOT_IN_STREAM, "pairId=1, sequence=3, sessionId=1");
        assertViolation(ViolationKind.CONFLICTING_DELIVERY, "entryType: expected=EPOCH_START, actual=NEW_ORDER");
    }

    @Test
    void shouldDetectCommandAppliedTwice() {
        HistoryEvent secondAck = findEvent(RecordType.STREAM_OUTCOME, 4)
                .copyDelivery(RecordType.STREAM_OUTCOME, ModelVenue.SUBSCRIBER_ID);
        secondAck.editOutcome().sequence(5).entrySequence(5).orderId(5).previousSessionSequence(4);
        events.add(secondAck);
        assertViolation(ViolationKind.DUPLICATE_COMMAND, "twice", "pairId=1, sequence=5, sessionId=2");
        assertViolation(ViolationKind.REPLAY_MISMATCH, "the entry is a duplicate");
    }

    @Test
    void shouldDetectCommandAppliedOnTwoPairs() {
        venue.appendEntry(2, submitOrder(4, 1, Side.BUY));
        venue.getUndeliveredEvents(4).remove(1);
        assertViolation(ViolationKind.DUPLICATE_COMMAND, "pairId=2, sequence=3, sessionId=4");
    }

    @Test
    void shouldDetectAlteredCommand() {
        byte[] entry = sendOrder(1, 1, Side.BUY);
        ModelVenue.editEntry(entry).price(99);
        venue.appendEntry(1, entry);
        assertOnlyViolation(ViolationKind.ALTERED_COMMAND, "sequence=5, sessionId=1", "price: expected=100, actual=99");
    }

    @Test
    void shouldDetectSideAddedToRejectedCancel() {
        byte[] entry = venue.createCommand(1, EntryType.CANCEL);
        venue.sendCommand(1, 1, entry);
        ModelVenue.editEntry(entry).side(Side.SELL);
        venue.appendEntry(1, entry);
        assertOnlyViolation(ViolationKind.ALTERED_COMMAND, "side: expected=NONE, actual=SELL");
    }

    @Test
    void shouldDetectScopedCancelOfAnotherOrder() {
        venue.appendEntry(1, sendScopedCancel(1, 3, 9));
        byte[] pipelinedEntry = sendScopedCancel(1, 4, 3);
        ModelVenue.editEntry(pipelinedEntry).relatedId(0);
        venue.appendEntry(1, pipelinedEntry);
        venue.appendEntry(1, sendScopedCancel(1, 3, 3));
        venue.deliverAllEvents();
        assertThat(RandomWorkload.verifyEvents(events).isPassed()).isTrue();

        byte[] entry = sendScopedCancel(2, 4, 9);
        ModelVenue.editEntry(entry).side(Side.NONE).relatedId(0);
        venue.appendEntry(1, entry);
        assertOnlyViolation(ViolationKind.ALTERED_COMMAND, "relatedId: expected=9, actual=4");
    }

    /** The cancel has the client order identifier of the bid whose ack has ackSequence. */
    private byte[] sendScopedCancel(int sessionId, long ackSequence, long expectedOrderId) {
        byte[] entry = venue.createCommand(sessionId, EntryType.CANCEL);
        ModelVenue.editEntry(entry)
                .side(Side.BUY)
                .clientOrderId(
                        findEvent(RecordType.REPORT, ackSequence).getOutcome().clientOrderId())
                .relatedId(expectedOrderId);
        venue.sendCommand(sessionId, 1, entry);
        return entry;
    }

    @Test
    void shouldDetectAlteredCommandWhoseAckWasNotDelivered() {
        venue.appendEntry(2, sendOrder(1, 1, Side.BUY));
        venue.emitEvent(new HistoryEvent(RecordType.STATE_LOSS, 1));
        venue.logIn(1, false);
        assertOnlyViolation(ViolationKind.ALTERED_COMMAND, "pairId: expected=1, actual=2");
    }

    @Test
    void shouldDetectCommandOfWrongAccount() {
        byte[] entry = sendOrder(4, 1, Side.BUY);
        ModelVenue.editEntry(entry).accountId(9);
        venue.appendEntry(1, entry);
        assertOnlyViolation(ViolationKind.ALTERED_COMMAND, "accountId: expected=2, actual=9");
    }

    @Test
    void shouldDetectCommandThatWasNeverSent() {
        venue.appendEntry(1, venue.createOrder(1, Side.BUY, 100, 1));
        assertViolation(ViolationKind.UNSENT_COMMAND, "pairId=1, sequence=5, sessionId=1, requestSequence=1.2");
    }

    @Test
    void shouldDetectCommandOfUnrecordedLogin() {
        int eventCount = events.size();
        venue.logIn(1, true);
        submitOrder(1, 1, Side.BUY);
        events.subList(eventCount, events.size()).removeIf(event -> event.type != RecordType.STREAM_OUTCOME);
        assertOnlyViolation(ViolationKind.UNSENT_COMMAND, "requestSequence=2.1");
    }

    @Test
    void shouldDetectRefusedCommandInStream() {
        submitOrder(1, 1, Side.BUY);
        venue.getUndeliveredEvents(1).clear();
        venue.refuseCommand(1);
        assertViolation(
                ViolationKind.REFUSED_COMMAND_IN_STREAM, "pairId=1, sequence=5, sessionId=1, requestSequence=1.2");
    }

    @Test
    void shouldDetectGenerationThatDoesNotIncrease() {
        venue.logIn(4, true);
        HistoryEvent login = events.get(events.size() - 1);
        login.generation = 1;
        assertOnlyViolation(ViolationKind.INVALID_LOGIN, "previousGeneration=1", "actualGeneration=1");
    }

    @Test
    void shouldDetectGenerationGivenToTwoClients() {
        int eventCount = events.size();
        new ModelVenue(0, events::add).logIn(4, false);
        events.subList(eventCount, events.size()).forEach(event -> event.clientId = 5);
        assertOnlyViolation(ViolationKind.INVALID_LOGIN, "same generation", "sessionId=4");
    }

    @Test
    void shouldDetectGapInStream() {
        events.remove(findEvent(RecordType.STREAM_OUTCOME, 2));
        assertOnlyViolation(ViolationKind.STREAM_GAP, "pairId=1, expectedSequence=2, actualSequence=3");
    }

    @Test
    void shouldDetectMissingStartOfStream() {
        events.remove(findEvent(RecordType.STREAM_OUTCOME, 1));
        assertViolation(ViolationKind.STREAM_GAP, "pairId=1, expectedSequence=1, actualSequence=2");
    }

    @Test
    void shouldDetectGapOfOneSubscriber() {
        events.add(findEvent(RecordType.STREAM_OUTCOME, 1).copyDelivery(RecordType.STREAM_OUTCOME, 1));
        events.add(findEvent(RecordType.STREAM_OUTCOME, 3).copyDelivery(RecordType.STREAM_OUTCOME, 1));
        assertOnlyViolation(ViolationKind.STREAM_GAP, "subscriberId=1, expectedSequence=2, actualSequence=3");
    }

    @Test
    void shouldDetectWrongTradePriceDeliveredConsistently() {
        submitOrder(4, 1, Side.SELL);
        editAllDeliveries(6, event -> event.editOutcome().price(101));
        assertOnlyViolation(ViolationKind.REPLAY_MISMATCH, "pairId=1, sequence=6", "price: expected=100, actual=101");
    }

    @Test
    void shouldDetectViolationOfTimePriority() {
        submitOrder(4, 1, Side.SELL);
        editAllDeliveries(6, event -> event.editOutcome().sessionId(2).orderId(4));
        assertViolation(ViolationKind.REPLAY_MISMATCH, "sequence=6", "orderId: expected=3, actual=4");
    }

    @Test
    void shouldDetectExtraReport() {
        submitOrder(4, 1, Side.SELL);
        HistoryEvent extraFill = findEvent(RecordType.STREAM_OUTCOME, 7)
                .copyDelivery(RecordType.STREAM_OUTCOME, ModelVenue.SUBSCRIBER_ID);
        extraFill.editOutcome().sequence(8).previousSessionSequence(7);
        events.add(extraFill);
        events.add(extraFill.copyDelivery(RecordType.REPORT, 4));
        assertViolation(ViolationKind.REPLAY_MISMATCH, "sequence=8", "expected the head outcome");
    }

    @Test
    void shouldDetectSessionThatReceivedOtherContent() {
        submitOrder(4, 1, Side.SELL);
        venue.getUndeliveredEvents(1).get(0).editOutcome().quantity(2);
        assertOnlyViolation(
                ViolationKind.CONFLICTING_DELIVERY,
                "pairId=1, sequence=6, sessionId=1",
                "quantity: expected=1, actual=2");
    }

    @Test
    void shouldDetectSubscriberThatReceivedOtherContent() {
        HistoryEvent redelivery = findEvent(RecordType.STREAM_OUTCOME, 3).copyDelivery(RecordType.STREAM_OUTCOME, 1);
        redelivery.editOutcome().price(5);
        events.add(redelivery);
        assertOnlyViolation(
                ViolationKind.CONFLICTING_DELIVERY, "pairId=1, sequence=3", "price: expected=100, actual=5");
    }

    @Test
    void shouldDetectRetractedFill() {
        submitOrder(4, 1, Side.SELL);
        events.remove(findEvent(RecordType.STREAM_OUTCOME, 7));
        assertViolation(ViolationKind.REPORT_NOT_IN_STREAM, "pairId=1, sequence=7, sessionId=4");
        assertViolation(ViolationKind.INCOMPLETE_HISTORY, "ends inside", "sequence=7");
    }

    @Test
    void shouldDetectSecondPartitionInEpochOfReport() {
        findEvent(RecordType.REPORT, 3).partitionId = 9;
        assertOnlyViolation(ViolationKind.WRONG_EMITTER, "epoch=1.0, expectedPartitionId=1, actualPartitionId=9");
    }

    @Test
    void shouldDetectStreamFrameOfUnknownEpoch() {
        findEvent(RecordType.STREAM_OUTCOME, 3).epoch = Epochs.createEpoch(8, 0);
        assertOnlyViolation(ViolationKind.WRONG_EMITTER, "epoch=8.0, expectedPartitionId=none");
    }

    @Test
    void shouldDetectOldOwnerThatKeepsEmitting() {
        venue.takeOverPair(1, 6);
        submitOrder(1, 1, Side.BUY);
        venue.getUndeliveredEvents(1).get(0).epoch = Epochs.createEpoch(1, 0);
        venue.getUndeliveredEvents(1).get(0).partitionId = 1;
        assertOnlyViolation(ViolationKind.STALE_EMITTER, "sequence=6, partitionId=1, epoch=1.0, nextEpoch=2.0");
    }

    @Test
    void shouldDetectEpochStartedTwice() {
        venue.startEpoch(1, venue.getEpoch(1), 1);
        assertViolation(ViolationKind.INVALID_EPOCH, "sequence=5", "a new term after epoch 1.0");
    }

    @Test
    void shouldDetectHandoffWithoutSeal() {
        venue.startEpoch(1, venue.getEpoch(1) + 1, 6);
        assertOnlyViolation(ViolationKind.INVALID_EPOCH, "actual=(epoch 1.1, partition 6");
    }

    @Test
    void shouldDetectHandoffToOtherPartitionThanSealNames() {
        venue.sealEpoch(1, 5);
        venue.startEpoch(1, venue.getEpoch(1) + 1, 6);
        assertViolation(ViolationKind.INVALID_EPOCH, "(epoch 1.1, partition 5", "actual=(epoch 1.1, partition 6");
    }

    @Test
    void shouldDetectSealThatGrantsNewTerm() {
        venue.appendEpochEntry(1, EntryType.SEAL, Epochs.createEpoch(2, 0), 5);
        assertOnlyViolation(ViolationKind.INVALID_EPOCH, "a SEAL that grants epoch 1.1");
    }

    @Test
    void shouldDetectEntryAfterSeal() {
        venue.sealEpoch(1, 5);
        submitOrder(1, 1, Side.BUY);
        assertOnlyViolation(ViolationKind.ENTRY_AFTER_SEAL, "pairId=1, sequence=6, epoch=1.0", "NEW_ORDER");
    }

    @Test
    void shouldDetectDuplicateEntryAfterSeal() {
        byte[] entry = submitOrder(1, 1, Side.BUY);
        venue.sealEpoch(1, 5);
        venue.appendEntry(1, entry);
        venue.startEpoch(1, venue.getEpoch(1) + 1, 5);
        assertOnlyViolation(ViolationKind.ENTRY_AFTER_SEAL, "sealEntrySequence=6, actualEntrySequence=8");
    }
}
