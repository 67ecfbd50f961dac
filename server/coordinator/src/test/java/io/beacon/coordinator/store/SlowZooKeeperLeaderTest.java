package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three members reach each other through proxies, and the followers' links to the leader get a delay. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowZooKeeperLeaderTest {
    private static final byte[] SECRET = "the secret of the test cluster".getBytes(UTF_8);
    private static final int ELECTION_PORT_OFFSET = 4;
    private static final int DELAY_MILLIS = 400;
    private static final int SESSION_TIMEOUT_MILLIS = 1_500;

    private final List<Member> members = createMembers();
    private final List<DelayingProxy> quorumProxies = new ArrayList<>();
    private final List<DelayingProxy> electionProxies = new ArrayList<>();
    private final List<EmbeddedZooKeeper> servers = new ArrayList<>();

    @BeforeEach
    void startEnsemble(@TempDir Path directory) throws Exception {
        List<Member> proxiedMembers = createMembers();
        for (Member member : members) {
            int proxyPort = proxiedMembers.get(member.index()).port();
            quorumProxies.add(new DelayingProxy(proxyPort, member.port()));
            electionProxies.add(
                    new DelayingProxy(proxyPort + ELECTION_PORT_OFFSET, member.port() + ELECTION_PORT_OFFSET));
        }
        for (Member member : members) {
            List<Member> peers = new ArrayList<>(proxiedMembers);
            peers.set(member.index(), member);
            servers.add(EmbeddedZooKeeper.start(
                    createCatalog(peers), member, directory.resolve(member.getName()), SECRET, null));
        }
        while (!members.stream()
                .allMatch(member -> ZooKeeperMonitor.findNotReadyReason(member.getClientAddress(), null) == null)) {
            Thread.sleep(100);
        }
    }

    @AfterEach
    void stopEnsemble() throws IOException {
        servers.forEach(EmbeddedZooKeeper::close);
        servers.forEach(
                server -> server.getTermination().exceptionally(failure -> null).join());
        for (Member member : members) {
            quorumProxies.get(member.index()).close();
            electionProxies.get(member.index()).close();
        }
    }

    @Test
    void shouldElectACoordinatorAlthoughTheLeadersLinksAreSlow() throws Exception {
        for (Member member : members) {
            if (isLeader(member)) {
                quorumProxies.get(member.index()).setDelayMillis(DELAY_MILLIS);
            }
        }
        CompletableFuture<Map<String, String>> leadership = new CompletableFuture<>();

        try (ZooKeeperStore store = new ZooKeeperStore(
                Runnable::run,
                "coordinator-0",
                EmbeddedZooKeeper.getConnectString(createCatalog(members)),
                new ZooKeeperCredentials(SECRET, false, null),
                new RootOwnership("/beacon", "0123456789abcdef", () -> true),
                SESSION_TIMEOUT_MILLIS)) {
            store.start(new CoordinatorStore.Listener() {
                @Override
                public String getCandidateName() {
                    return "coordinator-0";
                }

                @Override
                public void onLeadershipAcquired(Map<String, String> records) {
                    leadership.complete(records);
                }

                @Override
                public void onLeadershipLost() {}
            });

            assertThat(leadership).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    private static boolean isLeader(Member member) throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), member.getClientAddress().port())) {
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII).contains("Mode: leader");
        }
    }

    private static List<Member> createMembers() {
        return IntStream.range(0, 3)
                .mapToObj(index -> new Member(
                        Role.ZOOKEEPER, index, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false))
                .toList();
    }

    private static Catalog createCatalog(List<Member> members) {
        return new Catalog(0, members, List.of(), 1, List.of(), List.of());
    }
}
