package io.beacon.partition.migration;

import io.beacon.matching.Snapshot;
import io.beacon.partition.context.PartitionContext;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.HandoffConfirmedDecoder;
import io.beacon.protocol.codec.HandoffEncoder;
import io.beacon.protocol.codec.MigrationAcceptedDecoder;
import io.beacon.protocol.codec.MigrationDiscardEncoder;
import io.beacon.protocol.codec.MigrationOfferEncoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.MigrationProgressDecoder;
import io.beacon.protocol.codec.TargetTakeoverDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.network.TransportTimeouts;
import io.beacon.snapshot.SnapshotSender;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of a migration: prepare, snapshot, catch-up, cutover, completed. It has its own connection to the
 * target. A failure before the seal only ends the migration; after the seal the source takes the pair over in a new
 * term, because it may never append in the sealed epoch again.
 */
public final class SourceMigration implements ConnectionHandler {
    /** Wakes the thread for timeouts. */
    private static final long TIMER_INTERVAL_NANOS = 2_000_000;

    /** Catch-up needs the target's journal links. After a cut, one reconnects only when its pending attempt has failed. */
    private static final long MIN_CATCH_UP_NANOS = TransportTimeouts.CONNECT_TIMEOUT_NANOS * 3 / 2;

    /** See {@link #computeMaxDurationNanos}. */
    private static final long MIN_TOTAL_TIMEOUT_MILLIS = 60_000;

    private static final long CATCH_UP_TIMEOUT_FACTOR = 20;
    private static final long MIN_SNAPSHOT_BYTES_PER_SECOND = 1_000_000;

    private final PartitionContext context;
    private final Worker encoder;
    private final MigrationSource pair;
    private final MigrationReport report;
    private final MigrationProgressDecoder progressDecoder = new MigrationProgressDecoder();
    private final HandoffEncoder handoffEncoder = new HandoffEncoder();
    private final ExpandableArrayBuffer tail = new ExpandableArrayBuffer();
    private Environment.@Nullable Cancellable timer;
    private @Nullable Connection connection;
    private @Nullable SnapshotSender sender;
    private @Nullable CatchUp catchUp;
    private long targetIncarnation;
    private boolean needsSnapshot;
    private boolean freezeRequested;
    private long targetStepCount = -1;
    private long startNanos;
    private long progressNanos;

    public SourceMigration(PartitionContext context, Worker encoder, MigrationSource pair, MigrationReport report) {
        this.context = context;
        this.encoder = encoder;
        this.pair = pair;
        this.report = report;
    }

    public void start(Address targetAddress) {
        enterPhase(MigrationPhase.PREPARE);
        startNanos = context.getNanos();
        timer = context.getEnvironment().scheduleRepeating(TIMER_INTERVAL_NANOS, this::checkTimeout);
        context.getSpareConnections().connect(targetAddress, this);
    }

    public long getMigrationId() {
        return report.migrationId;
    }

    /** Returns the first entry that must stay in memory for the handoff. */
    public long getFirstRequiredSequence() {
        boolean copying = needsSnapshot && report.getPhase() == MigrationPhase.SNAPSHOT;
        return catchUp == null || copying ? Long.MAX_VALUE : catchUp.getFirstTailSequence();
    }

