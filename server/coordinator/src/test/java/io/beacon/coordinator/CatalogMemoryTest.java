package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Json;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader's heap holds each uncommitted version of the catalog, and several copies of the newest at its start. */
class CatalogMemoryTest {
    /** About this many versions of a catalog with 10,000 pairs exhaust the default heap. */
    private static final int MAX_UNCOMMITTED_VERSION_COUNT = 200;

    private static final int PAIR_COUNT = 100;
    private static final int KEY_COUNT = 2_000;

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @Test
    @ExpectedToFail(
            value = "each request appends a version, which outlives the request's timeout",
            withExceptions = BrokenPromiseException.class)
    void shouldLimitUncommittedVersionsWhileHaltsAreRepeatedDuringAnOutage() {
        List<PairDefinition> pairs = new ArrayList<>(cluster.fileCatalog.pairs());
        for (int pairId = ScriptedCluster.PAIR_COUNT + 1; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        cluster.fileCatalog = cluster.fileCatalog.withPairs(pairs);
        ScriptedCluster.startCluster(cluster);
        String leaderName = cluster.findLeaderName();
        cluster.fileCatalog.getJournalGroup(0).stream()
                .limit(2)
                .forEach(replica -> cluster.getProcess(replica.getName()).pause());
        cluster.reportGroupStatus(0, PeerStatus.UNREACHABLE);

        // A request that times out has appended a version, and one that is refused has not.
        int versionCount = 0;
        for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
            List<CompletableFuture<?>> results = IntStream.rangeClosed(1, PAIR_COUNT)
                    .<CompletableFuture<?>>mapToObj(this::requestHalt)
                    .toList();
            cluster.waitUntil(
                    "the failures", () -> results.stream().allMatch(CompletableFuture::isCompletedExceptionally));
            List<AdminException.Kind> kinds = results.stream()
                    .map(result -> result.handle((value, failure) -> ((AdminException) failure).getKind())
                            .join())
                    .toList();
            assertThat(kinds).isSubsetOf(AdminException.Kind.TIMEOUT, AdminException.Kind.UNAVAILABLE);
            versionCount += Collections.frequency(kinds, AdminException.Kind.TIMEOUT);
        }

        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);
        checkPromise(versionCount < MAX_UNCOMMITTED_VERSION_COUNT, "versionCount=" + versionCount);
    }

    @Test
    @ExpectedToFail(
            value = "the catalog lists each key of a revoked range",
            withExceptions = BrokenPromiseException.class)
    void shouldNotGrowTheCatalogForEachKeyOfARevokedRange() {
        ScriptedCluster.startCluster(cluster);
        for (int createdCount = 0; createdCount < KEY_COUNT; createdCount += 100) {
            List<CompletableFuture<CreatedKey>> keys = IntStream.range(0, 100)
                    .mapToObj(index -> cluster.callAdmin(admin -> admin.createKey(1, false)))
                    .toList();
            cluster.waitUntil("the keys", () -> keys.stream().allMatch(CompletableFuture::isDone));
            keys.forEach(CompletableFuture::join);
        }
        int initialBytes = measureCatalogBytes();

        cluster.completeRequest(admin -> admin.revokeKeysAfter(0));

        int addedBytes = measureCatalogBytes() - initialBytes;
        checkPromise(addedBytes < KEY_COUNT, "addedBytes=" + addedBytes + ", keyCount=" + KEY_COUNT);
    }

    private CompletableFuture<?> requestHalt(int pairId) {
        try {
            return cluster.callAdmin(admin -> admin.setTradingStatus(pairId, TradingStatus.HALTED));
        } catch (AdminException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private int measureCatalogBytes() {
        cluster.runMillis(2_000);
        return Json.formatJson(cluster.gatewayShards.get(0).getCatalog()).length();
    }
}
