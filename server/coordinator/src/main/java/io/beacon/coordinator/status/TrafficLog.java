package io.beacon.coordinator.status;

import io.beacon.cluster.Catalog;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.Overview.MigrationImpact;
import io.beacon.coordinator.admin.Overview.TrafficHistory;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.codec.GatewayTrafficDecoder;
import io.beacon.runtime.metrics.LatencyBuckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What traders have received, merged from all gateways. It is for display only; no automatic decision depends on it. */
public final class TrafficLog {
    public static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Covers a gateway's report interval and the open second. */
    private static final long IMPACT_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

    public final TrafficSeries venue = new TrafficSeries(-1);
    final IncidentLog incidents = new IncidentLog();
    final long startEpochMillis;

    /** The pairs that existed before this process started. Any other pair without a known owner is only starting. */
    final BitSet storedPairIds = new BitSet();

    private final CoordinatorContext context;
    private final Map<Integer, GatewayLoad> loadsByGatewayIndex = new HashMap<>();
    private final Map<Long, MigrationImpact> impactsByMigrationId = new TreeMap<>();

    public TrafficLog(CoordinatorContext context) {
        this.context = context;
        startEpochMillis = context.clock.getEpochNanos() / 1_000_000;
    }

    public void setStoredCatalog(Catalog stored) {
        if (stored.isCommitted()) {
            stored.pairs().forEach(pair -> storedPairIds.set(pair.pairId()));
        }
    }

    GatewayLoad getGatewayLoad(int gatewayIndex) {
        return loadsByGatewayIndex.getOrDefault(gatewayIndex, GatewayLoad.NONE);
    }

    public void applyReport(GatewayTrafficDecoder report) {
        loadsByGatewayIndex.put(
                report.gatewayIndex(),
                new GatewayLoad(
                        report.connectionCount(),
                        report.maxConnectionCount(),
                        report.busyThreadPercent() / 100.0,
                        report.threadCount()));
        for (GatewayTrafficDecoder.PairsDecoder row : report.pairs()) {
            PairView pair = context.view.findPair(row.pairId());
            if (pair != null) {
                pair.traffic.refusedCount += row.refusedCount();
                pair.traffic.waitingNanos = Math.max(pair.traffic.waitingNanos, row.waitingNanos());
            }
            // The nested group must be consumed for an unknown pair too.
            for (GatewayTrafficDecoder.PairsDecoder.BucketsDecoder bucket : row.buckets()) {
                if (pair != null) {
                    int bucketIndex = Math.min(bucket.bucketIndex(), LatencyBuckets.BUCKET_COUNT - 1);
                    pair.traffic.addAcks(bucketIndex, bucket.ackCount());
                }
            }
        }
    }

    public void closeSecond() {
        long nowEpochNanos = context.clock.getEpochNanos();
        context.view.pairs.forEach(pair -> venue.addOpenSecond(pair.traffic));
        impactsByMigrationId.keySet().removeIf(migrationId -> context.migrations.findRecord(migrationId) == null);
        for (MigrationRecord migration : context.migrations.getRecords()) {
            if (!migration.isFinished()
                    || nowEpochNanos - migration.progress().endEpochNanos() < IMPACT_EXTENSION_NANOS) {
                updateImpact(migration);
            }
        }
        StatusBuilder status = new StatusBuilder(context, null);
        double venueRate = 0;
        for (PairView pair : context.view.pairs) {
            double rate = status.getCommandRate(pair);
            venueRate += pair.definition.isTradingPair() ? rate : 0;
            pair.traffic.closeSecond(nowEpochNanos / 1_000_000, rate);
            incidents.addTakeover(pair.lastTakeover);
        }
        incidents.migrations.addSample(nowEpochNanos, context.migrations.getRecords());
        venue.closeSecond(nowEpochNanos / 1_000_000, venueRate);
        Set<String> observedSymbols = context.view.pairs.stream()
                .filter(pair -> context.failures.findOwner(pair) != null)
                .map(pair -> pair.definition.symbol())
                .collect(Collectors.toSet());
        incidents.outages.addSample(nowEpochNanos / 1_000_000, status.findStoppedPairs(), observedSymbols);
        incidents.halts.addSample(nowEpochNanos / 1_000_000, status.findHaltedPairs(), observedSymbols);
    }

    public TrafficHistory copyVenueHistory() {
        return venue.copyHistory(List.of(), List.of());
    }

    public TrafficHistory copyPairHistory(PairView pair) {
        String symbol = pair.definition.symbol();
        return pair.traffic.copyHistory(
                incidents.outages.listPairOutages(symbol), incidents.halts.listPairOutages(symbol));
    }

    @Nullable
    MigrationImpact findImpact(long migrationId) {
        return impactsByMigrationId.get(migrationId);
    }

    private void updateImpact(MigrationRecord migration) {
        PairView pair = context.view.findPair(migration.pairId());
        if (pair == null) {
            return;
        }
        long[] otherCounts = new long[LatencyBuckets.BUCKET_COUNT];
        Arrays.setAll(otherCounts, index -> venue.ackCounts[index] - pair.traffic.ackCounts[index]);
        long migrationId = migration.migrationId();
        MigrationImpact previous =
                impactsByMigrationId.getOrDefault(migrationId, new MigrationImpact(migrationId, 0, 0, 0));
        impactsByMigrationId.put(
                migrationId,
                new MigrationImpact(
                        migrationId,
                        Math.max(
                                previous.pairP99Micros(),
                                TrafficSeries.getPercentileMicros(pair.traffic.ackCounts, 99)),
                        Math.max(previous.otherPairsP99Micros(), TrafficSeries.getPercentileMicros(otherCounts, 99)),
                        previous.refusedCount() + pair.traffic.refusedCount));
    }
}
