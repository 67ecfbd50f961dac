package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.client.CommandRefusedException;
import io.beacon.client.FeedClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminTokens;
import io.beacon.coordinator.store.ZooKeeperMonitor;
import io.beacon.launcher.LocalCluster;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Keys, accounts, TLS and the cluster secret, against one cluster of real processes with TLS on every port. */
@Timeout(value = 5, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecurityIT {
    private static final String SYMBOL = "BTC-USD";
    private static final List<String> SECRETS = new ArrayList<>();
    private static TestCluster cluster;
    private static ClientTls tls;

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 3,
                 pairs: [{symbol: BTC-USD}], tls: {enabled: true, between_nodes: true},
                 settings: {partition: {warm_up_millis: 0}}}
                """, directory);
        tls = ClientTls.trustAuthorities(directory.resolve("tls/ca.pem"));
        SECRETS.add(new String(cluster.file.readSecret(), UTF_8));
        SECRETS.add(AdminTokens.createToken(cluster.file.readSecret()));
        SECRETS.add(Files.readAllLines(cluster.file.getTls().getKeyFile()).get(2));
    }

    @BeforeEach
    void startStoppedMembers() {
        cluster.start();
    }

    @AfterEach
    void verifyThatNoSecretIsInAFileCommandLineOrStatus() throws IOException {
        List<String> texts = new ArrayList<>(List.of(runCommand(cluster.file, "status", "--json")));
        try (Stream<Path> paths = Files.walk(cluster.file.getDataDirectory())) {
            paths.filter(path -> path.toString().endsWith(".log") || path.endsWith(".catalog"))
                    .forEach(path -> texts.add(readText(path)));
        }
        for (Member member : cluster.file.getCatalog().members()) {
            if (cluster.processes.isRunning(member)) {
                ProcessHandle.of(cluster.processes.getProcessId(member))
                        .flatMap(process -> process.info().commandLine())
                        .ifPresent(texts::add);
            }
        }
        assertThat(texts).anyMatch(text -> text.contains("starting: member=gateway-0"));
        assertThat(texts).anyMatch(text -> text.contains("-XX:") && text.contains("gateway-0"));
        assertThat(texts).allSatisfy(text -> assertThat(text).doesNotContain(SECRETS));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldCancelTheOrdersOfARevokedKey() {
        CreatedKey revokedKey = createKey(30, false);
        try (BeaconClient revoked = connectClient(revokedKey);
                BeaconClient sameAccount = connectClient(createKey(30, false))) {
            Pair pair = revoked.getPair(SYMBOL);
            assertThat(placeBid(revoked, SYMBOL).join().isAccepted()).isTrue();

            cluster.admin.revokeKey(revokedKey.sessionId());

            assertThat(sameAccount.replaceOrder(pair, 1, 0, 101, 5).join().reason())
                    .isEqualTo(OutcomeReason.UNKNOWN_ORDER);
        }
    }

    @Test
    void shouldLetASessionSeeAndCancelOnlyItsOwnAccountsOrders() {
        Queue<Report> otherReports = new ConcurrentLinkedQueue<>();
        CreatedKey otherKey = createKey(11, false);
        try (BeaconClient owner = connectClient(createKey(10, false));
                BeaconClient sameAccount = connectClient(createKey(10, false));
                BeaconClient other = BeaconClient.connect(
                        cluster.getClientAddresses(Role.GATEWAY), otherKey.key(), getOptions(), otherReports::add);
                FeedClient feed = createFeedClient(otherKey)) {
            Pair pair = owner.getPair(SYMBOL);
            assertThat(placeBid(owner, SYMBOL).join().isAccepted()).isTrue();

            assertThat(other.listOrders(pair).join().remainingQuantity()).isZero();
            assertThat(other.cancelOrder(pair, 1).join().reason()).isEqualTo(OutcomeReason.UNKNOWN_ORDER);
            assertThat(other.replaceOrder(pair, 1, 0, 100, 1).join().reason()).isEqualTo(OutcomeReason.UNKNOWN_ORDER);
            other.cancelAllOrders(pair, Side.NONE).join();
            assertThatThrownBy(() -> feed.subscribeToOutcomes(pair.pairId(), 1, otherReports::add)
                            .join())
                    .hasMessageContaining("privileged");

            assertThat(sameAccount.listOrders(pair).join().remainingQuantity()).isOne();
            assertThat(sameAccount.cancelOrder(pair, 1).join().isAccepted()).isTrue();
            other.listOrders(pair).join();
            assertThat(otherReports)
                    .hasSize(5)
                    .allMatch(report -> report.accountId() == 11 && report.outcomeType() != OutcomeType.OPEN_ORDER);
        }
    }

    @Test
    void shouldKeepRevocationsDisabledAccountsAndAddedPairsAcrossARestartWithoutCoordinator() throws Exception {
        CreatedKey revoked = createKey(20, true);
        CreatedKey disabled = createKey(21, false);
        CreatedKey valid = createKey(22, false);
        cluster.admin.addPair(new AddPairRequest("SOL-USD", null, null, null, null));
        cluster.start();
        cluster.admin.setAccountDisabled(21, true);
        try (BeaconClient client = connectClient(revoked);
                FeedClient feed = createFeedClient(revoked)) {
            CompletableFuture<Report> firstOutcome = new CompletableFuture<>();
            CompletableFuture<Void> subscription = feed.subscribeToOutcomes(1, 1, firstOutcome::complete);
            firstOutcome.join();

            runCommand(cluster.file, "key", "revoke", Integer.toString(revoked.sessionId()));

            assertThatThrownBy(client.getTermination()::join).hasMessageContaining("KEY_REVOKED");
            assertThatThrownBy(subscription::join).hasMessageContaining("KEY_REVOKED");
        }
        cluster.processes.killMember(cluster.file.getMember("coordinator-0"));
        for (String name : List.of("gateway-0", "feed-0")) {
            Member member = cluster.file.getMember(name);
            Path catalogFile = cluster.file.getDataDirectory(member).resolve(".catalog");
            waitUntil(() -> readText(catalogFile).contains("[" + revoked.sessionId() + "]"));
            cluster.processes.restartMember(member);
        }

        assertThatThrownBy(() -> connectClient(revoked)).hasMessageContaining("KEY_REVOKED");
        try (BeaconClient disabledClient = connectClient(disabled);
                BeaconClient validClient = connectClient(valid);
                FeedClient feed = createFeedClient(revoked)) {
            assertThatThrownBy(feed.subscribeToOutcomes(1, 1, report -> {})::join)
                    .hasMessageContaining("KEY_REVOKED");
            assertThatThrownBy(placeBid(disabledClient, SYMBOL)::join)
                    .hasCauseInstanceOf(CommandRefusedException.class)
                    .hasMessageContaining("ACCOUNT_DISABLED");
            assertThat(placeBid(validClient, "SOL-USD").join().isAccepted()).isTrue();
        }
        assertThat(cluster.runReplay(SYMBOL).output()).contains("PASSED");
    }

    @Test
    void shouldNameTheCauseForAClientWithoutTlsOrWithAnotherCa(@TempDir Path directory) throws IOException {
        String key = createKey(30, false).key();
        ClusterFile otherFile = ClusterFile.createTemporary("{}", directory);
        assertThat(runCommand(otherFile, "tls", "create")).contains("ca.pem", "tls: {enabled: true}");
        assertThat(runCommand(otherFile, "tls", "create")).contains("--replace");
        ClientTls otherCa = ClientTls.trustAuthorities(directory.resolve("tls/ca.pem"));

        assertThatThrownBy(() -> BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, report -> {}))
                .hasMessageContaining("the server requires TLS");
        assertThatThrownBy(() -> BeaconClient.connect(
                        cluster.getClientAddresses(Role.GATEWAY),
                        key,
                        getOptions().withTls(otherCa),
                        report -> {}))
                .hasMessageContaining("not signed by a trusted CA");
        try (FeedClient feed = new FeedClient(cluster.getClientAddresses(Role.FEED), key, otherCa)) {
            assertThatThrownBy(feed.subscribeToOutcomes(1, 1, report -> {})::join)
                    .hasMessageContaining("not signed by a trusted CA");
        }
        waitForLog(cluster.processes, "gateway-0", "the peer sent plaintext to a TLS port");

        Files.copy(cluster.file.getPath(), directory.resolve("other-ca.yaml"));
        assertThat(runCommand(ClusterFile.readFile(directory.resolve("other-ca.yaml")), "status"))
                .contains("not signed by a trusted CA");
        Files.writeString(
                directory.resolve("plaintext.yaml"),
                readText(cluster.file.getPath()).replace(": true", ": false"));
        assertThat(runCommand(ClusterFile.readFile(directory.resolve("plaintext.yaml")), "status"))
                .contains("requires TLS");
    }

    @Test
    void shouldEncryptEveryZooKeeperPort() throws IOException {
        int quorumPortCount = 0;
        for (Member member : cluster.file.getCatalog().getMembers(Role.ZOOKEEPER)) {
            assertThat(ZooKeeperMonitor.findNotReadyReason(member.getClientAddress(), null))
                    .isNotNull();
            completeTlsHandshake(member, member.getClientAddress().port());
            completeTlsHandshake(member, member.port() + 4);
            // Only the ensemble's leader listens on its quorum port.
            if (!FreePorts.isFree(member.getInternalAddress())) {
                completeTlsHandshake(member, member.port());
                quorumPortCount++;
            }
        }
        assertThat(quorumPortCount).isOne();
    }

    @Test
    void shouldRefuseMembersAndCommandsWithAnotherSecret() throws IOException {
        Path path = cluster.file.getPath().resolveSibling("other-secret.yaml");
        Files.writeString(path, readText(cluster.file.getPath()) + "\ndata_directory: other-data\n");
        ClusterFile otherFile = ClusterFile.readFile(path);
        assertThat(runCommand(otherFile, "status")).contains("belongs to another cluster");

        try (LocalCluster others = new LocalCluster(otherFile)) {
            for (String name : List.of("journal-2", "zookeeper-2")) {
                cluster.processes.killMember(cluster.file.getMember(name));
                others.restartMember(otherFile.getMember(name));
            }

            waitForLog(others, "journal-2", "the peer has a different cluster secret");
            waitForLog(cluster.processes, "partition-0", "the peer has a different cluster secret");
            waitForLog(others, "zookeeper-2", "Authentication failed against server");
            assertThat(runCommand(cluster.file, "status")).contains("journal-2");
        }
    }

    private static void completeTlsHandshake(Member member, int port) throws IOException {
        try (SSLSocket socket =
                (SSLSocket) tls.getJdkContext().getSocketFactory().createSocket(member.host(), port)) {
            socket.startHandshake();
        }
        try (SSLSocket socket =
                (SSLSocket) tls.getJdkContext().getSocketFactory().createSocket(member.host(), port)) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            socket.setEnabledCipherSuites(Arrays.stream(socket.getSupportedCipherSuites())
                    .filter(suite -> suite.contains("_CBC_") || suite.startsWith("TLS_RSA_"))
                    .toArray(String[]::new));
            assertThatThrownBy(socket::startHandshake, "port=%d", port).isInstanceOf(IOException.class);
        }
    }

    private static CreatedKey createKey(int accountId, boolean privileged) {
        CreatedKey key = cluster.admin.createKey(accountId, privileged);
        SECRETS.add(key.key().substring(key.key().lastIndexOf('.')));
        return key;
    }

    private static ClientOptions getOptions() {
        return ClientOptions.createDefault().withTls(tls).withConnectTimeout(Duration.ofMinutes(2));
    }

    private static BeaconClient connectClient(CreatedKey key) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key.key(), getOptions(), report -> {});
    }

    private static FeedClient createFeedClient(CreatedKey key) {
        return new FeedClient(cluster.getClientAddresses(Role.FEED), key.key(), tls);
    }

    private static CompletableFuture<Report> placeBid(BeaconClient client, String symbol) {
        return client.placeOrder(client.getPair(symbol), Order.createLimitOrder(1, Side.BUY, 100, 5));
    }

    private static void waitForLog(LocalCluster processes, String memberName, String expectedText) {
        Path log = processes.getLogFile(cluster.file.getMember(memberName));
        cluster.processes.awaitReady(
                () -> readText(log).contains(expectedText) ? null : log + " lacks: " + expectedText,
                Duration.ofMinutes(1));
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the standard output and the standard error. */
    private static String runCommand(ClusterFile file, String... command) {
        return TestCommands.runCommand(file, command).output();
    }
}
