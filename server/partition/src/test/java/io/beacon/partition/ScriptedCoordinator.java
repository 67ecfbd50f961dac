package io.beacon.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFrames;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CommittedEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FollowPairEncoder;
import io.beacon.protocol.codec.MigratePairEncoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.MigrationStatusDecoder;
import io.beacon.protocol.codec.PairFailureDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.protocol.codec.ReleasePairEncoder;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.SubmitEntryEncoder;
import io.beacon.protocol.codec.TakeOverPairEncoder;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import io.beacon.snapshot.CheckpointServer;
import io.beacon.snapshot.CheckpointSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Runs three journal replicas and two partitions, sends the partitions requests, and records the roles that they report. */
final class ScriptedCoordinator implements ConnectionHandler {
    static final int PAIR_ID = 1;
    static final String ABSENT = "ABSENT";

    private static final int PARTITION_COUNT = 2;
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private MessageBuffer message = new MessageBuffer();
    private final List<SimulatedProcess> journals = new ArrayList<>();
    private final List<SimulatedProcess> partitions = new ArrayList<>();
    private final List<PartitionNode> nodes = new ArrayList<>();
    private final List<List<String>> roleHistories = new ArrayList<>();
    private final List<String> failureCauses = new ArrayList<>();
    private final Connection[] connections = new Connection[PARTITION_COUNT];
    private final long[] epochs = new long[PARTITION_COUNT];
    private Consumer<MigrationPhase> phaseListener = phase -> {};
    private long lastMigrationId;
    private int generation;
    private long sizeBytes;
    private final Catalog catalog;
    private final TradingStatus[] tradingStatuses = new TradingStatus[PARTITION_COUNT];
    private AbortReason abortReason = AbortReason.NONE;

    /** Partition 1 has directMemoryLimitBytes. */
    ScriptedCoordinator(long directMemoryLimitBytes) {
        this(directMemoryLimitBytes, "{}");
    }

    /** overrides is a settings.partition section. */
    ScriptedCoordinator(long directMemoryLimitBytes, String overrides) {
        world.getHost("partition-1").setDirectMemoryLimitBytes(directMemoryLimitBytes);
        List<Member> members = new ArrayList<>();
        addMembers(members, Role.COORDINATOR, 1);
        addMembers(members, Role.JOURNAL, Catalog.JOURNAL_GROUP_SIZE);
        addMembers(members, Role.PARTITION, PARTITION_COUNT);
        catalog = new Catalog(
                0, members, List.of(PairDefinition.createDefault(PAIR_ID, "PAIR-1", 0, 0)), 0, List.of(), List.of());
        world.startProcess(
                members.get(0).host(),
                environment ->
                        environment.listen(members.get(0).getInternalAddress(), ConnectionKind.INTERNAL, () -> this));
        for (Member member : catalog.getMembers(Role.JOURNAL)) {
            journals.add(world.startProcess(member.host(), environment -> {
                new JournalNode(environment, catalog, member, JournalSettings.createSmall()).start();
                new CheckpointServer(environment, member, CheckpointSettings.createDefault()).start();
            }));
        }
        PartitionSettings settings = YamlFiles.applyOverrides(
                PartitionSettings.createDefault().createWarmUpSettings(),
                YamlFiles.parseTree(overrides, "test"),
                "test",
                "settings");
        MigrationObserver observer = (pairId, phase, sourceId, targetId) -> phaseListener.accept(phase);
        for (Member member : catalog.getMembers(Role.PARTITION)) {
            roleHistories.add(new ArrayList<>(List.of(ABSENT)));
            partitions.add(world.startProcess(member.host(), environment -> {
                nodes.add(new PartitionNode(environment, catalog, member, settings, observer));
                nodes.get(member.index()).start();
            }));
        }
        runUntilSettled();
    }

    void takeOverPair(int partitionId, long observedEpoch) {
        sendTakeoverRequest(partitionId, observedEpoch);
        runUntilSettled();
    }

    /** Does not advance the simulated time, so a callback may call it. */
    void sendTakeoverRequest(int partitionId, long observedEpoch) {
        sendTakeoverRequest(partitionId, observedEpoch, 0);
    }

    void sendTakeoverRequest(int partitionId, long observedEpoch, long requiredSequence) {
        assertThat(connections[partitionId].isOpen()).isTrue();
        beginMessage(new TakeOverPairEncoder())
                .pairId(PAIR_ID)
                .requiredLogId(PAIR_ID)
                .requiredSequence(requiredSequence)
                .expiryMonotonicNanos(Long.MAX_VALUE)
                .maxDiskGeneration(Long.MAX_VALUE)
                .observedEpoch(observedEpoch);
        connections[partitionId].send(message.getBuffer(), message.getLength());
    }

    /** Sends what the leader sends after an accepted loss. */
    void resetRequiredEntry(int partitionId) {
        beginMessage(new CommittedEntryEncoder()).pairId(PAIR_ID).maxDiskGeneration(Long.MAX_VALUE);
        sendRequest(partitionId);
    }

    void cutOneWay(int senderId, int receiverId) {
        world.getNetwork()
                .cutOneWay(
                        createMember(Role.PARTITION, senderId).host(),
                        createMember(Role.PARTITION, receiverId).host());
    }

    void followPair(int partitionId) {
        sendFollowRequest(partitionId);
        runUntilSettled();
    }

    /** Does not advance the simulated time, so a callback may call it. */
    void sendFollowRequest(int partitionId) {
        beginMessage(new FollowPairEncoder()).pairId(PAIR_ID);
        connections[partitionId].send(message.getBuffer(), message.getLength());
    }

