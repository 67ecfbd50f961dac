package io.beacon.partition.migration;

import io.beacon.partition.MigrationObserver;
import io.beacon.partition.context.PartitionContext;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.MigratePairDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.MigrationStatusEncoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A migration's phase and figures, which the source sends to the coordinators until shortly after its end. */
public final class MigrationReport {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationReport.class);
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(5);

    final long migrationId;
    final int pairId;
    final int targetPartitionId;
    final long epoch;
    long restingOrderCount;
    long intakePerSecond;
    long snapshotBytes;
    long snapshotMaxPauseNanos;
    long lagEntryCount;
    long replayPerSecond;
    long throttlePerSecond;
    boolean throttled;

    private final PartitionContext context;
    private final MigrationObserver observer;
    private final Runnable onChange;
    private final BooleanType requestedByOperator;
    private final MigrationStatusEncoder encoder = new MigrationStatusEncoder();
    private final long[] phaseEpochNanos = new long[MigrationPhase.ABORTED.value() + 1];
    private MigrationPhase phase = MigrationPhase.NONE;
    private AbortReason abortReason = AbortReason.NONE;
    private long phaseStartNanos;

    public MigrationReport(
            PartitionContext context, MigrationObserver observer, Runnable onChange, MigratePairDecoder request) {
        this.context = context;
        this.observer = observer;
        this.onChange = onChange;
        migrationId = request.migrationId();
        pairId = request.pairId();
        targetPartitionId = request.targetPartitionId();
        epoch = request.epoch();
        requestedByOperator = request.requestedByOperator();
    }

    public long getMigrationId() {
        return migrationId;
    }

    public long getEpoch() {
        return epoch;
    }

    void recordSeal() {
        observer.onSeal(pairId, context.getPartitionId(), targetPartitionId);
    }

    MigrationPhase getPhase() {
        return phase;
    }

    long getPhaseStartNanos() {
        return phaseStartNanos;
    }

    boolean isEnded() {
        return phase == MigrationPhase.COMPLETED || phase == MigrationPhase.ABORTED;
    }

    public boolean isExpired() {
        return isEnded() && context.getNanos() - phaseStartNanos > REPEAT_NANOS;
    }

    /** The coordinators hear of the phase at the end of the round. */
    void enterPhase(MigrationPhase entered) {
        observer.onPhase(pairId, entered, context.getPartitionId(), targetPartitionId);
        phase = entered;
        phaseStartNanos = context.getNanos();
        phaseEpochNanos[entered.value()] = context.getEnvironment().getEpochNanos();
        onChange.run();
        if (isEnded()) {
            throttlePerSecond = 0;
            LOG.info(
                    "migration ended: pairId={}, epoch={}, migrationId={}, targetPartitionId={}, phase={}, abortReason={}",
                    pairId,
                    Epochs.formatEpoch(epoch),
                    migrationId,
                    targetPartitionId,
                    phase,
                    abortReason);
        }
    }

    public void recordAbort(AbortReason reason) {
        abortReason = reason;
        enterPhase(MigrationPhase.ABORTED);
    }

    public void broadcastStatus() {
        context.beginMessage(encoder)
                .migrationId(migrationId)
                .pairId(pairId)
                .sourcePartitionId(context.getPartitionId())
                .targetPartitionId(targetPartitionId)
                .phase(phase)
                .abortReason(abortReason)
                .epoch(epoch)
                .prepareEpochNanos(phaseEpochNanos[MigrationPhase.PREPARE.value()])
                .snapshotEpochNanos(phaseEpochNanos[MigrationPhase.SNAPSHOT.value()])
                .catchUpEpochNanos(phaseEpochNanos[MigrationPhase.CATCH_UP.value()])
                .cutoverEpochNanos(phaseEpochNanos[MigrationPhase.CUTOVER.value()])
                .endEpochNanos(isEnded() ? phaseEpochNanos[phase.value()] : 0)
                .restingOrderCount(restingOrderCount)
                .intakePerSecond(intakePerSecond)
                .snapshotBytes(snapshotBytes)
                .snapshotMaxPauseNanos(snapshotMaxPauseNanos)
                .lagEntryCount(lagEntryCount)
                .replayPerSecond(replayPerSecond)
                .throttlePerSecond(throttlePerSecond)
                .requestedByOperator(requestedByOperator)
                .throttled(throttled ? BooleanType.TRUE : BooleanType.FALSE);
        context.broadcastToCoordinators();
    }
}
