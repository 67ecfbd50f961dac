package io.beacon.node;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.runtime.NettyEnvironment;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays a role that serves clients until it has a committed catalog for its secret. The cluster file cannot replace one:
 * it may give a symbol another pair's identifier, and it lists no keys.
 */
final class CatalogDownload implements CoordinatorClient.Listener {
    private final ApiKeys apiKeys;
    private final CompletableFuture<Catalog> received = new CompletableFuture<>();
    private volatile boolean roleStarted;
    private volatile Catalog newestCatalog;

    private CatalogDownload(NodeContext context) {
        apiKeys = context.createApiKeys();
        newestCatalog = context.getCatalog();
    }

    /** Runs startRole at once if the stored catalog is usable, and otherwise later on another thread. */
    static void runWithCatalog(NodeContext context, Runnable startRole) {
        CatalogDownload download = new CatalogDownload(context);
        if (download.isUsable(context.getCatalog())) {
            startRole.run();
        } else {
            download.start(context, startRole);
        }
    }

    @Override
    public void onCatalog(Catalog catalog) {
        newestCatalog = catalog;
    }

    /** Also runs after each catalog. A staged secret may arrive later than the catalog that names it. */
    @Override
    public void onHeartbeat() {
        if (isUsable(newestCatalog)) {
            received.complete(newestCatalog);
        }
    }

    @Override
    public @Nullable String getNotReadyReason() {
        if (roleStarted) {
            return null;
        }
        return !apiKeys.matchesSecret(newestCatalog.keys())
                ? "waiting for a catalog that names this machine's secret; during a rotation, copy the staged secret here"
                : "waiting for the catalog from a coordinator";
    }

    private void start(NodeContext context, Runnable startRole) {
        context.getMonitor().addProbe(this);
        NettyEnvironment environment = NettyEnvironment.start("catalog-download");
        environment.setSecurity(context.getSecurity());
        environment.execute(() -> {
            var unused = new CoordinatorClient(environment, context.getCatalog(), context.getMember(), 0, this);
        });
        CompletableFuture<Void> failure = CompletableFuture.anyOf(received, environment.getTermination())
                .thenComposeAsync(result -> {
                    environment.close();
                    context.getLiveCatalog().adoptCatalog(received.join());
                    startRole.run();
                    roleStarted = true;
                    return new CompletableFuture<>();
                });
        context.supervise("catalog-download", failure);
    }

    private boolean isUsable(Catalog catalog) {
        return catalog.version() >= Catalog.MIN_COMMITTED_VERSION && apiKeys.matchesSecret(catalog.keys());
    }
}
