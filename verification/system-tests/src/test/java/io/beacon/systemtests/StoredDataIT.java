package io.beacon.systemtests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.SecretFiles;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.journal.storage.JournalChecker;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.systemtests.StoredDataFixture.Expected;
import io.beacon.systemtests.StoredDataFixture.ExpectedFixSession;
import io.beacon.systemtests.StoredDataFixture.ExpectedPair;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.Message;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Text;

/** Starts a cluster on a copy of the data directory of each release that changed a stored format. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class StoredDataIT {
    @TempDir
    Path directory;

    private boolean adoptionRequired;

    static List<Path> listFixtures() throws IOException {
        return StoredDataFixture.listFiles(Path.of("src/test/fixtures"));
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldOpenEveryStoredFormat(Path fixture) throws Exception {
        Expected expected = extractFixture(fixture);
        try (TestCluster cluster = createCluster()) {
            for (Member journal : cluster.getMembers(Role.JOURNAL)) {
                try (FileDisk disk = FileDisk.open(cluster.file.getDataDirectory(journal))) {
                    JournalChecker.Report report = JournalChecker.checkFiles(disk, journal.index());
                    assertThat(report.problems()).isEmpty();
                    assertThat(report.archiveFileCount()).isPositive();
                }
            }
            cluster.start();

            // Only ZooKeeper stores the policy switch and the migration history.
            assertThat(cluster.admin.getStatus().policyEnabled()).isFalse();
            assertThat(cluster.admin.getMigrations())
                    .hasSize(expected.migrationCount())
                    .isNotEmpty();
            assertThatThrownBy(() -> BeaconClient.connect(
                            cluster.getClientAddresses(Role.GATEWAY), expected.revokedApiKey(), report -> {}))
                    .hasMessageContaining("REVOKED");
            checkPairs(cluster, expected);
            checkFixSession(cluster, expected.fixSession());
            checkFeatures(cluster, expected, false);
        }
    }

    /** A stored outcome or checkpoint cannot hide a change of the matching rules here. */
    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldRecomputeBooksAndTradesFromTheJournalAlone(Path fixture) throws Exception {
        Expected expected = extractFixture(fixture);
        for (Path file : StoredDataFixture.listFiles(directory)) {
            if (file.resolveSibling("").endsWith("outcomes")
                    || file.resolveSibling("").endsWith("checkpoints")) {
                Files.delete(file);
            }
        }
        try (TestCluster cluster = createCluster()) {
            cluster.start();
            checkPairs(cluster, expected);
            checkFeatures(cluster, expected, false);
        }
    }

    static List<Path> listFixturesWithBackup() throws IOException {
        return listFixtures().stream()
                .filter(fixture -> !fixture.getFileName().toString().startsWith("0.1."))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listFixturesWithBackup")
    void shouldRestoreTheBackupOfEveryRelease(Path fixture) throws Exception {
        Expected expected = extractFixture(fixture);
        try (TestCluster cluster = createCluster()) {
            IoUtil.delete(cluster.file.getDataDirectory().toFile(), false);
            CommandResult restore = TestCommands.runCommand(
                    cluster.file,
                    "journal",
                    "restore",
                    directory.resolve(StoredDataFixture.BACKUP_DIRECTORY).toString());
            assertThat(restore.exitCode()).as(restore.output()).isZero();
            assertThat(restore.output()).contains("beacon access confirm");
            if (expected.features() == null) {
                cluster.confirmRestore();
            } else {
                cluster.confirmFundedRestore(
                        StoredFeatures.FUNDED_SYMBOL,
                        "--unfunded-pairs",
                        Integer.toString(expected.pairs().size() - 1));
            }
            checkPairs(cluster, expected);
            checkRestoredFixSession(cluster, expected.fixSession());
            checkFeatures(cluster, expected, true);
        }
    }

    @Test
    void shouldKeepTheClusterIdAfterAnInterruptedUpgradeAndARestore() throws Exception {
        Expected expected = extractFixture(listFixtures().stream()
                .filter(fixture -> fixture.endsWith("0.2.0.zip"))
                .findAny()
                .orElseThrow());
        try (TestCluster cluster = createCluster()) {
            Path gatewayCopy = cluster.file.getDataDirectory().resolve("gateway-0/.catalog");
            byte[] releasedCopy = Files.readAllBytes(gatewayCopy);
            cluster.start();
            String clusterId = cluster.admin.getCatalog().clusterId();
            cluster.processes.stop();

            // The log has the clusterId, but only journal-0 has stored it.
            Path upgradedDirectory = cluster.file.getDataDirectory().resolve("journal-0");
            try (Stream<Path> paths = Files.walk(cluster.file.getDataDirectory())) {
                for (Path path : paths.filter(entry -> !entry.startsWith(upgradedDirectory))
                        .toList()) {
                    if (path.endsWith(".catalog")) {
                        Files.write(path, releasedCopy);
                    } else if (path.getFileName().toString().contains(".cluster-")) {
                        Files.delete(path);
                    }
                }
            }
            adoptData(cluster);
            cluster.start();
            assertThat(cluster.admin.getCatalog().clusterId()).isNotEmpty().isEqualTo(clusterId);
            checkPairs(cluster, expected);

            cluster.processes.stop();
            deleteMemberDirectories(cluster);
            String backup =
                    directory.resolve(StoredDataFixture.BACKUP_DIRECTORY).toString();
            assertThat(TestCommands.runCommand(cluster.file, "journal", "restore", backup)
                            .exitCode())
                    .isZero();
            cluster.confirmRestore();
            assertThat(cluster.admin.getCatalog().clusterId()).isEqualTo(clusterId);
        }
    }

    @Test
    void shouldRefuseARestoreThatWouldRevokeUnregisteredKeys() throws Exception {
        Expected expected = extractFixture(Path.of("src/test/fixtures/0.1.0.zip"));
        String backup = directory.resolve("backup").toString();
        try (TestCluster cluster = createCluster()) {
            cluster.start();
            assertThat(TestCommands.runCommand(cluster.file, "journal", "backup", backup)
                            .exitCode())
                    .isZero();
            cluster.processes.stop();
            deleteMemberDirectories(cluster);
            Path secretFile = cluster.file.getSecretFile();
            byte[] backupSecret = Files.readAllBytes(secretFile);
            SecretFiles.stageSecret(secretFile);
            SecretFiles.commitSecret(secretFile);

            CommandResult refusal = TestCommands.runCommand(cluster.file, "journal", "restore", backup);
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.output()).contains("the secret from the time of the backup");
            assertThat(TestCommands.runCommand(
                                    cluster.file,
                                    "journal",
                                    "restore",
                                    backup,
                                    "journal-0",
                                    "--revoke-unregistered-keys")
                            .exitCode())
                    .isZero();

            Files.copy(secretFile, SecretFiles.getStagedFile(secretFile), StandardCopyOption.COPY_ATTRIBUTES);
            Files.write(secretFile, backupSecret);
            assertThat(TestCommands.runCommand(cluster.file, "journal", "restore", backup, "journal-1", "journal-2")
                            .exitCode())
                    .isZero();
            cluster.confirmRestore();
            checkPairs(cluster, expected);
        }
    }

    @Test
    void shouldCommitASecretOnlyOnceTheOldOneCannotCreateKeys() throws Exception {
        Expected expected = extractFixture(Path.of("src/test/fixtures/0.1.0.zip"));
        try (TestCluster cluster = createCluster()) {
            cluster.start();
            checkPairs(cluster, expected);
            int sessionId = cluster.admin
                    .listKeys(key -> false)
                    .unregisteredRanges()
                    .get(0)
                    .first();
            String imitatedKey =
                    new ApiKeys(cluster.file.readSecret()).createKey(new ApiKeys.Identity(sessionId, 999, true));
            assertThat(TestCommands.runCommand(cluster.file, "secret", "stage").exitCode())
                    .isZero();

            assertThat(TestCommands.runCommand(cluster.file, "secret", "commit").output())
                    .contains("key revoke-unregistered");
            assertThat(SecretFiles.getStagedFile(cluster.file.getSecretFile())).exists();

            cluster.admin.revokeUnregisteredKeys();
            assertThat(TestCommands.runCommand(cluster.file, "secret", "commit").exitCode())
                    .isZero();
            assertThatThrownBy(() ->
                            BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), imitatedKey, report -> {}))
                    .hasMessageContaining("AUTHENTICATION_FAILED");
        }
    }

    private Expected extractFixture(Path fixture) throws IOException {
        StoredDataFixture.extractArchive(fixture, directory);
        adoptionRequired = fixture.getFileName().toString().matches("0\\.[12]\\..*");
        return Json.parseJson(Files.readString(directory.resolve(StoredDataFixture.EXPECTED_FILE)), Expected.class);
    }

    private TestCluster createCluster() throws IOException {
        TestCluster cluster =
                new TestCluster(Files.readString(directory.resolve(StoredDataFixture.CLUSTER_FILE)), directory);
        if (adoptionRequired) {
            assertThatThrownBy(cluster.processes::start).hasMessageContaining("beacon upgrade adopt");
            adoptData(cluster);
        }
        return cluster;
    }

    private static void deleteMemberDirectories(TestCluster cluster) {
        for (Member member : cluster.file.getCatalog().members()) {
            IoUtil.delete(cluster.file.getDataDirectory(member).toFile(), false);
        }
    }

    private static void adoptData(TestCluster cluster) {
        CommandResult adoption = TestCommands.runCommand(cluster.file, "upgrade", "adopt");
        assertThat(adoption.exitCode()).as(adoption.output()).isZero();
    }

    private static void checkPairs(TestCluster cluster, Expected expected) throws Exception {
        ClusterStatus status = cluster.admin.getStatus();
        assertThat(expected.pairs()).isNotEmpty();
        for (ExpectedPair pair : expected.pairs()) {
            assertThat(requireNonNull(status.findPair(pair.pairId())).tradingStatus())
                    .isEqualTo(pair.tradingStatus());
            assertThat(StoredDataFixture.readOpenOrders(cluster, expected.apiKeys(), pair.symbol()))
                    .isNotEmpty()
                    .isEqualTo(pair.openOrders());
            assertThat(StoredDataFixture.readFills(cluster, pair.pairId(), pair.lastOutcomeSequence()))
                    .isNotEmpty()
                    .isEqualTo(pair.fills());
            CommandResult replay = cluster.runReplay(pair.symbol());
            assertThat(replay.exitCode()).as(replay.output()).isZero();
        }
    }

    private static void checkFeatures(TestCluster cluster, Expected expected, boolean restored) throws Exception {
        if (expected.features() != null) {
            new StoredFeatures(cluster, expected.apiKeys()).verifyState(expected.features(), restored);
        }
    }

    /** The session continues its sequence numbers, resends its reports and knows its open order. */
    private static void checkFixSession(TestCluster cluster, ExpectedFixSession session) throws Exception {
        Member gateway = cluster.getMembers(Role.GATEWAY).get(0);
        try (FixConnection connection = new FixConnection(gateway.getFixAddress(), session.nextClientSequence())) {
            Message logon = connection.sendLogon(session.apiKey());
            assertThat(logon.getHeader().getInt(MsgSeqNum.FIELD)).isEqualTo(session.nextGatewaySequence());

            connection.sendMessage(MsgType.RESEND_REQUEST, "7=1|16=0");
            List<String> execIds = new ArrayList<>();
            while (execIds.size() < session.execIds().size()) {
                execIds.add(readExecutionReport(connection).getString(ExecID.FIELD));
            }
            assertThat(execIds).isEqualTo(session.execIds());
            cancelOpenOrder(connection, session);
        }
    }

    /** The session refuses its old sequence numbers. After a reset, it restates and still knows its open order. */
    private static void checkRestoredFixSession(TestCluster cluster, ExpectedFixSession session) throws Exception {
        Member gateway = cluster.getMembers(Role.GATEWAY).get(0);
        try (FixConnection connection = new FixConnection(gateway.getFixAddress(), session.nextClientSequence())) {
            Message logout = connection.sendLogon(session.apiKey());
            assertThat(logout.getHeader().getInt(MsgSeqNum.FIELD)).isZero();
            assertThat(logout.getString(Text.FIELD)).startsWith("JOURNAL_LOSS");
        }
        try (FixConnection connection = FixConnection.logOnWithReset(gateway.getFixAddress(), session.apiKey())) {
            assertThat(connection.readRestatement()).contains(session.openClOrdId());
            cancelOpenOrder(connection, session);
        }
    }

    private static void cancelOpenOrder(FixConnection connection, ExpectedFixSession session) throws Exception {
        connection.sendMessage(
                MsgType.ORDER_CANCEL_REQUEST,
                "11=cancel|41=" + session.openClOrdId() + "|55=" + session.symbol() + "|54=1|60=20270101-00:00:00");
        assertThat(readExecutionReport(connection).getChar(ExecType.FIELD)).isEqualTo(ExecType.CANCELED);
    }

    /** Skips gap fills. */
    private static Message readExecutionReport(FixConnection connection) throws Exception {
        Message message = connection.readMessage();
        String type = message.getHeader().getString(MsgType.FIELD);
        if (type.equals(MsgType.SEQUENCE_RESET)) {
            return readExecutionReport(connection);
        }
        assertThat(type).as(message.toString()).isEqualTo(MsgType.EXECUTION_REPORT);
        return message;
    }
}
