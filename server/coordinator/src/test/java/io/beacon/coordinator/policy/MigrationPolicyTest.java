package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Progress;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.SurgeDetector.State;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A partition's utilization is the sum of its pairs' loads, and it is overloaded from 1. */
class MigrationPolicyTest {
    private static final long LONG_AGO_NANOS = SECONDS.toNanos(10_000);

    private final MigrationPolicy policy = new MigrationPolicy(PolicySettings.createDefault());
    private final List<PairLoad> pairs = new ArrayList<>();
    private int partitionCount = 3;
    private Set<Integer> spareIds = Set.of(2);
    private long nowNanos;

    @Test
    void shouldGiveTheOnlySpareToThePairThatDoesMoreHarm() {
        addPair(1, 0, State.SURGING, 0.5);
        addPair(2, 0, State.COOL, 0.01);
        addPair(3, 1, State.SURGING, 0.4);
        for (int pairId = 4; pairId < 8; pairId++) {
            addPair(pairId, 1, State.COOL, 0.01);
        }
        assertThat(decideMigrations()).containsExactly("SURGE 3 to 2");
    }

    @Test
    void shouldPreferASpareWithoutACopy() {
        spareIds = Set.of(1, 2);
        pairs.add(new PairLoad(1, 0, 0, -1, List.of(1), false, State.SURGING, 2e5, 1e4, 0.2, 0));
        addPair(2, 0, State.COOL, 0.01);
        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldLeaveAHotPairThatIsAloneOrSubsiding() {
        addPair(0, 0, State.COOL, 0);
        addPair(1, 0, State.SURGING, 1);
        addPair(2, 1, State.SUBSIDING, 0.1);
        addPair(3, 1, State.COOL, 0.01);
        assertThat(decideMigrations()).isEmpty();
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
    void shouldStopMovingHotPairsOnceThePlannedMovesEndTheOverload() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.5);
        addPair(2, 0, State.SURGING, 0.25);
        addPair(3, 0, State.COOL, 0.25);

        assertThat(decideMigrations()).containsExactly("SURGE 1 to 1");
    }

