package io.beacon.gateway;

import static io.beacon.gateway.ScriptedCluster.SPARE_PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.KeyState;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumeTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);
    private final TestClient counterparty = TestClient.createLoggedIn(cluster, 2, 1);
    private final ScriptedPair pair = cluster.getPair(1);

    @AfterEach
    void checkBuffers() {
        cluster.assertNoBufferedRecords();
    }

    @Test
    void shouldResolveCommandsInOrderAcrossPairsAfterGatewayIsKilled() {
        pair.publishing = false;
        cluster.getPair(2).publishing = false;
        client.sendOrders(2, 1);
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        pair.committing = false;
        client.sendOrders(1, 1);
        client.sendOrders(2, 1);
        cluster.runForMillis(2);
        cluster.gatewayProcesses[0].kill();
        client.sendOrders(2, 1);
        cluster.takeOverPair(1, SPARE_PARTITION_ID);
        cluster.getPair(2).publishing = true;
        counterparty.sendOrder(1, Side.SELL, 100, 1);
        counterparty.waitForResults();

        client.logIn(1);

        assertThat(client.takeEvents())
                .containsExactly(
                        "ACCEPTED 1",
                        "ACCEPTED 2",
                        "FILL 2",
                        "NOT_SEQUENCED 3 retryable",
                        "ACCEPTED 4",
                        "NOT_SEQUENCED 5 retryable",
                        "LOGIN 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReturnTheAckOfACommandOnAPairThatTheCursorsOmit(boolean hasLaterLogin) {
        client.sendOrders(2, 1);
        client.waitForResults();
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.waitUntil(() -> pair.countEntries(EntryType.NEW_ORDER) == 1);
        cluster.gatewayProcesses[0].kill();
        client.sendOrders(2, 1);
        pair.publishing = true;
        if (hasLaterLogin) {
            TestClient.createLoggedIn(cluster, 1, 1);
        }

        client.connect(1);
        long omittedCursor = client.cursors.remove(1);
        client.sendLogin();
        client.cursors.put(1, omittedCursor);
        client.waitForLogin();

        assertThat(client.takeEvents())
                .containsExactly("ACCEPTED 2", "NOT_SEQUENCED 3 retryable", hasLaterLogin ? "LOGIN 3" : "LOGIN 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseOnlyTheLoginIfAnOmittedPairHasAReceivedAckAndAnExecutedCommand(boolean hasLaterLogin) {
        client.sendOrders(1, 1);
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1");
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.waitUntil(() -> pair.countEntries(EntryType.NEW_ORDER) == 2);
        cluster.gatewayProcesses[0].kill();
        client.sendOrders(2, 1);
        pair.publishing = true;
        if (hasLaterLogin) {
            TestClient.createLoggedIn(cluster, 1, 1);
        }

        client.connect(1);
        long omittedCursor = client.cursors.remove(1);
        client.sendLogin();
        client.cursors.put(1, omittedCursor);
        client.waitForLogin();

        assertThat(client.takeEvents()).containsExactly("DISCONNECT PROTOCOL_ERROR");
        client.logIn(1);
        assertThat(client.takeEvents())
                .containsExactly("ACCEPTED 2", "NOT_SEQUENCED 3 retryable", hasLaterLogin ? "LOGIN 4" : "LOGIN 3");
    }

    @Test
    void shouldRefuseACommandWhileAnUnusedPairIsUnavailable() {
        cluster.getPair(2).committing = false;
        cluster.gatewayProcesses[0].kill();
        client.sendOrders(1, 1);

        client.connect(1);
        client.sendLogin();
        cluster.runForMillis(1000);
        List<String> events = List.copyOf(client.takeEvents());
        cluster.takeOverPair(2, SPARE_PARTITION_ID);
        client.waitForLogin();

        BrokenPromiseException.checkPromise(
                events.equals(List.of("NOT_SEQUENCED 1 retryable", "LOGIN 2")), "events=" + events);
    }

    @Test
    void shouldAcceptALoginWithoutStateWhileAnUnusedPairIsUnavailable() {
        cluster.getPair(2).committing = false;
        client.close();

        TestClient restarted = new TestClient(cluster, 1);
        restarted.connect(1);
        restarted.sendLogin();
        cluster.runForMillis(1000);
        List<String> events = List.copyOf(restarted.takeEvents());
        cluster.takeOverPair(2, SPARE_PARTITION_ID);
        restarted.waitForLogin();

        BrokenPromiseException.checkPromise(events.equals(List.of("LOGIN 2")), "events=" + events);
    }

    @Test
    void shouldNotWaitForAnUnusedPairIfTheClientDeclaresCompleteCursors() {
        cluster.getPair(2).committing = false;
        cluster.gatewayProcesses[0].kill();
        client.sendOrders(1, 1);
        client.completeCursors = true;

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("NOT_SEQUENCED 1 retryable", "LOGIN 2");
    }

    @Test
    void shouldNeverSequenceRefusedCommandWhenPausedGatewayResumes() {
        cluster.gatewayProcesses[0].pause();
        client.sendOrders(1, 3);
        cluster.runForMillis(2);
        client.logIn(1);
        assertThat(client.takeEvents()).hasSize(4).startsWith("NOT_SEQUENCED 1 retryable");

        cluster.gatewayProcesses[0].resume();
        cluster.runForMillis(20);

        assertThat(pair.getChain(1)).isEmpty();
        assertThat(cluster.gateways[0].getConnectionCount()).isZero();
    }

    @Test
    void shouldCloseLoginAndFreeItsCreditsWhenOnlyPairReportsSupersession() {
        cluster.recordUsedPair(3, 1);
        TestClient earlier = TestClient.createLoggedIn(cluster, 3, 0);
        cluster.world.getNetwork().cut("gateway-0", "partition-0");
        TestClient.createLoggedIn(cluster, 3, 1);

        earlier.sendOrders(1, 3);

        assertThat(earlier.waitForClose()).containsExactly("DISCONNECT SUPERSEDED");
        assertThat(pair.countEntries(EntryType.NEW_ORDER)).isEqualTo(3);
        assertThat(pair.getChain(3)).isEmpty();
    }

    @Test
    void shouldDisconnectIdleLoginWhenSuperseded() {
        TestClient second = TestClient.createLoggedIn(cluster, 1, 0);
        TestClient.createLoggedIn(cluster, 1, 1);

        assertThat(client.waitForClose()).containsExactly("DISCONNECT SUPERSEDED");
        assertThat(second.waitForClose()).containsExactly("DISCONNECT SUPERSEDED");
    }

    @Test
    void shouldNotRepeatReportsOfPreviousLoginOnSameGateway() {
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        counterparty.sendOrder(1, Side.SELL, 100, 1);
        client.close();
        client.connect(0);
        client.sendLogin();
        cluster.runForMillis(5);

        pair.publishing = true;
        client.waitForLogin();
        cluster.runForMillis(5);

        assertThat(client.takeEvents()).containsExactly("ACCEPTED 1", "FILL 1", "LOGIN 2");
    }

    @Test
    void shouldFenceOnlyNamedPairsAndSkipFeedWhenNothingWasMissed() {
        client.sendOrders(1, 1);
        client.waitForResults();

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("LOGIN 2");
        assertThat(pair.countEntries(EntryType.SESSION_FENCE)).isEqualTo(1);
        assertThat(cluster.getPair(2).countEntries(EntryType.SESSION_FENCE)).isZero();
        assertThat(cluster.feeds).allMatch(feed -> feed.requestCount == 0);
    }

    @Test
    void shouldCancelReadOnEachFeedThatWasAsked() {
        client.sendOrders(1, 1);
        client.waitForResults();
        cluster.gatewayProcesses[0].kill();
        counterparty.sendOrder(1, Side.SELL, 100, 1);
        counterparty.waitForResults();

        client.logIn(1);
        cluster.runForMillis(10);

        assertThat(cluster.feeds)
                .anyMatch(feed -> feed.requestCount > 0)
                .allMatch(feed -> feed.cancelCount == Math.min(1, feed.requestCount));
    }

    @Test
    void shouldReturnChainEndsToClientWithoutState() {
        client.sendOrders(1, 2);
        client.waitForResults();

        TestClient stateless = new TestClient(cluster, 1);
        stateless.logIn(1);
        assertThat(stateless.cursors).isEqualTo(client.cursors);
        counterparty.sendOrder(1, Side.SELL, 100, 1);
        counterparty.waitForResults();

        assertThat(stateless.takeEvents()).containsExactly("LOGIN 2", "FILL 1");
        assertThat(cluster.getPair(2).countEntries(EntryType.SESSION_FENCE)).isZero();
    }

    @Test
    void shouldReplayWholeChainFromCursorZero() {
        client.sendOrders(1, 2);
        client.waitForResults();
        TestClient stateless = new TestClient(cluster, 1);
        stateless.cursors.put(1, 0L);

        stateless.logIn(1);

        assertThat(stateless.takeEvents()).containsExactly("ACCEPTED 1", "ACCEPTED 2", "LOGIN 2");
    }

    @Test
    void shouldWaitForFeedInsteadOfRefusingAndDeferLaterFills() {
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        client.close();
        pair.publishing = true;
        cluster.feeds.get(1).process.kill();
        cluster.feeds.get(0).process.pause();
        client.connect(1);
        client.sendLogin();
        cluster.runForMillis(1000);
        counterparty.sendOrder(1, Side.SELL, 100, 1);
        counterparty.waitForResults();
        assertThat(client.takeEvents()).isEmpty();

        cluster.feeds.get(0).process.resume();
        cluster.runForMillis(5);

        assertThat(client.takeEvents()).containsExactly("ACCEPTED 1", "LOGIN 2", "FILL 1");
    }

    @Test
    void shouldNotWaitForTheReadTimeoutOfAPausedFeed() {
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        client.close();
        pair.publishing = true;
        cluster.feeds.get(1).process.pause();

        client.connect(1);
        client.sendLogin();
        cluster.runForMillis(GatewaySettings.createDefault().feedTimeoutMillis() / 4);

        assertThat(client.takeEvents()).containsExactly("ACCEPTED 1", "LOGIN 2");
    }

    @Test
    void shouldReplayFromTheOwnerOnceItHasMemoryWhileAllFeedsAreDown() {
        ScriptedPartition owner = cluster.partitions.get(pair.ownerPartitionId);
        owner.hasMemoryForCopy = false;
        cluster.feeds.forEach(feed -> feed.process.kill());
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        cluster.gatewayProcesses[0].kill();
        client.sendOrders(1, 1);
        pair.publishing = true;
        client.connect(1);
        client.sendLogin();
        cluster.runForMillis(1000);
        assertThat(client.takeEvents()).isEmpty();

        owner.hasMemoryForCopy = true;
        client.waitForLogin();

        assertThat(client.takeEvents()).containsExactly("ACCEPTED 1", "NOT_SEQUENCED 2 retryable", "LOGIN 2");
    }

    @Test
    void shouldNotResolveCommandsOfPairThatGatewayDoesNotKnow() {
        client.addCommand(7);

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT UNKNOWN_PAIR retryable");
    }

    @Test
    void shouldRefuseTheCursorOfAnAbsentPairOnceTheRegistrysOwnerConfirmsThat() {
        client.cursors.put(7, 5L);

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT PROTOCOL_ERROR");
    }

    @Test
    void shouldLetTheClientRetryWhileAPairsAbsenceIsNotConfirmed() {
        client.cursors.put(7, 5L);
        cluster.world.getNetwork().cut("gateway-1", "partition-0");

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT UNKNOWN_PAIR retryable");
    }

    @Test
    void shouldRefuseAFirstCommandOnAPairThatARestoreHasLost() {
        client.addCommand(7);
        client.close();
        cluster.catalogKeys =
                KeyState.EMPTY.withLostRange(new KeyState.LostRange(new KeyState.SessionIdRange(10, 20), 5));
        cluster.publishCatalog();

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT PROTOCOL_ERROR");
    }

    @Test
    void shouldRejectStateFromAnotherCluster() {
        client.cursors.put(1, 1000L);
        client.logIn(1);
        client.cursors.clear();
        client.generation = 50;
        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT PROTOCOL_ERROR", "DISCONNECT PROTOCOL_ERROR");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRejectACursorThatIsNotInTheChainBeforeAnyRefusal(boolean feedsDown) {
        client.cursors.put(1, createSequenceOutsideChain());
        client.addCommand(1);
        if (feedsDown) {
            cluster.feeds.forEach(feed -> feed.process.kill());
        }

        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT PROTOCOL_ERROR");
    }

    /** Returns the sequence of another session's outcome between two of the client's, like a cursor from before a restore. */
    private long createSequenceOutsideChain() {
        for (TestClient sender : List.of(client, counterparty, client)) {
            sender.sendOrders(1, 1);
            sender.waitForResults();
        }
        return counterparty.cursors.get(1);
    }

    @Test
    void shouldReplayFromAnySequenceForALoginWithoutState() {
        TestClient stateless = new TestClient(cluster, 1);
        stateless.cursors.put(1, createSequenceOutsideChain());
        stateless.connect(1);
        stateless.sendLogin();
        stateless.cursors.put(1, pair.getChain(1).get(0).sequence());

        stateless.waitForLogin();

        assertThat(stateless.takeEvents()).containsExactly("ACCEPTED 2", "LOGIN 2");
    }

    @Test
    void shouldCancelOnDisconnectDuringCutover() {
        client.cancelOnDisconnect = true;
        client.logIn(0);
        client.sendOrders(1, 1);
        client.sendOrders(2, 1);
        counterparty.sendOrders(1, 1);
        client.waitForResults();
        cluster.partitions.get(1).announcingRoutes = false;
        cluster.sealPair(1, SPARE_PARTITION_ID);
        client.close();
        cluster.runForMillis(500);
        assertThat(cluster.getPair(2).matcher.getRestingOrderCount()).isZero();
        assertThat(pair.matcher.getRestingOrderCount()).isEqualTo(2);

        cluster.activatePair(1);
        cluster.runForMillis(5);

        assertThat(pair.matcher.getRestingOrderCount()).isEqualTo(1);
        client.logIn(1);
        assertThat(client.takeEvents())
                .containsExactlyInAnyOrder("CANCELLED 1 DISCONNECTED", "CANCELLED 2 DISCONNECTED", "LOGIN 3")
                .endsWith("LOGIN 3");
    }

    @Test
    void shouldKeepOrdersWithoutCancelOnDisconnect() {
        client.sendOrders(1, 1);
        client.waitForResults();

        client.close();
        cluster.runForMillis(20);

        assertThat(pair.matcher.getRestingOrderCount()).isEqualTo(1);
        assertThat(pair.countEntries(EntryType.SESSION_END)).isZero();
    }
}
