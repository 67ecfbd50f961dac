package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CatalogVersionEncoder;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.CommandRowsDecoder;
import io.beacon.protocol.codec.CommitStatusEncoder;
import io.beacon.protocol.codec.CommitStatusRequestDecoder;
import io.beacon.protocol.codec.ConfirmOwnerDecoder;
import io.beacon.protocol.codec.ConsumerHelloDecoder;
import io.beacon.protocol.codec.OwnerConfirmedEncoder;
import io.beacon.protocol.codec.PingDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedEncoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.routing.link.StreamAcceptor;
import io.beacon.routing.rows.CommandRow;
import io.beacon.routing.rows.CommandRowReader;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The consumer side of a partition, without a journal. A subscription of an earlier epoch gets no further frame. */
final class ScriptedPartition {
    static final class Subscription {
        Connection connection;
        ScriptedPair pair;
        int subscriptionId;
        int gatewayId;
        long epoch;
        long cursor;
        long nextCommandNumber;
        int creditLimit = -1;
    }

    final SimulatedProcess process;
    final List<Subscription> subscriptions = new ArrayList<>();
    int subscribeCount;
    int commandBatchCount;
    boolean announcingRoutes = true;
    /** While false, the owner drops ReadSessionOutcomes and rejects ReadGatewayOutcomes. */
    boolean hasMemoryForCopy = true;
    /** Is announced on each new connection, unless it is 0. */
    long catalogVersion;

    private final int partitionId;
    private final Map<Integer, ScriptedPair> pairs;
    private final List<Connection> connections = new ArrayList<>();
    private final MessageBuffer message = new MessageBuffer();
    private final OutcomeBatches batches = new OutcomeBatches();
    private @Nullable AccessLists accessLists;

    ScriptedPartition(SimulatedWorld world, Member member, Map<Integer, ScriptedPair> pairs) {
        this.pairs = pairs;
        partitionId = member.index();
        process = world.startProcess(member.host(), environment -> {
            environment.listen(
                    member.getInternalAddress(),
                    ConnectionKind.INTERNAL,
                    () -> new StreamAcceptor(environment, Events::new));
            environment.addPoller(this::publishOutcomes);
        });
    }

    /** A gateway uses only a partition that denies the lost ranges of its catalog. */
    void announceAccessLists(AccessLists lists) {
        accessLists = lists;
        process.execute(() -> connections.forEach(connection -> lists.sendUpdate(connection, message)));
    }

    void sendRoute(int pairId, int ownerPartitionId, long epoch) {
        if (announcingRoutes) {
            process.execute(
                    () -> connections.forEach(connection -> sendRoute(connection, pairId, ownerPartitionId, epoch)));
        }
    }

    void sendRejection(Subscription subscription, SubscriptionRejection reason, int ownerPartitionId, long epoch) {
        message.beginMessage(new SubscriptionRejectedEncoder())
                .pairId(subscription.pair.pairId)
                .subscriptionId(subscription.subscriptionId)
                .reason(reason)
                .partitionId(ownerPartitionId)
                .epoch(epoch)
                .historyGeneration(0)
                .firstRetainedSequence(subscription.pair.firstRetainedSequence);
        subscription.connection.send(message.getBuffer(), message.getLength());
    }

    void sendOutcomes(Subscription subscription) {
        ScriptedPair pair = subscription.pair;
        batches.sendBatch(
                subscription.connection,
                pair,
                subscription.subscriptionId,
                subscription.cursor,
                pair.outcomes.size(),
                outcome -> outcome.gatewayId() == subscription.gatewayId);
        subscription.cursor = pair.outcomes.size();
        subscription.creditLimit = pair.creditLimit;
    }

    Subscription getSubscription(int pairId) {
        return subscriptions.stream()
                .filter(subscription -> subscription.pair.pairId == pairId)
                .findFirst()
                .orElseThrow();
    }

    private void sendRoute(Connection connection, int pairId, int ownerPartitionId, long epoch) {
        message.beginMessage(new RouteEncoder())
                .pairId(pairId)
                .partitionId(ownerPartitionId)
                .epoch(epoch)
                .historyGeneration(0)
                .gatewayLossMillis(1000);
        connection.send(message.getBuffer(), message.getLength());
    }

    private boolean isOwner(ScriptedPair pair) {
        return pair.ownerPartitionId == partitionId && pair.active;
    }

    private boolean publishOutcomes() {
        for (ScriptedPair pair : pairs.values()) {
            if (isOwner(pair)) {
                pair.commitEntries(pair.committing ? Integer.MAX_VALUE : 0);
            }
        }
        for (Subscription subscription : subscriptions) {
            ScriptedPair pair = subscription.pair;
            boolean changed =
                    subscription.cursor < pair.outcomes.size() || subscription.creditLimit != pair.creditLimit;
            if (changed && pair.publishing && subscription.epoch == pair.epoch) {
                sendOutcomes(subscription);
            }
        }
        return false;
    }

