package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.catalog.AppliedFiles;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinator-0 applies a changed cluster file, and then a coordinator with the original file leads. */
class OutdatedClusterFileTest {
    private static final String OUTDATED_FILE_WARNING = "a cluster file that a later one has replaced";

    enum Change {
        ZONES,
        HOME,
        FEED_COPY_COUNT,
        ADDED_COORDINATOR,
        MOVED_ZOOKEEPER;

        Catalog applyTo(Catalog file) {
            return switch (this) {
                case ZONES -> file.withZones(Zones.createModulo(4));
                case HOME ->
                    file.withPairs(file.pairs().stream()
                            .map(pair -> pair.pairId() == 1 ? pair.withPlacement(1, 2) : pair)
                            .toList());
                case FEED_COPY_COUNT -> file.withFeeds(2, Map.of());
                case ADDED_COORDINATOR -> addMember(file, ScriptedCluster.createMember(Role.COORDINATOR, 3, false));
                case MOVED_ZOOKEEPER ->
                    mapMembers(
                            file,
                            member -> member.role() == Role.ZOOKEEPER
                                    ? new Member(Role.ZOOKEEPER, 0, "other-host", member.port(), false)
                                    : member);
            };
        }
    }

    private final ScriptedCluster cluster = new ScriptedCluster(1);
    private final Catalog originalFile = addMember(
                    cluster.fileCatalog, ScriptedCluster.createMember(Role.ZOOKEEPER, 0, false))
            .withZones(Zones.createModulo(3));

    @ParameterizedTest
    @EnumSource
    void shouldKeepAChangeWhileTheCoordinatorWithTheLaterFileIsStopped(Change change) {
        startCluster(originalFile);
        Catalog changedFile = change.applyTo(originalFile);
        applyFile(changedFile);

        stopCoordinator(0);

        assertCatalogMatches(changedFile);
        assertThat(cluster.getStatus().warnings())
                .anyMatch(warning -> warning.contains(OUTDATED_FILE_WARNING) && warning.endsWith(": coordinator-0"));
    }

