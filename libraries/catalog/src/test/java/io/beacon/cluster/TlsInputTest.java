package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ServerTls;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input of a TLS port that carries no complete application data, or follows the server's close. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsInputTest {
    private static final byte CLOSE_REQUEST = 9;

    private final NettyEnvironment server = NettyEnvironment.start("server");
    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    private final CompletableFuture<Connection> closed = new CompletableFuture<>();
    private ClientTls clientTls;

    @BeforeEach
    void startEchoServer(@TempDir Path directory) throws IOException {
        Path caFile = directory.resolve("ca.pem");
        Path certificateFile = directory.resolve("certificate.pem");
        Path keyFile = directory.resolve("key.pem");
        CertificateAuthority.openAuthority(caFile)
                .issueCertificate(List.of(address.host()), Duration.ofDays(1), certificateFile, keyFile);
        clientTls = ClientTls.trustAuthorities(caFile);
        server.setSecurity(new NetworkSecurity(null, ServerTls.readFiles(certificateFile, keyFile), null, false));
        ConnectionHandler echo = new ConnectionHandler() {
            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
                connection.send(buffer, 0, buffer, offset, length);
                if (buffer.getByte(offset) == CLOSE_REQUEST) {
                    connection.close();
                }
            }

            @Override
            public void onClose(Connection connection) {
                closed.complete(connection);
            }
        };
        server.call(() -> {
                    server.listen(address, ConnectionKind.CLIENT_STREAM, () -> echo);
                    return true;
                })
                .join();
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void shouldCloseConnectionAtCloseNotify(String protocol) throws IOException {
        try (Socket socket = new Socket(address.host(), address.port()) {
                    /** The TCP connection stays open in both directions. */
                    @Override
                    public void shutdownOutput() {}
                };
                SSLSocket tls = (SSLSocket) clientTls
                        .getJdkContext()
                        .getSocketFactory()
                        .createSocket(socket, address.host(), address.port(), false)) {
            tls.setEnabledProtocols(new String[] {protocol});
            tls.getOutputStream().write(7);
            assertThat(tls.getInputStream().read()).isEqualTo(7);

            tls.shutdownOutput();

            assertThat(closed).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void shouldDeliverTheLastOutputToAClientThatKeepsSending(String protocol) throws IOException {
        try (SSLSocket tls =
                (SSLSocket) clientTls.getJdkContext().getSocketFactory().createSocket(address.host(), address.port())) {
            tls.setEnabledProtocols(new String[] {protocol});
            verifyLastOutput(tls);
        }
    }

    @Test
    void shouldDeliverTheLastOutputWithoutTls() throws IOException {
        server.setSecurity(new NetworkSecurity(null, null, null, false));
        try (Socket socket = new Socket(address.host(), address.port())) {
            verifyLastOutput(socket);
        }
    }

    @Test
    void shouldNotRetainAReadBufferForEachFragmentOfARecord() throws IOException {
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setTcpNoDelay(true);
            OutputStream output = socket.getOutputStream();
            long initialBytes = getDirectBytes();
            output.write(new byte[] {0x16, 3, 3, 0x10, 0});
            for (int index = 0; index < 2_000; index++) {
                output.write(0);
                server.call(() -> true).join();
            }
            assertThat(getDirectBytes() - initialBytes).isLessThan(4 << 20);
        }
    }

    private void verifyLastOutput(Socket socket) throws IOException {
        socket.getOutputStream().write(CLOSE_REQUEST);
        closed.join();

        socket.getOutputStream().write(new byte[32 << 20]);

        assertThat(socket.getInputStream().readAllBytes()).containsExactly(CLOSE_REQUEST);
    }

    private static long getDirectBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }
}
