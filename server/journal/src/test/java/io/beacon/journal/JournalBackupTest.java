package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.backup.JournalBackup;
import io.beacon.journal.backup.JournalBackup.Manifest;
import io.beacon.journal.backup.JournalRestore;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.journal.storage.JournalChecker;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.StorageLoader;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.snapshot.CheckpointSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up and restores two groups of replicas with real sockets and files. */
@Timeout(120)
class JournalBackupTest {
    /** The scrub does not run within a test. */
    private static final JournalSettings SETTINGS =
            new JournalSettings(2 << 10, 16 << 10, 256 << 10, 64 << 10, 4 << 10, 1_000, 16, 64, 600_000, 4);

    @TempDir
    Path directory;

    private final List<NettyEnvironment> environments = new ArrayList<>();
    private final List<JournalNode> nodes = new ArrayList<>();
    private ClusterFile file;
    private NettyEnvironment client;
    private JournalBackup backup;
    private final JournalBackup.CatalogReader catalogReader = manifest -> file.getCatalog();

    @BeforeEach
    void startGroups() {
        file = ClusterFile.createTemporary("{pairs: 1, journals: 6}", directory);
        for (Member member : file.getCatalog().getMembers(Role.JOURNAL)) {
            startReplica(member, file.getDataDirectory(member));
        }
        client = NettyEnvironment.start("client");
        client.setSecurity(file.createClientSecurity());
        backup = new JournalBackup(directory.resolve("backup"));
    }

    @AfterEach
    void stopGroups() {
        client.close();
        environments.forEach(NettyEnvironment::close);
    }

    @Test
    void shouldKeepPreviousBackupOfEveryGroupIfOneGroupFails() throws Exception {
        List<Manifest> manifests = updateBackup();
        stopReplica(0);
        stopReplica(0);

        assertThatThrownBy(() -> backup.updateBackup(client, file.getCatalog(), catalogReader))
                .hasMessageContaining("journal-0");

        assertThat(restoreReplica("journal-0", null)).isEqualTo(manifests.get(0));
        assertThat(restoreReplica("journal-4", null)).isEqualTo(manifests.get(1));
    }

    @Test
    void shouldCopyAnotherReplicaWhileThePreviousSourceIsDown() throws Exception {
        commitEntry();
        updateBackup();
        stopReplica(0);
        commitEntry();

        Manifest manifest = updateBackup().get(0);

        assertThat(backup.listMemberNames()).containsExactlyInAnyOrder("journal-1", "journal-3");
        assertThat(restoreReplica("journal-0", null)).isEqualTo(manifest);
        assertRestoredLog("journal-0", 2);
    }

    @Test
    void shouldCopyAnotherReplicaAfterThePreviousSourceWasReplaced() throws Exception {
        commitEntry();
        updateBackup();
        updateBackup();
        stopReplica(0);
        startReplica(file.getMember("journal-0"), directory.resolve("replacement"));
        commitEntry();

        assertThat(updateBackup().get(0).member()).isEqualTo("journal-1");

        restoreReplica("journal-0", null);
        assertRestoredLog("journal-0", 2);
    }

    @Test
    void shouldReplaceTheFilesOfAnEarlierSourceThatWasReplacedSince() throws Exception {
        commitEntry();
        updateBackup();
        updateBackup();
        stopReplica(0);
        startReplica(file.getMember("journal-0"), directory.resolve("replacement"));
        assertThat(updateBackup().get(0).member()).isEqualTo("journal-1");
        stopReplica(0);
        commitEntry();

        assertThat(updateBackup().get(0).member()).isEqualTo("journal-0");

        restoreReplica("journal-0", null);
        assertRestoredLog("journal-0", 2);
    }

    @Test
    void shouldKeepABackupWhoseEntriesTheClusterLacks() throws Exception {
        commitEntry();
        List<Manifest> manifests = updateBackup();
        replaceAllReplicas();
        commitEntry();
        commitEntry();
        stopReplica(0);

        assertThatThrownBy(this::updateBackup).hasMessageContaining("use a new directory");

        assertThat(restoreReplica("journal-0", null)).isEqualTo(manifests.get(0));
    }

    /** The later earlierStartTime stands for a wall clock that has stepped backward between the two backups. */
    @ParameterizedTest
    @ValueSource(strings = {"2001-01-01T00:00:00Z", "2999-01-01T00:00:00Z"})
    void shouldRestoreTheLaterOfTwoBackupsInAMirror(String earlierStartTime) throws Exception {
        commitEntry();
        String startTime = updateBackup().get(0).startTime();
        Path earlierManifest = directory.resolve("backup/journal-0/backup.json");
        Files.writeString(earlierManifest, Files.readString(earlierManifest).replace(startTime, earlierStartTime));
        stopReplica(0);
        commitEntry();

        Manifest later = mirrorNewBackup().get(0);

        assertThat(restoreReplica("journal-0", null)).isEqualTo(later);
        assertRestoredLog("journal-0", 2);
    }

