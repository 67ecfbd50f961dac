package io.beacon.partition.lifecycle;

import io.beacon.cluster.PairDefinition;
import io.beacon.partition.admission.OrderCreditShare;
import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.checkpoint.CheckpointSchedule;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.partition.migration.MigrationReport;
import io.beacon.partition.migration.TargetMigration;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.PairFailureEncoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one pair on this partition. It alone changes between following and owning, and it checks each
 * change of role against {@link #isTransitionAllowed}.
 *
 * <p>A request may be repeated, late, or from a former leader. The worst result is a needless takeover or migration,
 * because the journal alone decides who may append.
 */
public final class PairLifecycle {
    interface Listener {
        void markChanged();

        void removePair(int pairId);

        /** Runs in each round of an owned book. */
        void checkCreditShare(PairLifecycle pair);

        /** Adds the changes of an owner's counters to the partition's totals. */
        void addCommandCounts(long offeredCount, long appliedCount);
    }

    private static final Logger LOG = LoggerFactory.getLogger(PairLifecycle.class);

    private final PairServices services;
    private final Listener listener;
    private final PairDefinition definition;
    private final CheckpointSchedule checkpoints;
    private final PairAdmission admission;
    private final Transitions transitions = new Transitions();
    final ActivePairs.Membership membership = new ActivePairs.Membership();
    private PairSizes.@Nullable Size size;
    private boolean released;
    private long countedOfferedCount;
    private long countedAppliedSequence;
    private HostedPair state;
    private PairRole role = PairRole.LOADING;

    /** The consumers that share the book's unused records while no page is free for orders, and otherwise 0. */
    private int reusingConsumerCount;

    private long reuseStartBytes;
    private long expectedSizeBytes;

    PairLifecycle(PairServices services, Listener listener, PairDefinition definition) {
        this.services = services;
        this.listener = listener;
        this.definition = definition;
        checkpoints =
                new CheckpointSchedule(services.context(), services.finalCheckpoints(), services.checkpointPermits());
        admission = services.admission().createPair(definition.journalGroup(), this::scheduleRound);
        state = new FollowedPair(services, transitions, checkpoints, definition);
    }

    /** A pair may be released in any role. */
    static boolean isTransitionAllowed(PairRole from, PairRole to) {
        return switch (to) {
            case LOADING -> from != PairRole.STANDBY;
            case STANDBY, TAKING_OVER -> from != PairRole.OWNER && from != PairRole.SEALED;
            case TARGET -> from == PairRole.LOADING || from == PairRole.STANDBY;
            case OWNER -> from == PairRole.TAKING_OVER;
            case SEALED -> from == PairRole.OWNER;
            default -> false;
        };
    }

    /** Has the next round and the next tick visit this pair. Call it for every change from outside them. */
    public void scheduleRound() {
        if (!released) {
            services.activePairs().schedulePair(this);
        }
    }

    int getPairId() {
        return definition.pairId();
    }

    boolean isReleased() {
        return released;
    }

    /** A pair that waits for the matcher needs no round: its next result schedules one. */
    boolean needsRound() {
        return !released && state.needsRound();
    }

    public HostedPair getState() {
        return state;
    }

    public long getCheckpointSequence() {
        return checkpoints.getNewestSequence();
    }

    public long getReplayWorkCount() {
        PairReplica replica = state.getReplica();
        return replica == null ? 0 : checkpoints.computeReplayWorkCount(replica);
    }

    public void requestTakeover(
            long observedEpoch, EntryMark observedEntry, Int2IntHashMap disconnectedMillis, long expiryNanos) {
        if (state instanceof OwnedPair source && role == PairRole.SEALED && source.getEpoch() == observedEpoch) {
            transitions.onHandoffUnconfirmed(source);
        }
        endEpochBelow(observedEpoch);
        if (state instanceof FollowedPair follower && follower.getEpoch() <= observedEpoch) {
            follower.recordObservedEntry(observedEntry);
            follower.extendTakeoverOrder(expiryNanos);
            follower.requestTakeover(observedEpoch, disconnectedMillis);
        }
    }

    public void requestStandby() {
        if (state instanceof OwnedPair owner) {
            owner.getMigration().followAfterMigration();
        } else if (state instanceof FollowedPair follower && role == PairRole.LOADING) {
            follower.loadCheckpoint();
        }
    }

    /** Has no effect during a migration, which ends by itself and reports how. */
    public void requestRelease(long observedEpoch) {
        if (state.getMigrationId() == 0 && (state instanceof FollowedPair || state.getEpoch() < observedEpoch)) {
            release();
        }
    }

    public void delegateCheckpoints(long checkpointSequence) {
        if (state.getReplica() != null) {
            if (!checkpoints.isDelegated() || checkpointSequence > checkpoints.getNewestSequence()) {
                scheduleRound();
            }
            checkpoints.recordCheckpoint(checkpointSequence);
            checkpoints.renewDelegation();
        }
    }

    public boolean tryStartMigration(MigrationReport report, Address targetAddress) {
        if (state instanceof OwnedPair owner
                && role == PairRole.OWNER
                && owner.getEpoch() == report.getEpoch()
                && owner.getMigrationId() == 0) {
            scheduleRound();
            owner.getMigration().startMigration(report, targetAddress);
            return true;
        }
        return false;
    }

    /** Returns the handler of the source's later frames, or null if the offer is stale. */
    public @Nullable TargetMigration acceptOffer(Connection source, MigrationOfferDecoder offer) {
        endEpochBelow(offer.epoch());
        if (state instanceof FollowedPair follower && follower.canAcceptOffer(offer)) {
            TargetMigration migration =
                    new TargetMigration(services.context(), services.memory(), follower, source, offer);
            follower.attachMigration(migration);
            migration.start();
            return migration;
        }
        return null;
    }

    /** Returns whether the pair is a standby, or is loading to become one. */
    boolean isStandby() {
        return role == PairRole.STANDBY || role == PairRole.LOADING;
    }

    boolean isWaitingForTakeover() {
        return role == PairRole.TAKING_OVER && state instanceof FollowedPair;
    }

    public void setExpectedSizeBytes(long sizeBytes) {
        expectedSizeBytes = sizeBytes;
    }

    /** Returns what a takeover has yet to load. It is an estimate, because a restore can have made the pair smaller. */
    long getUnloadedBytes() {
        return role == PairRole.TAKING_OVER ? Math.max(0, expectedSizeBytes - getChargedBytes()) : 0;
    }

    long getChargedBytes() {
        return state.getChargedBytes();
    }

    /** Returns what recalls can add to an owned pair. */
    long getRecallBytes() {
        return state instanceof OwnedPair owner
                ? MemoryBudget.computeRecallBytes(owner.getReplica().getTransferBytes())
                : 0;
    }

    /** Returns the size of an owned pair's tables that new sessions and recalls enlarge. */
    long getTableBytes() {
        return state instanceof OwnedPair owner
                ? owner.getReplica().getSessionBytes() + owner.getReplica().getTransferBytes()
                : 0;
    }

    /** Returns whether the book is at its own limit. */
    boolean isRefusingOrders() {
        return admission.isRefusingOrders();
    }

    /** The session registry has no command to refuse. */
    void setGrowthStepAvailable(boolean available) {
        if (isOwnedBook() && admission.setGrowthStepAvailable(available)) {
            scheduleRound();
        }
    }

    void recordWork() {
        updateSize();
        PairReplica replica = state.getReplica();
        if (replica == null) {
            admission.recordMissingCopy();
        } else {
            long totalWork = replica.getWorkUnitCount() + replica.getOutcomes().getNextSequence();
            admission.recordRound(
                    services.context().getNanos(),
                    replica.getAppliedSequence(),
                    replica.getCommittedSequence(),
                    totalWork,
                    replica.hasQueuedScans() || replica.isUncrossing());
        }
        long appliedSequence = replica == null ? 0 : replica.getAppliedSequence();
        if (state instanceof OwnedPair) {
            listener.addCommandCounts(
                    admission.getOfferedCommandCount() - countedOfferedCount, appliedSequence - countedAppliedSequence);
        }
        if (isOwnedBook()) {
            listener.checkCreditShare(this);
        }
        countedOfferedCount = admission.getOfferedCommandCount();
        countedAppliedSequence = appliedSequence;
    }

    boolean finishRound() {
        PairReplica replica = state.getReplica();
        RuntimeException failure = replica == null ? null : replica.getFailure();
        if (failure == null) {
            if (reusingConsumerCount > 0 && replica != null) {
                limitOrderCreditsToReuse(replica.getReusableRecordCount());
            }
            boolean hasWork = state.finishRound();
            if (replica != null) {
                replica.releaseEmptyChunks();
            }
            return hasWork;
        }
        LOG.error("cannot apply an entry: pairId={}", definition.pairId(), failure);
        failPair(failure.toString());
        return false;
    }

    /** Ends the snapshots and the regeneration of outcomes, which hold pages beside the copy. */
    void releaseTransientMemory() {
        checkpoints.cancelStore();
        checkpoints.postponeStore();
        if (state instanceof OwnedPair owner) {
            owner.releaseTransientMemory();
        }
    }

    /** The session registry takes no orders. */
    boolean isOwnedBook() {
        return state instanceof OwnedPair && definition.pairId() != Records.SESSION_REGISTRY_PAIR_ID;
    }

    OrderCreditShare getCreditShare() {
        return admission.getCreditShare();
    }

    /** Applies the credit share, which is per consumer. */
    void limitOrderCredits(int consumerCount) {
        long creditCount = getCreditShare().getCreditCount();
        if (reusingConsumerCount == 0 || role != PairRole.OWNER) {
            reuseStartBytes = getChargedBytes();
        }
        reusingConsumerCount = creditCount == 0 ? consumerCount : 0;
        if (creditCount > 0) {
            admission.setMaxOrderCredits(creditCount);
        }
        if (admission.hasCreditChange()) {
            scheduleRound();
        }
    }

    /**
     * Reuse allocates no page, so {@link PageAccounting} does not notice it. With fewer records than consumers, each has one
     * credit until the book has grown.
     */
    private void limitOrderCreditsToReuse(long recordCount) {
        long minCount = recordCount > 0 && getChargedBytes() <= reuseStartBytes ? 1 : 0;
        admission.setMaxOrderCredits(Long.highestOneBit(Math.max(minCount, recordCount / reusingConsumerCount)));
    }

    /** Drops a copy that cannot continue here, and tells the coordinators. The other pairs are unaffected. */
    void failPair(String cause) {
        LOG.error("dropped a pair: pairId={}, role={}, cause={}", definition.pairId(), role, cause);
        releaseAndReport(cause, BooleanType.FALSE);
    }

    /** Unlike {@link #failPair}, it does not count toward the pair's quarantine. */
    void refuseTakeover(String cause) {
        LOG.warn("refused a takeover: pairId={}, cause={}", definition.pairId(), cause);
        releaseAndReport(cause, BooleanType.TRUE);
    }

    private void releaseAndReport(String cause, BooleanType refused) {
        release();
        services.context()
                .beginMessage(new PairFailureEncoder())
                .pairId(definition.pairId())
                .refused(refused)
                .cause(cause);
        services.context().broadcastToCoordinators();
    }

    void release() {
        checkpoints.cancelStore();
        state.release();
        scheduleRound();
        released = true;
        services.sizes().removeSize(size);
        size = null;
        admission.endEpoch();
        listener.removePair(definition.pairId());
    }

    private void endEpochBelow(long laterEpoch) {
        if (state instanceof OwnedPair owner && owner.getEpoch() < laterEpoch) {
            becomeFollower(owner);
        }
    }

    private FollowedPair becomeFollower(OwnedPair owner) {
        owner.stop();
        admission.endEpoch();
        PairReplica replica = owner.getReplica();
        replica.discardUncommittedEntries();
        FollowedPair follower = new FollowedPair(services, transitions, checkpoints, definition);
        enterState(follower);
        follower.followReplica(replica);
        return follower;
    }

    private void enterState(HostedPair entered) {
        PairRole enteredRole = entered.getRole();
        if (enteredRole != role && !isTransitionAllowed(role, enteredRole)) {
            throw new IllegalStateException("invalid transition: pairId=" + definition.pairId() + ", role=" + role
                    + ", enteredRole=" + enteredRole);
        }
        state = entered;
        role = enteredRole;
        PairReplica replica = entered.getReplica();
        if (replica != null) {
            replica.setBackground(isStandby());
        }
        updateSize();
        scheduleRound();
        listener.markChanged();
    }

    private void updateSize() {
        if (!released) {
            size = services.sizes().updateSize(this, size);
        }
    }

    private final class Transitions implements FollowedPair.Transitions, OwnedPair.Transitions {
        @Override
        public void onRoleChange() {
            enterState(state);
        }

        @Override
        public void scheduleRound() {
            PairLifecycle.this.scheduleRound();
        }

        @Override
        public void becomeOwner(EpochStart start) {
            OwnedPair owner = new OwnedPair(services, this, checkpoints, admission, start);
            enterState(owner);
            owner.start();
        }

        @Override
        public void onFenced(OwnedPair owner) {
            becomeFollower(owner);
        }

        @Override
        public void onHandoffConfirmed(OwnedPair owner, boolean retainsCopy) {
            if (retainsCopy) {
                becomeFollower(owner);
            } else {
                release();
            }
        }

        /** The source may never append in the sealed epoch again, so it takes the pair over in a new term. */
        @Override
        public void onHandoffUnconfirmed(OwnedPair owner) {
            becomeFollower(owner)
                    .requestTakeBack(
                            Epochs.getNextHandoffEpoch(owner.getEpoch()),
                            owner.getMigration().getDisconnectedMillis());
        }

        @Override
        public void release() {
            PairLifecycle.this.release();
        }
    }
}
