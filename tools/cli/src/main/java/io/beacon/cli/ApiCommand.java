package io.beacon.cli;

import io.beacon.api.ApiServer;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ServerTls;
import io.beacon.sink.Database;
import io.beacon.sink.FeedAccessMonitor;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "api",
        description = "Serve the read-only REST API and the account stream, until the process is stopped.")
final class ApiCommand implements Callable<Integer> {
    @Mixin
    FeedOptions feeds = new FeedOptions();

    @Mixin
    DatabaseOption database = new DatabaseOption();

    @Mixin
    MonitoringOption monitoring = new MonitoringOption();

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Default: 127.0.0.1:8080.")
    Address address = new Address("127.0.0.1", 8080);

    @Option(names = "--certificate-file", paramLabel = "FILE", description = "The PEM certificate chain for HTTPS.")
    @Nullable
    Path certificateFile;

    @Option(names = "--key-file", paramLabel = "FILE", description = "The certificate's PEM private key.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--behind-proxy",
            description = "Only a proxy can connect. It ends TLS, and appends the client's address to X-Forwarded-For.")
    boolean behindProxy;

    @Option(
            names = "--max-requests-per-second",
            paramLabel = "N",
            description = "For each client address. Default: 100.")
    int maxRequestsPerSecond = 100;

    @Override
    @SuppressWarnings("try") // The monitoring server only needs to be closed.
    public Integer call() throws Exception {
        if ((certificateFile == null) != (keyFile == null)) {
            throw new IllegalArgumentException("--certificate-file and --key-file need each other");
        }
        if (maxRequestsPerSecond < 1) {
            throw new IllegalArgumentException("--max-requests-per-second must be positive: " + maxRequestsPerSecond);
        }
        ServerTls tls =
                certificateFile == null || keyFile == null ? null : ServerTls.readFiles(certificateFile, keyFile);
        if (tls == null && !behindProxy && !FreePorts.isLoopback(address)) {
            throw new IllegalArgumentException("requests carry API keys, so --listen " + address
                    + " needs --certificate-file and --key-file, or --behind-proxy");
        }
        Database source = database.createDatabase(ApiServer.DATABASE_PROPERTIES);
        NodeMonitor nodeMonitor = new NodeMonitor();
        try (FeedAccessMonitor monitor = feeds.startMonitor();
                var unused = monitoring.startServer(nodeMonitor, tls)) {
            ApiServer.serveRequests(
                    source,
                    monitor,
                    new ApiServer.Settings(address, tls, behindProxy, maxRequestsPerSecond),
                    nodeMonitor,
                    origin -> System.out.println("Serving " + origin + "/v1/openapi.yaml"));
        }
        return 0;
    }
}
