package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;

import io.beacon.protocol.codec.RefusedGrowth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Converts the work that {@link PartitionAdmission} grants a pair to its gateway shards' credits. Cancels are served first,
 * and orders share the rest. Has no I/O; used on the event loop.
 */
public final class PairAdmission {

    /** A rate limit is exact, so it needs less queue than a measured drain rate does. */
    private static final long PACED_DELAY_NANOS = 3_000_000;

    /** A shard that has sent nothing for this long has no demand. */
    private static final long DEMAND_TIMEOUT_NANOS = 50_000_000;

    /** Cancels cannot take this share of the credits, so that a flood of them does not stop all orders. Cancels queue once they need more than the rest. */
    private static final double MIN_ORDER_SHARE = 0.05;

    private final WorkMeter workMeter = new WorkMeter();
    private final FairShare fairShare = new FairShare();
    private final OrderCreditShare creditShare = new OrderCreditShare();
    private final List<ShardDemand> shards = new ArrayList<>();
    private double grantedWork = Double.POSITIVE_INFINITY;
    private long windowNanos;
    private long periodStartNanos;
    private boolean saturated;
    private long commitLatencyNanos;
    private long offeredCommandCount;
    private long limitPerSecond;
    private boolean limitingCancels;

    /** The sequence up to which {@link #limitPerSecond} allowed sequencing at {@link #pacedNanos}. */
    private double pacedSequence;

    private long pacedNanos;
    private int orderCreditLimit = MAX_CREDIT_LIMIT;
    private int cancelCreditLimit = MAX_CREDIT_LIMIT;
    private long expectedDelayNanos;
    private boolean refusingOrders;
    private boolean largeCommandRunning;
    private boolean growthStepAvailable = true;
    private RefusedGrowth refusedGrowth = RefusedGrowth.NONE;
    private int maxOrderCredits = MAX_CREDIT_LIMIT;
    private boolean maxOrderCreditsChanged;

    /** Whether the list of the {@link PartitionAdmission} contains this pair. */
    boolean listed;

    /** Whether {@link PartitionAdmission} counts the pair as waiting for the matcher. */
    boolean waitingForMatcher;

    public WorkMeter getWorkMeter() {
        return workMeter;
    }

    public OrderCreditShare getCreditShare() {
        return creditShare;
    }

    /** Forgets the limits and the latency of an epoch that has ended. */
    public void endEpoch() {
        commitLatencyNanos = 0;
        refusingOrders = false;
        largeCommandRunning = false;
        growthStepAvailable = true;
        workMeter.setUnpublishedOutcomeCount(0);
        setLimitPerSecond(0, false);
    }

    /** offeredCount is the number of commands that reached the shard since its last report. */
    public void recordDemand(long nowNanos, ShardDemand shard, int orderCount, int cancelCount, int offeredCount) {
        shard.orderCount = orderCount;
        shard.cancelCount = cancelCount;
        shard.reportNanos = nowNanos;
        creditShare.recordDemand(nowNanos, orderCount);
        offeredCommandCount += offeredCount;
        if (!shard.listed) {
            shard.listed = true;
            shards.add(shard);
        }
    }

    public void setCommitLatencyNanos(long latencyNanos) {
        commitLatencyNanos = latencyNanos;
    }

    /**
     * Drains the pair no faster than entriesPerSecond, so that a migration's target catches up. 0 removes the limit. If
     * includesCancels is true, the excess cancels wait in their gateways; otherwise they may exceed the limit.
     */
    public void setLimitPerSecond(long entriesPerSecond, boolean includesCancels) {
        limitPerSecond = entriesPerSecond;
        limitingCancels = includesCancels;
        updateCredits();
    }

    /** Limits each shard's order credits, whatever the drain rate. */
    public void setMaxOrderCredits(long creditCount) {
        maxOrderCreditsChanged |= Math.min(creditCount, MAX_CREDIT_LIMIT) != maxOrderCredits;
        maxOrderCredits = (int) Math.min(creditCount, MAX_CREDIT_LIMIT);
    }

    public boolean hasMaxOrderCreditsChanged() {
        return maxOrderCreditsChanged;
    }

    /** Returns whether that limit has changed since the last call. */
    public boolean takeMaxOrderCreditsChanged() {
        boolean changed = maxOrderCreditsChanged;
        maxOrderCreditsChanged = false;
        return changed;
    }

    /** Makes gateways refuse every order on arrival, or ends that. Returns true if it is a change. */
    public boolean setRefusingOrders(boolean refusing) {
        boolean changed = refusing != refusingOrders;
        refusingOrders = refusing;
        return changed;
    }

    public boolean isRefusingOrders() {
        return refusingOrders;
    }

    /**
     * An unfinished command that has used the pair's whole grant delays every later one by an unknown time. Until it ends,
     * orders stay in the gateways, which can still refuse them. Returns true at the start and at the end of that limit.
     */
    public boolean updateLargeCommandLimit() {
        boolean wasRunning = largeCommandRunning;
        long entryWork = workMeter.getCurrentEntryWork();
        largeCommandRunning = entryWork > (wasRunning ? 0 : grantedWork);
        return largeCommandRunning != wasRunning;
    }

