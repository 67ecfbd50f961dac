package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.network.FreePorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CandidateStatusTest {
    private static final byte[] SECRET = "the secret of the cluster".getBytes(UTF_8);

    private final Member member =
            new Member(Role.ZOOKEEPER, 0, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false);
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    @Test
    @SuppressWarnings("try") // The server is only closed.
    void shouldShowTheLeaderTheLatestStatusOfEachCandidate(@TempDir Path directory) throws Exception {
        Catalog catalog = new Catalog(0, List.of(member), List.of(), 1, List.of(), List.of());
        try (EmbeddedZooKeeper server = EmbeddedZooKeeper.start(catalog, member, directory, SECRET, null);
                ZooKeeperStore leader = startCandidate("coordinator-0")) {
            waitUntilStatus(leader, "coordinator-0", "", () -> {});

            try (ZooKeeperStore follower = startCandidate("coordinator-1")) {
                waitUntilStatus(leader, "coordinator-1", "", () -> {});
                for (String status : List.of("first", "second")) {
                    waitUntilStatus(leader, "coordinator-1", status, () -> follower.publishCandidateStatus(status));
                }
            }

            waitUntilStatus(leader, "coordinator-1", null, () -> {});
        }
    }

    /** The class's timeout fails the test. */
    private void waitUntilStatus(ZooKeeperStore leader, String name, @Nullable String expectedStatus, Runnable action)
            throws InterruptedException {
        while (!Objects.equals(leader.findCandidateStatus(name), expectedStatus)) {
            action.run();
            for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                task.run();
            }
            Thread.sleep(10);
        }
    }

    private ZooKeeperStore startCandidate(String name) {
        ZooKeeperStore store = new ZooKeeperStore(
                tasks::add,
                name,
                member.getClientAddress().toString(),
                new ZooKeeperCredentials(SECRET, false, null),
                new RootOwnership("/beacon", "0123456789abcdef", () -> true),
                10_000);
        store.start(new CoordinatorStore.Listener() {
            @Override
            public String getCandidateName() {
                return name;
            }

            @Override
            public void onLeadershipAcquired(Map<String, String> records) {}

            @Override
            public void onLeadershipLost() {}
        });
        return store;
    }
}
