package io.beacon.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.node.warmup.PartitionWarmUp;
import io.beacon.partition.PartitionNode;
import io.beacon.partition.PartitionSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;

/** Warms the process up, then runs the partition on one event loop. */
final class PartitionRole implements NodeRole {
    private static final String HEAP_TARGET_OPTION = "SoftMaxHeapSize";

    private final ClusterFile file;
    private final PartitionSettings settings;

    PartitionRole(ClusterFile file) {
        this.file = file;
        settings = file.getSettings(Role.PARTITION.getLabel(), PartitionSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) throws IOException {
        Consumer<Catalog> heapTarget = createHeapTargetUpdater();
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
            node.setStoredCatalog(
                    context.getCatalog(),
                    context.getLiveCatalog().createWriter(environment).andThen(heapTarget));
            node.restoreFeedLimits((long) file.getProcessSettings(Role.FEED).directMemoryMebibytes() << 20);
            node.start();
            context.startEnvironment("probe", probe -> node.startProbeResponder(probe, context.getFileCatalog()));
        });
    }

    /** Raises the heap size at which the collector aims as pairs are added. Below the live size, it would run continuously. */
    private static Consumer<Catalog> createHeapTargetUpdater() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long maxBytes = Long.parseLong(jvm.getVMOption("MaxHeapSize").getValue());
        return catalog -> {
            long targetBytes = Math.min(
                    maxBytes,
                    HeapBudgets.computePartitionHeapMebibytes(catalog.pairs().size()) << 20);
            if (targetBytes > Long.parseLong(jvm.getVMOption(HEAP_TARGET_OPTION).getValue())) {
                jvm.setVMOption(HEAP_TARGET_OPTION, Long.toString(targetBytes));
            }
        };
    }
}