    /** Records whether the partition has the memory for the pair's next growth. Returns true if it is a change. */
    public boolean setGrowthStepAvailable(boolean available) {
        boolean changed = available != growthStepAvailable;
        growthStepAvailable = available;
        return changed;
    }

    /** Returns true if {@link #getRefusedGrowth} has changed. */
    public boolean updateRefusedGrowth(RefusedGrowth ownRefusal) {
        RefusedGrowth previous = refusedGrowth;
        refusedGrowth = growthStepAvailable ? ownRefusal : RefusedGrowth.ALL;
        return refusedGrowth != previous;
    }

    public RefusedGrowth getRefusedGrowth() {
        return refusedGrowth;
    }

    /**
     * Returns the last of the entries in (lastSequence, receivedSequence] that the rate limit lets the owner sequence now.
     * Entries beyond the credits are cancels that alone exceed the limit; they are held back only if it includes cancels.
     */
    public long paceSequence(long nowNanos, long lastSequence, long receivedSequence) {
        if (limitPerSecond == 0) {
            return receivedSequence;
        }
        double creditCount = getPacedCreditCount();
        pacedSequence += limitPerSecond * ((nowNanos - pacedNanos) / 1e9);
        pacedSequence = Math.max((double) lastSequence, Math.min(pacedSequence, lastSequence + 1 + creditCount));
        pacedNanos = nowNanos;
        double allowedSequence =
                limitingCancels ? pacedSequence : Math.max(pacedSequence, receivedSequence - creditCount);
        return Math.min(receivedSequence, (long) allowedSequence);
    }

    /** Returns how many orders each shard may have forwarded without a result, or 0 if it must refuse all. */
    public int getOrderCreditLimit() {
        return refusingOrders ? 0 : Math.min(largeCommandRunning ? 1 : orderCreditLimit, maxOrderCredits);
    }

    public int getCancelCreditLimit() {
        return cancelCreditLimit;
    }

    /** Returns how long a forwarded command waits for its result if all credits are used, or 0 without a limit. */
    public int getExpectedDelayMicros() {
        return (int) Math.min(expectedDelayNanos / 1000, Integer.MAX_VALUE);
    }

    /** Returns the commands that have reached gateways in this epoch, refused ones included. */
    public long getOfferedCommandCount() {
        return offeredCommandCount;
    }

    public long getThroughputPerSecond() {
        return (long) workMeter.getEntriesPerSecond();
    }

    long getCommitLatencyNanos() {
        return commitLatencyNanos;
    }

    void startPeriod(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    void endPeriod(long nowNanos) {
        workMeter.endPeriod(nowNanos - periodStartNanos);
        startPeriod(nowNanos);
        for (int index = shards.size() - 1; index >= 0; index--) {
            if (nowNanos - shards.get(index).reportNanos > DEMAND_TIMEOUT_NANOS + windowNanos) {
                shards.remove(index).listed = false;
            }
        }
    }

    boolean isIdle() {
        return shards.isEmpty() && !workMeter.isBacklogged() && computeDemandWork() < 1;
    }

    /** Returns the work that waits now, or that the pair is being served in one window if that is more. */
    double computeDemandWork() {
        long commandCount = 0;
        for (int index = 0; index < shards.size(); index++) {
            commandCount += (long) shards.get(index).orderCount + shards.get(index).cancelCount;
        }
        return Math.max(commandCount * workMeter.getWorkPerEntry(), workMeter.getWorkPerSecond() * getWindowSeconds());
    }

    /** Grants the work that the pair can be served in durationNanos. */
    void grantWork(double work, long durationNanos, boolean partitionSaturated) {
        grantedWork = work;
        windowNanos = durationNanos;
        saturated = partitionSaturated;
        updateCredits();
    }

    private double getPacedCreditCount() {
        return limitPerSecond * ((PACED_DELAY_NANOS + 2 * commitLatencyNanos) / 1e9);
    }

    private double getWindowSeconds() {
        return windowNanos / 1e9;
    }

    private void updateCredits() {
        double grantedCount = grantedWork / workMeter.getWorkPerEntry();
        double totalCount = limitPerSecond > 0 ? Math.min(grantedCount, getPacedCreditCount()) : grantedCount;
        cancelCreditLimit = computeFairLimit(limitingCancels ? totalCount : grantedCount, shard -> shard.cancelCount);
        double orderCount = totalCount;
        for (int index = 0; index < shards.size(); index++) {
            orderCount -= Math.min(shards.get(index).cancelCount, cancelCreditLimit);
        }
        orderCreditLimit =
                computeFairLimit(Math.max(orderCount, MIN_ORDER_SHARE * totalCount), shard -> shard.orderCount);
        expectedDelayNanos = saturated || orderCreditLimit < MAX_CREDIT_LIMIT ? windowNanos : 0;
    }

    private int computeFairLimit(double totalCount, ToDoubleFunction<ShardDemand> getDemand) {
        if (totalCount >= (double) MAX_CREDIT_LIMIT * Math.max(1, shards.size())) {
            return MAX_CREDIT_LIMIT;
        }
        double limit = fairShare.computeLimit(totalCount, shards, getDemand, shards.size());
        return (int) Math.min(Math.max(1, Math.ceil(limit)), MAX_CREDIT_LIMIT);
    }
}
