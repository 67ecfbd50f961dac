package io.beacon.runtime;

import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ListenerOwners;
import io.beacon.runtime.security.ServerTls;
import io.beacon.runtime.security.TlsContexts;
import io.beacon.runtime.security.TlsProtocol;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The CAs that a client trusts. It always verifies the server's certificate chain and host name. Thread safe. */
public final class ClientTls {
    private static final int MAX_HANDSHAKE_BYTES = 128 << 10;
    private static final int MAX_HANDSHAKE_STEP_COUNT = 100;

    /** Null for the JDK's trust store, which is loaded at its first use. */
    private final @Nullable TlsContexts privateContexts;

    private final @Nullable String serverName;

    /** Null unless loopback addresses get plaintext. */
    private final @Nullable ListenerOwners plaintextOwners;

    private ClientTls(
            @Nullable TlsContexts privateContexts,
            @Nullable String serverName,
            @Nullable ListenerOwners plaintextOwners) {
        this.privateContexts = privateContexts;
        this.serverName = serverName;
        this.plaintextOwners = plaintextOwners;
    }

    /** Uses plaintext to a loopback address, and TLS with the JDK's trust store to any other. */
    public static ClientTls createDefault() {
        return createDefault(ListenerOwners.DEFAULT);
    }

    /** As {@link #createDefault()}. A loopback port must belong to one of plaintextOwners. */
    public static ClientTls createDefault(ListenerOwners plaintextOwners) {
        return new ClientTls(null, null, plaintextOwners);
    }

    /** Trusts the CAs of the JDK's trust store. */
    public static ClientTls trustSystemAuthorities() {
        return new ClientTls(null, null, null);
    }

    /** Trusts only the CAs in a PEM file. Throws IllegalArgumentException if it is missing or malformed. */
    public static ClientTls trustAuthorities(Path caFile) {
        SslContextBuilder builder = createBuilder().trustManager(TlsProtocol.readCertificates(caFile));
        return new ClientTls(TlsContexts.buildContexts(builder), null, null);
    }

    /** Returns a client for the nodes' HTTP ports, which uses no proxy. tls is null for a cluster without TLS. */
    public static HttpClient createHttpClient(@Nullable ClientTls tls, Duration connectTimeout) {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(connectTimeout);
        return (tls == null ? builder : builder.sslContext(tls.getJdkContext())).build();
    }

    /** Returns a copy that expects a certificate for hostName, whichever address it connects to. */
    public ClientTls withServerName(String hostName) {
        return new ClientTls(privateContexts, hostName, plaintextOwners);
    }

    /** For other libraries, in which the caller must enable host name verification. */
    public SSLContext getJdkContext() {
        return getContexts().jdkContext().context();
    }

    /** Puts TLS at the start of a channel's pipeline, before the channel connects to server. */
    public void addHandler(ChannelPipeline pipeline, Address server) {
        Address expected = serverName == null ? server : new Address(serverName, server.port());
        pipeline.addFirst(TlsProtocol.createHandler(
                getContexts().channelContext(), pipeline.channel().alloc(), expected));
    }

    /** Runs a handshake in memory. It fails if this client would reject server at address, or its key is wrong. */
    public void verifyServer(ServerTls server, Address address) throws SSLException {
        runHandshake(getContexts().jdkContext(), server.createJdkEngine(), address);
    }

    /** Like {@link #verifyServer}, with the implementation of the links between nodes, which supports fewer key types. */
    public void verifyLinkServer(ServerTls server, Address address) throws SSLException {
        runHandshake(getContexts().channelContext(), server.createChannelEngine(), address);
    }

    /** Runs a handshake in memory that accepts any certificate, and so fails only if the server cannot sign for its own. */
    public static void verifyServerKey(ServerTls server) throws SSLException {
        SslContext client = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
        runHandshake(client, server.createJdkEngine(), new Address("localhost", 1));
    }

    private static void runHandshake(SslContext client, SSLEngine serverEngine, Address address) throws SSLException {
        SSLEngine clientEngine = client.newEngine(ByteBufAllocator.DEFAULT, address.host(), address.port());
        ByteBuffer toServer = ByteBuffer.allocate(MAX_HANDSHAKE_BYTES);
        ByteBuffer toClient = ByteBuffer.allocate(MAX_HANDSHAKE_BYTES);
        clientEngine.beginHandshake();
        serverEngine.beginHandshake();
        for (int step = 0; clientEngine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING; step++) {
            if (step == MAX_HANDSHAKE_STEP_COUNT) {
                throw new SSLException("the handshake did not finish: stepCount=" + step);
            }
            advanceHandshake(clientEngine, toClient, toServer);
            advanceHandshake(serverEngine, toServer, toClient);
        }
    }

    public boolean appliesTo(Address server) {
        return plaintextOwners == null || !FreePorts.isLoopback(server);
    }

    /** Returns why a connection to server, to which TLS does not apply, must not be used, or null. */
    public @Nullable String findPlaintextRefusal(InetSocketAddress server) {
        return plaintextOwners == null ? null : plaintextOwners.findRefusal(server);
    }

    private static void advanceHandshake(SSLEngine engine, ByteBuffer input, ByteBuffer output) throws SSLException {
        switch (engine.getHandshakeStatus()) {
            case NEED_TASK -> engine.getDelegatedTask().run();
            case NEED_WRAP -> engine.wrap(ByteBuffer.allocate(0), output);
            default -> {
                engine.unwrap(
                        input.flip(), ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()));
                input.compact();
            }
        }
    }

    private TlsContexts getContexts() {
        return privateContexts != null ? privateContexts : SystemTrust.CONTEXTS;
    }

    private static SslContextBuilder createBuilder() {
        return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    }

    private static final class SystemTrust {
        static final TlsContexts CONTEXTS = TlsContexts.buildContexts(createBuilder());
    }
}
