package io.beacon.partition.context;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.matching.PageAllocator;
import io.beacon.partition.PartitionSettings;
import io.beacon.partition.memory.FeedLimits;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.partition.memory.ReadShares;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CommitStatusEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import io.beacon.snapshot.CheckpointClient;
import io.beacon.snapshot.CheckpointLosses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The identity of a partition process, its memory pools and its clients of other nodes. It knows no pair. */
public final class PartitionContext {
    public static final long TICK_NANOS = 25_000_000;

    private final Environment environment;
    private final PartitionSettings settings;
    private final JournalClientSettings journalSettings;
    private final int partitionId;

    /** Distinguishes this process from earlier and later ones with the same partitionId. */
    private final long incarnation;

    private final MemoryBudget budget;
    private final FeedLimits feedLimits = new FeedLimits();
    private final PageAllocator allocator;
    private final RecordQueue.ChunkPool entryPool;
    private final ReadShares readShares;
    private final RecordQueue.ChunkPool outcomePool;
    private final MessageBuffer message = new MessageBuffer();
    private final CoordinatorClient coordinators;
    private final CheckpointClient checkpoints;
    private final CheckpointLosses checkpointLosses;
    private final MissingCheckpoints missingCheckpoints;
    private final LossReporter losses;
    private final SpareConnections spareConnections;
    private final List<JournalClient> journals = new ArrayList<>();
    private final PeerMonitor peers;
    private final ResultLatency resultLatency;
    private final UnlistedRevocations unlistedRevocations;

    private AccessRules accessRules;

    public PartitionContext(
            Environment environment,
            Catalog catalog,
            Member member,
            PartitionSettings settings,
            JournalClientSettings journalSettings,
            CoordinatorClient.Listener coordinatorListener) {
        this.environment = environment;
        this.settings = settings;
        this.journalSettings = journalSettings;
        partitionId = member.index();
        incarnation = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        budget = MemoryBudget.divideLimit(environment.getDirectMemoryLimitBytes(), environment.getHeapLimitBytes());
        allocator = new PageAllocator(environment.getRandom().nextLong(), environment.getHeapLimitBytes());
        entryPool = RecordQueue.ChunkPool.createWithParts(
                Records.ENTRY_LENGTH, settings.queueChunkShift(), budget.entryCount() / 4);
        readShares = new ReadShares(budget.entryCount());
        outcomePool = RecordQueue.ChunkPool.createWithParts(Records.OUTCOME_LENGTH, settings.queueChunkShift());
        outcomePool.limitWholeChunks(budget.outcomeCount() * 3 / 4);
        coordinators = new CoordinatorClient(environment, catalog, member, incarnation, coordinatorListener);
        checkpoints = new CheckpointClient(environment, coordinators::getCatalog, allocator);
        resultLatency = new ResultLatency(environment, journals);
        checkpointLosses = new CheckpointLosses(environment);
        missingCheckpoints = new MissingCheckpoints(environment);
        peers = new PeerMonitor(environment, coordinators, settings.handoffTimeoutMillis());
        losses = new LossReporter(environment, catalog, member);
        spareConnections = new SpareConnections(environment, partitionId);
        unlistedRevocations = new UnlistedRevocations(this);
        applyCatalog(catalog);
    }

    /** Adopts the access lists of catalog, and opens links to its new journal groups. */
    public void applyCatalog(Catalog catalog) {
        spareConnections.applyCatalog(catalog);
        feedLimits.applyCatalog(catalog);
        checkpointLosses.applyCatalog(catalog);
        accessRules = AccessRules.createFromCatalog(catalog);
        for (int group = journals.size(); group < catalog.getJournalGroupCount(); group++) {
            journals.add(new JournalClient(environment, coordinators::getCatalog, group, journalSettings));
            peers.addJournalGroup(journals.get(group));
        }
    }

    /** Runs every {@link #TICK_NANOS}. */
    public void probeJournals() {
        peers.onTick();
        resultLatency.onTick();
    }

    public ResultLatency getResultLatency() {
        return resultLatency;
    }

    public void recordGatewayPing(int gatewayIndex) {
        peers.recordGatewayPing(gatewayIndex);
    }

