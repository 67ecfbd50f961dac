package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.feed.FeedSettings;
import io.beacon.fix.FixSettings;
import io.beacon.gateway.GatewaySettings;
import io.beacon.protocol.Records;
import io.beacon.websocket.MarketDataSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The settings that bound the heap usage of a gateway or feed. */
public final class HeapBudgets {
    private record Budget(String section, String key, double mebibytes, double defaultMebibytes) {
        boolean isRaised() {
            return mebibytes > defaultMebibytes;
        }
    }

    private static final double MEBIBYTE = 1 << 20;
    private static final int PRICE_LEVEL_BYTES = 50;

    private final List<Budget> budgets = new ArrayList<>();
    private final long defaultHeapMebibytes;

    public HeapBudgets(ClusterFile file, Member member, Machine machine) {
        defaultHeapMebibytes = switch (member.role()) {
            // Its start reads the other members' copies of the catalog.
            case ZOOKEEPER -> 256;
            // Group 0 has a log for every FIX session.
            case JOURNAL -> member.index() < Catalog.JOURNAL_GROUP_SIZE ? 768 : 256;
            // A leader encodes a catalog at its limits for the nodes, for its disk and for a checkpoint at once.
            case COORDINATOR -> 768;
            case PARTITION ->
                computePartitionHeapMebibytes(
                        file.getCatalog().getTradingPairs().size());
            case FEED -> 1024;
            case GATEWAY ->
                256 + 192L * GatewayShards.chooseShardCount(file, member, machine) + computeFixHeapMebibytes(file);
        };
        if (member.role() == Role.GATEWAY) {
            addGatewayBudgets(file, GatewayShards.chooseShardCount(file, member, machine));
        } else if (member.role() == Role.FEED) {
            addFeedBudgets(file);
        }
    }

    /** A copy of a pair has about 32 KiB of live objects, and the collector needs free space for twice as much. */
    public static long computePartitionHeapMebibytes(int pairCount) {
        return 256 + pairCount / 1000 * 96L;
    }

    /** Returns the default heap without {@link #computeAddedMebibytes}. */
    public long getDefaultHeapMebibytes() {
        return defaultHeapMebibytes;
    }

    /** Returns the factor for the default budgets. It is below 1 only if the heap is below both its default and twice their sum. */
    double computeScale(long heapBytes) {
        double totalMebibytes = budgets.stream().mapToDouble(Budget::mebibytes).sum();
        return Math.min(1, heapBytes / MEBIBYTE / Math.min((double) defaultHeapMebibytes, 2 * totalMebibytes));
    }

    /** Returns by how much the budgets exceed their defaults. It omits FIX, which has its own term in the default heap. */
    public long computeAddedMebibytes() {
        return (long) budgets.stream()
                .filter(budget -> budget.isRaised() && !budget.section().equals(ClusterFile.FIX_SECTION))
                .mapToDouble(budget -> budget.mebibytes() - budget.defaultMebibytes())
                .sum();
    }

    /**
     * Throws IllegalArgumentException if the budgets that are above their defaults exceed heapBytes. The others are
     * scaled to the heap, or were lowered by the cluster file.
     */
    void requireHeap(long heapBytes) {
        List<Budget> raised = budgets.stream().filter(Budget::isRaised).toList();
        long requiredMebibytes =
                (long) raised.stream().mapToDouble(Budget::mebibytes).sum();
        if (requiredMebibytes > (heapBytes >> 20)) {
            throw new IllegalArgumentException("heap_mebibytes is too small for "
                    + raised.stream()
                            .map(budget -> "settings." + budget.section() + "." + budget.key())
                            .toList() + ": requiredMebibytes=" + requiredMebibytes + ", heapMebibytes="
                    + (heapBytes >> 20));
        }
    }

    private void addGatewayBudgets(ClusterFile file, int shardCount) {
        addBudget(
                file,
                Role.GATEWAY.getLabel(),
                "max_shard_buffer_bytes",
                GatewaySettings.createDefault(),
                settings -> (double) shardCount * settings.maxShardBufferBytes());
        addBudget(
                file,
                ClusterFile.FIX_SECTION,
                "max_memory_bytes",
                FixSettings.createDefault(),
                settings -> (double) settings.threadCount() * settings.maxMemoryBytes());
    }

    private void addFeedBudgets(ClusterFile file) {
        addBudget(
                file,
                Role.FEED.getLabel(),
                "cache_block_count",
                FeedSettings.createDefault(),
                settings -> computeBlockBytes(settings) * settings.cacheBlockCount());
        addBudget(
                file,
                Role.FEED.getLabel(),
                "max_pending_block_count",
                FeedSettings.createDefault(),
                settings -> computeBlockBytes(settings) * settings.maxPendingBlockCount());
        addBudget(
                file, ClusterFile.MARKET_DATA_SECTION, "retained_bytes", MarketDataSettings.createDefault(), settings ->
                        (double) settings.retainedBytes());
        addBudget(
                file,
                ClusterFile.MARKET_DATA_SECTION,
                "max_level_count",
                MarketDataSettings.createDefault(),
                settings -> (double) PRICE_LEVEL_BYTES * settings.maxLevelCount());
    }

    private <T extends Record> void addBudget(
            ClusterFile file, String section, String key, T defaults, ToDoubleFunction<T> computeBytes) {
        budgets.add(new Budget(
                section,
                key,
                computeBytes.applyAsDouble(file.getSettings(section, defaults)) / MEBIBYTE,
                computeBytes.applyAsDouble(defaults) / MEBIBYTE));
    }

    /** The sessions' budget, and a third more for a thread's socket buffers and garbage. */
    private static long computeFixHeapMebibytes(ClusterFile file) {
        FixSettings settings = file.getSettings(ClusterFile.FIX_SECTION, FixSettings.createDefault());
        return settings.threadCount() * ((settings.maxMemoryBytes() >> 20) * 4 / 3);
    }

    private static double computeBlockBytes(FeedSettings settings) {
        return (double) settings.blockOutcomeCount() * Records.OUTCOME_LENGTH;
    }
}
