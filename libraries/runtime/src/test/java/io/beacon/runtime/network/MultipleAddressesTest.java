package io.beacon.runtime.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MultipleAddressesTest {
    private static final int CONNECTION_COUNT = 20;

    /** A JVM reads its hosts file property only at start-up, so the client runs in another process. */
    static final class Client implements ConnectionHandler {
        private final CompletableFuture<Boolean> opened = new CompletableFuture<>();

        public static void main(String[] arguments) {
            Address address = new Address("gateways", Integer.parseInt(arguments[0]));
            int openedCount = 0;
            try (NettyEnvironment environment = NettyEnvironment.start("client")) {
                for (int index = 0; index < CONNECTION_COUNT; index++) {
                    Client client = new Client();
                    environment.execute(() -> environment.connect(address, ConnectionKind.CLIENT, client));
                    openedCount += client.opened.join() ? 1 : 0;
                }
            }
            System.out.println("openedCount=" + openedCount);
        }

        @Override
        public void onOpen(Connection connection) {
            opened.complete(true);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Connection connection) {
            opened.complete(false);
        }

        @Override
        public void onConnectFailed() {
            opened.complete(false);
        }
    }

    @Test
    void shouldConnectToTheOnlyAddressOfANameThatHasAServer(@TempDir Path directory) throws IOException {
        Path hostsFile = Files.writeString(
                directory.resolve("hosts"), "127.0.0.2 gateways\n127.0.0.1 gateways localhost\n127.0.0.3 gateways\n");
        try (ServerSocket server = new ServerSocket(0, CONNECTION_COUNT, InetAddress.getLoopbackAddress())) {
            Process client = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + hostsFile,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Client.class.getName(),
                            String.valueOf(server.getLocalPort()))
                    .redirectErrorStream(true)
                    .start();

            assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
                    .contains("openedCount=" + CONNECTION_COUNT);
        }
    }
}