    public boolean isJournalReachable(PairDefinition pair) {
        return peers.isJournalReachable(pair.journalGroup());
    }

    public long getJournalSilenceNanos(PairDefinition pair) {
        return getJournalSilenceNanos(pair.journalGroup());
    }

    public long getJournalSilenceNanos(int journalGroup) {
        return peers.getJournalWaitNanos(journalGroup);
    }

    /** Responds to a gateway's CommitStatusRequest. */
    public void sendCommitStatus(Connection connection) {
        CommitStatusEncoder status = beginMessage(new CommitStatusEncoder());
        CommitStatusEncoder.JournalGroupsEncoder groups = status.journalGroupsCount(journals.size());
        Map<Integer, Long> stallNanosByPairId = new TreeMap<>();
        for (JournalClient journal : journals) {
            groups.next().stallNanos(journal.getCommitMonitor().getGroupStallNanos());
            stallNanosByPairId.putAll(journal.getCommitMonitor().getStallNanosByLogId());
        }
        CommitStatusEncoder.PairsEncoder pairs = status.pairsCount(stallNanosByPairId.size());
        stallNanosByPairId.forEach(
                (pairId, stallNanos) -> pairs.next().pairId(pairId).stallNanos(stallNanos));
        sendMessage(connection);
    }

    public JournalClient getJournal(PairDefinition pair) {
        return journals.get(pair.journalGroup());
    }

    /** Returns the highest disk generation of any journal group that this partition reads from. */
    public long getDiskGeneration() {
        return journals.stream()
                .mapToLong(JournalClient::getDiskGeneration)
                .max()
                .orElse(0);
    }

    public AccessRules getAccessRules() {
        return accessRules;
    }

    public UnlistedRevocations getUnlistedRevocations() {
        return unlistedRevocations;
    }

    public Catalog getCatalog() {
        return coordinators.getCatalog();
    }

    public void setStoredCatalog(Catalog stored) {
        coordinators.setStoredCatalog(stored);
    }

    /** Returns the clock of the timeouts on other nodes. */
    public RunClock getRunClock() {
        return peers.getClock();
    }

    public long getNanos() {
        return environment.getMonotonicNanos();
    }

    /** Starts the message that the next send or broadcast transmits. */
    public <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        return message.beginMessage(encoder);
    }

    public void sendMessage(Connection connection) {
        connection.send(message.getBuffer(), message.getLength());
    }

    public void sendMessage(Connection connection, DirectBuffer payload, int offset, int length) {
        connection.send(message.getBuffer(), message.getLength(), payload, offset, length);
    }

    public void forEachCoordinator(Consumer<Connection> action) {
        coordinators.forEachConnection(action);
    }

    public void broadcastToCoordinators() {
        coordinators.broadcast(message.getBuffer(), message.getLength());
    }

    public void broadcastToCoordinators(DirectBuffer payload) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[message.getLength() + payload.capacity()]);
        frame.putBytes(0, message.getBuffer(), 0, message.getLength());
        frame.putBytes(message.getLength(), payload, 0, payload.capacity());
        coordinators.broadcast(frame, frame.capacity());
    }

    public Environment getEnvironment() {
        return environment;
    }

    public PartitionSettings getSettings() {
        return settings;
    }

    public int getPartitionId() {
        return partitionId;
    }

    public long getIncarnation() {
        return incarnation;
    }

    public FeedLimits getFeedLimits() {
        return feedLimits;
    }

    public MemoryBudget getBudget() {
        return budget;
    }

    public PageAllocator getAllocator() {
        return allocator;
    }

    public ReadShares getReadShares() {
        return readShares;
    }

    public RecordQueue.ChunkPool getEntryPool() {
        return entryPool;
    }

    public RecordQueue.ChunkPool getOutcomePool() {
        return outcomePool;
    }

    public CheckpointClient getCheckpoints() {
        return checkpoints;
    }

    public CheckpointLosses getCheckpointLosses() {
        return checkpointLosses;
    }

    public MissingCheckpoints getMissingCheckpoints() {
        return missingCheckpoints;
    }

    public SpareConnections getSpareConnections() {
        return spareConnections;
    }

    public LossReporter getLosses() {
        return losses;
    }
}
