package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorServer;
import io.beacon.coordinator.CoordinatorSettings;

/** Runs a coordinator on one event loop, with its ZooKeeper client and the admin API. */
final class CoordinatorRole implements NodeRole {
    private final CoordinatorSettings settings;

    CoordinatorRole(ClusterFile file) {
        settings = file.getSettings(Role.COORDINATOR.getLabel(), CoordinatorSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) {
        context.startEnvironment("coordinator", environment -> CoordinatorServer.start(
                        environment,
                        environment::execute,
                        context.getDeclaredCatalog(),
                        context.getCatalog(),
                        context.getLiveCatalog().createWriter(environment),
                        context.getMember(),
                        context.getSecrets(),
                        context.getSecurity().serverTls(),
                        context.createZooKeeperTls(),
                        context.getMonitor(),
                        settings)
                .addProblemSource(context.getIdentity()::listRefusals));
    }
}
