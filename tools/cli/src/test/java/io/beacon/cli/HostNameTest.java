package io.beacon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.beacon.cluster.ClusterFile;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostNameTest {
    /** A JVM reads its hosts file property only at start-up, so the command runs in another process. */
    @Test
    void shouldReachAHostWhoseNameHasAnUnderscore(@TempDir Path directory) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 node_1 localhost\n");
        Files.writeString(directory.resolve("secret"), "test-only-secret-of-the-host-name-test\n");
        Path clusterFile = Files.writeString(
                directory.resolve("cluster.yaml"),
                "{secret_file: secret, allow_plaintext_on_trusted_network: true, coordinators: ['node_1:"
                        + FreePorts.findRange(8) + "']}");
        int port = ClusterFile.readFile(clusterFile)
                .getMember("coordinator-0")
                .getHttpAddress()
                .port();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.start();
        try {
            Process command = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + hostsFile,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "status",
                            "--cluster",
                            clusterFile.toString())
                    .redirectErrorStream(true)
                    .start();
            assertThat(new String(command.getInputStream().readAllBytes(), UTF_8))
                    .contains("status=404");
        } finally {
            server.stop(0);
        }
    }
}
