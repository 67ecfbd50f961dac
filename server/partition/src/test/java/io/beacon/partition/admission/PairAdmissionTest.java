package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits take 1 ms, so the credits are those of 14 ms. */
class PairAdmissionTest {
    private static final long MILLISECOND = 1_000_000;

    private final PartitionAdmission partition = new PartitionAdmission(0, 0);
    private final PairAdmission admission = new PairAdmission();
    private final PairAdmission neighbor = new PairAdmission();
    private int workPerEntry = WorkMeter.ORDINARY_ENTRY_WORK;
    private int neighborEntriesPerRound;
    private long neighborSequence;
    private long totalWork;
    private final List<ShardDemand> shards = List.of(new ShardDemand(), new ShardDemand(), new ShardDemand());
    private final int[] orderCounts = {5000, 5000, 100};
    private int cancelCount;
    private long roundNanos = MILLISECOND;
    private long commitLatencyNanos = MILLISECOND;
    private long nowNanos;
    private long appliedSequence;
    private long busyNanos;

    @Test
    void shouldGrantAllCreditsWithoutSaturation() {
        runRounds(100, 3, true, 1);

        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
        assertThat(admission.getExpectedDelayMicros()).isZero();
        assertThat(admission.getOfferedCommandCount()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"false, 0.5, 1", "true, 1, 3"})
    void shouldShareDrainRateOfSaturatedMatcherOrEventLoop(boolean matcherIdle, double utilization, int roundMillis) {
        roundNanos = roundMillis * MILLISECOND;

        runRounds(150, 100 * roundMillis, matcherIdle, utilization);

        assertThat(admission.getOrderCreditLimit()).isBetween(650, 651);
        assertThat(admission.getExpectedDelayMicros()).isEqualTo(14_000);
    }

    @ParameterizedTest
    @CsvSource({"200, 350", "5000, 24"})
    void shouldServeCancelsFirstWithoutStoppingOrders(int shardCancelCount, int expectedOrderLimit) {
        cancelCount = shardCancelCount;

        runRounds(15, 100, false, 0.5);

        assertThat(admission.getCancelCreditLimit()).isEqualTo(467);
        assertThat(admission.getOrderCreditLimit()).isBetween(expectedOrderLimit, expectedOrderLimit + 1);
    }

    @Test
    void shouldRecoverAfterLongCommand() {
        runRounds(305, 0, false, 0.5); // The onset and 60 whole periods.
        assertThat(admission.getOrderCreditLimit()).isLessThan(100);

        runRounds(5, 200, true, 0.5);
        assertThat(admission.getOrderCreditLimit()).isGreaterThan(1000);
        runRounds(60, 200, true, 0.5);
        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
    }

