package io.beacon.partition.lifecycle;

import io.beacon.cluster.Catalog;
import io.beacon.journal.client.LogWriter;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.codec.OwnerConfirmedEncoder;
import io.beacon.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Proves to consumers that an owner has not been replaced, which an owner that appends nothing would not notice. */
final class OwnerConfirmer {
    private static final long NO_REQUEST_ID = 0;

    private static final class ConsumerState {
        /** The first round that started after the consumer had connected. */
        final long firstRound;

        long requestId = NO_REQUEST_ID;
        long requestRound;

        ConsumerState(long firstRound) {
            this.firstRound = firstRound;
        }
    }

    private final PartitionContext context;
    private final PairReplica replica;
    private final LogWriter writer;
    private final Sequencer sequencer;
    private final long epochStartSequence;
    private final Map<Connection, ConsumerState> consumers = new LinkedHashMap<>();
    private long requiredRound;
    private long startedRound;
    private long completedRound;

    OwnerConfirmer(
            PartitionContext context,
            PairReplica replica,
            LogWriter writer,
            Sequencer sequencer,
            long epochStartSequence) {
        this.sequencer = sequencer;
        this.context = context;
        this.replica = replica;
        this.writer = writer;
        this.epochStartSequence = epochStartSequence;
    }

    /** Replaces the connection's unanswered request. */
    void addRequest(Connection connection, long requestId) {
        ConsumerState consumer = findOrAddConsumer(connection);
        consumer.requestId = requestId;
        consumer.requestRound = requireRound();
    }

    /** Returns whether the epoch was the newest at some time after connection opened. The first call starts that check. */
    boolean confirmConnection(Connection connection) {
        return findOrAddConsumer(connection).firstRound <= completedRound;
    }

    void removeConsumer(Connection connection) {
        consumers.remove(connection);
    }

    boolean isRoundRequired() {
        return requiredRound > startedRound;
    }

    /** A response must cover the outcomes of all earlier epochs, so no round starts before they are applied. */
    void startRoundIfDue() {
        if (isRoundRequired() && startedRound == completedRound && replica.getAppliedSequence() >= epochStartSequence) {
            startedRound++;
            writer.confirmEpoch(this::completeRound);
        }
    }

    private ConsumerState findOrAddConsumer(Connection connection) {
        return consumers.computeIfAbsent(connection, unused -> new ConsumerState(requireRound()));
    }

    private long requireRound() {
        requiredRound = startedRound + 1;
        return requiredRound;
    }

    private void completeRound() {
        completedRound++;
        Catalog catalog = context.getCatalog();

        consumers.forEach((connection, consumer) -> {
            if (consumer.requestId != NO_REQUEST_ID && consumer.requestRound <= completedRound) {
                context.beginMessage(new OwnerConfirmedEncoder())
                        .pairId(replica.getDefinition().pairId())
                        .requestId(consumer.requestId)
                        .lastSequence(replica.getOutcomes().getNextSequence() - 1)
                        .timestampNanos(sequencer.getOutcomeClockNanos())
                        .catalogVersion(catalog.version())
                        .pairCount(catalog.pairs().size())
                        .appliedSequence(replica.getAppliedSequence())
                        .committedSequence(writer.getCommittedSequence());
                context.sendMessage(connection);
                consumer.requestId = NO_REQUEST_ID;
            }
        });
    }
}