    @Test
    void shouldMoveASmallPairAwayIfTheHotPairFitsNowhere() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.85);
        addPair(2, 0, State.COOL, 0.05);
        addPair(3, 0, State.COOL, 0.1);
        addPair(4, 1, State.COOL, 0.3);
        addPair(5, 2, State.COOL, 0.5);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 3 to 1");
    }

    @Test
    void shouldMoveASmallPairAwayFromAPinnedHotPair() {
        pairs.add(new PairLoad(1, 0, 1, -1, List.of(), true, State.SURGING, 9e5, 1e4, 0.9, 0));
        addPair(2, 0, State.COOL, 0.1);
        assertThat(decideMigrations()).containsExactly("OVERLOAD 2 to 1");
    }

    @Test
    void shouldDisplaceAMuchSmallerHotPairFromTheOnlySpare() {
        pairs.add(new PairLoad(1, 2, 1, -1, List.of(), false, State.SURGING, 1e5, 1e4, 0.1, 0));
        addPair(2, 0, State.SURGING, 0.55);
        addPair(3, 0, State.COOL, 0.1);
        addPair(4, 1, State.COOL, 0.1);

        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2", "OVERLOAD 1 to 1");
    }

    @Test
    void shouldSwapWithASmallerHotPairIfNoOtherPartitionHasRoom() {
        pairs.add(new PairLoad(1, 2, 1, -1, List.of(), false, State.SURGING, 2e5, 1e4, 0.2, 0));
        addPair(2, 0, State.SURGING, 0.8);
        addPair(3, 0, State.COOL, 0.2);
        addPair(4, 1, State.COOL, 0.75);

        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2", "OVERLOAD 1 to 0");
    }

    @Test
    void shouldNotDisplaceAHotPairOfSimilarRate() {
        pairs.add(new PairLoad(1, 2, 1, -1, List.of(), false, State.SURGING, 4e5, 1e4, 0.2, 0));
        addPair(2, 0, State.SURGING, 0.5);
        addPair(3, 0, State.COOL, 0.1);

        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldShareAnOccupiedSpareOnlyAtTheStartOfASurge() {
        pairs.add(new PairLoad(1, 2, 1, -1, List.of(), false, State.SURGING, 4e5, 1e4, 0.4, 0));
        addPair(2, 0, State.SURGING, 0.25);
        addPair(3, 0, State.COOL, 0.1);
        assertThat(decideMigrations()).isEmpty();

        pairs.set(0, new PairLoad(1, 2, 1, -1, List.of(), false, State.SURGING, 3e5, 1e4, 0.3, 0));
        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2");
        nowNanos += SECONDS.toNanos(1);
        assertThat(decideMigrations()).isEmpty();
    }

    @Test
    void shouldMoveTheSmallestPairsOffAContendedSpareUntilItHasHeadroom() {
        pairs.add(new PairLoad(1, 2, 0, -1, List.of(), false, State.SURGING, 2e5, 1e4, 0.2, 0));
        pairs.add(new PairLoad(2, 2, 0, -1, List.of(), false, State.SURGING, 1.9e5, 1e4, 0.19, 0));
        pairs.add(new PairLoad(3, 2, 1, -1, List.of(), false, State.SURGING, 1.2e5, 1e4, 0.12, 0));
        addPair(4, 1, State.COOL, 0.2);
        assertThat(decideMigrations()).isEmpty();

        pairs.add(new PairLoad(5, 2, 0, -1, List.of(), false, State.SURGING, 1.3e5, 1e4, 0.13, 0));
        assertThat(decideMigrations()).containsExactly("OVERLOAD 3 to 1", "OVERLOAD 5 to 0");
    }

    @Test
    void shouldSeparateHotPairsBeforeTheyOverloadTheirPartition() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.35);
        addPair(2, 0, State.SURGING, 0.3);
        addPair(3, 1, State.SURGING, 0.1);
        addPair(4, 2, State.COOL, 0.1);

        assertThat(decideMigrations()).containsExactly("SURGE 1 to 2");
    }

    @Test
    void shouldUseASpareForAnOverloadWithoutAHotPairIfNoOtherPartitionHasRoom() {
        for (int pairId = 1; pairId <= 5; pairId++) {
            addPair(pairId, 0, State.COOL, 0.2);
        }
        addPair(6, 1, State.COOL, 0.7);

        assertThat(decideMigrations()).containsExactly("OVERLOAD 1 to 2");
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
        pairs.add(createPairOnSpare(2));
        addPair(2, 1, State.SURGING, 0.3);
        addPair(3, 1, State.COOL, 0.01);
        assertThat(decideMigrations()).containsExactly("SURGE 2 to 2");
    }

    @Test
    void shouldVacateASpareElsewhereWhileTheHomePartitionHasAHotPair() {
        pairs.add(createPairOnSpare(19));
        addPair(2, 0, State.SURGING, 0.3);
        assertThat(decideMigrations()).isEmpty();

        pairs.set(0, createPairOnSpare(20));
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 1");
    }

    @Test
    void shouldDoubleTheCoolDownOfAPairThatReturnedTooEarly() {
        pairs.add(createPairOnSpare(15));
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 0");
        recordResult(Trigger.RETURN, MigrationPhase.COMPLETED);
        nowNanos += SECONDS.toNanos(5);
        recordResult(Trigger.SURGE, MigrationPhase.COMPLETED);
        nowNanos += SECONDS.toNanos(100);
        assertThat(decideMigrations()).isEmpty();

        pairs.set(0, createPairOnSpare(20));
        assertThat(decideMigrations()).containsExactly("RETURN 1 to 0");
    }

    @Test
    void shouldDoubleTheDelayAfterEachMoveOfOneSurge() {
        spareIds = Set.of();
        addPair(1, 0, State.SURGING, 0.4);
        pairs.add(new PairLoad(2, 0, 0, -1, List.of(), true, State.SURGING, 3e5, 1e4, 0.3, 0));
        for (int delaySeconds : new int[] {1, 2, 4}) {
            assertThat(decideMigrations()).containsExactly("SURGE 1 to 1");
            recordResult(Trigger.SURGE, MigrationPhase.COMPLETED);
            nowNanos += SECONDS.toNanos(delaySeconds) - 1;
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

    private void addPair(int pairId, int partitionId, State state, double load) {
        long coolNanos = state.isHot() ? 0 : LONG_AGO_NANOS;
        pairs.add(new PairLoad(
                pairId, partitionId, partitionId, -1, List.of(), false, state, load * 1e6, 1e4, load, coolNanos));
    }

    private static PairLoad createPairOnSpare(long coolSeconds) {
        return new PairLoad(1, 2, 0, -1, List.of(), false, State.COOL, 3e3, 1e4, 0.01, SECONDS.toNanos(coolSeconds));
    }

    private void recordResult(Trigger trigger, MigrationPhase phase) {
        Progress progress = Progress.NOT_STARTED.withEnd(phase, "NONE", 1);
        policy.recordResult(new MigrationRecord(1, 1, "A", 0, 2, 1, true, trigger, "", 0, 0, progress), nowNanos);
    }

    private List<String> decideMigrations() {
        List<PartitionLoad> partitions = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) {
            int partitionId = index;
            double demand = pairs.stream()
                    .filter(pair -> pair.ownerPartitionId() == partitionId)
                    .mapToDouble(PairLoad::load)
                    .sum();
            boolean overloaded = demand > 0.99;
            partitions.add(new PartitionLoad(
                    partitionId,
                    spareIds.contains(partitionId),
                    false,
                    LONG_AGO_NANOS,
                    Math.min(1, demand),
                    overloaded ? 20_000_000 : 0,
                    overloaded ? SECONDS.toNanos(1) : 0));
        }
        return policy.decideMigrations(nowNanos, partitions, pairs, true).stream()
                .map(decision -> decision.trigger() + " " + decision.pairId() + " to " + decision.targetPartitionId())
                .toList();
    }
}
