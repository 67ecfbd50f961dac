package io.beacon.node;

import io.beacon.coordinator.store.EmbeddedZooKeeper;
import io.beacon.coordinator.store.ZooKeeperTls;
import java.io.IOException;

/** Runs one member of the embedded ZooKeeper ensemble. */
final class ZooKeeperRole implements NodeRole {
    @Override
    public void start(NodeContext context) throws IOException {
        ZooKeeperTls tls = context.createZooKeeperTls();
        EmbeddedZooKeeper server = EmbeddedZooKeeper.start(
                context.getFileCatalog(),
                context.getMember(),
                context.getDataDirectory().resolve("zookeeper"),
                context.readSecret(),
                tls);
        context.getMonitor().addProbe(new ZooKeeperProbe(context.getMember().getClientAddress(), tls));
        context.supervise("zookeeper-main", server.getTermination());
    }
}
