package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.ReleasedCatalogLog;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import io.beacon.runtime.Environment;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster runs on a backup without any newer copy of the catalog. Then its newer journal disks are put back. */
class RestoredCatalogTest {
    private static final int ACCOUNT_ID = 7;
    private static final int OTHER_ACCOUNT_ID = 8;

    private final ScriptedCluster cluster = new ScriptedCluster(1);
    private final List<Member> replicas = cluster.fileCatalog.getMembers(Role.JOURNAL);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepNewerCatalogAfterUpgradingARestoredOne(boolean hasAccessLists) {
        writeReleasedCatalog(CatalogAdditions.setAccountDisabled(createCatalog(), OTHER_ACCOUNT_ID, hasAccessLists)
                .withClusterId(ClusterIdentity.NONE));

        assertThat(isDisabledAfterUndoingRestore(() -> {})).isTrue();
    }

    @Test
    void shouldKeepNewerCatalogAfterChangingARestoredOne() {
        writeReleasedCatalog(createCatalog());

        assertThat(isDisabledAfterUndoingRestore(
                        () -> cluster.completeRequest(admin -> admin.setAccountDisabled(OTHER_ACCOUNT_ID, true))))
                .isTrue();
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .contains(OTHER_ACCOUNT_ID);
    }

    /** A partition starts from the cluster file, and only offers its stored copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecoverCopyThatANodeDoesNotStartFrom(boolean changesRestoredCatalog) {
        Catalog backup = createCatalog();
        writeReleasedCatalog(backup);
        startOtherMembers();
        if (changesRestoredCatalog) {
            cluster.completeRequest(admin -> admin.setAccountDisabled(OTHER_ACCOUNT_ID, true));
        }
        Member holder = new Member(Role.PARTITION, 99, "holder", 1, false);

        cluster.world.startProcess("holder", environment -> new CoordinatorClient(
                        environment, cluster.fileCatalog, holder, 0, new CoordinatorClient.Listener() {})
                .setStoredCatalog(
                        backup.withDisabledAccounts(List.of(ACCOUNT_ID)).withVersion(backup.version() + 1)));
        cluster.runMillis(2_000);

        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .contains(ACCOUNT_ID)
                .hasSize(changesRestoredCatalog ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReportOnlyAnEmptyGroupAfterRestoringAReleasedBackup(boolean omitsGroup) throws IOException {
        List<Member> secondGroup = IntStream.range(3, 6)
                .mapToObj(index -> ScriptedCluster.createMember(Role.JOURNAL, index, false))
                .toList();
        PairDefinition pair = PairDefinition.createDefault(ScriptedCluster.PAIR_COUNT + 1, "OTHER", 1, 0);
        cluster.fileCatalog = cluster.fileCatalog.withMembers(
                Stream.concat(cluster.fileCatalog.members().stream(), secondGroup.stream())
                        .toList());
        writeReleasedCatalog(CatalogAdditions.addPair(cluster.fileCatalog, pair)
                .withClusterId(ClusterIdentity.NONE)
                .withVersion(Catalog.MIN_COMMITTED_VERSION));
        if (!omitsGroup) {
            cluster.world.startProcess("owner", environment -> new JournalClient(environment, cluster.fileCatalog, 1)
                    .takeOver(pair.pairId(), 0, 0, 1, new IdleOwner()));
        }
        secondGroup.forEach(cluster::startMember);
        cluster.runMillis(3_000);
        for (Member replica : replicas) {
            cluster.getProcess(replica.getName()).kill();
            getDisk(replica).openDisk().openFile("journal/wal/restored").close();
        }

        cluster.fileCatalog.members().stream()
                .filter(member -> !secondGroup.contains(member))
                .forEach(cluster::startMember);
        cluster.runMillis(10_000);

        String problems = cluster.callAdmin(AdminService::getStatus).problems().toString();
        assertThat(problems)
                .contains(
                        omitsGroup
                                ? "OTHER: journal group 1 has lost committed entries"
                                : "[" + ClusterStatus.SUSPENDED_LOGINS_PROBLEM + "]");
    }

    @Test
    void shouldMergeACopyWithoutAClusterIdAfterASecretChange() {
        Catalog backup = createCatalog().withClusterId(ClusterIdentity.NONE);
        writeReleasedCatalog(backup);
        cluster.secrets = new ClusterSecrets("the replacement secret".getBytes(UTF_8));
        startOtherMembers();

        Member holder = new Member(Role.PARTITION, 99, "holder", 1, false);
        cluster.world.startProcess("holder", environment -> new CoordinatorClient(
                        environment, cluster.fileCatalog, holder, 0, new CoordinatorClient.Listener() {})
                .setStoredCatalog(backup.withRevokedSessions(List.of(5)).withVersion(backup.version() + 1)));
        cluster.runMillis(3_000);

        assertThat(cluster.gatewayShards.get(0).getCatalog().revokedSessionIds())
                .containsExactly(5);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "CANCEL_ONLY", "HALTED"})
    void shouldRepeatALostHaltOfAnEarlierRelease(TradingStatus statusAtUpgrade) {
        writeReleasedCatalog(createCatalog().withTradingStatuses(Map.of(1, TradingStatus.HALTED), Map.of()));
        cluster.getLog(1).tradingStatus = statusAtUpgrade;
        startOtherMembers();
        cluster.runMillis(1_000);
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.HALTED);

        cluster.getLog(1).tradingStatus = TradingStatus.OPEN;
        cluster.getLog(1).statusRevision = 0;
        cluster.runMillis(1_000);
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.HALTED);

        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.OPEN));
        cluster.runMillis(1_000);
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.OPEN);
    }

    /** Two replicas return with their newer directories. The third was replaced on the restored cluster, and is emptied. */
    @Test
    void shouldMergeAfterAReplicaOfTheRestoredClusterWasReplaced() {
        writeReleasedCatalog(createCatalog());
        List<SimulatedDisk.Image> backups = copyImages();
        startOtherMembers();
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, true));
        Catalog newerCatalog = cluster.callAdmin(AdminService::getCatalog);
        List<SimulatedDisk.Image> newerImages = copyImages();
        cluster.fileCatalog.members().forEach(member -> cluster.getProcess(member.getName())
                .kill());
        restartReplicas(backups);
        startOtherMembers();
        cluster.runMillis(3_000);
        Member replacement = cluster.completeRequest(
                        admin -> admin.replaceMember("journal-1", new Address("replacement", 9_000), null))
                .members()
                .get(0);

        replicas.forEach(replica -> cluster.getProcess(replica.getName()).kill());
        cluster.restartMembers(Role.COORDINATOR);
        for (Member replica : List.of(replicas.get(0), replicas.get(2))) {
            getDisk(replica).restoreImage(newerImages.get(replica.index()));
            cluster.world.startProcess(replica.host(), environment -> new JournalNode(
                            environment, newerCatalog, replica, JournalSettings.createSmall())
                    .start());
        }
        cluster.startMember(replacement);
        cluster.waitUntilReady();
        cluster.runMillis(2_000);

        Catalog merged = cluster.gatewayShards.get(0).getCatalog();
        assertThat(merged.disabledAccountIds()).containsExactly(ACCOUNT_ID);
        assertThat(merged.members()).contains(replacement);
    }

    @Test
    void shouldNotRepeatABackupsHaltThatAnEarlierReleaseHasEnded() {
        writeReleasedCatalog(createCatalog());
        cluster.getLog(1).tradingStatus = TradingStatus.HALTED;
        startOtherMembers();
        cluster.runMillis(1_000);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();
        cluster.runMillis(1_000);
        assertThat(cluster.gatewayShards.get(0).getCatalog().getTradingStatus(1))
                .isEqualTo(TradingStatus.HALTED);

        cluster.getLog(1).tradingStatus = TradingStatus.OPEN;
        cluster.getLog(1).statusRevision = 0;
        cluster.runMillis(1_000);

        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.OPEN);
        assertThat(cluster.gatewayShards.get(0).getCatalog().getTradingStatus(1))
                .isEqualTo(TradingStatus.OPEN);
    }

    private void startOtherMembers() {
        cluster.fileCatalog.members().stream()
                .filter(member -> member.role() != Role.JOURNAL)
                .forEach(cluster::startMember);
        cluster.waitUntilReady();
    }

    /** Returns a catalog that agrees with the cluster file and the secret. */
    private static Catalog createCatalog() {
        return ScriptedCluster.startCluster(2)
                .callAdmin(AdminService::getCatalog)
                .withKeys(new ApiKeys(ScriptedCluster.SECRET).applySecrets(KeyState.EMPTY, Stream.empty()))
                .withVersion(Catalog.MIN_COMMITTED_VERSION);
    }

    private void writeReleasedCatalog(Catalog catalog) {
        replicas.forEach(cluster::startMember);
        SimulatedProcess writer = cluster.world.startProcess("writer", environment -> {});
        Environment environment = writer.getEnvironment();
        ReleasedCatalogLog log =
                new ReleasedCatalogLog(environment, new JournalClient(environment, cluster.fileCatalog, 0), catalog);
        cluster.waitUntil("the commit of the catalog", log::isCommitted);
        writer.kill();
    }

    /** Takes the backup, then disables ACCOUNT_ID. onRestored runs while the cluster uses the backup. */
    private boolean isDisabledAfterUndoingRestore(Runnable onRestored) {
        List<SimulatedDisk.Image> backups = copyImages();
        List<Member> otherMembers = cluster.fileCatalog.members().stream()
                .filter(member -> member.role() != Role.JOURNAL)
                .toList();
        otherMembers.forEach(cluster::startMember);
        cluster.waitUntilReady();
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, true));
        List<SimulatedDisk.Image> newerImages = copyImages();

        otherMembers.forEach(member -> cluster.getProcess(member.getName()).kill());
        cluster.fileCatalog.pairs().forEach(pair -> cluster.getLog(pair.pairId()).accessRevision = 0);
        restartReplicas(backups);
        otherMembers.forEach(cluster::startMember);
        cluster.waitUntilReady();
        onRestored.run();
        cluster.runMillis(2_000);

        restartReplicas(newerImages);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();
        cluster.runMillis(2_000);
        return cluster.gatewayShards.get(0).getCatalog().disabledAccountIds().contains(ACCOUNT_ID);
    }

    private List<SimulatedDisk.Image> copyImages() {
        return replicas.stream().map(replica -> getDisk(replica).copyImage()).toList();
    }

    private void restartReplicas(List<SimulatedDisk.Image> images) {
        for (Member replica : replicas) {
            cluster.getProcess(replica.getName()).kill();
            getDisk(replica).restoreImage(images.get(replica.index()));
            cluster.startMember(replica);
        }
    }

    private static final class IdleOwner implements LogWriter.Listener {
        @Override
        public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset) {}

        @Override
        public void onCommit(long committedSequence) {}

        @Override
        public void onFenced(long higherEpoch, int ownerPartitionId) {}
    }

    private SimulatedDisk getDisk(Member replica) {
        return cluster.world.getHost(replica.host()).getDisk();
    }
}
