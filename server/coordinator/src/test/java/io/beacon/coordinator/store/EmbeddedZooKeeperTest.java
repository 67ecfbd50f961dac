package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class EmbeddedZooKeeperTest {
    private static final byte[] SECRET = "the secret of the test cluster".getBytes(UTF_8);

    private final List<EmbeddedZooKeeper> servers = new ArrayList<>();
    private Catalog catalog;

    @TempDir
    Path directory;

    @BeforeEach
    void createCatalog() {
        List<Member> members = new ArrayList<>();
        for (Role role : List.of(Role.ZOOKEEPER, Role.COORDINATOR, Role.JOURNAL, Role.PARTITION)) {
            for (int index = 0; index < 3; index++) {
                int port = FreePorts.findRange(Member.PORT_COUNT);
                members.add(new Member(role, index, FreePorts.LOOPBACK_HOST, port, false));
            }
        }
        catalog = new Catalog(0, members, List.of(PairDefinition.createSessionRegistry(0)), 1, List.of(), List.of());
    }

    @AfterEach
    void stopMembers() {
        servers.forEach(EmbeddedZooKeeper::close);
        servers.forEach(
                server -> server.getTermination().exceptionally(failure -> null).join());
        servers.clear();
    }

    /** Member 2 joins after the first write, so that write is in its snapshot but not in its transaction log. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseToStartWithoutSnapshotIfTransactionLogHasGap(boolean gapEndsAtEpochChange) throws Exception {
        startMember(0);
        startMember(1);
        createNode(0, "/beacon/first");
        startMember(2);
        if (gapEndsAtEpochChange) {
            waitUntilSynchronized(2);
            stopMembers();
            for (int index = 0; index < 3; index++) {
                startMember(index);
            }
        }
        createNode(2, "/beacon/second");
        assertRefusalWithoutSnapshots();
    }

    @Test
    void shouldRefuseToStartWithoutSnapshotIfNoTransactionFollowsTheGap() throws Exception {
        startMember(0);
        startMember(1);
        createNode(0, "/beacon/first");
        startMember(2);
        waitUntilSynchronized(2);
        assertRefusalWithoutSnapshots();
    }

    private void assertRefusalWithoutSnapshots() throws IOException {
        stopMembers();
        truncateSnapshots(2);

        assertThat(startMember(2).getTermination())
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableOfType(ExecutionException.class)
                .havingRootCause()
                .withMessageContaining("snapshot");
    }

    private EmbeddedZooKeeper startMember(int index) throws IOException {
        EmbeddedZooKeeper server =
                EmbeddedZooKeeper.start(catalog, getMember(index), getDataDirectory(index), SECRET, null);
        servers.add(server);
        return server;
    }

    private void createNode(int memberIndex, String path) throws Exception {
        try (CuratorFramework client = new ZooKeeperCredentials(SECRET, false, null)
                .configureClient(CuratorFrameworkFactory.builder(), "/beacon")
                .connectString(getMember(memberIndex).getClientAddress().toString())
                .ensembleTracker(false)
                .retryPolicy(new RetryForever(50))
                .build()) {
            client.start();
            client.create().idempotent().creatingParentsIfNeeded().forPath(path);
        }
    }

    /** A follower writes currentEpoch after it has stored the leader's snapshot. A client session would add a transaction. */
    private void waitUntilSynchronized(int memberIndex) throws Exception {
        Path epochFile = getDataDirectory(memberIndex).resolve("version-2/currentEpoch");
        while (!Files.exists(epochFile) || Files.readString(epochFile).equals("0")) {
            Thread.sleep(10);
        }
    }

    private void truncateSnapshots(int memberIndex) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(memberIndex))) {
            for (Path path : paths.toList()) {
                if (path.getFileName().toString().startsWith("snapshot.")) {
                    Files.write(path, new byte[0]);
                }
            }
        }
    }

    private Member getMember(int index) {
        return catalog.getMembers(Role.ZOOKEEPER).get(index);
    }

    private Path getDataDirectory(int memberIndex) {
        return directory.resolve(getMember(memberIndex).getName());
    }
}
