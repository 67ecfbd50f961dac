package io.beacon.cli.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.feed.FeedNode;
import io.beacon.feed.FeedSettings;

/** Runs a feed on one event loop. */
final class FeedRole implements NodeRole {
    private final FeedSettings settings;

    FeedRole(ClusterFile file) {
        settings = file.getSettings(Role.FEED.getLabel(), FeedSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) {
        context.startEnvironment("feed", environment -> {
            FeedNode node = new FeedNode(
                    environment, context.getCatalog(), context.getMember(), context.createApiKeys(), settings);
            node.setCatalogListener(StoredCatalog.createWriter(environment));
            node.start();
        });
    }
}
