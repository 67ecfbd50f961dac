package io.beacon.coordinator.status;

import static io.beacon.runtime.metrics.Metric.createCounter;
import static io.beacon.runtime.metrics.Metric.createGauge;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.protocol.Epochs;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import java.util.Objects;

/** The metrics of the whole cluster. Only the leader exports them, so that a query finds each series once. */
public final class CoordinatorMetrics {
    private static final Metric LEADER = createGauge("coordinator_leader", "1 on the leader.");
    private static final Metric PROBLEMS = createGauge("cluster_problems", "The problems that status lists.");
    private static final Metric TRADING = createGauge("cluster_trading", "1 if every listed pair can trade.");
    private static final Metric ZONE_SURVIVABLE =
            createGauge("cluster_zone_survivable", "1 if the other zones could do the zone's work.", "zone");
    private static final Metric ZONE_READY_MEMBERS =
            createGauge("cluster_zone_ready_members", "The zone's ready members.", "zone");
    private static final Metric POLICY = createGauge("cluster_policy_enabled", "1 if automatic migration is on.");
    private static final Metric MEMBER_READY =
            createGauge("cluster_member_ready", "1 if the leader hears that the member is ready.", "member");
    private static final Metric FREE_SPARES = createGauge("cluster_free_spares", "Ready spares without a pair.");
    private static final Metric UTILIZATION =
            createGauge("cluster_partition_utilization", "The estimated used fraction of capacity.", "partition");
    private static final Metric JOURNAL_REPLICAS =
            createGauge("cluster_journal_ready_replicas", "Ready replicas of 3.", "journal_group");
    private static final Metric JOURNAL_VOTERS =
            createGauge("cluster_journal_voting_replicas", "Ready or degraded replicas of 3.", "journal_group");
    private static final Metric AVAILABLE = createGauge("pair_available", "1 if an owner can commit.", "pair");
    private static final Metric UNRECONCILED =
            createGauge("pair_unreconciled", "1 while the pair waits for a reconciliation of its funds.", "pair");
    private static final Metric PAIR_INFO = createGauge(
            "pair_info", "Always 1; the labels give the placement.", "pair", "pair_id", "partition", "trading_status");
    private static final Metric TERM = createGauge("pair_term", "The epoch's term; a takeover raises it.", "pair");
    private static final Metric HOT = createGauge("pair_hot", "1 while the policy considers the pair hot.", "pair");
    private static final Metric RATE = createGauge("pair_commands_per_second", "The owner's intake.", "pair");
    private static final Metric RESTING = createGauge("pair_resting_orders", "Orders in the book.", "pair");
    private static final Metric P99 =
            createGauge("pair_ack_p99_seconds", "The last second's p99 at the gateways, or 0 without acks.", "pair");
    private static final Metric WAITING =
            createGauge("pair_waiting_seconds", "The age of the oldest command without an outcome.", "pair");
    private static final Metric REFUSALS =
            createCounter("pair_refusals", "Commands refused with OVERLOADED or PAIR_UNAVAILABLE.", "pair");
    private static final Metric ACTIVE_MIGRATIONS = createGauge("migrations_active", "Migrations in progress.");
    private static final Metric FINISHED_MIGRATIONS =
            createCounter("migrations_finished", "Migrations that this coordinator saw end.", "result");
    private static final Metric MIGRATION_AGE =
            createGauge("migration_age_seconds", "The age of the pair's active migration, or 0.", "pair");
    private static final Metric MIGRATION_LAG =
            createGauge("migration_lag_entries", "How far the target of an active migration trails.", "pair");
    private static final Metric MIGRATION_THROTTLE =
            createGauge("migration_throttle_per_second", "The intake limit of an active migration, or 0.", "pair");

    private CoordinatorMetrics() {}

    public static void collectLeadership(boolean leader, MetricSink sink) {
        sink.addValue(LEADER, leader ? 1 : 0);
    }

