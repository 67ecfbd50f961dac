package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Json;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.ErrorResponse;
import io.beacon.runtime.Address;
import io.beacon.runtime.ServerTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the admin API over HTTP or HTTPS on its own thread, which also authenticates requests and formats responses. It does not support
 * pipelining: a connection with a second request in progress is closed.
 */
final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final int MAX_BODY_BYTES = 16 << 10;
    private static final int IDLE_TIMEOUT_SECONDS = 300;

    private final EventLoopGroup group =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("admin-http", true), NioIoHandler.newFactory());
    private final AdminService admin;
    private final Executor environmentThread;
    private final byte[] expectedAuthorization;

    AdminServer(
            Address address, @Nullable ServerTls tls, String token, AdminService admin, Executor environmentThread) {
        this.admin = admin;
        this.environmentThread = environmentThread;
        expectedAuthorization = ("Bearer " + token).getBytes(UTF_8);
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                                        new HttpServerCodec(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpObjectAggregator(MAX_BODY_BYTES),
                                        new RequestHandler());
                        if (tls != null) {
                            tls.addHandlers(channel.pipeline());
                        }
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IllegalStateException(
                    "cannot serve the admin API: address=" + address + ", cause=" + bound.cause(), bound.cause());
        }
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private CompletableFuture<?> handleRequest(FullHttpRequest request) {
        if (!request.decoderResult().isSuccess()) {
            return CompletableFuture.failedFuture(new AdminException(Kind.INVALID_REQUEST, "malformed HTTP request"));
        }
        String method = request.method().name();
        String path = new QueryStringDecoder(request.uri()).rawPath();
        if (method.equals("GET") && path.equals("/health")) {
            return CompletableFuture.supplyAsync(() -> new Acknowledgement("running"), environmentThread);
        }
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization)) {
            return CompletableFuture.failedFuture(
                    new AdminException(Kind.UNAUTHORIZED, "the bearer token is missing or belongs to another cluster"));
        }
        String body = request.content().toString(UTF_8);
        return CompletableFuture.completedFuture(admin)
                .thenComposeAsync(service -> AdminRoutes.routeRequest(service, method, path, body), environmentThread);
    }

    private static FullHttpResponse createResponse(@Nullable Object result, @Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (result != null) {
            return createJsonResponse(200, result);
        }
        if (cause instanceof AdminException refusal) {
            return createJsonResponse(
                    refusal.getKind().getHttpStatus(), new ErrorResponse(refusal.getKind(), refusal.getMessage()));
        }
        LOG.error("admin request failed", cause);
        return createJsonResponse(500, new ErrorResponse(Kind.TIMEOUT, "internal error, result unknown: " + cause));
    }

    private static FullHttpResponse createJsonResponse(int status, Object body) {
        byte[] bytes = (Json.formatJson(body) + "\n").getBytes(UTF_8);
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(bytes));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
        return response;
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        private boolean requestInProgress;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (requestInProgress) {
                var unused = context.close();
                return;
            }
            requestInProgress = true;
            boolean malformed = !request.decoderResult().isSuccess();
            var unused = handleRequest(request)
                    .whenCompleteAsync(
                            (result, failure) -> sendResponse(context, createResponse(result, failure), malformed),
                            context.executor());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("closing an admin connection: cause={}", cause.toString());
            var unused = context.close();
        }

        private void sendResponse(ChannelHandlerContext context, FullHttpResponse response, boolean close) {
            if (close) {
                response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            }
            var unused = context.writeAndFlush(response).addListener(written -> requestInProgress = false);
        }
    }
}
