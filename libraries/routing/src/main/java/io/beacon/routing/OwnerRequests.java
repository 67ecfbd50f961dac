package io.beacon.routing;

import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.routing.rows.OpenFrames;
import io.beacon.routing.rows.LegacyCommandBatches;
import io.beacon.routing.rows.CommandRowWriter;
import io.beacon.routing.rows.CommandRow;
import io.beacon.cluster.Feature;
import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogAnnouncements;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.OpenedAuctions;
import io.beacon.cluster.Role;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AccessUpdateDecoder;
import io.beacon.protocol.codec.CatalogVersionDecoder;
import io.beacon.protocol.codec.CommandBatchEncoder;
import io.beacon.protocol.codec.CommitStatusDecoder;
import io.beacon.protocol.codec.CommitStatusRequestEncoder;
import io.beacon.protocol.codec.ConfirmOwnerEncoder;
import io.beacon.protocol.codec.ConsumerHelloEncoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OwnerConfirmedDecoder;
import io.beacon.protocol.codec.OwnerHeartbeatDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscribeEncoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.TakeoverReplayDecoder;
import io.beacon.protocol.codec.UnsubscribeEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

import java.util.Collection;
import java.util.function.LongSupplier;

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
