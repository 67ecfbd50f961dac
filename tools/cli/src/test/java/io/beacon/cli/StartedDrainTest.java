package io.beacon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.Leadership;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartedDrainTest {
    @Test
    void shouldExitWithTheTimeoutCodeIfTheLeaderIsLostAfterTheDrainIsStored(@TempDir Path directory)
            throws IOException {
        Path path = Files.writeString(
                directory.resolve("cluster.yaml"), "coordinators: ['127.0.0.1:" + FreePorts.findRange(8) + "']");
        ClusterFile file = ClusterFile.readFile(path);
        file.readSecret();
        Address address = file.getMember("coordinator-0").getHttpAddress();
        AtomicBoolean isDrainStored = new AtomicBoolean();
        HttpServer server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
        server.createContext("/v1", exchange -> {
            try (exchange) {
                boolean isDrain = exchange.getRequestURI().getPath().equals("/v1/members/drain");
                Object response =
                        isDrain ? new Acknowledgement("stored") : new Leadership("coordinator-0", !isDrainStored.get());
                isDrainStored.compareAndSet(false, isDrain);
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.formatJson(response).getBytes(UTF_8));
            }
        });
        server.start();
        StringWriter errors = new StringWriter();
        try {
            int exitCode = Main.createCommandLine()
                    .setErr(new PrintWriter(errors))
                    .execute("member", "drain", "gateway-0", "--cluster", path.toString());

            assertThat(isDrainStored).isTrue();
            assertThat(exitCode).as(errors.toString()).isEqualTo(5);
        } finally {
            server.stop(0);
        }
    }
}
