package io.beacon.websocketprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.Address;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** The HTTP upgrade of one {@link WebSocketStream}, as a server or as a client. It writes to the stream's channel. */
@SuppressWarnings("FutureReturnValueIgnored") // A write to a channel without a socket completes at once.
public final class Handshake {

    private static final String VERSION = WebSocketVersion.V13.toHttpHeaderValue();
    private static final int MAX_REQUEST_LINE_BYTES = 4096;
    private static final int MAX_HEADER_BYTES = 8192;
    private static final int MAX_BODY_BYTES = 1024;

    /** Passes on a message with an oversized body as an invalid one. Netty's own response would not reach the socket. */
    private static final class BodyAggregator extends HttpObjectAggregator {
        BodyAggregator() {
            super(MAX_BODY_BYTES);
        }

        @Override
        protected @Nullable Object newContinueResponse(HttpMessage start, int maxBodyBytes, ChannelPipeline pipeline) {
            return null;
        }

        @Override
        protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
            FullHttpMessage invalid = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
            invalid.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
            context.fireChannelRead(invalid);
        }
    }

    private final int maxMessageBytes;
    private final @Nullable WebSocketClientHandshaker client;

    private Handshake(int maxMessageBytes, @Nullable WebSocketClientHandshaker client) {
        this.maxMessageBytes = maxMessageBytes;
        this.client = client;
    }

    public static Handshake createForServer(int maxMessageBytes) {
        return new Handshake(maxMessageBytes, null);
    }

    public static Handshake createForClient(Address server, int maxMessageBytes) {
        String host = server.host().contains(":") ? "[" + server.host() + "]" : server.host();
        URI uri = URI.create("ws://" + host + ":" + server.port() + "/");
        return new Handshake(
                maxMessageBytes,
                new WebSocketClientHandshaker13(
                        uri, WebSocketVersion.V13, null, false, EmptyHttpHeaders.INSTANCE, maxMessageBytes) {
                    @Override
                    protected WebSocketFrameDecoder newWebsocketDecoder() {
                        return new FrameDecoder(WebSocketDecoderConfig.newBuilder()
                                .expectMaskedFrames(false)
                                .maxFramePayloadLength(maxMessageBytes)
                                .build());
                    }
                });
    }

    public boolean isClient() {
        return client != null;
    }

    public int getMaxMessageBytes() {
        return maxMessageBytes;
    }

    public void startHandshake(Channel channel) {
        channel.pipeline()
                .addLast(
                        client == null
                                ? new HttpServerCodec(MAX_REQUEST_LINE_BYTES, MAX_HEADER_BYTES, MAX_BODY_BYTES)
                                : new HttpClientCodec())
                .addLast(new BodyAggregator());
        if (client != null) {
            client.handshake(channel);
        }
    }

    /** Returns whether the peer's message is a valid upgrade; the channel then decodes WebSocket frames. */
    public boolean finishHandshake(Channel channel, FullHttpMessage message) {
        Throwable failure = message.decoderResult().cause();
        if (failure instanceof TooLongHttpLineException) {
            return rejectUpgrade(
                    channel,
                    HttpResponseStatus.REQUEST_URI_TOO_LONG,
                    "The request line exceeds max_request_line_bytes=" + MAX_REQUEST_LINE_BYTES);
        } else if (failure instanceof TooLongHttpHeaderException) {
            return rejectUpgrade(
                    channel,
                    HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "The headers, cookies included, exceed max_header_bytes=" + MAX_HEADER_BYTES);
        } else if (failure instanceof TooLongHttpContentException) {
            return rejectUpgrade(
                    channel,
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "The body exceeds max_body_bytes=" + MAX_BODY_BYTES);
        }
        return (failure == null && tryUpgrade(channel, message))
                || rejectUpgrade(
                        channel,
                        HttpResponseStatus.UPGRADE_REQUIRED,
                        "This port serves only WebSocket version " + VERSION);
    }

    private boolean tryUpgrade(Channel channel, FullHttpMessage message) {
        try {
            if (client != null) {
                client.finishHandshake(channel, (FullHttpResponse) message);
                return true;
            }
            if (VERSION.equals(message.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
                WebSocketDecoderConfig config = WebSocketDecoderConfig.newBuilder()
                        .maxFramePayloadLength(maxMessageBytes)
                        .closeOnProtocolViolation(false)
                        .build();
                return new WebSocketServerHandshaker13("", null, config) {
                    @Override
                    protected WebSocketFrameDecoder newWebsocketDecoder() {
                        return new FrameDecoder(config);
                    }
                }.handshake(channel, (FullHttpRequest) message).isSuccess();
            }
        } catch (WebSocketHandshakeException e) {
            return false;
        }
        return false;
    }

    private boolean rejectUpgrade(Channel channel, HttpResponseStatus status, String reason) {
        if (client == null) {
            FullHttpResponse response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(reason + ".\n", UTF_8));
            response.headers()
                    .set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
                    .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, VERSION)
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
            channel.writeAndFlush(response);
        }
        return false;
    }
}
