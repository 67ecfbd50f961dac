package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Zones;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Progress;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.health.MemberHealth;
import io.beacon.coordinator.policy.PairLoad.CopyState;
import io.beacon.coordinator.policy.SurgeDetector.State;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.PeerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load is a fraction of an ordinary partition's capacity. */
class MigrationPolicyTest {
    private static final long LONG_AGO_NANOS = SECONDS.toNanos(10_000);
    private static final double CAPACITY = 1e6;

    private static final class TestPair {
        int pairId;
        int ownerId;
        int homeId;
        State state;
        double load;
        double expectedLoad;
        boolean pinned;
        long loadMillis;
        long coolNanos;
        Map<Integer, CopyState> copies = Map.of();

        PairLoad createLoad() {
            return new PairLoad(
                    pairId,
                    ownerId,
                    homeId,
                    -1,
                    copies,
                    partitionId -> true,
                    pinned,
                    state,
                    Math.round(load * CAPACITY),
                    Math.round(expectedLoad * CAPACITY),
                    load * CAPACITY,
                    1e4,
                    0,
                    0,
                    false,
                    loadMillis,
                    coolNanos);
        }
    }

    private long nowNanos;
    private final MoveBudget budget = new MoveBudget(() -> nowNanos, () -> 3);
    private final Evacuations evacuations = new Evacuations(budget);
    private final Map<Integer, MemberHealth.State> healthByPartitionId = new HashMap<>();
    private final MigrationPolicy policy = new MigrationPolicy(
            PolicySettings.createDefault(), budget, evacuations, (partitionId, pairId) -> PeerStatus.RESPONSIVE);
    private final List<TestPair> pairs = new ArrayList<>();
    private final Map<Integer, Double> relativeSpeeds = new HashMap<>();
    private long overloadedNanos = SECONDS.toNanos(2);
    private int partitionCount = 3;
    private Set<Integer> spareIds = Set.of(2);
    private Set<Integer> delayedIds = Set.of();
    private long epoch = Epochs.getNextTermEpoch(0);

    @Test
    void shouldDoubleTheDelayAfterEachUnconfirmedReturn() {
        addPairOnSpare(1_000);
        delayedIds = Set.of(1);
        Progress progress = Progress.NOT_STARTED.withEnd(MigrationPhase.ABORTED, "HANDOFF_UNCONFIRMED", 1);
        for (int delaySeconds = 10; delaySeconds <= 640; delaySeconds *= 2) {
            policy.recordResult(
                    new MigrationRecord(1, 1, "A", 2, 0, epoch, true, Trigger.RETURN, "", 0, 0, progress), nowNanos);
            nowNanos += SECONDS.toNanos(delaySeconds - 1);
            assertThat(decideMigrations()).isEmpty();
            nowNanos += SECONDS.toNanos(1);
            assertThat(decideMigrations()).containsExactly("RETURN 1 to 0");
        }
    }

    @Test
    void shouldGiveTheOnlySpareToThePairThatInterferesMore() {
        addPair(1, 0, State.SURGING, 0.5);
        addPair(2, 0, State.COOL, 0.01);
        addPair(3, 1, State.SURGING, 0.4);
        IntStream.range(4, 8).forEach(pairId -> addPair(pairId, 1, State.COOL, 0.01));
        assertThat(decideMigrations()).containsExactly("SURGE 3 to 2");
    }

