package io.beacon.partition.lifecycle;

import io.beacon.matching.PageAllocator;
import io.beacon.partition.memory.MemoryBudget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Charges the copies of pairs to the page budget, and frees memory when they exceed it. */
public final class PageAccounting {
    private static final Logger LOG = LoggerFactory.getLogger(PageAccounting.class);

    private final MemoryBudget budget;
    private final long budgetBytes;
    private final PageAllocator allocator;
    private final PairTable pairs;

    private long checkedUsedBytes;

    public PageAccounting(MemoryBudget budget, PageAllocator allocator, PairTable pairs) {
        this.budget = budget;
        budgetBytes = budget.pageBytes();
        this.allocator = allocator;
        this.pairs = pairs;
    }

    /** Returns what remains after all copies and the headroom of the largest. It is negative during a shortage. */
    public long getAvailableBytes() {
        return computeAvailableBytes(true) - pairs.getRegenerationBytes();
    }

    /** Returns what an incoming owner may use. Standbys and regenerations yield to it. */
    public long getOwnerAvailableBytes() {
        return computeAvailableBytes(false);
    }

    private long computeAvailableBytes(boolean chargesStandbys) {
        long totalBytes = 0;
        long largestBytes = 0;
        for (PairLifecycle pair : pairs.getPairs()) {
            if (chargesStandbys || !pair.isStandby()) {
                totalBytes += pair.getChargedBytes();
                largestBytes = Math.max(largestBytes, pair.getChargedBytes());
            }
        }
        return budgetBytes - totalBytes - MemoryBudget.computeHeadroomBytes(largestBytes);
    }

    /** Returns whether this partition's copy of the pair, if any, may be replaced by one of sizeBytes. In the reserve, every book here would refuse orders. */
    public boolean canHostPair(int pairId, long sizeBytes) {
        PairLifecycle pair = pairs.findPair(pairId);
        long addedBytes = sizeBytes - (pair == null ? 0 : pair.getChargedBytes());
        long standbyBytes = pair != null && pair.isStandby() ? pair.getChargedBytes() : 0;
        long servingBytes = Arrays.stream(pairs.getPairs())
                .filter(other -> !other.isStandby())
                .mapToLong(PairLifecycle::getChargedBytes)
                .sum();
        return standbyBytes + MemoryBudget.computeRequiredBytes(addedBytes) <= getOwnerAvailableBytes()
                && standbyBytes + addedBytes <= budget.computeReserveLimitBytes(servingBytes, 0);
    }

    public void enforceBudgetIfUsageChanged() {
        if (allocator.getUsedBytes() != checkedUsedBytes) {
            enforceBudget();
        }
    }

    /** Gives up at most one thing per call, and what traders miss least: a standby, then snapshots, then a pair. */
    public void enforceBudget() {
        checkedUsedBytes = allocator.getUsedBytes();
        long servingBytes = 0;
        PairLifecycle standby = null;
        PairLifecycle incoming = null;
        PairLifecycle owned = null;
        for (PairLifecycle pair : pairs.getPairs()) {
            if (pair.isStandby()) {
                standby = selectLarger(standby, pair);
                continue;
            }
            servingBytes += pair.getChargedBytes();
            if (pair.getState() instanceof OwnedPair) {
                owned = selectLarger(owned, pair);
            } else {
                incoming = selectLarger(incoming, pair);
            }
        }
        limitGrowth(servingBytes);
        PairLifecycle excess = incoming != null ? incoming : owned;
        if (standby != null && getAvailableBytes() < 0) {
            LOG.warn(
                    "dropped a standby for lack of memory: pairId={}, sizeBytes={}",
                    standby.getState().getPairId(),
                    standby.getChargedBytes());
            standby.release();
        } else if (excess != null && servingBytes > budgetBytes) {
            excess.failPair("the pair does not fit in direct_memory_mebibytes: sizeBytes=" + excess.getChargedBytes()
                    + ", totalBytes=" + servingBytes + ", budgetBytes=" + budgetBytes);
        } else if (checkedUsedBytes > budgetBytes) {
            pairs.releaseTransientMemory();
        }
    }

    private void limitGrowth(long servingBytes) {
        for (PairLifecycle pair : pairs.getPairs()) {
            if (pair.getState() instanceof OwnedPair owned) {
                owned.setSizeLimitBytes(
                        MemoryBudget.computeConsumerLimit(budgetBytes, servingBytes, pair.getChargedBytes()),
                        budget.computeReserveLimitBytes(servingBytes, pair.getChargedBytes()));
            }
        }
        pairs.divideOrderCredits(budget.computeMaxOrderCredits(servingBytes));
    }

    private static PairLifecycle selectLarger(@Nullable PairLifecycle first, PairLifecycle second) {
        return first == null || second.getChargedBytes() > first.getChargedBytes() ? second : first;
    }
}
