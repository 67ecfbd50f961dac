package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The policy inside the coordinator, against scripted partitions. All durations are simulated time. */
class AutomaticMigrationTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @ParameterizedTest
    @ValueSource(ints = {20_000, 200_000})
    void shouldMoveARampingPairToASpareAndReturnItWhenCool(int peakPerSecond) {
        for (int step = 1; step <= 100; step++) {
            cluster.getLog(1).commandsPerSecond = 3_000 + (peakPerSecond - 3_000) * step / 100.0;
            cluster.runMillis(20);
        }
        cluster.runMillis(30_000);

        assertThat(cluster.getOwnerId(1)).isEqualTo(3);
        assertThat(cluster.getMigrations()).singleElement().satisfies(migration -> {
            assertThat(migration.automatic()).isTrue();
            assertThat(migration.isCompleted()).isTrue();
            assertThat(migration.getDetectionNanos()).isBetween(150_000_000L, 250_000_000L);
            assertThat(migration.explanation()).contains("its threshold 12,0");
        });

        cluster.getLog(1).commandsPerSecond = 3_000;
        cluster.runMillis(30_000);
        assertThat(cluster.getOwnerId(1)).isZero();
        assertThat(cluster.getMigrations())
                .extracting(MigrationRecord::trigger)
                .containsExactly(Trigger.SURGE, Trigger.RETURN);
        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldReportADetectionTimeOnlyForTheFirstMigrationOfASurge() {
        cluster.snapshotMillis = 1_000;
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(500);
        cluster.getProcess("partition-3").kill();
        cluster.waitUntil("the second move", () -> cluster.getOwnerId(1) == 4);

        assertThat(cluster.getMigrations())
                .extracting(migration -> migration.thresholdEpochNanos() != 0)
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("without-standby")
    void shouldNotReportTheAgeOfASurgeAsADetectionTimeUnderANewLeader(boolean restart) {
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(2_000);
        if (restart) {
            cluster.restartMembers(Role.COORDINATOR);
        } else {
            cluster.getProcess(cluster.findLeaderName()).kill();
        }
        cluster.runMillis(10_000);

        assertNoDetectionTimeAfterTakeover();
    }

    /** The pair is cool after an outage of its commands, and then passes the threshold again on its spare. */
    @Test
    @Tag("without-standby")
    void shouldNotReportADetectionTimeForASurgeThatNeededNoMigration() {
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(2_000);
        cluster.getLog(1).commandsPerSecond = 0;
        cluster.runMillis(2_000);
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(10_000);

        assertNoDetectionTimeAfterTakeover();
    }

    @Test
    void shouldSeparateFiveSurgesDuringTheirRampsAndLeaveTheLargestAloneOnASpare() {
        int[] pairIds = runFiveSurges();

        List<MigrationRecord> migrations = cluster.getMigrations();
        assertThat(migrations).hasSizeLessThan(2 * pairIds.length);
        assertThat(migrations.subList(0, 2)).allSatisfy(migration -> assertThat(migration.getDetectionNanos())
                .isBetween(1L, 250_000_000L));
        assertThat(cluster.getOwnerIds(pairIds)).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
        assertThat(cluster.getOwnerId(1)).isIn(3, 4).isNotIn(cluster.getOwnerIds(2, 4, 5, 7));
    }

    @Test
    @ExpectedToFail(value = "a surge keeps its spare for 1 s", withExceptions = BrokenPromiseException.class)
    void shouldMoveEachOfFiveSurgesWithin250Milliseconds() {
        runFiveSurges();

        List<Long> detectionNanos = cluster.getMigrations().stream()
                .map(MigrationRecord::getDetectionNanos)
                .toList();
        checkPromise(
                detectionNanos.stream()
                                .filter(nanos -> nanos > 0 && nanos <= 250_000_000L)
                                .count()
                        == 5,
                "detectionNanos=" + detectionNanos);
    }

    @Test
    void shouldGiveTheLargestOfFiveSurgesASpareByTheEndOfItsRamp() {
        runFiveSurges();

        assertThat(cluster.getMigrations())
                .filteredOn(migration -> migration.pairId() == 1 && migration.targetPartitionId() >= 3)
                .singleElement()
                .satisfies(
                        migration -> assertThat(migration.getDetectionNanos()).isBetween(1L, 1_250_000_000L));
    }

    @Test
    void shouldGiveASurgeASpareThatPreloadsHaveJustOccupied() {
        List.of(4, 7).forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 500_000);
        cluster.runMillis(5_000);
        List.of(4, 7).forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 3_000);
        cluster.runMillis(5_000);
        assertThat(cluster.getOwnerIds(4, 7)).containsOnly(3, 4);

        cluster.getLog(1).commandsPerSecond = 20_000;
        cluster.runMillis(200);

        assertThat(cluster.getMigrations())
                .filteredOn(migration -> migration.pairId() == 1)
                .singleElement()
                .satisfies(cluster::waitUntilFinished);
        assertThat(cluster.getOwnerId(1)).isIn(3, 4);
    }

    @Test
    void shouldKeepAPairHotWhoseFewCommandsSaturateItsSpare() {
        cluster.getLog(1).commandsPerSecond = 50_000;
        cluster.runMillis(1_000);
        cluster.getLog(1).commandsPerSecond = 1_000;
        cluster.getLog(1).workPerCommand = 5_000;
        cluster.runMillis(30_000);

        assertThat(cluster.getMigrations()).extracting(MigrationRecord::trigger).containsExactly(Trigger.SURGE);
    }

    @Test
    void shouldMoveAPairThatSaturatesItsPartitionBelowItsThreshold() {
        cluster.getPartition(0).capacityPerSecond = 16_000;
        cluster.runMillis(1_000);
        cluster.getLog(1).commandsPerSecond = 11_500;
        cluster.runMillis(200);

        assertThat(cluster.getMigrations())
                .first()
                .extracting(MigrationRecord::pairId, MigrationRecord::trigger)
                .containsExactly(1, Trigger.OVERLOAD);
    }

    @Test
    void shouldMoveAPairWithRepeatedSaturatingBurstsOnlyOnce() {
        for (int burst = 0; burst < 100; burst++) {
            cluster.getLog(1).commandsPerSecond = 1_200_000;
            cluster.runMillis(50);
            cluster.getLog(1).commandsPerSecond = 3_000;
            cluster.runMillis(100);
        }

        assertThat(cluster.getMigrations()).hasSize(1);
    }

    @Test
    void shouldMoveAHotPairOffASpareThatBecomesSlow() {
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(2_000);
        cluster.getPartition(3).capacityPerSecond = 100_000;
        cluster.runMillis(350);
        assertThat(cluster.getOwnerId(1)).isEqualTo(4);

        cluster.runMillis(60_000);
        assertThat(cluster.getMigrations()).hasSize(2);
    }

    @Test
    void shouldKeepTheSparesFreeDuringALoginStorm() {
        cluster.getLog(0).commandsPerSecond = 30_000;
        cluster.runMillis(2_000);

        assertThat(cluster.getMigrations()).isEmpty();
    }

    @Test
    void shouldMoveNothingWhileThePolicyIsOffAlsoUnderANewLeader() {
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.getProcess(cluster.findLeaderName()).kill();
        cluster.runMillis(5_000);
        assertThat(cluster.getMigrations()).isEmpty();

        cluster.completeRequest(admin -> admin.setPolicyEnabled(true));
        cluster.runMillis(1_000);
        assertThat(cluster.getOwnerId(1)).isEqualTo(3);
    }

    @Test
    void shouldKeepAHotPairWhereAnOperatorMovedIt() {
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(1_000);
        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, 1)));
        cluster.runMillis(500);
        cluster.ensemble.expireLeaderSession();
        cluster.runMillis(30_000);
        assertThat(cluster.getOwnerId(1)).isEqualTo(1);

        cluster.getLog(1).commandsPerSecond = 3_000;
        cluster.waitUntil("the return", () -> cluster.getOwnerId(1) == 0);
    }

    @Test
    void shouldKeepACoolPairWhereAnOperatorMovedItUntilItSurges() {
        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, 1)));
        cluster.runMillis(30_000);
        assertThat(cluster.getOwnerId(1)).isEqualTo(1);

        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.waitUntil("the move", () -> cluster.getOwnerId(1) == 3);
        cluster.getLog(1).commandsPerSecond = 3_000;
        cluster.waitUntil("the return", () -> cluster.getOwnerId(1) == 1);
    }

    @Test
    void shouldNotRestartAMigrationThatAnOperatorAborted() {
        cluster.snapshotMillis = 2_000;
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(500);
        cluster.callAdmin(admin -> admin.abortMigration(1));
        cluster.runMillis(20_000);

        assertThat(cluster.getMigrations())
                .extracting(migration -> migration.progress().abortReason())
                .containsExactly("REQUESTED");
        assertThat(cluster.getPartition(3).copies).isEmpty();
    }

    @Test
    void shouldAbandonAFailingTargetForAnother() {
        cluster.getPartition(3).refusesMigrations = true;
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(1_500);

        assertThat(cluster.getMigrations())
                .extracting(MigrationRecord::targetPartitionId)
                .containsExactly(3, 4);
        assertThat(cluster.getOwnerId(1)).isEqualTo(4);
    }

    @Test
    void shouldKeepAHotPairOnItsSpareAfterAllCoordinatorsRestart() {
        cluster.getLog(1).commandsPerSecond = 20_000;
        cluster.runMillis(2_000);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(40_000);

        assertThat(cluster.getOwnerId(1)).isEqualTo(3);
        assertThat(cluster.getMigrations()).extracting(MigrationRecord::trigger).containsExactly(Trigger.SURGE);
    }

    @Test
    void shouldGiveAWaitingHotPairASpareThatJoins() {
        cluster.getLog(1).commandsPerSecond = 300_000;
        cluster.getLog(4).commandsPerSecond = 150_000;
        cluster.getLog(7).commandsPerSecond = 400_000;
        cluster.runMillis(3_000);
        assertThat(cluster.getOwnerIds(1, 4, 7)).containsExactly(4, 1, 3);

        Member spare =
                cluster.completeRequest(admin -> admin.addPartition(new AddPartitionRequest("new", 9_000, true)));
        cluster.startMember(spare);
        cluster.runMillis(2_000);
        assertThat(cluster.getOwnerIds(1, 4, 7)).containsExactlyInAnyOrder(3, 4, 5);
    }

    @Test
    void shouldDrainAPartitionWithThePolicyOffAndKeepTheSparesEmpty() {
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.completeRequest(admin -> admin.setDraining(2, true));
        cluster.runMillis(3_000);
        assertThat(cluster.getOwnerIds(0, 7, 8, 9)).containsOnly(0, 1);
        assertThat(cluster.getMigrations()).hasSize(4).noneMatch(MigrationRecord::automatic);

        cluster.completeRequest(admin -> admin.setPolicyEnabled(true));
        cluster.runMillis(20_000);
        assertThat(cluster.getPartition(2).copies).isEmpty();

        cluster.completeRequest(admin -> admin.setDraining(2, false));
        cluster.runMillis(cluster.settings.policy().coolDownMillis() + 3_000);
        assertThat(cluster.getOwnerIds(7, 8, 9)).containsOnly(2);
        assertThat(cluster.getOwnerId(0)).as("the idle session registry").isIn(0, 1);
        assertThat(cluster.takeoverOrders).isEmpty();
    }

    /** Kills the hot pair's spare, so that the pair is taken over by a shared partition and moves a second time. */
    private void assertNoDetectionTimeAfterTakeover() {
        cluster.completeRequest(admin -> admin.setDraining(4, true));
        cluster.getProcess("partition-3").kill();
        cluster.waitUntil("the takeover", () -> cluster.getOwnerId(1) == 0);
        cluster.completeRequest(admin -> admin.setDraining(4, false));
        cluster.waitUntil("the second move", () -> cluster.getOwnerId(1) == 4);

        assertThat(cluster.getMigrations())
                .extracting(migration -> migration.getDetectionNanos() != 0)
                .containsExactly(true, false);
    }

    /** Returns the surging pairs. */
    private int[] runFiveSurges() {
        int[] pairIds = {4, 7, 2, 5, 1};
        int[] startsMillis = {0, 0, 200, 200, 500};
        int[] peaksPerSecond = {100_000, 100_000, 200_000, 200_000, 600_000};
        for (int millis = 0; millis < 15_000; millis += 20) {
            for (int index = 0; index < pairIds.length; index++) {
                double fraction = Math.max(0, Math.min(1, (millis - startsMillis[index]) / 1e3));
                cluster.getLog(pairIds[index]).commandsPerSecond = 3_000 + fraction * peaksPerSecond[index];
            }
            cluster.runMillis(20);
            if (millis == 1_000) {
                assertThat(cluster.getOwnerIds(pairIds)).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
            }
        }
        return pairIds;
    }
}
