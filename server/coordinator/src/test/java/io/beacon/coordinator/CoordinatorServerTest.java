package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminTokens;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.RequestSignatures;
import io.beacon.coordinator.store.EmbeddedZooKeeper;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.monitoring.ReadAccess;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterSecrets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators with real sockets, HTTP and embedded ZooKeeper. No partition runs. */
@Timeout(180)
class CoordinatorServerTest {
    private static final byte[] SECRET = "the secret of the test cluster".getBytes(UTF_8);

    private final Map<String, AutoCloseable> running = new LinkedHashMap<>();
    private Catalog catalog;

    @TempDir
    Path directory;

    @AfterEach
    void stopMembers() throws Exception {
        for (Role role : List.of(Role.COORDINATOR, Role.JOURNAL, Role.ZOOKEEPER)) {
            for (Member member : catalog.getMembers(role)) {
                stopMember(member.getName());
            }
        }
    }

    @Test
    void shouldKeepRecordsAcrossLeaderChangesAndEnsembleRestarts() throws Exception {
        AdminClient client = startCluster(3);
        client.setPolicyEnabled(false);
        client.addPair(new AddPairRequest("SOL-USD", null, null, null, null));
        int firstSessionId = client.createKey(1, false).sessionId();

        String firstLeader = client.getStatus().coordinator();
        stopMember(firstLeader);
        stopMember("zookeeper-0");
        ClusterStatus status = waitForLeader(client);
        assertThat(status.coordinator()).isNotEqualTo(firstLeader);
        assertThat(status.policyEnabled()).isFalse();

        stopMembers();
        startMembers();
        status = waitForLeader(client);
        assertThat(status.policyEnabled()).isFalse();
        assertThat(status.findPair(1).symbol()).isEqualTo("SOL-USD");
        assertThat(status.problems()).contains("partition-0: has not connected");
        assertThat(client.createKey(1, false).sessionId()).isGreaterThan(firstSessionId);
    }

    @Test
    void shouldKeepRecordsWhenPowerLossEmptiesEverySnapshot() throws Exception {
        AdminClient client = startCluster(3);
        client.setPolicyEnabled(false);
        stopMembers();
        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> snapshots = paths.filter(
                            path -> path.getFileName().toString().startsWith("snapshot."))
                    .toList();
            assertThat(snapshots).hasSizeGreaterThanOrEqualTo(3);
            for (Path snapshot : snapshots) {
                Files.write(snapshot, new byte[0]);
            }
        }

        startMembers();

