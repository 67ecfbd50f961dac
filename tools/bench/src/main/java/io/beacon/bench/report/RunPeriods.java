package io.beacon.bench.report;

import io.beacon.bench.scenario.Scenario;
import io.beacon.bench.scenario.Surge;
import java.util.List;

/** Divides a run into the periods that the report names. Times are seconds from the end of the warm-up. */
final class RunPeriods {
    record MigrationSpan(double startSeconds, double endSeconds, boolean completed) {}

    /** How long after a migration its effects are assumed to last. */
    private static final double SETTLING_SECONDS = 1;

    private final Scenario scenario;
    private final List<MigrationSpan> migrations;

    RunPeriods(Scenario scenario, List<MigrationSpan> migrations) {
        this.scenario = scenario;
        this.migrations = migrations;
    }

    /** Returns where the search for the worst window starts: at the first surge, or without one at 0. */
    double getSurgeStartSeconds() {
        return scenario.surges.stream()
                .mapToDouble(surge -> surge.atSeconds)
                .min()
                .orElse(0);
    }

    boolean isBaseline(double seconds) {
        return scenario.surges.isEmpty() || seconds < getSurgeStartSeconds();
    }

    /** At the full surge rate, after the first completed migration and outside all others; else the hold's second half. */
    boolean isSettled(double seconds) {
        if (migrations.stream()
                .anyMatch(span -> seconds >= span.startSeconds() && seconds < span.endSeconds() + SETTLING_SECONDS)) {
            return false;
        }
        if (migrations.stream().anyMatch(MigrationSpan::completed)) {
            return migrations.stream().anyMatch(span -> span.completed() && span.endSeconds() < seconds)
                    && (scenario.surges.isEmpty()
                            || scenario.surges.stream().anyMatch(surge -> surge.getStrengthAt(seconds) == 1));
        }
        return scenario.surges.isEmpty()
                ? seconds >= scenario.durationSeconds / 2
                : scenario.surges.stream().anyMatch(surge -> isInSecondHalfOfHold(surge, seconds));
    }

    private boolean isInSecondHalfOfHold(Surge surge, double seconds) {
        double startSeconds = surge.atSeconds + surge.rampSeconds;
        double endSeconds = Math.min(scenario.durationSeconds, startSeconds + surge.holdSeconds);
        return seconds >= (startSeconds + endSeconds) / 2 && seconds < endSeconds;
    }
}
