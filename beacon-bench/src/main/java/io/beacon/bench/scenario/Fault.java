package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireCondition;
import static io.beacon.bench.scenario.Checks.requireRange;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A failure of one node, at a time or in the first migration that reaches a phase after that time. */
public final class Fault {
    public enum Action {
        /** SIGKILL; the node restarts after durationSeconds, if that is set. */
        KILL,
        /** SIGSTOP; the node continues after durationSeconds, or at the end of the load. */
        PAUSE,
        /** SIGKILL and an immediate start. */
        RESTART;

        @JsonValue
        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** SOURCE and TARGET are the partitions of the migration. OWNER is the partition that owns the pair. */
    public enum Victim {
        ZOOKEEPER,
        COORDINATOR,
        JOURNAL,
        FEED,
        PARTITION,
        GATEWAY,
        OWNER,
        SOURCE,
        TARGET;

        @JsonValue
        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public enum Phase {
        NONE,
        PREPARE,
        SNAPSHOT,
        CATCH_UP,
        CUTOVER,
        COMPLETED;

        @JsonValue
        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public double atSeconds;
    public Phase phase = Phase.NONE;
    public Victim role = Victim.OWNER;

    /** The node's index within its role; by default the leader of the coordinators, and otherwise 0. */
    public @Nullable Integer index;

    /** The pairs whose migration triggers the fault. The first one is the pair of the role OWNER. */
    public PairSelector pairs = PairSelector.ALL;

    public Action action = Action.KILL;
    public @Nullable Double durationSeconds;

    void validateValues(String key, double scenarioSeconds) {
        requireRange(key + "at_seconds", atSeconds, 0, scenarioSeconds);
        requireCondition(
                phase != Phase.NONE || (role != Victim.SOURCE && role != Victim.TARGET),
                key + "phase is required for the role " + role.getLabel());
        if (durationSeconds != null) {
            requireRange(key + "duration_seconds", durationSeconds, 0, Scenario.MAX_SECONDS);
        }
    }
}
