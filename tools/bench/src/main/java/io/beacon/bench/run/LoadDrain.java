package io.beacon.bench.run;

import io.beacon.bench.load.LoadCounters;
import io.beacon.bench.load.LoadSource;
import io.beacon.bench.load.RecordingState;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Ends a run's recording at one sequence per pair, which is the same for the sessions and the stream. Other clients of
 * an attached cluster can fill the run's orders at any time, so the reports need not cease.
 */
final class LoadDrain {
    private static final long POLL_MILLIS = 50;

    /** Polls in a row without a change, after which no outcome is assumed to be in transit. */
    private static final int QUIET_POLL_COUNT = 6;

    private final LoadSource generator;
    private final MigrationMonitor monitor;
    private final boolean attached;
    private final double timeoutSeconds;
    private RecordingState state = RecordingState.EMPTY;

    LoadDrain(LoadSource generator, MigrationMonitor monitor, boolean attached, double timeoutSeconds) {
        this.generator = generator;
        this.monitor = monitor;
        this.attached = attached;
        this.timeoutSeconds = timeoutSeconds;
    }

    /** Returns a description of the timeout, if one occurred. */
    Optional<String> drainLoad() throws InterruptedException {
        monitor.pollMigrations();
        Set<Long> finalMigrationIds = monitor.getActiveMigrationIds();
        boolean drained = waitUntilStable(() -> checkLoadEnd(finalMigrationIds));
        if (areCommandsResolved() && (drained || attached)) {
            drained = waitUntilStable(() -> checkRecordings(true));
            if (!drained) {
                // The journal will complete the streams, so the reports beyond their ends belong to the history.
                generator.alignRecordings(state.withUnlimitedStreams(), true);
            }
        }
        if (drained) {
            return Optional.empty();
        }
        LoadCounters counters = generator.sumCounters();
        return Optional.of(String.format(
                Locale.ROOT,
                "drain timeout after %.0f s: %s%,d commands pending, %,d reports received, %,d in the streams",
                timeoutSeconds,
                generator.isLoadFinished() ? "" : "the generator is behind its schedule, ",
                counters.pendingCount,
                counters.reportCount,
                generator.countStreamReports()));
    }

    /** An attached cluster may never be idle, so there only the migrations that were active after the load must end. */
    private boolean checkLoadEnd(Set<Long> finalMigrationIds) {
        boolean recordingsQuiet = checkRecordings(false);
        monitor.pollMigrations();
        Set<Long> activeIds = monitor.getActiveMigrationIds();
        return areCommandsResolved()
                && (attached
                        ? activeIds.stream().noneMatch(finalMigrationIds::contains)
                        : recordingsQuiet && activeIds.isEmpty());
    }

    private boolean areCommandsResolved() {
        return generator.isLoadFinished() && generator.sumCounters().pendingCount == 0;
    }

    /** Returns whether the sessions and the streams have the same reports, and nothing changed since the last call. */
    private boolean checkRecordings(boolean endRecording) {
        RecordingState previous = state;
        state = generator.alignRecordings(previous, endRecording);
        return state.equals(previous)
                && state.areStreamsComplete()
                && generator.sumCounters().reportCount == generator.countStreamReports();
    }

    private boolean waitUntilStable(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + (long) (timeoutSeconds * 1e9);
        int quietCount = 0;
        while (System.nanoTime() - deadlineNanos < 0) {
            quietCount = condition.getAsBoolean() ? quietCount + 1 : 0;
            if (quietCount == QUIET_POLL_COUNT) {
                return true;
            }
            TimeUnit.MILLISECONDS.sleep(POLL_MILLIS);
        }
        return false;
    }
}
