package io.beacon.partition.lifecycle;

import io.beacon.matching.Snapshot;
import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.checkpoint.CheckpointSchedule;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.migration.MigrationReport;
import io.beacon.partition.migration.MigrationSource;
import io.beacon.partition.migration.SourceMigration;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.runtime.Address;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** An owned pair's migration, while it has one, and what that migration does to the pair's stages. */
public final class OutgoingMigration implements MigrationSource {
    private final OwnedPair owner;
    private final PairServices services;
    private final OwnedPair.Transitions transitions;
    private final CheckpointSchedule checkpoints;
    private final PairAdmission admission;
    private final EpochStages stages;
    private @Nullable SourceMigration migration;
    private boolean retainsCopy;

    OutgoingMigration(
            OwnedPair owner,
            PairServices services,
            OwnedPair.Transitions transitions,
            CheckpointSchedule checkpoints,
            PairAdmission admission,
            EpochStages stages) {
        this.owner = owner;
        this.services = services;
        this.transitions = transitions;
        this.checkpoints = checkpoints;
        this.admission = admission;
        this.stages = stages;
    }

    void startMigration(MigrationReport report, Address targetAddress) {
        checkpoints.cancelStore();
        retainsCopy = false;
        migration = new SourceMigration(services.context(), services.snapshotEncoder(), this, report);
        stages.writer().setFollowedClosely(true);
        migration.start(targetAddress);
    }

    /** Keeps the book as a standby once the running migration, if any, has completed. */
    void followAfterMigration() {
        retainsCopy = true;
    }

    public void abortMigration(long migrationId, AbortReason reason) {
        if (migration != null && migration.getMigrationId() == migrationId && !owner.isSealed()) {
            migration.abort(reason);
        }
    }

    boolean isRunning() {
        return migration != null;
    }

    /** Returns 0 without a migration. */
    long getMigrationId() {
        return migration == null ? 0 : migration.getMigrationId();
    }

    /** Returns the first entry that the pair must keep for the handoff, or Long.MAX_VALUE. */
    long getFirstRequiredSequence() {
        return migration == null ? Long.MAX_VALUE : migration.getFirstRequiredSequence();
    }

    void advanceMigration() {
        if (migration != null) {
            migration.advance();
        }
    }

    void onEpochEnded() {
        if (migration != null) {
            migration.abort(AbortReason.SOURCE_FENCED);
        }
    }

    @Override
    public PairReplica getReplica() {
        return stages.replica();
    }

    @Override
    public Sequencer getSequencer() {
        return stages.sequencer();
    }

    @Override
    public long getEpoch() {
        return stages.epoch();
    }

    @Override
    public boolean tryRequestSnapshot(Consumer<Snapshot> onFrozen) {
        if (getReplica().hasOpenSnapshot()) {
            services.finalCheckpoints().cancelStore(getReplica().getPairId());
            return false;
        }
        getReplica().requestSnapshot(snapshot -> {
            stages.publisher().advanceCursors();
            onFrozen.accept(snapshot);
        });
        return true;
    }

    @Override
    public long planFinalCheckpoint() {
        return checkpoints.planFinalStore(getReplica());
    }

    @Override
    public long computeInheritedWorkCount() {
        return checkpoints.computeInheritedWorkCount();
    }

    @Override
    public void limitIntake(long commandsPerSecond, boolean includesCancels) {
        admission.setLimitPerSecond(commandsPerSecond, includesCancels);
    }

    @Override
    public long getIntakePerSecond() {
        return admission.getThroughputPerSecond();
    }

    @Override
    public Int2IntHashMap getDisconnectedMillis() {
        return stages.ingress().getDisconnectedMillis();
    }

    @Override
    public boolean isAuctionEnding() {
        return stages.ingress().isAuctionEnding();
    }

    @Override
    public void sealEpoch(int targetPartitionId, long targetIncarnation) {
        owner.markSealed();
        stages.ingress().close();
        long nextEpoch = Epochs.getNextHandoffEpoch(getEpoch());
        stages.sequencer()
                .appendSeal(stages.sequencer()
                        .getControlEntries()
                        .encodeSeal(nextEpoch, targetPartitionId, targetIncarnation));
        transitions.onRoleChange();
    }

    @Override
    public void redirectConsumers(int partitionId, long laterEpoch) {
        if (owner.isActive()) {
            stages.publisher().publishOutcomes(true);
        }
        services.publishing()
                .getRoutes()
                .announceRoute(
                        getReplica().getPairId(),
                        partitionId,
                        laterEpoch,
                        stages.writer().getHistoryGeneration(),
                        0);
        stages.publisher().rejectAllSubscriptions();
    }

    @Override
    public void onMigrationEnded() {
        migration = null;
        stages.writer().setFollowedClosely(false);
        admission.setLimitPerSecond(0, false);
    }

    @Override
    public void onHandoffEnded(boolean confirmed) {
        if (confirmed) {
            checkpoints.startFinalStore(getReplica());
            transitions.onHandoffConfirmed(owner, retainsCopy);
        } else {
            transitions.onHandoffUnconfirmed(owner);
        }
    }

    @Override
    public void onTargetTakeover() {
        transitions.onFenced(owner);
    }
}
