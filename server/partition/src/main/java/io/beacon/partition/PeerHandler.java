package io.beacon.partition;

import io.beacon.cluster.GatewayIds;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PageAccounting;
import io.beacon.partition.lifecycle.PairLifecycle;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.migration.TargetMigration;
import io.beacon.partition.publisher.ConsumerLink;
import io.beacon.partition.publisher.ConsumerLinks;
import io.beacon.partition.publisher.RouteAnnouncer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CatalogUpdateDecoder;
import io.beacon.protocol.codec.CommitStatusRequestDecoder;
import io.beacon.protocol.codec.ConfirmOwnerDecoder;
import io.beacon.protocol.codec.ConsumerHelloDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.protocol.codec.UnsubscribeDecoder;
import io.beacon.routing.PartitionLinks;
import io.beacon.routing.rows.CommandRow;
import io.beacon.routing.rows.CommandRowReader;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One incoming connection: from a gateway, a feed, or the source of a migration. */
final class PeerHandler implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHandler.class);

    private final PartitionContext context;
    private final PairTable pairs;
    private final PageAccounting pages;
    private final RouteAnnouncer routes;
    private final ConsumerLinks links;
    private final CommandRowReader commandRows;
    private final CommandRowReader.Handler rowHandler = this::onCommandRow;
    private final SubscribeDecoder subscribeDecoder = new SubscribeDecoder();
    private final PingEncoder ping = new PingEncoder();
    private @Nullable TargetMigration migration;

    /** Wraps the connection from its start. A migration does not use it. */
    @SuppressWarnings("NullAway.Init")
    private ConsumerLink link;

    private int gatewayId = Records.NO_GATEWAY_ID;

    /** The handlers of a partition share commandRows. */
    PeerHandler(
            PartitionContext context,
            PairTable pairs,
            PageAccounting pages,
            RouteAnnouncer routes,
            ConsumerLinks links,
            CommandRowReader commandRows) {
        this.context = context;
        this.pairs = pairs;
        this.pages = pages;
        this.routes = routes;
        this.links = links;
        this.commandRows = commandRows;
    }

    @Override
    public void onOpen(Connection connection) {
        link = links.addLink(connection);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (migration != null) {
            migration.onFrame(connection, buffer, offset, length);
            return;
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        if (CommandRowReader.hasCommands(templateId)) {
            commandRows.readFrame(buffer, offset, length, rowHandler);
        } else if (templateId == MigrationOfferDecoder.TEMPLATE_ID) {
            onMigrationOffer(connection, buffer, offset);
        } else {
            onRareFrame(link, templateId, buffer, offset);
        }
    }

    /** The first use of a decoder's class discards the compiled code of the method that creates it. */
    private void onRareFrame(ConsumerLink connection, int templateId, DirectBuffer buffer, int offset) {
        switch (templateId) {
            case SubscribeDecoder.TEMPLATE_ID ->
                onSubscribe(connection, Messages.wrapMessage(subscribeDecoder, buffer, offset));
            case ConsumerHelloDecoder.TEMPLATE_ID ->
                onConsumerHello(connection, Messages.wrapMessage(new ConsumerHelloDecoder(), buffer, offset));
            case ReadGatewayOutcomesDecoder.TEMPLATE_ID ->
                onOutcomeRead(connection, Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset));
            case ReadSessionOutcomesDecoder.TEMPLATE_ID ->
                pairs.getSessionRegeneration()
                        .addRequest(connection, Messages.wrapMessage(new ReadSessionOutcomesDecoder(), buffer, offset));
            case UnsubscribeDecoder.TEMPLATE_ID -> {
                OwnedPair owner = pairs.findOwnedPair(Messages.wrapMessage(new UnsubscribeDecoder(), buffer, offset)
                        .pairId());
                if (owner != null) {
                    owner.removeConsumer(connection);
                }
            }
            case PingEncoder.TEMPLATE_ID -> {
                if (gatewayId != Records.NO_GATEWAY_ID) {
                    context.recordGatewayPing(GatewayIds.getMemberIndex(gatewayId));
                }
                context.beginMessage(ping);
                context.sendMessage(connection);
            }
            case CommitStatusRequestDecoder.TEMPLATE_ID -> onCommitStatusRequest(connection, buffer, offset);
            case ConfirmOwnerDecoder.TEMPLATE_ID ->
                onConfirmOwner(connection, Messages.wrapMessage(new ConfirmOwnerDecoder(), buffer, offset));
            case CatalogUpdateDecoder.TEMPLATE_ID -> routes.sendCatalog(connection);
            default -> connection.close();
        }
    }

    @Override
    public void onClose(Connection connection) {
        if (migration != null) {
            migration.onClose(connection);
        } else {
            routes.removeConsumer(link);
            for (PairLifecycle pair : pairs.getPairs()) {
                if (pair.getState() instanceof OwnedPair owned) {
                    owned.removeConsumer(link);
                }
            }
        }
        links.removeLink(link);
    }

    private void onCommandRow(CommandRow row) {
        OwnedPair owner = pairs.findOwnedPair(row.pairId);
        if (owner != null) {
            owner.onCommandRow(link, row);
        }
    }

    private void onCommitStatusRequest(Connection connection, DirectBuffer buffer, int offset) {
        if (Messages.getPayloadOffset(buffer, offset) > offset + Messages.HEADER_LENGTH) {
            long roundTripNanos = Messages.wrapMessage(new CommitStatusRequestDecoder(), buffer, offset)
                    .roundTripNanos();
            pairs.recordGatewayRoundTrip(roundTripNanos);
            context.getResultLatency().recordGatewayRoundTrip(roundTripNanos);
        }
        context.sendCommitStatus(connection);
    }

    private void onSubscribe(ConsumerLink connection, SubscribeDecoder request) {
        OwnedPair owner = pairs.findOwnedPair(request.pairId());

        SubscriptionRejection rejection =
                owner == null ? SubscriptionRejection.WRONG_EPOCH : owner.addSubscription(connection, request);
        if (rejection != null) {
            routes.rejectSubscription(connection, request.pairId(), request.subscriptionId(), rejection, 0);
        }
    }

    /** Any other partition ignores the request; the gateway repeats it, and follows the next route. */
    private void onOutcomeRead(ConsumerLink connection, ReadGatewayOutcomesDecoder request) {
        OwnedPair owned = pairs.findOwnedPair(request.pairId());
        if (owned != null && owned.getRole() == PairRole.OWNER) {
            owned.regenerateOutcomes(connection, request);
        }
    }

    private void onConfirmOwner(Connection connection, ConfirmOwnerDecoder request) {
        OwnedPair owner = pairs.findOwnedPair(request.pairId());
        if (owner != null) {
            owner.confirmOwner(connection, request.requestId());
        }
    }

    private void onConsumerHello(Connection connection, ConsumerHelloDecoder hello) {
        gatewayId = hello.gatewayId();
        if (hello.feedIndex() != PartitionLinks.NO_FEED_INDEX) {
            context.getFeedLimits().recordFeedMemory(hello.feedIndex(), hello.directMemoryBytes());
            pairs.scheduleOwnedPairs();
        }
        routes.addConsumer(connection, hello.gatewayId());
        for (PairLifecycle pair : pairs.getPairs()) {
            if (pair.getState() instanceof OwnedPair) {
                routes.sendRoute(connection, pair.getState().getPairId());
            }
        }
    }

    private void onMigrationOffer(Connection connection, DirectBuffer buffer, int offset) {
        MigrationOfferDecoder offer = Messages.wrapMessage(new MigrationOfferDecoder(), buffer, offset);
        if (!pages.canHostPair(offer.pairId(), offer.sizeBytes())) {
            LOG.warn(
                    "refused a pair that does not fit: pairId={}, sizeBytes={}, availableBytes={}",
                    offer.pairId(),
                    offer.sizeBytes(),
                    pages.getOwnerAvailableBytes());
            connection.close();
            return;
        }
        PairLifecycle pair = pairs.findOrAddPair(offer.pairId());
        migration = pair == null ? null : pair.acceptOffer(connection, offer);
        if (migration == null) {
            connection.close();
        }
    }
}
