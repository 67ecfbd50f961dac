package io.beacon.feed.statistics;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Passes the current statistics from the feed's thread to that of market data, and requests for the missing ones back. Thread safe. */
public final class SharedStatistics {
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<Integer, TradeStatistics> statisticsByPairId = new ConcurrentHashMap<>();
    private final Map<Integer, Long> sequencesByPairId = new ConcurrentHashMap<>();
    private final Set<Integer> requestedPairIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Integer> discardCountsByPairId = new ConcurrentHashMap<>();
    private volatile long heartbeatNanos;

    /** Returns null unless the pair's statistics are current. The feed then recomputes them for as long as the calls repeat. */
    public @Nullable TradeStatistics requestStatistics(int pairId, long monotonicNanos) {
        TradeStatistics statistics = statisticsByPairId.get(pairId);
        if (statistics == null) {
            requestedPairIds.add(pairId);
        }
        return monotonicNanos - heartbeatNanos <= MAX_SILENCE_NANOS ? statistics : null;
    }

    /** Returns an outcome sequence up to which the result of a later {@link #requestStatistics} has every trade. */
    public long getSequence(int pairId) {
        return sequencesByPairId.getOrDefault(pairId, 0L);
    }

    /** statistics has the trades up to the outcome sequence, or is null if the pair's statistics are not current. */
    public void setStatistics(int pairId, @Nullable TradeStatistics statistics, long sequence) {
        statisticsByPairId.compute(pairId, (key, previous) -> statistics);
        sequencesByPairId.put(pairId, sequence);
    }

    /** Withdraws statistics that include trades of a lost history. */
    public void discardStatistics(int pairId) {
        statisticsByPairId.remove(pairId);
        sequencesByPairId.remove(pairId);
        discardCountsByPairId.merge(pairId, 1, Integer::sum);
    }

    /** Returns how often the pair's statistics have been discarded. */
    public int getDiscardCount(int pairId) {
        return discardCountsByPairId.getOrDefault(pairId, 0);
    }

    /** Records that the feed's thread has updated all pairs. */
    public void recordHeartbeat(long monotonicNanos) {
        heartbeatNanos = monotonicNanos;
    }

    public void takeRequests(IntConsumer consumer) {
        requestedPairIds.removeIf(pairId -> {
            consumer.accept(pairId);
            return true;
        });
    }
}
