package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.client.FeedClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.Side;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Copies all three journal directories, trades, restores the copies, starts the cluster and trades again. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LostEntriesIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int BLOCK_HEADER_LENGTH = 44;
    private static final String CLUSTER = """
            zookeepers: 1
            coordinators: 1
            feeds: 1
            partitions: 1
            spares: 0
            pairs: [{symbol: BTC-USD}]
            processes: {all: {heap_mebibytes: 128}}
            """;

    @TempDir
    Path directory;

    @Test
    void shouldStopPairUntilLossIsAcceptedAndThenServeOnlyTheRestoredHistory() throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            String apiKey = cluster.admin.createKey(7, true).key();
            assertThat(TestCommands.runCommand(cluster.file, "journal", "accept-loss")
                            .output())
                    .contains("no node has reported lost entries");
            placeOrders(cluster, apiKey, 1, 2);
            for (Member journal : cluster.getMembers(Role.JOURNAL)) {
                cluster.processes.pauseMember(journal);
                copyDirectory(cluster.file.getDataDirectory(journal), directory.resolve(journal.getName() + ".copy"));
                cluster.processes.resumeMember(journal);
            }
            cluster.admin.waitUntilReady(TIMEOUT);
            long lastSequence = placeOrders(cluster, apiKey, 11, 12, 13, 14);
            assertThat(readOrderIds(cluster, apiKey, 6)).containsExactly(1L, 2L, 11L, 12L, 13L, 14L);
            cluster.processes.awaitReady(
                    () -> readStoredSequence(cluster) >= lastSequence
                            ? null
                            : "the feed has not written sequence=" + lastSequence,
                    TIMEOUT);
            cluster.processes.stop();
            for (Member journal : cluster.getMembers(Role.JOURNAL)) {
                Path dataDirectory = cluster.file.getDataDirectory(journal);
                Files.move(dataDirectory, directory.resolve(journal.getName() + ".lost"));
                Files.move(directory.resolve(journal.getName() + ".copy"), dataDirectory);
            }
            removeWitnesses(cluster);

            TestCommands.CommandResult start = TestCommands.runCommand(cluster.file, "cluster", "start");
            assertThat(start.exitCode()).isEqualTo(1);
            assertThat(start.output()).contains("keeps running", "beacon journal accept-loss");
            waitUntilLossIsReported(cluster);
            assertThat(cluster.admin.getStatus().findPair(1).available()).isFalse();
            TestCommands.CommandResult export = TestCommands.runCommand(cluster.file, "export", "book", "BTC-USD");
            assertThat(export.exitCode()).as(export.output()).isEqualTo(1);
            assertThat(export.output()).contains("has lost committed entries");
            TestCommands.CommandResult backup = TestCommands.runCommand(
                    cluster.file,
                    "journal",
                    "backup",
                    directory.resolve("backup").toString());
            assertThat(backup.exitCode()).as(backup.output()).isEqualTo(1);
            assertThat(backup.output()).contains("has lost committed entries");
            assertExportFailsWithoutLeader(cluster, "the stored outcomes contradict the journal");
            cluster.processes.awaitReady(
                    () -> TestCommands.runCommand(cluster.file, "key", "list").exitCode() == 0 ? null : "no leader",
                    TIMEOUT);
            waitUntilLossIsReported(cluster);
            assertThat(TestCommands.runCommand(cluster.file, "journal", "accept-loss")
                            .output())
                    .contains("BTC-USD: lastLostSequence=", "beacon access confirm");

            cluster.confirmRestore();
            placeOrders(cluster, apiKey, 21, 22, 23, 24);
            assertThat(readOrderIds(cluster, apiKey, 6)).containsExactly(1L, 2L, 21L, 22L, 23L, 24L);
            assertThat(cluster.runReplay("BTC-USD").exitCode()).isZero();
            assertCursorsNeedTimestamps(cluster, apiKey);
            assertExportFailsWithoutLeader(cluster, "has been restored or has lost entries");
        }
    }

    @Test
    void shouldKeepRunningForDeclarationAfterStartWithTwoLostDisks() throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            cluster.processes.stop();
            for (Member journal : cluster.getMembers(Role.JOURNAL).subList(0, 2)) {
                Files.move(cluster.file.getDataDirectory(journal), directory.resolve(journal.getName() + ".lost"));
            }

            assertThat(TestCommands.runCommand(cluster.file, "cluster", "start").output())
                    .contains("keeps running", "--accept-data-loss");
            TestCommands.CommandResult declaration =
                    TestCommands.runCommand(cluster.file, "journal", "declare-lost", "journal-1", "--accept-data-loss");

            assertThat(declaration.exitCode()).as(declaration.output()).isZero();
        }
    }

    /** The client's only cursor is from LoginAccepted, and it resumes with that on a restarted gateway. */
    private static void assertCursorsNeedTimestamps(TestCluster cluster, String apiKey) throws Exception {
        try (BeaconClient client =
                        BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {});
                FeedClient feeds = new FeedClient(cluster.getClientAddresses(Role.FEED), apiKey)) {
            Pair pair = client.getPair("BTC-USD");
            assertThat(TestCommands.runCommand(cluster.file, "cluster", "stop", "gateway-0")
                            .exitCode())
                    .isZero();
            cluster.start();
            Report ack = client.placeOrder(pair, Order.createLimitOrder(31, Side.BUY, 100, 1))
                    .join();
            CompletableFuture<Report> nextReport = new CompletableFuture<>();
            var unused = feeds.subscribeToOutcomes(1, ack.sequence() + 1, ack.timestampNanos(), nextReport::complete);
            client.cancelOrder(pair, 31).join();

            assertThat(nextReport.get().sequence()).isEqualTo(ack.sequence() + 1);
            assertThatThrownBy(() -> feeds.subscribeToOutcomes(1, ack.sequence() + 1, report -> {})
                            .get())
                    .hasMessageContaining("previousTimestampNanos");
            String sequence = Long.toString(ack.sequence());
            Instant time = Instant.EPOCH.plusNanos(ack.timestampNanos());
            assertThat(exportBook(cluster, "--sequence", sequence)).isEqualTo(1);
            assertThat(exportBook(
                            cluster,
                            "--sequence",
                            sequence,
                            "--time",
                            time.minusNanos(1).toString()))
                    .isEqualTo(1);
            assertThat(exportBook(cluster, "--sequence", sequence, "--time", time.toString()))
                    .isZero();
        }
    }

    /** Returns the exit code. */
    private static int exportBook(TestCluster cluster, String... options) {
        String[] arguments = Stream.concat(Stream.of("export", "book", "BTC-USD"), Stream.of(options))
                .toArray(String[]::new);
        return TestCommands.runCommand(cluster.file, arguments).exitCode();
    }

    private static void assertExportFailsWithoutLeader(TestCluster cluster, String expectedProblem) {
        cluster.getMembers(Role.COORDINATOR).forEach(cluster.processes::pauseMember);
        TestCommands.CommandResult export = TestCommands.runCommand(cluster.file, "export", "book", "BTC-USD");
        // A resumed leader would accept requests until it learns that its ZooKeeper session has expired.
        cluster.getMembers(Role.COORDINATOR).forEach(cluster.processes::restartMember);

        assertThat(export.exitCode()).as(export.output()).isEqualTo(1);
        assertThat(export.output()).contains(expectedProblem);
    }

    /** Returns the last outcome sequence of pair 1 in the feed's complete blocks. See docs/formats/feed.md. */
    private static long readStoredSequence(TestCluster cluster) {
        Member feed = cluster.getMembers(Role.FEED).get(0);
        long lastSequence = 0;
        try (DirectoryStream<Path> segments =
                Files.newDirectoryStream(cluster.file.getDataDirectory(feed).resolve("outcomes"), "*.segment")) {
            for (Path segment : segments) {
                ByteBuffer blocks = ByteBuffer.wrap(Files.readAllBytes(segment)).order(ByteOrder.LITTLE_ENDIAN);
                while (blocks.remaining() >= BLOCK_HEADER_LENGTH) {
                    int offset = blocks.position();
                    int length = blocks.getInt(offset + 12);
                    if (length < BLOCK_HEADER_LENGTH || length > blocks.remaining()) {
                        break;
                    }
                    int pairId = blocks.getInt(offset + 16);
                    long firstSequence = blocks.getLong(offset + 32);
                    int outcomeCount = blocks.getInt(offset + 40);
                    if (pairId == 1) {
                        lastSequence = Math.max(lastSequence, firstSequence + outcomeCount - 1);
                    }
                    blocks.position(offset + length);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return lastSequence;
    }

    /** Returns the outcome sequence of the last ack. */
    private static long placeOrders(TestCluster cluster, String apiKey, long... clientOrderIds) {
        long lastSequence = 0;
        try (BeaconClient client =
                BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {})) {
            for (long clientOrderId : clientOrderIds) {
                Order order = Order.createLimitOrder(clientOrderId, Side.BUY, 100, 1);
                Report ack = client.placeOrder(client.getPair("BTC-USD"), order).join();
                assertThat(ack.isAccepted()).isTrue();
                lastSequence = ack.sequence();
            }
        }
        return lastSequence;
    }

    /** Returns the clientOrderId of the first orderCount orders in the feed's stream. */
    private static List<Long> readOrderIds(TestCluster cluster, String apiKey, int orderCount)
            throws InterruptedException {
        BlockingQueue<Long> received = new LinkedBlockingQueue<>();
        List<Long> clientOrderIds = new ArrayList<>();
        try (FeedClient client = new FeedClient(cluster.getClientAddresses(Role.FEED), apiKey)) {
            var unused = client.subscribeToOutcomes(1, 1, report -> {
                if (report.isAccepted()) {
                    received.add(report.clientOrderId());
                }
            });
            while (clientOrderIds.size() < orderCount) {
                clientOrderIds.add(received.poll(10, TimeUnit.SECONDS));
            }
        }
        return clientOrderIds;
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Another node then has to show the loss. OldJournalDisksIT keeps the witnesses. */
    private void removeWitnesses(TestCluster cluster) throws IOException {
        Path dataDirectory = cluster.file.getDataDirectory();
        Files.move(dataDirectory.resolve("witnesses"), directory.resolve("witnesses.lost"));
        String clusterId = Files.readString(dataDirectory.resolve("cluster-id")).strip();
        Path recordDirectory = Path.of("/dev/shm/beacon-" + System.getProperty("user.name"));
        try (DirectoryStream<Path> records = Files.newDirectoryStream(recordDirectory, clusterId + "-*")) {
            for (Path record : records) {
                Files.delete(record);
            }
        }
    }

    private static void waitUntilLossIsReported(TestCluster cluster) {
        cluster.processes.awaitReady(
                () -> {
                    String status =
                            TestCommands.runCommand(cluster.file, "status").output();
                    return status.contains("BTC-USD: journal group 0 has lost committed entries") ? null : status;
                },
                TIMEOUT);
    }
}
