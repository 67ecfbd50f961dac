package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.protocol.codec.PairRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair that crashes its partitions, and healthy pairs whose partitions are killed. All durations are simulated time. */
class QuarantineTest {
    private static final int[] HEALTHY_PAIR_IDS = {0, 2, 3, 4, 5, 6, 7, 8, 9};

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(31);
    private final Map<ScriptedPartition, Boolean> emptyByStoppedPartition = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {0, 200_000_000})
    void shouldStopAPairThatCrashesEachPartitionThatReplaysIt(long sizeBytes) {
        cluster.getLog(1).sizeBytes = sizeBytes;
        cluster.runMillis(3_000);
        cluster.getLog(1).onApply = partition -> {
            recordStop(partition);
            partition.crashProcess();
        };
        cluster.runMillis(1_000);
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
        cluster.getProcess(cluster.findLeaderName()).kill();
        cluster.runMillis(120_000);

        assertThat(listStoppedPartitionIds()).hasSize(3 + countEmptyPartitionsStoppedLater());
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
        assertThat(cluster.getStatus().problems())
                .anyMatch(problem -> problem.startsWith("PAIR-1: quarantined: partition-")
                        && problem.contains("stopped in turn while loading or serving it"));
    }

    @Test
    void shouldRetryOnlyOnRestartedPartitionsWithAGrowingDelayUntilTheFaultIsGone() {
        AtomicInteger crashCount = new AtomicInteger();
        cluster.getLog(1).onApply = partition -> {
            crashCount.incrementAndGet();
            partition.crashProcess();
        };
        cluster.runMillis(1_000);
        List<Integer> firstStoppedIds = listStoppedPartitionIds();

        for (int second = 0; second < 30; second++) {
            assertThat(listStoppedPartitionIds()).isSubsetOf(firstStoppedIds);
            restartStoppedPartitions();
            cluster.runMillis(1_000);
        }
        assertThat(crashCount).hasValue(6);

        cluster.getLog(1).onApply = partition -> {};
        cluster.waitUntilReady();
    }

    @Test
    void shouldStopOrderingStandbysThatCrashBesideAHealthyOwner() {
        cluster.getLog(1).onApply = partition -> {
            if (partition.getRole(1) != PairRole.OWNER) {
                partition.crashProcess();
            }
        };
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(200_000);

        assertThat(listStoppedPartitionIds()).hasSize(3);
        assertThat(cluster.getOwnerId(1)).isZero();
    }

    @Test
    void shouldNameAReportedExceptionAndRetryWithAGrowingDelay() {
        AtomicInteger failureCount = new AtomicInteger();
        cluster.getLog(1).onApply = partition -> {
            failureCount.incrementAndGet();
            partition.reportFailure(1, "ArithmeticException: long\noverflow");
        };
        cluster.runMillis(30_000);

        assertThat(failureCount).hasValue(6);
        assertThat(cluster.getStatus().problems())
                .singleElement()
                .asString()
                .matches("PAIR-1: quarantined: its copy on partition-. failed: ArithmeticException: long overflow");

        cluster.getLog(1).onApply = partition -> {};
        cluster.waitUntilReady();
    }

    @Test
    void shouldNotLengthenTheDelayForFailuresThatPrecedeTheRetry() {
        cluster.getLog(1).onApply = partition -> partition.reportFailure(1, "first cause");
        cluster.runMillis(500);
        for (int reportCount = 0; reportCount < 3; reportCount++) {
            cluster.getProcess("partition-0")
                    .execute(() -> cluster.getPartition(0).reportFailure(1, "late report"));
            cluster.runMillis(100);
        }
        assertThat(cluster.getOwnerId(1)).isNegative();

        cluster.getLog(1).onApply = partition -> {};
        cluster.runMillis(3_000);

        assertThat(cluster.getOwnerId(1)).isNotNegative();
    }

    @Test
    @Tag("without-standby")
    void shouldBoundTheRecordsOfRepeatedFailuresWithLongCauses() {
        for (int reportCount = 0; reportCount < 1_000; reportCount++) {
            cluster.getProcess("partition-0")
                    .execute(() -> cluster.getPartition(0).reportFailure(1, "x".repeat(100_000)));
            cluster.runMillis(2);
        }

        assertThat(cluster.getStatus().findPair(1).unavailableReason())
                .startsWith("quarantined")
                .hasSizeLessThan(400);
    }

    @Test
    void shouldKeepAHealthyPairTradingWhileEachNewOwnerIsKilledAtOnce() {
        for (int killCount = 0; killCount < 4; killCount++) {
            cluster.getPartition(cluster.getOwnerId(1)).crashProcess();
            cluster.runMillis(200);
            assertThat(cluster.getOwnerId(1)).isNotNegative();
            assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1_000, 3_000})
    void shouldKeepAHealthyPairTradingWhileItsOwnersAreKilledAndRestarted(int intervalMillis) {
        cluster.getLog(1).sizeBytes = 200_000_000;
        for (int killCount = 0; killCount < 30; killCount++) {
            cluster.getPartition(cluster.getOwnerId(1)).crashProcess();
            cluster.runMillis(150);
            assertThat(cluster.getOwnerId(1)).as("killCount=%d", killCount).isNotNegative();
            restartStoppedPartitions();
            cluster.runMillis(intervalMillis - 150);
            cluster.waitUntil("the end of a cutover", () -> cluster.getOwnerId(1) >= 0);
        }
    }

    @Test
    void shouldStopAPairThatHangsEachPartitionThatReplaysIt() {
        Set<Integer> hungIds = new TreeSet<>();
        cluster.getLog(1).onApply = partition -> IntStream.range(0, 5)
                .filter(partitionId -> cluster.getPartition(partitionId) == partition)
                .forEach(partitionId -> {
                    recordStop(partition);
                    hungIds.add(partitionId);
                    partition.takeoversStall = true;
                    cluster.getProcess("partition-" + partitionId).pause();
                });

        cluster.runMillis(30_000);

        assertThat(hungIds).hasSize(3 + countEmptyPartitionsStoppedLater());
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1).doesNotContainAnyElementsOf(hungIds);
    }

    @Test
    void shouldNotQuarantineAPairWhoseSuccessorIsCutOffAfterTwoCrashes() {
        Set<Integer> faultyIds = new TreeSet<>();
        cluster.getLog(1).onApply = partition -> IntStream.range(0, 5)
                .filter(partitionId -> cluster.getPartition(partitionId) == partition && faultyIds.size() < 3)
                .forEach(partitionId -> {
                    faultyIds.add(partitionId);
                    if (faultyIds.size() < 3) {
                        partition.crashProcess();
                    } else {
                        partition.takeoversStall = true;
                        cluster.world.schedule(
                                100_000_000, () -> cluster.world.getNetwork().isolate("partition-" + partitionId));
                    }
                });

        cluster.runMillis(1_500);

        assertThat(faultyIds).hasSize(3);
        assertThat(cluster.getOwnerId(1)).isNotNegative().isNotIn(faultyIds);
    }

    @Test
    void shouldRetryElsewhereWhenACutHidesTheRestartedPartitions() {
        cluster.getLog(1).onApply = ScriptedPartition::crashProcess;
        cluster.runMillis(1_000);
        List<Integer> stoppedIds = listStoppedPartitionIds();
        cluster.getLog(1).onApply = partition -> {};
        restartStoppedPartitions();
        cluster.waitUntil("the retry", () -> cluster.getOwnerId(1) >= 0);

        stoppedIds.forEach(partitionId -> cluster.world.getNetwork().isolate("partition-" + partitionId));
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerId(1)).isNotNegative().isNotIn(stoppedIds);
    }

    @Test
    void shouldRetryAHealthyPairOnAnEmptyPartitionAfterThreeKills() {
        AtomicInteger killCount = new AtomicInteger();
        cluster.getLog(1).onApply = partition -> {
            if (killCount.incrementAndGet() <= 3) {
                partition.crashProcess();
            }
        };
        cluster.runMillis(1_000);
        assertThat(listStoppedPartitionIds()).hasSize(3);

        cluster.startMember(cluster.completeRequest(
                admin -> admin.addPartition(new AddPartitionRequest("partition-5", 9_000, true))));
        cluster.runMillis(1_000);

        assertThat(cluster.getStatus().findPair(1).unavailableReason()).isNull();
    }

    @Test
    void shouldRetryAHealthyPairAfterThreeKillsWhileEveryPartitionOwnsAPair() {
        occupySpares();
        AtomicInteger killCount = new AtomicInteger();
        cluster.getLog(1).onApply = partition -> {
            if (killCount.incrementAndGet() <= 3) {
                partition.crashProcess();
            }
        };

        cluster.runMillis(60_000);

        assertThat(listStoppedPartitionIds()).hasSize(3);
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
        checkPromise(
                cluster.getOwnerId(1) >= 0,
                "unavailableReason=" + cluster.getStatus().findPair(1).unavailableReason());
    }

    @Test
    void shouldRetryAHealthyPairWhoseFirstRetryIsKilled() {
        occupySevenPartitions();
        cluster.getLog(1).onApply = partition -> {
            if (emptyByStoppedPartition.size() < 4) {
                recordStop(partition);
                partition.crashProcess();
            }
        };

        cluster.runMillis(300_000);

        assertThat(emptyByStoppedPartition.values()).containsExactly(false, false, false, true);
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
        checkPromise(
                cluster.getOwnerId(1) >= 0,
                "unavailableReason=" + cluster.getStatus().findPair(1).unavailableReason());
    }

    @Test
    void shouldDrainOnlyOnePartitionForAPairThatCrashesEachOne() {
        occupySevenPartitions();
        cluster.getLog(1).onApply = partition -> {
            recordStop(partition);
            partition.crashProcess();
        };

        cluster.runMillis(60_000);
        cluster.getProcess(cluster.findLeaderName()).kill();
        cluster.runMillis(60_000);

        assertThat(emptyByStoppedPartition.values()).containsExactly(false, false, false, true);
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
    }

    @Test
    void shouldLeaveTwoPartitionsToTheOtherPairsHoweverLongAPairCrashesEachOne() {
        occupySevenPartitions();
        cluster.getLog(1).onApply = partition -> {
            recordStop(partition);
            partition.crashProcess();
        };

        cluster.runMillis(1_000_000);

        assertThat(emptyByStoppedPartition.values()).containsExactly(false, false, false, true, true);
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).doesNotContain(-1);
    }

    @Test
    void shouldNotQuarantineAPairWhoseThreeCopiesPauseTogether() {
        cluster.getLog(1).sizeBytes = 200_000_000;
        occupySpares();
        int targetId = IntStream.range(0, 5)
                .filter(id -> cluster.getPartition(id).getRole(1) == null)
                .findFirst()
                .orElseThrow();
        cluster.snapshotMillis = 5_000;
        cluster.callAdmin(admin -> admin.migratePair(1, targetId));
        cluster.runMillis(100);
        List<Integer> pausedIds = IntStream.range(0, 5)
                .filter(id -> cluster.getPartition(id).getRole(1) != null)
                .boxed()
                .toList();
        assertThat(pausedIds).hasSize(3);

        pausedIds.forEach(id -> cluster.getProcess("partition-" + id).pause());
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerId(1)).isNotNegative().isNotIn(pausedIds);
    }

    private void occupySpares() {
        cluster.callAdmin(admin -> admin.migratePair(4, 3));
        cluster.callAdmin(admin -> admin.migratePair(7, 4));
        cluster.runMillis(3_000);
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).contains(0, 1, 2, 3, 4);
    }

    private void occupySevenPartitions() {
        occupySpares();
        for (int partitionId : new int[] {5, 6}) {
            cluster.startMember(cluster.completeRequest(
                    admin -> admin.addPartition(new AddPartitionRequest("partition-" + partitionId, 9_000, true))));
            cluster.runMillis(3_000);
            int pairId = partitionId == 5 ? 5 : 8;
            cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(pairId, partitionId)));
        }
        assertThat(cluster.getOwnerIds(HEALTHY_PAIR_IDS)).contains(0, 1, 2, 3, 4, 5, 6);
    }

    private void recordStop(ScriptedPartition partition) {
        emptyByStoppedPartition.putIfAbsent(
                partition,
                IntStream.of(HEALTHY_PAIR_IDS)
                        .mapToObj(partition::getRole)
                        .allMatch(role -> role == null || role == PairRole.STANDBY));
    }

    /** The quarantine begins with the third stopped partition. */
    private int countEmptyPartitionsStoppedLater() {
        return (int) emptyByStoppedPartition.values().stream()
                .skip(3)
                .filter(empty -> empty)
                .count();
    }

    private List<Integer> listStoppedPartitionIds() {
        return IntStream.range(0, 5)
                .filter(partitionId -> !cluster.isPartitionAlive(partitionId))
                .boxed()
                .toList();
    }

    private void restartStoppedPartitions() {
        listStoppedPartitionIds()
                .forEach(partitionId ->
                        cluster.startMember(cluster.fileCatalog.findMember(Role.PARTITION, partitionId)));
    }
}