    private final class Events implements ConnectionHandler {
        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            switch (Messages.getTemplateId(buffer, offset)) {
                case ConsumerHelloDecoder.TEMPLATE_ID -> onHello(connection);
                case SubscribeDecoder.TEMPLATE_ID ->
                    onSubscribe(connection, Messages.wrapMessage(new SubscribeDecoder(), buffer, offset));
                case ConfirmOwnerDecoder.TEMPLATE_ID ->
                    onConfirmOwner(connection, Messages.wrapMessage(new ConfirmOwnerDecoder(), buffer, offset));
                case CommandRowsDecoder.TEMPLATE_ID, CommandBatchDecoder.TEMPLATE_ID ->
                    new CommandRowReader().readFrame(buffer, offset, length, row -> onCommands(connection, row));
                case ReadSessionOutcomesDecoder.TEMPLATE_ID ->
                    onSessionRead(connection, Messages.wrapMessage(new ReadSessionOutcomesDecoder(), buffer, offset));
                case ReadGatewayOutcomesDecoder.TEMPLATE_ID ->
                    onGatewayRead(connection, Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset));
                case CommitStatusRequestDecoder.TEMPLATE_ID -> sendCommitStatus(connection);
                case PingDecoder.TEMPLATE_ID -> {} // Tested in beacon-simulation.
                default -> throw new AssertionError("templateId=" + Messages.getTemplateId(buffer, offset));
            }
        }

        @Override
        public void onClose(Connection connection) {
            connections.remove(connection);
            subscriptions.removeIf(subscription -> subscription.connection == connection);
        }

        private void onSessionRead(Connection connection, ReadSessionOutcomesDecoder request) {
            ScriptedPair pair = pairs.get(request.pairId());
            if (isOwner(pair) && hasMemoryForCopy) {
                batches.sendSessionOutcomes(connection, pair, request);
            }
        }

        private void onGatewayRead(Connection connection, ReadGatewayOutcomesDecoder request) {
            ScriptedPair pair = pairs.get(request.pairId());
            if (isOwner(pair) && hasMemoryForCopy) {
                batches.sendGatewayOutcomes(connection, pair, request, Integer.MAX_VALUE);
            } else if (isOwner(pair)) {
                Subscription read = new Subscription();
                read.connection = connection;
                read.pair = pair;
                read.subscriptionId = request.requestId();
                sendRejection(read, SubscriptionRejection.CURSOR_NOT_RETAINED, partitionId, pair.epoch);
            }
        }

        private void onConfirmOwner(Connection connection, ConfirmOwnerDecoder request) {
            ScriptedPair pair = pairs.get(request.pairId());
            if (isOwner(pair) && pair.committing) {
                List<Integer> knownPairIds = pairs.keySet().stream()
                        .filter(pairId -> pairs.get(pairId).knownToRegistry)
                        .toList();
                message.beginMessage(new OwnerConfirmedEncoder())
                        .pairId(pair.pairId)
                        .requestId(request.requestId())
                        .lastSequence(pair.outcomes.size())
                        .timestampNanos(0)
                        .catalogVersion(0)
                        .pairCount(knownPairIds.size());
                connection.send(message.getBuffer(), message.getLength());
            }
        }

        /** Reports no stall. CommitOutageTest in beacon-simulation covers those. */
        private void sendCommitStatus(Connection connection) {
            CommitStatusEncoder status = message.beginMessage(new CommitStatusEncoder());
            status.journalGroupsCount(0);
            status.pairsCount(0);
            connection.send(message.getBuffer(), message.getLength());
        }

        private void onHello(Connection connection) {
            connections.add(connection);
            if (accessLists != null) {
                accessLists.sendUpdate(connection, message);
            }
            if (catalogVersion > 0) {
                message.beginMessage(new CatalogVersionEncoder())
                        .version(catalogVersion)
                        .pairCount(pairs.size());
                connection.send(message.getBuffer(), message.getLength());
            }
            pairs.values().stream()
                    .filter(ScriptedPartition.this::isOwner)
                    .forEach(pair -> sendRoute(connection, pair.pairId, partitionId, pair.epoch));
        }

        private void onSubscribe(Connection connection, SubscribeDecoder request) {
            subscribeCount++;
            ScriptedPair pair = pairs.get(request.pairId());
            subscriptions.removeIf(previous -> previous.connection == connection && previous.pair == pair);
            Subscription subscription = new Subscription();
            subscription.connection = connection;
            subscription.pair = pair;
            subscription.subscriptionId = request.subscriptionId();
            subscription.gatewayId = request.gatewayId();
            subscription.epoch = request.epoch();
            subscription.cursor = request.cursor() == Records.NEWEST_CURSOR ? pair.outcomes.size() : request.cursor();
            if (!pair.active) {
                sendRejection(subscription, SubscriptionRejection.WRONG_EPOCH, -1, 0);
            } else if (!isOwner(pair) || request.epoch() != pair.epoch) {
                sendRejection(subscription, SubscriptionRejection.WRONG_EPOCH, pair.ownerPartitionId, pair.epoch);
            } else if (subscription.cursor + 1 < pair.firstRetainedSequence) {
                sendRejection(subscription, SubscriptionRejection.CURSOR_NOT_RETAINED, partitionId, pair.epoch);
            } else {
                subscriptions.add(subscription);
            }
        }

        private void onCommands(Connection connection, CommandRow row) {
            commandBatchCount++;
            for (Subscription subscription : subscriptions) {
                if (subscription.connection == connection
                        && subscription.subscriptionId == row.subscriptionId
                        && subscription.epoch == subscription.pair.epoch) {
                    assertThat((short) row.firstRecordNumber).isEqualTo((short) subscription.nextCommandNumber);
                    for (int index = 0; index < row.recordCount; index++) {
                        byte[] entry = new byte[Records.ENTRY_LENGTH];
                        row.records.getBytes(row.recordOffset + index * Records.ENTRY_LENGTH, entry);
                        subscription.pair.uncommittedEntries.add(entry);
                        subscription.nextCommandNumber++;
                    }
                }
            }
        }
    }
}
