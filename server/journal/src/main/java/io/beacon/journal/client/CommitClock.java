package io.beacon.journal.client;

import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Makes an event loop run one round per commit. An entry that arrives during a commit would wait for the replicas' running sync
 * anyway, so it waits in its socket instead, and shares the next round's wake-up, reads and writes. See journal/commit-clock.md.
 */
final class CommitClock {
    /** Bounds the delay of all other input. With a slower disk or network, more appends are therefore in flight. */
    private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Environment environment;
    private boolean enabled;
    private int uncommittedWriterCount;

    CommitClock(Environment environment) {
        this.environment = environment;
    }

    /** Call before any link opens. A later poller's append counts from the next call of the pollers. */
    void startClock() {
        enabled = true;
        environment.addPoller(() -> {
            if (uncommittedWriterCount > 0) {
                environment.deferRound(MAX_DEFERRAL_NANOS);
            }
            return false;
        });
    }

    void onLinkOpened(Connection connection) {
        if (enabled) {
            connection.prioritizeInput();
        }
    }

    /** Counts a writer from its first uncommitted entry until it has none, or closes. */
    void addUncommittedWriterCount(int difference) {
        uncommittedWriterCount += difference;
    }

    /** Call for a commit, and for every response that is not an acknowledgement. */
    void resumeRounds() {
        environment.resumeRounds();
    }
}
