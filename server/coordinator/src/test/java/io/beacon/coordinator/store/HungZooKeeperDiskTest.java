package io.beacon.coordinator.store;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.network.FreePorts;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.metrics.MetricsProvider;
import org.apache.zookeeper.server.ServerMetrics;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The transaction log of one of three members blocks or fails, while the leading coordinator writes no record. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungZooKeeperDiskTest {
    private static final byte[] SECRET = "the secret of the test cluster".getBytes(UTF_8);
    private static final int POLL_INTERVAL_MILLIS = 100;

    private final List<Member> members = IntStream.range(0, 3)
            .mapToObj(index -> new Member(
                    Role.ZOOKEEPER, index, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false))
            .toList();
    private final List<EmbeddedZooKeeper> servers = new ArrayList<>();
    private final Catalog catalog = new Catalog(0, members, List.of(), 1, List.of(), List.of());
    private ZooKeeperStore store;

    @BeforeEach
    void startEnsemble(@TempDir Path directory) throws Exception {
        for (Member member : members) {
            servers.add(EmbeddedZooKeeper.start(catalog, member, directory.resolve(member.getName()), SECRET, null));
        }
        while (!members.stream().allMatch(HungZooKeeperDiskTest::isReady)) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        store = new ZooKeeperStore(
                Runnable::run,
                "coordinator-0",
                EmbeddedZooKeeper.getConnectString(catalog),
                new ZooKeeperCredentials(SECRET, false, null),
                new RootOwnership("/beacon", "0123456789abcdef", () -> true),
                10_000);
        CompletableFuture<Map<String, String>> leadership = new CompletableFuture<>();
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
        leadership.join();
        Thread.sleep(500); // The slowest member acknowledges the election's transactions.
    }

    @AfterEach
    void stopEnsemble() {
        store.close();
        servers.forEach(EmbeddedZooKeeper::close);
        servers.forEach(
                server -> server.getTermination().exceptionally(failure -> null).join());
    }

    @Test
    void shouldReportAnIdleFollower() throws Exception {
        checkPromise(isHungMemberReported(ServerState.FOLLOWING, 600), "the follower with a hung disk is ready");
    }

    @Test
    void shouldReportTheLeader() throws Exception {
        checkPromise(isHungMemberReported(ServerState.LEADING, 80), "the leader with a hung disk is ready");
    }

    @Test
    void shouldKeepTheTransactionsThatFollowAFailedWrite() throws Exception {
        QuorumPeer peer = findPeer(ServerState.FOLLOWING);
        failNextWrite(getTransactionLog(peer)).join();
        long failedZxid = findPeer(ServerState.LEADING).getLastLoggedZxid();
        while (!isReady(getMember(peer)) || getLastProcessedZxid(peer) < failedZxid + 3) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }

        EmbeddedZooKeeper server = servers.get(getMember(peer).index());
        server.close();
        server.getTermination().join();

        File directory = peer.getTxnFactory().getSnapDir().getParentFile();
        assertThat(new ZKDatabase(new FileTxnSnapLog(directory, directory)).loadDataBase())
                .isGreaterThan(failedZxid + 1);
    }

    /** A directory in place of each temporary epoch file fails its write, as a full disk does. */
    @Test
    void shouldDelayTheNextElectionAfterAFailedWriteOfAnEpoch() throws Exception {
        QuorumPeer peer = findPeer(ServerState.FOLLOWING);
        Member member = getMember(peer);
        servers.get(member.index()).close();
        servers.get(member.index()).getTermination().join();
        Path directory = peer.getTxnFactory().getSnapDir().toPath();
        List<Path> obstacles = List.of(directory.resolve("acceptedEpoch.tmp"), directory.resolve("currentEpoch.tmp"));
        for (Path obstacle : obstacles) {
            Files.createDirectory(obstacle);
        }
        MetricsProvider previousMetrics = ServerMetrics.getMetrics().getMetricsProvider();

        servers.set(member.index(), EmbeddedZooKeeper.start(catalog, member, directory.getParent(), SECRET, null));
        while (ServerMetrics.getMetrics().getMetricsProvider() == previousMetrics || countElections() < 2) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        long startNanos = System.nanoTime();
        Thread.sleep(2_000);

        assertThat(countElections()).isLessThanOrEqualTo(3 + NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
        assertThat(isReady(member)).isFalse();
        for (Path obstacle : obstacles) {
            Files.delete(obstacle);
        }
        while (!isReady(member)) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** The members of this process share the metrics, which each start replaces. */
    private static long countElections() {
        return ServerMetrics.getMetrics().LOOKING_COUNT.get();
    }

    private static long getLastProcessedZxid(QuorumPeer peer) {
        ZooKeeperServer server = peer.getActiveServer();
        return server == null ? 0 : server.getLastProcessedZxid();
    }

    /** Holds the monitor that each append and sync of the transaction log needs. */
    private boolean isHungMemberReported(ServerState state, int maxPollCount) throws Exception {
        QuorumPeer peer = findPeer(state);
        Object transactionLog = getTransactionLog(peer);
        synchronized (transactionLog) {
            for (int pollCount = 0; pollCount < maxPollCount; pollCount++) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                if (!isReady(getMember(peer))) {
                    // The other two members serve while the disk still hangs.
                    while (members.stream()
                                    .filter(HungZooKeeperDiskTest::isReady)
                                    .count()
                            != 2) {
                        Thread.sleep(POLL_INTERVAL_MILLIS);
                    }
                    return true;
                }
            }
        }
        return false;
    }

    private QuorumPeer findPeer(ServerState state) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(QuorumPeer.class::isInstance)
                .map(QuorumPeer.class::cast)
                .filter(candidate -> candidate.getPeerState() == state
                        && getMember(candidate).port() == getPort(candidate))
                .findAny()
                .orElseThrow();
    }

    private static Object getTransactionLog(QuorumPeer peer) throws ReflectiveOperationException {
        return getField(FileTxnSnapLog.class, "txnLog").get(peer.getTxnFactory());
    }

    private static Field getField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** The next write stores half of its bytes and throws, as on a full disk. Later writes succeed. */
    private static CompletableFuture<Boolean> failNextWrite(Object transactionLog) throws Exception {
        CompletableFuture<Boolean> failure = new CompletableFuture<>();
        synchronized (transactionLog) {
            ((FileTxnLog) transactionLog).commit();
            OutputStream file = (OutputStream) getField(FileTxnLog.class, "fos").get(transactionLog);
            BufferedOutputStream stream = new BufferedOutputStream(new FilterOutputStream(file) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    if (failure.complete(true)) {
                        file.write(bytes, offset, length / 2);
                        throw new IOException("No space left on device");
                    }
                    file.write(bytes, offset, length);
                }
            });
            getField(FileTxnLog.class, "logStream").set(transactionLog, stream);
            getField(FileTxnLog.class, "oa").set(transactionLog, BinaryOutputArchive.getArchive(stream));
        }
        return failure;
    }

    private Member getMember(QuorumPeer peer) {
        return members.get((int) peer.getMyId() - 1);
    }

    private static int getPort(QuorumPeer peer) {
        return peer.getQuorumAddress().getAllPorts().get(0);
    }

    private static boolean isReady(Member member) {
        return ZooKeeperMonitor.findNotReadyReason(member.getClientAddress(), null) == null;
    }
}
