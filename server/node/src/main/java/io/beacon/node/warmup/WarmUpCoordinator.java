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

/** Plays the coordinator during warm-up: gives each of two partitions a pair, and moves the first pair back and forth. */
final class WarmUpCoordinator implements ConnectionHandler {
    private static final int MOVED_PAIR_ID = 1;
    private static final int[][] PAIR_IDS_BY_PARTITION_ID = {{Records.SESSION_REGISTRY_PAIR_ID, MOVED_PAIR_ID}, {2}};
    private static final long MIGRATION_INTERVAL_NANOS = 10_000_000;

    /** The source of every third migration keeps its copy, so that the next one is a handoff to a standby. */
    private static final int STANDBY_INTERVAL_COUNT = 3;

    private final Environment environment;
    private final MessageBuffer message = new MessageBuffer();
    private final PartitionLoadDecoder load = new PartitionLoadDecoder();
    private final boolean[] assigned = new boolean[2];
    private long migrationCount;
    private long lastMigrationNanos;

    WarmUpCoordinator(Environment environment) {
        this.environment = environment;
        lastMigrationNanos = environment.getMonotonicNanos();
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != PartitionLoadDecoder.TEMPLATE_ID) {
            return;
        }
        int partitionId = Messages.wrapMessage(load, buffer, offset).partitionId();
        if (!assigned[partitionId]) {
            assigned[partitionId] = true;
            for (int pairId : PAIR_IDS_BY_PARTITION_ID[partitionId]) {
                message.beginMessage(new TakeOverPairEncoder())
                        .observedSequence(0)
                        .observedTimestampNanos(0)
                        .expiryMonotonicNanos(Long.MAX_VALUE)
                        .maxDiskGeneration(0)
                        .pairId(pairId)
                        .observedEpoch(Epochs.NONE);
                connection.send(message.getBuffer(), message.getLength());
            }
        }
        for (PartitionLoadDecoder.PairsDecoder pair : load.pairs()) {
            if (pair.pairId() == MOVED_PAIR_ID
                    && pair.role() == PairRole.OWNER
                    && pair.migrationId() == 0
                    && environment.getMonotonicNanos() - lastMigrationNanos > MIGRATION_INTERVAL_NANOS) {
                lastMigrationNanos = environment.getMonotonicNanos();
                message.beginMessage(new MigratePairEncoder())
                        .migrationId(++migrationCount)
                        .pairId(MOVED_PAIR_ID)
                        .epoch(pair.epoch())
                        .targetPartitionId(1 - partitionId)
                        .requestedByOperator(BooleanType.FALSE);
                connection.send(message.getBuffer(), message.getLength());
                if (migrationCount % STANDBY_INTERVAL_COUNT == 0) {
                    message.beginMessage(new FollowPairEncoder()).pairId(MOVED_PAIR_ID);
                    connection.send(message.getBuffer(), message.getLength());
                }
            }
        }
    }

    long getMigrationCount() {
        return migrationCount;
    }
}
