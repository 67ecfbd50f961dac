package io.beacon.history;

import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.RefusalReason;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A history record that a test can modify before it is written. */
final class HistoryEvent {
    final RecordType type;
    int clientId;
    int sessionId;
    int accountId;
    int generation;
    int pairId;
    int partitionId;
    long epoch;
    long timeNanos;
    /** A request sequence, or the sequence of a login cursor. */
    long sequence;
    /** The entry of a command, or an outcome. */
    byte[] bytes = new byte[0];

    HistoryEvent(RecordType type, int clientId) {
        this.type = type;
        this.clientId = clientId;
    }

    HistoryEvent copyDelivery(RecordType copyType, int copyClientId) {
        HistoryEvent copy = new HistoryEvent(copyType, copyClientId);
        copy.pairId = pairId;
        copy.partitionId = partitionId;
        copy.epoch = epoch;
        copy.bytes = bytes.clone();
        return copy;
    }

    OutcomeDecoder getOutcome() {
        return new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0);
    }

    OutcomeEncoder editOutcome() {
        return new OutcomeEncoder().wrap(new UnsafeBuffer(bytes), 0);
    }

    /** Writes the event with the writer that its clientId selects. */
    void writeTo(List<HistoryWriter> writers) {
        HistoryWriter writer = writers.get(clientId % writers.size());
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        switch (type) {
            case LOGIN -> writer.recordLogin(clientId, timeNanos, generation);
            case LOGIN_CURSOR -> writer.recordLoginCursor(clientId, timeNanos, pairId, sequence);
            case LOGIN_ACCEPTED ->
                writer.recordLoginAccepted(clientId, timeNanos, sessionId, accountId, generation, sequence);
            case COMMAND -> {
                EntryDecoder entry = new EntryDecoder().wrap(buffer, 0);
                writer.recordCommand(
                        clientId,
                        timeNanos - 100,
                        timeNanos,
                        entry.requestSequence(),
                        pairId,
                        entry.entryType(),
                        entry.side(),
                        entry.orderType(),
                        entry.selfTradePrevention(),
                        entry.clientOrderId(),
                        entry.price(),
                        entry.quantity(),
                        entry.relatedId());
            }
            case REPORT -> writer.recordReport(clientId, timeNanos, pairId, partitionId, epoch, buffer, 0);
            case REFUSAL -> writer.recordRefusal(clientId, timeNanos, sequence, RefusalReason.OVERLOADED);
            case DISCONNECT -> writer.recordDisconnect(clientId, timeNanos, null);
            case LOGOUT -> writer.recordLogout(clientId, timeNanos);
            case STATE_LOSS -> writer.recordStateLoss(clientId, timeNanos);
            case STREAM_OUTCOME ->
                writer.recordStreamOutcome(clientId, timeNanos, pairId, partitionId, epoch, buffer, 0);
            case JOURNAL_END -> writer.recordJournalEnd(timeNanos, pairId, sequence);
            case PROTOCOL_VIOLATION -> writer.recordProtocolViolation(clientId, timeNanos, "broken chain");
        }
    }
}
