package io.beacon.partition.lifecycle;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.journal.client.LogWriter;
import io.beacon.matching.PairState;
import io.beacon.partition.checkpoint.CheckpointSchedule;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.migration.MigrationTarget;
import io.beacon.partition.migration.TargetMigration;
import io.beacon.partition.sequencer.EntryClock;
import io.beacon.partition.sequencer.WriterEvents;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointLoad;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A pair that this partition replays from the journal without publishing: as a standby, as a migration's target, or on
 * the way to a takeover. It becomes an {@link OwnedPair} through {@link #requestTakeover} or {@link #acceptHandoff}.
 */
final class FollowedPair implements HostedPair, MigrationTarget, LogReader.Listener, WriterEvents.Receiver {
    interface Transitions {
        void onRoleChange();

        void scheduleRound();

        void becomeOwner(EpochStart start);

        void release();
    }

    private static final Logger LOG = LoggerFactory.getLogger(FollowedPair.class);
    private static final long NO_TAKEOVER = -1;
    /** How long a takeover order stays valid after the journal quorum was last reachable. */
    private static final long ORDER_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final PairDefinition definition;
    private final PairServices services;
    private final Transitions transitions;
    private final CheckpointSchedule checkpoints;
    private final PartitionContext context;
    private final PredecessorClock predecessorClock;
    /** A standby on a spare must be current within milliseconds of the start of a surge. */
    private final boolean onSpare;

    private @Nullable CheckpointLoad checkpointLoad;
    private @Nullable PairReplica replica;
    private @Nullable LogReader reader;
    private @Nullable TargetMigration migration;
    private @Nullable LogWriter writer;
    private @Nullable WriterEvents writerEvents;
    private long takeoverMinimumEpoch = NO_TAKEOVER;
    private long orderExpiryNanos = Long.MIN_VALUE;
    /** The end of the journal when the takeover first knew it, or -1. */
    private long replayEndSequence = -1;

    private ReplayPasses replayPasses = new ReplayPasses();
    private long announcedSequence = -1;
    private Int2IntHashMap inheritedDisconnectedMillis = new Int2IntHashMap(0);
    private EntryMark observedEntry = EntryMark.NONE;
    private Environment.@Nullable Cancellable lossReport;
    private boolean readerPaused;
    private boolean caughtUp;
    private boolean takingBack;
    private boolean logAdopted;

    FollowedPair(
            PairServices services, Transitions transitions, CheckpointSchedule checkpoints, PairDefinition definition) {
        this.services = services;
        this.transitions = transitions;
        this.checkpoints = checkpoints;
        this.definition = definition;
        context = services.context();
        predecessorClock = new PredecessorClock(context.getEnvironment());
        Member self = context.getCatalog().findMember(Role.PARTITION, context.getPartitionId());
        onSpare = self != null && self.spare();
    }

    /** Loads the state from the newest checkpoint, unless it is loaded or loading. */
    void loadCheckpoint() {
        if (replica == null && checkpointLoad == null) {
            checkpointLoad = context.getCheckpoints()
                    .loadCheckpointWithRetry(
                            definition,
                            Long.MAX_VALUE,
                            () -> replica == null ? 0 : replica.getCommittedSequence(),
                            state -> {
                                releaseReplica();
                                recordCheckpoint(state.getAppliedSequence());
                                followState(state);
                            });
        }
    }

    /** Starts to read the journal after the replica's entries, which must all be committed. */
    void followReplica(PairReplica loaded) {
        replica = loaded;
        predecessorClock.recordTimestamp(loaded.getLastEntryMark().timestampNanos());
        loaded.setBackground(takeoverMinimumEpoch == NO_TAKEOVER && migration == null);
        transitions.scheduleRound();
        reader = context.getJournal(definition).read(getPairId(), loaded.getLastEntryMark(), this);
    }

    /** Takes the pair over in a term above that of observedEpoch, once the state has caught up with the journal. */
    void requestTakeover(long observedEpoch, Int2IntHashMap disconnectedMillis) {
        if (takeoverMinimumEpoch == NO_TAKEOVER) {
            LOG.info("taking over: pairId={}, observedEpoch={}", getPairId(), Epochs.formatEpoch(observedEpoch));
            takeoverMinimumEpoch = observedEpoch;
            replayPasses = new ReplayPasses();
            inheritedDisconnectedMillis = disconnectedMillis;
            transitions.onRoleChange();
            if (migration != null) {
                migration.announceTakeover();
            }
            closeMigration();
            loadCheckpoint();
        }
    }

    /**
     * Takes the pair back after an unconfirmed handoff, unless the journal shows that a later epoch has started. It
     * continues the sealed epoch's disconnectedMillis.
     */
    void requestTakeBack(long grantedEpoch, Int2IntHashMap disconnectedMillis) {
        takingBack = true;
        context.getJournal(definition).excludeOtherHistories(); // Only a leader may start an owner after a restore.
        requestTakeover(grantedEpoch, disconnectedMillis);
    }

    void extendTakeoverOrder(long expiryNanos) {
        orderExpiryNanos = Math.max(orderExpiryNanos, expiryNanos);
    }

    /** Records an entry that another node knows to be committed, which a takeover must therefore find. */
    void recordObservedEntry(EntryMark entry) {
        observedEntry = entry.sequence() > observedEntry.sequence() ? entry : observedEntry;
    }

    /** The copy cannot become an owner any more. It is released once an operator has accepted the loss. */
    @Override
    public void onEntryLost(EntryMark entry) {
        reportLoss(entry, "a book or checkpoint");
    }

    private void reportLoss(EntryMark entry, String description) {
        if (lossReport == null) {
            lossReport = context.getLosses().reportLoss(getPairId(), entry, description, () -> {
                context.getCheckpoints().deleteCheckpoint(definition, entry.sequence());
                discardCopy();
            });
        }
    }

    /** A delayed offer of an earlier migration must not displace the running one. */
    boolean canAcceptOffer(MigrationOfferDecoder offer) {
        return takeoverMinimumEpoch == NO_TAKEOVER && (migration == null || !migration.isNewerThan(offer));
    }

    /** Makes this pair a migration's target. A copy that has not caught up is dropped in favor of a snapshot. */
    void attachMigration(TargetMigration attached) {
        closeMigration();
        checkpoints.cancelStore();
        if (!caughtUp) {
            dropState();
        }
        migration = attached;
        transitions.onRoleChange();
    }

    /** A loaded copy stays as a standby, from which a takeover is fast. */
    @Override
    public void onMigrationLost() {
        closeMigration();
        transitions.onRoleChange();
        if (replica == null) {
            discardCopy();
        }
    }

    @Override
    public void discardCopy() {
        transitions.release();
    }

    @Override
    public void followState(PairState state) {
        checkpoints.recordLoad(state.getAppliedSequence());
        followReplica(new PairReplica(context, services.matcher(), definition, state, transitions::scheduleRound));
    }

    @Override
    public void recordCheckpoint(long sequence) {
        checkpoints.recordCheckpoint(sequence);
    }

    @Override
    public void recordInheritedWork(long workCount) {
        checkpoints.recordInheritedWork(workCount);
    }

    @Override
    public PairDefinition getDefinition() {
        return definition;
    }

    @Override
    public boolean acceptHandoff(
            long sourceEpoch,
            long committedSequence,
            RecordQueue tail,
            long earliestSealNanos,
            Int2IntHashMap disconnectedMillis,
            Runnable onActive) {
        PairReplica current = replica;
        if (current == null || lossReport != null || getNewestEpoch(current) > sourceEpoch) {
            return false;
        }
        closeReader();
        migration = null;
        RecordQueue entries = current.getEntries();
        entries.appendLaterRecords(tail);
        predecessorClock.recordTimestamp(current.getLastEntryMark().timestampNanos());
        current.advanceCommittedSequence(committedSequence);
        WriterEvents events = new WriterEvents(this, committedSequence, () -> {});
        LogWriter handoffWriter = context.getJournal(definition)
                .continueAfterSeal(
                        getPairId(),
                        Epochs.getNextHandoffEpoch(sourceEpoch),
                        context.getPartitionId(),
                        context.getIncarnation(),
                        committedSequence,
                        sourceEpoch,
                        tail,
                        events);
        entries.appendRecords(events.getEpochStartEntry(), 0, 1);
        EntryClock clock = predecessorClock.createHandoffClock(earliestSealNanos);
        transitions.becomeOwner(new EpochStart(current, handoffWriter, events, clock, disconnectedMillis, onActive));
        return true;
    }

    @Override
    public void onEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
        PairReplica current = replica;
        if (current == null || firstSequence != current.getEntries().getNextSequence()) {
            throw new IllegalStateException(
                    "journal entries out of order: pairId=" + getPairId() + ", firstSequence=" + firstSequence);
        }
        current.getEntries().appendRecords(buffer, offset, entryCount);
        current.advanceCommittedSequence(firstSequence + entryCount - 1);
        predecessorClock.recordEntries(buffer, offset, entryCount);
    }

    @Override
    public long getMaxReadCount() {
        long backlogCount = reader == null || replica == null
                ? 0
                : reader.getKnownCommittedSequence() - replica.getCommittedSequence();
        return context.getReadShares()
                .assignShare(getPairId(), backlogCount, services.pairCount().getAsInt());
    }

    @Override
    public boolean finishRound() {
        PairReplica current = replica;
        LogReader currentReader = reader;
        if (current == null || currentReader == null) {
            return false;
        }
        long appliedSequence = current.getAppliedSequence();
        current.getEntries().removeBefore(appliedSequence + 1);
        // The outage before a takeover ages every outcome, but the consumers' cursors still point at them.
        current.trimOutcomes(writer == null ? Long.MAX_VALUE : 0);
        int backlogLimit = context.getSettings().maxUnappliedEntryCount();
        if (readerPaused == current.canQueueEntries(backlogLimit)) {
            readerPaused = !readerPaused;
            currentReader.setPaused(readerPaused);
        }
        currentReader.setBatched(!onSpare && getRole() == PairRole.STANDBY);
        long journalSequence = currentReader.getKnownCommittedSequence();
        if (!caughtUp && journalSequence >= 0 && journalSequence - appliedSequence <= backlogLimit) {
            caughtUp = true;
            cancelCheckpointLoad();
            transitions.onRoleChange();
        }
        if (migration != null) {
            migration.reportReachedProbe();
        }
        return takeoverMinimumEpoch != NO_TAKEOVER && caughtUp && lossReport == null && advanceTakeover(current);
    }

    @Override
    public boolean needsRound() {
        return readerPaused
                || !caughtUp
                || migration != null
                || (takeoverMinimumEpoch != NO_TAKEOVER && writer == null);
    }

    @Override
    public boolean needsTick() {
        return replica != null && checkpoints.isStandbyStorePending(replica);
    }

    /** Returns true if the pair has become owned. */
    private boolean advanceTakeover(PairReplica current) {
        if (takingBack && writer == null) {
            if (getNewestEpoch(current) >= takeoverMinimumEpoch) {
                abandonTakeover();
                return false;
            }
            if (current.getCommittedSequence() < getKnownCommittedSequence()) {
                return false;
            }
        }
        if (writer == null || writerEvents == null) {
            if (!takingBack && shouldReplayBeforeFence(current)) {
                return false;
            }
            EntryMark lastEntry = current.getLastEntryMark();
            EntryMark required = observedEntry.sequence() > lastEntry.sequence() ? observedEntry : lastEntry;
            writerEvents = new WriterEvents(this, required.sequence(), () -> reportLoss(required, "a takeover"));
            writer = context.getJournal(definition)
                    .takeOver(
                            getPairId(),
                            Math.max(takeoverMinimumEpoch, current.getEpoch()),
                            context.getPartitionId(),
                            context.getIncarnation(),
                            writerEvents);
            Objects.requireNonNull(reader).probeReplicas();
            return false;
        }
        // The adopted tail arrives through the reader, which delivers it once EPOCH_START has committed.
        if (current.getAppliedSequence() < writerEvents.getEpochStartSequence()) {
            return false;
        }
        if (getNewestEpoch(current) != writerEvents.getEpoch()) {
            abandonTakeover();
            return false;
        }
        closeReader();
        LOG.info(
                "took over: pairId={}, epoch={}, sequence={}",
                getPairId(),
                Epochs.formatEpoch(writerEvents.getEpoch()),
                writerEvents.getEpochStartSequence());
        EntryClock clock = predecessorClock.createTakeoverClock(writerEvents.getAdoptedClockOffset());
        transitions.becomeOwner(
                new EpochStart(current, writer, writerEvents, clock, inheritedDisconnectedMillis, () -> {}));
        return true;
    }

    /** A stalled reader does not delay the fence, because its entries may become readable only through the takeover's commit. */
    private boolean shouldReplayBeforeFence(PairReplica current) {
        boolean readerStalled = current.getAppliedSequence() == current.getCommittedSequence()
                && predecessorClock.getNanosSinceReceipt() > PartitionContext.TICK_NANOS;
        return !readerStalled
                && !replayPasses.checkCompletion(
                        current.getAppliedSequence(),
                        getKnownCommittedSequence(),
                        context.getSettings().roundWorkUnits());
    }

    @Override
    public void onLogAdopted() {
        logAdopted = true;
        transitions.scheduleRound(); // Updates the pair's row in the next load report.
    }

    @Override
    public void onCommit(long committedSequence) {
        // The reader delivers the entries, and may have delivered EPOCH_START already.
        transitions.scheduleRound();
        if (reader != null) {
            // A quorum has completed three round trips since the probe. A replica may have failed with the owner.
            reader.leaveSilentReplica();
        }
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        LOG.warn("takeover superseded: pairId={}, higherEpoch={}", getPairId(), Epochs.formatEpoch(higherEpoch));
        abandonTakeover();
    }

    @Override
    public void onTick() {
        if (replica != null && getRole() == PairRole.STANDBY) {
            checkpoints.storeAsStandby(replica);
        } else if (getRole() == PairRole.TAKING_OVER) {
            if (!takingBack) {
                announceReplayProgress();
            }
            checkOrderExpiry();
        }
    }

    private void announceReplayProgress() {
        if (replayEndSequence < 0) {
            replayEndSequence = getKnownCommittedSequence();
        }
        if (replica != null
                && replica.getAppliedSequence() != announcedSequence
                && replica.getAppliedSequence() < replayEndSequence) {
            announcedSequence = replica.getAppliedSequence();
            services.publishing().getRoutes().announceTakeoverReplay(getPairId());
        }
    }

    /** A takeover that waits in the minority of a split would fence a healthy owner when the split ends. */
    private void checkOrderExpiry() {
        if (context.isJournalReachable(definition)) {
            extendTakeoverOrder(context.getNanos() + ORDER_EXTENSION_NANOS);
        } else if (context.getNanos() > orderExpiryNanos) {
            LOG.warn("the takeover order expired without a journal quorum: pairId={}", getPairId());
            abandonTakeover();
        }
    }

    @Override
    public void release() {
        if (lossReport != null) {
            lossReport.cancel();
        }
        abandonTakeover();
        closeMigration();
        dropState();
    }

    @Override
    public int getPairId() {
        return definition.pairId();
    }

    @Override
    public PairRole getRole() {
        if (takeoverMinimumEpoch != NO_TAKEOVER) {
            return PairRole.TAKING_OVER;
        }
        if (migration != null) {
            return PairRole.TARGET;
        }
        return caughtUp ? PairRole.STANDBY : PairRole.LOADING;
    }

    @Override
    public long getEpoch() {
        return replica == null ? Epochs.NONE : replica.getEpoch();
    }

    @Override
    public @Nullable PairReplica getReplica() {
        return replica;
    }

    @Override
    public long getMigrationId() {
        return migration == null ? 0 : migration.getMigrationId();
    }

    @Override
    public long getReserveBytes() {
        if (migration != null) {
            return migration.getReserveBytes();
        }
        return replica != null && checkpoints.isDelegated() ? replica.getSnapshotReserveBytes() : 0;
    }

    @Override
    public long getChargedBytes() {
        if (replica != null) {
            return replica.getSizeBytes() + (checkpointLoad == null ? 0 : checkpointLoad.getSizeBytes());
        }
        if (migration != null) {
            return migration.getSizeBytes();
        }
        return checkpointLoad == null ? 0 : checkpointLoad.getSizeBytes();
    }

    @Override
    public double getLoadedShare() {
        if (logAdopted) {
            return 1; // Later terms do not change it, so a takeover that cannot commit still times out.
        }
        return replica != null || checkpointLoad == null ? 0 : checkpointLoad.getLoadedShare();
    }

    @Override
    public long getKnownCommittedSequence() {
        return reader == null ? -1 : reader.getKnownCommittedSequence();
    }

    /** Returns the epoch of the last entry read from the journal. */
    private static long getNewestEpoch(PairReplica replica) {
        RecordQueue entries = replica.getEntries();
        EpochEntryDecoder decoder = new EpochEntryDecoder();
        for (long sequence = entries.getNextSequence() - 1; sequence >= entries.getFirstSequence(); sequence--) {
            decoder.wrap(entries.getBuffer(sequence), entries.getOffset(sequence));
            if (decoder.entryType() == EntryType.EPOCH_START) {
                return decoder.epoch();
            }
        }
        return replica.getEpoch();
    }

    private void abandonTakeover() {
        if (writer != null) {
            writer.close();
        }
        writer = null;
        writerEvents = null;
        takeoverMinimumEpoch = NO_TAKEOVER;
        takingBack = false;
        logAdopted = false;
        replayEndSequence = -1;
        inheritedDisconnectedMillis.clear();
        transitions.onRoleChange();
    }

    private void closeMigration() {
        if (migration != null) {
            migration.close();
            migration = null;
        }
    }

    private void closeReader() {
        context.getReadShares().releaseShare(getPairId());
        if (reader != null) {
            reader.close();
            reader = null;
            readerPaused = false;
        }
    }

    private void dropState() {
        cancelCheckpointLoad();
        releaseReplica();
    }

    private void cancelCheckpointLoad() {
        if (checkpointLoad != null) {
            checkpointLoad.cancel();
            checkpointLoad = null;
        }
    }

    private void releaseReplica() {
        closeReader();
        if (replica != null) {
            replica.release();
            replica = null;
        }
    }
}
