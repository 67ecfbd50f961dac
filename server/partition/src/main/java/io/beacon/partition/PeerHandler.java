package io.beacon.partition;

import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.ConsumerHelloDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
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
    private final CommandBatchDecoder batchDecoder = new CommandBatchDecoder();
    private final SubscribeDecoder subscribeDecoder = new SubscribeDecoder();
    private final PingEncoder ping = new PingEncoder();
    private @Nullable TargetMigration migration;

    PeerHandler(PartitionContext context) {
        this.context = context;
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (migration != null) {
            migration.onFrame(connection, buffer, offset, length);
            return;
        }
        switch (Messages.getTemplateId(buffer, offset)) {
            case CommandBatchDecoder.TEMPLATE_ID -> onCommandBatch(connection, buffer, offset, length);
            case SubscribeDecoder.TEMPLATE_ID ->
                onSubscribe(connection, Messages.wrapMessage(subscribeDecoder, buffer, offset));
            case ConsumerHelloDecoder.TEMPLATE_ID ->
                onConsumerHello(connection, Messages.wrapMessage(new ConsumerHelloDecoder(), buffer, offset));
            case ReadGatewayOutcomesDecoder.TEMPLATE_ID ->
                onOutcomeRead(connection, Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset));
            case PingEncoder.TEMPLATE_ID -> {
                context.message.beginMessage(ping);
                context.sendMessage(connection);
            }
            case MigrationOfferDecoder.TEMPLATE_ID ->
                onMigrationOffer(connection, Messages.wrapMessage(new MigrationOfferDecoder(), buffer, offset));
            default -> connection.close();
        }
    }

    @Override
    public void onClose(Connection connection) {
        if (migration != null) {
            migration.onClose(connection);
            return;
        }
        context.routes.removeConsumer(connection);
        for (HostedPair pair : context.pairs.getPairs()) {
            if (pair instanceof OwnedPair owned) {
                owned.publisher.removeSubscription(connection);
                owned.regeneration.removeRequest(connection);
            }
        }
    }

    /** A batch in another epoch is discarded: its subscription has been rejected, so the gateway resends it. */
    private void onCommandBatch(Connection connection, DirectBuffer buffer, int offset, int length) {
        Messages.wrapMessage(batchDecoder, buffer, offset);
        OwnedPair owner = findOwner(batchDecoder.pairId(), batchDecoder.epoch());
        if (owner != null) {
            int payloadOffset = Messages.getPayloadOffset(buffer, offset);
            owner.onCommandBatch(connection, batchDecoder, buffer, payloadOffset, offset + length - payloadOffset);
        }
    }

    private void onSubscribe(Connection connection, SubscribeDecoder request) {
        OwnedPair owner = findOwner(request.pairId(), request.epoch());
        EntryMark entry = new EntryMark(request.entrySequence(), request.entryTimestampNanos());
        SubscriptionRejection rejection = owner == null ? null : owner.cursors.findRejection(entry);
        if (rejection != null) {
            context.routes.rejectSubscription(connection, request.pairId(), request.subscriptionId(), rejection, 0);
        } else if (owner != null
                && owner.gatewayLossDetector.admitSubscription(request.gatewayId(), request.cursor())) {
            owner.regeneration.removeRequest(connection);
            owner.publisher.addSubscription(
                    connection, request.subscriptionId(), request.gatewayId(), request.cursor());
        } else {
            context.routes.rejectSubscription(
                    connection, request.pairId(), request.subscriptionId(), SubscriptionRejection.WRONG_EPOCH, 0);
        }
    }

    /** Any other partition ignores the request; the gateway repeats it, and follows the next route. */
    private void onOutcomeRead(Connection connection, ReadGatewayOutcomesDecoder request) {
        if (context.pairs.findPair(request.pairId()) instanceof OwnedPair owned && owned.getRole() == PairRole.OWNER) {
            owned.regeneration.addRequest(connection, request);
        }
    }

    private void onConsumerHello(Connection connection, ConsumerHelloDecoder hello) {
        context.routes.addConsumer(connection, hello.gatewayId());
        for (HostedPair pair : context.pairs.getPairs()) {
            if (pair instanceof OwnedPair) {
                context.routes.sendRoute(connection, pair.getPairId());
            }
        }
    }

    private void onMigrationOffer(Connection connection, MigrationOfferDecoder offer) {
        if (!context.pages.canHostPair(offer.pairId(), offer.sizeBytes())) {
            LOG.warn(
                    "refused a pair that does not fit: pairId={}, sizeBytes={}, availableBytes={}",
                    offer.pairId(),
                    offer.sizeBytes(),
                    context.pages.getAvailableBytes());
            connection.close();
            return;
        }
        PairDefinition definition = context.coordinators.getCatalog().findPair(offer.pairId());
        HostedPair pair = context.pairs.findPair(offer.pairId());
        if (pair instanceof OwnedPair owned && owned.getEpoch() < offer.epoch()) {
            pair = owned.becomeFollower();
        } else if (pair == null && definition != null) {
            pair = new FollowedPair(context, definition);
        }
        if (pair instanceof FollowedPair follower && follower.canAcceptOffer(offer)) {
            migration = new TargetMigration(context, follower, connection, offer);
            migration.start();
        } else {
            connection.close();
        }
    }

    private @Nullable OwnedPair findOwner(int pairId, long epoch) {
        return context.pairs.findPair(pairId) instanceof OwnedPair owned && owned.isAcceptingEpoch(epoch)
                ? owned
                : null;
    }
}
