package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's heap holds each uncommitted change of the catalog, and several copies of the catalog at its start. */
class CatalogMemoryTest {
    /** The budget ends before this many changes of the smallest size. */
    private static final int MAX_UNCOMMITTED_VERSION_COUNT = 15_000;

    private static final int BATCH_SIZE = 1_000;
    private static final int KEY_COUNT = 2_000;

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @Test
    void shouldRefuseCommandsOnlyWhileTheUncommittedChangesExceedTheirBudget() {
        ScriptedCluster.startCluster(cluster);
        String leaderName = cluster.findLeaderName();
        List<Member> replicas = cluster.fileCatalog.getJournalGroup(0).subList(0, 2);
        replicas.forEach(replica -> cluster.getProcess(replica.getName()).pause());
        cluster.reportGroupStatus(0, PeerStatus.UNREACHABLE);

        int versionCount = 0;
        while (versionCount < MAX_UNCOMMITTED_VERSION_COUNT && tryDisableAccount(1 + versionCount % BATCH_SIZE)) {
            if (++versionCount % BATCH_SIZE == 0) {
                cluster.runMillis(10_500); // The timeout frees the slots of the requests.
            }
        }

        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);
        assertThat(versionCount).isStrictlyBetween(BATCH_SIZE, MAX_UNCOMMITTED_VERSION_COUNT);
        replicas.forEach(replica -> cluster.getProcess(replica.getName()).resume());
        cluster.reportGroupStatus(0, PeerStatus.RESPONSIVE);
        cluster.runMillis(5_000);
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.HALTED));
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .hasSize(BATCH_SIZE);
    }

    @Test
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
        assertThat(cluster.callAdmin(AdminService::getAccessSummary).revokedKeyCount())
                .isEqualTo(KEY_COUNT);
        cluster.completeRequest(admin -> admin.createKey(1, false));
        assertThat(cluster.callAdmin(AdminService::getAccessSummary).validKeyCount())
                .isOne();
    }

    private boolean tryDisableAccount(int accountId) {
        try {
            var unused = cluster.callAdmin(admin -> admin.setAccountDisabled(accountId, true));
            return true;
        } catch (AdminException e) {
            assertThat(e.getKind()).isEqualTo(AdminException.Kind.UNAVAILABLE);
            assertThat(e).hasMessageContaining("uncommittedByteCount");
            return false;
        }
    }

    private int measureCatalogBytes() {
        cluster.runMillis(2_000);
        return Json.formatJson(cluster.gatewayShards.get(0).getCatalog()).length();
    }
}
