package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cli.Main;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against replicas with real sockets and files. */
@Timeout(120)
class JournalCommandTest {
    private record RunningReplica(NettyEnvironment environment, JournalNode node) {}

    private final Map<Integer, RunningReplica> replicas = new HashMap<>();
    private final StringWriter output = new StringWriter();
    private ClusterFile file;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws InterruptedException {
        file = ClusterFile.createTemporary("pairs: 1", directory);
        for (int index = 0; index < 3; index++) {
            startReplica(index);
        }
        for (int index = 0; index < 3; index++) {
            waitForState(index, "ready");
        }
    }

    @AfterEach
    void stopGroup() {
        replicas.values().forEach(replica -> replica.environment().close());
    }

    @Test
    void shouldCheckOnlyStoppedReplicaAndReportDamage() throws IOException {
        assertThat(runCommand("check", "journal-0")).isOne();
        assertThat(output.toString()).contains("in use");
        stopReplica(0);
        Path segments = file.getDataDirectory(file.getMember("journal-0")).resolve("journal/wal");
        Files.deleteIfExists(segments.resolve("incomplete")); // The replica deletes it in the background.
        assertThat(runCommand("check", "journal-0")).isZero();

        Files.write(segments.resolve("000000000001.wal"), new byte[100]);

        assertThat(runCommand("check", "journal-0")).isOne();
        assertThat(output.toString()).contains("000000000001.wal: invalid header", "problem_count=1");
    }

    @Test
    void shouldLetLearnerVoteAfterDeclaration() throws InterruptedException {
        stopReplica(2);
        stopReplica(0);
        startReplica(0);
        waitForState(0, "learner: waiting for journal-2");

        assertThat(runCommand("declare-lost", "journal-2", "--accept-data-loss"))
                .isZero();

        waitForState(0, "ready");
        assertThat(output.toString()).contains("journal-0: recovers", "journal-1: already votes");
    }

    @Test
    void shouldFailForUnreachableReplicaOrOtherRole() {
        stopReplica(0);

        assertThat(runCommand("declare-lost", "journal-2")).isOne();
        assertThat(runCommand("declare-lost", "gateway-0")).isOne();
        assertThat(output.toString()).contains("journal-0: failed: no answer", "expected a journal member");
    }

    private void startReplica(int index) {
        Member member = file.getMember("journal-" + index);
        NettyEnvironment environment = NettyEnvironment.start(member.getName(), file.getDataDirectory(member));
        environment.setSecurity(file.createNodeSecurity(member));
        JournalNode node = new JournalNode(environment, file.getCatalog(), member, JournalSettings.createSmall());
        environment.execute(node::start);
        replicas.put(index, new RunningReplica(environment, node));
    }

    private void stopReplica(int index) {
        replicas.remove(index).environment().close();
    }

    private void waitForState(int index, String prefix) throws InterruptedException {
        RunningReplica replica = replicas.get(index);
        while (!replica.environment()
                .call(() -> Objects.requireNonNullElse(replica.node().getNotReadyReason(), "ready"))
                .join()
                .startsWith(prefix)) {
            Thread.sleep(10);
        }
    }

    private int runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of("journal"));
        command.addAll(List.of(arguments));
        command.add("--cluster=" + file.getPath());
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine().setOut(writer).setErr(writer).execute(command.toArray(String[]::new));
    }
}
