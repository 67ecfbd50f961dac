package io.beacon.cli;

import io.beacon.sink.Database;
import io.beacon.sink.PostgresSink;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "sink", description = "Copy trades, orders and transfers into a database.")
final class SinkCommand {
    @Command(name = "postgres", description = "Copy into PostgreSQL, exactly once, until the process is stopped.")
    void runPostgresSink(
            @Mixin FeedOptions feeds,
            @Option(
                            names = "--url",
                            required = true,
                            paramLabel = "URL",
                            defaultValue = "${env:BEACON_POSTGRES_URL}",
                            description =
                                    "postgresql://USER@HOST:PORT/DATABASE, or a JDBC URL. Default: BEACON_POSTGRES_URL"
                                            + " from the environment. Put the password in PGPASSWORD.")
                    String url,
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
        PostgresSink.copyOutcomes(
                new Database(url, System.getenv("PGPASSWORD")), feeds.createClientFactory(), settings);
    }
}
