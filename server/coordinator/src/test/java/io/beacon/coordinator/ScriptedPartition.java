package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.AbortMigrationDecoder;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CommittedEntryDecoder;
import io.beacon.protocol.codec.DelegateCheckpointsDecoder;
import io.beacon.protocol.codec.FollowPairDecoder;
import io.beacon.protocol.codec.MigratePairDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.MigrationStatusEncoder;
import io.beacon.protocol.codec.PairFailureEncoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadEncoder;
import io.beacon.protocol.codec.ReleasePairDecoder;
import io.beacon.protocol.codec.ReserveMemoryDecoder;
import io.beacon.protocol.codec.StatusEntryDecoder;
import io.beacon.protocol.codec.SubmitEntryDecoder;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/**
 * A partition that follows the coordinator's side of cluster.xml without a journal or a book. Its load comes from the
 * rates in {@link ScriptedCluster.PairLog}, with a capacity of one million units of work per second.
 */
public final class ScriptedPartition implements CoordinatorClient.Listener {
    static final double CAPACITY_PER_SECOND = 1_000_000;
    private static final double MATCHING_FRACTION = 0.45;

    static final class Copy {
        PairRole role;
        long epoch;
        double commandCount;
        double offeredCommandCount;
        double workUnitCount;
        double busyNanos;
        long stallStartNanos;
        /** Whether its takeover started without a copy. It uses no memory until it is the owner. */
        boolean startedEmpty;
    }

    private static final class Migration {
        long migrationId;
        int pairId;
        int targetId;
        long epoch;
        long prepareEpochNanos;
        long endEpochNanos;
        boolean retainsCopy;
        BooleanType requestedByOperator;
        MigrationPhase phase = MigrationPhase.SNAPSHOT;
        AbortReason abortReason = AbortReason.NONE;
    }

    public final Map<Integer, Copy> copies = new TreeMap<>();
    public final CoordinatorClient client;
    boolean commitsStall;
    public boolean takeoversStall;
    /** Whether the memory of a stalled takeover keeps growing. */
    boolean loadsCheckpoints;

    boolean refusesMigrations;
    public boolean discardsEntries;
    /** Whether it drops a pair that another partition has taken over, without an order to release it. */
    public boolean detectsFencing;

    String notReadyReason;

    double capacityPerSecond = CAPACITY_PER_SECOND;
    long budgetBytes = 4_000_000_000L;
    long queueDelayMillis;
    /** For how long a new standby saturates the partition. */
    long standbyLoadMillis;
    /** The matching time of a loaded standby for each command. */
    long standbyCommandNanos;

    long reservedBytes;
    private final ScriptedCluster cluster;
    private final Environment environment;
    private final int partitionId;
    private final long incarnation;
    private final MessageBuffer message = new MessageBuffer();
    private final List<Migration> migrations = new ArrayList<>();
    private long lastReportNanos;
    private long busyNanos;

    ScriptedPartition(ScriptedCluster cluster, Environment environment, Member member) {
        this.cluster = cluster;
        this.environment = environment;
        partitionId = member.index();
        incarnation = environment.getRandom().nextLong();
        lastReportNanos = environment.getMonotonicNanos();
        environment.listen(
                member.getInternalAddress(), ConnectionKind.INTERNAL, () -> (connection, buffer, offset, length) -> {});
        client = new CoordinatorClient(environment, cluster.fileCatalog, member, incarnation, this);
        environment.scheduleRepeating(MILLISECONDS.toNanos(100), this::applyEntries);
    }

    private void loadStandby(int pairId) {
        setRole(pairId, standbyLoadMillis == 0 ? PairRole.STANDBY : PairRole.LOADING, cluster.getLog(pairId).epoch);
        Copy copy = copies.get(pairId);
        if (standbyLoadMillis > 0) {
            environment.schedule(MILLISECONDS.toNanos(standbyLoadMillis), () -> copy.role = PairRole.STANDBY);
        }
    }

    PairRole getRole(int pairId) {
        return copies.containsKey(pairId) ? copies.get(pairId).role : null;
    }

    @Override
    public String getNotReadyReason() {
        return notReadyReason;
    }

