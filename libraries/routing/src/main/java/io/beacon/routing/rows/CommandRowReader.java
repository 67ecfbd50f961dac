package io.beacon.routing.rows;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.CommandDemandDecoder;
import io.beacon.protocol.codec.CommandRowDecoder;
import io.beacon.protocol.codec.CommandRowsDecoder;
import org.agrona.DirectBuffer;

/** Iterates over the rows of one frame of commands at a time. All connections of a thread can share it. */
public final class CommandRowReader {
    private final EntryCodec codec = new EntryCodec();
    private final CommandRowsDecoder frame = new CommandRowsDecoder();
    private final CommandRowDecoder rowDecoder = new CommandRowDecoder();
    private final CommandDemandDecoder demandDecoder = new CommandDemandDecoder();
    private final CommandRow row = new CommandRow();

    public interface Handler {
        /** row and its records are valid only during the call. */
        void onRow(CommandRow row);
    }

    public static boolean hasCommands(int templateId) {
        return templateId == CommandRowsDecoder.TEMPLATE_ID || templateId == CommandBatchDecoder.TEMPLATE_ID;
    }

    /** Requires {@link #hasCommands} for the frame at offset. */
    public void readFrame(DirectBuffer buffer, int offset, int length, Handler handler) {
        if (Messages.getTemplateId(buffer, offset) == CommandBatchDecoder.TEMPLATE_ID) {
            LegacyCommandBatches.decodeBatch(buffer, offset, length, codec, row);
            handler.onRow(row);
            return;
        }
        int rowOffset = Messages.getPayloadOffset(buffer, offset);
        int endOffset = rowOffset + Messages.wrapMessage(frame, buffer, offset).rowBytes();
        int remainingCount = codec.decodeEntries(buffer, endOffset, offset + length - endOffset);
        row.records = codec.getEntries();
        row.recordOffset = 0;
        while (rowOffset < endOffset) {
            rowOffset = decodeRow(buffer, rowOffset);
            remainingCount -= row.recordCount;
            if (remainingCount < 0) {
                throw new IllegalArgumentException(
                        "a row exceeds the frame's records: pairId=" + row.pairId + ", recordCount=" + row.recordCount);
            }
            handler.onRow(row);
            row.recordOffset += row.recordCount * ENTRY_LENGTH;
        }
    }

    /** Returns the offset of the next row. */
    private int decodeRow(DirectBuffer buffer, int offset) {
        rowDecoder.wrap(buffer, offset);
        row.pairId = rowDecoder.pairId();
        row.subscriptionId = rowDecoder.subscriptionId();
        row.firstRecordNumber = rowDecoder.firstRecordNumber();
        row.recordCount = rowDecoder.recordCount();
        int endOffset = offset + CommandRowDecoder.ENCODED_LENGTH;
        if (rowDecoder.hasDemand() == 0) {
            row.orderCount = 0;
            row.cancelCount = 0;
            row.offeredCount = row.recordCount;
            return endOffset;
        }
        demandDecoder.wrap(buffer, endOffset);
        row.orderCount = demandDecoder.orderCount();
        row.cancelCount = demandDecoder.cancelCount();
        row.offeredCount = demandDecoder.offeredCount();
        return endOffset + CommandDemandDecoder.ENCODED_LENGTH;
    }
}
