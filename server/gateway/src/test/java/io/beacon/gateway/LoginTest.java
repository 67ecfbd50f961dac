package io.beacon.gateway;

import static io.beacon.gateway.ScriptedCluster.SPARE_PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.KeyState;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListPairsEncoder;
import io.beacon.runtime.security.ClusterSecrets;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoginTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, Map.of("max_pending_fence_count", 16));
    private final TestClient client = new TestClient(cluster, 1);

    @AfterEach
    void checkBuffers() {
        cluster.assertNoBufferedRecords();
    }

    @Test
    void shouldFenceNothingOnFirstLogin() {
        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("LOGIN 1");
        assertThat(cluster.getPair(1).countEntries(EntryType.SESSION_FENCE)).isZero();
    }

    @Test
    void shouldDelayLoginUntilTheCatalogIsAsNewAsThatOfAPartition() {
        cluster.partitions.get(0).catalogVersion = 1;
        cluster.gatewayProcesses[0].kill();
        cluster.startGateway(0);
        cluster.runForMillis(20);

        client.connect(0);
        client.sendLogin();
        cluster.runForMillis(50);

        assertThat(client.takeEvents()).isEmpty();
        assertThat(cluster.gateways[0].getNotReadyReason()).contains("newer catalog");

        cluster.publishCatalog();
        client.waitForLogin();

        assertThat(client.takeEvents()).containsExactly("LOGIN 1");
    }

    @Test
    void shouldEndSessionsWhenAPairIdGetsAnotherSymbol() {
        client.logIn(0);

        cluster.setSymbol(2, "OTHER");
        cluster.publishCatalog();

        assertThat(client.takeEvents()).containsExactly("LOGIN 1", "DISCONNECT UNAVAILABLE retryable");
    }

    @Test
    void shouldNotGiveAFinalAccountRefusalWithoutTheOwnersConfirmation() {
        cluster.disabledAccountIds.add(1);
        cluster.publishCatalog();
        TestClient trader = TestClient.createLoggedIn(cluster, 1, 0);
        cluster.getPair(1).committing = false;

        trader.sendOrders(1, 1);
        trader.sendOrders(2, 1);

        assertThat(trader.waitForResults())
                .map(result -> result.substring(0, result.indexOf(' ')))
                .containsExactly("PAIR_UNAVAILABLE", "ACCOUNT_DISABLED");
    }

    @Test
    void shouldRejectKeyOfAnotherCluster() {
        client.apiKey = new ApiKeys(new byte[] {1}).createKey(new ApiKeys.Identity(1, 1, false));

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT AUTHENTICATION_FAILED");
        assertThat(cluster.getPair(0).countEntries(EntryType.SESSION_LOGIN)).isZero();
    }

    @Test
    void shouldRefuseAKeyOfAnUnknownRestoreAsRetryable() {
        client.apiKey = cluster.apiKeys.issueKey(new ApiKeys.Identity(1, 1, false), 5_000, 0, new Random(1));

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT UNAVAILABLE retryable");
    }

    @Test
    void shouldNotRejectKeyOfAStagedSecretThatTheGatewayLacks() {
        ApiKeys leaderKeys = new ApiKeys(new byte[] {1});
        cluster.keyState = leaderKeys.applySecrets(cluster.keyState, Stream.empty());
        client.apiKey = leaderKeys.createKey(new ApiKeys.Identity(1, 1, false));

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT UNAVAILABLE retryable");
    }

    @Test
    void shouldNotRejectKeyOfAStagedSecretWithAnOutdatedCatalog() {
        client.apiKey = issueKeyDuringRotation("test cluster secret");

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT UNAVAILABLE retryable");
    }

    @Test
    void shouldRejectKeyOfAnotherClustersStagedSecret() {
        client.apiKey = issueKeyDuringRotation("another cluster secret");

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT AUTHENTICATION_FAILED");
    }

    @Test
    void shouldRejectSessionIdWithAnotherAccount() {
        TestClient owner = TestClient.createLoggedIn(cluster, 1, 0);
        client.apiKey = cluster.apiKeys.createKey(new ApiKeys.Identity(1, 2, false));

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT AUTHENTICATION_FAILED");
        assertThat(owner.connection.isOpen()).isTrue();
    }

    @Test
    void shouldAssignOneGenerationWhenLoginIsResent() {
        cluster.getPair(0).publishing = false;
        client.connect(0);
        client.sendLogin();
        cluster.runForMillis(5);

        cluster.takeOverPair(0, SPARE_PARTITION_ID);
        cluster.runForMillis(5);

        assertThat(client.takeEvents()).containsExactly("LOGIN 1");
        assertThat(cluster.getPair(0).countEntries(EntryType.SESSION_LOGIN)).isEqualTo(2);
    }

    @Test
    void shouldNotResendLoginOfClosedConnection() {
        cluster.getPair(0).committing = false;
        client.connect(0);
        client.sendLogin();
        cluster.runForMillis(5);
        client.close();
        cluster.runForMillis(5);

        cluster.takeOverPair(0, SPARE_PARTITION_ID);
        cluster.runForMillis(5);

        assertThat(cluster.getPair(0).countEntries(EntryType.SESSION_LOGIN)).isZero();
    }

    @Test
    void shouldTimeOutWithoutLoginDespiteHeartbeats() {
        client.connect(0);
        for (int second = 0; second < 11; second++) {
            sendHeartbeat();
            cluster.runForMillis(1000);
        }

        assertThat(client.takeEvents()).startsWith("HEARTBEAT").endsWith("DISCONNECT LOGIN_TIMEOUT retryable");
    }

    @Test
    void shouldTimeOutWhileRegistryIsUnavailable() {
        cluster.partitions.get(0).process.kill();
        cluster.runForMillis(5);

        client.logIn(0);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT LOGIN_TIMEOUT retryable");
        assertThat(cluster.gateways[0].getNotReadyReason()).isEqualTo("no route to the session registry");
    }

    @Test
    void shouldDisconnectSilentClientButNotAfterOwnPause() {
        client.logIn(0);
        cluster.gatewayProcesses[0].pause();
        cluster.runForMillis(60_000);
        cluster.gatewayProcesses[0].resume();
        for (int index = 0; index < 3; index++) {
            cluster.runForMillis(6000);
            sendHeartbeat();
        }

        assertThat(client.waitForClose())
                .containsExactly("LOGIN 1", "HEARTBEAT", "HEARTBEAT", "HEARTBEAT", "DISCONNECT IDLE_TIMEOUT retryable");
    }

    @Test
    void shouldApplyTimeoutToEveryConnectionOfSweepWithSeveralSlices() {
        for (int index = 0; index < 300; index++) {
            new TestClient(cluster, 2 + index).connect(0);
        }
        cluster.runForMillis(9000);
        assertThat(cluster.gateways[0].getConnectionCount()).isEqualTo(300);

        cluster.runForMillis(1300);
        assertThat(cluster.gateways[0].getConnectionCount()).isZero();
    }

    @Test
    void shouldDisconnectRevokedKeyAndRejectItsLogin() {
        client.logIn(0);
        TestClient otherClient = TestClient.createLoggedIn(cluster, 2, 0);
        cluster.revokedSessionIds.add(1);
        cluster.publishCatalog();
        client.logIn(1);

        assertThat(client.takeEvents()).containsExactly("LOGIN 1", "DISCONNECT KEY_REVOKED", "DISCONNECT KEY_REVOKED");
        assertThat(otherClient.connection.isOpen()).isTrue();
    }

    @Test
    void shouldLetDisabledAccountOnlyCancel() {
        client.logIn(0);
        client.sendOrders(1, 1);
        client.waitForResults();
        cluster.disabledAccountIds.add(1);
        cluster.publishCatalog();
        client.sendOrders(1, 1);
        client.sendCancel(1, 1);
        assertThat(client.waitForResults()).containsExactly("ACCOUNT_DISABLED 2", "ACCEPTED 3");

        cluster.disabledAccountIds.clear();
        cluster.publishCatalog();
        client.sendOrders(1, 1);

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 4");
    }

    @Test
    void shouldTradeNewPairOnNewPartition() {
        client.logIn(0);
        cluster.addPair(7, ScriptedCluster.PARTITION_COUNT);
        cluster.addPartition();
        cluster.publishCatalog();

        client.message.beginMessage(new ListPairsEncoder());
        client.sendMessage();
        client.sendOrders(7, 1);

        assertThat(client.waitForResults())
                .containsExactly(
                        "LOGIN 1",
                        "PAIR 1 tickScale=2 PAIR-1",
                        "PAIR 2 tickScale=2 PAIR-2",
                        "PAIR 7 tickScale=2 PAIR-7",
                        "ACCEPTED 1");
    }

    @Test
    void shouldBoundFencesInLoginStorm() {
        List<TestClient> clients = new ArrayList<>();
        for (int sessionId = 1; sessionId <= 300; sessionId++) {
            cluster.recordUsedPair(sessionId, 1);
            cluster.recordUsedPair(sessionId, 2);
            TestClient.createLoggedIn(cluster, sessionId, 1);
            TestClient stateless = new TestClient(cluster, sessionId);
            stateless.connect(0);
            clients.add(stateless);
        }

        clients.forEach(TestClient::sendLogin);
        clients.forEach(TestClient::waitForLogin);

        assertThat(clients).allMatch(each -> each.takeEvents().equals(List.of("LOGIN 2")));
        assertThat(cluster.getPair(1).countEntries(EntryType.SESSION_FENCE)).isEqualTo(300);
        assertThat(cluster.getPair(1).maxUncommittedCount).isLessThanOrEqualTo(17);
    }

    @Test
    void shouldNotDelayOtherLoginsWhileResumesWaitForAnUnavailablePair() {
        client.logIn(0);
        client.sendOrders(2, 1);
        client.waitForResults();
        cluster.getPair(1).committing = false;
        List<TestClient> waitingClients = new ArrayList<>();
        for (int sessionId = 10; sessionId < 50; sessionId++) {
            TestClient.createLoggedIn(cluster, sessionId, 1);
            TestClient stateless = new TestClient(cluster, sessionId);
            stateless.connect(0);
            stateless.sendLogin();
            waitingClients.add(stateless);
        }

        TestClient newClient = new TestClient(cluster, 2);
        for (TestClient each : List.of(client, newClient)) {
            each.connect(0);
            each.sendLogin();
        }
        cluster.runForMillis(20);

        assertThat(client.takeEvents()).containsExactly("LOGIN 2");
        assertThat(newClient.takeEvents()).containsExactly("LOGIN 1");
        cluster.getPair(1).committing = true;
        cluster.runForMillis(100);
        assertThat(waitingClients).allMatch(each -> each.takeEvents().equals(List.of("LOGIN 2")));
    }

    private void sendHeartbeat() {
        client.message.beginMessage(new HeartbeatEncoder());
        client.sendMessage();
    }

    private static String issueKeyDuringRotation(String currentSecret) {
        ClusterSecrets secrets =
                new ClusterSecrets(List.of(new byte[] {1}, currentSecret.getBytes(StandardCharsets.UTF_8)));
        return new ApiKeys(secrets, () -> KeyState.EMPTY)
                .issueKey(new ApiKeys.Identity(1, 1, false), 0, 0, new SplittableRandom(1));
    }
}
