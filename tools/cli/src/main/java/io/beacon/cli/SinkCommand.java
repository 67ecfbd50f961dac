package io.beacon.cli;

import io.beacon.sink.Database;
import io.beacon.sink.FeedAccessMonitor;
import io.beacon.sink.PostgresSink;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "sink", description = "Copy trades, orders and transfers into a database.")
final class SinkCommand {
    @Command(name = "postgres", description = "Copy into PostgreSQL, exactly once, until the process is stopped.")
    void runPostgresSink(
            @Mixin FeedOptions feeds,
            @Mixin DatabaseOption database,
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
        try (FeedAccessMonitor monitor = feeds.startMonitor()) {
            PostgresSink.copyOutcomes(target, monitor, settings);
        }
    }
}
