package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The owner's half of admission control. A forwarded command can be neither refused nor overtaken, so all shards together
 * get only the credits that the pair drains in the target delay and a round trip. Cancels are served first, and orders
 * share the rest. Has no I/O; used on the event loop. See docs/overload.md and journal/admission.md.
 */
public final class PairAdmission {
    private static final long TARGET_DELAY_NANOS = 8_000_000;

    /** A shard that has sent nothing for this long has no demand. */
    private static final long DEMAND_TIMEOUT_NANOS = 50_000_000;

    /** Lets the measured rate recover after one long command. */
    private static final int MIN_TOTAL_CREDIT_COUNT = 256;

    /** Cancels cannot take this share of the credits, so that a flood of them does not stop all orders. Cancels queue once they need more than the rest. */
    private static final double MIN_ORDER_SHARE = 0.05;

    private final DrainRate drainRate;
    private final List<ShardDemand> shards = new ArrayList<>();
    private int[] sortedDemands = new int[0];
    private long roundTripNanos;
    private long offeredCommandCount;
    private long limitPerSecond;

    /** The sequence up to which {@link #limitPerSecond} allowed sequencing at {@link #pacedNanos}. */
    private double pacedSequence;

    private long pacedNanos;
    private int orderCreditLimit = MAX_CREDIT_LIMIT;
    private int cancelCreditLimit = MAX_CREDIT_LIMIT;
    private long expectedDelayNanos;
    private boolean refusingOrders;

    public PairAdmission(long nowNanos, long appliedSequence, long loopBusyNanos) {
        drainRate = new DrainRate(nowNanos, appliedSequence, loopBusyNanos);
    }

    /** offeredCount is the number of commands that reached the shard since its last report. */
    public void recordDemand(long nowNanos, ShardDemand shard, int orderCount, int cancelCount, int offeredCount) {
        shard.orderCount = orderCount;
        shard.cancelCount = cancelCount;
        shard.reportNanos = nowNanos;
        offeredCommandCount += offeredCount;
        if (!shard.listed) {
            shard.listed = true;
            shards.add(shard);
        }
    }

    /** matcherIdle is whether every committed entry of the pair has been applied. loopBusyNanos is cumulative. */
    public void recordRound(
            long nowNanos, long appliedSequence, boolean matcherIdle, long loopBusyNanos, long commitLatencyNanos) {
        if (!drainRate.recordRound(nowNanos, appliedSequence, matcherIdle, loopBusyNanos)) {
            return;
        }
        // A gateway is assumed to be as far away as the journal. Saturation would add its own queue to the latency.
        if (!drainRate.isSaturated() || roundTripNanos == 0) {
            roundTripNanos = 2 * commitLatencyNanos;
        }
        for (int index = shards.size() - 1; index >= 0; index--) {
            if (nowNanos - shards.get(index).reportNanos > DEMAND_TIMEOUT_NANOS + roundTripNanos) {
                shards.remove(index).listed = false;
            }
        }
        updateCredits();
    }

    /** Drains the pair no faster than this, so that a migration's target catches up. 0 removes the limit. */
    public void setLimitPerSecond(long entriesPerSecond) {
        limitPerSecond = entriesPerSecond;
        updateCredits();
    }

    /** Makes gateways refuse every order on arrival, or ends that. Returns true if it is a change. */
    public boolean setRefusingOrders(boolean refusing) {
        boolean changed = refusing != refusingOrders;
        refusingOrders = refusing;
        return changed;
    }

    /**
     * Returns the last of the entries in (lastSequence, receivedSequence] that the rate limit lets the owner sequence now.
     * Entries beyond the credits are cancels that alone exceed the limit; they are not held back.
     */
    public long paceSequence(long nowNanos, long lastSequence, long receivedSequence) {
        if (limitPerSecond == 0) {
            return receivedSequence;
        }
        double creditCount = limitPerSecond * getWindowSeconds();
        pacedSequence += limitPerSecond * ((nowNanos - pacedNanos) / 1e9);
        pacedSequence = Math.max((double) lastSequence, Math.min(pacedSequence, lastSequence + 1 + creditCount));
        pacedNanos = nowNanos;
        return Math.min(receivedSequence, (long) Math.max(pacedSequence, receivedSequence - creditCount));
    }

    /** Returns how many orders each shard may have forwarded without a result, or 0 if it must refuse all. */
    public int getOrderCreditLimit() {
        return refusingOrders ? 0 : orderCreditLimit;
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
        return (long) drainRate.getThroughputPerSecond();
    }

    private double getWindowSeconds() {
        return (TARGET_DELAY_NANOS + roundTripNanos) / 1e9;
    }

    private void updateCredits() {
        double totalCount = Math.max(MIN_TOTAL_CREDIT_COUNT, drainRate.getCapacityPerSecond() * getWindowSeconds());
        cancelCreditLimit = computeFairLimit(totalCount, shard -> shard.cancelCount);
        if (limitPerSecond > 0) {
            totalCount = Math.min(totalCount, limitPerSecond * getWindowSeconds());
        }
        double orderCount = totalCount;
        for (int index = 0; index < shards.size(); index++) {
            orderCount -= Math.min(shards.get(index).cancelCount, cancelCreditLimit);
        }
        orderCreditLimit =
                computeFairLimit(Math.max(orderCount, MIN_ORDER_SHARE * totalCount), shard -> shard.orderCount);
        expectedDelayNanos = drainRate.isSaturated() || orderCreditLimit < MAX_CREDIT_LIMIT
                ? TARGET_DELAY_NANOS + roundTripNanos
                : 0;
    }

    /** Returns the max-min fair limit per shard: what one shard does not demand, the others share equally. */
    private int computeFairLimit(double totalCount, ToIntFunction<ShardDemand> getDemand) {
        int shardCount = shards.size();
        if (totalCount >= (double) MAX_CREDIT_LIMIT * Math.max(1, shardCount)) {
            return MAX_CREDIT_LIMIT;
        }
        if (sortedDemands.length < shardCount) {
            sortedDemands = new int[shardCount];
        }
        for (int index = 0; index < shardCount; index++) {
            sortedDemands[index] = getDemand.applyAsInt(shards.get(index));
        }
        Arrays.sort(sortedDemands, 0, shardCount);
        double remainingCount = totalCount;
        double limit = totalCount;
        for (int index = 0; index < shardCount; index++) {
            limit = remainingCount / (shardCount - index);
            if (sortedDemands[index] > limit) {
                break;
            }
            remainingCount -= sortedDemands[index];
            limit = sortedDemands[index] + remainingCount / shardCount;
        }
        return (int) Math.min(Math.max(1, Math.ceil(limit)), MAX_CREDIT_LIMIT);
    }
}
