package io.beacon.feed;

import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;

/**
 * Runs the timeouts of the sources that no {@link HeartbeatGroup} covers. While all owners are heard, a tick and a heartbeat
 * therefore visit no pair. Used on the environment's thread.
 */
final class StreamMonitor {
    /** The replicas may restart during a longer pause of this thread, which has not seen its links close yet. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int DELIVERY_WINDOW_TICK_COUNT = 5;

    private record OwnerKey(int partitionId, int journalGroup) {}

    private final Environment environment;
    private final RunClock clock;
    private final Runnable pauseListener;
    private final Set<LiveSource> uncoveredSources = new LinkedHashSet<>();
    private final Map<OwnerKey, HeartbeatGroup> ownerGroups = new LinkedHashMap<>();
    private long lastTickNanos;
    private long tickCount;
    private long maxDeliveryNanos;
    private long previousMaxDeliveryNanos;

    /** pauseListener runs in the first tick after a pause of the thread. */
    StreamMonitor(Environment environment, RunClock clock, Runnable pauseListener) {
        this.environment = environment;
        this.clock = clock;
        this.pauseListener = pauseListener;
        lastTickNanos = environment.getMonotonicNanos();
        environment.scheduleRepeating(LiveSource.TICK_NANOS, this::onTick);
    }

    void addSource(LiveSource source) {
        uncoveredSources.add(source);
    }

    void removeSource(LiveSource source) {
        uncoveredSources.remove(source);
    }

    Collection<LiveSource> getUncoveredSources() {
        return uncoveredSources;
    }

    boolean hasPausedSinceTick() {
        return environment.getMonotonicNanos() - lastTickNanos > MAX_PAUSE_NANOS;
    }

    void recordDelivery(long entryTimestampNanos) {
        maxDeliveryNanos = Math.max(maxDeliveryNanos, clock.getEpochNanos() - entryTimestampNanos);
    }

    /** Returns the highest age that a batch of about the last second had on arrival. It compares two clocks. */
    long getMaxDeliveryNanos() {
        return Math.max(maxDeliveryNanos, previousMaxDeliveryNanos);
    }

    /** The sources of stalledPairIds must have left their groups. */
    void onOwnerHeartbeat(int partitionId, long maxAgeNanos, IntHashSet stalledGroups, IntHashSet stalledPairIds) {
        ownerGroups.forEach((key, group) -> {
            if (key.partitionId() == partitionId && !stalledGroups.contains(key.journalGroup())) {
                group.recordHeartbeat(maxAgeNanos);
            }
        });
        for (LiveSource source : List.copyOf(uncoveredSources)) {
            int journalGroup = source.getPair().journalGroup();
            if (source.isServedBy(partitionId)
                    && !stalledGroups.contains(journalGroup)
                    && !stalledPairIds.contains(source.getPair().pairId())) {
                HeartbeatGroup group = ownerGroups.computeIfAbsent(
                        new OwnerKey(partitionId, journalGroup), unused -> new HeartbeatGroup(clock, 0));
                group.recordHeartbeat(maxAgeNanos);
                source.joinGroup(group);
                source.announceEnd();
            }
        }
    }

    private void onTick() {
        if (hasPausedSinceTick()) {
            pauseListener.run();
        }
        lastTickNanos = environment.getMonotonicNanos();
        for (HeartbeatGroup group : ownerGroups.values()) {
            if (group.getSilenceNanos() > LiveSource.HEARTBEAT_TIMEOUT_NANOS) {
                group.releaseSources();
            }
            group.reportLagChange();
        }
        List.copyOf(uncoveredSources).forEach(LiveSource::onTick);
        if (++tickCount % DELIVERY_WINDOW_TICK_COUNT == 0) {
            previousMaxDeliveryNanos = maxDeliveryNanos;
            maxDeliveryNanos = 0;
        }
    }
}