    @Test
    void shouldKeepAChangeAfterTheCoordinatorWithTheLaterFileHasRestarted() {
        startCluster(originalFile);
        Catalog changedFile = Change.ZONES.applyTo(originalFile);
        applyFile(changedFile);
        stopCoordinator(0);

        restartCoordinator(0, changedFile);

        assertCatalogMatches(changedFile);
        assertThat(cluster.getStatus().ready()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void shouldUndoAChangeOnceEveryCoordinatorRunsWithTheOriginalFile(Change change) {
        startCluster(originalFile);
        Catalog changedFile = change.applyTo(originalFile);
        applyFile(changedFile);
        stopCoordinator(0);
        String leaderName = cluster.findLeaderName();

        restartCoordinator(0, originalFile);

        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);
        assertCatalogMatches(originalFile);
        assertThat(cluster.getStatus().warnings()).noneMatch(warning -> warning.contains(OUTDATED_FILE_WARNING));
    }

    @Test
    void shouldNotAddARemovedCoordinatorThatLeadsWithItsOldFile() {
        Catalog largerFile = Change.ADDED_COORDINATOR.applyTo(originalFile);
        startCluster(largerFile);
        stopCoordinator(3);
        cluster.fileCatalog = originalFile;
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(6_000);
        requestApplication(originalFile);
        restartCoordinator(3, largerFile);

        electLeader(3);

        assertCatalogMatches(originalFile);
        cluster.waitUntilReady();
    }

    @Test
    void shouldRecordTheLeadersFileInTheCatalogOfAnEarlierRelease() {
        startCluster(originalFile.withVersion(Catalog.LAYOUT_VERSION));
        assertThat(getCatalog().featureLevel()).isEqualTo(Feature.OLDEST_RUNNING_LEVEL);
        Catalog changedFile = Change.ZONES.applyTo(originalFile);
        stopCoordinator(0);
        restartCoordinator(0, changedFile);
        assertThat(getCatalog().memberChanges().fileDigests()).hasSize(1);
        electLeader(0);
        requestApplication(changedFile);

        stopCoordinator(0);

        assertCatalogMatches(changedFile);
    }

    @Test
    void shouldNotApplyAnOutdatedFileThatNoLeaderHasApplied() {
        Catalog laterFile = electLeaderWithUnknownOutdatedFile();

        assertCatalogMatches(laterFile);
        assertThat(cluster.getStatus().warnings()).anyMatch(warning -> warning.contains("beacon cluster apply"));
    }

    @ParameterizedTest
    @EnumSource
    void shouldApplyAnUnknownFileOnlyOnACommandAlthoughEveryCoordinatorHasIt(Change change) {
        startCluster(originalFile);
        Catalog changedFile = change.applyTo(originalFile);

        originalFile.getMembers(Role.COORDINATOR).forEach(member -> restartCoordinator(member.index(), changedFile));
        assertCatalogMatches(originalFile);
        requestApplication(changedFile);

        assertCatalogMatches(changedFile);
        assertThat(cluster.getStatus().warnings()).noneMatch(warning -> warning.contains("cluster file"));
    }

    @Test
    void shouldAddThePartitionOfAnUnknownFileButKeepTheHomes() {
        startCluster(originalFile);
        int index = originalFile.getMembers(Role.PARTITION).size();
        Member added = ScriptedCluster.createMember(Role.PARTITION, index, false);

        restartCoordinator(0, Change.HOME.applyTo(addMember(originalFile, added)));
        electLeader(0);

        assertThat(getCatalog().members()).contains(added);
        assertThat(getCatalog().pairs()).isEqualTo(originalFile.pairs());
    }

    @Test
    @ExpectedToFail(
            value = "a restore applies the leader's file, whose members may replace lost machines",
            withExceptions = BrokenPromiseException.class)
    void shouldNotApplyAnOutdatedFileAfterARestore() throws IOException {
        Catalog laterFile = electLeaderWithUnknownOutdatedFile();

        cluster.markJournalRestored();

        checkPromise(
                getCatalog().zones().equals(laterFile.zones()),
                "zones=" + getCatalog().zones());
    }

    @Test
    void shouldRefuseTheCommandIfTheLeaderHasAnotherFile() {
        Catalog laterFile = electLeaderWithUnknownOutdatedFile();

        assertThatThrownBy(() -> requestApplication(laterFile)).hasMessageContaining("another cluster file");

        assertCatalogMatches(laterFile);
    }

    @Test
    void shouldNotApplyAnOutdatedFileBeforeTheFinalization() {
        Catalog unfinalizedFile = originalFile.withVersion(Catalog.LAYOUT_VERSION);
        startCluster(unfinalizedFile);
        Catalog changedFile = Change.ZONES.applyTo(unfinalizedFile);
        applyFile(changedFile);

        stopCoordinator(0);

        checkPromise(
                getCatalog().zones().equals(changedFile.zones()),
                "zones=" + getCatalog().zones());
    }

    /** The coordinator-1 receives a first change as a follower, and leads only after a second one. Returns the second file. */
    private Catalog electLeaderWithUnknownOutdatedFile() {
        startCluster(originalFile);
        electLeader(0);
        restartCoordinator(1, Change.HOME.applyTo(originalFile));
        Catalog laterFile = Change.ZONES.applyTo(originalFile);
        stopCoordinator(1);
        applyFile(laterFile);
        restartCoordinator(1, Change.HOME.applyTo(originalFile));
        electLeader(1);
        return laterFile;
    }

    private void startCluster(Catalog file) {
        cluster.fileCatalog = file;
        ScriptedCluster.startCluster(cluster);
    }

    private void applyFile(Catalog file) {
        restartCoordinator(0, file);
        electLeader(0);
        requestApplication(file);
        assertCatalogMatches(file);
    }

    private void requestApplication(Catalog file) {
        var result = cluster.callAdmin(admin -> admin.applyClusterFile(AppliedFiles.computeDigest(file)));
        cluster.runMillis(1_000);
        assertThat(result).isCompleted();
    }

    private void electLeader(int index) {
        for (int termCount = 0; !("coordinator-" + index).equals(cluster.findLeaderName()); termCount++) {
            assertThat(termCount).isLessThan(10);
            cluster.ensemble.expireLeaderSession();
            cluster.runMillis(4_000);
        }
    }

    private void restartCoordinator(int index, Catalog file) {
        cluster.getProcess("coordinator-" + index).kill();
        cluster.fileCatalog = file;
        cluster.startMember(ScriptedCluster.createMember(Role.COORDINATOR, index, false));
        cluster.runMillis(6_000);
    }

    private void stopCoordinator(int index) {
        cluster.getProcess("coordinator-" + index).kill();
        cluster.runMillis(6_000);
    }

    private Catalog getCatalog() {
        return cluster.callAdmin(AdminService::getCatalog);
    }

    private void assertCatalogMatches(Catalog file) {
        Catalog catalog = getCatalog();
        assertThat(catalog.zones()).isEqualTo(file.zones());
        assertThat(catalog.members()).isEqualTo(file.members());
        assertThat(catalog.pairs()).isEqualTo(file.pairs());
        assertThat(catalog.feedCopyCount()).isEqualTo(file.feedCopyCount());
    }

    private static Catalog addMember(Catalog file, Member member) {
        return file.withMembers(
                Stream.concat(file.members().stream(), Stream.of(member)).toList());
    }

    private static Catalog mapMembers(Catalog file, UnaryOperator<Member> mapper) {
        List<Member> members = file.members().stream().map(mapper).toList();
        return file.withMembers(members);
    }
}
