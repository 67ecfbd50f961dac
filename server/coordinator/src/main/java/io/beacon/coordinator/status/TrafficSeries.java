package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.Overview;
import io.beacon.runtime.metrics.LatencyBuckets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The traffic of one pair or of the venue: the open second's histogram, and a ring of closed seconds. */
public final class TrafficSeries {
    static final int SAMPLE_CAPACITY = 600;
    private static final int LATENCY_LIMIT_MICROS = 50_000;

    final long[] ackCounts = new long[LatencyBuckets.BUCKET_COUNT];
    long refusedCount;
    long waitingNanos;

    private final int pairId;
    /** The time from each sample to the next, which takes a quarter of the memory of a timestamp. */
    private final short[] intervalsMillis = new short[SAMPLE_CAPACITY];

    private final int[] commandsPerSecond = new int[SAMPLE_CAPACITY];
    private final int[] p99Micros = new int[SAMPLE_CAPACITY];
    private final int[] refusedCounts = new int[SAMPLE_CAPACITY];
    private long latestEpochMillis;
    private boolean hasAcks;
    private int nextIndex;
    private int sampleCount;
    private long totalRefusedCount;
    private Overview.Traffic latest;

    public TrafficSeries(int pairId) {
        this.pairId = pairId;
        latest = new Overview.Traffic(pairId, 0, 0, 0, 0, 0, 0);
    }

    static int getPercentileMicros(long[] counts, int percentile) {
        return limitToInt(LatencyBuckets.getPercentileNanos(counts, percentile) / 1000);
    }

    void addAcks(int bucketIndex, long ackCount) {
        ackCounts[bucketIndex] += ackCount;
        hasAcks = true;
    }

    void addOpenSecond(TrafficSeries other) {
        for (int index = 0; other.hasAcks && index < ackCounts.length; index++) {
            addAcks(index, other.ackCounts[index]);
        }
        refusedCount += other.refusedCount;
        waitingNanos = Math.max(waitingNanos, other.waitingNanos);
    }

    void closeSecond(long nowEpochMillis, double rate) {
        int index = nextIndex;
        nextIndex = (nextIndex + 1) % SAMPLE_CAPACITY;
        sampleCount = Math.min(sampleCount + 1, SAMPLE_CAPACITY);
        long recentRefusedCount = latest.recentRefusedCount() - refusedCounts[index];
        int replacedP99Micros = p99Micros[index];
        intervalsMillis[Math.floorMod(index - 1, SAMPLE_CAPACITY)] =
                (short) Math.max(0, Math.min(nowEpochMillis - latestEpochMillis, Short.MAX_VALUE));
        intervalsMillis[index] = 0;
        latestEpochMillis = nowEpochMillis;
        commandsPerSecond[index] = limitToInt(Math.round(rate));
        p99Micros[index] = hasAcks ? getPercentileMicros(ackCounts, 99) : 0;
        refusedCounts[index] = limitToInt(refusedCount);
        totalRefusedCount += refusedCount;
        boolean worstExpired = replacedP99Micros > 0 && replacedP99Micros == latest.worstP99Micros();
        latest = new Overview.Traffic(
                pairId,
                hasAcks ? getPercentileMicros(ackCounts, 50) : 0,
                p99Micros[index],
                limitToInt(waitingNanos / 1000),
                refusedCounts[index],
                worstExpired
                        ? Arrays.stream(p99Micros).max().orElseThrow()
                        : Math.max(latest.worstP99Micros(), p99Micros[index]),
                recentRefusedCount + refusedCounts[index]);
        if (hasAcks) {
            Arrays.fill(ackCounts, 0);
            hasAcks = false;
        }
        refusedCount = 0;
        waitingNanos = 0;
    }

    Overview.Traffic getLatest() {
        return latest;
    }

    /** Returns whether the last second was slow, or a command was refused in the last 10 minutes. */
    boolean isDegraded() {
        return latest.recentRefusedCount() > 0
                || Math.max(latest.p99Micros(), latest.waitingMicros()) > LATENCY_LIMIT_MICROS;
    }

    long getTotalRefusedCount() {
        return totalRefusedCount;
    }

    Overview.TrafficHistory copyHistory(List<Overview.Outage> outages, List<Overview.Outage> halts) {
        long[] epochMillis =
                listIndexes().mapToLong(index -> intervalsMillis[index]).toArray();
        long sampleEpochMillis = latestEpochMillis;
        for (int index = epochMillis.length - 1; index >= 0; index--) {
            sampleEpochMillis -= epochMillis[index];
            epochMillis[index] = sampleEpochMillis;
        }
        return new Overview.TrafficHistory(
                epochMillis,
                listIndexes().map(index -> commandsPerSecond[index]).toArray(),
                listIndexes().map(index -> p99Micros[index]).toArray(),
                listIndexes().map(index -> refusedCounts[index]).toArray(),
                outages,
                halts);
    }

    private IntStream listIndexes() {
        return IntStream.range(nextIndex - sampleCount, nextIndex).map(index -> Math.floorMod(index, SAMPLE_CAPACITY));
    }

    private static int limitToInt(long value) {
        return (int) Math.min(value, Integer.MAX_VALUE);
    }
}
