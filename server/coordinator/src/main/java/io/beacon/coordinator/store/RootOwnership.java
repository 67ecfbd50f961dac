package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.BooleanSupplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;

/**
 * Ties a ZooKeeper root path to one cluster, whose identifier is the content of ROOT/cluster-id. A restored copy has the
 * original's secret, so the credentials do not separate the two.
 *
 * @param hasCommittedCatalog whether this coordinator has a catalog that a leader of its cluster has committed; called on any thread
 */
public record RootOwnership(String rootPath, String clusterId, BooleanSupplier hasCommittedCatalog) {
    /** The root path belongs to another cluster, so the coordinator must stop. */
    static final class ForeignRootException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        ForeignRootException(String message) {
            super(message);
        }
    }

    /** Blocks, and returns only if rootPath belongs to clusterId. Only {@link ForeignRootException} is final. */
    void claimRoot(CuratorFramework client) throws Exception {
        String path = rootPath + "/cluster-id";
        if (client.checkExists().forPath(path) == null) {
            // Releases 0.3.0 and 0.4.0 write this record and no identifier. A cluster without a committed catalog may
            // never have had a leader, so the record may be the original's.
            if (!hasCommittedCatalog.getAsBoolean()
                    && client.checkExists().forPath(rootPath + "/records/newest-entries") != null) {
                throw new IllegalStateException("ZooKeeper has records of an earlier release, which name no cluster:"
                        + " zookeeper_root_path=" + rootPath + "; start a coordinator that has kept its data directory,"
                        + " or, after a restore, set another zookeeper_root_path");
            }
            try {
                client.create().creatingParentsIfNeeded().forPath(path, clusterId.getBytes(UTF_8));
                return;
            } catch (KeeperException.NodeExistsException e) {
                // Another coordinator has created it, and its content decides.
            }
        }
        String ownerId = new String(client.getData().forPath(path), UTF_8);
        if (!ownerId.equals(clusterId)) {
            throw new ForeignRootException("ZooKeeper has the records of another cluster: zookeeper_root_path="
                    + rootPath + ", clusterId=" + ownerId + ", expectedClusterId=" + clusterId
                    + "; give this cluster its own zookeeper_root_path or its own zookeepers");
        }
    }
}
