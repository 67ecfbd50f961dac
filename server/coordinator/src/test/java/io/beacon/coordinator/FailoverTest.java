package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.ScriptedCluster.TakeoverOrder;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.PairRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class FailoverTest {
    private static final int[] ALL_PAIR_IDS = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
    private static final List<Integer> HOME_IDS = List.of(2, 0, 0, 0, 1, 1, 1, 2, 2, 2);

    /** A saturated coordinator reads the reports of a busy partition later and later. */
    @Test
    void shouldKeepAnOwnerWhoseReportsAreReadWithAGrowingDelay() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(1);
        String leaderName = cluster.findLeaderName();

        for (long delayMillis = 0; delayMillis <= 2_500; delayMillis += 10) {
            cluster.world.getNetwork().setLinkDelayNanos("partition-0", leaderName, delayMillis * 1_000_000);
            cluster.runMillis(100);
        }

        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldWaitForSlowHomePartitionsAtStartup() {
        ScriptedCluster cluster = new ScriptedCluster(1);
        Member slow = cluster.fileCatalog.findMember(Role.PARTITION, 1);
        cluster.fileCatalog.members().stream()
                .filter(member -> !member.equals(slow))
                .forEach(cluster::startMember);
        cluster.getPartition(2).notReadyReason = "warming up";
        cluster.runMillis(10_000);

        assertThat(cluster.getStatus().problems())
                .contains(
                        "partition-1: has not connected",
                        "partition-2: warming up",
                        "PAIR-4, PAIR-5, PAIR-6: no owner, and the home partition, partition-1, is not ready");
        cluster.startMember(slow);
        cluster.getPartition(2).notReadyReason = null;
        cluster.waitUntilReady();
        assertThat(cluster.getOwnerIds(ALL_PAIR_IDS)).isEqualTo(HOME_IDS);
    }

    @Test
    void shouldPlacePairsElsewhereIfTheirHomeNeverStarts() {
        ScriptedCluster cluster = new ScriptedCluster(2);
        cluster.fileCatalog.members().stream()
                .filter(member -> !member.getName().equals("partition-1"))
                .forEach(cluster::startMember);

        cluster.waitUntil("owners", () -> !cluster.getOwnerIds(ALL_PAIR_IDS).contains(-1));

        assertThat(cluster.getOwnerIds(4, 5, 6)).containsOnly(0, 2);
    }

    @Test
    @Tag("without-standby")
    void shouldSpreadAFailedPartitionsPairsAlthoughOnePartitionHasALowerRate() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(22);
        cluster.getLog(1).commandsPerSecond = 11_000;
        cluster.getLog(2).commandsPerSecond = 11_000;
        cluster.runMillis(1_000);

        cluster.getProcess("partition-1").kill();
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerIds(4, 5, 6)).containsExactlyInAnyOrder(0, 2, 2);
    }

    @Test
    void shouldTakeEveryPairOverAfterAWholeClusterRestart() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(3);
        long epoch = cluster.getLog(1).epoch;
        cluster.fileCatalog.members().forEach(member -> cluster.getProcess(member.getName())
                .kill());
        cluster.fileCatalog.members().forEach(cluster::startMember);

        cluster.waitUntilReady();

        assertThat(cluster.getOwnerIds(ALL_PAIR_IDS)).isEqualTo(HOME_IDS);
        assertThat(cluster.getLog(1).epoch).isGreaterThan(epoch);
    }

    @Test
    void shouldSpreadAKilledPartitionsPairsAtOnceAndReturnThemLater() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(4);
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(30);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);

        cluster.startMember(cluster.fileCatalog.findMember(Role.PARTITION, 0));
        cluster.waitUntil(
                "pairs at home", () -> cluster.getOwnerIds(ALL_PAIR_IDS).equals(HOME_IDS));
        assertThat(cluster.takeoverOrders).hasSize(3);
    }

    @Test
    void shouldReplaceAPausedOwnerAndReleaseItWhenItResumes() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(5);
        cluster.getProcess("partition-0").pause();
        cluster.runMillis(500);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);

        cluster.runMillis(5_000);
        cluster.getProcess("partition-0").resume();
        cluster.runMillis(1_000);
        assertThat(listHeldPairIds(cluster.getPartition(0))).isEmpty();
        assertThat(cluster.takeoverOrders).hasSize(3);
    }

    @Test
    void shouldLengthenTheTimeoutWhileHeartbeatsAreIrregular() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(6);
        for (int pauseMillis : new int[] {250, 450, 700, 300, 900}) {
            cluster.getProcess("partition-0").pause();
            cluster.runMillis(pauseMillis);
            cluster.getProcess("partition-0").resume();
            cluster.runMillis(500);
        }
        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600, 1_200, 5_000})
    void shouldOrderNoTakeoverAfterTheLeaderWasPaused(int pauseMillis) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(pauseMillis);
        var leader = cluster.getProcess(cluster.findLeaderName());
        leader.pause();
        cluster.runMillis(pauseMillis);
        leader.resume();
        cluster.runMillis(5_000);

        assertThat(cluster.takeoverOrders).isEmpty();
        assertThat(cluster.getStatus().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600, 2_000, 8_000})
    void shouldOrderNoTakeoverAfterTheLeaderWasCutOffFromTheNodes(int cutMillis) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(cutMillis);
        String leader = cluster.findLeaderName();
        cluster.world.getNetwork().isolate(leader);
        cluster.runMillis(cutMillis);
        cluster.world.getNetwork().healAll();
        cluster.world.getNetwork().cut(leader, "partition-0");
        cluster.runMillis(200);
        cluster.world.getNetwork().healAll();
        cluster.runMillis(5_000);

        assertThat(cluster.takeoverOrders).isEmpty();
        assertThat(cluster.getStatus().problems()).isEmpty();
    }

    @Test
    void shouldWaitForOwnersThatHaveNotReportedToARestartedLeader() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(7);
        cluster.ensemble.restoreRecords(Map.of());
        cluster.getProcess("partition-0").pause();
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(1_500);
        cluster.getProcess("partition-0").resume();
        cluster.waitUntilReady();
        cluster.runMillis(3_000);

        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldRecoverWhenTheLeaderAndAnOwnerDieTogether() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(8);
        cluster.getProcess(cluster.findLeaderName()).kill();
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_700);

        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
        assertThat(cluster.takeoverOrders).hasSize(3);
    }

    @Test
    void shouldReplaceAnOwnerThatSendsButDoesNotReceive() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(8);
        for (int index = 0; index < 3; index++) {
            cluster.world.getNetwork().cutOneWay("coordinator-" + index, "partition-0");
        }
        cluster.runMillis(750);

        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    @Test
    void shouldReplaceALeaderWhoseOrdersDoNotArrive() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(8);
        for (Member partition : cluster.fileCatalog.getMembers(Role.PARTITION)) {
            cluster.world.getNetwork().cutOneWay(cluster.findLeaderName(), partition.host());
        }
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_700);

        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    @Test
    void shouldReplaceALeaderThatReachesTheStoreButNoPartition() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(8);
        String isolatedLeader = cluster.findLeaderName();
        cluster.world.getNetwork().isolate(isolatedLeader);
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_500);

        assertThat(cluster.findLeaderName()).isNotEqualTo(isolatedLeader);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    @Test
    void shouldRecoverAnOwnerThatDiedWhileAllCoordinatorsWereDown() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(9);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(3_000);

        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    @Test
    void shouldReportAStoreOutageAndRecoverAfterIt() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(10);
        cluster.ensemble.setAvailable(false);
        cluster.runMillis(2_000);
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_000);
        assertThat(cluster.getStatus(0).problems())
                .anyMatch(problem -> problem.contains("ZooKeeper has no quorum"))
                .contains("PAIR-1, PAIR-2, PAIR-3: the owner, partition-0, has failed");

        cluster.ensemble.setAvailable(true);
        cluster.runMillis(300);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    @Test
    void shouldReplaceAnOwnerWhoseCommitsStallWhileOthersCommit() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(11);
        cluster.getPartition(0).commitsStall = true;
        cluster.runMillis(650);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
        cluster.runMillis(500);
        assertThat(listHeldPairIds(cluster.getPartition(0))).isEmpty();
    }

    @Test
    void shouldKeepOwnersWhileTheirJournalGroupIsDownOrSlow() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(12);
        List.of(0, 1, 2).forEach(id -> cluster.getPartition(id).commitsStall = true);
        cluster.runMillis(5_000);
        cluster.getProcess("journal-0").kill();
        cluster.getProcess("journal-1").kill();
        cluster.runMillis(20_000);

        assertThat(cluster.takeoverOrders).isEmpty();
        assertThat(cluster.getStatus().findPair(1).unavailableReason())
                .isEqualTo("journal group 0 has fewer than 2 ready replicas");
    }

    @Test
    void shouldReassignATakeoverThatMakesNoProgress() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(13);
        cluster.getPartition(1).takeoversStall = true;
        cluster.getProcess("partition-0").kill();

        cluster.waitUntil("owners", () -> !cluster.getOwnerIds(1, 2, 3).contains(-1));
        cluster.runMillis(500);

        assertThat(cluster.takeoverOrders).anyMatch(order -> order.partitionId() == 1);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(2);
        assertThat(listHeldPairIds(cluster.getPartition(1))).containsOnly(4, 5, 6);
    }

    @Test
    void shouldNotReassignATakeoverThatIsStillLoading() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(13);
        cluster.getPartition(1).takeoversStall = true;
        cluster.getPartition(1).loadsCheckpoints = true;

        cluster.getProcess("partition-0").kill();
        cluster.runMillis(10_000);

        assertThat(cluster.takeoverOrders).hasSize(3).anyMatch(order -> order.partitionId() == 1);
    }

    @Test
    void shouldNotInterfereWithASlowHandoffAcrossALeaderChange() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(16);
        cluster.cutoverMillis = 700;
        MigrationRecord migration = cluster.callAdmin(admin -> admin.migratePair(1, 3));
        cluster.waitUntil("the seal", () -> cluster.getPartition(0).getRole(1) == PairRole.SEALED);
        cluster.ensemble.expireLeaderSession();
        cluster.runMillis(300);

        MigrationRecord finished = cluster.waitUntilFinished(migration);
        cluster.runMillis(2_000);

        assertThat(finished.isCompleted()).isTrue();
        assertThat(finished.trigger()).isEqualTo(MigrationRecord.Trigger.OPERATOR);
        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldTellTheTargetToTakeOverWhenTheSourceDies() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(17);
        MigrationRecord migration = cluster.callAdmin(admin -> admin.migratePair(1, 4));
        cluster.runMillis(100);
        cluster.getProcess("partition-0").kill();

        assertThat(cluster.waitUntilFinished(migration).progress().abortReason())
                .isEqualTo("SOURCE_FAILED");
        assertThat(cluster.takeoverOrders)
                .filteredOn(order -> order.pairId() == 1)
                .containsOnly(new TakeoverOrder(1, 4));
    }

    @Test
    void shouldLeaveThePairWithItsSealedSourceWhenTheTargetDies() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(18);
        cluster.cutoverMillis = 400;
        MigrationRecord migration = cluster.callAdmin(admin -> admin.migratePair(1, 4));
        cluster.waitUntil("the seal", () -> cluster.getPartition(0).getRole(1) == PairRole.SEALED);
        cluster.getProcess("partition-4").kill();

        assertThat(cluster.waitUntilFinished(migration).isCompleted()).isFalse();
        cluster.runMillis(100);
        assertThat(cluster.getOwnerId(1)).isZero();
        assertThat(cluster.takeoverOrders).isSubsetOf(new TakeoverOrder(1, 0));
    }

    @Test
    void shouldAbortAMigrationWhoseTargetIsPaused() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(19);
        cluster.snapshotMillis = 5_000;
        MigrationRecord migration = cluster.callAdmin(admin -> admin.migratePair(1, 4));
        cluster.getProcess("partition-4").pause();
        cluster.runMillis(700);

        assertThat(cluster.getStatus().activeMigrations()).isEmpty();
        assertThat(cluster.waitUntilFinished(migration).isCompleted()).isFalse();
        assertThat(cluster.waitUntilFinished(migration).progress().abortReason())
                .isEqualTo("TARGET_UNREACHABLE");
        assertThat(cluster.getOwnerId(1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {21, 22, 23, 24, 25, 26, 27, 28})
    void shouldConvergeToOneOwnerPerPairAfterRandomFaults(long seed) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(seed);
        var random = cluster.world.getRandom();
        List<Member> members = cluster.fileCatalog.members();
        Map<String, String> oldRecords = cluster.ensemble.copyRecords();
        for (int step = 0; step < 40; step++) {
            Member member = members.get(random.nextInt(members.size()));
            var process = cluster.getProcess(member.getName());
            switch (random.nextInt(7)) {
                case 0 -> {
                    process.kill();
                    cluster.startMember(member);
                }
                case 1 -> {
                    process.pause();
                    cluster.world.schedule(random.nextLong(4_000_000_000L), process::resume);
                }
                case 2 -> cluster.world.getNetwork().isolate(member.host());
                case 3 -> cluster.world.getNetwork().healAll();
                case 4 -> cluster.ensemble.restoreRecords(oldRecords);
                default -> cluster.getLog(1 + random.nextInt(9)).commandsPerSecond = random.nextInt(300_000);
            }
            cluster.runMillis(random.nextInt(600));
        }
        cluster.world.getNetwork().healAll();
        cluster.runMillis(10_000);
        cluster.waitUntilReady();

        for (int pairId : ALL_PAIR_IDS) {
            assertThat(List.of(0, 1, 2, 3, 4))
                    .filteredOn(id -> cluster.getPartition(id).getRole(pairId) == PairRole.OWNER)
                    .containsExactly(cluster.getOwnerId(pairId));
        }
    }

    /** Omits the standbys that the settings require. */
    private static List<Integer> listHeldPairIds(ScriptedPartition partition) {
        return partition.copies.keySet().stream()
                .filter(pairId -> !ScriptedCluster.DEFAULT_STANDBYS || partition.getRole(pairId) != PairRole.STANDBY)
                .toList();
    }
}
