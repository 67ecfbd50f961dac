package io.beacon.monitoring;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.beacon.runtime.Address;
import io.beacon.runtime.security.ServerTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves a {@link NodeMonitor} on a node that has no other HTTP server. It uses the JDK's server, which shares no code
 * with the order path: other channel and buffer types in Netty's compiled methods could deoptimize them under load.
 */
public final class MonitoringServer implements AutoCloseable {
    /** Also the limit on threads, because the JDK's server blocks one for each incomplete request. */
    private static final int MAX_CONNECTION_COUNT = 64;

    static {
        // The JDK's server reads its limits only from system properties. The times are in seconds.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        System.setProperty("sun.net.httpserver.maxRspTime", "10");
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTION_COUNT));
    }

    private final HttpServer server;
    private final ExecutorService executor =
            new ThreadPoolExecutor(1, MAX_CONNECTION_COUNT, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), task -> {
                Thread thread = new Thread(task, "monitoring-http");
                thread.setDaemon(true);
                return thread;
            });

    public MonitoringServer(Address address, @Nullable ServerTls tls, NodeMonitor monitor, ReadAccess access)
            throws IOException {
        server = tls == null ? HttpServer.create() : createHttpsServer(tls);
        try {
            server.bind(new InetSocketAddress(address.host(), address.port()), 0);
        } catch (IOException e) {
            close();
            throw new IOException("cannot serve metrics: address=" + address + ", cause=" + e, e);
        }
        server.createContext("/", exchange -> handleExchange(exchange, monitor, access));
        server.setExecutor(executor);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private static HttpServer createHttpsServer(ServerTls tls) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls.getJdkContext()) {
            @Override
            public void configure(HttpsParameters parameters) {
                parameters.setSSLParameters(tls.getJdkParameters());
            }
        });
        return server;
    }

    private static void handleExchange(HttpExchange exchange, NodeMonitor monitor, ReadAccess access)
            throws IOException {
        try (exchange) {
            if (!exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Allow", "GET");
                exchange.sendResponseHeaders(405, -1);
                return;
            }
            Headers headers = exchange.getRequestHeaders();
            HttpResult result = monitor.handleRequest(
                    exchange.getRequestURI().getRawPath(),
                    () -> access.isAllowed(headers.getFirst("Host"), headers.getFirst("Authorization")));
            if (result == null) {
                result = HttpResult.createText(404, "this port serves /health, /ready and /metrics");
            }
            exchange.getResponseHeaders().set("Content-Type", result.contentType());
            exchange.sendResponseHeaders(result.status(), result.body().length);
            exchange.getResponseBody().write(result.body());
        }
    }
}
