package io.beacon.coordinator;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.loss.JournalLosses;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AbortMigrationEncoder;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CommittedEntryEncoder;
import io.beacon.protocol.codec.DelegateCheckpointsEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FollowPairEncoder;
import io.beacon.protocol.codec.MigratePairEncoder;
import io.beacon.protocol.codec.ReleasePairEncoder;
import io.beacon.protocol.codec.ReserveMemoryEncoder;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.SubmitEntryEncoder;
import io.beacon.protocol.codec.TakeOverPairEncoder;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Connection;
import io.beacon.runtime.RunClock;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the leader's messages to partitions. Any may be lost; callers repeat until a report shows the effect. */
public final class Instructions {
    public static final long REPEAT_INTERVAL_MILLIS = 100;

    private static final long MAX_QUEUED_BYTES = 4 << 20;
    private static final UnsafeBuffer NO_PAYLOAD = new UnsafeBuffer(new byte[0]);

    private final MessageBuffer message = new MessageBuffer();

    public void sendTakeOver(
            PartitionView partition, PairView pair, JournalLosses losses, long maxDiskGeneration, long validityNanos) {
        JournalLosses.LogEntry required = losses.getNewestGroupEntry(pair);
        message.beginMessage(new TakeOverPairEncoder())
                .pairId(pair.getId())
                .lossAccepted(
                        losses.hasAcceptedLoss(pair.definition.journalGroup()) ? BooleanType.TRUE : BooleanType.FALSE)
                .maxDiskGeneration(maxDiskGeneration)
                .acceptanceGeneration(
                        losses.getAcceptance(pair.definition.journalGroup()).generation())
                .expectedSizeBytes(pair.getSizeBytes())
                .requiredLogId(required.logId())
                .requiredSequence(required.entry().sequence())
                .requiredTimestampNanos(required.entry().timestampNanos())
                .observedEpoch(pair.highestEpoch)
                .observedSequence(pair.newestEntry.sequence())
                .observedTimestampNanos(pair.newestEntry.timestampNanos())
                .expiryMonotonicNanos(partition.sampledMonotonicNanos + validityNanos);
        byte[] payload = pair.lastOwner == null ? null : pair.lastOwner.disconnectedGateways;
        sendMessage(partition, payload == null ? NO_PAYLOAD : new UnsafeBuffer(payload));
    }

    public void sendRequiredEntry(PartitionView partition, JournalLosses.LogEntry required, long maxDiskGeneration) {
        message.beginMessage(new CommittedEntryEncoder())
                .pairId(required.logId())
                .sequence(required.entry().sequence())
                .timestampNanos(required.entry().timestampNanos())
                .maxDiskGeneration(maxDiskGeneration);
        sendMessage(partition, NO_PAYLOAD);
    }

    public void sendFollow(PartitionView partition, PairView pair) {
        message.beginMessage(new FollowPairEncoder()).pairId(pair.getId());
        sendMessage(partition, NO_PAYLOAD);
    }

    public void sendCheckpointDelegation(PairCopy owner, PairCopy standby) {
        message.beginMessage(new DelegateCheckpointsEncoder())
                .pairId(owner.pair.getId())
                .checkpointSequence(Math.max(owner.checkpointSequence, standby.checkpointSequence));
        sendMessage(owner.partition, NO_PAYLOAD);
        sendMessage(standby.partition, NO_PAYLOAD);
    }

    void sendMemoryReservation(PartitionView spare, long sizeBytes) {
        message.beginMessage(new ReserveMemoryEncoder()).sizeBytes(sizeBytes);
        sendMessage(spare, NO_PAYLOAD);
    }

    /** Returns false, and sends nothing, if the copy was released within the repeat interval. */
    public boolean sendRelease(PairCopy copy, RunClock clock) {
        return sendRelease(copy, copy.pair.highestEpoch, clock);
    }

    /** Also releases an owner whose epoch is below endEpoch. */
    public boolean sendRelease(PairCopy copy, long endEpoch, RunClock clock) {
        if (!clock.hasElapsed(copy.releaseSentNanos, REPEAT_INTERVAL_MILLIS)) {
            return false;
        }
        copy.releaseSentNanos = clock.getNanos();
        sendRelease(copy.partition, copy.pair, endEpoch);
        return true;
    }

    public void sendRelease(PartitionView partition, PairView pair, long endEpoch) {
        message.beginMessage(new ReleasePairEncoder()).pairId(pair.getId()).observedEpoch(endEpoch);
        sendMessage(partition, NO_PAYLOAD);
    }

    public void sendMigrate(PartitionView source, MigrationRecord migration) {
        message.beginMessage(new MigratePairEncoder())
                .migrationId(migration.migrationId())
                .pairId(migration.pairId())
                .epoch(migration.sourceEpoch())
                .targetPartitionId(migration.targetPartitionId())
                .requestedByOperator(
                        migration.trigger() == MigrationRecord.Trigger.OPERATOR ? BooleanType.TRUE : BooleanType.FALSE);
        sendMessage(source, NO_PAYLOAD);
    }

    public void sendAbort(PartitionView source, MigrationRecord migration, AbortReason reason) {
        message.beginMessage(new AbortMigrationEncoder())
                .migrationId(migration.migrationId())
                .pairId(migration.pairId())
                .reason(reason);
        sendMessage(source, NO_PAYLOAD);
    }

    public void sendTradingStatus(PairCopy owner, TradingStatus status, long revision, long auctionEndNanos) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new StatusEntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.TRADING_STATUS)
                .tradingStatus(status)
                .revision(revision)
                .auctionEndNanos(auctionEndNanos);
        message.beginMessage(new SubmitEntryEncoder()).pairId(owner.pair.getId());
        sendMessage(owner.partition, entry);
    }

    private void sendMessage(PartitionView partition, UnsafeBuffer payload) {
        Connection connection = partition.connection;
        if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
            connection.send(message.getBuffer(), message.getLength(), payload, 0, payload.capacity());
        }
    }
}
