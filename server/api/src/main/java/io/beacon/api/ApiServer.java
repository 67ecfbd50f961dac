package io.beacon.api;

import io.beacon.monitoring.NodeMonitor;
import io.beacon.runtime.Address;
import io.beacon.runtime.security.ServerTls;
import io.beacon.sink.Database;
import io.beacon.sink.FeedAccessMonitor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.websocket.server.WebSocketUpgradeHandler;
import org.jspecify.annotations.Nullable;

/** Serves the REST API and the account stream (docs/rest-api.md). It is a client of the feeds and of the sink's database. */
public final class ApiServer {
    public record Settings(Address address, @Nullable ServerTls tls, boolean behindProxy, int maxRequestsPerSecond) {}

    /** The driver's properties that the API's database needs. A lost host must leave time for the URL's next one within the pool's timeout. */
    public static final Map<String, String> DATABASE_PROPERTIES = Map.of(
            "ApplicationName", "beacon api",
            "connectTimeout", "1",
            "socketTimeout", String.valueOf(ApiException.TIMEOUT_SECONDS + 1));

    private static final int MAX_CONNECTION_COUNT = 4096;
    /** Admits a login with the cursors of 4,000 pairs that have the longest symbols. */
    private static final int MAX_MESSAGE_BYTES = 512 << 10;

    private ApiServer() {}

    /** Passes the server's origin to startListener, and then blocks. */
    public static void serveRequests(
            Database database,
            FeedAccessMonitor monitor,
            Settings settings,
            NodeMonitor nodeMonitor,
            Consumer<String> startListener)
            throws Exception {
        Server server = new Server();
        ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
        ApiMetrics metrics = new ApiMetrics();
        nodeMonitor.addProbe(metrics);
        server.setRequestLog(metrics);
        try (FeedConnections feeds = new FeedConnections(monitor)) {
            PairDirectory pairs = new PairDirectory(() -> feeds.getClient().listPairs(), System::nanoTime);
            AccessControl access = new AccessControl(feeds::getClient, settings);
            var unused = timer.scheduleAtFixedRate(access::resetRequestCounts, 1, 1, TimeUnit.SECONDS);
            try (HistoryDatabase history = new HistoryDatabase(database, feeds::getVerifier);
                    StreamServices services = new StreamServices(feeds, access, pairs, history)) {
                WebSocketUpgradeHandler handler = createStreamHandler(server, services);
                handler.setHandler(new RequestLimiter(new RestHandler(
                        access,
                        new MarketEndpoints(pairs, feeds::getStates),
                        new TradeEndpoints(pairs, history),
                        new AccountEndpoints(pairs, history))));
                server.setHandler(handler);
                server.addConnector(createConnector(server, settings));
                server.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, server));
                server.start();
                nodeMonitor.addEnvironment("account-streams", services.environment);
                var unusedCheck = timer.scheduleWithFixedDelay(
                        () -> metrics.checkDependencies(history, pairs), 0, 1, TimeUnit.SECONDS);
                startListener.accept((settings.tls() == null ? "http://" : "https://") + settings.address());
                server.join();
            }
        } finally {
            timer.shutdownNow();
            server.stop();
        }
    }

    private static WebSocketUpgradeHandler createStreamHandler(Server server, StreamServices services) {
        return WebSocketUpgradeHandler.from(server, container -> {
            container.setMaxTextMessageSize(MAX_MESSAGE_BYTES);
            container.setIdleTimeout(Duration.ofSeconds(30));
            container.addMapping("/v1/stream", (request, response, callback) -> {
                try {
                    services.access.admitRequest(request);
                } catch (ApiException e) {
                    RestHandler.sendError(response, e, callback);
                    return null;
                }
                response.setExtensions(List.of());
                return new AccountStream(services);
            });
        });
    }

    private static ServerConnector createConnector(Server server, Settings settings) {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        SslContextFactory.Server tlsFactory = null;
        ServerTls tls = settings.tls();
        if (tls != null) {
            tlsFactory = new SslContextFactory.Server();
            tlsFactory.setSslContext(tls.getJdkContext());
            tlsFactory.setIncludeProtocols(tls.getJdkParameters().getProtocols());
            tlsFactory.setIncludeCipherSuites(tls.getJdkParameters().getCipherSuites());
            http.addCustomizer(new SecureRequestCustomizer(false));
        }
        ServerConnector connector = new ServerConnector(server, tlsFactory, new HttpConnectionFactory(http));
        connector.setHost(settings.address().host());
        connector.setPort(settings.address().port());
        return connector;
    }
}
