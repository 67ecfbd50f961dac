package io.beacon.partition.lifecycle;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sizes of a partition's copies by role. A pair updates its own record, so no total or maximum needs a scan. */
final class PairSizes {
    private static final long GROWTH_STEP_BYTES = 32 << 10;
    /** The budget's fixed reserve covers the growth steps of this many pairs. */
    private static final int RESERVED_STEP_COUNT = 64;

    /** The state of one pair at its last update. See {@link HostedPair} for the first two sizes. */
    record Size(PairLifecycle pair, Group group, long chargedBytes, long reserveBytes, long unloadedBytes) {}

    /** The pairs of one role. */
    static final class Group {
        private final NavigableSet<Size> sizes = new TreeSet<>(
                Comparator.comparingLong(Size::chargedBytes).reversed().thenComparingInt(size -> size.pair()
                        .getPairId()));

        private long totalBytes;

        long getTotalBytes() {
            return totalBytes;
        }

        /** Returns what one order on each pair can add. A small book doubles its blocks, and a larger one adds whole pages. */
        long getGrowthStepBytes() {
            return Math.min(totalBytes, Math.max(0, sizes.size() - RESERVED_STEP_COUNT) * GROWTH_STEP_BYTES);
        }

        long getLargestBytes() {
            return sizes.isEmpty() ? 0 : sizes.first().chargedBytes();
        }

        @Nullable
        PairLifecycle findLargestPair() {
            return sizes.isEmpty() ? null : sizes.first().pair();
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

    private long unloadedBytes;

    final Group standbys = new Group();
    final Group owned = new Group();

    /** Migration targets and takeovers. */
    final Group incoming = new Group();

    private final NavigableSet<Size> reserves = new TreeSet<>(Comparator.comparingLong(Size::reserveBytes)
            .thenComparingInt(size -> size.pair().getPairId()));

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
                && previous.unloadedBytes() == pair.getUnloadedBytes()) {
            return previous;
        }
        removeSize(previous);
        Size size = new Size(pair, group, chargedBytes, reserveBytes, pair.getUnloadedBytes());
        unloadedBytes += size.unloadedBytes();
        group.sizes.add(size);
        group.totalBytes += chargedBytes;
        reserves.add(size);
        return size;
    }

    void removeSize(@Nullable Size size) {
        if (size != null) {
            size.group().sizes.remove(size);
            size.group().totalBytes -= size.chargedBytes();
            reserves.remove(size);
            unloadedBytes -= size.unloadedBytes();
        }
    }

    /** Returns the size of all copies except the standbys. */
    long getServingBytes() {
        return owned.totalBytes + incoming.totalBytes;
    }

    /** Returns the same once all takeovers have loaded and all small books have grown. It limits the growth of books, and never drops one. */
    long getExpectedServingBytes() {
        return getServingBytes() + unloadedBytes + owned.getGrowthStepBytes() + incoming.getGrowthStepBytes();
    }

    boolean hasOnlyStandbys() {
        return owned.sizes.isEmpty() && incoming.sizes.isEmpty();
    }

    int getOwnedPairCount() {
        return owned.sizes.size();
    }

    long getLargestReserveBytes() {
        return reserves.isEmpty() ? 0 : reserves.last().reserveBytes();
    }
}
