package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.LinkKey;
import io.beacon.runtime.security.ServerTls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** TLS and link authentication between two environments, over loopback sockets. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // Injected by JUnit.
class TransportSecurityTest {
    private static final LinkKey LINK_KEY = new LinkKey("the secret of the cluster".getBytes(UTF_8));
    private static final NetworkSecurity PLAINTEXT_NODE = new NetworkSecurity(LINK_KEY, null, null, false);
    private static final List<String> LOOPBACK = List.of(FreePorts.LOOPBACK_HOST);
    private static final Duration VALID = Duration.ofDays(1);
    private static final String CLUSTER_ID = "00000000000000aa";
    private static final String OTHER_CLUSTER_ID = "00000000000000bb";
    private static final int HELLO_LENGTH = 113;
    private static final int PROOF_LENGTH = 32;

    private final NettyEnvironment server = NettyEnvironment.start("server");
    private final NettyEnvironment client = NettyEnvironment.start("client");
    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1), "journal-1");
    private final AtomicInteger serverHandlerCount = new AtomicInteger();

    @TempDir
    Path directory;

    @AfterEach
    void closeEnvironments() {
        assertThat(server.getTermination()).isNotDone();
        server.close();
        client.close();
    }

    @ParameterizedTest
    @CsvSource({"INTERNAL, false, false", "INTERNAL, true, false", "INTERNAL, true, true", "CLIENT, true, false"})
    void shouldEchoFramesOfAnyLengthAndReportQueuedBytes(ConnectionKind kind, boolean encrypted, boolean remote)
            throws Exception {
        if (remote) {
            server.treatLoopbackAsRemote(3_000_000);
            client.treatLoopbackAsRemote(3_000_000);
        }
        NetworkSecurity security = encrypted ? createTlsNode("ca", LOOPBACK, VALID) : PLAINTEXT_NODE;
        startEchoServer(kind, security);
        Recorder recorder = connectClient(address, kind, security);
        Connection connection = recorder.opened.join();
        Random random = new Random(1);
        List<byte[]> frames = random.ints(300, 0, 18)
                .mapToObj(shift -> new byte[1 + random.nextInt(1 << shift)])
                .toList();
        frames.forEach(random::nextBytes);

        long queuedBytes = client.call(() -> {
                    frames.forEach(frame -> connection.send(new UnsafeBuffer(frame), frame.length));
                    return connection.getQueuedBytes();
                })
                .join();

        assertThat(queuedBytes)
                .isGreaterThan(frames.stream().mapToLong(frame -> frame.length).sum());
        for (byte[] frame : frames) {
            assertThat(recorder.frames.take()).isEqualTo(frame);
        }
        assertThat(client.call(connection::getQueuedBytes).join()).isZero();
    }

    /** Both links begin before the rotation, so the one that stays open has outlasted the timeout of the other. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCloseOnlyTheLinkOfAPeerThatLacksTheRotatedSecret(boolean remote) throws Exception {
        if (remote) {
            server.treatLoopbackAsRemote(3_000_000);
            client.treatLoopbackAsRemote(3_000_000);
        }
        byte[] oldSecret = {1};
        byte[] newSecret = {2};
        ClusterSecrets secrets = new ClusterSecrets(oldSecret);
        NetworkSecurity member = new NetworkSecurity(
                new LinkKey(secrets, ClusterIdentity.createForTool(ClusterIdentity.NONE)), null, null, false);
        startEchoServer(ConnectionKind.INTERNAL, member);
        Recorder rotated = connectClient(address, ConnectionKind.INTERNAL, member);
        Connection connection = rotated.opened.join();
        Recorder outdated = connectClient(
                address, ConnectionKind.INTERNAL, new NetworkSecurity(new LinkKey(oldSecret), null, null, false));
        outdated.opened.join();

        secrets.replaceSecrets(List.of(newSecret));

        outdated.ended.join();
        byte[] frame = {7};
        client.execute(() -> connection.send(new UnsafeBuffer(frame), frame.length));
        assertThat(rotated.frames.take()).isEqualTo(frame);
        assertThat(rotated.ended).isNotDone();
        assertThat(outdated.frames).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldReportTheAcceptDelayFromBeforeTheTlsHandshake() throws Exception {
        NetworkSecurity security = createTlsNode("ca", LOOPBACK, VALID);
        CompletableFuture<Long> acceptDelayNanos = new CompletableFuture<>();
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onOpen(Connection connection) {
                acceptDelayNanos.complete(connection.getAcceptDelayNanos());
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
        };
        server.setSecurity(security);
        CompletableFuture<Boolean> listening = new CompletableFuture<>();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        server.execute(() -> {
            server.listen(address, ConnectionKind.CLIENT, () -> handler);
            listening.complete(true);
            release.join();
        });
        listening.join();
        CompletableFuture<Boolean> connected = new CompletableFuture<>();
        client.execute(() -> client.setOutgoingChannelInitializer(
                (target, channel) -> channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        connected.complete(true);
                        context.fireChannelActive();
                    }
                })));

        connectClient(address, ConnectionKind.CLIENT, security);
        connected.join();
        Thread.sleep(500);
        release.complete(true);

        // The kernel counts in ticks of up to 10 ms.
        assertThat(acceptDelayNanos.join()).isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(490));
    }

    /** Single records bypass the pipeline, until the socket accepts only a part of one. */
    @Test
    void shouldKeepOrderOfSingleTlsRecordsWhenSocketFills() throws Exception {
        NetworkSecurity security = createTlsNode("ca", LOOPBACK, VALID);
        startEchoServer(ConnectionKind.CLIENT, security);
        Recorder recorder = connectClient(address, ConnectionKind.CLIENT, security);
        Connection connection = recorder.opened.join();
        Random random = new Random(1);
        List<byte[]> frames = random.ints(2000, 1, 1000).mapToObj(byte[]::new).toList();
        frames.forEach(random::nextBytes);
        CompletableFuture<Long> queuedBytes = new CompletableFuture<>();
        server.execute(queuedBytes::join);

        client.execute(() -> {
            for (int index = 0; index < 20 * frames.size(); index++) {
                byte[] frame = frames.get(index % frames.size());
                connection.send(new UnsafeBuffer(frame), frame.length);
                connection.flush();
            }
            queuedBytes.complete(connection.getQueuedBytes());
        });

        assertThat(queuedBytes.join()).isPositive();
        for (int index = 0; index < 20 * frames.size(); index++) {
            assertThat(recorder.frames.take()).isEqualTo(frames.get(index % frames.size()));
        }
        for (byte[] frame : frames.subList(0, 100)) {
            client.execute(() -> connection.send(new UnsafeBuffer(frame), frame.length));
            assertThat(recorder.frames.take()).isEqualTo(frame);
        }
    }

    @Test
    void shouldProbeThePortOfABlockedNodeWithoutAHandshake() throws Exception {
        NetworkSecurity security = createTlsNode("ca", LOOPBACK, VALID);
        startEchoServer(ConnectionKind.INTERNAL, security);
        client.setSecurity(security);
        CompletableFuture<Boolean> accepted =
                new CompletableFuture<Boolean>().completeOnTimeout(false, 60, TimeUnit.SECONDS);
        server.execute(accepted::join);

        client.execute(() -> client.probePort(address, () -> accepted.complete(true)));

        assertThat(accepted.join()).isTrue();
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldRefuseNodeWithAnotherSecret() {
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);
        LinkKey otherKey = new LinkKey("the secret of another cluster".getBytes(UTF_8));

        assertRefused(
                ConnectionKind.INTERNAL, new NetworkSecurity(otherKey, null, null, false), "different cluster secret");
    }

    @ParameterizedTest
    @CsvSource({"journal-0", "journal-10", "partition-1"})
    void shouldRefuseAnotherMemberAtTheAddress(String expectedName) {
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);

        Recorder recorder = connectClient(
                new Address(address.host(), address.port(), expectedName), ConnectionKind.INTERNAL, PLAINTEXT_NODE);

        assertThat(CompletableFuture.anyOf(recorder.opened, recorder.failure).join())
                .asString()
                .endsWith("expectedMember=" + expectedName + ", actualMember=journal-1");
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldRefuseAMemberWithTheDataOfAnotherCluster() {
        ClusterIdentity connector = new ClusterIdentity("journal-0", CLUSTER_ID);
        startEchoServer(ConnectionKind.INTERNAL, createSecurity(new ClusterIdentity("journal-1", OTHER_CLUSTER_ID)));

        assertForeignServerRefused(connector);
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldRefuseAPeerThatNamesNoCluster() {
        startEchoServer(ConnectionKind.INTERNAL, createSecurity(new ClusterIdentity("journal-1", CLUSTER_ID)));

        Recorder recorder = connectClient(
                address,
                ConnectionKind.INTERNAL,
                createSecurity(new ClusterIdentity("journal-0", ClusterIdentity.NONE)));

        assertThat(CompletableFuture.anyOf(recorder.opened, recorder.failure).join())
                .asString()
                .contains("another cluster");
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldJoinItsClusterAfterAForeignMemberAnswersFirst() {
        ClusterIdentity connector = new ClusterIdentity("journal-0", CLUSTER_ID);
        startEchoServer(ConnectionKind.INTERNAL, createSecurity(new ClusterIdentity("journal-1", OTHER_CLUSTER_ID)));
        assertForeignServerRefused(connector);

        server.setSecurity(createSecurity(new ClusterIdentity("journal-1", CLUSTER_ID)));
        Recorder recorder = connectClient(address, ConnectionKind.INTERNAL, createSecurity(connector));

        assertThat(CompletableFuture.anyOf(recorder.opened, recorder.failure).join())
                .isInstanceOf(Connection.class);
    }

    @Test
    void shouldRefuseFramesWithoutAuthentication() {
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);
        Recorder recorder = connectClient(address, ConnectionKind.INTERNAL, NetworkSecurity.NONE);
        Connection connection = recorder.opened.join();

        client.execute(() -> connection.send(new UnsafeBuffer(new byte[100]), 100));

        recorder.ended.join();
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldCloseSilentConnectionAtTheHandshakeTimeout() throws IOException {
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);
        try (Socket socket = new Socket(address.host(), address.port())) {
            assertThat(socket.getInputStream().readAllBytes()).hasSize(HELLO_LENGTH);
        }
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldRefuseProofForAnotherAddress() throws IOException {
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);
        try (ServerSocket proxy = new ServerSocket(FreePorts.findRange(1), 1, InetAddress.getByName(address.host()))) {
            Recorder recorder = connectClient(
                    new Address(address.host(), proxy.getLocalPort()), ConnectionKind.INTERNAL, PLAINTEXT_NODE);
            try (Socket connector = proxy.accept();
                    Socket listener = new Socket(address.host(), address.port())) {
                for (int length : new int[] {HELLO_LENGTH, PROOF_LENGTH}) {
                    listener.getOutputStream().write(connector.getInputStream().readNBytes(length));
                    connector.getOutputStream().write(listener.getInputStream().readNBytes(length));
                }
                assertThat(recorder.failure.join()).contains("different address");
            }
        }
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldRefuseProofFromAnEarlierConnection() throws IOException {
        byte[] recorded;
        try (ServerSocket earlier = new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()))) {
            connectClient(address, ConnectionKind.INTERNAL, PLAINTEXT_NODE);
            try (Socket connector = earlier.accept()) {
                recorded = new byte[HELLO_LENGTH + PROOF_LENGTH];
                connector.getInputStream().readNBytes(recorded, 0, HELLO_LENGTH);
                connector.getOutputStream().write(recorded, 0, HELLO_LENGTH);
                connector.getInputStream().readNBytes(recorded, HELLO_LENGTH, PROOF_LENGTH);
                connector.shutdownOutput();
                assertThat(connector.getInputStream().readAllBytes()).isEmpty();
            }
        }
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream().write(recorded);
            InputStream input = socket.getInputStream();
            input.skipNBytes(HELLO_LENGTH);
            assertThat(input.readAllBytes()).isEqualTo(new byte[PROOF_LENGTH]);
        }
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldRefuseNodeOfAnotherProtocolVersion() throws IOException {
        byte[] oldHello = ("BEACON-1" + "n".repeat(32)).getBytes(UTF_8);
        try (ServerSocket oldNode = new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()))) {
            Recorder recorder = connectClient(address, ConnectionKind.INTERNAL, PLAINTEXT_NODE);
            try (Socket connector = oldNode.accept()) {
                connector.getOutputStream().write(oldHello);

                assertThat(recorder.failure.join()).contains("incompatible release", "peerProtocolVersion=1");
                assertThat(connector.getInputStream().readAllBytes())
                        .as("no proof")
                        .hasSize(HELLO_LENGTH);
            }
        }
    }

    @Test
    void shouldRefuseServerWithAnotherCa() throws IOException {
        startEchoServer(ConnectionKind.CLIENT, createTlsNode("ca", LOOPBACK, VALID));

        assertRefused(ConnectionKind.CLIENT, createTlsNode("other", LOOPBACK, VALID), "not signed by a trusted CA");
    }

    @Test
    void shouldRefuseExpiredCertificate() throws IOException {
        NetworkSecurity security = createTlsNode("ca", LOOPBACK, Duration.ofHours(-1));
        startEchoServer(ConnectionKind.CLIENT, security);

        assertRefused(ConnectionKind.CLIENT, security, "certificate has expired");
    }

    @Test
    void shouldRefuseCertificateForAnotherHost() throws IOException {
        NetworkSecurity security = createTlsNode("ca", List.of("gateway.example"), VALID);
        startEchoServer(ConnectionKind.CLIENT, security);

        assertRefused(ConnectionKind.CLIENT, security, "not valid for this host");
        assertThat(connectClient(address, ConnectionKind.CLIENT, security.withServerName("gateway.example"))
                        .opened
                        .join())
                .isNotNull();
    }

    @Test
    void shouldTellPlaintextClientThatTlsIsRequired() throws IOException {
        startEchoServer(ConnectionKind.CLIENT, createTlsNode("ca", LOOPBACK, VALID));
        Recorder recorder = connectClient(address, ConnectionKind.CLIENT, NetworkSecurity.NONE);
        Connection connection = recorder.opened.join();

        client.execute(() -> connection.send(new UnsafeBuffer(new byte[22]), 22));

        assertThat(recorder.failure.join()).isEqualTo("the server requires TLS");
        assertThat(serverHandlerCount).hasValue(0);
    }

    @Test
    void shouldNameTheCauseIfOnlyTheListenerEncryptsLinks() throws IOException {
        startEchoServer(ConnectionKind.INTERNAL, createTlsNode("ca", LOOPBACK, VALID));

        assertRefused(ConnectionKind.INTERNAL, PLAINTEXT_NODE, "tls.between_nodes");
    }

    @Test
    void shouldNameTheCauseIfOnlyTheConnectorEncryptsLinks() throws IOException {
        startEchoServer(ConnectionKind.INTERNAL, PLAINTEXT_NODE);

        assertRefused(ConnectionKind.INTERNAL, createTlsNode("ca", LOOPBACK, VALID), "does not use TLS");
    }

    private static NetworkSecurity createSecurity(ClusterIdentity identity) {
        return new NetworkSecurity(
                new LinkKey(new ClusterSecrets("one secret".getBytes(UTF_8)), identity), null, null, false);
    }

    private void assertForeignServerRefused(ClusterIdentity connector) {
        String expectedCause = "journal-1: its data belongs to another cluster than that of journal-0: clusterId="
                + OTHER_CLUSTER_ID + ", expectedClusterId=" + CLUSTER_ID + "; see docs/cluster-identity.md";
        Recorder recorder = connectClient(address, ConnectionKind.INTERNAL, createSecurity(connector));
        assertThat(CompletableFuture.anyOf(recorder.opened, recorder.failure).join())
                .isEqualTo(expectedCause);
        assertThat(connector.listRefusals()).containsExactly(expectedCause);
    }

    private void assertRefused(ConnectionKind kind, NetworkSecurity security, String expectedCause) {
        Recorder recorder = connectClient(address, kind, security);
        recorder.ended.join();
        assertThat(recorder.failure.getNow("no failure")).contains(expectedCause);
        assertThat(recorder.opened).isNotDone();
        assertThat(serverHandlerCount).hasValue(0);
    }

    private NetworkSecurity createTlsNode(String name, List<String> hosts, Duration validity) throws IOException {
        Path caFile = directory.resolve(name).resolve("ca.pem");
        Path certificateFile = caFile.resolveSibling("certificate.pem");
        Path keyFile = caFile.resolveSibling("key.pem");
        CertificateAuthority.openAuthority(caFile).issueCertificate(hosts, validity, certificateFile, keyFile);
        return new NetworkSecurity(
                LINK_KEY, ServerTls.readFiles(certificateFile, keyFile), ClientTls.trustAuthorities(caFile), true);
    }

    private void startEchoServer(ConnectionKind kind, NetworkSecurity security) {
        ConnectionHandler echo = (source, buffer, offset, length) -> source.send(buffer, 0, buffer, offset, length);
        server.setSecurity(security);
        server.call(() -> {
                    server.listen(address, kind, () -> {
                        serverHandlerCount.incrementAndGet();
                        return echo;
                    });
                    return true;
                })
                .join();
    }

    private Recorder connectClient(Address target, ConnectionKind kind, NetworkSecurity security) {
        Recorder recorder = new Recorder();
        client.setSecurity(security);
        client.execute(() -> client.connect(target, kind, recorder));
        return recorder;
    }

    private static final class Recorder implements ConnectionHandler {
        final CompletableFuture<Connection> opened = new CompletableFuture<>();
        final CompletableFuture<String> failure = new CompletableFuture<>();
        final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

        @Override
        public void onOpen(Connection connection) {
            opened.complete(connection);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            byte[] frame = new byte[length];
            buffer.getBytes(offset, frame);
            frames.add(frame);
        }

        @Override
        public void onHandshakeFailed(String cause, boolean permanent) {
            failure.complete(cause);
        }

        @Override
        public void onClose(Connection connection) {
            ended.complete(null);
        }

        @Override
        public void onConnectFailed() {
            ended.complete(null);
        }
    }
}
