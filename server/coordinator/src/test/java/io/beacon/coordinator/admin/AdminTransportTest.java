package io.beacon.coordinator.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFile;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.SecretFiles;
import io.beacon.coordinator.admin.AdminMessages.Leadership;
import io.beacon.runtime.Address;
import io.beacon.runtime.disk.FileDisk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminTransportTest {
    private static final String OWN_ID = "aaaaaaaaaaaaaaaa";
    private static final String OTHER_ID = "bbbbbbbbbbbbbbbb";

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldUseWhicheverSecretTheCoordinatorAccepts(int secretIndex, @TempDir Path directory) throws IOException {
        ClusterFile file =
                ClusterFile.createTemporary("coordinators: 1\nallow_plaintext_on_trusted_network: true", directory);
        file.readSecret();
        SecretFiles.stageSecret(file.getSecretFile());
        String authorization = "Bearer "
                + AdminTokens.createToken(file.readSecrets().listAccepted().get(secretIndex));
        Address address = file.getMember("coordinator-0").getHttpAddress();
        HttpServer server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
        Map.of(
                        "/v1/leader",
                        new Leadership("coordinator-0", true),
                        "/v1/migrations",
                        new MigrationRecord.History(List.of()))
                .forEach((path, response) -> server.createContext(path, exchange -> {
                    try (exchange) {
                        boolean authorized = authorization.equals(
                                exchange.getRequestHeaders().getFirst("Authorization"));
                        exchange.sendResponseHeaders(authorized ? 200 : 401, 0);
                        exchange.getResponseBody()
                                .write(Json.formatJson(response).getBytes(UTF_8));
                    }
                }));
        server.start();
        try {
            assertThat(new AdminClient(file).getMigrations()).isEmpty();
        } finally {
            server.stop(0);
        }
    }

    /** The listener runs as this user, so it passes the check of the port's owner, as one that wins the race with that check does. */
    @ParameterizedTest
    @CsvSource({"true, 3, false", "true, 4, false", "false, 0, false", "false, 4, false", "false, 3, true"})
    void shouldSendTheTokenInPlaintextOnlyToAListenerThatMayRunThePreviousRelease(
            boolean sendsNonce, int storedLevel, boolean tokenExpected, @TempDir Path directory) throws IOException {
        ClusterFile file = ClusterFile.createTemporary("coordinators: 1", directory);
        String token = AdminTokens.createToken(file.readSecret());
        Member coordinator = file.getMember("coordinator-0");
        if (storedLevel > 0) {
            try (FileDisk disk = FileDisk.open(file.getDataDirectory(coordinator))) {
                CatalogFile.writeFile(
                        disk,
                        file.getCatalog()
                                .withVersion(Catalog.MIN_COMMITTED_VERSION)
                                .withMinFeatureLevel(storedLevel));
            }
        }
        Address address = coordinator.getHttpAddress();
        HttpServer server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
        List<String> authorizations = new CopyOnWriteArrayList<>();
        server.createContext("/", exchange -> {
            try (exchange) {
                authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
                if (sendsNonce) {
                    exchange.getResponseHeaders().set("Beacon-Nonce", "nonce");
                }
                exchange.sendResponseHeaders(401, -1);
            }
        });
        server.start();
        try {
            assertThat(catchThrowable(() -> new AdminClient(file).getStatus())).isInstanceOf(AdminException.class);

            assertThat(authorizations).isNotEmpty();
            assertThat(String.join(" ", authorizations).contains(token)).isEqualTo(tokenExpected);
        } finally {
            server.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, " + OWN_ID, "false, " + OWN_ID, "true, " + OTHER_ID, "false, " + OTHER_ID})
    void shouldSendACommandOnlyToItsOwnCluster(boolean hasHeader, String clusterId, @TempDir Path directory)
            throws IOException {
        ClusterFile file = ClusterFile.createTemporary("coordinators: 1\ncluster_id: " + OWN_ID, directory);
        Address address = file.getMember("coordinator-0").getHttpAddress();
        HttpServer server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
        List<String> requestedPaths = new CopyOnWriteArrayList<>();
        Map.of("/v1/leader", new Leadership("coordinator-0", true), "/v1/policy", Map.of())
                .forEach((path, response) -> server.createContext(path, exchange -> {
                    try (exchange) {
                        requestedPaths.add(path);
                        if (hasHeader) {
                            exchange.getResponseHeaders().set(AdminClient.CLUSTER_ID_HEADER, clusterId);
                        }
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody()
                                .write(Json.formatJson(response).getBytes(UTF_8));
                    }
                }));
        server.start();
        try {
            Throwable failure = catchThrowable(() -> new AdminClient(file).setPolicyEnabled(false));

            assertThat(requestedPaths.contains("/v1/policy")).isEqualTo(hasHeader && clusterId.equals(OWN_ID));
            if (hasHeader && clusterId.equals(OTHER_ID)) {
                assertThat(failure).hasMessageContaining("clusterId=" + OTHER_ID + ", expectedClusterId=" + OWN_ID);
            }
        } finally {
            server.stop(0);
        }
    }
}
