package io.beacon.partition;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.AbortMigrationDecoder;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.DelegateCheckpointsDecoder;
import io.beacon.protocol.codec.FollowPairDecoder;
import io.beacon.protocol.codec.MigratePairDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.ReleasePairDecoder;
import io.beacon.protocol.codec.ReserveMemoryDecoder;
import io.beacon.protocol.codec.SubmitEntryDecoder;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the coordinators' requests. Any of them may be repeated, late, or from a former leader; the worst result
 * is a needless takeover or migration, because the journal alone decides who may append.
 */
final class CoordinatorRequests {
    private final PartitionContext context;
    private final List<MigrationReport> migrations = new ArrayList<>();
    private final SubmittedEntries submittedEntries;

    CoordinatorRequests(PartitionContext context) {
        this.context = context;
        submittedEntries = new SubmittedEntries(context);
    }

    void onMessage(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case TakeOverPairDecoder.TEMPLATE_ID ->
                takeOverPair(Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset));
            case FollowPairDecoder.TEMPLATE_ID ->
                followPair(Messages.wrapMessage(new FollowPairDecoder(), buffer, offset));
            case ReleasePairDecoder.TEMPLATE_ID ->
                releasePair(Messages.wrapMessage(new ReleasePairDecoder(), buffer, offset));
            case DelegateCheckpointsDecoder.TEMPLATE_ID ->
                delegateCheckpoints(Messages.wrapMessage(new DelegateCheckpointsDecoder(), buffer, offset));
            case ReserveMemoryDecoder.TEMPLATE_ID ->
                context.memory.setExpectedPairBytes(Messages.wrapMessage(new ReserveMemoryDecoder(), buffer, offset)
                        .sizeBytes());
            case MigratePairDecoder.TEMPLATE_ID ->
                migratePair(Messages.wrapMessage(new MigratePairDecoder(), buffer, offset));
            case AbortMigrationDecoder.TEMPLATE_ID ->
                abortMigration(Messages.wrapMessage(new AbortMigrationDecoder(), buffer, offset));
            case SubmitEntryDecoder.TEMPLATE_ID -> submittedEntries.submitEntry(buffer, offset);
            default -> {} // From a newer version.
        }
    }

    /** Confirms applied entries, and sends the status of running and recently ended migrations. */
    void broadcastResults() {
        submittedEntries.confirmAppliedEntries();
        for (int index = migrations.size() - 1; index >= 0; index--) {
            if (migrations.get(index).isExpired()) {
                migrations.remove(index);
            } else {
                migrations.get(index).broadcastStatus();
            }
        }
    }

    private void takeOverPair(TakeOverPairDecoder request) {
        HostedPair pair = context.pairs.findPair(request.pairId());
        if (pair == null) {
            pair = createFollower(request.pairId());
        } else if (pair instanceof OwnedPair owned && owned.getEpoch() < request.observedEpoch()) {
            pair = owned.becomeFollower();
        }
        if (pair instanceof FollowedPair follower && follower.getEpoch() <= request.observedEpoch()) {
            follower.recordObservedEntry(new EntryMark(request.observedSequence(), request.observedTimestampNanos()));
            follower.requestTakeover(request.observedEpoch());
        }
    }

    private void followPair(FollowPairDecoder request) {
        HostedPair pair = context.pairs.findPair(request.pairId());
        if (pair == null) {
            FollowedPair follower = createFollower(request.pairId());
            if (follower != null) {
                follower.loadCheckpoint();
            }
        } else if (pair instanceof OwnedPair owned) {
            owned.followAfterMigration();
        }
    }

    private void releasePair(ReleasePairDecoder request) {
        HostedPair pair = context.pairs.findPair(request.pairId());
        if (pair == null || pair.getMigrationId() != 0) {
            return; // A migration ends by itself, and reports how.
        }
        if (pair instanceof FollowedPair || pair.getEpoch() < request.observedEpoch()) {
            pair.release();
        }
    }

    private void delegateCheckpoints(DelegateCheckpointsDecoder request) {
        HostedPair pair = context.pairs.findPair(request.pairId());
        PairReplica replica = pair == null ? null : pair.getReplica();
        if (replica != null) {
            replica.checkpoints.recordCheckpoint(request.checkpointSequence());
            replica.checkpoints.renewDelegation();
        }
    }

    private void migratePair(MigratePairDecoder request) {
        for (MigrationReport known : migrations) {
            if (known.migrationId == request.migrationId()) {
                return;
            }
        }
        MigrationReport report = new MigrationReport(context, request);
        migrations.add(report);
        Member target = context.coordinators.getCatalog().findMember(Role.PARTITION, report.targetPartitionId);
        if (target != null
                && target.index() != context.partitionId
                && context.pairs.findPair(report.pairId) instanceof OwnedPair owned
                && owned.getEpoch() == report.epoch
                && owned.getRole() == PairRole.OWNER
                && owned.getMigrationId() == 0) {
            owned.startMigration(report, target.getInternalAddress());
        } else {
            report.recordAbort(AbortReason.SOURCE_REFUSED);
        }
    }

    private void abortMigration(AbortMigrationDecoder request) {
        if (context.pairs.findPair(request.pairId()) instanceof OwnedPair owned) {
            owned.abortMigration(request.migrationId(), request.reason());
        }
    }

    private @Nullable FollowedPair createFollower(int pairId) {
        PairDefinition definition = context.coordinators.getCatalog().findPair(pairId);
        return definition == null ? null : new FollowedPair(context, definition);
    }
}
