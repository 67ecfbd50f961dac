package io.beacon.partition.lifecycle;

import io.beacon.matching.PageAllocator;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.Records;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Charges the copies of pairs to the budgets of pages and heap, and frees memory when they exceed one. */
public final class PageAccounting {
    private static final Logger LOG = LoggerFactory.getLogger(PageAccounting.class);

    private final MemoryBudget budget;
    private final long budgetBytes;
    private final long maxCopyCount;
    private final PageAllocator allocator;
    private final PairTable pairs;
    private final PairSizes sizes;

    private long checkedUsedBytes;
    private boolean growthStepsLimited;

    public PageAccounting(MemoryBudget budget, long heapBytes, PageAllocator allocator, PairTable pairs) {
        maxCopyCount = MemoryBudget.computeMaxCopyCount(heapBytes);
        this.budget = budget;
        budgetBytes = budget.pageBytes();
        this.allocator = allocator;
        this.pairs = pairs;
        sizes = pairs.getSizes();
    }

    /** Returns what remains after all copies and the headroom of the largest. It is negative during a shortage. */
    public long getAvailableBytes() {
        long availableBytes = computeAvailableBytes(true) - pairs.getRegenerationBytes();
        return hasHeapForStandby() ? availableBytes : Math.min(0, availableBytes);
    }

    /** Returns what an incoming owner may use. Standbys and regenerations yield to it. */
    public long getOwnerAvailableBytes() {
        long availableBytes = computeAvailableBytes(false);
        return sizes.getServingPairCount() < maxCopyCount ? availableBytes : Math.min(0, availableBytes);
    }

    public boolean hasHeapForStandby() {
        return pairs.getPairCount() < maxCopyCount;
    }

    /** Standbys yield to an incoming owner. Every login needs the session registry, so it is exempt. */
    public boolean hasHeapForOwner(int pairId) {
        PairLifecycle pair = pairs.findPair(pairId);
        return sizes.getServingPairCount() < maxCopyCount
                || (pair != null && !pair.isStandby())
                || pairId == Records.SESSION_REGISTRY_PAIR_ID;
    }

    /** Call it for a pair without {@link #hasHeapForOwner}. */
    public void refuseTakeover(PairLifecycle pair) {
        pair.refuseTakeover("the pair does not fit in heap_mebibytes: maxCopyCount=" + maxCopyCount);
    }

    private long computeAvailableBytes(boolean chargesStandbys) {
        long totalBytes = sizes.getServingBytes();
        long largestBytes = Math.max(sizes.owned.getLargestBytes(), sizes.incoming.getLargestBytes());
        if (chargesStandbys) {
            totalBytes += sizes.standbys.getTotalBytes()
                    + sizes.standbys.getGrowthStepBytes()
                    + sizes.owned.getGrowthStepBytes();
            largestBytes = Math.max(largestBytes, sizes.standbys.getLargestBytes());
        }
        return budgetBytes - totalBytes - MemoryBudget.computeHeadroomBytes(largestBytes);
    }

    /** Returns whether this partition's copy of the pair, if any, may be replaced by one of sizeBytes. In the reserve, every book here would refuse orders. */
    public boolean canHostPair(int pairId, long sizeBytes) {
        PairLifecycle pair = pairs.findPair(pairId);
        long addedBytes = sizeBytes - (pair == null ? 0 : pair.getChargedBytes());
        long standbyBytes = pair != null && pair.isStandby() ? pair.getChargedBytes() : 0;
        long servingBytes = sizes.getServingBytes();
        return hasHeapForOwner(pairId)
                && standbyBytes + MemoryBudget.computeRequiredBytes(addedBytes) <= getOwnerAvailableBytes()
                && standbyBytes + addedBytes <= budget.computeReserveLimitBytes(servingBytes, 0);
    }

    public void enforceBudgetIfUsageChanged() {
        if (allocator.getUsedBytes() != checkedUsedBytes) {
            enforceBudget();
        }
    }

    /** Gives up one kind of memory per call, and what traders miss least: standbys, then snapshots, then a pair. */
    public void enforceBudget() {
        checkedUsedBytes = allocator.getUsedBytes();
        long servingBytes = sizes.getServingBytes();
        PairLifecycle standby = sizes.standbys.findLargestPair();
        PairLifecycle incoming = sizes.incoming.findLargestPair();
        limitGrowth(sizes.getExpectedServingBytes());
        PairLifecycle excess = incoming != null ? incoming : sizes.owned.findLargestPair();
        if (standby != null && exceedsStandbyBudget()) {
            // Thousands of small books can grow in one round.
            for (; standby != null && exceedsStandbyBudget(); standby = sizes.standbys.findLargestPair()) {
                LOG.warn(
                        "dropped a standby for lack of memory: pairId={}, sizeBytes={}",
                        standby.getState().getPairId(),
                        standby.getChargedBytes());
                standby.release();
            }
        } else if (excess != null && servingBytes > budgetBytes) {
            excess.failPair("the pair does not fit in direct_memory_mebibytes: sizeBytes=" + excess.getChargedBytes()
                    + ", totalBytes=" + servingBytes + ", budgetBytes=" + budgetBytes);
        } else if (checkedUsedBytes > budgetBytes) {
            pairs.releaseTransientMemory();
        }
    }

    private boolean exceedsStandbyBudget() {
        return getAvailableBytes() < 0 || sizes.getCopyCount() > maxCopyCount;
    }

    /** The growth of other books can take an idle one to its limit, which its gateways must then learn. */
    private void limitGrowth(long servingBytes) {
        boolean usesReserve = budget.computeReserveLimitBytes(servingBytes, 0) == 0;
        sizes.owned.forEachPairAbove(usesReserve ? -1 : budgetBytes - servingBytes, PairLifecycle::scheduleRound);
        pairs.divideOrderCredits(budget.computeMaxOrderCredits(sizes.getCreditedServingBytes()));
        assignGrowthSteps();
    }

    /** All pairs can grow in one round, so one takes new sessions and transfer records only while a whole step is free for it. */
    private void assignGrowthSteps() {
        long freeBytes = budget.computeRefusableBytes(sizes.getServingBytes());
        boolean wasLimited = growthStepsLimited;
        growthStepsLimited = freeBytes < sizes.getTableStepBytes();
        if (growthStepsLimited || wasLimited) {
            for (PairSizes.Size size : sizes.owned.listSmallestFirst()) {
                freeBytes -= size.getTableStepBytes();
                size.pair().setGrowthStepAvailable(freeBytes >= 0);
            }
        }
    }
}
