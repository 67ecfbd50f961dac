package io.beacon.partition.context;

import io.beacon.runtime.Environment;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The owned pairs whose takeover would replay far more than a checkpoint interval. Such a pair reports itself in every tick. */
public final class MissingCheckpoints {
    /** A pair that has left this partition sends no further report. */
    private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Environment environment;
    private final TreeMap<Integer, Long> reportNanosByPairId = new TreeMap<>();

    MissingCheckpoints(Environment environment) {
        this.environment = environment;
    }

    public void reportPair(int pairId, boolean missing) {
        if (missing) {
            reportNanosByPairId.put(pairId, environment.getMonotonicNanos());
        } else if (!reportNanosByPairId.isEmpty()) {
            reportNanosByPairId.remove(pairId);
        }
    }

    public int countPairs() {
        long nowNanos = environment.getMonotonicNanos();
        reportNanosByPairId.values().removeIf(reportNanos -> nowNanos - reportNanos > REPORT_EXPIRY_NANOS);
        return reportNanosByPairId.size();
    }

    public @Nullable String getDegradedReason() {
        return countPairs() == 0
                ? null
                : "no recent checkpoint, so a takeover would be slow: pairCount=" + reportNanosByPairId.size()
                        + ", firstPairId=" + reportNanosByPairId.firstKey();
    }
}
