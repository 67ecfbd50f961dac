package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireCondition;
import static io.beacon.bench.scenario.Checks.requireRange;

import io.beacon.cluster.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A failure of one node or zone, at a time or in the first migration that reaches a phase after that time. */
public final class Fault {
    public enum Action implements Labeled {
        /** SIGKILL; the node restarts after durationSeconds, if that is set. */
        KILL,
        /** SIGSTOP; the node continues after durationSeconds, or at the end of the load. */
        PAUSE,
        /** SIGKILL and an immediate start. */
        RESTART,
        /** SIGSTOP, so that no connection closes; SIGKILL and a start after durationSeconds, or at the end of the load. */
        POWER_LOSS,
        /** A silent network cut between the node and its peers, until durationSeconds or the end of the load. */
        PARTITION,
        /** Like PARTITION, but what the node sends still arrives. */
        PARTITION_INBOUND,
        /** Like PARTITION, but the node still receives. */
        PARTITION_OUTBOUND,
        /** The node runs only for cpuFraction of the time, until durationSeconds or the end of the phase. */
        RESTRICT_CPU,
        /** Each of the node's syncs takes addedMillis longer, until durationSeconds or the end of the load. */
        SLOW_DISK,
        /** The round trip between the node and its peers is addedMillis longer, for the same time. */
        SLOW_LINK;

        public boolean addsDelay() {
            return this == SLOW_DISK || this == SLOW_LINK;
        }

        /** Returns whether the node keeps running and stays connected. */
        public boolean isSlowdown() {
            return this == RESTRICT_CPU || addsDelay();
        }

        public boolean affectsLinks() {
            return this == SLOW_LINK || isNetworkCut();
        }

        public boolean isNetworkCut() {
            return this == PARTITION || this == PARTITION_INBOUND || this == PARTITION_OUTBOUND;
        }
    }

    /** SOURCE and TARGET are the partitions of the migration. OWNER is the partition that owns the pair. */
    public enum Victim implements Labeled {
        ZOOKEEPER,
        COORDINATOR,
        JOURNAL,
        FEED,
        PARTITION,
        GATEWAY,
        OWNER,
        SOURCE,
        TARGET,
        ZONE
    }

    public enum Phase implements Labeled {
        NONE,
        PREPARE,
        SNAPSHOT,
        CATCH_UP,
        CUTOVER,
        COMPLETED
    }

    /** What a killed node finds on its disk when it restarts. */
    public enum DiskState implements Labeled {
        INTACT,
        WIPED,
        /** A copy from before the warm-up. */
        OLD
    }

    public double atSeconds;
    public Phase phase = Phase.NONE;

    /** Moves a fault of the phase CUTOVER from just before the seal to just after the SEAL and the Handoff are sent. */
    public boolean afterSeal;

    /** The time from the start of the phase to the fault, during which the migration continues. */
    public double delayMillis;

    /** Whether the harness requests migrations of the first of pairs until one reaches the phase. */
    public boolean migrate;

    /** Whether the fault waits until the cluster is ready, which includes the end of earlier restarts. */
    public boolean waitUntilReady;

    /** Whether a partition is drained before the fault, and undrained once it is ready again. */
    public boolean drain;

    public Victim role = Victim.OWNER;

    /** The node's index within its role; by default the leader of the coordinators, and otherwise 0. */
    public @Nullable Integer index;

    /** With the role ZONE: the role of the node whose zone fails. If null, index counts the zones in alphabetical order. */
    public @Nullable Victim zoneOf;

    /** The pairs whose migration triggers the fault. The first one is the pair of the role OWNER. */
    public PairSelector pairs = PairSelector.ALL;

    public Action action = Action.KILL;
    public @Nullable Double durationSeconds;
    public DiskState disk = DiskState.INTACT;
    public double cpuFraction = 0.1;
    public double addedMillis = 20;

    /** If set, cpuFraction is only the initial value, and is adjusted until a target replays at this rate. */
    public @Nullable Double replayPerSecond;

    /** The roles on the other side of a network cut. */
    public List<Role> peers = List.of(Role.values());

    /** If not empty, the nodes on the other side of a network cut, instead of peers. */
    public List<String> peerNodes = List.of();
    /** Further nodes that a network cut separates from the other side. */
    public List<String> sameSideNodes = List.of();

    /** Returns whether the nodes must run with fault hooks. */
    public boolean requiresHooks() {
        return phase != Phase.NONE || action.isNetworkCut() || action.addsDelay();
    }

    /** Returns the role to which index refers. */
    public Victim getSelectingRole() {
        return zoneOf == null ? role : zoneOf;
    }

    void validateValues(String key, double scenarioSeconds) {
        requireRange(key + "at_seconds", atSeconds, 0, scenarioSeconds);
        requireCondition(
                phase != Phase.NONE || (getSelectingRole() != Victim.SOURCE && getSelectingRole() != Victim.TARGET),
                key + "phase is required for the role " + getSelectingRole().getLabel());
        requireCondition(zoneOf == null || role == Victim.ZONE, key + "zone_of requires the role zone");
        requireCondition(!afterSeal || phase == Phase.CUTOVER, key + "after_seal requires the phase cutover");
        requireCondition(
                phase != Phase.NONE || (!migrate && delayMillis == 0),
                key + "migrate and delay_millis require a phase");
        requireRange(key + "delay_millis", delayMillis, 0, 60_000);
        requireRange(key + "added_millis", addedMillis, 0.001, 60_000);
        requireCondition(
                role != Victim.ZOOKEEPER || !action.addsDelay(),
                key + "action cannot be " + action.getLabel() + " for the role zookeeper");
        requireRange(key + "cpu_fraction", cpuFraction, 0.001, 1);
        requireCondition(
                !drain || (role == Victim.PARTITION && action == Action.RESTART && phase == Phase.NONE),
                key + "drain requires the role partition, the action restart and no phase");
        requireCondition(
                disk == DiskState.INTACT
                        || action == Action.RESTART
                        || action == Action.POWER_LOSS
                        || (action == Action.KILL && durationSeconds != null),
                key + "disk requires the action restart or power_loss, or kill with duration_seconds");
        requireCondition(disk != DiskState.OLD || index != null, key + "index is required for an old disk");
        requireCondition(
                role != Victim.ZOOKEEPER || !action.isNetworkCut(),
                key + "action cannot be a network cut for the role zookeeper; pause silences it");
        if (replayPerSecond != null) {
            requireRange(key + "replay_per_second", replayPerSecond, 1, Scenario.MAX_PER_SECOND);
            requireCondition(
                    action == Action.RESTRICT_CPU && role == Victim.TARGET && phase == Phase.CATCH_UP,
                    key + "replay_per_second requires the action restrict_cpu, the role target and the phase catch_up");
        }
        if (durationSeconds != null) {
            requireRange(key + "duration_seconds", durationSeconds, 0, Scenario.MAX_SECONDS);
        }
    }
}
