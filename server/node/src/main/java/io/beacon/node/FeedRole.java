package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.feed.FeedNode;
import io.beacon.feed.FeedSettings;
import io.beacon.feed.statistics.SharedStatistics;
import io.beacon.websocket.MarketDataServer;
import io.beacon.websocket.MarketDataSettings;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a feed on one event loop, and its public market data on another. */
final class FeedRole implements NodeRole {
    private final ClusterFile file;
    private FeedSettings settings;
    private MarketDataSettings marketDataSettings;

    FeedRole(ClusterFile file) {
        this.file = file;
        settings = readSettings(file, 1);
        marketDataSettings = readMarketDataSettings(file, 1);
    }

    static FeedSettings readSettings(ClusterFile file, double budgetScale) {
        return file.getSettings(
                Role.FEED.getLabel(), FeedSettings.createDefault().scaleBudgets(budgetScale));
    }

    static MarketDataSettings readMarketDataSettings(ClusterFile file, double budgetScale) {
        return file.getSettings(
                ClusterFile.MARKET_DATA_SECTION,
                MarketDataSettings.createDefault().scaleBudgets(budgetScale));
    }

    @Override
    public void start(NodeContext context) {
        settings = readSettings(file, context.getBudgetScale());
        marketDataSettings = readMarketDataSettings(file, context.getBudgetScale());
        CatalogDownload.runWithCatalog(context, () -> startThreads(context));
    }

    private void startThreads(NodeContext context) {

        CompletableFuture<FeedNode> startedNode = new CompletableFuture<>();
        AtomicReference<@Nullable MarketDataServer> marketData = new AtomicReference<>();

        SharedStatistics statistics = new SharedStatistics();
        context.startRestartingEnvironment("market-data", environment -> {
            MarketDataServer server =
                    new MarketDataServer(environment, context::getCatalog, context.getMember(), marketDataSettings);
            server.setCatalogCheck(
                    () -> startedNode.isDone() && startedNode.join().isCatalogCurrent());
            server.setLeaderCheck(
                    () -> startedNode.isDone() && startedNode.join().hasLeader());
            server.setStatistics(statistics);
            server.start();
            marketData.set(server);
        });
        context.startEnvironment("feed", environment -> {
            FeedNode node = new FeedNode(
                    environment, context.getCatalog(), context.getMember(), context.createApiKeys(), settings);
            node.setCatalogListener(context.getLiveCatalog().createWriter(environment));

            node.setMarketDataProblemSource(() -> {
                MarketDataServer server = marketData.get();
                return server == null ? null : server.getDegradedReason();
            });
            node.setStatistics(statistics);
            node.start();
            startedNode.complete(node);
        });
    }
}
