package io.beacon.routing.rows;

import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.CommandBatchEncoder;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;

/** Translates between a row and the CommandBatch of release 0.5.0. Delete it together with Feature.LINK_ROWS. */
public final class LegacyCommandBatches {
    private LegacyCommandBatches() {}

    /** epoch is that of the row's subscription. */
    public static void sendBatch(
            Connection connection, MessageBuffer message, EntryCodec codec, CommandRow row, long epoch) {
        message.beginMessage(new CommandBatchEncoder())
                .pairId(row.pairId)
                .subscriptionId(row.subscriptionId)
                .epoch(epoch)
                .firstCommandNumber(row.firstRecordNumber)
                .orderCount(row.orderCount)
                .cancelCount(row.cancelCount)
                .offeredCount(row.offeredCount);
        int payloadLength = codec.encodeEntries(row.records, row.recordOffset, row.recordCount);
        connection.send(message.getBuffer(), message.getLength(), codec.getPayload(), 0, payloadLength);
    }

    /** Ignores the batch's epoch, which the owner has compared when it accepted the subscription. */
    static void decodeBatch(DirectBuffer buffer, int offset, int length, EntryCodec codec, CommandRow row) {
        CommandBatchDecoder batch = Messages.wrapMessage(new CommandBatchDecoder(), buffer, offset);
        row.pairId = batch.pairId();
        row.subscriptionId = batch.subscriptionId();
        row.firstRecordNumber = batch.firstCommandNumber();
        row.orderCount = batch.orderCount();
        row.cancelCount = batch.cancelCount();
        row.offeredCount = batch.offeredCount();
        row.recordCount = codec.decodeFramePayload(buffer, offset, length);
        row.records = codec.getEntries();
        row.recordOffset = 0;
    }
}