    @Test
    void shouldRefuseAMirrorWhoseBackupsContradictEachOther() throws Exception {
        commitEntry();
        updateBackup();
        replaceAllReplicas();
        commitEntry();
        commitEntry();
        stopReplica(0);

        mirrorNewBackup();

        assertThatThrownBy(() -> restoreReplica("journal-0", null))
                .hasMessageContainingAll("several backups", "journal-0", "journal-1");
    }

    @Test
    void shouldRefuseAManifestWhoseLastFileIsOfAnotherBackup() throws Exception {
        Catalog catalog = file.getCatalog().withMinFeatureLevel(Feature.NEWEST_LEVEL);
        startCheckpointServers(catalog);
        waitUntilRedundant();
        Manifest manifest = backup.updateBackup(client, catalog, catalogReader).get(0);
        assertThat(restoreReplica("journal-1", null).formatVersion()).isEqualTo(2);
        Path path = directory.resolve("backup/journal-0/backup.json");
        Files.writeString(path, Files.readString(path).replace(manifest.lastFileSha256(), "0".repeat(64)));

        assertThatThrownBy(() -> restoreReplica("journal-2", null)).hasMessageContaining("not the file that");
    }

    @Test
    void shouldAuditOnlyAPartOfTheEarlierFilesInEachRun() throws Exception {
        Catalog catalog = file.getCatalog().withMinFeatureLevel(Feature.NEWEST_LEVEL);
        startCheckpointServers(catalog);
        for (int count = 0; count < 5; count++) {
            commitEntry();
            updateBackup();
        }
        byte[] intactContent = Files.readAllBytes(getBackupPath(3));
        flipFirstBit(getBackupPath(3));
        JournalBackup oneFilePerRun = new JournalBackup(directory.resolve("backup"), 1);

        for (int auditedId = 1; auditedId <= 3; auditedId++) {
            assertThat(Files.readAllBytes(getBackupPath(3))).isNotEqualTo(intactContent);
            oneFilePerRun.updateBackup(client, catalog, catalogReader);
        }
        assertThat(getBackupPath(3)).hasBinaryContent(intactContent);

        Files.delete(getBackupPath(2));
        Files.write(getBackupPath(3), Arrays.copyOf(intactContent, intactContent.length / 2));
        oneFilePerRun.updateBackup(client, catalog, catalogReader);
        restoreReplica("journal-1", null);
        assertRestoredLog("journal-1", 5);
    }

    @Test
    void shouldWriteThePreviousFormatUntilTheUpgradeIsFinalized() throws Exception {
        assertThat(updateBackup()).extracting(Manifest::formatVersion).containsOnly(1);
        assertThat(directory.resolve("backup/journal-0/checkpoints")).doesNotExist();
    }

    @Test
    void shouldRejectConcurrentBackupToSameDirectory() throws Exception {
        updateBackup();
        CompletableFuture<Boolean> resumeSignal = new CompletableFuture<>();
        FutureTask<List<Manifest>> firstBackup =
                new FutureTask<>(() -> backup.updateBackup(client, file.getCatalog(), catalogReader));
        environments.get(0).execute(resumeSignal::join);
        try {
            new Thread(firstBackup).start();
            while (!Files.exists(directory.resolve("backup/journal-3/backup.json.pending"))) {
                Thread.sleep(10);
            }

            assertThatThrownBy(() -> backup.updateBackup(client, file.getCatalog(), catalogReader))
                    .hasMessageContaining("another journal backup");
        } finally {
            resumeSignal.complete(true);
        }

        assertThat(firstBackup.get())
                .containsExactly(restoreReplica("journal-0", null), restoreReplica("journal-3", null));
    }

    @Test
    void shouldOmitUnavailableGroupOnlyIfItHasNoLogs() throws Exception {
        Catalog withPairInGroup = ClusterFile.createTemporary(
                        "{pairs: [{symbol: BTC-USD, journal_group: 1}], journals: 6}",
                        Files.createDirectory(directory.resolve("other")))
                .getCatalog();
        waitUntilRedundant();
        while (nodes.size() > Catalog.JOURNAL_GROUP_SIZE) {
            environments.remove(Catalog.JOURNAL_GROUP_SIZE).close();
            nodes.remove(Catalog.JOURNAL_GROUP_SIZE);
        }

        List<Manifest> manifests = updateBackup();

        assertThatThrownBy(() -> backup.updateBackup(client, withPairInGroup, catalogReader))
                .hasMessageContaining("journal-3");
        assertThatThrownBy(() -> backup.updateBackup(client, file.getCatalog(), manifest -> withPairInGroup))
                .hasMessageContaining("journal-3");
        assertThat(manifests).containsExactly(restoreReplica("journal-0", null));
    }

