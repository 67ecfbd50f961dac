package io.beacon.feed;

import static io.beacon.feed.FeedFixture.PAIR;
import static io.beacon.feed.FeedFixture.PRIVILEGED_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriberTest {
    private final FeedFixture fixture = new FeedFixture(3);

    @BeforeEach
    void startFeed() {
        fixture.startFeed();
        fixture.addEntries(100);
    }

    @Test
    void shouldRefuseUnprivilegedAndForeignKeys() {
        String traderKey = FeedFixture.API_KEYS.createKey(new ApiKeys.Identity(1, 1, false));
        String foreignKey = new ApiKeys(new byte[] {1}).createKey(new ApiKeys.Identity(1, 1, true));

        for (String key : List.of(traderKey, foreignKey, "")) {
            TestConnection client = subscribeWithKey(key, PAIR.pairId(), 1);
            assertDisconnected(client, DisconnectReason.AUTHENTICATION_FAILED, false);
            assertThat(client.frames).hasSize(1);
        }
    }

    /** A short header, another schema, a block past the frame, two wrong key lengths, and a subscription without login. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "00",
                "0000040002000000",
                "ffff1e0001000000",
                "00001e0001000000",
                "00001e0001000000ffffffff",
                "00001e00010000000500000041",
                "0c001f0001000000010000000100000000000000"
            })
    void shouldDisconnectOnInvalidFrame(String hexFrame) {
        TestConnection client = connectClient();

        client.sendFrame(HexFormat.of().parseHex(hexFrame));

        assertDisconnected(client, DisconnectReason.PROTOCOL_ERROR, false);
        fixture.assertServesFrom(1);
    }

    @Test
    void shouldRefuseInvalidSubscriptions() {
        assertDisconnected(subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 0), DisconnectReason.PROTOCOL_ERROR, false);
        assertDisconnected(subscribeWithKey(PRIVILEGED_KEY, -5, 1), DisconnectReason.UNKNOWN_PAIR, false);
    }

    @Test
    void shouldAnswerHeartbeatAndTimeOutLogin() {
        TestConnection client = connectClient();

        client.sendMessage(new HeartbeatEncoder(), heartbeat -> {});

        assertDisconnected(client, DisconnectReason.LOGIN_TIMEOUT, true);
        assertThat(client.getFrames(HeartbeatDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void shouldLimitConnectionCount() {
        for (int i = 0; i < fixture.settings.maxSubscriberCount(); i++) {
            subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 1);
        }
        fixture.runMillis(100);

        assertDisconnected(connectClient(), DisconnectReason.UNAVAILABLE, true);
    }

    @Test
    void shouldKeepHalfOfTheConnectionsForPrivilegedKeys() {
        String readOnlyKey = FeedFixture.API_KEYS.createKey(new ApiKeys.Identity(1, 1, false, true));
        for (int index = 0; index < fixture.settings.maxSubscriberCount() / 2; index++) {
            connectClient().sendMessage(new FeedLoginEncoder(), login -> login.apiKey(readOnlyKey));
        }
        fixture.runMillis(100);

        assertDisconnected(subscribeWithKey(readOnlyKey, PAIR.pairId(), 1), DisconnectReason.UNAVAILABLE, true);
        fixture.assertServesFrom(1);
    }

    @Test
    void shouldDisconnectRevokedKey() {
        TestConnection client = subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 1);
        fixture.waitUntil(() -> !client.frames.isEmpty());

        fixture.publishCatalog(FeedFixture.createCatalog(1, List.of(PAIR), List.of(FeedFixture.PRIVILEGED_SESSION_ID)));

        assertDisconnected(client, DisconnectReason.KEY_REVOKED, false);
        assertDisconnected(subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 1), DisconnectReason.KEY_REVOKED, false);
    }

    @Test
    void shouldServePairFromCatalogUpdate() {
        fixture.feedProcess.kill();
        fixture.startFeed(FeedFixture.createCatalog(0, List.of(), List.of()));
        List<Emitted> received = fixture.subscribeFrom(1);
        fixture.runMillis(300);
        assertThat(received).isEmpty();

        fixture.publishCatalog(FeedFixture.createCatalog(1, List.of(PAIR), List.of()));
        fixture.addEntries(100);

        fixture.assertReceivesAll(received, 1);
    }

    @Test
    void shouldBoundOutputOfStoppedSubscriberAndServeOthers() {
        fixture.world.getNetwork().setSocketBufferBytes(16 << 10);
        TestConnection stopped = subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 1);
        stopped.setReadPaused(true);
        long[] sentBytes = {0};
        fixture.world
                .getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) ->
                        sentBytes[0] += receiver.getHost().getName().equals("client") ? length : 0);

        fixture.addEntries(8000);
        fixture.assertServesFrom(1);
        assertThat(sentBytes[0]).isBetween(1L, 400_000L);

        stopped.setReadPaused(false);
        fixture.runMillis(2000);
        assertThat(stopped.getFrames(StreamOutcomesDecoder.TEMPLATE_ID).stream()
                        .mapToInt(frame -> Messages.wrapMessage(new StreamOutcomesDecoder(), frame, 0)
                                .outcomes()
                                .count())
                        .sum())
                .isEqualTo(fixture.partition.outcomes.size());
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 512})
    void shouldSendABlockPerRoundToAFastSubscriberAtAnySendLimit(long sendLimitBytes) {
        fixture.feedProcess.kill();
        fixture.settings = FeedSettings.createDefault();
        fixture.startFeed();
        fixture.addEntries(4000);
        fixture.world.getNetwork().setSendLimitBytes(sendLimitBytes);
        fixture.feedProcess.setRoundDelayNanos(1_000_000);

        List<Emitted> received = fixture.subscribeFrom(1);
        fixture.runMillis(100);

        assertThat(received.size()).isEqualTo(fixture.partition.outcomes.size());
        fixture.assertReceivesAll(received, 1);
    }

    @Test
    void shouldQueueOnlyTheSendLimitForAStalledSubscriber() {
        fixture.addEntries(1000);
        fixture.world.getNetwork().setSocketBufferBytes(16 << 10);
        fixture.world.getNetwork().setSendLimitBytes(512);
        long[] sentBytes = {0};
        fixture.world
                .getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) ->
                        sentBytes[0] += receiver.getHost().getName().equals("client") ? length : 0);

        subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 1).setReadPaused(true);
        fixture.runMillis(1000);

        assertThat(sentBytes[0]).isBetween(16L << 10, 18L << 10);
    }

    @Test
    void shouldServeMoreSubscribersFromDiskThanTheStoreHasConcurrentReads() {
        int subscriberCount = 150;
        fixture.feedProcess.kill();
        fixture.settings = new FeedSettings(1, 100, 4, 1024, 1 << 20, 1000, 0, 1 << 20, 2, 100, subscriberCount);
        fixture.startFeed();
        fixture.addEntries(20_000);
        fixture.runMillis(1000);
        List<TestConnection> clients = IntStream.range(0, subscriberCount)
                .mapToObj(index -> connectClient())
                .toList();
        fixture.feedProcess.setRoundDelayNanos(20_000_000);

        for (int index = 0; index < subscriberCount; index++) {
            long firstSequence = 1000 + 100L * index;
            clients.get(index).sendMessage(new FeedLoginEncoder(), login -> login.apiKey(PRIVILEGED_KEY));
            clients.get(index).sendMessage(new SubscribeOutcomesEncoder(), request -> request.pairId(PAIR.pairId())
                    .firstSequence(firstSequence));
        }
        fixture.runMillis(4000);

        assertThat(clients.stream().filter(client -> client.closed).count()).isZero();
        assertThat(clients).allMatch(client -> client.frames.size() > 10);
    }

    @Test
    void shouldCloseAConnectionWithoutALoginForANewOne() {
        TestConnection oldest = connectClient();
        fixture.runMillis(10);
        for (int index = 1; index < fixture.settings.maxSubscriberCount(); index++) {
            connectClient();
        }
        fixture.runMillis(10);

        TestConnection subscriber = subscribeWithKey(PRIVILEGED_KEY, PAIR.pairId(), 1);
        fixture.runMillis(100);

        assertThat(subscriber.closed).isFalse();
        assertDisconnected(oldest, DisconnectReason.UNAVAILABLE, true);
    }

    private TestConnection connectClient() {
        return new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT);
    }

    private TestConnection subscribeWithKey(String apiKey, int pairId, long firstSequence) {
        TestConnection client = connectClient();
        client.sendMessage(new FeedLoginEncoder(), login -> login.apiKey(apiKey));
        client.sendMessage(
                new SubscribeOutcomesEncoder(),
                request -> request.pairId(pairId).firstSequence(firstSequence).previousTimestampNanos(0));
        return client;
    }

    private void assertDisconnected(TestConnection client, DisconnectReason reason, boolean retryable) {
        fixture.waitUntil(() -> client.closed);
        assertThat(client.getFrames(DisconnectDecoder.TEMPLATE_ID)).hasSize(1);
        DisconnectDecoder disconnect =
                Messages.wrapMessage(new DisconnectDecoder(), client.frames.get(client.frames.size() - 1), 0);
        assertThat(disconnect.reason()).isEqualTo(reason);
        assertThat(disconnect.retryable()).isEqualTo(retryable ? BooleanType.TRUE : BooleanType.FALSE);
    }
}
