package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;

import io.beacon.protocol.codec.RefusedGrowth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.agrona.BitUtil;

/**
 * Converts a pair's share of its {@link AdmissionWindow} to the credits of its gateway shards. Cancels are served first, and orders
 * share the rest. Memory, a large command and a catch-up cap the result. Has no I/O; used on the event loop.
 */
public final class PairAdmission {
    /** A shard's order credits on a new pair. They grow with the results, so a burst cannot precede the first measurement. */
    private static final int INITIAL_CREDIT_COUNT = 256;

    /** The credits fall no further than this, so an ordinary pair that becomes idle sends nothing. */
    private static final int RETAINED_CREDIT_COUNT = 1024;

    /** The credits are this multiple of the recent results, rounded up. Those of a burst then quadruple in each round trip. */
    private static final double CREDIT_GROWTH_FACTOR = 2.25;

    /** A rate limit is exact, so it needs less queue than a measured capacity does. */
    private static final long PACED_DELAY_NANOS = 3_000_000;

    /** A shard that has sent nothing for this long has no demand. */
    private static final long DEMAND_TIMEOUT_NANOS = 50_000_000;

    /** Refusals keep the demand near the share, so it is below it at times. A shorter gap does not end a restriction. */
    private static final long RESTRICTION_TIMEOUT_NANOS = 100_000_000;

    /** Every change of a limit is a message to each shard, so a change by less than this share is omitted. */
    private static final double MIN_CHANGE_SHARE = 0.125;

    /** Cancels cannot take this share of the credits, so that a flood of them does not stop all orders. */
    private static final double MIN_ORDER_SHARE = 0.05;

    private final AdmissionWindow window;
    private final Consumer<PairAdmission> listPair;
    private final Runnable onCreditChange;
    private final WorkMeter workMeter = new WorkMeter();
    private final FairShare fairShare = new FairShare();
    private final OrderCreditShare creditShare = new OrderCreditShare();
    private final List<ShardDemand> shards = new ArrayList<>();
    private boolean listed;
    private boolean owned;
    private long shardExpiryNanos;
    private long reportedCommandCount;
    private long offeredCommandCount;
    private long pendingEntryCount;
    private boolean publisherBacklogged;
    private boolean restricted;
    private long restrictionEndNanos;

    private long commitLatencyNanos;
    private long limitPerSecond;
    private boolean limitingCancels;

    /** The sequence up to which {@link #limitPerSecond} allowed sequencing at {@link #pacedNanos}. */
    private double pacedSequence;

    private long pacedNanos;

    private int orderCreditLimit = MAX_CREDIT_LIMIT;
    private int cancelCreditLimit = MAX_CREDIT_LIMIT;
    private long expectedDelayNanos;
    private int burstCreditLimit = INITIAL_CREDIT_COUNT;
    private int maxOrderCredits = MAX_CREDIT_LIMIT;
    private boolean refusingOrders;
    private boolean largeCommandRunning;
    private boolean growthStepAvailable = true;
    private RefusedGrowth refusedGrowth = RefusedGrowth.NONE;

    /** What {@link #takeCreditChange} last found. */
    private int sentOrderCreditLimit;

    private int sentCancelCreditLimit;
    private long sentExpectedDelayNanos;

    /** Creates the credits of a publisher of past outcomes, which no gateway uses. */
    public PairAdmission() {
        this(new AdmissionWindow(), pair -> {}, () -> {});
    }

    PairAdmission(AdmissionWindow window, Consumer<PairAdmission> listPair, Runnable onCreditChange) {
        this.window = window;
        this.listPair = listPair;
        this.onCreditChange = onCreditChange;
    }

    public OrderCreditShare getCreditShare() {
        return creditShare;
    }

    /**
     * Call in each round of a pair that has a copy. A follower's replay sets the credits with which it starts as an owner.
     *
     * @param totalWork the matcher's work units plus the outcomes, from any origin
     * @param scanning whether some of the work is pending reports, which further commands would not increase
     */
    public void recordRound(
            long nowNanos, long appliedSequence, long committedSequence, long totalWork, boolean scanning) {
        workMeter.advanceTime(nowNanos);
        long work = workMeter.recordRound(appliedSequence, committedSequence, totalWork, scanning);
        window.recordWork(owned ? work : 0);
        updateBurstCreditLimit();
    }