    @Test
    void shouldKeepPreviousBackupIfAGroupWithAPairIsAddedDuringTheCopy() throws Exception {
        Catalog withPairInGroup = ClusterFile.createTemporary(
                        "{pairs: [{symbol: BTC-USD, journal_group: 1}], journals: 6}",
                        Files.createDirectory(directory.resolve("other")))
                .getCatalog();
        Catalog oneGroup = createCatalogWithOneGroup();
        waitUntilRedundant();
        List<Manifest> manifests = backup.updateBackup(client, oneGroup, manifest -> oneGroup);

        assertThatThrownBy(() -> backup.updateBackup(client, oneGroup, manifest -> withPairInGroup))
                .hasMessageContaining("added during the backup");

        assertThat(manifests).containsExactly(restoreReplica("journal-0", null));
    }

    @Test
    void shouldDropTheManifestOfARemovedGroup() throws Exception {
        Catalog oneGroup = createCatalogWithOneGroup();
        updateBackup();

        backup.updateBackup(client, oneGroup, manifest -> oneGroup);

        assertThat(backup.listMemberNames()).containsExactly("journal-0");
    }

    @Test
    void shouldUseSameStartTimeForAllGroups() throws Exception {
        List<Manifest> manifests = updateBackup();

        assertThat(manifests.get(1).startTime()).isEqualTo(manifests.get(0).startTime());
    }

    @Test
    void shouldRefuseToRestoreGroupThatIsNewerThanCatalog() throws Exception {
        Path manifest = directory.resolve("backup/journal-0/backup.json");
        updateBackup();
        byte[] oldManifest = Files.readAllBytes(manifest);
        updateBackup();
        Files.write(manifest, oldManifest);

        assertThatThrownBy(() -> restoreReplica("journal-3", null)).hasMessageContaining("newer than the catalog");
    }

    @Test
    void shouldRestorePreviousManifestOfAGroupIfBackupFailsBetweenRenames() throws Exception {
        List<Manifest> previous = updateBackup();
        commitEntry();
        JournalBackup.CatalogReader failSecondRename = manifest -> {
            Files.delete(directory.resolve("backup/journal-3/backup.json.pending"));
            return file.getCatalog();
        };

        assertThatThrownBy(() -> backup.updateBackup(client, file.getCatalog(), failSecondRename))
                .hasMessageContaining("backup.json.pending");

        assertThat(restoreReplica("journal-3", null)).isEqualTo(previous.get(1));
        assertThat(restoreReplica("journal-0", null).startTime())
                .isNotEqualTo(previous.get(0).startTime());
        assertRestoredLog("journal-0", 1);
    }

    @Test
    void shouldNameTheClusterInABackupAndInARestoredJournal() throws Exception {
        String clusterId = "00000000000000aa";
        updateBackup();
        backup.updateBackup(client, file.getCatalog().withClusterId(clusterId), catalogReader);

        assertThatThrownBy(() ->
                        backup.updateBackup(client, file.getCatalog().withClusterId("00000000000000bb"), catalogReader))
                .hasMessageContaining("the data of another cluster");
        restoreReplica("journal-1", new JournalRestore.Offload(directory.resolve("large"), 2));
        for (String name : List.of("wal", "archive", "offloaded")) {
            assertThat(getRestoredDirectory("journal-1").resolve("journal/" + name + "/.cluster-" + clusterId))
                    .exists();
        }

        Path marker = directory.resolve("backup/journal-3/.cluster-" + clusterId);
        Files.move(marker, marker.resolveSibling(".cluster-00000000000000bb"));
        assertThatThrownBy(() -> restoreReplica("journal-4", null)).hasMessageContaining("the data of another cluster");
    }

    @Test
    void shouldRepairDamagedFileThatBackupReads() throws Exception {
        commitEntry();
        new JournalBackup(directory.resolve("other")).updateBackup(client, file.getCatalog(), catalogReader);
        flipFirstBit(getSourcePath(1));

        assertThat(updateBackup().get(0).member()).isEqualTo("journal-0");

        restoreReplica("journal-1", null);
        assertRestoredLog("journal-1", 1);
    }

