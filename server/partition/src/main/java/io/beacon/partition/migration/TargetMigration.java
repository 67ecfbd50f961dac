package io.beacon.partition.migration;

import io.beacon.journal.client.JournalClient;
import io.beacon.matching.PairState;
import io.beacon.matching.SnapshotException;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.MemoryReserve;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.HandoffConfirmedEncoder;
import io.beacon.protocol.codec.HandoffDecoder;
import io.beacon.protocol.codec.MigrationAcceptedEncoder;
import io.beacon.protocol.codec.MigrationDiscardDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.MigrationProbeDecoder;
import io.beacon.protocol.codec.MigrationProgressEncoder;
import io.beacon.protocol.codec.TargetTakeoverEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.SnapshotReceiver;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The target's side of a migration: loads the snapshot, reports its progress, and accepts the handoff. */
public final class TargetMigration implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(TargetMigration.class);
    private static final long REPORT_INTERVAL_NANOS = 5_000_000;

    private final PartitionContext context;
    private final MemoryReserve memory;
    private final MigrationTarget pair;
    private final Connection connection;
    private final long migrationId;
    private final long sourceEpoch;
    private final long sizeBytes;
    private final long checkpointSequence;
    private final long extraWorkCount;
    private final Environment.Cancellable timer;
    private final MigrationProbeDecoder probeDecoder = new MigrationProbeDecoder();
    private final MigrationProgressEncoder progressEncoder = new MigrationProgressEncoder();
    private final HandoffDecoder handoffDecoder = new HandoffDecoder();
    private final Runnable confirmation = this::confirmHandoff;
    private @Nullable SnapshotReceiver receiver;
    private boolean accepted;
    private boolean ended;
    private long stepCount;
    private long earliestSealNanos;
    private long maxReportedProbeSequence = -1;
    private long awaitedProbeSequence = -1;

    public TargetMigration(
            PartitionContext context,
            MemoryReserve memory,
            MigrationTarget pair,
            Connection connection,
            MigrationOfferDecoder offer) {
        this.context = context;
        this.memory = memory;
        this.pair = pair;
        this.connection = connection;
        migrationId = offer.migrationId();
        sourceEpoch = offer.epoch();
        sizeBytes = offer.sizeBytes();
        checkpointSequence = offer.checkpointSequence();
        extraWorkCount = offer.extraWorkCount();
        earliestSealNanos = context.getEnvironment().getMonotonicNanos();
        timer = context.getEnvironment().scheduleRepeating(REPORT_INTERVAL_NANOS, this::onTimer);
    }

    public void start() {
        context.getJournal(pair.getDefinition()).probeWriterLinks();
        context.getJournal(pair.getDefinition()).clearAppendProbes(pair.getPairId());
        probeJournal();
        memory.refill();
        acceptIfReady();
    }

    public long getMigrationId() {
        return migrationId;
    }

    public boolean isNewerThan(MigrationOfferDecoder offer) {
        return sourceEpoch > offer.epoch() || (sourceEpoch == offer.epoch() && migrationId > offer.migrationId());
    }

    /** The book may have grown between the offer and the snapshot. */
    public long getSizeBytes() {
        return Math.max(sizeBytes, receiver == null ? 0 : receiver.getSizeBytes());
    }

    public long getReserveBytes() {
        return accepted || pair.getReplica() != null ? 0 : sizeBytes;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        if (ended) {
            return;
        }
        switch (Messages.getTemplateId(buffer, offset)) {
            case MigrationProbeDecoder.TEMPLATE_ID ->
                onProbe(Messages.wrapMessage(probeDecoder, buffer, offset).sequence());
            case HandoffDecoder.TEMPLATE_ID -> onHandoff(buffer, offset, length);
            case MigrationDiscardDecoder.TEMPLATE_ID -> pair.discardCopy();
            default -> onSnapshotFrame(buffer, offset, length);
        }
    }

    @Override
    public void onClose(Connection source) {
        if (!ended) {
            pair.onMigrationLost();
        }
    }

    /** The time that the source waits for this report is its estimate of the drain time, so it is sent at once. */
    public void reportReachedProbe() {
        PairReplica replica = pair.getReplica();
        if (awaitedProbeSequence >= 0
                && canServePair()
                && replica != null
                && !replica.isProbePending()
                && replica.getAppliedSequence() >= awaitedProbeSequence) {
            awaitedProbeSequence = -1;
            sendProgress();
        }
    }

    /** Call before {@link #close}, which a sealed source would otherwise take for a failure of this target. */
    public void announceTakeover() {
        context.beginMessage(new TargetTakeoverEncoder());
        context.sendMessage(connection);
    }

    public void close() {
        end();
        connection.close();
    }

    private void end() {
        ended = true;
        timer.cancel();
        if (receiver != null) {
            receiver.close();
            receiver = null;
        }
    }

    private void onTimer() {
        probeJournal();
        acceptIfReady();
        sendProgress();
    }

    private void acceptIfReady() {
        if (accepted) {
            return;
        }
        boolean needsSnapshot = pair.getReplica() == null;
        if (needsSnapshot && memory.getFreeBytes() < sizeBytes) {
            stepCount = memory.getFreeBytes();
            return;
        }
        accepted = true;
        if (needsSnapshot) {
            receiver = new SnapshotReceiver(pair.getPairId(), context.getAllocator());
        }
        context.beginMessage(new MigrationAcceptedEncoder())
                .incarnation(context.getIncarnation())
                .needsSnapshot(needsSnapshot ? BooleanType.TRUE : BooleanType.FALSE);
        context.sendMessage(connection);
        sendProgress();
    }

    private void onSnapshotFrame(DirectBuffer buffer, int offset, int length) {
        if (receiver == null) {
            return;
        }
        stepCount++;
        try {
            PairState state = receiver.onFrame(connection, buffer, offset, length);
            if (state != null) {
                receiver.close();
                receiver = null;
                pair.recordCheckpoint(checkpointSequence);
                pair.followState(state);
                pair.recordInheritedWork(extraWorkCount);
                probeJournal();
                sendProgress();
            }
        } catch (SnapshotException e) {
            LOG.error("unusable snapshot: pairId={}, migrationId={}", pair.getPairId(), migrationId, e);
            pair.discardCopy();
        }
    }

    private void onProbe(long sequence) {
        PairReplica replica = pair.getReplica();
        if (replica != null) {
            replica.setProbe(sequence);
            awaitedProbeSequence = sequence;
        }
    }

    /** One replica suffices to catch up, but after a cutover without two that commit in time the pair would stall until the source's timeout. */
    private boolean canAppend() {
        JournalClient journal = context.getJournal(pair.getDefinition());
        return journal.isQuorumReachable()
                && journal.isQuorumAccepting(pair.getPairId())
                && journal.canCommitWithin(
                        TimeUnit.MILLISECONDS.toNanos(context.getSettings().handoffTimeoutMillis()));
    }

    private boolean canServePair() {
        PairReplica replica = pair.getReplica();
        return replica != null && canAppend() && hasAccessRevision(replica.getAccessRevision());
    }

    /** An owner whose catalog lacks its log's revision admits nothing, and only a coordinator can send that catalog. */
    private boolean hasAccessRevision(long revision) {
        return context.getAccessRules().revision() >= revision;
    }

    private boolean hasLastAccessRevision(RecordQueue tail) {
        PairReplica replica = pair.getReplica();
        return replica != null
                && hasAccessRevision(replica.findLastAccessRevision(replica.getEntries()))
                && hasAccessRevision(replica.findLastAccessRevision(tail));
    }

    /** Waits for the state, because even a lagging replica would accept an append at the start of the log. */
    private void probeJournal() {
        PairReplica replica = pair.getReplica();
        if (replica != null) {
            context.getJournal(pair.getDefinition()).probeAppend(pair.getPairId(), replica.getAppliedSequence());
        }
    }

    private void sendProgress() {
        PairReplica replica = pair.getReplica();
        long probeSequence = replica == null || !canServePair()
                ? -1
                : replica.getReachedProbe().sequence();
        // The source seals only after a report of its last probe's sequence. A repeated report may follow the seal.
        if (probeSequence > maxReportedProbeSequence) {
            maxReportedProbeSequence = probeSequence;
            earliestSealNanos = context.getEnvironment().getMonotonicNanos();
        }
        context.beginMessage(progressEncoder)
                .stepCount(replica == null ? stepCount : replica.getWorkUnitCount())
                .appliedSequence(replica == null ? -1 : replica.getAppliedSequence())
                .probeSequence(probeSequence)
                .probeHash(replica == null ? 0 : replica.getReachedProbe().stateHash())
                .committedSequence(pair.getKnownCommittedSequence());
        context.sendMessage(connection);
    }

    private void onHandoff(DirectBuffer buffer, int offset, int length) {
        Messages.wrapMessage(handoffDecoder, buffer, offset);
        Int2IntHashMap disconnectedMillis = decodeDisconnectedMillis(handoffDecoder);
        int payloadOffset = handoffDecoder.limit();
        RecordQueue tail = new RecordQueue(context.getEntryPool(), handoffDecoder.firstSequence());
        tail.appendRecords(buffer, payloadOffset, Sequencer.getEntryCount(offset + length - payloadOffset));
        pair.recordCheckpoint(checkpointSequence);
        if (!hasLastAccessRevision(tail)) {
            LOG.warn(
                    "refused a handoff, because the catalog is older than the log: pairId={}, accessRevision={}",
                    pair.getPairId(),
                    context.getAccessRules().revision());
            pair.onMigrationLost();
        } else if (JournalClient.endsWithSeal(tail, Epochs.getNextHandoffEpoch(sourceEpoch), context.getIncarnation())
                && pair.acceptHandoff(
                        sourceEpoch,
                        handoffDecoder.committedSequence(),
                        tail,
                        earliestSealNanos,
                        disconnectedMillis,
                        confirmation)) {
            end();
        } else {
            LOG.warn("refused a stale handoff: pairId={}, epoch={}", pair.getPairId(), Epochs.formatEpoch(sourceEpoch));
            pair.onMigrationLost();
        }
        tail.reset(0);
    }

    private void confirmHandoff() {
        context.beginMessage(new HandoffConfirmedEncoder());
        context.sendMessage(connection);
    }

    private static Int2IntHashMap decodeDisconnectedMillis(HandoffDecoder handoff) {
        Int2IntHashMap millisByGatewayId = new Int2IntHashMap(-1);
        for (HandoffDecoder.DisconnectedGatewaysDecoder gateway : handoff.disconnectedGateways()) {
            millisByGatewayId.put(gateway.gatewayId(), gateway.disconnectedMillis());
        }
        return millisByGatewayId;
    }
}