    public static void collectCluster(CoordinatorContext context, ClusterStatus status, MetricSink sink) {
        sink.addValue(PROBLEMS, status.problems().size());
        sink.addValue(TRADING, status.trading() ? 1 : 0);
        for (ZoneStatus zone : status.zones()) {
            sink.addValue(ZONE_SURVIVABLE, zone.survivable() ? 1 : 0, zone.name());
            sink.addValue(ZONE_READY_MEMBERS, zone.readyMemberCount(), zone.name());
        }
        sink.addValue(POLICY, status.policyEnabled() ? 1 : 0);
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            sink.addValue(MEMBER_READY, node.ready() ? 1 : 0, node.name());
            if (node.role().equals(Role.JOURNAL.getLabel())) {
                int group = node.index() / Catalog.JOURNAL_GROUP_SIZE;
                sink.addValue(JOURNAL_REPLICAS, node.ready() ? 1 : 0, group);
                sink.addValue(JOURNAL_VOTERS, node.ready() || node.degraded() ? 1 : 0, group);
            }
        }
        SlowMembers.collectMetrics(context, sink);
        for (ClusterStatus.PartitionStatus partition : status.partitions()) {
            sink.addValue(UTILIZATION, partition.utilization(), partition.partitionId());
            if (partition.spare()) {
                boolean free = partition.ready()
                        && !partition.draining()
                        && partition.ownedPairIds().isEmpty();
                sink.addValue(FREE_SPARES, free ? 1 : 0);
            }
        }
        for (ClusterStatus.PairStatus pair : status.pairs()) {
            collectPair(pair, Objects.requireNonNull(context.view.findPair(pair.pairId())).traffic, sink);
            collectMigration(context, pair, sink);
        }
        sink.addValue(ACTIVE_MIGRATIONS, status.activeMigrations().size());
        sink.addValue(FINISHED_MIGRATIONS, (double) context.migrations.getCompletedCount(), "completed");
        sink.addValue(FINISHED_MIGRATIONS, (double) context.migrations.getAbortedCount(), "aborted");
    }

    private static void collectPair(ClusterStatus.PairStatus pair, TrafficSeries series, MetricSink sink) {
        String symbol = pair.symbol();
        Overview.Traffic traffic = series.getLatest();
        sink.addValue(PAIR_INFO, 1, symbol, pair.pairId(), pair.ownerPartitionId(), pair.tradingStatus());
        sink.addValue(AVAILABLE, pair.available() ? 1 : 0, symbol);
        sink.addValue(UNRECONCILED, pair.unreconciled() ? 1 : 0, symbol);
        sink.addValue(TERM, Epochs.getTerm(pair.epoch()), symbol);
        sink.addValue(HOT, pair.hot() ? 1 : 0, symbol);
        sink.addValue(RATE, (double) pair.commandsPerSecond(), symbol);
        sink.addValue(RESTING, (double) pair.restingOrderCount(), symbol);
        sink.addValue(P99, traffic.p99Micros() / 1e6, symbol);
        sink.addValue(WAITING, traffic.waitingMicros() / 1e6, symbol);
        sink.addValue(REFUSALS, (double) series.getTotalRefusedCount(), symbol);
    }

    private static void collectMigration(CoordinatorContext context, ClusterStatus.PairStatus pair, MetricSink sink) {
        MigrationRecord migration = context.migrations.findRecord(pair.migrationId());
        if (migration == null) {
            sink.addValue(MIGRATION_AGE, 0, pair.symbol());
            return;
        }
        MigrationRecord.Progress progress = migration.progress();
        long startEpochNanos = Math.max(migration.requestEpochNanos(), progress.prepareEpochNanos());
        sink.addValue(MIGRATION_AGE, (context.clock.getEpochNanos() - startEpochNanos) / 1e9, pair.symbol());
        sink.addValue(MIGRATION_LAG, (double) progress.lagEntryCount(), pair.symbol());
        sink.addValue(MIGRATION_THROTTLE, (double) progress.throttlePerSecond(), pair.symbol());
    }
}
