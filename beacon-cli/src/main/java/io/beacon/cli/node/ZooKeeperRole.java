package io.beacon.cli.node;

import io.beacon.coordinator.store.EmbeddedZooKeeper;
import java.io.IOException;

/** Runs one member of the embedded ZooKeeper ensemble. */
final class ZooKeeperRole implements NodeRole {
    @Override
    public void start(NodeContext context) throws IOException {
        EmbeddedZooKeeper server = EmbeddedZooKeeper.start(
                context.getCatalog(),
                context.getMember(),
                context.getDataDirectory().resolve("zookeeper"),
                context.readSecret());
        context.getMonitor().addProbe(new ZooKeeperProbe(context.getMember().getClientAddress()));
        context.supervise("zookeeper-main", server.getTermination());
    }
}
