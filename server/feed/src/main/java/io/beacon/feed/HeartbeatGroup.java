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

    /** A heartbeat shows that each source was complete at most maxStalenessNanos earlier. */
    HeartbeatGroup(RunClock clock, long maxStalenessNanos) {
        this.clock = clock;
        this.maxStalenessNanos = maxStalenessNanos;
    }

    void recordHeartbeat() {
        heartbeatNanos = clock.getNanos();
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
