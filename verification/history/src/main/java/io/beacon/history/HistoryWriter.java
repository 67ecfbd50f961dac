package io.beacon.history;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Records what the clients and subscribers of one thread send and receive, in the order of events. A clientId names one
 * client with its resume state, across connections; it and a subscriberId need to be unique only in this writer. Times
 * are exported, and no check depends on them. Not thread safe.
 */
public final class HistoryWriter {
    private final int writerIndex;
    private final BlockSink sink;
    private final OpenBlock clientBlock = new OpenBlock(BlockHeader.NO_PAIR_ID, 0);
    private final ExpandableArrayBuffer clientRecords = clientBlock.records;
    private final Long2ObjectHashMap<OpenBlock> streamBlocks = new Long2ObjectHashMap<>();
    private final OutcomeDecoder outcomeDecoder = new OutcomeDecoder();

    HistoryWriter(int writerIndex, BlockSink sink) {
        this.writerIndex = writerIndex;
        this.sink = sink;
    }

    /** Records a Login that was sent; previousGeneration is 0 unless it resumes. */
    public void recordLogin(int clientId, long timeNanos, int previousGeneration) {
        int offset = claimClientRecord(RecordType.LOGIN, clientId, timeNanos);
        clientRecords.putInt(offset + HistoryRecord.GENERATION_OFFSET, previousGeneration);
    }

    /** Records a LoginAccepted message with its cursors. */
    public void recordLoginMessage(int clientId, long timeNanos, LoginAcceptedDecoder login) {
        for (LoginAcceptedDecoder.CursorsDecoder cursor : login.cursors()) {
            recordLoginCursor(clientId, timeNanos, cursor.pairId(), cursor.sequence());
        }
        recordLoginAccepted(
                clientId,
                timeNanos,
                login.sessionId(),
                login.accountId(),
                login.generation(),
                login.firstRequestSequence());
    }

    /** Records one cursor of a LoginAccepted, before {@link #recordLoginAccepted}. */
    public void recordLoginCursor(int clientId, long timeNanos, int pairId, long sequence) {
        int offset = claimClientRecord(RecordType.LOGIN_CURSOR, clientId, timeNanos);
        clientRecords.putInt(offset + HistoryRecord.PAIR_ID_OFFSET, pairId);
        clientRecords.putLong(offset + HistoryRecord.SEQUENCE_OFFSET, sequence);
    }

    public void recordLoginAccepted(
            int clientId, long timeNanos, int sessionId, int accountId, int generation, long firstRequestSequence) {
        int offset = claimClientRecord(RecordType.LOGIN_ACCEPTED, clientId, timeNanos);
        clientRecords.putInt(offset + HistoryRecord.GENERATION_OFFSET, generation);
        clientRecords.putLong(offset + HistoryRecord.SEQUENCE_OFFSET, firstRequestSequence);
        clientRecords.putInt(offset + HistoryRecord.SESSION_ID_OFFSET, sessionId);
        clientRecords.putInt(offset + HistoryRecord.ACCOUNT_ID_OFFSET, accountId);
    }

    /** Records a command that was sent. A field that its message lacks must have the encoded value 0. */
    public void recordCommand(
            int clientId,
            long intendedNanos,
            long sentNanos,
            long requestSequence,
            int pairId,
            EntryType entryType,
            Side side,
            OrderType orderType,
            SelfTradePrevention selfTradePrevention,
            long clientOrderId,
            long price,
            long quantity,
            long newClientOrderId) {
        int offset = claimClientRecord(RecordType.COMMAND, clientId, sentNanos);
        int enums = entryType.value() | side.value() << 8 | orderType.value() << 16 | selfTradePrevention.value() << 24;
        clientRecords.putInt(offset + HistoryRecord.PAIR_ID_OFFSET, pairId);
        clientRecords.putInt(offset + HistoryRecord.ENUMS_OFFSET, enums);
        clientRecords.putLong(offset + HistoryRecord.SEQUENCE_OFFSET, requestSequence);
        clientRecords.putLong(offset + HistoryRecord.CLIENT_ORDER_ID_OFFSET, clientOrderId);
        clientRecords.putLong(offset + HistoryRecord.PRICE_OFFSET, price);
        clientRecords.putLong(offset + HistoryRecord.QUANTITY_OFFSET, quantity);
        clientRecords.putLong(offset + HistoryRecord.RELATED_ID_OFFSET, newClientOrderId);
        clientRecords.putLong(offset + HistoryRecord.SEND_DELAY_OFFSET, sentNanos - intendedNanos);
    }

    /** Records an ExecutionReport, whose outcome is at outcomeOffset. */
    public void recordReport(
            int clientId,
            long timeNanos,
            int pairId,
            int partitionId,
            long epoch,
            DirectBuffer outcome,
            int outcomeOffset) {
        int offset = claimClientRecord(RecordType.REPORT, clientId, timeNanos);
        clientBlock.putDelivery(offset, pairId, partitionId, epoch, outcome, outcomeOffset);
    }

    public void recordRefusal(int clientId, long timeNanos, long requestSequence, RefusalReason reason) {
        int offset = claimClientRecord(RecordType.REFUSAL, clientId, timeNanos);
        clientRecords.putInt(offset + HistoryRecord.REASON_OFFSET, reason.value());
        clientRecords.putLong(offset + HistoryRecord.SEQUENCE_OFFSET, requestSequence);
    }