    public void recordMissingCopy() {
        workMeter.recordMissingCopy();
    }

    /** Call at the end of an owner's round. entryCount is the entries that have arrived and are not published. */
    public void recordPendingEntries(long entryCount, boolean hasUnpublishedOutcomes) {
        owned = true;
        pendingEntryCount = entryCount;
        publisherBacklogged = hasUnpublishedOutcomes;
        if (!listed && entryCount > 0) {
            listed = true;
            listPair.accept(this);
        }
    }

    /** See {@link AdmissionWindow#recordResults}. The delay of a rate limit says nothing about the capacity. */
    public void recordResults(long entryCount, long commitDelayNanos, long resultDelayNanos) {
        window.recordResults(limitPerSecond == 0 ? entryCount : 0, commitDelayNanos, resultDelayNanos);
    }

    /**
     * orderCount and cancelCount are the shard's commands without a result, or 0 while none waits and the pair is not restricted.
     * offeredCount is the number of commands that reached the shard since its last report.
     */
    public void recordDemand(long nowNanos, ShardDemand shard, int orderCount, int cancelCount, int offeredCount) {
        reportedCommandCount += (long) orderCount + cancelCount - shard.orderCount - shard.cancelCount;
        shard.orderCount = orderCount;
        shard.cancelCount = cancelCount;
        shard.reportNanos = nowNanos;
        creditShare.recordDemand(nowNanos, Math.max(orderCount, offeredCount));
        offeredCommandCount += offeredCount;
        if (!shard.listed) {
            shard.listed = true;
            shards.add(shard);
        }
    }

    /** Forgets the limits and the measurements of an epoch that has ended. */
    public void endEpoch() {
        commitLatencyNanos = 0;
        refusingOrders = false;
        largeCommandRunning = false;
        growthStepAvailable = true;
        restricted = false;
        expireShards(Long.MAX_VALUE);
        owned = false;
        pendingEntryCount = 0;
        setLimitPerSecond(0, false);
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
        if (!restricted) {
            updateCredits(Double.POSITIVE_INFINITY);
        }
    }

    /** Limits each shard's order credits to what fits in memory. */
    public void setMaxOrderCredits(long creditCount) {
        maxOrderCredits = (int) Math.min(creditCount, MAX_CREDIT_LIMIT);
    }

    /** Makes gateways refuse every order on arrival, or ends that. */
    public void setRefusingOrders(boolean refusing) {
        refusingOrders = refusing;
    }

