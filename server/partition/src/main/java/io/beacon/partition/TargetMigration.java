package io.beacon.partition;

import io.beacon.journal.JournalClient;
import io.beacon.matching.PairState;
import io.beacon.matching.SnapshotException;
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
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.SnapshotReceiver;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The target's side of a migration: loads the snapshot, reports its progress, and accepts the handoff. */
final class TargetMigration implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(TargetMigration.class);
    private static final long REPORT_INTERVAL_NANOS = 5_000_000;

    private final PartitionContext context;
    private final FollowedPair pair;
    private final Connection connection;
    private final long migrationId;
    private final long sourceEpoch;
    private final long sizeBytes;
    private final long checkpointSequence;
    private final Environment.Cancellable timer;
    private final MigrationProbeDecoder probeDecoder = new MigrationProbeDecoder();
    private final MigrationProgressEncoder progressEncoder = new MigrationProgressEncoder();
    private final HandoffDecoder handoffDecoder = new HandoffDecoder();
    private final Runnable confirmation = this::confirmHandoff;
    private @Nullable SnapshotReceiver receiver;
    private boolean accepted;
    private boolean ended;
    private long stepCount;
    private long awaitedProbeSequence = -1;

    TargetMigration(PartitionContext context, FollowedPair pair, Connection connection, MigrationOfferDecoder offer) {
        this.context = context;
        this.pair = pair;
        this.connection = connection;
        migrationId = offer.migrationId();
        sourceEpoch = offer.epoch();
        sizeBytes = offer.sizeBytes();
        checkpointSequence = offer.checkpointSequence();
        timer = context.environment.scheduleRepeating(REPORT_INTERVAL_NANOS, this::onTimer);
    }

    void start() {
        pair.attachMigration(this);
        context.getJournal(pair.definition).probeWriterLinks();
        context.getJournal(pair.definition).clearAppendProbes(pair.getPairId());
        probeJournal();
        context.memory.refill();
        acceptIfReady();
    }

    long getMigrationId() {
        return migrationId;
    }

    boolean isNewerThan(MigrationOfferDecoder offer) {
        return sourceEpoch > offer.epoch() || (sourceEpoch == offer.epoch() && migrationId > offer.migrationId());
    }

    /** The book may have grown between the offer and the snapshot. */
    long getSizeBytes() {
        return Math.max(sizeBytes, receiver == null ? 0 : receiver.getSizeBytes());
    }

    long getReserveBytes() {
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
            case MigrationDiscardDecoder.TEMPLATE_ID -> pair.release();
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
    void reportReachedProbe() {
        PairReplica replica = pair.getReplica();
        if (awaitedProbeSequence >= 0
                && canAppend()
                && replica != null
                && replica.state.getAppliedSequence() >= awaitedProbeSequence) {
            awaitedProbeSequence = -1;
            sendProgress();
        }
    }

    void close() {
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
        if (needsSnapshot && context.memory.getFreeBytes() < sizeBytes) {
            stepCount = context.memory.getFreeBytes();
            return;
        }
        accepted = true;
        if (needsSnapshot) {
            receiver = new SnapshotReceiver(pair.getPairId(), context.allocator);
        }
        context.message
                .beginMessage(new MigrationAcceptedEncoder())
                .incarnation(context.incarnation)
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
                PairReplica replica = new PairReplica(context, pair.definition, state);
                replica.checkpoints.recordCheckpoint(checkpointSequence);
                pair.followReplica(replica);
                probeJournal();
                sendProgress();
            }
        } catch (SnapshotException e) {
            LOG.error("unusable snapshot: pairId={}, migrationId={}", pair.getPairId(), migrationId, e);
            pair.release();
        }
    }

    private void onProbe(long sequence) {
        PairReplica replica = pair.getReplica();
        if (replica != null) {
            replica.setProbe(sequence);
            awaitedProbeSequence = sequence;
        }
    }

    /** One replica suffices to catch up, but after a cutover without two the pair would stall until the source's timeout. */
    private boolean canAppend() {
        JournalClient journal = context.getJournal(pair.definition);
        return journal.isQuorumReachable() && journal.isQuorumAccepting(pair.getPairId());
    }

    /** Waits for the state, because even a lagging replica would accept an append at the start of the log. */
    private void probeJournal() {
        PairReplica replica = pair.getReplica();
        if (replica != null) {
            context.getJournal(pair.definition).probeAppend(pair.getPairId(), replica.state.getAppliedSequence());
        }
    }

    private void sendProgress() {
        PairReplica replica = pair.getReplica();
        context.message
                .beginMessage(progressEncoder)
                .stepCount(replica == null ? stepCount : replica.getWorkUnitCount())
                .appliedSequence(replica == null ? -1 : replica.state.getAppliedSequence())
                .probeSequence(replica == null || !canAppend() ? -1 : replica.getReachedProbeSequence())
                .probeHash(replica == null ? 0 : replica.getProbeHash())
                .committedSequence(pair.getKnownCommittedSequence());
        context.sendMessage(connection);
    }

    private void onHandoff(DirectBuffer buffer, int offset, int length) {
        Messages.wrapMessage(handoffDecoder, buffer, offset);
        Int2IntHashMap disconnectedTickCounts = GatewayLossDetector.decodeDisconnectedTickCounts(handoffDecoder);
        int payloadOffset = handoffDecoder.limit();
        RecordQueue tail = new RecordQueue(context.entryPool, handoffDecoder.firstSequence());
        tail.appendRecords(buffer, payloadOffset, Sequencer.getEntryCount(offset + length - payloadOffset));
        PairReplica replica = pair.getReplica();
        if (replica != null) {
            replica.checkpoints.recordCheckpoint(checkpointSequence);
        }
        if (JournalClient.endsWithSeal(tail, Epochs.getNextHandoffEpoch(sourceEpoch), context.incarnation)
                && pair.acceptHandoff(
                        sourceEpoch, handoffDecoder.committedSequence(), tail, disconnectedTickCounts, confirmation)) {
            end();
        } else {
            LOG.warn("refused a stale handoff: pairId={}, epoch={}", pair.getPairId(), Epochs.formatEpoch(sourceEpoch));
            pair.onMigrationLost();
        }
        tail.reset(0);
    }

    private void confirmHandoff() {
        context.message.beginMessage(new HandoffConfirmedEncoder());
        context.sendMessage(connection);
    }
}
