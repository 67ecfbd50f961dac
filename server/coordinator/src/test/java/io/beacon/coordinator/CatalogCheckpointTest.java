package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminMessages.KeySummary;
import io.beacon.runtime.security.ClusterSecrets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Coordinators restart on a catalog log that is long enough for them to load a checkpoint. */
class CatalogCheckpointTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);
    private final List<CreatedKey> createdKeys = new ArrayList<>();

    /** The registry grows to three pages, and each restart finds the last checkpoint at another distance from the end. */
    @Test
    void shouldKeepEveryKeyAcrossRestarts() {
        for (int round = 0; round < 18; round++) {
            createKeys(500);
            restartCoordinators();

            assertThat(cluster.callAdmin(admin -> admin.listKeysAfter(0)).keys())
                    .isEqualTo(createdKeys.stream()
                            .map(key -> new KeySummary(
                                    key.sessionId(),
                                    key.accountId(),
                                    key.privileged(),
                                    key.readOnly(),
                                    key.transfer(),
                                    false))
                            .toList());
        }

        // With another secret, only its registered digest authenticates a key.
        cluster.secrets = new ClusterSecrets(new byte[] {1});
        restartCoordinators();
        ApiKeys apiKeys = new ApiKeys(cluster.secrets, getCatalog()::keys);
        assertThat(createdKeys).allMatch(key -> apiKeys.authenticateKey(key.key()) != null);
    }

    @Test
    void shouldKeepTheCatalogRecordsAndCommandsThatPrecedeTheCheckpoint() throws IOException {
        restartCoordinators();
        Catalog lostCopy = getCatalog().withVersion(getCatalog().version() + 1).withDisabledAccounts(List.of(7, 9));
        cluster.markJournalRestored();
        cluster.confirmRestore();
        cluster.completeRequest(admin -> admin.setAccountDisabled(7, false));
        cluster.completeRequest(admin -> admin.setAccountDisabled(8, true));
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        for (int index = 0; index < 1_000; index++) {
            cluster.completeRequest(admin -> admin.setAccountDisabled(100, false));
        }

        restartCoordinators();
        Member holder = new Member(Role.PARTITION, 99, "holder", 1, false);
        cluster.world.startProcess("holder", environment -> new CoordinatorClient(
                        environment, cluster.fileCatalog, holder, 0, new CoordinatorClient.Listener() {})
                .setStoredCatalog(lostCopy));
        cluster.runMillis(3_000);

        assertThat(getCatalog().disabledAccountIds()).containsExactly(8, 9);
        assertThat(cluster.getStatus().policyEnabled()).isFalse();
    }

    private void createKeys(int keyCount) {
        List<CompletableFuture<CreatedKey>> results = cluster.callAdmin(admin -> IntStream.rangeClosed(1, keyCount)
                .mapToObj(index -> admin.createKey(new CreateKeyRequest(index, index % 3 == 0, index % 3 == 1)))
                .toList());
        cluster.waitUntil("the keys", () -> results.stream().allMatch(CompletableFuture::isDone));
        results.forEach(result -> createdKeys.add(result.join()));
    }

    private void restartCoordinators() {
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();
        cluster.runMillis(100);
    }

    private Catalog getCatalog() {
        return cluster.gatewayShards.get(0).getCatalog();
    }
}
