package io.beacon.node;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.fix.FixGateway;
import io.beacon.fix.FixSettings;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.websocket.WebSocketAdapter;
import io.beacon.websocket.WebSocketSettings;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs each shard of a gateway, and each of its FIX threads, on its own event loop. */
final class GatewayRole implements NodeRole {
    private final ClusterFile file;
    private final GatewaySettings settings;
    private final FixSettings fixSettings;
    private final WebSocketSettings webSocketSettings;
    private final AtomicReference<@Nullable GatewayShard> anyShard = new AtomicReference<>();

    GatewayRole(ClusterFile file) {
        this.file = file;
        settings = file.getSettings(Role.GATEWAY.getLabel(), GatewaySettings.createDefault());
        fixSettings = file.getSettings(ClusterFile.FIX_SECTION, FixSettings.createDefault());
        webSocketSettings = file.getSettings(ClusterFile.WEBSOCKET_SECTION, WebSocketSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) {
        CatalogDownload.runWithCatalog(context, () -> startThreads(context));
    }

    private void startThreads(NodeContext context) {
        long incarnation = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        startFixThreads(context, incarnation);
        int shardCount = GatewayShards.chooseShardCount(file, context.getMember(), Machine.detectMachine());
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            startShard(context, shardIndex, incarnation);
        }
    }

    private void startShard(NodeContext context, int shardIndex, long incarnation) {
        context.startEnvironment("gateway-shard-" + shardIndex, environment -> {
            environment.shortenBulkReads();
            GatewayShard node = new GatewayShard(
                    environment,
                    context.getCatalog(),
                    context.getMember(),
                    context.createApiKeys(),
                    settings,
                    shardIndex,
                    incarnation);
            if (shardIndex == 0) {
                node.setCatalogListener(context.getLiveCatalog().createWriter(environment));
            }
            node.start();
            new WebSocketAdapter(environment, node, webSocketSettings)
                    .start(context.getMember().getWebSocketAddress());
            anyShard.set(node);
        });
    }

    private void startFixThreads(NodeContext context, long incarnation) {
        FixGateway.Context fixContext = new FixGateway.Context(
                context.getMember(),
                incarnation,
                context::getCatalog,
                this::findAccessLists,
                context.createApiKeys(),
                settings,
                fixSettings);
        for (int index = 0; index < fixSettings.threadCount(); index++) {
            int threadIndex = index;
            context.startEnvironment(
                    "gateway-fix-" + index,
                    environment -> new FixGateway(environment, fixContext, threadIndex).start());
        }
    }

    private @Nullable AccessLists findAccessLists() {
        GatewayShard shard = anyShard.get();
        return shard == null ? null : shard.findConfirmedAccessLists();
    }
}
