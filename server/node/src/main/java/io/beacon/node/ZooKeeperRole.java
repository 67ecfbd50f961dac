package io.beacon.node;

import io.beacon.coordinator.store.EmbeddedZooKeeper;
import io.beacon.coordinator.store.ZooKeeperTls;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs one member of the embedded ZooKeeper ensemble. It has one password, so a new secret restarts the server. */
final class ZooKeeperRole implements NodeRole {
    private static final int STOP_TIMEOUT_SECONDS = 30;

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private volatile @Nullable EmbeddedZooKeeper currentServer;

    @Override
    public void start(NodeContext context) throws IOException {
        ZooKeeperTls tls = context.createZooKeeperTls();
        context.getSecrets().addListener(() -> {
            try {
                replaceServer(context, tls);
            } catch (IOException | RuntimeException e) {
                termination.completeExceptionally(e);
            }
        });
        replaceServer(context, tls);
        context.getMonitor().addProbe(new ZooKeeperProbe(context.getMember().getClientAddress(), tls));
        context.supervise("zookeeper-main", termination);
    }

    private synchronized void replaceServer(NodeContext context, @Nullable ZooKeeperTls tls) throws IOException {
        EmbeddedZooKeeper previous = currentServer;
        currentServer = null;
        if (previous != null) {
            previous.close();
            previous.getTermination()
                    .orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        }
        EmbeddedZooKeeper server = EmbeddedZooKeeper.start(
                context.getFileCatalog(),
                context.getMember(),
                context.getDataDirectory().resolve("zookeeper"),
                context.getSecrets().getNewest(),
                tls);
        currentServer = server;
        var unused = server.getTermination().whenComplete((result, failure) -> {
            if (server.equals(currentServer)) {
                termination.completeExceptionally(
                        failure == null ? new IllegalStateException("the server has stopped") : failure);
            }
        });
    }
}
