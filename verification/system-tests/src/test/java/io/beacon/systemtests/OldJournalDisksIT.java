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

    @Test
    void shouldStopThePairsIfNoOtherMemberHasSeenTheLostEntries() throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            tradeAfterCopyingDisks(cluster);
            cluster.processes.stop();
            for (Member member : cluster.file.getCatalog().members()) {
                restoreCopy(cluster, member.getName());
            }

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
            // The evidence is either the running coordinator's or the witness's.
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

    /** journal-1 misses the order. */
    private void tradeAfterCopyingDisks(TestCluster cluster) throws Exception {
        cluster.start();
        String apiKey = cluster.admin.createKey(7, false).key();
        cluster.processes.stop();
        assertThat(new ProcessBuilder(
                                "cp",
                                "-a",
                                cluster.file.getDataDirectory().toString(),
                                directory.resolve("copy").toString())
                        .start()
                        .waitFor())
                .isZero();
        cluster.start();
        cluster.processes.killMember(cluster.file.getMember("journal-1"));
        Path witness = cluster.file.getDataDirectory().resolve("witnesses/journal-0/last-commit");
        byte[] earlierRecord = Files.readAllBytes(witness);
        try (BeaconClient client =
                BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {})) {
            assertThat(client.placeOrder(client.getPair("BTC-USD"), Order.createLimitOrder(1_001, Side.BUY, 100, 1))
                            .join()
                            .isAccepted())
                    .isTrue();
        }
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
