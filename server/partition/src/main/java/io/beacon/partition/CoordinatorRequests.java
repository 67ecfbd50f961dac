package io.beacon.partition;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.RequiredEntry;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PageAccounting;
import io.beacon.partition.lifecycle.PairLifecycle;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.migration.MigrationReport;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.AbortMigrationDecoder;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CommittedEntryDecoder;
import io.beacon.protocol.codec.DelegateCheckpointsDecoder;
import io.beacon.protocol.codec.FollowPairDecoder;
import io.beacon.protocol.codec.MigratePairDecoder;
import io.beacon.protocol.codec.ReleasePairDecoder;
import io.beacon.protocol.codec.ReserveMemoryDecoder;
import io.beacon.protocol.codec.SubmitEntryDecoder;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** Decodes the coordinators' requests and passes them to the pairs. */
final class CoordinatorRequests {
    private final PartitionContext context;
    private final PairTable pairs;
    private final PageAccounting pages;
    private final MigrationObserver observer;
    private final List<MigrationReport> migrations = new ArrayList<>();

    CoordinatorRequests(PartitionContext context, PairTable pairs, PageAccounting pages, MigrationObserver observer) {
        this.pages = pages;
        this.context = context;
        this.pairs = pairs;
        this.observer = observer;
    }

    void onMessage(DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case TakeOverPairDecoder.TEMPLATE_ID ->
                takeOverPair(
                        Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset),
                        DisconnectedGateways.decodePayload(buffer, offset, length));
            case CommittedEntryDecoder.TEMPLATE_ID -> {
                CommittedEntryDecoder entry = Messages.wrapMessage(new CommittedEntryDecoder(), buffer, offset);
                JournalClient journal = findJournal(entry.pairId());
                if (journal != null) {
                    // Only a leader sends it, so it also replaces the limit of an acting leader's order.
                    journal.setMaxGeneration(
                            entry.maxDiskGeneration() == CommittedEntryDecoder.maxDiskGenerationNullValue()
                                    ? Long.MAX_VALUE
                                    : entry.maxDiskGeneration());
                    requireEntry(journal, entry.pairId(), new EntryMark(entry.sequence(), entry.timestampNanos()));
                }
            }
            case FollowPairDecoder.TEMPLATE_ID ->
                followPair(Messages.wrapMessage(new FollowPairDecoder(), buffer, offset));
            case ReleasePairDecoder.TEMPLATE_ID ->
                releasePair(Messages.wrapMessage(new ReleasePairDecoder(), buffer, offset));
            case DelegateCheckpointsDecoder.TEMPLATE_ID ->
                delegateCheckpoints(Messages.wrapMessage(new DelegateCheckpointsDecoder(), buffer, offset));
            case ReserveMemoryDecoder.TEMPLATE_ID ->
                pairs.getMemoryReserve()
                        .setExpectedPairBytes(Messages.wrapMessage(new ReserveMemoryDecoder(), buffer, offset)
                                .sizeBytes());
            case MigratePairDecoder.TEMPLATE_ID ->
                migratePair(Messages.wrapMessage(new MigratePairDecoder(), buffer, offset));
            case AbortMigrationDecoder.TEMPLATE_ID ->
                abortMigration(Messages.wrapMessage(new AbortMigrationDecoder(), buffer, offset));
            case SubmitEntryDecoder.TEMPLATE_ID -> submitEntry(buffer, offset);
            default -> {} // From a newer version.
        }
    }

    /** Sends the status of running and recently ended migrations. */
    void broadcastResults() {
        for (int index = migrations.size() - 1; index >= 0; index--) {
            if (migrations.get(index).isExpired()) {
                migrations.remove(index);
            } else {
                migrations.get(index).broadcastStatus();
            }
        }
    }

    private void submitEntry(DirectBuffer buffer, int offset) {
        SubmitEntryDecoder request = Messages.wrapMessage(new SubmitEntryDecoder(), buffer, offset);
        OwnedPair owned = pairs.findOwnedPair(request.pairId());
        if (owned != null) {
            owned.submitEntry(buffer, Messages.getPayloadOffset(buffer, offset));
        }
    }

    private void takeOverPair(TakeOverPairDecoder request, Int2IntHashMap disconnectedMillis) {
        if (context.getNanos() > request.expiryMonotonicNanos()) {
            return; // A leader that still needs the takeover repeats its order.
        }
        PairLifecycle pair = pairs.findOrAddPair(request.pairId());
        if (pair != null && !pages.hasHeapForOwner(request.pairId())) {
            pages.refuseTakeover(pair);
        } else if (pair != null) {
            JournalClient journal = findJournal(request.pairId());
            if (journal != null) {
                // EPOCH_START names the disks' history, so they must have applied the acceptance.
                journal.setGenerationRange(request.acceptanceGeneration(), request.maxDiskGeneration());
                if (request.lossAccepted() == BooleanType.TRUE) {
                    journal.recordAcceptedLoss();
                }
                requireEntry(
                        journal,
                        request.requiredLogId(),
                        new EntryMark(request.requiredSequence(), request.requiredTimestampNanos()));
            }
            pair.setExpectedSizeBytes(request.expectedSizeBytes());
            pair.requestTakeover(
                    request.observedEpoch(),
                    new EntryMark(request.observedSequence(), request.observedTimestampNanos()),
                    disconnectedMillis,
                    request.expiryMonotonicNanos());
        }
    }

    private @Nullable JournalClient findJournal(int pairId) {
        PairDefinition definition = context.getCatalog().findPair(pairId);
        return definition == null ? null : context.getJournal(definition);
    }

    private void requireEntry(JournalClient journal, int logId, EntryMark entry) {
        Runnable onAccepted = () -> journal.setRequiredEntry(RequiredEntry.NONE);
        journal.setRequiredEntry(new RequiredEntry(
                logId, entry.sequence(), () -> context.getLosses().reportLoss(logId, entry, "a takeover", onAccepted)));
    }

    private void followPair(FollowPairDecoder request) {
        PairLifecycle pair =
                pages.hasHeapForStandby() ? pairs.findOrAddPair(request.pairId()) : pairs.findPair(request.pairId());
        if (pair != null) {
            pair.requestStandby();
        }
    }

    private void releasePair(ReleasePairDecoder request) {
        PairLifecycle pair = pairs.findPair(request.pairId());
        if (pair != null) {
            pair.requestRelease(request.observedEpoch());
        }
    }

    private void delegateCheckpoints(DelegateCheckpointsDecoder request) {
        PairLifecycle pair = pairs.findPair(request.pairId());
        if (pair != null) {
            pair.delegateCheckpoints(request.checkpointSequence());
        }
    }

    private void migratePair(MigratePairDecoder request) {
        for (MigrationReport known : migrations) {
            if (known.getMigrationId() == request.migrationId()) {
                return;
            }
        }
        MigrationReport report = new MigrationReport(context, observer, pairs::markChanged, request);
        migrations.add(report);
        Member target = context.getCatalog().findMember(Role.PARTITION, request.targetPartitionId());
        PairLifecycle pair = pairs.findPair(request.pairId());
        if (target == null
                || target.index() == context.getPartitionId()
                || pair == null
                || !pair.tryStartMigration(report, target.getInternalAddress())) {
            report.recordAbort(AbortReason.SOURCE_REFUSED);
        }
    }

    private void abortMigration(AbortMigrationDecoder request) {
        OwnedPair owned = pairs.findOwnedPair(request.pairId());
        if (owned != null) {
            owned.getMigration().abortMigration(request.migrationId(), request.reason());
        }
    }
}
