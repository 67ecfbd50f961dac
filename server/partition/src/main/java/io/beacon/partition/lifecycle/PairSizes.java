package io.beacon.partition.lifecycle;

import io.beacon.partition.memory.MemoryBudget;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sizes of a partition's copies by role. A pair updates its own record, so no total or maximum needs a scan. */
final class PairSizes {
    /** One order can add a page to each of three tables. */
    private static final long MAX_GROWTH_STEP_BYTES = 48 << 10;

    /** The state of one pair at its last update. See {@link HostedPair} for the first two sizes. */
    record Size(
            PairLifecycle pair,
            Group group,
            long chargedBytes,
            long reserveBytes,
            long unloadedBytes,
            long tableBytes,
            long recallBytes,
            boolean refusingOrders) {
        /** Returns what one order can add. A small book doubles its blocks and can quadruple its index, and a larger one adds pages. */
        long getGrowthStepBytes() {
            return computeStepBytes(chargedBytes);
        }

        /** Returns what one new session or recall can add. */
        long getTableStepBytes() {
            return computeStepBytes(tableBytes);
        }

        private static long computeStepBytes(long sizeBytes) {
            return Math.min(sizeBytes * 3 / 2, MAX_GROWTH_STEP_BYTES);
        }

        long getRefusedStepBytes() {
            return refusingOrders ? getGrowthStepBytes() : 0;
        }
    }

    /** The pairs of one role. */
    static final class Group {
        private final NavigableSet<Size> sizes = new TreeSet<>(
                Comparator.comparingLong(Size::chargedBytes).reversed().thenComparingInt(size -> size.pair()
                        .getPairId()));

        private long totalBytes;
        private long growthStepBytes;

        long getTotalBytes() {
            return totalBytes;
        }

        /** Returns what one order on each pair can add. Equal books all grow in the same round. */
        long getGrowthStepBytes() {
            return growthStepBytes;
        }

        long getLargestBytes() {
            return sizes.isEmpty() ? 0 : sizes.first().chargedBytes();
        }

        @Nullable
        PairLifecycle findLargestPair() {
            return sizes.isEmpty() ? null : sizes.first().pair();
        }

        Iterable<Size> listSmallestFirst() {
            return sizes.descendingSet();
        }

        /** consumer must not update a size. */
        void forEachPairAbove(long limitBytes, Consumer<PairLifecycle> consumer) {
            for (Size size : sizes) {
                if (size.chargedBytes() <= limitBytes) {
                    return;
                }
                consumer.accept(size.pair());
            }
        }
    }

    private final long maxRecallReserveBytes;
    private long unloadedBytes;
    private long recallBytes;
    private long refusedStepBytes;
    private long tableStepBytes;

    final Group standbys = new Group();
    final Group owned = new Group();

    /** Migration targets and takeovers. */
    final Group incoming = new Group();

    private final NavigableSet<Size> reserves = new TreeSet<>(Comparator.comparingLong(Size::reserveBytes)
            .thenComparingInt(size -> size.pair().getPairId()));

    PairSizes(MemoryBudget budget) {
        maxRecallReserveBytes = budget.computeMaxRecallReserveBytes();
    }

    /** Returns the pair's current record, which replaces previous. */
    Size updateSize(PairLifecycle pair, @Nullable Size previous) {
        HostedPair state = pair.getState();
        Group servingGroup = state instanceof OwnedPair ? owned : incoming;
        Group group = pair.isStandby() ? standbys : servingGroup;
        long chargedBytes = state.getChargedBytes();
        long reserveBytes = state.getReserveBytes();
        if (previous != null
                && previous.group() == group
                && previous.chargedBytes() == chargedBytes
                && previous.reserveBytes() == reserveBytes
                && previous.unloadedBytes() == pair.getUnloadedBytes()
                && previous.tableBytes() == pair.getTableBytes()
                && previous.recallBytes() == pair.getRecallBytes()
                && previous.refusingOrders() == pair.isRefusingOrders()) {
            return previous;
        }
        removeSize(previous);
        Size size = new Size(
                pair,
                group,
                chargedBytes,
                reserveBytes,
                pair.getUnloadedBytes(),
                pair.getTableBytes(),
                pair.getRecallBytes(),
                pair.isRefusingOrders());
        tableStepBytes += size.getTableStepBytes();
        recallBytes += size.recallBytes();
        refusedStepBytes += size.getRefusedStepBytes();
        unloadedBytes += size.unloadedBytes();
        group.sizes.add(size);
        group.totalBytes += chargedBytes;
        group.growthStepBytes += size.getGrowthStepBytes();
        reserves.add(size);
        return size;
    }

    void removeSize(@Nullable Size size) {
        if (size != null) {
            size.group().sizes.remove(size);
            size.group().totalBytes -= size.chargedBytes();
            size.group().growthStepBytes -= size.getGrowthStepBytes();
            reserves.remove(size);
            unloadedBytes -= size.unloadedBytes();
            tableStepBytes -= size.getTableStepBytes();
            recallBytes -= size.recallBytes();
            refusedStepBytes -= size.getRefusedStepBytes();
        }
    }

    /** Returns the size of all copies except the standbys. */
    long getServingBytes() {
        return owned.totalBytes + incoming.totalBytes;
    }

    /** Returns the same once all takeovers have loaded. */
    long getLoadedServingBytes() {
        return getServingBytes() + unloadedBytes;
    }

    /** Returns the same once each book has also grown by one step and stored its recalls. It limits the growth of books, and never drops one. */
    long getExpectedServingBytes() {
        return getLoadedServingBytes()
                + owned.getGrowthStepBytes()
                + incoming.getGrowthStepBytes()
                + Math.min(recallBytes, maxRecallReserveBytes);
    }

    /**
     * Returns the same without the steps of the books that refuse orders. It limits the order credits. The books' own limits
     * must include those steps, or a refusal would raise the limit that has caused it.
     */
    long getCreditedServingBytes() {
        return getExpectedServingBytes() - refusedStepBytes;
    }

    /** Returns what one new session or recall on each owned pair can add. */
    long getTableStepBytes() {
        return tableStepBytes;
    }

    boolean hasOnlyStandbys() {
        return owned.sizes.isEmpty() && incoming.sizes.isEmpty();
    }

    int getServingPairCount() {
        return owned.sizes.size() + incoming.sizes.size();
    }

    int getCopyCount() {
        return getServingPairCount() + standbys.sizes.size();
    }

    int getOwnedPairCount() {
        return owned.sizes.size();
    }

    long getLargestReserveBytes() {
        return reserves.isEmpty() ? 0 : reserves.last().reserveBytes();
    }
}
