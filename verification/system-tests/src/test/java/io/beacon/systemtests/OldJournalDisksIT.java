package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.Side;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders are acknowledged after the replicas' directories were copied, and some copies are then put back. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class OldJournalDisksIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String CLUSTER = """
            zookeepers: 1
            coordinators: 1
            feeds: 1
            partitions: 1
            spares: 0
            pairs: [{symbol: BTC-USD}]
            processes: {all: {heap_mebibytes: 128}}
            settings: {partition: {warm_up_millis: 0}}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStopThePairsIfNoOtherMemberHasSeenTheLostEntries(boolean witnessFilesAreOld) throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            tradeAfterCopyingDisks(cluster);
            cluster.processes.stop();
            for (Member member : cluster.file.getCatalog().members()) {
                restoreCopy(cluster, member.getName());
            }
            if (witnessFilesAreOld) {
                restoreCopy(cluster, "witnesses");
            }

            cluster.processes.startMembers(cluster.getMembers(Role.JOURNAL));
            CommandResult export = TestCommands.runCommand(cluster.file, "export", "book", "BTC-USD");
            assertThat(export.exitCode()).as(export.output()).isOne();
            assertThat(export.output()).contains("has lost committed entries that a witness has");

            for (int startIndex = 0; startIndex < 2; startIndex++) {
                cluster.processes.stop();
                assertThat(TestCommands.runCommand(cluster.file, "cluster", "start")
                                .output())
                        .contains("has lost committed entries");
            }

            assertThat(TestCommands.runCommand(cluster.file, "journal", "accept-loss")
                            .exitCode())
                    .isZero();
            cluster.confirmRestore();
            cluster.processes.stop();
            cluster.start();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseToDeclareTheOnlyHolderOfAnEntryLost(boolean witnessesAreOld) throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            tradeAfterCopyingDisks(cluster);
            // Besides the restart mark, the evidence is either the running coordinator's or the witness's.
            if (witnessesAreOld) {
                cluster.getMembers(Role.JOURNAL).forEach(cluster.processes::killMember);
                restoreCopy(cluster, "witnesses");
            } else {
                cluster.processes.stop();
            }
            restoreCopy(cluster, "journal-0");
            cluster.processes.startMembers(cluster.getMembers(Role.JOURNAL).subList(0, 2));
            for (Member replica : cluster.getMembers(Role.JOURNAL).subList(0, 2)) {
                cluster.processes.awaitReady(
                        () -> isListening(replica) ? null : replica.getName() + " does not listen", TIMEOUT);
                if (witnessesAreOld) {
                    cluster.processes.awaitReady(
                            () -> {
                                String reason = String.valueOf(cluster.admin.getNotReadyReason());
                                return reason.contains(replica.getName() + ": learner") ? null : reason;
                            },
                            TIMEOUT);
                }
            }

            CommandResult refusal = TestCommands.runCommand(cluster.file, "journal", "declare-lost", "journal-2");

            assertThat(refusal.exitCode()).as(refusal.output()).isOne();
            assertThat(refusal.output()).contains("old copy of its disk");
            cluster.start();
            assertThat(TestCommands.runCommand(cluster.file, "export", "book", "BTC-USD")
                            .output())
                    .contains("1001");
        }
    }

    @Test
    void shouldVoteWithOnePeerOnlyOnTheCurrentDiskAndMemory() throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            String apiKey = cluster.admin.createKey(7, false).key();
            Member replica = cluster.file.getMember("journal-1");
            Path dataDirectory = cluster.file.getDataDirectory();
            Path replicaDirectory = dataDirectory.resolve(replica.getName());
            Path mark = Path.of(
                    "/dev/shm/beacon-" + System.getProperty("user.name"),
                    Files.readString(dataDirectory.resolve("cluster-id")).strip() + "-journal-1-"
                            + replica.getInternalAddress());
            cluster.processes.killMember(cluster.file.getMember("journal-2"));
            placeOrder(cluster, apiKey, 1);
            cluster.processes.awaitReady(
                    () -> namesSponsor(mark) ? null : "no restart mark with a sponsor: path=" + mark, TIMEOUT);
            cluster.processes.killMember(replica);
            byte[] oldMark = Files.readAllBytes(mark);
            copyDirectory(replicaDirectory, directory.resolve("copy"));

            cluster.processes.startMembers(List.of(replica));
            placeOrder(cluster, apiKey, 1_001);

            for (boolean restoresMemory : List.of(false, true)) {
                cluster.processes.killMember(replica);
                waitUntilReasonContains(cluster, "waiting for journal-2", false);
                IoUtil.delete(replicaDirectory.toFile(), false);
                copyDirectory(directory.resolve("copy"), replicaDirectory);
                if (restoresMemory) {
                    Files.write(mark, oldMark);
                }
                cluster.processes.startMembers(List.of(replica));
                // The replica gives this reason only once its sponsor has answered without confirming a mark.
                waitUntilReasonContains(cluster, "waiting for journal-2", true);
            }
            cluster.start();
            assertThat(TestCommands.runCommand(cluster.file, "export", "book", "BTC-USD")
                            .output())
                    .contains("1001");
        }
    }

    /** The sponsor's index is the second of the last 36 bytes' fields; see docs/formats/journal.md. */
    private static boolean namesSponsor(Path mark) {
        try {
            byte[] content = Files.readAllBytes(mark);
            return content.length >= 36 && content[content.length - 32] >= 0;
        } catch (IOException e) {
            return false;
        }
    }

    private static void waitUntilReasonContains(TestCluster cluster, String text, boolean expected) {
        cluster.processes.awaitReady(
                () -> {
                    String reason = String.valueOf(cluster.admin.getNotReadyReason());
                    return reason.contains(text) == expected ? null : reason;
                },
                TIMEOUT);
    }

    private static void copyDirectory(Path source, Path target) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", source.toString(), target.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void placeOrder(TestCluster cluster, String apiKey, long clientOrderId) throws Exception {
        try (BeaconClient client =
                BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {})) {
            assertThat(client.placeOrder(
                                    client.getPair("BTC-USD"), Order.createLimitOrder(clientOrderId, Side.BUY, 100, 1))
                            .join()
                            .isAccepted())
                    .isTrue();
        }
    }

    /** journal-1 misses the order. */
    private void tradeAfterCopyingDisks(TestCluster cluster) throws Exception {
        cluster.start();
        String apiKey = cluster.admin.createKey(7, false).key();
        cluster.processes.stop();
        copyDirectory(cluster.file.getDataDirectory(), directory.resolve("copy"));
        cluster.start();
        cluster.processes.killMember(cluster.file.getMember("journal-1"));
        Path witness = cluster.file.getDataDirectory().resolve("witnesses/journal-0/last-commit");
        byte[] earlierRecord = Files.readAllBytes(witness);
        placeOrder(cluster, apiKey, 1_001);
        while (Arrays.equals(earlierRecord, Files.readAllBytes(witness))) {
            Thread.sleep(10);
        }
        assertThat(cluster.runReplay("BTC-USD").exitCode()).isZero();
    }

    private void restoreCopy(TestCluster cluster, String name) throws IOException {
        Path target = cluster.file.getDataDirectory().resolve(name);
        IoUtil.delete(target.toFile(), false);
        Files.move(directory.resolve("copy").resolve(name), target);
    }

    private static boolean isListening(Member member) {
        try (Socket socket = new Socket(member.host(), member.port())) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }
}
