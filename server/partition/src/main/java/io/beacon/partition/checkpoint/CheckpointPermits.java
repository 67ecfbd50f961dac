package io.beacon.partition.checkpoint;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Limits a partition's concurrent checkpoint stores, each of which holds about 2 MB of heap. Pairs are served in the order of their requests. */
public final class CheckpointPermits {
    static final int MAX_STORE_COUNT = 8;

    private final Set<CheckpointSchedule> holders = new HashSet<>();

    /** The tick of each waiting pair's latest request, in the order of their first requests. */
    private final Map<CheckpointSchedule, Long> requestTicks = new LinkedHashMap<>();

    private long tickCount;

    /** Call before the pairs' ticks. A pair that did not repeat its request in the previous tick leaves the queue. */
    public void onTick() {
        requestTicks.values().removeIf(tick -> tick < tickCount);
        tickCount++;
    }

    boolean tryAcquirePermit(CheckpointSchedule schedule) {
        requestTicks.put(schedule, tickCount);
        if (requestTicks.keySet().stream()
                .limit(MAX_STORE_COUNT - holders.size())
                .noneMatch(schedule::equals)) {
            return false;
        }
        requestTicks.remove(schedule);
        holders.add(schedule);
        return true;
    }

    void releasePermit(CheckpointSchedule schedule) {
        holders.remove(schedule);
    }
}
