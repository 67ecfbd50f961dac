package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.Leadership;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowCoordinatorTest {
    private static final Duration RESPONSE_DELAY = Duration.ofMillis(2_500);

    @Test
    void shouldWaitForALeaderThatRespondsAfterMoreThanTwoSeconds() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext(
                "/v1/leader", exchange -> CompletableFuture.delayedExecutor(RESPONSE_DELAY.toMillis(), MILLISECONDS)
                        .execute(() -> sendResponse(exchange, new Leadership("coordinator-0", true))));
        server.createContext("/v1/policy", exchange -> sendResponse(exchange, new Acknowledgement("stored")));
        server.start();
        try {
            int firstPort = server.getAddress().getPort() - 2; // The admin API is on the third port.
            Member coordinator = new Member(Role.COORDINATOR, 0, FreePorts.LOOPBACK_HOST, firstPort, false);
            AdminClient client =
                    new AdminClient(Catalog.EMPTY.withMembers(List.of(coordinator)), ScriptedCluster.SECRET);

            assertThat(client.setPolicyEnabled(true).message()).isEqualTo("stored");
        } finally {
            server.stop(0);
        }
    }

    private static void sendResponse(HttpExchange exchange, Object body) {
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.formatJson(body).getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
