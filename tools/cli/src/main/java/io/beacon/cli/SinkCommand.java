package io.beacon.cli;

import io.beacon.monitoring.NodeMonitor;
import io.beacon.sink.Database;
import io.beacon.sink.FeedAccessMonitor;
import io.beacon.sink.PostgresSink;
import io.beacon.sink.SinkHeartbeat;
import io.beacon.sink.SinkMetrics;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "sink", description = "Copy trades, orders and transfers into a database.")
final class SinkCommand {
    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    @Command(name = "postgres", description = "Copy into PostgreSQL, exactly once, until the process is stopped.")
    @SuppressWarnings("try") // The monitoring server only needs to be closed.
    void runPostgresSink(
            @Mixin FeedOptions feeds,
            @Mixin DatabaseOption database,
            @Mixin MonitoringOption monitoring,
            @Option(
                            names = "--shard-count",
                            paramLabel = "N",
                            defaultValue = "1",
                            description = "The number of processes that divide the pairs. Default: 1.")
                    int shardCount,
            @Option(
                            names = "--shard-index",
                            paramLabel = "I",
                            defaultValue = "0",
                            description = "Copy the pairs whose identifier modulo N is I. Default: 0.")
                    int shardIndex,
            @Option(
                            names = "--connections",
                            paramLabel = "N",
                            defaultValue = "4",
                            description = "Database connections, each with its own pairs. Default: 4.")
                    int connectionCount,
            @Option(
                            names = "--keep-unfilled-orders",
                            description = "Keep the row of an order that ends without a fill.")
                    boolean keepsUnfilledOrders)
            throws IOException, InterruptedException {
        var settings = new PostgresSink.Settings(shardIndex, shardCount, connectionCount, keepsUnfilledOrders);
        Database target = database.createDatabase(Map.of());
        SinkMetrics metrics = new SinkMetrics(settings);
        NodeMonitor nodeMonitor = new NodeMonitor();
        nodeMonitor.addProbe(metrics);
        try (FeedAccessMonitor monitor = feeds.startMonitor();
                var unused = monitoring.startServer(nodeMonitor, null)) {
            PostgresSink.copyOutcomes(target, monitor, settings, metrics);
        }
    }

    @Command(
            name = "status",
            description = "Print how far the database is behind. Exit with 1 if a sink is stopped or lags.")
    int printStatus(@Mixin DatabaseOption database) {
        OptionalLong lagMillis;
        try (Connection connection =
                database.createDatabase(Map.of("socketTimeout", "10")).openConnection()) {
            lagMillis = SinkHeartbeat.readLagMillis(connection);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read the sink's tables: " + e.getMessage(), e);
        }
        boolean current = SinkHeartbeat.isCurrent(lagMillis);
        spec.commandLine()
                .getOut()
                .println((current ? "Current: " : "Stopped or behind: ")
                        + (lagMillis.isPresent()
                                ? "the database has every outcome that is older than " + lagMillis.getAsLong() + " ms."
                                : "no complete set of shards has caught up yet."));
        return current ? 0 : 1;
    }
}
