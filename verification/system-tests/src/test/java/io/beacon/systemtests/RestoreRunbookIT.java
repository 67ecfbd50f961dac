package io.beacon.systemtests;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Restores one backup as a copy, with the cluster file or the directory owner that the documents advise. */
@Timeout(300)
class RestoreRunbookIT {
    private static final String CLUSTER = """
            {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
             pairs: [{symbol: BTC-USD, funds_check: %s}], settings: {partition: {warm_up_millis: 0}}}
            """;

    @TempDir
    static Path backupDirectory;

    @BeforeAll
    @Timeout(300)
    static void createBackup(@TempDir Path directory) {
        try (TestCluster original = new TestCluster(CLUSTER.formatted(false), directory)) {
            original.start();
            CommandResult result =
                    TestCommands.runCommand(original.file, "journal", "backup", backupDirectory.toString());
            assertThat(result.exitCode()).as(result.output()).isZero();
        }
    }

    @Test
    void shouldKeepRunningIfTheFileHasALaterFundsCheck(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(CLUSTER.formatted(true), directory)) {
            CommandResult restore = restoreBackup(cluster);
            assertThat(restore.exitCode()).as(restore.output()).isZero();

            CommandResult start = TestCommands.runCommand(cluster.file, "cluster", "start", "--timeout-seconds=160");
            assertThat(start.exitCode()).as(start.output()).isZero();
            assertThat(TestCommands.runCommand(cluster.file, "status").output())
                    .contains("funds_check is 1 in the file", ClusterStatus.LOST_SETTING_SUFFIX);

            for (String command : List.of("pair set BTC-USD --funds-check", "access confirm")) {
                CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
                assertThat(result.exitCode()).as(result.output()).isZero();
                assertThat(TestCommands.runCommand(cluster.file, "status").output())
                        .doesNotContain("in the file");
            }
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void shouldRestoreForTheOwnerOfTheDataDirectoryOrRefuse(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(CLUSTER.formatted(false), directory)) {
            UserPrincipal serviceUser =
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("daemon");
            Files.setOwner(Files.createDirectories(cluster.file.getDataDirectory()), serviceUser);

            CommandResult restore = restoreBackup(cluster);

            if (restore.exitCode() == 0) {
                UserPrincipal owner = Files.getOwner(cluster.file.getDataDirectory(
                        cluster.getMembers(Role.JOURNAL).get(0)));
                checkPromise(owner.equals(serviceUser), "the replica's directory has owner=" + owner);
            } else {
                assertThat(restore.output()).contains(serviceUser.getName());
            }
        }
    }

    private static CommandResult restoreBackup(TestCluster cluster) {
        return TestCommands.runCommand(cluster.file, "journal", "restore", backupDirectory.toString(), "--as-copy");
    }
}
