package io.beacon.journal.client;

import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Makes an event loop run one round per commit. An entry that arrives during a commit would wait for the replicas' running sync
 * anyway, so it waits in its socket instead, and shares the next round's wake-up, reads and writes. See journal/commit-clock.md.
 */
final class CommitClock {
    /** Bounds the delay of all other input. With a slower disk or network, several appends are therefore in flight. */
    static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Environment environment;
    private boolean enabled;
    private int uncommittedWriterCount;

    CommitClock(Environment environment) {
        this.environment = environment;
    }

    /** Call before any link opens. */
    void startClock() {
        enabled = true;
        environment.addPoller(() -> {
            deferRound();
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
        if (enabled && difference > 0) {
            deferRound(); // The poller may have run before the append.
        }
    }

    /** Call for a commit, and for every response that is not an acknowledgement. */
    void resumeRounds() {
        environment.resumeRounds();
    }

    private void deferRound() {
        if (uncommittedWriterCount > 0) {
            environment.deferRound(MAX_DEFERRAL_NANOS);
        }
    }
}
