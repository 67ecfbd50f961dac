package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ten times the venue's 43 partitions, and ten times 1% of its 60,000 accounts. */
class CatalogGrowthTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldDistributeTenTimesTheUsualPartitions() {
        IntStream.range(cluster.fileCatalog.getMembers(Role.PARTITION).size(), 430)
                .mapToObj(index -> new AddPartitionRequest("partition-" + index, 9_000, true))
                .forEach(request -> cluster.completeRequest(admin -> admin.addPartition(request)));

        assertThat(readCatalogAfterRestart().getMembers(Role.PARTITION)).hasSize(430);
    }

    @Test
    void shouldDistributeTenTimesTheUsualDisabledAccounts() {
        IntStream.rangeClosed(1, 6_000)
                .forEach(accountId -> cluster.completeRequest(admin -> admin.setAccountDisabled(accountId, true)));

        assertThat(readCatalogAfterRestart().disabledAccountIds()).hasSize(6_000);
    }

    private Catalog readCatalogAfterRestart() {
        cluster.restartMembers(Role.COORDINATOR);
        cluster.restartMembers(Role.GATEWAY);
        cluster.runMillis(10_000);
        return cluster.gatewayShards.get(cluster.gatewayShards.size() - 1).getCatalog();
    }

    @Test
    void shouldPlaceAnAddedPairOnlyOnceTheOwnerOfTheRegistryKnowsIt() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(1);
        int registryOwnerId = cluster.getOwnerId(0);
        cluster.getProcess("partition-" + registryOwnerId).pause();

        int pairId = cluster.completeRequest(admin -> admin.addPair(new AddPairRequest("SOL-USD", null, 0, null, null)))
                .pairId();
        cluster.waitUntil("an owner of the added pair", () -> cluster.getOwnerId(pairId) >= 0);

        assertThat(cluster.getOwnerId(0)).isNotIn(registryOwnerId, -1);
    }
}
