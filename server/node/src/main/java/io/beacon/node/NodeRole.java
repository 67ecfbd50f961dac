package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import java.io.IOException;

/** Binds one role's node logic to threads, sockets and files. A constructor only reads the role's settings. */
public interface NodeRole {
    /** Starts the role's threads and returns. */
    void start(NodeContext context) throws IOException;

    static NodeRole createRole(ClusterFile file, Role role) {
        return switch (role) {
            case ZOOKEEPER -> new ZooKeeperRole();
            case COORDINATOR -> new CoordinatorRole(file);
            case GATEWAY -> new GatewayRole(file);
            case FEED -> new FeedRole(file);
            case PARTITION -> new PartitionRole(file);
            case JOURNAL -> new JournalRole(file);
        };
    }

    /** Throws ConfigurationException if any node would reject its settings, the secret or the certificate. */
    static void validateSettings(ClusterFile file) {
        for (Role role : Role.values()) {
            createRole(file, role);
        }
        file.getCatalog().members().forEach(file::createNodeSecurity);
    }
}