    @Test
    void shouldContinueBackupAfterSourceHasRepairedItsNewestFile() throws Exception {
        commitEntry();
        flipFirstBit(getSourcePath(updateBackup().get(0).lastFileId()));
        commitEntry();

        updateBackup();

        restoreReplica("journal-1", null);
        assertRestoredLog("journal-1", 2);
    }

    @Test
    void shouldReplaceDamagedAndMissingFilesOfEarlierBackups() throws Exception {
        for (int count = 0; count < 3; count++) {
            commitEntry();
            updateBackup();
        }
        flipFirstBit(getBackupPath(1));
        updateBackup();
        restoreReplica("journal-1", null);
        Files.delete(getBackupPath(2));
        updateBackup();
        restoreReplica("journal-2", null);

        assertRestoredLog("journal-1", 3);
        assertRestoredLog("journal-2", 3);
    }

    @Test
    void shouldFailIfTheNewestCopiedFileIsDamaged() throws Exception {
        commitEntry();
        flipFirstBit(getBackupPath(updateBackup().get(0).lastFileId()));

        assertThatThrownBy(this::updateBackup).hasMessageContainingAll("checksum mismatch", "use a new directory");
    }

    @Test
    void shouldDropTheUnverifiedBackupOfAnOmittedGroup() throws Exception {
        updateBackup();
        while (nodes.size() > Catalog.JOURNAL_GROUP_SIZE) {
            environments.remove(Catalog.JOURNAL_GROUP_SIZE).close();
            nodes.remove(Catalog.JOURNAL_GROUP_SIZE);
        }

        updateBackup();

        assertThat(backup.listMemberNames()).containsExactly("journal-0");
    }

    @Test
    void shouldRestoreOldFilesToOffloadDirectory() throws Exception {
        for (int count = 0; count < 3; count++) {
            commitEntry();
            updateBackup();
        }
        Path archive = Files.createDirectories(getRestoredDirectory("journal-1").resolve("journal/archive"));
        Files.createDirectories(directory.resolve("large/journal-1/lost+found"));

        restoreReplica("journal-1", new JournalRestore.Offload(directory.resolve("large"), 2));

        assertThat(directory.resolve("large/journal-1/000000000/000000000001.lz4"))
                .exists();
        assertThat(archive.resolve("000000000/000000000001.lz4")).doesNotExist();
        assertRestoredLog("journal-1", 3);
    }

    @Test
    void shouldNotLoadInterruptedRestoreUntilItIsRepeated() throws Exception {
        commitEntry();
        updateBackup();
        commitEntry();
        Path copy = directory
                .resolve("backup/journal-0")
                .resolve(JournalFiles.getArchivePath(updateBackup().get(0).lastFileId()));
        flipFirstBit(copy);
        assertThatThrownBy(() -> restoreReplica("journal-1", null)).hasMessageContaining("checksum mismatch");
        try (FileDisk disk = FileDisk.open(getRestoredDirectory("journal-1"))) {
            assertThatThrownBy(() -> new StorageLoader(new JournalFiles(disk, 1), SETTINGS, 0).loadState(false))
                    .hasMessageContaining("was interrupted");
        }

        flipFirstBit(copy);
        restoreReplica("journal-1", null);

        assertRestoredLog("journal-1", 2);
    }

    @Test
    void shouldSkipOnlyReplicaThatWasRestoredFromSameBackup() throws Exception {
        updateBackup();
        assertThat(restoreReplica("journal-1", null)).isEqualTo(restoreReplica("journal-1", null));

        updateBackup();
        assertThatThrownBy(() -> restoreReplica("journal-1", null)).hasMessageContaining("already has a journal");
    }

    @Test
    void shouldRepeatRestoreThatWasInterruptedBeforeItsOffloadLink() throws Exception {
        commitEntry();
        updateBackup();
        Path target = Files.createDirectories(directory.resolve("large/journal-1"));
        Files.createFile(target.resolve("000000000002.keep"));
        JournalRestore.Offload offload = new JournalRestore.Offload(directory.resolve("large"), 2);
        assertThatThrownBy(() -> restoreReplica("journal-1", offload)).hasMessageContaining("not empty");

        Files.createSymbolicLink(getRestoredDirectory("journal-1").resolve("journal/offloaded.tmp"), target);
        restoreReplica("journal-1", offload);

        assertRestoredLog("journal-1", 1);
    }

    private void startReplica(Member member, Path dataDirectory) {
        NettyEnvironment environment = NettyEnvironment.start(member.getName(), dataDirectory);
        environment.setSecurity(file.createNodeSecurity(member));
        JournalNode node = new JournalNode(environment, file.getCatalog(), member, SETTINGS);
        environment.execute(node::start);
        environments.add(environment);
        nodes.add(node);
    }

