package io.beacon.partition;

import io.beacon.matching.PageAllocator;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.codec.PairRole;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Charges the copies of pairs to the page budget, and frees memory when they exceed it. */
final class PageAccounting {
    private static final Logger LOG = LoggerFactory.getLogger(PageAccounting.class);

    private final long budgetBytes;
    private final PageAllocator allocator;
    private final PairTable pairs;
    private final FinalCheckpoints finalCheckpoints;
    private long checkedUsedBytes;

    PageAccounting(MemoryBudget budget, PageAllocator allocator, PairTable pairs, FinalCheckpoints finalCheckpoints) {
        budgetBytes = budget.pageBytes();
        this.allocator = allocator;
        this.pairs = pairs;
        this.finalCheckpoints = finalCheckpoints;
    }

    /** Returns what remains after all copies and the headroom of the largest. It is negative during a shortage. */
    long getAvailableBytes() {
        long totalBytes = 0;
        long largestBytes = 0;
        for (HostedPair pair : pairs.getPairs()) {
            totalBytes += pair.getChargedBytes();
            largestBytes = Math.max(largestBytes, pair.getChargedBytes());
        }
        return budgetBytes - totalBytes - MemoryBudget.computeHeadroomBytes(largestBytes);
    }

    /** Returns whether this partition's copy of the pair, if any, may be replaced by one of sizeBytes. */
    boolean canHostPair(int pairId, long sizeBytes) {
        HostedPair pair = pairs.findPair(pairId);
        long addedBytes = sizeBytes - (pair == null ? 0 : pair.getChargedBytes());
        return MemoryBudget.computeRequiredBytes(addedBytes) <= getAvailableBytes();
    }

    void enforceBudgetIfUsageChanged() {
        if (allocator.getUsedBytes() != checkedUsedBytes) {
            enforceBudget();
        }
    }

    /** Gives up at most one thing per call, and what traders miss least: a standby, then snapshots, then a pair. */
    void enforceBudget() {
        checkedUsedBytes = allocator.getUsedBytes();
        long servingBytes = 0;
        HostedPair standby = null;
        HostedPair incoming = null;
        HostedPair owned = null;
        for (HostedPair pair : pairs.getPairs()) {
            if (pair.getRole() == PairRole.STANDBY || pair.getRole() == PairRole.LOADING) {
                standby = selectLarger(standby, pair);
                continue;
            }
            servingBytes += pair.getChargedBytes();
            if (pair instanceof OwnedPair) {
                owned = selectLarger(owned, pair);
            } else {
                incoming = selectLarger(incoming, pair);
            }
        }
        limitGrowth(servingBytes);
        HostedPair excess = incoming != null ? incoming : owned;
        if (standby != null && getAvailableBytes() < 0) {
            LOG.warn(
                    "dropped a standby for lack of memory: pairId={}, sizeBytes={}",
                    standby.getPairId(),
                    standby.getChargedBytes());
            standby.release();
        } else if (excess != null && servingBytes > budgetBytes) {
            pairs.failPair(
                    excess,
                    "the pair does not fit in direct_memory_mebibytes: sizeBytes=" + excess.getChargedBytes()
                            + ", totalBytes=" + servingBytes + ", budgetBytes=" + budgetBytes);
        } else if (checkedUsedBytes > budgetBytes) {
            finalCheckpoints.cancelAllStores();
            for (HostedPair pair : pairs.getPairs()) {
                pair.releaseTransientMemory();
            }
        }
    }

    private void limitGrowth(long servingBytes) {
        for (HostedPair pair : pairs.getPairs()) {
            if (pair instanceof OwnedPair owned) {
                owned.setSizeLimitBytes(
                        MemoryBudget.computeConsumerLimit(budgetBytes, servingBytes, pair.getChargedBytes()));
            }
        }
    }

    private static HostedPair selectLarger(@Nullable HostedPair first, HostedPair second) {
        return first == null || second.getChargedBytes() > first.getChargedBytes() ? second : first;
    }
}
