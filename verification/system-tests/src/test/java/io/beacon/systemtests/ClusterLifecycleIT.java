package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.beacon.cli.Main;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.launcher.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts and stops real node processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ClusterLifecycleIT {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final String SMALL_CLUSTER = """
            zookeepers: 1
            coordinators: 1
            feeds: 1
            partitions: 1
            spares: 0
            pairs: 2
            processes: {all: {heap_mebibytes: 128}}
            """;

    private record Result(int exitCode, String output) {}

    @TempDir
    Path directory;

    private ClusterFile file;
    private LocalCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.stop();
    }

    @Test
    void shouldDetachReportStatusRestartMissingMemberAndStop() throws Exception {
        createCluster("");
        assertThat(runCommand("cluster", "start").output()).contains("Started 8 of 8", "Ready after");
        assertThat(runCommand("cluster", "status").exitCode()).isZero();

        Result duplicate = runCommand("node", "journal-0");
        assertThat(duplicate.exitCode()).isOne();
        assertThat(duplicate.output()).contains("data directory is in use by another node");

        assertThat(runCommand("cluster", "stop", "journal-0").output()).contains("Stopped journal-0");
        Result degraded = runCommand("cluster", "status");
        assertThat(degraded.exitCode()).isOne();
        assertThat(degraded.output()).containsPattern("journal-0 .* stopped");
        assertThat(runCommand("cluster", "start").output()).contains("Started 1 of 8", "Ready after");

        assertThat(runCommand("cluster", "stop").output()).contains("Stopped 8 processes");
        assertThat(listRunningMembers()).isEmpty();
        String secret = new String(file.readSecret(), StandardCharsets.UTF_8);
        for (Member member : file.getCatalog().members()) {
            assertThat(Files.readString(cluster.getLogFile(member)))
                    .contains("starting: member=" + member.getName())
                    .doesNotContain(secret);
        }
    }

    @Test
    void shouldReportZooKeeperMemberThatDoesNotStartAndReplaceIt() throws Exception {
        file = ClusterFile.createTemporary(SMALL_CLUSTER.replace("zookeepers: 1", "zookeepers: 3"), directory);
        cluster = new LocalCluster(file);
        assertThat(runCommand("cluster", "start").exitCode()).isZero();
        runCommand("cluster", "stop", "zookeeper-0");
        AdminClient admin = new AdminClient(file);
        cluster.awaitReady(
                () -> String.valueOf(admin.getNotReadyReason()).contains("zookeeper-0: does not answer")
                        ? null
                        : "the stopped member is not reported",
                READY_TIMEOUT);
        assertThat(runCommand("status", "--wait-seconds", "1").exitCode()).isOne();

        Path memberDirectory = file.getDataDirectory(file.getMember("zookeeper-0"));
        Files.writeString(memberDirectory.resolve("zookeeper/version-2/currentEpoch"), "damaged");
        Result failed = runCommand("cluster", "start", "zookeeper-0");
        assertThat(failed.exitCode()).isOne();
        assertThat(failed.output()).containsPattern("zookeeper-0 stopped: .*damaged");

        Files.move(memberDirectory, directory.resolve("damaged-member"));
        assertThat(runCommand("cluster", "start", "zookeeper-0").output()).contains("Started 1 of 1", "Ready after");
        assertThat(runCommand("status", "--wait-seconds", "120").exitCode()).isZero();
        assertThat(runCommand("cluster", "status", "--json").output()).contains("\"running_count\" : 10");
    }

    @Test
    void shouldEndRunningAndPausedNodesWhenParentIsKilled() throws Exception {
        createCluster("");
        // The paused coordinator keeps the start command waiting, so its nodes are not yet detached.
        Member coordinator = file.getMember("coordinator-0");
        Process parent = startCommand("cluster", "start");
        try {
            cluster.awaitReady(() -> cluster.isRunning(coordinator) ? null : "not started", READY_TIMEOUT);
            cluster.pauseMember(coordinator);
            cluster.awaitReady(() -> listRunningMembers().size() == 8 ? null : "not all started", READY_TIMEOUT);
            assertThat(parent.isAlive()).isTrue();
        } finally {
            parent.destroyForcibly();
        }
        cluster.awaitReady(
                () -> listRunningMembers().isEmpty() ? null : "running: " + listRunningMembers(), READY_TIMEOUT);
    }

    @Test
    void shouldBecomeReadyAfterPauseResumeAndRestart() {
        createCluster("");
        cluster.start();
        AdminClient admin = new AdminClient(file);
        cluster.awaitReady(admin::getNotReadyReason, READY_TIMEOUT);

        Member gateway = file.getMember("gateway-0");
        cluster.pauseMember(gateway);
        cluster.awaitReady(() -> admin.getStatus().ready() ? "the pause is not detected" : null, READY_TIMEOUT);
        cluster.resumeMember(gateway);
        Member partition = file.getMember("partition-0");
        long previousPid = cluster.getProcessId(partition);
        cluster.restartMember(partition);
        cluster.awaitReady(admin::getNotReadyReason, READY_TIMEOUT);
        assertThat(cluster.getProcessId(partition)).isPositive().isNotEqualTo(previousPid);

        cluster.close();
        assertThat(listRunningMembers()).isEmpty();
    }

    @Test
    void shouldQuoteLogOfNodeThatExits() {
        file = ClusterFile.createTemporary(
                SMALL_CLUSTER.replace("}}", "}, feed: {jvm_options: ['-XX:+NoSuchOption']}}"), directory);
        cluster = new LocalCluster(file);
        cluster.start();
        assertThatIllegalStateException()
                .isThrownBy(() -> cluster.awaitReady(() -> "never ready", READY_TIMEOUT))
                .withMessageContainingAll("feed-0 exited: exitCode=1", "NoSuchOption");
    }

    @Test
    void shouldStartNothingIfPortIsInUse() throws Exception {
        createCluster("");
        Member gateway = file.getMember("gateway-0");
        try (ServerSocket other =
                new ServerSocket(gateway.getClientAddress().port(), 1, InetAddress.getByName(gateway.host()))) {
            Result result = runCommand("cluster", "start");
            assertThat(result.exitCode()).isOne();
            assertThat(result.output()).contains("gateway-0: 127.0.0.1:" + other.getLocalPort() + " is in use");
        }
        assertThat(cluster.getLogDirectory()).doesNotExist();
    }

    @Test
    void shouldStartNothingIfSettingIsUnknown() throws Exception {
        createCluster("settings: {gateway: {shards: 2}}");
        Result result = runCommand("cluster", "start");
        assertThat(result.exitCode()).isOne();
        assertThat(result.output())
                .contains("settings.gateway.shards: unknown key")
                .hasLineCount(1);
        assertThat(cluster.getLogDirectory()).doesNotExist();
    }

    private void createCluster(String extraKeys) {
        file = ClusterFile.createTemporary(SMALL_CLUSTER + extraKeys, directory);
        cluster = new LocalCluster(file);
    }

    private List<Member> listRunningMembers() {
        return file.getCatalog().members().stream().filter(cluster::isRunning).toList();
    }

    private Result runCommand(String... arguments) throws IOException, InterruptedException {
        Process process = startCommand(arguments);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Result(process.waitFor(), output);
    }

    private Process startCommand(String... arguments) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command =
                new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--cluster", file.getPath().toString()));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }
}
