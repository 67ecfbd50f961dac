package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.Overview.Takeover;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The takeovers, migrations, outages and halts that this coordinator has observed. It is for display only. */
final class IncidentLog {
    private static final int MAX_TAKEOVER_COUNT = 1000;

    final OutageLog outages = new OutageLog(false);

    /** Separate from outages, because a halt can last for days and would absorb them. */
    final OutageLog halts = new OutageLog(true);

    final FailoverLog failovers = new FailoverLog();
    final RecentMigrations migrations = new RecentMigrations();

    private final Deque<Takeover> takeovers = new ArrayDeque<>();
    private final Map<Integer, Takeover> lastTakeoversByPairId = new HashMap<>();

    /** Ignores null, and a takeover that is already its pair's last. */
    void addTakeover(@Nullable Takeover takeover) {
        if (takeover != null && !takeover.equals(lastTakeoversByPairId.put(takeover.pairId(), takeover))) {
            failovers.addTakeover(takeover);
            takeovers.addLast(takeover);
            if (takeovers.size() > MAX_TAKEOVER_COUNT) {
                takeovers.removeFirst();
            }
        }
    }

    List<Takeover> listTakeovers() {
        return List.copyOf(takeovers);
    }
}
