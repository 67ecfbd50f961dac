package io.beacon.feed;

import static io.beacon.feed.FeedFixture.CATALOG;
import static io.beacon.feed.FeedFixture.FEED;
import static io.beacon.feed.FeedFixture.PAIR;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what a subscriber receives while the feed cannot serve its next outcome yet. */
class SubscriberSilenceTest {
    private final FeedFixture fixture = new FeedFixture(5);
    private final List<Member> members = new ArrayList<>(CATALOG.members());

    @Test
    void shouldRegenerateAllPairsConcurrently() {
        List<PairDefinition> pairs = new ArrayList<>();
        for (int pairId = 10; pairId < 18; pairId++) {
            pairs.add(addPairWithExpiredOutcomes(pairId));
        }
        fixture.world.getNetwork().setLatencyNanos(5_000_000, 5_000_000);
        fixture.startFeed(new Catalog(0, members, pairs, 1, List.of(), List.of()));

        List<TestConnection> subscribers =
                pairs.stream().map(this::subscribeToPair).toList();
        fixture.runMillis(200);

        assertThat(subscribers)
                .allMatch(subscriber ->
                        !subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldSendSubscriberToOtherFeedDuringLongRegeneration(boolean journalPaused) {
        fixture.addEntries(100);
        fixture.expireOwnerRetention();
        if (journalPaused) {
            fixture.journals.forEach(SimulatedProcess::pause);
        } else {
            CATALOG.getJournalGroup(0)
                    .forEach(replica -> fixture.world.getNetwork().cut(replica.host(), FEED.host()));
        }
        members.add(new Member(Role.FEED, 1, "other-feed", 1000, false));
        fixture.world.getHost("other-feed");
        fixture.startFeed(CATALOG.withMembers(members).withFeeds(2, Map.of(PAIR.pairId(), List.of(0, 1))));

        TestConnection subscriber = subscribeToPair(PAIR);
        fixture.runMillis(3100);

        assertRetryableDisconnect(subscriber, journalPaused ? "comparing its stream" : "regenerating");
        if (journalPaused) {
            fixture.journals.forEach(SimulatedProcess::resume);
        }
        fixture.world.getNetwork().healAll();
        fixture.assertServesFrom(1);
    }

    @Test
    void shouldServeNothingUntilRestartedJournalConfirmsStream() {
        SimulatedDisk disk = fixture.world.getHost("journal-0").getDisk();
        SimulatedDisk.Image oldImage = disk.copyImage();
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.assertServesFrom(1);
        fixture.journals.forEach(SimulatedProcess::kill);
        disk.restoreImage(oldImage);
        startReplica(0);
        fixture.runMillis(500);

        TestConnection subscriber = subscribeToPair(PAIR);
        fixture.runMillis(3100);

        assertRetryableDisconnect(subscriber, "comparing");
        startReplica(1);
        startReplica(2);
        fixture.assertServesFrom(1);
    }

    @Test
    void shouldServeFromDiskAfterRestartsWithoutJournalOnceItReturns() {
        fixture.startFeed();
        fixture.addEntries(1000);
        fixture.startEpoch();
        fixture.addEntries(1000);
        fixture.runMillis(300);
        fixture.journals.forEach(SimulatedProcess::kill);
        fixture.expireOwnerRetention();
        IntSummaryStatistics requestedEntryCounts = fixture.recordJournalReads();

        for (int restart = 0; restart < 2; restart++) {
            fixture.feedProcess.kill();
            fixture.startFeed();
            TestConnection subscriber = subscribeToPair(PAIR);
            fixture.runMillis(3000);
            assertRetryableDisconnect(subscriber, "comparing");
        }

        CATALOG.getJournalGroup(0).forEach(replica -> startReplica(replica.index()));
        fixture.assertServesFrom(1);
        assertThat(requestedEntryCounts.getMax())
                .as("the feed replays no entries")
                .isOne();
    }

    @Test
    void shouldDisconnectDuringLongRegenerationOnTheOnlyFeed() {
        fixture.addEntries(100);
        fixture.expireOwnerRetention();
        CATALOG.getJournalGroup(0).forEach(replica -> fixture.world.getNetwork().cut(replica.host(), FEED.host()));
        fixture.startFeed();

        TestConnection subscriber = subscribeToPair(PAIR);
        fixture.runMillis(3000);

        assertRetryableDisconnect(subscriber, "regenerating");
    }

    @Test
    void shouldDisconnectIfTheFeedHasNeverReachedAPartition() {
        fixture.addEntries(100);
        fixture.world.getNetwork().cut("partition", FEED.host());
        fixture.startFeed();

        TestConnection subscriber = subscribeToPair(PAIR);
        fixture.runMillis(3000);

        assertRetryableDisconnect(subscriber, "has not reached a partition");
    }

    @Test
    void shouldDisconnectASubscriberThatIsAheadOfTheStream() {
        fixture.startFeed();
        fixture.addEntries(100);

        TestConnection subscriber = subscribeFrom(PAIR, 1_000_000);
        fixture.runMillis(3000);

        assertRetryableDisconnect(subscriber, "lastSequence=" + fixture.partition.outcomes.size());
    }

    @Test
    void shouldDisconnectWithinThreeSecondsWhileTheFeedsRoundsAreLong() {
        fixture.startFeed();
        TestConnection subscriber = subscribeFrom(PAIR, 1_000_000);
        fixture.runMillis(50);

        fixture.feedProcess.setCpuCost(frameCount -> 400_000_000);
        fixture.runMillis(2950);

        assertRetryableDisconnect(subscriber, "pairId=1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void shouldDisconnectWithinThreeSecondsOfACut(int delayMillis) {
        fixture.startFeed();
        TestConnection subscriber = subscribeFrom(PAIR, fixture.partition.outcomes.size() + 1L);
        fixture.runMillis(delayMillis);

        members.stream()
                .filter(member -> member.role() == Role.JOURNAL || member.role() == Role.PARTITION)
                .forEach(member -> fixture.world.getNetwork().cut(member.host(), FEED.host()));
        fixture.runMillis(3000);

        assertRetryableDisconnect(subscriber, "pairId=1");
    }

    @Test
    void shouldRegenerateOutcomesWhileReadsOfTheDiskStall() {
        fixture.world.startProcess(FEED.host(), environment -> {
            InvocationHandler handler = (proxy, method, arguments) ->
                    method.getName().equals("createWorker") && arguments[0].equals("feed-reader")
                            ? (Worker) (task, completion) -> {}
                            : method.invoke(environment, arguments);
            Environment stalling = (Environment)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Environment.class}, handler);
            new FeedNode(stalling, CATALOG, FEED, FeedFixture.API_KEYS, fixture.settings).start();
        });
        fixture.runMillis(300);
        fixture.addEntries(1000);
        fixture.runMillis(1000);

        fixture.assertServesFrom(1);
    }

    @Test
    void shouldNotChargeASubscribersOwnPauseToTheFeed() {
        List<PairDefinition> pairs = List.of(addPairWithExpiredOutcomes(10), addPairWithExpiredOutcomes(11));
        fixture.world.getNetwork().setSocketBufferBytes(16 << 10);
        fixture.startFeed(new Catalog(0, members, pairs, 1, List.of(), List.of()));
        subscribeToPair(pairs.get(0));
        fixture.runMillis(1000);

        // The second pair waits for its regeneration while the first fills the send queue.
        fixture.journals.forEach(SimulatedProcess::pause);
        TestConnection subscriber = subscribeToPair(pairs.get(1));
        subscriber.setReadPaused(true);
        subscriber.sendMessage(
                new SubscribeOutcomesEncoder(),
                request -> request.pairId(10).firstSequence(1).previousTimestampNanos(0));
        fixture.runMillis(500);
        fixture.journals.forEach(SimulatedProcess::resume);
        fixture.runMillis(5000);
        subscriber.setReadPaused(false);
        fixture.runMillis(2000);

        assertThat(subscriber.closed).isFalse();
    }

    private static void assertRetryableDisconnect(TestConnection subscriber, String expectedText) {
        assertThat(subscriber.getFrames(StreamOutcomesDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(subscriber.closed).isTrue();
        DisconnectDecoder disconnect = Messages.wrapMessage(
                new DisconnectDecoder(),
                subscriber.getFrames(DisconnectDecoder.TEMPLATE_ID).get(0),
                0);
        assertThat(disconnect.retryable()).isEqualTo(BooleanType.TRUE);
        assertThat(disconnect.text()).contains(expectedText);
    }

    private void startReplica(int index) {
        Member member = CATALOG.getJournalGroup(0).get(index);
        fixture.world.startProcess(
                member.host(),
                environment -> new JournalNode(environment, CATALOG, member, JournalSettings.createSmall()).start());
    }

    private PairDefinition addPairWithExpiredOutcomes(int pairId) {
        PairDefinition pair = PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0);
        Member member = new Member(Role.PARTITION, pairId, "partition-" + pairId, 1000, false);
        members.add(member);
        SimulatedProcess process = fixture.world.startProcess(member.host(), environment -> {});
        TestPartition owner = new TestPartition(process.getEnvironment(), CATALOG, member, pair);
        process.execute(owner::startEpoch);
        fixture.waitUntil(owner::isIdle);
        process.execute(() -> owner.appendEntries(fixture.flow.createEntries(8000), 8000));
        fixture.waitUntil(owner::isIdle);
        owner.firstRetainedSequence = owner.outcomes.size() + 1L;
        return pair;
    }

    private TestConnection subscribeToPair(PairDefinition pair) {
        return subscribeFrom(pair, 1);
    }

    private TestConnection subscribeFrom(PairDefinition pair, long firstSequence) {
        TestConnection subscriber = new TestConnection(fixture, FEED.getClientAddress(), ConnectionKind.CLIENT);
        subscriber.sendMessage(new FeedLoginEncoder(), login -> login.apiKey(FeedFixture.PRIVILEGED_KEY));
        subscriber.sendMessage(new SubscribeOutcomesEncoder(), request -> request.pairId(pair.pairId())
                .firstSequence(firstSequence)
                .previousTimestampNanos(0));
        return subscriber;
    }
}
