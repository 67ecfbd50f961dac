package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireCondition;
import static io.beacon.bench.scenario.Checks.requireRange;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Something that an operator or a group of clients does at a time. */
public final class Event {
    public enum Action implements Labeled {
        MIGRATE(false),
        ABORT_MIGRATION(false),
        ENABLE_POLICY(false),
        DISABLE_POLICY(false),
        HALT(false),
        CANCEL_ONLY(false),
        OPEN(false),
        AUCTION(false),
        DRAIN(false),
        UNDRAIN(false),
        ADD_SPARE(false),
        RECONNECT(true),
        STOP_READING(true),
        MASS_CANCEL(true),
        LIST_ORDERS(true),
        MARKET_BUY(true),
        MARKET_SELL(true),
        FILL_OR_KILL_BUY(true);

        private final boolean clientAction;

        Action(boolean clientAction) {
            this.clientAction = clientAction;
        }

        public boolean isClientAction() {
            return clientAction;
        }
    }

    public double atSeconds;
    public int count = 1;
    public double intervalSeconds = 1;
    public Action action = Action.MIGRATE;
    public PairSelector pairs = PairSelector.ALL;

    /** The target of MIGRATE, or the partition of DRAIN and UNDRAIN. */
    public @Nullable Integer partition;

    /** The name of the session group of a client action; by default every group. */
    public @Nullable String group;

    /** A client action applies to this many of each group's sessions, the most active first. */
    public int sessionCount = Scenario.MAX_SESSION_COUNT;

    public double durationSeconds = 1;
    public long quantity = 1;

    /** Returns the times of the repetitions. */
    public List<Double> listTimesSeconds() {
        return IntStream.range(0, count)
                .mapToObj(index -> atSeconds + index * intervalSeconds)
                .toList();
    }

    public boolean appliesTo(SessionPlan session) {
        return (group == null || group.equals(session.group().name)) && session.rank() < sessionCount;
    }

    void validateValues(String key, Scenario scenario) {
        requireRange(key + "at_seconds", atSeconds, 0, scenario.durationSeconds);
        requireRange(key + "count", count, 1, 100_000);
        requireRange(key + "interval_seconds", intervalSeconds, 0.001, Scenario.MAX_SECONDS);
        requireRange(key + "session_count", sessionCount, 1, Scenario.MAX_SESSION_COUNT);
        requireRange(key + "duration_seconds", durationSeconds, 0, Scenario.MAX_SECONDS);
        requireCondition(
                partition != null || (action != Action.DRAIN && action != Action.UNDRAIN),
                key + "partition is required for the action " + action.getLabel());
        requireCondition(
                group == null || scenario.sessions.stream().anyMatch(candidate -> candidate.name.equals(group)),
                key + "group names no session group: " + group);
    }
}