    @Test
    void shouldPaceSequencingButHoldNoMoreThanCredits() {
        runRounds(10, 100, true, 0.5);
        admission.setLimitPerSecond(10_000, false);
        long lastSequence = admission.paceSequence(nowNanos, 0, 100);

        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 100))
                .isEqualTo(lastSequence + 10);
        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 1000))
                .isEqualTo(950);
    }

    @Test
    void shouldPaceEveryEntryIfTheLimitIncludesCancels() {
        runRounds(10, 100, true, 0.5);
        admission.setLimitPerSecond(10_000, true);
        long lastSequence = admission.paceSequence(nowNanos, 0, 1000);

        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 1000))
                .isEqualTo(lastSequence + 10);
        assertThat(admission.getCancelCreditLimit()).isLessThanOrEqualTo(50);
    }

    @Test
    void shouldGrantOnlyTheExpensiveCommandsThatFitTheTargetDelay() {
        workPerEntry = 2000;
        runRounds(80, 3, false, 0.5);

        assertThat(admission.getOrderCreditLimit()).isBetween(14, 15);
    }

    @Test
    void shouldLimitOnlyThePairThatSaturatesTheEventLoop() {
        roundNanos = 3 * MILLISECOND;
        neighborEntriesPerRound = 90;
        runRounds(150, 300, true, 1);

        assertThat(admission.getOrderCreditLimit()).isBetween(650, 652);
        assertThat(neighbor.getOrderCreditLimit()).isGreaterThanOrEqualTo(1400);
    }

    @Test
    void shouldLimitANewOwnerToTheDrainRateOfASlowReplay() {
        Arrays.fill(orderCounts, 0);
        runRounds(15, 100, false, 0.5);

        assertThat(admission.getOrderCreditLimit()).isBetween(467, 468);
    }

    @Test
    void shouldNotLimitABusyEventLoopWithShortRoundsBetweenPauses() {
        for (int pause = 0; pause < 20; pause++) {
            roundNanos = 20 * MILLISECOND;
            runRounds(1, 20, true, 1);
            assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
            roundNanos = MILLISECOND / 2;
            runRounds(5, 20, true, 1);
        }
    }

    @Test
    void shouldNotRaiseCreditsForTheDurationOfAPause() {
        runRounds(150, 100, false, 0.5);
        roundNanos = 100 * MILLISECOND;

        runRounds(1, 200, true, 0.01);

        assertThat(admission.getOrderCreditLimit()).isLessThan(1000);
    }

    /** A saturated partition keeps its last round trip, so each latency applies in an unsaturated phase first. */
    @Test
    void shouldRaiseCreditsOnlyWhileCommitsAreConsistentlySlow() {
        CommitLatencyMeter meter = new CommitLatencyMeter();
        int usualLimit = measureCreditLimit(meter, 200, MILLISECOND);

        assertThat(measureCreditLimit(meter, 1, 500 * MILLISECOND)).isCloseTo(usualLimit, withinPercentage(5));
        assertThat(measureCreditLimit(meter, 100, 20 * MILLISECOND)).isCloseTo(4 * usualLimit, withinPercentage(5));
        assertThat(measureCreditLimit(meter, 100, MILLISECOND)).isCloseTo(usualLimit, withinPercentage(1));
    }

    @Test
    void shouldAddTheGatewayRoundTripOnlyFromSamplesWithoutAnOverload() {
        IntStream.range(0, 200).forEach(index -> partition.recordGatewayRoundTrip(5 * MILLISECOND));
        runRounds(150, 100, false, 0.5);
        IntStream.range(0, 200).forEach(index -> partition.recordGatewayRoundTrip(20 * MILLISECOND));
        runRounds(150, 100, false, 0.5);

        assertThat(admission.getExpectedDelayMicros()).isCloseTo(24_000, withinPercentage(1));
    }

    private int measureCreditLimit(CommitLatencyMeter meter, int sampleCount, long latencyNanos) {
        IntStream.range(0, sampleCount).forEach(index -> meter.addSample(latencyNanos));
        commitLatencyNanos = meter.getAverageNanos();
        runRounds(150, 100, true, 0.5);
        runRounds(150, 100, false, 0.5);
        return admission.getOrderCreditLimit();
    }

    private void runRounds(int roundCount, int entriesPerRound, boolean matcherIdle, double utilization) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += roundNanos;
            busyNanos += (long) (utilization * roundNanos);
            appliedSequence += entriesPerRound;
            for (int index = 0; index < shards.size(); index++) {
                admission.recordDemand(nowNanos, shards.get(index), orderCounts[index], cancelCount, 1);
            }
            totalWork += (long) entriesPerRound * workPerEntry;
            neighborSequence += neighborEntriesPerRound;
            admission.setCommitLatencyNanos(commitLatencyNanos);
            long backlogCount = matcherIdle ? 0 : entriesPerRound + 1;
            admission.getWorkMeter().recordRound(appliedSequence, appliedSequence + backlogCount, totalWork, false);
            neighbor.getWorkMeter().recordRound(neighborSequence, neighborSequence, 2 * neighborSequence, false);
            partition.recordPairRound(admission);
            partition.recordPairRound(neighbor);
            partition.recordRound(nowNanos, busyNanos);
        }
    }
}