    void releasePair(int partitionId, long observedEpoch) {
        beginMessage(new ReleasePairEncoder()).pairId(PAIR_ID).observedEpoch(observedEpoch);
        sendRequest(partitionId);
    }

    void migratePair(int sourceId, long epoch) {
        beginMessage(new MigratePairEncoder())
                .migrationId(++lastMigrationId)
                .pairId(PAIR_ID)
                .epoch(epoch)
                .targetPartitionId(1 - sourceId)
                .requestedByOperator(BooleanType.FALSE);
        sendRequest(sourceId);
    }

    /** Makes the owner journal a fence for the sessions 1 to sessionCount, which adds or changes their records. */
    void fenceSessions(int ownerId, int sessionCount) {
        generation++;
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        for (int sessionId = 1; sessionId <= sessionCount; sessionId++) {
            new EntryEncoder()
                    .wrap(entry, 0)
                    .entryType(EntryType.SESSION_FENCE)
                    .sessionId(sessionId)
                    .accountId(sessionId)
                    .requestSequence(RequestSequences.createRequestSequence(generation, 0));
            beginMessage(new SubmitEntryEncoder()).pairId(PAIR_ID);
            connections[ownerId].send(message.getBuffer(), message.getLength(), entry, 0, entry.capacity());
            if (sessionId % 100 == 0) {
                world.runFor(TimeUnit.MILLISECONDS.toNanos(1));
            }
        }
        runUntilSettled();
    }

    /** Returns the status that the partition reports afterwards. */
    TradingStatus submitTradingStatus(int partitionId, TradingStatus status, long revision) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new StatusEntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.TRADING_STATUS)
                .tradingStatus(status)
                .revision(revision);
        beginMessage(new SubmitEntryEncoder()).pairId(PAIR_ID);
        connections[partitionId].send(message.getBuffer(), message.getLength(), entry, 0, entry.capacity());
        runUntilSettled();
        return tradingStatuses[partitionId];
    }

    void sendAccessRevision(int partitionId, long revision) {
        sendCatalog(partitionId, revision);
        runUntilSettled();
    }

    /** Does not advance the simulated time, so a callback may call it. */
    void sendCatalog(int partitionId, long revision) {
        new CatalogFrames(catalog.withVersion(revision).withKeys(catalog.keys().withAccessRevision(revision)))
                .sendTo(connections[partitionId]);
    }

    void runAtPhase(MigrationPhase expectedPhase, Runnable action) {
        phaseListener = phase -> {
            if (phase == expectedPhase) {
                action.run();
            }
        };
    }

    void runUntilSettled() {
        world.runFor(SETTLING_NANOS);
    }

    List<SimulatedProcess> getJournals() {
        return journals;
    }

    SimulatedProcess getPartition(int partitionId) {
        return partitions.get(partitionId);
    }

    List<String> getFailureCauses() {
        return failureCauses;
    }

    SimulatedWorld getWorld() {
        return world;
    }

    PartitionNode getNode(int partitionId) {
        return nodes.get(partitionId);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    AbortReason getAbortReason() {
        return abortReason;
    }

    long getEpoch(int partitionId) {
        return epochs[partitionId];
    }

    /** Returns the role at the previous call, and each role that was reported since. */
    List<String> takeRoles(int partitionId) {
        List<String> roles = roleHistories.get(partitionId);
        roleHistories.set(partitionId, new ArrayList<>(roles.subList(roles.size() - 1, roles.size())));
        return roles;
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == MigrationStatusDecoder.TEMPLATE_ID) {
            abortReason = Messages.wrapMessage(new MigrationStatusDecoder(), buffer, offset)
                    .abortReason();
        }
        if (Messages.getTemplateId(buffer, offset) == PairFailureDecoder.TEMPLATE_ID) {
            failureCauses.add(Messages.wrapMessage(new PairFailureDecoder(), buffer, offset)
                    .cause());
        }
        if (Messages.getTemplateId(buffer, offset) != PartitionLoadDecoder.TEMPLATE_ID) {
            return;
        }
        PartitionLoadDecoder load = Messages.wrapMessage(new PartitionLoadDecoder(), buffer, offset);
        connections[load.partitionId()] = connection;
        List<String> roles = roleHistories.get(load.partitionId());
        String role = load.complete() == BooleanType.TRUE ? ABSENT : roles.get(roles.size() - 1);
        for (PartitionLoadDecoder.PairsDecoder pair : load.pairs()) {
            if (pair.role() == PairRole.NULL_VAL) {
                role = ABSENT;
                continue;
            }
            role = pair.role().name();
            sizeBytes = pair.sizeBytes();
            tradingStatuses[load.partitionId()] = TradingStatus.get(pair.tradingStatus());
            epochs[load.partitionId()] = pair.epoch();
        }
        if (!roles.get(roles.size() - 1).equals(role)) {
            roles.add(role);
        }
    }

    /** A new buffer leaves every field that is not set at 0. */
    private <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        message = new MessageBuffer();
        return message.beginMessage(encoder);
    }

    private void sendRequest(int partitionId) {
        assertThat(connections[partitionId].isOpen()).isTrue();
        connections[partitionId].send(message.getBuffer(), message.getLength());
        runUntilSettled();
    }

    static Member createMember(Role role, int index) {
        return new Member(role, index, role.getLabel() + "-" + index, 7000, false);
    }

    static void addMembers(List<Member> members, Role role, int memberCount) {
        for (int index = 0; index < memberCount; index++) {
            members.add(createMember(role, index));
        }
    }
}
