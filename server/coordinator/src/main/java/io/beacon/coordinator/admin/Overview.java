package io.beacon.coordinator.admin;

import java.util.List;
import java.util.Map;

/**
 * Everything on the console's page except the charts. Latencies are those of acks at the gateways, at most 12.5% above the
 * true value, and 0 without samples.
 *
 * @param epochMillis the coordinator's wall clock
 * @param venue the traffic of all trading pairs together; its pairId is -1
 * @param migrations the newest migrations, and the last few of each trigger, newest first
 * @param recentMigrationCount the migrations that are active, or ended in the last 10 minutes
 * @param impacts for each of migrations that this coordinator has observed
 * @param takeovers the newest takeovers that this coordinator has observed, one item for each pair
 * @param failovers the takeovers, grouped by former owner and time, newest first
 * @param outages the newest outages that this coordinator has observed, oldest first
 * @param halts like outages, for halted, cancel-only and unreconciled pairs and for auctions; each has one reason
 * @param historyStartEpochMillis when this coordinator started to observe traffic, takeovers, outages and halts
 * @param commitStallMicros for each journal group, the longest current wait of an owner for a commit
 */
public record Overview(
        long epochMillis,
        ClusterStatus status,
        Traffic venue,
        List<Traffic> pairs,
        List<MigrationRecord> migrations,
        int recentMigrationCount,
        List<MigrationImpact> impacts,
        List<Takeover> takeovers,
        List<Failover> failovers,
        List<Outage> outages,
        List<Outage> halts,
        long historyStartEpochMillis,
        int runningGatewayCount,
        List<String> zookeeperNames,
        Map<String, String> zonesByZookeeperName,
        List<Long> commitStallMicros) {

    /**
     * A period of at least a second in which each of some pairs could not trade, to within a second.
     *
     * @param startObserved false if the coordinator did not hear their owners just before, so that it may have started earlier
     * @param endEpochMillis 0 while it lasts
     * @param symbols the first few of its pairCount pairs
     * @param reason its first few causes, in order and separated by semicolons
     */
    public record Outage(
            long startEpochMillis,
            boolean startObserved,
            long endEpochMillis,
            int pairCount,
            List<String> symbols,
            String reason) {}

    /**
     * The takeovers of the pairs that left one partition at one time.
     *
     * @param partitionIds their new owners
     * @param pairCount their number, without the session registry
     * @param symbols the first few of them
     */
    public record Failover(
            long startEpochMillis,
            int formerPartitionId,
            List<Integer> partitionIds,
            int pairCount,
            List<String> symbols) {}

    /** A pair's owner in a new term, and when this coordinator first heard from it. */
    public record Takeover(int pairId, String symbol, int formerPartitionId, int partitionId, long epochMillis) {}

    /**
     * The last second of one pair, and its last 10 minutes.
     *
     * @param waitingMicros the highest age that a gateway reported of a command without an outcome
     * @param refusedCount the commands refused with OVERLOADED or PAIR_UNAVAILABLE
     * @param worstP99Micros the highest p99 of any second in 10 minutes
     */
    public record Traffic(
            int pairId,
            int p50Micros,
            int p99Micros,
            int waitingMicros,
            int refusedCount,
            int worstP99Micros,
            long recentRefusedCount) {}

    /** The worst seconds from a migration's start until 2 s after its end. */
    public record MigrationImpact(long migrationId, int pairP99Micros, int otherPairsP99Micros, long refusedCount) {}

    /** One value for each second of up to 10 minutes, oldest first. outages and halts are those of the pair, and empty for the venue. */
    @SuppressWarnings("ArrayRecordComponent") // Only converted to JSON.
    public record TrafficHistory(
            long[] epochMillis,
            int[] commandsPerSecond,
            int[] p99Micros,
            int[] refusedCounts,
            List<Outage> outages,
            List<Outage> halts) {}
}
