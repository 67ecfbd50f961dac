package io.beacon.coordinator.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.FundsRules;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's view of the cluster.
 *
 * @param ready whether problems is empty: there is a leader, every node is ready and every pair is available
 * @param coordinator the name of the coordinator that answered
 * @param leader whether that coordinator is the leader
 * @param problems one line for each thing that is unavailable or misconfigured, with the reason
 * @param nodes every member except those of ZooKeeper
 * @param pairs every log, including the session registry
 * @param trading whether a gateway runs, logins are not suspended and every listed pair is available and reconciled, whatever else has failed
 * @param warnings risks that do not make the cluster unready
 */
public record ClusterStatus(
        boolean ready,
        String coordinator,
        boolean leader,
        boolean policyEnabled,
        long catalogVersion,
        List<String> problems,
        List<NodeStatus> nodes,
        List<PartitionStatus> partitions,
        List<PairStatus> pairs,
        List<MigrationRecord> activeMigrations,
        boolean trading,
        List<String> warnings,
        List<ZoneStatus> zones) {

    /** Follows the symbol in the problem of a pair that is out of memory. */
    public static final String FULL_BOOK_SUFFIX =
            " refuses new orders: its book has reached its share of direct_memory_mebibytes";

    /** Follows the symbol in the problem of a funded pair after a restore or an accepted loss. */
    public static final String UNRECONCILED_SUFFIX =
            " neither trades nor transfers until its funds are reconciled: run the `beacon funds reconcile` command that"
                    + " `beacon funds show` prints; see the runbook \"Unreconciled funds\"";

    /** Ends a conflict between a pair's settings and the cluster file while logins are suspended. */
    public static final String LOST_SETTING_SUFFIX =
            "; the restore may have lost a `beacon pair set`, so repeat it before `beacon access confirm`";

    public static final String SUSPENDED_LOGINS_PROBLEM =
            "logins are suspended, because a restore can lose revocations:"
                    + " check `beacon access show` and `beacon pair list`, repeat the missing revocations, disables,"
                    + " halts, delistings and pair settings,"
                    + " then run `beacon access confirm`";

    /** A coordinator of release 0.3.0 omits the last three components. */
    public ClusterStatus {
        warnings = Objects.requireNonNullElse(warnings, List.of());
        zones = Objects.requireNonNullElse(zones, List.of());
    }

    /** Returns the problems other than full books, unreconciled funds, lost settings and suspended logins. Those outlast a restart, and their remedy needs the running cluster. */
    public List<String> listStartProblems() {
        return problems.stream()
                .filter(problem -> !problem.endsWith(FULL_BOOK_SUFFIX)
                        && !problem.endsWith(UNRECONCILED_SUFFIX)
                        && !problem.endsWith(LOST_SETTING_SUFFIX)
                        && !problem.equals(SUSPENDED_LOGINS_PROBLEM))
                .toList();
    }

    /** unavailableReason is null if the node is ready. A degraded node serves, but lacks redundancy and is not ready. */
    public record NodeStatus(
            String name,
            String role,
            int index,
            String address,
            boolean connected,
            boolean ready,
            boolean degraded,
            @Nullable String unavailableReason) {}

    /**
     * The placement and load of one partition.
     *
     * @param utilization the estimated used fraction of its capacity, from 0 to 1
     * @param busyFraction the fraction of time in which its thread works, which small batches inflate
     */
    public record PartitionStatus(
            int partitionId,
            boolean spare,
            boolean ready,
            boolean draining,
            double utilization,
            double busyFraction,
            long commandsPerSecond,
            long queueDelayNanos,
            List<Integer> ownedPairIds,
            List<Integer> standbyPairIds) {}

    /**
     * The placement and load of one log.
     *
     * @param ownerPartitionId -1 while no running partition owns the pair
     * @param unavailableReason null if the pair is available
     * @param tradingStatus OPEN, AUCTION, CANCEL_ONLY, HALTED or DELISTED
     * @param standbyPartitionId -1 without a standby that has finished loading
     * @param migrationId 0 outside a migration
     * @param unreconciled whether the pair rejects orders and transfers until `beacon funds reconcile`
     * @param auctionEndEpochNanos 0 for an auction without an end time; null outside an auction, or if the owner's release does not report it
     */
    public record PairStatus(
            int pairId,
            String symbol,
            int journalGroup,
            int homePartitionId,
            int ownerPartitionId,
            long epoch,
            boolean available,
            @Nullable String unavailableReason,
            String tradingStatus,
            boolean hot,
            long commandsPerSecond,
            long queueDelayNanos,
            long appliedSequence,
            long restingOrderCount,
            long sizeBytes,
            int standbyPartitionId,
            long migrationId,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            FundsRules funds,

            boolean unreconciled,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long auctionEndEpochNanos) {}

    public @Nullable PairStatus findPair(int pairId) {
        return pairs.stream().filter(pair -> pair.pairId() == pairId).findAny().orElse(null);
    }

    /** Returns whether the partition holds no copy and takes part in no migration. It may hold any pair without a known owner. */
    public boolean isDrained(int partitionId) {
        return pairs.stream().noneMatch(pair -> pair.ownerPartitionId() == partitionId || pair.ownerPartitionId() < 0)
                && partitions.stream()
                        .allMatch(partition -> partition.partitionId() != partitionId
                                || partition.standbyPairIds().isEmpty())
                && activeMigrations.stream()
                        .noneMatch(migration -> migration.sourcePartitionId() == partitionId
                                || migration.targetPartitionId() == partitionId);
    }

    /** Names a problem of another member or of a pair, which a restart of member could turn into an outage, or returns null. */
    public @Nullable String findRestartObstacle(Member member) {
        return listStartProblems().stream()
                .filter(problem -> !problem.startsWith(member.getName() + ":"))
                .findFirst()
                .map(problem -> "first resolve: " + problem)
                .orElse(null);
    }

    /** Returns why member is not ready. ZooKeeper's members have no entry in nodes. */
    public List<String> listProblems(Member member) {
        String name = member.getName();
        if (member.role() != Role.ZOOKEEPER
                && nodes.stream().noneMatch(node -> node.name().equals(name))) {
            return List.of(
                    name
                            + ": not in the catalog; run `beacon member add`, or restart the coordinators with this cluster file");
        }
        return problems.stream()
                .filter(problem -> problem.startsWith(name + ":"))
                .toList();
    }
}
