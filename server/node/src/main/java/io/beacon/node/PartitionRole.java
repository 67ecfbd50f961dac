package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.node.warmup.PartitionWarmUp;
import io.beacon.partition.PartitionNode;
import io.beacon.partition.PartitionSettings;
import java.io.IOException;
import java.util.List;

/** Warms the process up, then runs the partition on one event loop. */
final class PartitionRole implements NodeRole {
    private final ClusterFile file;
    private final PartitionSettings settings;

    PartitionRole(ClusterFile file) {
        this.file = file;
        settings = file.getSettings(Role.PARTITION.getLabel(), PartitionSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) throws IOException {
        WarmUpSchedule.awaitTurn(file, context.getMember(), settings.warmUpMillis());
        PartitionWarmUp.runWarmUp(context.getMember(), context.getSecurity(), context.getDataDirectory(), settings);
        context.startEnvironment("partition", environment -> {
            PartitionNode node = new PartitionNode(
                    environment,
                    // Only a committed catalog defines pairs.
                    context.getFileCatalog().withPairs(List.of()),
                    context.getMember(),
                    settings,
                    context.getMigrationObserver());
            node.setStoredCatalog(context.getCatalog(), context.getLiveCatalog().createWriter(environment));
            node.start();
            context.startEnvironment("probe", probe -> node.startProbeResponder(probe, context.getFileCatalog()));
        });
    }
}