    @Override
    public void onMessage(DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case TakeOverPairDecoder.TEMPLATE_ID -> {
                var request = Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset);
                cluster.takeoverOrders.add(new ScriptedCluster.TakeoverOrder(request.pairId(), partitionId));
                PairRole role = getRole(request.pairId());
                if (role != PairRole.OWNER && role != PairRole.TAKING_OVER) {
                    takeOverPair(request.pairId(), request.observedEpoch());
                }
            }
            case FollowPairDecoder.TEMPLATE_ID -> {
                int pairId = Messages.wrapMessage(new FollowPairDecoder(), buffer, offset)
                        .pairId();
                if (!copies.containsKey(pairId)) {
                    loadStandby(pairId);
                }
                migrations.stream().filter(known -> known.pairId == pairId).forEach(known -> known.retainsCopy = true);
            }
            case ReleasePairDecoder.TEMPLATE_ID -> {
                var request = Messages.wrapMessage(new ReleasePairDecoder(), buffer, offset);
                Copy copy = copies.get(request.pairId());
                if (copy != null && (copy.role != PairRole.OWNER || copy.epoch < request.observedEpoch())) {
                    copies.remove(request.pairId());
                }
            }
            case MigratePairDecoder.TEMPLATE_ID ->
                startMigration(Messages.wrapMessage(new MigratePairDecoder(), buffer, offset));
            case AbortMigrationDecoder.TEMPLATE_ID -> {
                AbortMigrationDecoder request = Messages.wrapMessage(new AbortMigrationDecoder(), buffer, offset);
                migrations.stream()
                        .filter(known ->
                                known.migrationId == request.migrationId() && known.phase == MigrationPhase.SNAPSHOT)
                        .forEach(known -> abortMigration(known, request.reason()));
            }
            case SubmitEntryDecoder.TEMPLATE_ID -> applyEntry(buffer, offset);
            case ReserveMemoryDecoder.TEMPLATE_ID ->
                reservedBytes = Messages.wrapMessage(new ReserveMemoryDecoder(), buffer, offset)
                        .sizeBytes();
            case DelegateCheckpointsDecoder.TEMPLATE_ID -> {} // Scripted pairs store no checkpoints.
            case CommittedEntryDecoder.TEMPLATE_ID -> {} // A scripted partition has no journal to check.
            default -> throw new AssertionError("unexpected templateId=" + Messages.getTemplateId(buffer, offset));
        }
    }

    @Override
    public void onHeartbeat() {
        migrations.forEach(this::broadcastStatus);
        if (detectsFencing) {
            copies.entrySet()
                    .removeIf(entry -> entry.getValue().role == PairRole.OWNER
                            && entry.getValue().epoch < cluster.getLog(entry.getKey()).epoch);
        }
        long nowNanos = environment.getMonotonicNanos();
        double intervalSeconds = (nowNanos - lastReportNanos) / 1e9;
        lastReportNanos = nowNanos;
        double utilization = serveDemand(intervalSeconds);
        copies.values()
                .forEach(copy -> copy.stallStartNanos =
                        commitsStall && copy.stallStartNanos != 0 ? copy.stallStartNanos : nowNanos);
        PartitionLoadEncoder report = new PartitionLoadEncoder();
        PartitionLoadEncoder.PairsEncoder rows = message.beginMessage(report)
                .partitionId(partitionId)
                .incarnation(incarnation)
                .monotonicNanos(nowNanos)
                .busyNanos(busyNanos)
                .availableBytes(getAvailableBytes())
                .ownerAvailableBytes(getOwnerAvailableBytes())
                .confirmedDiskGeneration(0)
                .complete(BooleanType.TRUE)
                .pairsCount(copies.size());
        for (var entry : copies.entrySet()) {
            ScriptedCluster.PairLog log = cluster.getLog(entry.getKey());
            Copy copy = entry.getValue();
            if (copy.role == PairRole.OWNER
                    && !discardsEntries
                    && client.getCatalog().keys().accessRevision() > log.accessRevision) {
                log.accessRevision = client.getCatalog().keys().accessRevision();
                log.disabledAccountIds = client.getCatalog().disabledAccountIds();
            }
            long sequence = copy.role == PairRole.TAKING_OVER ? 0 : (long) log.sequence;
            rows.next()
                    .pairId(entry.getKey())
                    .role(copy.role)
                    .tradingStatus(log.tradingStatus.value())
                    .statusRevision(log.statusRevision)
                    .accessRevision(log.accessRevision)
                    .epoch(copy.epoch)
                    .appliedSequence(sequence)
                    .checkpointSequence(sequence)
                    .commandCount((long) copy.commandCount)
                    .busyNanos((long) copy.busyNanos)
                    .queueDelayNanos(MILLISECONDS.toNanos(utilization > 1 ? 20 : queueDelayMillis))
                    .commitStallNanos(copy.role == PairRole.OWNER ? nowNanos - copy.stallStartNanos : 0)
                    .restingOrderCount(0)
                    .sizeBytes(log.sizeBytes)
                    .outOfMemory((short)
                            (copy.role == PairRole.OWNER && log.growing && log.sizeBytes > getOwnerAvailableBytes()
                                    ? 1
                                    : 0))
                    .requiredBytes(
                            copy.role == PairRole.TAKING_OVER && loadsCheckpoints
                                    ? nowNanos
                                    : getChargedBytes(entry.getKey()))
                    .workUnitCount((long) copy.workUnitCount)
                    .offeredCommandCount((long) copy.offeredCommandCount)
                    .replayWorkCount(log.replayWorkCount)
                    .migrationId(0)
                    .auctionEndNanos(0)
                    .loadedShare(0)
                    .entrySequence(0)
                    .entryTimestampNanos(0);
        }
        report.journalGroupsCount(0);
        client.broadcast(message.getBuffer(), message.getLength());
    }

    long getAvailableBytes() {
        return budgetBytes
                - copies.keySet().stream().mapToLong(this::getChargedBytes).sum();
    }

    long getOwnerAvailableBytes() {
        return budgetBytes
                - copies.entrySet().stream()
                        .filter(entry -> entry.getValue().role != PairRole.STANDBY)
                        .mapToLong(entry -> getChargedBytes(entry.getKey()))
                        .sum();
    }

    private long getChargedBytes(int pairId) {
        Copy copy = copies.get(pairId);
        return copy.role == PairRole.TAKING_OVER && copy.startedEmpty ? 0 : cluster.getLog(pairId).sizeBytes;
    }

    void crashProcess() {
        cluster.getProcess("partition-" + partitionId).kill();
    }

    void reportFailure(int pairId, String cause) {
        copies.remove(pairId);
        message.beginMessage(new PairFailureEncoder())
                .pairId(pairId)
                .refused(BooleanType.FALSE)
                .cause(cause);
        client.broadcast(message.getBuffer(), message.getLength());
    }

    /** Returns the demand as a fraction of the capacity. Above 1, every pair is served in proportion to its demand. */
    private double serveDemand(double intervalSeconds) {
        List<Integer> pairIds = copies.keySet().stream()
                .filter(pairId -> !commitsStall && cluster.getOwnerId(pairId) == partitionId)
                .toList();
        double utilization = pairIds.stream()
                .map(cluster::getLog)
                .mapToDouble(log -> log.commandsPerSecond * log.workPerCommand / capacityPerSecond)
                .sum();
        for (int pairId : pairIds) {
            ScriptedCluster.PairLog log = cluster.getLog(pairId);
            Copy copy = copies.get(pairId);
            double servedCount = log.commandsPerSecond * intervalSeconds / Math.max(1, utilization);
            copy.offeredCommandCount += log.commandsPerSecond * intervalSeconds;
            copy.commandCount += servedCount;
            copy.workUnitCount += servedCount * log.workPerCommand;
            copy.busyNanos += servedCount * log.workPerCommand / capacityPerSecond * MATCHING_FRACTION * 1e9;
            log.sequence += servedCount;
        }
        copies.values().stream()
                .filter(copy -> copy.role == PairRole.LOADING && standbyLoadMillis > 0)
                .forEach(copy -> copy.busyNanos += 0.9 * intervalSeconds * 1e9);
        copies.forEach((pairId, copy) -> copy.busyNanos += copy.role == PairRole.STANDBY
                ? cluster.getLog(pairId).commandsPerSecond * intervalSeconds * standbyCommandNanos
                : 0);
        busyNanos += (long) (Math.min(1, utilization) * intervalSeconds * 1e9);
        return utilization;
    }

    private void applyEntries() {
        for (int pairId : List.copyOf(copies.keySet())) {
            if (getRole(pairId) != PairRole.TAKING_OVER) {
                cluster.getLog(pairId).onApply.accept(this);
            }
        }
    }

    private Copy setRole(int pairId, PairRole role, long epoch) {
        Copy copy = copies.computeIfAbsent(pairId, key -> new Copy());
        copy.role = role;
        copy.epoch = epoch;
        return copy;
    }

    private void takeOverPair(int pairId, long observedEpoch) {
        boolean startedEmpty = !copies.containsKey(pairId);
        Copy copy = setRole(pairId, PairRole.TAKING_OVER, 0);
        copy.startedEmpty = startedEmpty;
        client.sendHeartbeat();
        environment.schedule(MILLISECONDS.toNanos(5), () -> {
            cluster.getLog(pairId).onApply.accept(this);
            if (copies.get(pairId) == copy && !takeoversStall && cluster.isPartitionAlive(partitionId)) {
                ScriptedCluster.PairLog log = cluster.getLog(pairId);
                log.epoch = Epochs.getNextTermEpoch(Math.max(log.epoch, observedEpoch));
                setRole(pairId, PairRole.OWNER, log.epoch);
                client.sendHeartbeat();
            }
        });
    }

    private void applyEntry(DirectBuffer buffer, int offset) {
        SubmitEntryDecoder request = Messages.wrapMessage(new SubmitEntryDecoder(), buffer, offset);
        int pairId = request.pairId();
        if (getRole(pairId) != PairRole.OWNER || discardsEntries) {
            return;
        }
        ScriptedCluster.PairLog log = cluster.getLog(pairId);
        StatusEntryDecoder entry = new StatusEntryDecoder().wrap(buffer, Messages.getPayloadOffset(buffer, offset));
        if (entry.revision() > log.statusRevision) {
            log.sequence++;
            log.statusRevision = entry.revision();
            log.tradingStatus = entry.tradingStatus();
        }
    }

    private void startMigration(MigratePairDecoder request) {
        if (migrations.stream().anyMatch(known -> known.migrationId == request.migrationId())) {
            return;
        }
        Migration migration = new Migration();
        migration.migrationId = request.migrationId();
        migration.pairId = request.pairId();
        migration.targetId = request.targetPartitionId();
        migration.epoch = request.epoch();
        migration.requestedByOperator = request.requestedByOperator();
        migration.prepareEpochNanos = environment.getEpochNanos();
        migrations.add(migration);
        ScriptedPartition target = cluster.getPartition(migration.targetId);
        if (getRole(migration.pairId) != PairRole.OWNER || target.refusesMigrations) {
            abortMigration(migration, AbortReason.TARGET_REFUSED);
            return;
        }
        long copyMillis = target.getRole(migration.pairId) == PairRole.STANDBY ? 0 : cluster.snapshotMillis;
        target.setRole(migration.pairId, PairRole.TARGET, migration.epoch);
        environment.schedule(MILLISECONDS.toNanos(copyMillis), () -> sealEpoch(migration, target));
    }

    private void sealEpoch(Migration migration, ScriptedPartition target) {
        if (migration.phase != MigrationPhase.SNAPSHOT) {
            return;
        }
        migration.phase = MigrationPhase.CUTOVER;
        setRole(migration.pairId, PairRole.SEALED, migration.epoch);
        client.sendHeartbeat();
        environment.schedule(MILLISECONDS.toNanos(cluster.cutoverMillis), () -> {
            ScriptedCluster.PairLog log = cluster.getLog(migration.pairId);
            if (!cluster.isPartitionAlive(migration.targetId) || log.epoch != migration.epoch) {
                abortMigration(migration, AbortReason.HANDOFF_UNCONFIRMED);
                if (getRole(migration.pairId) == PairRole.SEALED) {
                    takeOverPair(migration.pairId, migration.epoch);
                }
                return;
            }
            log.epoch = Epochs.getNextHandoffEpoch(migration.epoch);
            target.setRole(migration.pairId, PairRole.OWNER, log.epoch);
            if (migration.retainsCopy) {
                setRole(migration.pairId, PairRole.STANDBY, log.epoch);
            } else {
                copies.remove(migration.pairId);
            }
            migration.phase = MigrationPhase.COMPLETED;
            migration.endEpochNanos = environment.getEpochNanos();
            // The target reports with its next heartbeat, so the coordinator sees the pair without an owner.
            client.sendHeartbeat();
        });
    }

    private void abortMigration(Migration migration, AbortReason reason) {
        migration.phase = MigrationPhase.ABORTED;
        migration.abortReason = reason;
        migration.endEpochNanos = environment.getEpochNanos();
        ScriptedPartition target = cluster.getPartition(migration.targetId);
        if (target.getRole(migration.pairId) == PairRole.TARGET) {
            target.setRole(migration.pairId, PairRole.STANDBY, migration.epoch);
        }
    }

    private void broadcastStatus(Migration migration) {
        if (migration.endEpochNanos != 0 && environment.getEpochNanos() - migration.endEpochNanos > 3_000_000_000L) {
            return;
        }
        message.beginMessage(new MigrationStatusEncoder())
                .migrationId(migration.migrationId)
                .pairId(migration.pairId)
                .sourcePartitionId(partitionId)
                .targetPartitionId(migration.targetId)
                .phase(migration.phase)
                .requestedByOperator(migration.requestedByOperator)
                .abortReason(migration.abortReason)
                .epoch(migration.epoch)
                .prepareEpochNanos(migration.prepareEpochNanos)
                .snapshotEpochNanos(migration.prepareEpochNanos)
                .catchUpEpochNanos(0)
                .cutoverEpochNanos(0)
                .endEpochNanos(migration.endEpochNanos)
                .restingOrderCount(0)
                .intakePerSecond((long) cluster.getLog(migration.pairId).commandsPerSecond)
                .snapshotBytes(0)
                .snapshotMaxPauseNanos(0)
                .lagEntryCount(0)
                .replayPerSecond(0)
                .throttlePerSecond(0)
                .throttled(BooleanType.FALSE);
        client.broadcast(message.getBuffer(), message.getLength());
    }
}
