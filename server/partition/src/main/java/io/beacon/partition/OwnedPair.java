package io.beacon.partition;

import io.beacon.journal.LogWriter;
import io.beacon.matching.Snapshot;
import io.beacon.partition.memory.GrowthLimit;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A pair in an epoch that this partition owns: it sequences gateways' commands, and publishes outcomes once the epoch's
 * first entry has committed. The object ends with the epoch, by a seal and handoff or by a fence.
 */
final class OwnedPair implements HostedPair, WriterEvents.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(OwnedPair.class);
    /** A new owner keeps its outcomes this long, so that consumers can resume from their cursors. */
    private static final long RESUBSCRIPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Idle cursors cost a message per pair and gateway shard. The interval must stay well below the outcome retention. */
    private static final int IDLE_CURSOR_TICK_COUNT = 4;

    private static final int FEED_HEARTBEAT_TICK_COUNT = 20;

    private static final long NO_SAMPLE = Long.MAX_VALUE;

    final PairReplica replica;
    final Sequencer sequencer;
    final Publisher publisher;
    final AdmissionController admission;
    final OutcomeRegeneration regeneration;
    final CursorVerifier cursors;
    final GatewayLossDetector gatewayLossDetector;
    private final PartitionContext context;
    private final LogWriter writer;
    private final RevocationReconciler revocations;

    private final IntakeMeter intake;
    private final CreditController credits;
    private final GrowthLimit growthLimit;
    private final long epoch;
    private final long epochStartSequence;
    private final long startNanos;
    private @Nullable Runnable onActive;
    private @Nullable SourceMigration migration;
    private boolean active;
    private boolean sealed;
    private long tickCount;
    private long sizeLimitBytes = Long.MAX_VALUE;
    private long sampledSequence = NO_SAMPLE;
    private long sampledCommitNanos;
    private long queueDelayNanos;

    /**
     * The replica's entries must end with the writer's EPOCH_START.
     *
     * @param disconnectedTickCounts the previous epoch's, by gatewayId; see {@link GatewayLossDetector}
     * @param onActive runs when EPOCH_START has committed
     */
    OwnedPair(
            PartitionContext context,
            PairReplica replica,
            LogWriter writer,
            WriterEvents events,
            Int2IntHashMap disconnectedTickCounts,
            @Nullable Runnable onActive) {
        this.context = context;
        this.replica = replica;
        this.writer = writer;
        writer.setFollowedClosely(false);
        this.onActive = onActive;
        epoch = events.getEpoch();
        epochStartSequence = events.getEpochStartSequence();
        startNanos = context.getNanos();
        intake = new IntakeMeter(startNanos);
        sequencer = new Sequencer(context, replica, writer);
        publisher = new Publisher(context, replica, epoch);
        admission = new AdmissionController(startNanos);
        credits = new CreditController(
                publisher::countSenders,
                sequencer.commitLatency,
                startNanos,
                replica.getWorkUnitCount(),
                replica.state.getAppliedSequence());
        growthLimit = new GrowthLimit(getPairId(), replica.state.getSizeBytes());
        replica.checkpoints.postponeStore();
        cursors = new CursorVerifier(context.getJournal(replica.definition), context.losses, replica);
        regeneration = new OutcomeRegeneration(context, replica, epoch);
        gatewayLossDetector = new GatewayLossDetector(context, replica, publisher, sequencer, disconnectedTickCounts);
        revocations = new RevocationReconciler(context, replica, sequencer);
        events.setReceiver(this);
    }

    /** Enters the pair in the partition's table and announces the route. */
    void start() {
        context.pairs.putPair(this);
        if (replica.state.getRulesVersion() < Records.RULES_VERSION) {
            sequencer.enqueueEntries(context.controlEntries.encodeConfiguration(replica.definition), 0, 1);
        }
        revocations.checkSessions();
        context.routes.announceRoute(getPairId(), context.partitionId, epoch);
    }

    boolean isAcceptingEpoch(long frameEpoch) {
        return frameEpoch == epoch && !sealed;
    }

    void onCommandBatch(Connection connection, CommandBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        Publisher.Subscription subscription = publisher.findSubscription(connection);
        if (subscription == null || subscription.subscriptionId != batch.subscriptionId()) {
            return;
        }
        if (batch.firstCommandNumber() != subscription.nextCommandNumber || !sequencer.hasCapacity()) {
            publisher.rejectSubscription(subscription, SubscriptionRejection.COMMAND_GAP);
            return;
        }
        int entryCount = Sequencer.getEntryCount(length);
        subscription.nextCommandNumber += entryCount;
        sequencer.enqueueEntries(buffer, offset, entryCount);
    }

    void sequenceCommands() {
        if (!sealed) {
            sequencer.sequenceEntries();
        }
    }

    @Override
    public void onCommit(long committedSequence) {
        replica.advanceCommittedSequence(committedSequence);
        sequencer.onCommit();
        if (sampledSequence == NO_SAMPLE) {
            sampledSequence = committedSequence;
            sampledCommitNanos = context.getNanos();
        }
    }

    @Override
    public boolean finishRound() {
        if (!active && replica.getCommittedSequence() >= epochStartSequence) {
            activate();
        }
        updateCreditLimit();
        boolean hasWork = active && publisher.publishOutcomes(false);
        hasWork |= !sealed && regeneration.advance();
        if (replica.state.getAppliedSequence() >= sampledSequence) {
            queueDelayNanos = Math.max(queueDelayNanos, context.getNanos() - sampledCommitNanos);
            sampledSequence = NO_SAMPLE;
        }
        long firstKeptSequence = replica.state.getAppliedSequence() + 1;
        if (migration != null) {
            firstKeptSequence = Math.min(firstKeptSequence, migration.getFirstRequiredSequence());
        }
        replica.entries.removeBefore(firstKeptSequence);
        if (replica.outcomes.getRecordCount() > replica.getMaxOutcomeCount()) {
            replica.trimOutcomes(0);
        }
        if (migration != null) {
            migration.advance();
        }
        return hasWork || (!sealed && sequencer.getSequenceableCount() > 0);
    }

    @Override
    public void onTick() {
        gatewayLossDetector.countDisconnectedTick();
        if (!active || sealed) {
            return;
        }
        admission.recordIntake(context.getNanos(), sequencer.getCommandCount());
        intake.addSample(context.getNanos(), sequencer.getCommandCount());
        publisher.publishOutcomes(++tickCount % IDLE_CURSOR_TICK_COUNT == 0);
        // An owner that the journal does not answer may have been replaced.
        if (tickCount % FEED_HEARTBEAT_TICK_COUNT == 0
                && getCommitStallNanos() < FEED_HEARTBEAT_TICK_COUNT * PartitionNode.TICK_NANOS) {
            publisher.sendFeedHeartbeats();
        }
        regeneration.onTick();
        if (context.getNanos() - startNanos > RESUBSCRIPTION_NANOS && !regeneration.isRunning()) {
            replica.trimOutcomes(publisher.getRequiredSequence());
        }
        gatewayLossDetector.checkGateways();
        revocations.checkSessions();
        if (migration == null) {
            replica.checkpoints.storeAsOwner(this::freezeState);
        }
    }

    /** A successor that starts from the snapshot has no earlier outcomes, so every consumer's cursor is advanced first. */
    Snapshot freezeState() {
        publisher.publishOutcomes(true);
        return replica.state.freeze();
    }

    void startMigration(MigrationReport report, Address targetAddress) {
        migration = new SourceMigration(context, this, report);
        writer.setFollowedClosely(true);
        migration.start(targetAddress);
    }

    /** Keeps the book as a standby once the running migration, if any, has completed. */
    void followAfterMigration() {
        if (migration != null) {
            migration.retainCopy();
        }
    }

    void abortMigration(long migrationId, AbortReason reason) {
        if (migration != null && migration.getMigrationId() == migrationId && !sealed) {
            migration.abort(reason);
        }
    }

    void onMigrationEnded() {
        migration = null;
        writer.setFollowedClosely(false);
        admission.setLimitPerSecond(0);
    }

    /** Appends the last entry of this epoch. Nothing is sequenced or published in it afterwards. */
    void sealEpoch(int targetPartitionId, long targetIncarnation) {
        sealed = true;
        long nextEpoch = Epochs.getNextHandoffEpoch(epoch);
        sequencer.appendSeal(context.controlEntries.encodeSeal(nextEpoch, targetPartitionId, targetIncarnation));
        context.pairs.markChanged();
    }

    /** Sends the consumers to the owner of a later epoch. */
    void redirectConsumers(int partitionId, long laterEpoch) {
        if (active) {
            publisher.publishOutcomes(true);
        }
        context.routes.announceRoute(getPairId(), partitionId, laterEpoch);
        publisher.rejectAllSubscriptions();
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        if (sealed && higherEpoch == Epochs.getNextHandoffEpoch(epoch)) {
            return; // The target's first append. Its confirmation, or the handoff timeout, ends the migration.
        }
        LOG.warn(
                "fenced: pairId={}, epoch={}, higherEpoch={}, ownerPartitionId={}",
                getPairId(),
                Epochs.formatEpoch(epoch),
                Epochs.formatEpoch(higherEpoch),
                ownerPartitionId);
        // higherEpoch is only a promise: it may never start, or start on another partition. Its owner announces it.
        becomeFollower();
    }

    /** Ends the epoch here and keeps the book as a standby. */
    FollowedPair becomeFollower() {
        stop();
        replica.discardUncommittedEntries();
        FollowedPair follower = new FollowedPair(context, replica.definition);
        follower.followReplica(replica);
        return follower;
    }

    @Override
    public void release() {
        stop();
        context.pairs.removePair(getPairId());
        replica.release();
    }

    @Override
    public int getPairId() {
        return replica.definition.pairId();
    }

    @Override
    public PairRole getRole() {
        if (sealed) {
            return PairRole.SEALED;
        }
        return active ? PairRole.OWNER : PairRole.TAKING_OVER;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public PairReplica getReplica() {
        return replica;
    }

    @Override
    public long getMigrationId() {
        return migration == null ? 0 : migration.getMigrationId();
    }

    @Override
    public long getReserveBytes() {
        return replica.getSnapshotReserveBytes();
    }

    @Override
    public long getChargedBytes() {
        return replica.state.getSizeBytes();
    }

    @Override
    public void releaseTransientMemory() {
        regeneration.close();
        replica.checkpoints.cancelStore();
        replica.checkpoints.postponeStore();
        if (migration != null && replica.state.hasOpenSnapshot()) {
            abortMigration(migration.getMigrationId(), AbortReason.SOURCE_REFUSED);
        }
    }

    void setSizeLimitBytes(long limitBytes) {
        sizeLimitBytes = limitBytes;
    }

    long getIntakePerSecond() {
        return intake.getRatePerSecond(context.getNanos(), sequencer.getCommandCount());
    }

    /** Returns how long an entry has waited for the journal, or how long one would have. */
    long getCommitStallNanos() {
        JournalProbe probe = context.journalProbes.get(replica.definition.journalGroup());
        return Math.max(sequencer.getCommitStallNanos(), probe.getSilenceNanos());
    }

    /** Returns the longest time from a commit to the publication of its outcomes since the last call. */
    long takeQueueDelayNanos() {
        long result = queueDelayNanos;
        queueDelayNanos = 0;
        return result;
    }

    private void updateCreditLimit() {
        long appliedSequence = replica.state.getAppliedSequence();
        credits.recordRound(
                context.getNanos(),
                replica.getWorkUnitCount(),
                appliedSequence,
                replica.getCommittedSequence() - appliedSequence);
        publisher.setCreditLimit(credits.computeCreditLimit());
        growthLimit.recordSize(replica.state.getSizeBytes(), replica.state.getRestingOrderCount(), sizeLimitBytes);
        publisher.setRefusalPermille(growthLimit.isReached() ? 1000 : admission.getRefusalPermille());
    }

    private void activate() {
        active = true;
        context.pairs.markChanged();
        if (onActive != null) {
            onActive.run();
            onActive = null;
        }
    }

    private void stop() {
        sealed = true;
        if (migration != null) {
            migration.abort(AbortReason.SOURCE_FENCED);
        }
        writer.close();
        regeneration.close();
        cursors.close();
        publisher.rejectAllSubscriptions();
    }
}
