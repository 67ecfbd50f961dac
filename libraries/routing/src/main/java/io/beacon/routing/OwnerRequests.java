package io.beacon.routing;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.ConfirmOwnerEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import io.beacon.protocol.codec.SubscribeEncoder;
import io.beacon.protocol.codec.UnsubscribeEncoder;
import io.beacon.routing.rows.CommandRow;
import io.beacon.routing.rows.CommandRowWriter;
import io.beacon.routing.rows.LegacyCommandBatches;
import io.beacon.routing.rows.OpenFrames;
import io.beacon.runtime.Connection;
import org.jspecify.annotations.Nullable;

/** Encodes and sends what a consumer asks of the owners of pairs. Used on the environment's thread. */
final class OwnerRequests {
    private final int gatewayId;
    private final MessageBuffer message = new MessageBuffer();
    private final SubscribeEncoder subscribeEncoder = new SubscribeEncoder();
    private final OpenFrames openFrames = new OpenFrames();
    private final CommandRow commandRow = new CommandRow();
    private final EntryCodec entryCodec = new EntryCodec();
    private boolean rowsEnabled;
    private int lastSubscriptionId;

    OwnerRequests(int gatewayId) {
        this.gatewayId = gatewayId;
    }

    void updateCatalog(Catalog catalog) {
        rowsEnabled = catalog.isEnabled(Feature.LINK_ROWS);
    }

    /** Every later frame for connection must go through the result, which keeps it in order with the commands. */
    CommandRowWriter createWriter(Connection connection) {
        return new CommandRowWriter(connection, openFrames, entryCodec);
    }

    void sendConfirmOwner(@Nullable Connection connection, int pairId, long requestId) {
        if (connection != null) {
            message.beginMessage(new ConfirmOwnerEncoder()).pairId(pairId).requestId(requestId);
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    /** Returns the new subscriptionId, which is never 0. */
    int sendSubscribe(Connection connection, int pairId, long epoch, long cursor, EntryMark cursorEntry) {
        lastSubscriptionId = lastSubscriptionId == Integer.MAX_VALUE ? 1 : lastSubscriptionId + 1;
        message.beginMessage(subscribeEncoder)
                .pairId(pairId)
                .subscriptionId(lastSubscriptionId)
                .epoch(epoch)
                .cursor(cursor)
                .entrySequence(cursorEntry.sequence())
                .entryTimestampNanos(cursorEntry.timestampNanos())
                .gatewayId(gatewayId);
        connection.send(message.getBuffer(), message.getLength());
        return lastSubscriptionId;
    }

    void sendUnsubscribe(Connection connection, int pairId) {
        message.beginMessage(new UnsubscribeEncoder()).pairId(pairId);
        connection.send(message.getBuffer(), message.getLength());
    }

    void sendOutcomeRead(Connection connection, int pairId, int requestId, long cursor) {
        message.beginMessage(new ReadGatewayOutcomesEncoder())
                .pairId(pairId)
                .requestId(requestId)
                .gatewayId(gatewayId)
                .cursor(cursor);
        connection.send(message.getBuffer(), message.getLength());
    }

    /** Returns the row that {@link #sendCommandRow} sends. */
    CommandRow getCommandRow() {
        return commandRow;
    }

    void sendCommandRow(CommandRowWriter connection, long epoch) {
        if (rowsEnabled) {
            connection.addRow(commandRow);
        } else {
            LegacyCommandBatches.sendBatch(connection, message, entryCodec, commandRow, epoch);
        }
    }

    void sendCommandFrames() {
        openFrames.sendFrames();
    }
}
