package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.network.FreePorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster and its restored copy have one secret, and use one ZooKeeper root path. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RootOwnershipTest {
    private static final byte[] SECRET = "the secret of both clusters".getBytes(UTF_8);
    private static final String ROOT_PATH = "/beacon";
    private static final String ORIGINAL_ID = "0123456789abcdef";
    private static final String COPY_ID = "c0c0c0c0c0c0c0c0";

    private final Member member =
            new Member(Role.ZOOKEEPER, 0, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false);
    private EmbeddedZooKeeper server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        Catalog catalog = new Catalog(0, List.of(member), List.of(), 1, List.of(), List.of());
        server = EmbeddedZooKeeper.start(catalog, member, directory, SECRET, null);
    }

    @AfterEach
    void stopServer() throws Exception {
        server.close();
    }

    @Test
    void shouldStopTheCoordinatorOfAnotherClusterWhileTheOriginalHasNoLeader() {
        assertThat(runCandidate(ORIGINAL_ID)).isEqualTo("leader");

        assertThat(runCandidate(COPY_ID)).contains("another cluster", "clusterId=" + ORIGINAL_ID);
        assertThat(runCandidate(ORIGINAL_ID)).isEqualTo("leader");
    }

    @Test
    void shouldGiveTheRecordsOfAnEarlierReleaseOnlyToACoordinatorWithACommittedCatalog() throws Exception {
        try (CuratorFramework client = new ZooKeeperCredentials(SECRET, false, null)
                .configureClient(CuratorFrameworkFactory.builder(), ROOT_PATH)
                .connectString(member.getClientAddress().toString())
                .ensembleTracker(false)
                .retryPolicy(new RetryForever(50))
                .build()) {
            client.start();
            client.create().creatingParentsIfNeeded().forPath(ROOT_PATH + "/records/newest-entries");

            assertThatThrownBy(() -> new RootOwnership(ROOT_PATH, COPY_ID, () -> false).claimRoot(client))
                    .hasMessageContaining("name no cluster");
            new RootOwnership(ROOT_PATH, ORIGINAL_ID, () -> true).claimRoot(client);
            new RootOwnership(ROOT_PATH, ORIGINAL_ID, () -> false).claimRoot(client);
        }
    }

    /** Returns "leader", or the message of the exception that would stop the coordinator. */
    private String runCandidate(String clusterId) {
        CompletableFuture<String> result = new CompletableFuture<>();
        try (ZooKeeperStore store = new ZooKeeperStore(
                task -> {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        result.complete(e.getMessage());
                    }
                },
                "coordinator-0",
                member.getClientAddress().toString(),
                new ZooKeeperCredentials(SECRET, false, null),
                new RootOwnership(ROOT_PATH, clusterId, () -> true),
                10_000)) {
            store.start(new CoordinatorStore.Listener() {
                @Override
                public String getCandidateName() {
                    return "coordinator-0";
                }

                @Override
                public void onLeadershipAcquired(Map<String, String> records) {
                    result.complete("leader");
                }

                @Override
                public void onLeadershipLost() {}
            });
            return result.join();
        }
    }
}
