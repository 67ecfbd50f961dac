package io.beacon.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.feed.statistics.SharedStatistics;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.CatalogUpdateEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.RelayedLeaderHeartbeatEncoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedHost;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import io.beacon.snapshot.CheckpointServer;
import io.beacon.snapshot.CheckpointSettings;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A simulated cluster of a journal group, a {@link TestPartition} and one feed with tiny blocks and segments. */
final class FeedFixture {
    static final PairDefinition PAIR = PairDefinition.createDefault(1, "A-B", 0, 0);
    static final Member FEED = new Member(Role.FEED, 0, "feed", 1000, false);
    static final ApiKeys API_KEYS = new ApiKeys(new byte[32]);
    static final int PRIVILEGED_SESSION_ID = 77;
    static final String PRIVILEGED_KEY = API_KEYS.createKey(new ApiKeys.Identity(PRIVILEGED_SESSION_ID, 1, true));
    static final int SESSION_COUNT = 5;

    private static final Member PARTITION = new Member(Role.PARTITION, 3, "partition", 1000, false);
    private static final Member COORDINATOR = new Member(Role.COORDINATOR, 0, "coordinator", 1000, false);
    private static final List<Member> MEMBERS = List.of(
            new Member(Role.JOURNAL, 0, "journal-0", 1000, false),
            new Member(Role.JOURNAL, 1, "journal-1", 1000, false),
            new Member(Role.JOURNAL, 2, "journal-2", 1000, false),
            PARTITION,
            COORDINATOR,
            FEED);
    static final Catalog CATALOG = createCatalog(0, List.of(PAIR), List.of());

    private static final Catalog LEADER_CATALOG = CATALOG.withVersion(Catalog.MIN_COMMITTED_VERSION);

    final SimulatedWorld world;
    final List<SimulatedProcess> journals = new ArrayList<>();
    TestPartition partition;
    FeedNode feed;
    SharedStatistics statistics;
    SimulatedProcess feedProcess;
    FeedSettings settings = createSettings(1000);

    /** Whether entries get the owner's time, as on a real partition, instead of that of the order flow. */
    boolean stampsEntries;

    final OrderFlow flow;
    private final SimulatedHost feedHost;
    private final SimulatedProcess partitionProcess;

    FeedFixture(long seed) {
        this(seed, 3);
    }

    FeedFixture(long seed, int retainedCheckpointCount) {
        world = new SimulatedWorld(seed);
        flow = new OrderFlow(seed, SESSION_COUNT);
        feedHost = world.getHost(FEED.host());
        for (Member member : CATALOG.getMembers(Role.JOURNAL)) {
            journals.add(world.startProcess(member.host(), environment -> {
                new JournalNode(environment, CATALOG, member, JournalSettings.createSmall()).start();
                new CheckpointServer(environment, member, new CheckpointSettings(retainedCheckpointCount, 4096, 0, 0))
                        .start();
            }));
        }
        partitionProcess = world.startProcess(
                PARTITION.host(), environment -> partition = new TestPartition(environment, CATALOG, PARTITION, PAIR));
        startEpoch();
    }

    static Catalog createCatalog(long version, List<PairDefinition> pairs, List<Integer> revokedSessionIds) {
        return new Catalog(version, MEMBERS, pairs, 1, revokedSessionIds, List.of());
    }

    static FeedSettings createSettings(int maxSegmentCount) {
        return new FeedSettings(16, 100, 4, 64, 8 << 10, maxSegmentCount, 0, 4 << 10, 2, 100, 8);
    }

    void startFeed() {
        startFeed(CATALOG);
    }

    void startFeed(Catalog catalog) {
        feedProcess = world.startProcess(FEED.host(), environment -> {
            feed = new FeedNode(environment, catalog, FEED, API_KEYS, settings);
            statistics = new SharedStatistics();
            feed.setStatistics(statistics);
            feed.start();
        });
        runMillis(300);
    }

    SimulatedDisk getFeedDisk() {
        return feedHost.getDisk();
    }

