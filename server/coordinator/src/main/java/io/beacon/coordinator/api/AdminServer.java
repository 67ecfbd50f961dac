package io.beacon.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.ErrorResponse;
import io.beacon.coordinator.admin.AdminTokens;
import io.beacon.coordinator.admin.RequestSignatures;
import io.beacon.monitoring.HttpResult;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.monitoring.ReadAccess;
import io.beacon.runtime.Address;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.ServerTls;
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
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the admin API, the console and the monitoring endpoints over HTTP or HTTPS on its own thread, which also authenticates requests and formats responses. It does not support
 * pipelining: a connection with a second request in progress is closed.
 */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final int MAX_BODY_BYTES = 16 << 10;
    private static final int IDLE_TIMEOUT_SECONDS = 300;

    /** Above the length of any response that holds a key. */
    private static final int MIN_COMPRESSED_BYTES = 16 << 10;

    private final EventLoopGroup group =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("admin-http", true), NioIoHandler.newFactory());
    private final AdminConnectionLimit connectionLimit = new AdminConnectionLimit();
    private final AdminService admin;
    private final Executor environmentThread;
    private final ClusterSecrets secrets;
    private final String clusterId;
    private final Address address;
    private final String nonce = UUID.randomUUID().toString();
    private final NodeMonitor monitor;
    private final ReadAccess readAccess;
    /** The console of each coordinator may call every other one, to follow the leader. */
    private final List<String> consoleOrigins;

    private final String contentSecurityPolicy;

    public AdminServer(
            Address address,
            List<Member> coordinators,
            @Nullable ServerTls tls,
            ClusterSecrets secrets,
            String clusterId,
            AdminService admin,
            NodeMonitor monitor,
            Executor environmentThread) {
        this.monitor = monitor;
        this.address = address;
        readAccess = new ReadAccess(address, secrets, clusterId);
        consoleOrigins = coordinators.stream()
                .map(member -> member.formatHttpOrigin(tls != null))
                .toList();
        contentSecurityPolicy = "default-src 'self'; connect-src 'self' " + String.join(" ", consoleOrigins)
                + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
        this.admin = admin;
        this.environmentThread = environmentThread;
        this.secrets = secrets;
        this.clusterId = clusterId;
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        connectionLimit,
                                        new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                                        new HttpServerCodec(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpContentCompressor(
                                                MIN_COMPRESSED_BYTES, StandardCompressionOptions.gzip()),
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
        if (method.equals("OPTIONS")) {
            return CompletableFuture.completedFuture(new HttpResult(200, "text/plain", new byte[0]));
        }
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        boolean authorized = authorization != null && isAuthorized(request, authorization);
        if (method.equals("GET")) {
            boolean readAllowed =
                    authorized || readAccess.isAllowed(request.headers().get(HttpHeaderNames.HOST), authorization);
            HttpResult result = monitor.handleRequest(path, () -> readAllowed);
            result = result == null ? ConsoleFiles.findFile(path) : result;
            if (result != null) {
                return CompletableFuture.completedFuture(result);
            }
            authorized |= readAllowed && AdminRoutes.isMonitoringPath(path);
        }
        if (!authorized) {
            return CompletableFuture.failedFuture(new AdminException(
                    Kind.UNAUTHORIZED, "the bearer token is missing, is mistyped, or belongs to another cluster"));
        }
        String body = request.content().toString(UTF_8);
        return CompletableFuture.completedFuture(admin)
                .whenComplete((service, failure) -> UnusedParameters.checkRequest(method, request.uri(), body))
                .thenComposeAsync(service -> routeRequest(method, path, body), environmentThread);
    }

    private boolean isAuthorized(FullHttpRequest request, String authorization) {
        if (!authorization.startsWith(RequestSignatures.SCHEME)) {
            return secrets.acceptsBearerToken(authorization, AdminTokens.LABEL, clusterId);
        }
        String body = request.content().toString(UTF_8);
        return secrets.listAccepted().stream()
                .map(secret -> RequestSignatures.signRequest(
                        AdminTokens.createToken(secret),
                        nonce,
                        address,
                        request.method().name(),
                        request.uri(),
                        body))
                .anyMatch(expected -> MessageDigest.isEqual(expected.getBytes(UTF_8), authorization.getBytes(UTF_8)));
    }

    private CompletableFuture<?> routeRequest(String method, String path, String body) {
        Supplier<CompletableFuture<?>> route = () -> AdminRoutes.routeRequest(admin, method, path, body);
        return method.equals("GET") ? route.get() : admin.runChange(route);
    }

    private static FullHttpResponse createResponse(@Nullable Object result, @Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (result instanceof HttpResult content) {
            return convertResult(content);
        }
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
        return convertResult(
                new HttpResult(status, "application/json", (Json.formatJson(body) + "\n").getBytes(UTF_8)));
    }

    private void addBrowserHeaders(HttpHeaders headers, @Nullable String origin) {
        headers.set(HttpHeaderNames.CONTENT_SECURITY_POLICY, contentSecurityPolicy)
                .set("x-content-type-options", "nosniff");
        if (origin != null && consoleOrigins.stream().anyMatch(origin::equalsIgnoreCase)) {
            headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, HttpHeaderNames.AUTHORIZATION)
                    .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 600);
        }
    }

    private static FullHttpResponse convertResult(HttpResult result) {
        byte[] bytes = result.body();
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(result.status()), Unpooled.wrappedBuffer(bytes));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, result.contentType())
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
            String origin = request.headers().get(HttpHeaderNames.ORIGIN);
            var unused = handleRequest(request)
                    .whenCompleteAsync(
                            (result, failure) ->
                                    sendResponse(context, createResponse(result, failure), origin, malformed),
                            context.executor());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("closing an admin connection: cause={}", cause.toString());
            var unused = context.close();
        }

        private void sendResponse(
                ChannelHandlerContext context, FullHttpResponse response, @Nullable String origin, boolean close) {
            addBrowserHeaders(response.headers(), origin);
            response.headers().set(AdminClient.CLUSTER_ID_HEADER, clusterId).set(RequestSignatures.NONCE_HEADER, nonce);
            if (close) {
                response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            }
            var unused = context.writeAndFlush(response).addListener(written -> requestInProgress = false);
        }
    }
}
