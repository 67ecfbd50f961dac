package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.beacon.runtime.ClientTls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** A server's certificate chain and private key. Thread safe. */
public final class ServerTls {
    /** The body of the response to an HTTP request without TLS. */
    public static final String HTTP_REFUSAL_BODY = "This port requires TLS.\n";

    private static final byte[] HTTP_REFUSAL = ("HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: "
                    + HTTP_REFUSAL_BODY.length() + "\r\n\r\n" + HTTP_REFUSAL_BODY)
            .getBytes(US_ASCII);

    private final TlsContexts contexts;
    private final Instant expiry;

    private ServerTls(TlsContexts contexts, Instant expiry) {
        this.contexts = contexts;
        this.expiry = expiry;
    }

    /** Reads PEM files. Throws IllegalArgumentException if one is missing or malformed, or if they do not match. */
    public static ServerTls readFiles(Path certificateFile, Path keyFile) {
        Instant expiry = TlsProtocol.readCertificates(certificateFile).stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Instant::compareTo)
                .orElseThrow();
        if (!Files.isReadable(keyFile)) {
            throw new IllegalArgumentException("the private key file is missing or not readable: path=" + keyFile);
        }
        ServerTls server = new ServerTls(
                TlsContexts.buildContexts(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())),
                expiry);
        try {
            ClientTls.verifyServerKey(server);
        } catch (SSLException e) {
            throw new IllegalArgumentException(
                    keyFile + " is not the certificate's key, or has an unsupported type: certificateFile="
                            + certificateFile + ", cause=" + e.getMessage(),
                    e);
        }
        return server;
    }

    /** Returns the earliest expiry in the chain. */
    public Instant getExpiry() {
        return expiry;
    }

    /** Puts TLS at the start of an accepted channel's pipeline, before the channel reads. */
    public void addHandlers(ChannelPipeline pipeline) {
        SslHandler tlsHandler = TlsProtocol.createHandler(
                contexts.channelContext(), pipeline.channel().alloc(), null);
        pipeline.addFirst(new PlaintextDetector(), new HandshakeInputLimit(tlsHandler), tlsHandler);
    }

    /** Returns the context for a server of the JDK, which must also apply {@link #getJdkParameters}. */
    public SSLContext getJdkContext() {
        return contexts.jdkContext().context();
    }

    /** Returns the protocols and cipher suites of every other port. */
    public SSLParameters getJdkParameters() {
        return createJdkEngine().getSSLParameters();
    }

    public static void removeHandshakeLimit(ChannelPipeline pipeline) {
        if (pipeline.get(HandshakeInputLimit.class) != null) {
            pipeline.remove(HandshakeInputLimit.class);
        }
    }

    public SSLEngine createChannelEngine() {
        return contexts.channelContext().newEngine(UnpooledByteBufAllocator.DEFAULT);
    }

    public SSLEngine createJdkEngine() {
        return contexts.jdkContext().newEngine(UnpooledByteBufAllocator.DEFAULT);
    }

    /** The TLS handler buffers all input while a handshake waits for its thread. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing a channel.
    private static final class HandshakeInputLimit extends ChannelInboundHandlerAdapter {
        private static final int MAX_BYTES = 64 << 10;

        private final SslHandler tlsHandler;
        private long receivedBytes;

        HandshakeInputLimit(SslHandler tlsHandler) {
            this.tlsHandler = tlsHandler;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            receivedBytes += ((ByteBuf) message).readableBytes();
            context.fireChannelRead(message);
            if (receivedBytes > MAX_BYTES && !tlsHandler.handshakeFuture().isSuccess()) {
                context.close();
            }
        }
    }

    /** Tells a plaintext client why its connection closes; the TLS handler would close it without an answer. */
    @SuppressWarnings("FutureReturnValueIgnored") // The connection ends whether or not the answer is written.
    private static final class PlaintextDetector extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf input = (ByteBuf) message;
            int start = input.readerIndex();
            if (input.getByte(start) == TlsProtocol.HANDSHAKE_RECORD_TYPE
                    && (input.readableBytes() == 1 || input.getByte(start + 1) == 3)) {
                context.fireChannelRead(input);
                context.pipeline().remove(this);
                return;
            }
            boolean http = input.toString(start, Math.min(input.readableBytes(), 9), US_ASCII)
                    .matches("(?s)[A-Z]{3,7} /.*");
            input.release();
            context.writeAndFlush(Unpooled.wrappedBuffer(http ? HTTP_REFUSAL : TlsProtocol.createPlaintextAlert()));
            context.close();
            context.fireExceptionCaught(new SSLException("the peer sent plaintext to a TLS port"));
        }
    }
}