    public boolean isRefusingOrders() {
        return refusingOrders;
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

    /** Returns whether a credit limit or the expected delay differs from that of the last {@link #takeCreditChange}. */
    public boolean hasCreditChange() {
        return getOrderCreditLimit() != sentOrderCreditLimit
                || cancelCreditLimit != sentCancelCreditLimit
                || expectedDelayNanos != sentExpectedDelayNanos;
    }

    public boolean takeCreditChange() {
        boolean changed = hasCreditChange();
        sentOrderCreditLimit = getOrderCreditLimit();
        sentCancelCreditLimit = cancelCreditLimit;
        sentExpectedDelayNanos = expectedDelayNanos;
        return changed;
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
        int maxCount =
                Math.min(Math.min(burstCreditLimit, maxOrderCredits), largeCommandRunning ? 1 : MAX_CREDIT_LIMIT);
        return refusingOrders ? 0 : Math.min(orderCreditLimit, maxCount);
    }

    public int getCancelCreditLimit() {
        return cancelCreditLimit;
    }

    /** Returns how long a forwarded command waits for its result if all credits are used, or 0 without an overload or a rate limit. */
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

    void endPeriod(long nowNanos) {
        workMeter.advanceTime(nowNanos);
        updateBurstCreditLimit();
        if (nowNanos - shardExpiryNanos >= DEMAND_TIMEOUT_NANOS / 2) {
            shardExpiryNanos = nowNanos;
            expireShards(nowNanos - DEMAND_TIMEOUT_NANOS - window.getDurationNanos());
        }
    }

    boolean isBacklogged() {
        return pendingEntryCount > 0 && (workMeter.isBacklogged() || publisherBacklogged);
    }

    /** Returns whether the pair's demand has recently exceeded its share of the window. */
    boolean isRestricted() {
        return restricted;
    }

    double computePendingWork() {
        return pendingEntryCount * workMeter.getWorkPerEntry();
    }

    /** Returns the work of the commands without a result, here and in the gateways. */
    double computeDemandWork() {
        return Math.max(reportedCommandCount, pendingEntryCount) * workMeter.getWorkPerEntry();
    }

    /** work is the most that any pair of the window may have without a result. Returns true if the credits have changed. */
    boolean grantWork(long nowNanos, double work) {
        if (computeDemandWork() >= work) {
            restricted = true;
            restrictionEndNanos = nowNanos + RESTRICTION_TIMEOUT_NANOS;
        }
        restricted &= nowNanos - restrictionEndNanos < 0;
        // An unfinished command that fills the window delays every later one by an unknown time. Until it ends, orders
        // stay in
        // the gateways, which can still refuse them.
        largeCommandRunning = workMeter.getCurrentEntryWork() > (largeCommandRunning ? 0 : window.getWork());
        updateCredits(restricted ? work / workMeter.getWorkPerEntry() : Double.POSITIVE_INFINITY);
        boolean changed = owned && hasCreditChange();
        if (changed) {
            onCreditChange.run();
        }
        return changed;
    }

    /** Returns true if the pair needs no further period. */
    boolean tryUnlist() {
        listed = owned
                && (pendingEntryCount > 0
                        || !shards.isEmpty()
                        || restricted
                        || burstCreditLimit > RETAINED_CREDIT_COUNT);
        return !listed;
    }

    private void expireShards(long latestReportNanos) {
        for (int index = shards.size() - 1; index >= 0; index--) {
            ShardDemand shard = shards.get(index);
            if (shard.reportNanos <= latestReportNanos) {
                reportedCommandCount -= (long) shard.orderCount + shard.cancelCount;
                shard.orderCount = 0;
                shard.cancelCount = 0;
                shards.remove(index).listed = false;
            }
        }
    }

    /** The limit is a power of two, and falls late, so it rarely changes. */
    private void updateBurstCreditLimit() {
        int count = (int) Math.min(CREDIT_GROWTH_FACTOR * workMeter.getPeakEntryCount(), MAX_CREDIT_LIMIT);
        if (count > burstCreditLimit) {
            burstCreditLimit = BitUtil.findNextPositivePowerOfTwo(count);
        } else if (count < burstCreditLimit / 4 && burstCreditLimit > RETAINED_CREDIT_COUNT) {
            burstCreditLimit /= 2;
        }
    }

    private double getPacedCreditCount() {
        return limitPerSecond * ((PACED_DELAY_NANOS + 2 * commitLatencyNanos) / 1e9);
    }

    private void updateCredits(double grantedCount) {
        double totalCount = limitPerSecond > 0 ? Math.min(grantedCount, getPacedCreditCount()) : grantedCount;
        if (totalCount == Double.POSITIVE_INFINITY) {
            orderCreditLimit = MAX_CREDIT_LIMIT;
            cancelCreditLimit = MAX_CREDIT_LIMIT;
            expectedDelayNanos = largeCommandRunning ? window.getDurationNanos() : 0;
            return;
        }
        cancelCreditLimit = (int) omitSmallChange(
                cancelCreditLimit,
                computeFairLimit(limitingCancels ? totalCount : grantedCount, shard -> shard.cancelCount));
        double orderCount = totalCount;
        for (int index = 0; index < shards.size(); index++) {
            orderCount -= Math.min(shards.get(index).cancelCount, cancelCreditLimit);
        }
        orderCreditLimit = (int) omitSmallChange(
                orderCreditLimit,
                computeFairLimit(Math.max(orderCount, MIN_ORDER_SHARE * totalCount), shard -> shard.orderCount));
        expectedDelayNanos = omitSmallChange(expectedDelayNanos, window.getDurationNanos());
    }

    private static long omitSmallChange(long current, long next) {
        return Math.abs(next - current) < MIN_CHANGE_SHARE * current ? current : next;
    }

    private int computeFairLimit(double totalCount, ToDoubleFunction<ShardDemand> getDemand) {
        double limit = fairShare.computeLimit(totalCount, shards, getDemand, shards.size());
        return (int) Math.min(Math.max(1, Math.ceil(limit)), MAX_CREDIT_LIMIT);
    }
}
