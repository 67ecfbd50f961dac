package io.beacon.node.warmup;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.FollowPairEncoder;
import io.beacon.protocol.codec.MigratePairEncoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.protocol.codec.TakeOverPairEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Plays the coordinator during warm-up: gives each of two partitions a pair, and moves the first pair back and forth. */
final class WarmUpCoordinator implements ConnectionHandler {
    /** The moves repeat in this order. */
    private enum Move {
        SNAPSHOT,
        SNAPSHOT_WITH_RETAINED_SOURCE,
        /** The fenced owner becomes the standby. */
        TAKEOVER,
        HANDOFF_TO_STANDBY
    }

    private static final int MOVED_PAIR_ID = 1;
    private static final int[][] PAIR_IDS_BY_PARTITION_ID = {{Records.SESSION_REGISTRY_PAIR_ID, MOVED_PAIR_ID}, {2}};
    private static final long MOVE_INTERVAL_NANOS = 10_000_000;

    private final Environment environment;
    private final MessageBuffer message = new MessageBuffer();
    private final PartitionLoadDecoder load = new PartitionLoadDecoder();
    private final Int2ObjectHashMap<Connection> connectionsByPartitionId = new Int2ObjectHashMap<>();
    private int moveCount;
    private long lastMoveNanos;

    /** An owner reports this epoch until it learns that it is fenced. */
    private long replacedEpoch = Epochs.NONE;

    WarmUpCoordinator(Environment environment) {
        this.environment = environment;
        lastMoveNanos = environment.getMonotonicNanos();
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != PartitionLoadDecoder.TEMPLATE_ID) {
            return;
        }
        int partitionId = Messages.wrapMessage(load, buffer, offset).partitionId();
        if (connectionsByPartitionId.put(partitionId, connection) == null) {
            for (int pairId : PAIR_IDS_BY_PARTITION_ID[partitionId]) {
                orderTakeover(connection, pairId, Epochs.NONE);
            }
        }
        for (PartitionLoadDecoder.PairsDecoder pair : load.pairs()) {
            if (pair.pairId() == MOVED_PAIR_ID
                    && pair.role() == PairRole.OWNER
                    && pair.migrationId() == 0
                    && pair.epoch() > replacedEpoch
                    && environment.getMonotonicNanos() - lastMoveNanos > MOVE_INTERVAL_NANOS) {
                orderNextMove(connection, pair.epoch(), 1 - partitionId);
            }
        }
    }

    long getMoveCount() {
        return moveCount;
    }

    private void orderNextMove(Connection owner, long epoch, int targetPartitionId) {
        Connection target = connectionsByPartitionId.get(targetPartitionId);
        if (target == null) {
            return;
        }
        lastMoveNanos = environment.getMonotonicNanos();
        Move move = Move.values()[moveCount++ % Move.values().length];
        if (move == Move.TAKEOVER) {
            replacedEpoch = epoch;
            orderTakeover(target, MOVED_PAIR_ID, epoch);
            return;
        }
        message.beginMessage(new MigratePairEncoder())
                .migrationId(moveCount)
                .pairId(MOVED_PAIR_ID)
                .epoch(epoch)
                .targetPartitionId(targetPartitionId)
                .requestedByOperator(BooleanType.FALSE);
        owner.send(message.getBuffer(), message.getLength());
        if (move == Move.SNAPSHOT_WITH_RETAINED_SOURCE) {
            message.beginMessage(new FollowPairEncoder()).pairId(MOVED_PAIR_ID);
            owner.send(message.getBuffer(), message.getLength());
        }
    }

    private void orderTakeover(Connection successor, int pairId, long observedEpoch) {
        message.beginMessage(new TakeOverPairEncoder())
                .observedSequence(0)
                .observedTimestampNanos(0)
                .expiryMonotonicNanos(Long.MAX_VALUE)
                .acceptanceGeneration(0)
                .maxDiskGeneration(0)
                .pairId(pairId)
                .observedEpoch(observedEpoch);
        successor.send(message.getBuffer(), message.getLength());
    }
}
