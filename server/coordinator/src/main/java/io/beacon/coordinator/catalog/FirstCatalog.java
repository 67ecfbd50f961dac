package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.LegacyCatalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.store.StoredRecord;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Provides the catalog of an empty log: the newest copy, which release 0.1.0 kept in ZooKeeper and on its nodes, or the cluster file. */
final class FirstCatalog {
    private static final String LEGACY_RECORD_KEY = "catalog";

    private final CoordinatorContext context;
    private final boolean hasLegacyRecord;
    private List<String> problems = List.of();
    private @Nullable UnlistedPairScan scan;

    FirstCatalog(CoordinatorContext context, Map<String, String> storeRecords) {
        this.context = context;
        LegacyCatalog legacy = StoredRecord.parseRecord(storeRecords, LEGACY_RECORD_KEY, LegacyCatalog.class);
        hasLegacyRecord = legacy != null;
        if (legacy != null) {
            context.adoptCatalog(legacy.convertToCatalog());
        }
    }

    /** Call repeatedly. Returns null while {@link #getProblems} names what the result waits for. */
    @Nullable
    Catalog pollCatalog() {
        Catalog copy = context.view.getCatalog();
        if (copy.version() == 0) {
            return context.fileCatalog
                    .withMinFeatureLevel(Feature.NEWEST_LEVEL)
                    .withCreationMillis(TimeUnit.NANOSECONDS.toMillis(context.clock.getEpochNanos()));
        }
        problems = hasLegacyRecord ? List.of() : describeAbsentHolders();
        if (!problems.isEmpty()) {
            return null;
        }
        if (scan == null) {
            scan = new UnlistedPairScan(context.fileCatalog.withPairs(copy.pairs()), context.journalSource);
        }
        List<PairDefinition> unlistedPairs = scan.pollPairs();
        if (unlistedPairs == null) {
            problems = List.of(
                    "importing the catalog of an earlier release, which needs 2 replicas of every journal group");
            return null;
        }
        closeScan();
        Stream<PairDefinition> missingPairs =
                unlistedPairs.stream().filter(pair -> copy.findPair(pair.pairId()) == null);
        return copy.withPairs(Stream.concat(copy.pairs().stream(), missingPairs).toList())
                .withKeys(markKeysUnregistered(copy.keys()));
    }

    List<String> getProblems() {
        return problems;
    }

    void closeScan() {
        if (scan != null) {
            scan.close();
            scan = null;
        }
    }

    private KeyState markKeysUnregistered(KeyState keys) {
        long limit = keys.sessionIdLimit();
        if (keys.secretFingerprint().isEmpty() && limit == 0) {
            // No limit is recorded. Release 0.1.0 allocated upward from the clock's bound.
            limit = (long) KeyRegistry.computeClockSessionId(context.clock.getEpochNanos()) + KeyRegistry.MAX_KEY_COUNT;
        }
        return keys.withSessionIdLimit((int) Math.min(limit, KeyRegistry.MAX_ID))
                .withUnregisteredRange(KeyRegistry.FIRST_SESSION_ID);
    }

    /** Without ZooKeeper's record, any gateway or feed may hold the only copy of the newest catalog. */
    private List<String> describeAbsentHolders() {
        return context.view.nodes.stream()
                .filter(node -> node.member.role() == Role.GATEWAY || node.member.role() == Role.FEED)
                .filter(node -> node.connection == null
                        && context.fileCatalog.findMember(node.member.role(), node.member.index()) != null)
                .map(node ->
                        "neither the journal nor ZooKeeper has this cluster's catalog, and " + node.member.getName()
                                + " may hold the newest copy: start it, or remove it from the cluster file")
                .toList();
    }
}
