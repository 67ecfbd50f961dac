package io.beacon.feed;

import io.beacon.runtime.RunClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The sources that one heartbeat shows to be complete: those of one owner and journal group, or those of one relay. */
final class HeartbeatGroup {
    private final RunClock clock;
    private final long maxStalenessNanos;
    private final Set<LiveSource> sources = new LinkedHashSet<>();
    private long heartbeatNanos = RunClock.NEVER;
    private long earliestSendNanos = RunClock.NEVER;
    private boolean lagging;

    /** A heartbeat shows that each source was complete at most maxStalenessNanos earlier. */
    HeartbeatGroup(RunClock clock, long maxStalenessNanos) {
        this.clock = clock;
        this.maxStalenessNanos = maxStalenessNanos;
    }

    /** The heartbeat has been under way for at most maxAgeNanos. */
    void recordHeartbeat(long maxAgeNanos) {
        heartbeatNanos = clock.getNanos();
        earliestSendNanos = heartbeatNanos - maxAgeNanos;
    }

    /** Returns a time before which the last heartbeat was not sent. */
    long getEarliestSendNanos() {
        return earliestSendNanos;
    }

    /** Notifies the sources when the heartbeats start or cease to arrive too late. Call it in each tick. */
    void reportLagChange() {
        if (lagging != clock.getNanos() - earliestSendNanos > LiveSource.MAX_STALENESS_NANOS) {
            lagging = !lagging;
            List.copyOf(sources).forEach(LiveSource::onLagChange);
        }
    }

    long getHeartbeatNanos() {
        return heartbeatNanos;
    }

    /** Returns a time at which every source was complete. */
    long getCompleteNanos() {
        return heartbeatNanos - maxStalenessNanos;
    }

    long getSilenceNanos() {
        return clock.getNanos() - heartbeatNanos;
    }

    void addSource(LiveSource source) {
        sources.add(source);
    }

    void removeSource(LiveSource source) {
        sources.remove(source);
    }

    /** Ends the coverage of all sources, because the heartbeats have stopped. */
    void releaseSources() {
        if (!sources.isEmpty()) {
            List.copyOf(sources).forEach(LiveSource::onHeartbeatLost);
        }
    }
}
