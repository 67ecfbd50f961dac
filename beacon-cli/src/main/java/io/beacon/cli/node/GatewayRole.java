package io.beacon.cli.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.gateway.GatewayNode;
import io.beacon.gateway.GatewaySettings;
import java.security.SecureRandom;

/** Runs each shard of a gateway on its own event loop. */
final class GatewayRole implements NodeRole {
    private final GatewaySettings settings;

    GatewayRole(ClusterFile file) {
        settings = file.getSettings(Role.GATEWAY.getLabel(), GatewaySettings.createDefault());
    }

    @Override
    public void start(NodeContext context) {
        long incarnation = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        for (int shardIndex = 0; shardIndex < settings.shardCount(); shardIndex++) {
            startShard(context, shardIndex, incarnation);
        }
    }

    private void startShard(NodeContext context, int shardIndex, long incarnation) {
        context.startEnvironment("gateway-shard-" + shardIndex, environment -> {
            GatewayNode node = new GatewayNode(
                    environment,
                    context.getCatalog(),
                    context.getMember(),
                    context.createApiKeys(),
                    settings,
                    shardIndex,
                    incarnation);
            if (shardIndex == 0) {
                node.setCatalogListener(StoredCatalog.createWriter(environment));
            }
            node.start();
        });
    }
}
