package io.beacon.partition;

import io.beacon.cluster.PairDefinition;
import io.beacon.journal.LogReader;
import io.beacon.journal.LogWriter;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointLoad;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A pair that this partition replays from the journal without publishing: as a standby, as a migration's target, or on
 * the way to a takeover. It becomes an {@link OwnedPair} through {@link #requestTakeover} or {@link #acceptHandoff}.
 */
final class FollowedPair implements HostedPair, LogReader.Listener, WriterEvents.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(FollowedPair.class);
    private static final long NO_TAKEOVER = -1;

    final PairDefinition definition;
    private final PartitionContext context;
    private @Nullable CheckpointLoad checkpointLoad;
    private @Nullable PairReplica replica;
    private @Nullable LogReader reader;
    private @Nullable TargetMigration migration;
    private @Nullable LogWriter writer;
    private @Nullable WriterEvents writerEvents;
    private long takeoverMinimumEpoch = NO_TAKEOVER;
    private Int2IntHashMap takeBackTickCounts = new Int2IntHashMap(0);
    private EntryMark observedEntry = EntryMark.NONE;
    private Environment.@Nullable Cancellable lossReport;
    private boolean readerPaused;
    private boolean caughtUp;

    /** Enters the pair in the partition's table, with no state yet. */
    FollowedPair(PartitionContext context, PairDefinition definition) {
        this.context = context;
        this.definition = definition;
        context.pairs.putPair(this);
    }

    /** Loads the state from the newest checkpoint, unless it is loaded or loading. */
    void loadCheckpoint() {
        if (replica == null && checkpointLoad == null) {
            checkpointLoad = context.checkpoints.loadCheckpoint(definition, Long.MAX_VALUE, state -> {
                checkpointLoad = null;
                PairReplica loaded = new PairReplica(context, definition, state);
                loaded.checkpoints.recordCheckpoint(state.getAppliedSequence());
                followReplica(loaded);
            });
        }
    }

    /** Starts to read the journal after the replica's entries, which must all be committed. */
    void followReplica(PairReplica loaded) {
        replica = loaded;
        reader = context.getJournal(definition).read(getPairId(), loaded.getLastEntryMark(), this);
    }

    /** Takes the pair over in a term above that of observedEpoch, once the state has caught up with the journal. */
    void requestTakeover(long observedEpoch) {
        if (takeoverMinimumEpoch == NO_TAKEOVER) {
            LOG.info("taking over: pairId={}, observedEpoch={}", getPairId(), Epochs.formatEpoch(observedEpoch));
            takeoverMinimumEpoch = observedEpoch;
            context.pairs.markChanged();
            closeMigration();
            loadCheckpoint();
        }
    }

    /** Takes the pair back after an unconfirmed handoff, and continues the sealed epoch's disconnectedTickCounts. */
    void requestTakeBack(long grantedEpoch, Int2IntHashMap disconnectedTickCounts) {
        takeBackTickCounts = disconnectedTickCounts;
        requestTakeover(grantedEpoch);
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
            lossReport = context.losses.reportLoss(getPairId(), entry, description, () -> {
                context.checkpoints.deleteCheckpoint(definition, entry.sequence());
                release();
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
        if (!caughtUp) {
            dropState();
        } else if (replica != null) {
            replica.checkpoints.cancelStore();
        }
        migration = attached;
        context.pairs.markChanged();
    }

    /** The source is gone or has aborted. A loaded copy stays as a standby, from which a takeover is fast. */
    void onMigrationLost() {
        closeMigration();
        context.pairs.markChanged();
        if (replica == null) {
            release();
        }
    }

    /**
     * Becomes the owner with one append and no fence round, which is safe because tail completes the source's log.
     *
     * @param tail the entries up to the SEAL, starting no later than committedSequence + 1
     * @return false if the journal shows that sourceEpoch has already been superseded
     */
    boolean acceptHandoff(
            long sourceEpoch,
            long committedSequence,
            RecordQueue tail,
            Int2IntHashMap disconnectedTickCounts,
            Runnable onActive) {
        PairReplica current = replica;
        if (current == null || lossReport != null || getNewestEpoch(current) > sourceEpoch) {
            return false;
        }
        closeReader();
        migration = null;
        RecordQueue entries = current.entries;
        entries.appendLaterRecords(tail);
        current.advanceCommittedSequence(committedSequence);
        WriterEvents events = new WriterEvents(this, committedSequence, () -> {});
        LogWriter handoffWriter = context.getJournal(definition)
                .continueAfterSeal(
                        getPairId(),
                        Epochs.getNextHandoffEpoch(sourceEpoch),
                        context.partitionId,
                        context.incarnation,
                        committedSequence,
                        sourceEpoch,
                        tail,
                        events);
        entries.appendRecords(events.getEpochStartEntry(), 0, 1);
        new OwnedPair(context, current, handoffWriter, events, disconnectedTickCounts, onActive).start();
        return true;
    }

    @Override
    public void onEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
        PairReplica current = replica;
        if (current == null || firstSequence != current.entries.getNextSequence()) {
            throw new IllegalStateException(
                    "journal entries out of order: pairId=" + getPairId() + ", firstSequence=" + firstSequence);
        }
        current.entries.appendRecords(buffer, offset, entryCount);
        current.advanceCommittedSequence(firstSequence + entryCount - 1);
    }

    @Override
    public boolean finishRound() {
        PairReplica current = replica;
        LogReader currentReader = reader;
        if (current == null || currentReader == null) {
            return false;
        }
        long appliedSequence = current.state.getAppliedSequence();
        current.entries.removeBefore(appliedSequence + 1);
        // The outage before a takeover ages every outcome, but the consumers' cursors still point at them.
        current.trimOutcomes(writer == null ? Long.MAX_VALUE : 0);
        int backlogLimit = context.settings.maxUnappliedEntryCount();
        if (readerPaused == current.canQueueEntries(backlogLimit)) {
            readerPaused = !readerPaused;
            currentReader.setPaused(readerPaused);
        }
        long journalSequence = currentReader.getKnownCommittedSequence();
        if (!caughtUp && journalSequence >= 0 && journalSequence - appliedSequence <= backlogLimit) {
            caughtUp = true;
            context.pairs.markChanged();
        }
        if (migration != null) {
            migration.reportReachedProbe();
        }
        return takeoverMinimumEpoch != NO_TAKEOVER && caughtUp && lossReport == null && advanceTakeover(current);
    }

    /** Returns true if the pair has become owned. */
    private boolean advanceTakeover(PairReplica current) {
        if (writer == null || writerEvents == null) {
            EntryMark lastEntry = current.getLastEntryMark();
            EntryMark required = observedEntry.sequence() > lastEntry.sequence() ? observedEntry : lastEntry;
            writerEvents = new WriterEvents(this, required.sequence(), () -> reportLoss(required, "a takeover"));
            writer = context.getJournal(definition)
                    .takeOver(
                            getPairId(),
                            Math.max(takeoverMinimumEpoch, current.state.getEpoch()),
                            context.partitionId,
                            context.incarnation,
                            writerEvents);
            return false;
        }
        // The adopted tail arrives through the reader, which delivers it once EPOCH_START has committed.
        if (current.state.getAppliedSequence() < writerEvents.getEpochStartSequence()) {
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
        new OwnedPair(context, current, writer, writerEvents, takeBackTickCounts, null).start();
        return true;
    }

    @Override
    public void onCommit(long committedSequence) {
        // Until it owns the pair, a follower learns of commits from its reader.
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        LOG.warn("takeover superseded: pairId={}, higherEpoch={}", getPairId(), Epochs.formatEpoch(higherEpoch));
        abandonTakeover();
    }

    @Override
    public void onTick() {
        if (replica != null && getRole() == PairRole.STANDBY) {
            replica.checkpoints.storeAsStandby();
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
        context.pairs.removePair(getPairId());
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
        return replica == null ? Epochs.NONE : replica.state.getEpoch();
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
        return replica != null && replica.checkpoints.isDelegated() ? replica.getSnapshotReserveBytes() : 0;
    }

    @Override
    public long getChargedBytes() {
        if (replica != null) {
            return replica.state.getSizeBytes();
        }
        if (migration != null) {
            return migration.getSizeBytes();
        }
        return checkpointLoad == null ? 0 : checkpointLoad.getSizeBytes();
    }

    @Override
    public void releaseTransientMemory() {
        if (replica != null) {
            replica.checkpoints.cancelStore();
            replica.checkpoints.postponeStore();
        }
    }

    /** Returns -1 until a journal replica has answered. */
    long getKnownCommittedSequence() {
        return reader == null ? -1 : reader.getKnownCommittedSequence();
    }

    /** Returns the epoch of the last entry read from the journal. */
    private static long getNewestEpoch(PairReplica replica) {
        RecordQueue entries = replica.entries;
        EpochEntryDecoder decoder = new EpochEntryDecoder();
        for (long sequence = entries.getNextSequence() - 1; sequence >= entries.getFirstSequence(); sequence--) {
            decoder.wrap(entries.getBuffer(sequence), entries.getOffset(sequence));
            if (decoder.entryType() == EntryType.EPOCH_START) {
                return decoder.epoch();
            }
        }
        return replica.state.getEpoch();
    }

    private void abandonTakeover() {
        if (writer != null) {
            writer.close();
        }
        writer = null;
        writerEvents = null;
        takeoverMinimumEpoch = NO_TAKEOVER;
        takeBackTickCounts.clear();
        context.pairs.markChanged();
    }

    private void closeMigration() {
        if (migration != null) {
            migration.close();
            migration = null;
        }
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
            readerPaused = false;
        }
    }

    private void dropState() {
        closeReader();
        if (checkpointLoad != null) {
            checkpointLoad.cancel();
            checkpointLoad = null;
        }
        if (replica != null) {
            replica.release();
            replica = null;
        }
    }
}
