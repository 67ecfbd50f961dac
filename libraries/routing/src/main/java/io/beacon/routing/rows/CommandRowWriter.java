package io.beacon.routing.rows;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.codec.CommandDemandEncoder;
import io.beacon.protocol.codec.CommandRowEncoder;
import io.beacon.protocol.codec.CommandRowsEncoder;
import io.beacon.runtime.Connection;
import org.agrona.ExpandableArrayBuffer;

/** A gateway shard's connection to a partition, which sends the commands of one round as CommandRows. */
public final class CommandRowWriter extends RowConnection {
    /** Keeps the codec's buffers at both ends small enough for the processor's cache. A longer row has a frame of its own. */
    private static final int MAX_FRAME_RECORD_COUNT = 512;

    private final CommandRowsEncoder frame;
    private final EntryCodec codec;
    private final CommandRowEncoder rowEncoder = new CommandRowEncoder();
    private final CommandDemandEncoder demandEncoder = new CommandDemandEncoder();
    private final ExpandableArrayBuffer records = new ExpandableArrayBuffer();
    private int recordCount;

    /** The writers of one thread share codec. */
    public CommandRowWriter(Connection connection, OpenFrames openFrames, EntryCodec codec) {
        this(connection, openFrames, codec, new CommandRowsEncoder());
    }

    private CommandRowWriter(Connection connection, OpenFrames openFrames, EntryCodec codec, CommandRowsEncoder frame) {
        super(connection, openFrames, frame);
        this.codec = codec;
        this.frame = frame;
    }

    public void addRow(CommandRow row) {
        if (recordCount + row.recordCount > MAX_FRAME_RECORD_COUNT) {
            sendOpenFrame();
        }
        boolean hasDemand = row.orderCount != 0 || row.cancelCount != 0 || row.offeredCount != row.recordCount;
        rowEncoder
                .wrap(message, allocateRow(CommandRowEncoder.ENCODED_LENGTH))
                .pairId(row.pairId)
                .subscriptionId(row.subscriptionId)
                .firstRecordNumber((short) row.firstRecordNumber)
                .recordCount(row.recordCount)
                .hasDemand((byte) (hasDemand ? 1 : 0));
        if (hasDemand) {
            demandEncoder
                    .wrap(message, allocateRow(CommandDemandEncoder.ENCODED_LENGTH))
                    .orderCount(row.orderCount)
                    .cancelCount(row.cancelCount)
                    .offeredCount(row.offeredCount);
        }
        records.putBytes(recordCount * ENTRY_LENGTH, row.records, row.recordOffset, row.recordCount * ENTRY_LENGTH);
        recordCount += row.recordCount;
    }

    @Override
    void sendRows(int messageLength, int rowBytes) {
        frame.rowBytes(rowBytes);
        int payloadLength = codec.encodeEntries(records, 0, recordCount);
        connection.send(message, messageLength, codec.getPayload(), 0, payloadLength);
        recordCount = 0;
    }
}