        assertThat(waitForLeader(client).policyEnabled()).isFalse();
    }

    @Test
    void shouldAcceptASignatureOnlyForItsRequestAddressAndProcess() throws Exception {
        AdminClient client = startCluster(1);
        waitForLeader(client);
        Address address = catalog.findMember(Role.COORDINATOR, 0).getHttpAddress();
        String token = AdminTokens.createToken(SECRET);
        String nonce = exchangeRequest("GET", "/v1/leader", "", "")
                .headers()
                .firstValue(RequestSignatures.NONCE_HEADER)
                .orElseThrow();
        String body = "{\"enabled\":false}";
        String signature = RequestSignatures.signRequest(token, nonce, address, "PUT", "/v1/policy", body);
        String otherAddressSignature = RequestSignatures.signRequest(
                token, nonce, new Address(address.host(), address.port() + 8), "PUT", "/v1/policy", body);

        assertThat(List.of(
                        exchangeRequest("PUT", "/v1/policy", otherAddressSignature, body),
                        exchangeRequest("PUT", "/v1/policy", signature, "{\"enabled\":true}"),
                        exchangeRequest("PUT", "/v1/keys", signature, body),
                        exchangeRequest("POST", "/v1/policy", signature, body),
                        exchangeRequest("PUT", "/v1/policy", signature, body)))
                .extracting(HttpResponse::statusCode)
                .containsExactly(401, 401, 401, 401, 200);
        stopMembers();
        startMembers();
        assertThat(waitForLeader(client).policyEnabled()).isFalse();
        assertThat(exchangeRequest("PUT", "/v1/policy", signature, body).statusCode())
                .isEqualTo(401);
    }

    @Test
    void shouldAuthenticateAndValidateHttpRequests() throws Exception {
        AdminClient client = startCluster(1);
        waitForLeader(client);
        String token = AdminTokens.createToken(SECRET);

        assertThat(sendRequest("GET", "/health", "", "")).startsWith("200");
        assertThat(sendRequest("GET", "/v1/status", "", "")).startsWith("401");
        assertThat(sendRequest("PUT", "/v1/policy", "x", "{\"enabled\":false}")).startsWith("401");
        String monitoringToken = ReadAccess.createToken(SECRET);
        assertThat(sendRequest("GET", "/v1/overview", monitoringToken, "")).startsWith("200");
        assertThat(sendRequest("GET", "/v1/overview", "x", "")).startsWith("401");
        assertThat(sendRequest("POST", "/v1/keys", monitoringToken, "{\"account_id\":1}"))
                .startsWith("401");
        assertThat(sendRequest("POST", "/v1/pairs/0/migrate", "", "")).startsWith("401");
        assertThat(sendRequest("GET", "/console/../AdminServer.class", token, ""))
                .startsWith("404");
        assertThat(sendRequest("GET", "/v1/unknown", token, "")).startsWith("404");
        assertThat(sendRequest("POST", "/v1/pairs/4294967296/abort", token, "")).startsWith("404");
        assertThat(sendRequest("PUT", "/v1/policy", token, "{")).startsWith("400");
        assertThat(sendRequest("PUT", "/v1/policy", token, ""))
                .startsWith("400")
                .contains("enabled");
        assertThat(sendRequest("POST", "/v1/pairs/0/migrate", token, "{\"target\":1}"))
                .startsWith("400");
        assertThat(sendRequest("POST", "/v1/pairs/0/migrate?target_partition_id=1", token, ""))
                .startsWith("400");
        assertThat(sendRequest("POST", "/v1/accounts/1/enable", token, "{\"pair_id\":1}"))
                .startsWith("400");
        client.createKey(1, false);
        for (String path :
                List.of("/v1/keys/0/revoke-after", "/v1/keys/revoke-unregistered", "/v1/journal/accept-loss")) {
            assertThat(sendRequest("POST", path, token, "{\"account_id\":2}"))
                    .as(path)
                    .startsWith("400");
        }
        assertThat(client.listKeys(key -> key.revoked()).keys()).isEmpty();
        assertThat(sendRequest("GET", "/v1/keys?account_id=2", token, "")).startsWith("400");
        assertThat(sendRequest("GET", "/v1/keys", token, "{\"account_id\":2}")).startsWith("400");
        assertThat(sendRequest("POST", "/v1/pairs/0/migrate", token, "")).startsWith("409");
        assertThat(client.getStatus().policyEnabled()).isTrue();
        assertThatExceptionOfType(AdminException.class)
                .isThrownBy(() -> new AdminClient(catalog, "another secret".getBytes(UTF_8)).getStatus())
                .extracting(AdminException::getKind)
                .isEqualTo(AdminException.Kind.UNAUTHORIZED);
    }

    /** On a full disk, the replacement would be lost. */
    @Test
    void shouldNotReplaceAnIntactInitialSnapshot() throws Exception {
        startCluster(1).setPolicyEnabled(false);
        stopMembers();
        try (Stream<Path> paths = Files.walk(directory)) {
            Path snapshot =
                    paths.filter(path -> path.endsWith("snapshot.0")).findAny().orElseThrow();
            Path original = Files.createLink(directory.resolve("original"), snapshot);

            startMembers();

            assertThat(Files.isSameFile(snapshot, original)).isTrue();
        }
    }

    private AdminClient startCluster(int memberCount) throws IOException {
        List<Member> members = new ArrayList<>();
        int port = FreePorts.findRange((2 * memberCount + 4) * Member.PORT_COUNT);
        for (Role role : List.of(Role.ZOOKEEPER, Role.COORDINATOR, Role.JOURNAL, Role.PARTITION)) {
            int count = role == Role.JOURNAL ? 3 : role == Role.PARTITION ? 1 : memberCount;
            for (int index = 0; index < count; index++, port += Member.PORT_COUNT) {
                members.add(new Member(role, index, FreePorts.LOOPBACK_HOST, port, false));
            }
        }
        catalog = new Catalog(0, members, List.of(PairDefinition.createSessionRegistry(0)), 1, List.of(), List.of());
        startMembers();
        return new AdminClient(catalog, SECRET, null, Duration.ofSeconds(60));
    }

    private void startMembers() throws IOException {
        for (Member member : catalog.getMembers(Role.ZOOKEEPER)) {
            running.put(
                    member.getName(),
                    EmbeddedZooKeeper.start(catalog, member, directory.resolve(member.getName()), SECRET, null));
        }
        for (Member member : catalog.getMembers(Role.JOURNAL)) {
            NettyEnvironment environment =
                    NettyEnvironment.start(member.getName(), directory.resolve(member.getName()));
            environment.execute(
                    () -> new JournalNode(environment, catalog, member, JournalSettings.createSmall()).start());
            running.put(member.getName(), environment);
        }
        for (Member member : catalog.getMembers(Role.COORDINATOR)) {
            NettyEnvironment environment = NettyEnvironment.start(member.getName());
            CoordinatorServer server = environment
                    .call(() -> CoordinatorServer.start(
                            environment,
                            environment::execute,
                            catalog,
                            catalog,
                            received -> {},
                            member,
                            new ClusterSecrets(SECRET),
                            null,
                            null,
                            new NodeMonitor(),
                            CoordinatorSettings.createDefault()))
                    .join();
            running.put(member.getName(), () -> {
                server.close();
                environment.close();
            });
        }
    }

    private void stopMember(String name) throws Exception {
        AutoCloseable member = running.remove(name);
        if (member != null) {
            member.close();
        }
    }

    private static ClusterStatus waitForLeader(AdminClient client) {
        while (true) {
            assertThat(client.getMigrations()).isEmpty();
            ClusterStatus status = client.getStatus();
            if (status.leader()) {
                return status;
            }
        }
    }

    /** Returns the status code and the body. */
    private String sendRequest(String method, String path, String token, String body) throws Exception {
        HttpResponse<String> response = exchangeRequest(method, path, token.isEmpty() ? "" : "Bearer " + token, body);
        return response.statusCode() + " " + response.body();
    }

    private HttpResponse<String> exchangeRequest(String method, String path, String authorization, String body)
            throws Exception {
        URI uri = URI.create("http://" + catalog.findMember(Role.COORDINATOR, 0).getHttpAddress() + path);
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.ofString(body));
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
        request.timeout(Duration.ofSeconds(15));
        return HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()
                .send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