    private void startCheckpointServers(Catalog catalog) {
        for (Member member : catalog.getMembers(Role.JOURNAL)) {
            NettyEnvironment environment = environments.get(member.index());
            environment.execute(() ->
                    new CheckpointService(catalog, member, CheckpointSettings.createDefault()).start(environment));
        }
    }

    /** index counts the running replicas. */
    private void stopReplica(int index) throws InterruptedException {
        waitUntilRedundant();
        environments.remove(index).close();
        nodes.remove(index);
    }

    /** Starts new, empty groups with the same members and history generation, as a complete rollback does. */
    private void replaceAllReplicas() {
        client.close();
        environments.forEach(NettyEnvironment::close);
        environments.clear();
        nodes.clear();
        for (Member member : file.getCatalog().getMembers(Role.JOURNAL)) {
            startReplica(member, directory.resolve("replacements").resolve(member.getName()));
        }
        client = NettyEnvironment.start("client");
        client.setSecurity(file.createClientSecurity());
    }

    /** Backs up to a new directory, and copies that over the existing backup without deleting a file. */
    private List<Manifest> mirrorNewBackup() throws Exception {
        Path source = directory.resolve("new-backup");
        waitUntilRedundant();
        List<Manifest> manifests = new JournalBackup(source).updateBackup(client, file.getCatalog(), catalogReader);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                Path target = directory.resolve("backup").resolve(source.relativize(path));
                Files.createDirectories(target.getParent());
                Files.copy(path, target, StandardCopyOption.REPLACE_EXISTING);
            }
        }
        return manifests;
    }

    private List<Manifest> updateBackup() throws IOException, InterruptedException {
        waitUntilRedundant();
        return backup.updateBackup(client, file.getCatalog(), catalogReader);
    }

    private Catalog createCatalogWithOneGroup() {
        Catalog catalog = file.getCatalog();
        return catalog.changeMembers(catalog.getJournalGroup(1), List.of());
    }

    private void waitUntilRedundant() throws InterruptedException {
        for (int index = 0; index < nodes.size(); index++) {
            JournalNode node = nodes.get(index);
            while (!environments
                    .get(index)
                    .call(() -> node.getNotReadyReason() == null && node.getDegradedReason() == null)
                    .join()) {
                Thread.sleep(10);
            }
        }
    }

    /** Commits one EPOCH_START in log 1 of group 0. The writer stays open, and announces the commit. */
    private void commitEntry() throws InterruptedException {
        waitUntilRedundant();
        CompletableFuture<Long> committed = new CompletableFuture<>();
        LogWriter.Listener listener = new LogWriter.Listener() {
            @Override
            public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset) {}

            @Override
            public void onCommit(long committedSequence) {
                committed.complete(committedSequence);
            }

            @Override
            public void onFenced(long higherEpoch, int ownerPartitionId) {}
        };
        client.execute(() -> new JournalClient(client, file.getCatalog(), 0).takeOver(1, 0, 0, 1, listener));
        committed.join();
    }

    private Manifest restoreReplica(String memberName, JournalRestore.Offload offload) throws IOException {
        return new JournalRestore(
                        backup, file.getCatalog().withClusterId(backup.verifyClusterId(ClusterIdentity.NONE)), offload)
                .restoreReplica(file.getMember(memberName), getRestoredDirectory(memberName));
    }

    private void assertRestoredLog(String memberName, long expectedLastSequence) throws IOException {
        try (FileDisk disk = FileDisk.open(getRestoredDirectory(memberName))) {
            JournalChecker.Report report =
                    JournalChecker.checkFiles(disk, file.getMember(memberName).index());
            assertThat(report.problems()).isEmpty();
            assertThat(report.pairs())
                    .filteredOn(pair -> pair.pairId() == 1)
                    .extracting(JournalChecker.PairSummary::lastSequence)
                    .containsExactly(expectedLastSequence);
        }
    }

    private Path getRestoredDirectory(String memberName) {
        return directory.resolve("restored").resolve(memberName);
    }

    private Path getBackupPath(long fileId) {
        return directory.resolve("backup/journal-0").resolve(JournalFiles.getArchivePath(fileId));
    }

    private Path getSourcePath(long fileId) {
        return file.getDataDirectory(file.getMember("journal-0")).resolve(JournalFiles.getArchivePath(fileId));
    }

    private static void flipFirstBit(Path path) throws IOException {
        Files.write(path, new byte[] {(byte) (Files.readAllBytes(path)[0] ^ 1)}, StandardOpenOption.WRITE);
    }
}