    @Override
    public void onOpen(Connection opened) {
        if (report.isEnded()) {
            opened.close();
            return;
        }
        connection = opened;
        context.beginMessage(new MigrationOfferEncoder())
                .migrationId(report.migrationId)
                .pairId(report.pairId)
                .epoch(pair.getEpoch())
                .sizeBytes(pair.getReplica().getSizeBytes())
                .checkpointSequence(pair.planFinalCheckpoint())
                .extraWorkCount(pair.computeInheritedWorkCount());
        context.sendMessage(opened);
        catchUp = new CatchUp(context, pair, report, opened);
        opened.flush(); // A standby then responds before this round ends.
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case MigrationAcceptedDecoder.TEMPLATE_ID ->
                onAccepted(Messages.wrapMessage(new MigrationAcceptedDecoder(), buffer, offset));
            case MigrationProgressDecoder.TEMPLATE_ID ->
                onProgress(Messages.wrapMessage(progressDecoder, buffer, offset));
            case HandoffConfirmedDecoder.TEMPLATE_ID -> {
                report.enterPhase(MigrationPhase.COMPLETED);
                close();
                pair.onHandoffEnded(true);
            }
            case TargetTakeoverDecoder.TEMPLATE_ID -> {
                // Before the seal, the source serves until the takeover fences it.
                if (report.getPhase() == MigrationPhase.CUTOVER) {
                    pair.onTargetTakeover();
                }
            }
            default -> {
                if (sender != null) {
                    sender.onFrame(buffer, offset, length);
                }
            }
        }
    }

    @Override
    public void onConnectFailed() {
        fail(AbortReason.TARGET_UNREACHABLE);
    }

    @Override
    public void onClose(Connection closed) {
        fail(report.getPhase() == MigrationPhase.PREPARE ? AbortReason.TARGET_REFUSED : AbortReason.TARGET_UNREACHABLE);
    }

    /** Runs in each round, after matching and publishing, and after each report of the target. */
    public void advance() {
        if (connection == null) {
            return;
        }
        if (report.getPhase() == MigrationPhase.SNAPSHOT) {
            advanceSnapshot(connection);
        } else if (report.getPhase() == MigrationPhase.CATCH_UP && catchUp != null) {
            CatchUp.Verdict verdict = catchUp.advance();
            progressNanos = catchUp.getProgressNanos();
            if (verdict == CatchUp.Verdict.CUT_OVER) {
                cutOver(connection, catchUp.getFirstTailSequence());
            } else if (verdict == CatchUp.Verdict.HASH_MISMATCH) {
                context.beginMessage(new MigrationDiscardEncoder());
                context.sendMessage(connection);
                abort(AbortReason.HASH_MISMATCH);
            }
        }
    }

    /** Ends the migration. If the epoch is sealed, the caller decides what becomes of the pair. */
    public void abort(AbortReason reason) {
        report.recordAbort(reason);
        close();
    }

    private void onAccepted(MigrationAcceptedDecoder accepted) {
        targetIncarnation = accepted.incarnation();
        needsSnapshot = accepted.needsSnapshot() == BooleanType.TRUE;
        report.restingOrderCount = pair.getReplica().getRestingOrderCount();
        report.intakePerSecond = pair.getIntakePerSecond();
        enterPhase(MigrationPhase.SNAPSHOT);
    }

    private void advanceSnapshot(Connection target) {
        if (sender != null) {
            // A slice includes the page copies that the open snapshot causes.
            report.snapshotMaxPauseNanos =
                    Math.max(report.snapshotMaxPauseNanos, pair.getReplica().takeLongestSliceNanos());
        } else if (freezeRequested) {
            progressNanos = context.getNanos(); // Waiting for the end of a large command is not the target's failure.
        } else if (needsSnapshot) {
            freezeRequested = pair.tryRequestSnapshot(snapshot -> startSnapshot(target, snapshot));
        }
    }

    private void startSnapshot(Connection target, Snapshot snapshot) {
        if (report.isEnded()) {
            pair.getReplica().closeSnapshot(snapshot);
            return;
        }
        report.restingOrderCount = pair.getReplica().getRestingOrderCount();
        report.snapshotBytes = snapshot.getSizeBytes();
        sender = new SnapshotSender(
                context.getEnvironment(),
                encoder,
                target,
                snapshot,
                pair.getReplica()::closeSnapshot,
                context.getSettings().snapshotBytesPerSecond(),
                () -> {});
    }

    private void onProgress(MigrationProgressDecoder progress) {
        if (report.getPhase() == MigrationPhase.CATCH_UP) {
            Objects.requireNonNull(catchUp).onProgress(progress);
            advance();
        } else if (report.getPhase() == MigrationPhase.SNAPSHOT && progress.appliedSequence() >= 0) {
            closeSender();
            enterPhase(MigrationPhase.CATCH_UP);
            Objects.requireNonNull(catchUp).start(progress.appliedSequence(), needsSnapshot);
        } else if (report.getPhase() != MigrationPhase.CUTOVER && progress.stepCount() != targetStepCount) {
            targetStepCount = progress.stepCount();
            progressNanos = context.getNanos();
        }
    }

    /** Seals the epoch, gives the target the end of the log, and only then sends the gateways to it. */
    private void cutOver(Connection target, long firstSequence) {
        enterPhase(MigrationPhase.CUTOVER);
        pair.sealEpoch(report.targetPartitionId, targetIncarnation);
        RecordQueue entries = pair.getReplica().getEntries();
        int length = entries.copyRecords(firstSequence, entries.getNextSequence() - 1, tail);
        context.beginMessage(handoffEncoder)
                .committedSequence(pair.getReplica().getCommittedSequence())
                .firstSequence(firstSequence);
        Int2IntHashMap millisByGatewayId = pair.getDisconnectedMillis();
        HandoffEncoder.DisconnectedGatewaysEncoder gateways =
                handoffEncoder.disconnectedGatewaysCount(millisByGatewayId.size());
        millisByGatewayId.forEachInt(
                (gatewayId, millis) -> gateways.next().gatewayId(gatewayId).disconnectedMillis(millis));
        context.sendMessage(target, tail, 0, length);
        target.flush();
        report.recordSeal();
        pair.redirectConsumers(report.targetPartitionId, Epochs.getNextHandoffEpoch(pair.getEpoch()));
    }

    /** Returns the time from the start to the seal after which the migration is aborted, even if it still makes progress. */
    private long computeMaxDurationNanos() {
        long capPerSecond = context.getSettings().snapshotBytesPerSecond();
        long bytesPerSecond = capPerSecond == 0
                ? MIN_SNAPSHOT_BYTES_PER_SECOND
                : Math.min(capPerSecond, MIN_SNAPSHOT_BYTES_PER_SECOND);
        return TimeUnit.MILLISECONDS.toNanos(Math.max(
                        MIN_TOTAL_TIMEOUT_MILLIS,
                        CATCH_UP_TIMEOUT_FACTOR * context.getSettings().catchUpMillis())
                + 1000 * report.snapshotBytes / bytesPerSecond);
    }

    private void checkTimeout() {
        if (report.getPhase() != MigrationPhase.CUTOVER
                && context.getNanos() - startNanos > computeMaxDurationNanos()) {
            fail(AbortReason.NO_PROGRESS);
            return;
        }
        int timeoutMillis = report.getPhase() == MigrationPhase.CUTOVER
                ? context.getSettings().handoffTimeoutMillis()
                : context.getSettings().progressTimeoutMillis();
        if (report.getPhase() == MigrationPhase.CATCH_UP
                && context.getNanos() - report.getPhaseStartNanos() < MIN_CATCH_UP_NANOS) {
            return;
        }
        if (context.getNanos() - progressNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
            fail(AbortReason.NO_PROGRESS);
        }
    }

    private void fail(AbortReason reason) {
        if (report.getPhase() == MigrationPhase.CUTOVER) {
            abort(AbortReason.HANDOFF_UNCONFIRMED);
            pair.onHandoffEnded(false);
        } else if (!report.isEnded()) {
            abort(reason);
        }
    }

    private void enterPhase(MigrationPhase phase) {
        report.enterPhase(phase);
        progressNanos = context.getNanos();
    }

    private void closeSender() {
        if (sender != null) {
            sender.close();
            sender = null;
        }
    }

    private void close() {
        closeSender();
        if (timer != null) {
            timer.cancel();
        }
        if (connection != null) {
            connection.close();
        }
        pair.onMigrationEnded();
    }
}