    /** Starts a coordinator that answers each heartbeat with catalog. */
    void publishCatalog(Catalog catalog) {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new CatalogUpdateEncoder()).json(Json.formatJson(catalog));
        startCoordinator(message);
    }

    /** Starts a coordinator that answers each heartbeat as the leader, which confirms the feed's keys. */
    void startLeader() {
        startLeader(LEADER_CATALOG.version());
    }

    /** The leader sends LEADER_CATALOG, and names confirmedVersion as the current one. */
    void startLeader(long confirmedVersion) {
        MessageBuffer update = new MessageBuffer();
        update.beginMessage(new CatalogUpdateEncoder()).json(Json.formatJson(LEADER_CATALOG));
        MessageBuffer heartbeat = new MessageBuffer();
        heartbeat.beginMessage(new RelayedLeaderHeartbeatEncoder()).catalogVersion(confirmedVersion);
        startCoordinator(update, heartbeat);
    }

    private void startCoordinator(MessageBuffer... responses) {
        world.startProcess(
                COORDINATOR.host(),
                environment -> environment.listen(
                        COORDINATOR.getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        () -> (connection, buffer, offset, length) -> {
                            if (Messages.getTemplateId(buffer, offset) != RelayedLeaderHeartbeatEncoder.TEMPLATE_ID) {
                                for (MessageBuffer response : responses) {
                                    connection.send(response.getBuffer(), response.getLength());
                                }
                            }
                        }));
    }

    void startEpoch() {
        int previousCount = partition.outcomes.size();
        partitionProcess.execute(partition::startEpoch);
        waitUntil(() -> partition.outcomes.size() > previousCount);
    }

    /** Sequences and applies entries, 100 at a time. */
    void addEntries(int entryCount) {
        for (int remaining = entryCount; remaining > 0; remaining -= 100) {
            int count = Math.min(100, remaining);
            applyEntries(flow.createEntries(count), 0, count);
        }
    }

    /** Sequences and applies orderCount orders and one entry that cancels them all. */
    void addMassCancel(int orderCount) {
        DirectBuffer entries = flow.createMassCancel(orderCount);
        for (int index = 0; index <= orderCount; index += 100) {
            applyEntries(entries, index, Math.min(100, orderCount + 1 - index));
        }
    }

    /** Sequences and applies a fence, whose outcome names the session but is not in its chain. */
    void addFence(int sessionId) {
        applyEntries(flow.createFence(sessionId), 0, 1);
    }

    /** Sequences and applies a command of a session outside the order flow, and returns its only outcome. */
    Emitted addSessionOutcome(int sessionId) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new EntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.CANCEL)
                .sessionId(sessionId)
                .accountId(sessionId)
                .requestSequence(RequestSequences.createRequestSequence(1, partition.outcomes.size()))
                .clientOrderId(1);
        applyEntries(entry, 0, 1);
        return partition.outcomes.get(partition.outcomes.size() - 1);
    }

    void applyEntries(DirectBuffer entries, int firstIndex, int count) {
        int previousCount = partition.outcomes.size();
        DirectBuffer slice = new UnsafeBuffer(entries, firstIndex * Records.ENTRY_LENGTH, count * Records.ENTRY_LENGTH);
        for (int index = 0; stampsEntries && index < count; index++) {
            new EntryEncoder()
                    .wrap(new UnsafeBuffer(slice), index * Records.ENTRY_LENGTH)
                    .timestampNanos(partitionProcess.getEnvironment().getEpochNanos());
        }
        partitionProcess.execute(() -> partition.appendEntries(slice, count));
        waitUntil(() -> partition.outcomes.size() > previousCount && partition.isIdle());
    }

    void storeCheckpoint() {
        List<Boolean> results = new ArrayList<>();
        partitionProcess.execute(() -> partition.storeCheckpoint(results::add));
        waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(true);
    }

    /** Makes the owner refuse every outcome so far. */
    void expireOwnerRetention() {
        partition.firstRetainedSequence = partition.outcomes.size() + 1L;
    }

    /** Returns the list that a new subscriber appends to. */
    List<Emitted> subscribeFrom(long firstSequence) {
        List<Emitted> received = new ArrayList<>();
        world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(FEED.getClientAddress()),
                        PRIVILEGED_KEY,
                        PAIR.pairId(),
                        firstSequence,
                        new OutcomeSubscriber.Listener() {
                            @Override
                            public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
                                received.add(
                                        Emitted.copyOutcome(partitionId, epoch, outcome.buffer(), outcome.offset()));
                            }

                            @Override
                            public void onProtocolViolation(String description) {
                                throw new AssertionError(description);
                            }
                        })
                .start());
        return received;
    }

    /** Waits until a subscriber has as many outcomes as the owner from firstSequence on, and compares them. */
    void assertReceivesAll(List<Emitted> received, int firstSequence) {
        List<Emitted> expected = partition.outcomes.subList(firstSequence - 1, partition.outcomes.size());
        waitUntil(() -> received.size() >= expected.size());
        assertThat(received).isEqualTo(expected);
    }

    void assertServesFrom(int firstSequence) {
        assertReceivesAll(subscribeFrom(firstSequence), firstSequence);
    }

    /** Returns live statistics of maxEntryCount in the feed's later JournalRead requests. */
    IntSummaryStatistics recordJournalReads() {
        IntSummaryStatistics requestedEntryCounts = new IntSummaryStatistics();
        world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender == feedProcess && Messages.getTemplateId(buffer, offset) == JournalReadDecoder.TEMPLATE_ID) {
                requestedEntryCounts.accept(Messages.wrapMessage(new JournalReadDecoder(), buffer, offset)
                        .maxEntryCount());
            }
        });
        return requestedEntryCounts;
    }

    /** Returns a live list with the pairId of each replay that the feed starts later. */
    List<Integer> recordReplays() {
        List<Integer> pairIds = new ArrayList<>();
        world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender == feedProcess
                    && receiver == journals.get(0)
                    && Messages.getTemplateId(buffer, offset) == ListCheckpointsDecoder.TEMPLATE_ID) {
                pairIds.add(Messages.wrapMessage(new ListCheckpointsDecoder(), buffer, offset)
                        .pairId());
            }
        });
        return pairIds;
    }

    void runMillis(long millis) {
        world.runFor(MILLISECONDS.toNanos(millis));
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, SECONDS.toNanos(20)))
                .as("condition within 20 simulated seconds")
                .isTrue();
    }
}