    /** Records the end of a connection; reason is null without a Disconnect message. The client is expected to resume. */
    public void recordDisconnect(int clientId, long timeNanos, @Nullable DisconnectReason reason) {
        int offset = claimClientRecord(RecordType.DISCONNECT, clientId, timeNanos);
        clientRecords.putInt(offset + HistoryRecord.REASON_OFFSET, reason == null ? 0 : reason.value());
    }

    /** Records that the client has ended and is owed no more reports. Its commands without a result are unresolved. */
    public void recordLogout(int clientId, long timeNanos) {
        claimClientRecord(RecordType.LOGOUT, clientId, timeNanos);
    }

    /** Like {@link #recordLogout}, for a client that crashed or was superseded: it abandons commands without a result. */
    public void recordStateLoss(int clientId, long timeNanos) {
        claimClientRecord(RecordType.STATE_LOSS, clientId, timeNanos);
    }

    /** Records that a client or subscriber discarded an invalid frame, which the history therefore lacks. */
    public void recordProtocolViolation(int clientId, long timeNanos, String description) {
        int offset = claimClientRecord(RecordType.PROTOCOL_VIOLATION, clientId, timeNanos);
        String text = description.substring(0, Math.min(description.length(), HistoryRecord.MAX_TEXT_LENGTH));
        clientRecords.putStringAscii(offset + HistoryRecord.TEXT_OFFSET, text);
    }

    /** Records one outcome of a StreamOutcomes frame, redeliveries included. */
    public void recordStreamOutcome(
            int subscriberId,
            long timeNanos,
            int pairId,
            int partitionId,
            long epoch,
            DirectBuffer outcome,
            int outcomeOffset) {
        if (pairId < 0) {
            throw new IllegalArgumentException("pairId must not be negative: pairId=" + pairId);
        }
        long key = (long) subscriberId << 32 | pairId;
        OpenBlock block = streamBlocks.get(key);
        if (block == null) {
            block = new OpenBlock(pairId, subscriberId);
            streamBlocks.put(key, block);
        }
        long sequence = outcomeDecoder.wrap(outcome, outcomeOffset).sequence();
        if (sequence != block.firstSequence + block.recordCount
                || block.recordCount == BlockHeader.MAX_STREAM_RECORD_COUNT) {
            block.flushBlock();
            block.firstSequence = sequence;
        }
        int offset = block.claimRecord(RecordType.STREAM_OUTCOME, subscriberId, timeNanos);
        block.putDelivery(offset, pairId, partitionId, epoch, outcome, outcomeOffset);
    }

    /**
     * Records that this writer has copied the pair's stream to the end of the journal. lastOwedSequence is its last outcome
     * that clients had time to receive before the recording ended.
     */
    public void recordJournalEnd(long timeNanos, int pairId, long lastOwedSequence) {
        int offset = claimClientRecord(RecordType.JOURNAL_END, 0, timeNanos);
        clientRecords.putInt(offset + HistoryRecord.PAIR_ID_OFFSET, pairId);
        clientRecords.putLong(offset + HistoryRecord.SEQUENCE_OFFSET, lastOwedSequence);
        streamBlocks.values().forEach(OpenBlock::flushBlock);
        streamBlocks.clear();
    }

    /** Passes all buffered records to the sink. */
    void flushBlocks() {
        clientBlock.flushBlock();
        streamBlocks.values().forEach(OpenBlock::flushBlock);
    }

    private int claimClientRecord(RecordType type, int clientId, long timeNanos) {
        if (clientBlock.length + type.length > BlockHeader.MAX_LENGTH) {
            clientBlock.flushBlock();
        }
        return clientBlock.claimRecord(type, clientId, timeNanos);
    }

    private final class OpenBlock {
        final ExpandableArrayBuffer records = new ExpandableArrayBuffer();
        final int pairId;
        final int subscriberId;
        long firstSequence;
        int recordCount;
        int length;

        OpenBlock(int pairId, int subscriberId) {
            this.pairId = pairId;
            this.subscriberId = subscriberId;
        }

        int claimRecord(RecordType type, int clientId, long timeNanos) {
            int offset = length;
            length += type.length;
            recordCount++;
            records.setMemory(offset, type.length, (byte) 0);
            records.putByte(offset, type.code);
            records.putInt(offset + HistoryRecord.CLIENT_ID_OFFSET, clientId);
            records.putLong(offset + HistoryRecord.TIME_OFFSET, timeNanos);
            return offset;
        }

        void putDelivery(
                int offset, int deliveredPairId, int partitionId, long epoch, DirectBuffer outcome, int outcomeOffset) {
            records.putInt(offset + HistoryRecord.PAIR_ID_OFFSET, deliveredPairId);
            records.putInt(offset + HistoryRecord.PARTITION_ID_OFFSET, partitionId);
            records.putLong(offset + HistoryRecord.EPOCH_OFFSET, epoch);
            records.putBytes(offset + HistoryRecord.OUTCOME_OFFSET, outcome, outcomeOffset, Records.OUTCOME_LENGTH);
        }

        void flushBlock() {
            if (recordCount > 0) {
                sink.appendBlock(
                        new BlockHeader(writerIndex, pairId, subscriberId, firstSequence, recordCount, length),
                        records.byteArray());
                firstSequence += recordCount;
                recordCount = 0;
                length = 0;
            }
        }
    }
}