    @Test
    void shouldMoveAHotPairThatUsesLittleOfTheCapacityAwayFromIdlePairs() {
        addPair(1, 0, State.SURGING, 0.005);
        addPair(2, 0, State.COOL, 1 / CAPACITY);
        addPair(3, 1, State.COOL, 1 / CAPACITY);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldPreferTheSpareWithAStandby() {
        spareIds = Set.of(1, 2);
        addLargeHotPair(0.2).copies = Map.of(2, CopyState.STANDBY);
        addPair(2, 0, State.COOL, 0.01);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldUseAStandbyOnASharedPartitionOnlyToEndASaturation() {
        addLargeHotPair(0.5).copies = Map.of(1, CopyState.STANDBY);
        addPair(2, 0, State.COOL, 0.03);
        addPair(3, 1, State.COOL, 0.03);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");

        relativeSpeeds.put(0, 0.2);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 1");
    }

    @Test
    void shouldMoveOnlyTheHotPairIfThatEndsTheSaturation() {
        addLargeHotPair(0.9);
        addPair(2, 0, State.COOL, 0.2);
        addPair(3, 0, State.COOL, 0.1);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldMoveNoSmallPairIfAHandoffToAStandbyEndsTheSaturation() {
        addLargeHotPair(0.9).copies = Map.of(2, CopyState.STANDBY);
        IntStream.range(2, 9).forEach(pairId -> addPair(pairId, 0, State.COOL, 0.1));
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldLeaveAHotPairThatIsAloneOrSubsiding() {
        addPair(0, 0, State.COOL, 0);
        addPair(1, 0, State.SURGING, 1.5);
        addPair(2, 1, State.SUBSIDING, 0.1);
        addPair(3, 1, State.COOL, 0.01);
        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldMoveAHotPairThatIsAloneOnASlowPartition() {
        spareIds = Set.of(0, 2);
        relativeSpeeds.put(0, 0.1);
        addPair(1, 0, State.SURGING, 0.2);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldMoveOnlyOneOfTwoHotPairsThatShareAPartition() {
        partitionCount = 4;
        spareIds = Set.of(2, 3);
        addPair(1, 0, State.SURGING, 0.3);
        addPair(2, 0, State.SURGING, 0.6);
        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2");
    }

    @Test
    void shouldUseTheLeastLoadedPartitionWithoutASpare() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.6);
        addPair(2, 0, State.COOL, 0.4);
        addPair(3, 1, State.COOL, 0.15);
        addPair(4, 2, State.COOL, 0.05);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldStopMovingPairsOnceThePlannedMovesEndTheOverload() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.5);
        addPair(2, 0, State.SURGING, 0.25);
        addPair(3, 0, State.COOL, 0.25);
        addPair(4, 2, State.COOL, 0.25);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 1");
    }

    @Test
    void shouldMoveSmallPairsAwayIfTheHotPairFitsNowhere() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.85);
        addPair(2, 0, State.COOL, 0.05);
        addPair(3, 0, State.COOL, 0.1);
        addPair(4, 1, State.COOL, 0.3);
        addPair(5, 2, State.COOL, 0.5);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 3 to 1", "OVERLOAD 2 to 1");
    }

    @Test
    void shouldMoveASmallPairAwayFromAPinnedHotPair() {
        addPair(1, 0, State.SURGING, 0.9).pinned = true;
        addPair(2, 0, State.COOL, 0.1);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 2 to 1");
    }

    @Test
    void shouldDisplaceAMuchSmallerHotPairFromTheOnlySpareOnceItHasSettled() {
        addPair(1, 2, State.SURGING, 0.1).homeId = 1;
        addPair(2, 0, State.SURGING, 0.4);
        addPair(3, 0, State.COOL, 0.03);
        addPair(4, 1, State.COOL, 0.03);
        recordResult(Trigger.SURGE, MigrationPhase.COMPLETED);
        nowNanos += MILLISECONDS.toNanos(999);
        assertThat(decideMigrations()).isEmpty();

        nowNanos += SECONDS.toNanos(1);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 1 to 1", "SURGE 2 to 2");
    }

    @Test
    void shouldSwapWithASmallerHotPairIfNoOtherPartitionHasRoom() {
        addPair(1, 2, State.SURGING, 0.2).homeId = 1;
        addPair(2, 0, State.SURGING, 0.8);
        addPair(3, 0, State.COOL, 0.2);
        addPair(4, 1, State.COOL, 0.75);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 1 to 0", "SURGE 2 to 2");
    }

    @Test
    void shouldNeitherJoinNorDisplaceAHotPairOfSimilarDemand() {
        addPair(1, 2, State.SURGING, 0.2).homeId = 1;
        addPair(2, 0, State.SURGING, 0.25);
        addPair(3, 0, State.COOL, 0.03);
        addPair(4, 1, State.COOL, 0.03);
        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldJoinASmallHotPairOnlyIfItsDemandIsNotRising() {
        TestPair occupant = addPair(1, 2, State.SURGING, 0.02);
        addPair(2, 0, State.SURGING, 0.02);
        addPair(3, 0, State.COOL, 0.06);
        addPair(4, 1, State.COOL, 0.06);
        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2");

        occupant.expectedLoad = 0.2;
        assertThat(decideMigrations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldMovePairsOffAContendedSpareUntilItHasHeadroom(boolean hasFourthHotPair) {
        addPair(1, 2, State.SURGING, 0.2).homeId = 0;
        addPair(2, 2, State.SURGING, 0.19).homeId = 0;
        addPair(3, 2, State.SURGING, 0.12).homeId = 1;
        addPair(4, 1, State.COOL, 0.2);
        if (hasFourthHotPair) {
            addPair(5, 2, State.SURGING, 0.13).homeId = 0;
        }

        assertThat(decideMigrations()).containsExactly("SURGE 1 to 0");

        pairs.get(0).ownerId = 0;
        assertThat(decideMigrations()).as("the spare has headroom").isEmpty();
    }

    @Test
    void shouldSeparateHotPairsBeforeTheyOverloadTheirPartition() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.35);
        addPair(2, 0, State.SURGING, 0.3);
        addPair(3, 1, State.SURGING, 0.15);
        addPair(4, 2, State.COOL, 0.1);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldUseASpareForAnOverloadWithoutAHotPairIfNoOtherPartitionHasRoom() {
        IntStream.rangeClosed(1, 5).forEach(pairId -> addPair(pairId, 0, State.COOL, 0.19));
        addPair(6, 1, State.COOL, 0.6);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 1 to 2", "OVERLOAD 2 to 2");
    }

    @Test
    void shouldKeepCoolPairsOffTheSpareWithAStandbyIfThereIsAnother() {
        partitionCount = 4;
        spareIds = Set.of(2, 3);
        IntStream.rangeClosed(1, 9).forEach(pairId -> addPair(pairId, 0, State.COOL, 0.2));
        addPair(10, 1, State.COOL, 0.6).copies = Map.of(2, CopyState.STANDBY);

        assertThat(decideMigrations()).contains("OVERLOAD 1 to 3").noneMatch(decision -> decision.endsWith("to 2"));
    }

    @Test
    void shouldMoveNothingWhenEveryPartitionIsOverloaded() {
        spareIds = Set.of();
        for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
            addPair(2 * partitionId + 1, partitionId, State.SURGING, 0.8);
            addPair(2 * partitionId + 2, partitionId, State.COOL, 0.2);
        }
        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldUseASpareWhosePairHasCooledWithoutWaitingForItsReturn() {
        addPairOnSpare(2);
        addPair(2, 1, State.SURGING, 0.3);
        addPair(3, 1, State.COOL, 0.01);
        addPair(4, 0, State.COOL, 0.01);
        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2");
    }

    @Test
    void shouldVacateASpareElsewhereWhileTheHomePartitionIsContended() {
        addPairOnSpare(10);
        addPair(2, 0, State.SURGING, 0.6).pinned = true;
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 1");
    }

    @Test
    void shouldNotReturnAPairToAnIdlePartitionWhoseReportsAreLate() {
        addPair(1, 1, State.COOL, 0.003).homeId = 0;
        addPair(2, 1, State.COOL, 0.003);
        delayedIds = Set.of(0);
        assertThat(decideMigrations()).isEmpty();

        delayedIds = Set.of();
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 0");
    }

    @Test
    void shouldDoubleTheCoolDownOfAPairThatReturnedTooEarly() {
        TestPair pair = addPairOnSpare(15);
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 0");
        recordResult(Trigger.RETURN, MigrationPhase.COMPLETED);
        nowNanos += SECONDS.toNanos(5);
        recordResult(Trigger.SURGE, MigrationPhase.COMPLETED);
        nowNanos += SECONDS.toNanos(100);
        assertThat(decideMigrations()).isEmpty();

        pair.coolNanos = SECONDS.toNanos(20);
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 0");
    }

    @Test
    void shouldDoubleTheDelayAfterEachMoveOfOneSurge() {
        addPair(1, 0, State.SURGING, 0.4);
        addPair(2, 0, State.SURGING, 0.3).pinned = true;
        for (int delayMillis : new int[] {250, 500, 1_000, 2_000, 4_000}) {
            assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
            recordResult(Trigger.SURGE, MigrationPhase.COMPLETED);
            nowNanos += MILLISECONDS.toNanos(delayMillis) - 1;
            assertThat(decideMigrations()).isEmpty();
            nowNanos++;
        }
    }

    @Test
    void shouldRetryTheOnlySpareAfterItsExclusion() {
        addPair(1, 0, State.SURGING, 0.2);
        addPair(2, 0, State.COOL, 0.01);
        recordResult(Trigger.SURGE, MigrationPhase.ABORTED);
        nowNanos += SECONDS.toNanos(9);
        assertThat(decideMigrations()).isEmpty();
        nowNanos += SECONDS.toNanos(1);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldTryAThirdTargetAfterTwoMigrationsThatOutlastedTheExclusion() {
        partitionCount = 4;
        spareIds = Set.of(1, 2, 3);
        addPair(1, 0, State.SURGING, 0.4);
        addPair(2, 0, State.COOL, 0.01);
        long durationNanos = SECONDS.toNanos(60);
        Progress progress = new Progress(
                MigrationPhase.ABORTED, "NO_PROGRESS", 1, 0, 0, 0, 1 + durationNanos, 0, 0, 0, 0, 0, 0, 0, false);

        for (int targetId = 1; targetId <= 3; targetId++) {
            assertThat(decideMigrations()).containsExactly("SURGE 1 to " + targetId);
            nowNanos += durationNanos;
            policy.recordResult(
                    new MigrationRecord(1, 1, "A", 0, targetId, epoch, true, Trigger.SURGE, "", 0, 0, progress),
                    nowNanos);
            nowNanos += SECONDS.toNanos(1);
        }
    }

    @Test
    void shouldMoveACoolPairOnlyOnceTheOverloadHasRepaidItsMove() {
        addPair(1, 0, State.SURGING, 0.9).pinned = true;
        addPair(2, 0, State.COOL, 0.1);
        addPair(3, 0, State.COOL, 0.0001);

        overloadedNanos = MILLISECONDS.toNanos(490);
        assertThat(decideMigrations()).isEmpty();
        overloadedNanos = MILLISECONDS.toNanos(510);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 2 to 1");
        overloadedNanos = SECONDS.toNanos(300);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 2 to 1");
    }

    @Test
    void shouldLeaveTheSpareFreeDuringALongButSmallSurge() {
        addPair(1, 0, State.SURGING, 0.005).coolNanos = SECONDS.toNanos(30);
        IntStream.rangeClosed(2, 8).forEach(pairId -> addPair(pairId, 0, State.COOL, 0.005));

        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldMoveOnlyADominantHotPairOnceTakeoversHaveSpentTheirShareOfTheBudget() {
        addPair(1, 0, State.SURGING, 0.2);
        addPair(2, 0, State.COOL, 0.01);
        IntStream.rangeClosed(3, 7).forEach(pairId -> addPair(pairId, 1, State.COOL, 0.19));
        IntStream.range(0, budget.countAvailableMoves(MoveBudget.Priority.RELIEF))
                .forEach(index -> budget.tryAcquireMove(MoveBudget.Priority.RELIEF));

        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldHandEveryPairOfASlowPartitionToItsStandbyForOneToken() {
        healthByPartitionId.put(0, MemberHealth.State.DELAYING);
        IntStream.rangeClosed(1, 40)
                .forEach(pairId -> addPair(pairId, 0, State.COOL, 0.001).copies = Map.of(1, CopyState.STANDBY));
        int tokenCount = budget.countAvailableMoves(MoveBudget.Priority.SURGE);

        assertThat(decideMigrations()).hasSize(40).allMatch(decision -> decision.matches("DRAIN .* to 1"));
        assertThat(budget.countAvailableMoves(MoveBudget.Priority.SURGE)).isEqualTo(tokenCount - 1);
    }

    @Test
    void shouldKeepASlowPartitionsPairIfItWouldContendWithAHotPairOrOverloadItsTarget() {
        healthByPartitionId.put(0, MemberHealth.State.DELAYING);
        addPair(1, 0, State.COOL, 0.2).copies = Map.of(1, CopyState.STANDBY);
        addPair(2, 1, State.COOL, 0.5);
        spareIds.forEach(spareId -> addPair(10 + spareId, spareId, State.SURGING, 0.1));

        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldMoveNoHotPairToASlowOrRecoveringSpare() {
        addPair(1, 0, State.SURGING, 0.2);
        addPair(2, 0, State.COOL, 0.2);

        for (MemberHealth.State state : List.of(MemberHealth.State.SLOW, MemberHealth.State.RECOVERING)) {
            spareIds.forEach(spareId -> healthByPartitionId.put(spareId, state));
            assertThat(decideMigrations()).containsExactly("SURGE 1 to 1");
        }
    }

    private TestPair addPair(int pairId, int partitionId, State state, double load) {
        TestPair pair = new TestPair();
        pair.pairId = pairId;
        pair.ownerId = partitionId;
        pair.homeId = partitionId;
        pair.state = state;
        pair.load = load;
        pair.expectedLoad = load;
        pair.coolNanos = state.isHot() ? 0 : LONG_AGO_NANOS;
        pairs.add(pair);
        return pair;
    }

    private TestPair addLargeHotPair(double load) {
        TestPair pair = addPair(1, 0, State.SURGING, load);
        pair.loadMillis = 300;
        return pair;
    }

    private TestPair addPairOnSpare(long coolSeconds) {
        TestPair pair = addPair(1, 2, State.COOL, 0.003);
        pair.homeId = 0;
        pair.coolNanos = SECONDS.toNanos(coolSeconds);
        return pair;
    }

    private void recordResult(Trigger trigger, MigrationPhase phase) {
        Progress progress = Progress.NOT_STARTED.withEnd(phase, "NONE", 1);
        policy.recordResult(new MigrationRecord(1, 1, "A", 0, 2, epoch, true, trigger, "", 0, 0, progress), nowNanos);
        epoch = Epochs.getNextHandoffEpoch(epoch);
    }

    private List<String> decideMigrations() {
        List<PairLoad> loads = pairs.stream().map(TestPair::createLoad).toList();
        PlacementPlan plan = new PlacementPlan(
                PolicySettings.createDefault(),
                IntStream.range(0, partitionCount)
                        .mapToObj(this::createPartitionLoad)
                        .toList(),
                pairId -> loads.stream()
                        .filter(pair -> pair.pairId() == pairId)
                        .findFirst()
                        .orElseThrow());
        return policy.decideMigrations(nowNanos, plan, loads, true).stream()
                .map(decision -> decision.trigger() + " " + decision.pairId() + " to " + decision.targetPartitionId())
                .toList();
    }

    private PartitionLoad createPartitionLoad(int partitionId) {
        double relativeSpeed = relativeSpeeds.getOrDefault(partitionId, 1.0);
        double utilization = pairs.stream()
                .filter(pair -> pair.ownerId == partitionId)
                .mapToDouble(pair -> pair.load / relativeSpeed)
                .sum();
        boolean saturated = utilization > 0.99;
        double measured = saturated ? relativeSpeed * CAPACITY : OverloadDetector.MAX_SPEED;
        return new PartitionLoad(
                partitionId,
                "host-" + partitionId,
                Zones.NO_ZONE,
                spareIds.contains(partitionId),
                false,
                healthByPartitionId.getOrDefault(partitionId, MemberHealth.State.HEALTHY),
                LONG_AGO_NANOS,
                0,
                0,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                computeOccupancy(partitionId),
                new PartitionLoad.Throughput(
                        CAPACITY,
                        measured,
                        measured,
                        delayedIds.contains(partitionId) ? 0.5 : 0,
                        saturated,
                        utilization > 0.6,
                        utilization > 0.6 ? overloadedNanos : 0));
    }

    private PartitionLoad.Occupancy computeOccupancy(int partitionId) {
        List<PairLoad> owned = pairs.stream()
                .filter(pair -> pair.ownerId == partitionId)
                .map(TestPair::createLoad)
                .toList();
        return new PartitionLoad.Occupancy(
                owned.size(),
                (int) owned.stream().filter(pair -> pair.state().isHot()).count(),
                (int) pairs.stream()
                        .filter(pair -> pair.copies.containsKey(partitionId))
                        .count(),
                owned.stream().mapToLong(PairLoad::demand).sum(),
                owned.stream().mapToLong(PairLoad::expectedDemand).sum(),
                owned.stream()
                        .filter(pair -> pair.state() == State.SURGING && !pair.pinned())
                        .mapToLong(PairLoad::demand)
                        .max()
                        .orElse(0),
                0,
                0);
    }
}
