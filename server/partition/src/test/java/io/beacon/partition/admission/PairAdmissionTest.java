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
import org.junit.jupiter.params.provider.ValueSource;

/** Commits take 1 ms, so the credits are those of 14 ms. A limit may differ by an eighth, because small changes are not sent. */
class PairAdmissionTest {
    private static final long MILLISECOND = 1_000_000;

    /** A pair with three shards. */
    private final class Load {
        final PairAdmission admission;
        final List<ShardDemand> shards = List.of(new ShardDemand(), new ShardDemand(), new ShardDemand());
        final int[] orderCounts = new int[3];
        int cancelCount;
        int entriesPerRound;
        int workPerEntry = WorkMeter.ORDINARY_ENTRY_WORK;
        boolean backlogged;
        long commitDelayNanos = MILLISECOND;
        long appliedSequence;
        long totalWork;
        int creditChangeCount;

        Load(int journalGroup) {
            admission = partition.createPair(journalGroup, () -> {});
        }

        void overloadMatcher(int newEntriesPerRound) {
            entriesPerRound = newEntriesPerRound;
            backlogged = true;
            orderCounts[0] = 5000;
            orderCounts[1] = 5000;
            orderCounts[2] = 100;
        }

        void endOverload() {
            backlogged = false;
            Arrays.fill(orderCounts, 0);
        }

        void runRound() {
            for (int index = 0; index < shards.size(); index++) {
                admission.recordDemand(nowNanos, shards.get(index), orderCounts[index], cancelCount, 1);
            }
            appliedSequence += entriesPerRound;
            totalWork += (long) entriesPerRound * workPerEntry;
            long committedSequence = appliedSequence + (backlogged ? entriesPerRound + 1 : 0);
            admission.setCommitLatencyNanos(commitDelayNanos);
            admission.recordRound(nowNanos, appliedSequence, committedSequence, totalWork, false);
            admission.recordResults(entriesPerRound, commitDelayNanos, commitDelayNanos);
            admission.recordPendingEntries(entriesPerRound + 1, false);
            creditChangeCount += admission.takeCreditChange() ? 1 : 0;
        }
    }

    private final PartitionAdmission partition = new PartitionAdmission(0);
    private final Load pair = new Load(0);
    private final Load neighbor = new Load(0);
    private final Load otherGroupPair = new Load(1);
    private final PairAdmission admission = pair.admission;
    private long nowNanos;

    @Test
    void shouldNeverChangeTheCreditsOfAQuietPair() {
        neighbor.entriesPerRound = 1;
        runRounds(1);
        pair.overloadMatcher(100);

        runRounds(500);

        assertThat(neighbor.creditChangeCount).isOne();
        assertThat(neighbor.admission.getOrderCreditLimit()).isEqualTo(256);
        assertThat(neighbor.admission.getExpectedDelayMicros()).isZero();
        assertThat(neighbor.admission.getOfferedCommandCount()).isEqualTo(3 * 501);
        assertThat(pair.creditChangeCount).isLessThan(10);
    }

    @Test
    void shouldRaiseTheCreditsWithTheResultsAndLowerThemOnAnIdlePair() {
        pair.entriesPerRound = 200;
        runRounds(100);
        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);

        pair.entriesPerRound = 0;
        runRounds(1000);
        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
        runRounds(12_000);
        assertThat(admission.getOrderCreditLimit()).isEqualTo(1024);
    }

    @Test
    void shouldStartANewOwnerWithTheCreditsOfItsReplay() {
        for (long sequence = 0; sequence < 20_000; sequence += 200) {
            nowNanos += MILLISECOND;
            admission.recordRound(nowNanos, sequence, sequence, 2 * sequence, false);
        }

        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
    }

    @Test
    void shouldShareTheCapacityOfASaturatedMatcherAmongTheShards() {
        pair.overloadMatcher(100);

        runRounds(150);

        assertOrderCreditLimit(pair, 650);
        assertThat(admission.getExpectedDelayMicros()).isEqualTo(14_000);
    }

    @Test
    void shouldLimitOnlyThePairsOfASaturatedJournalGroup() {
        pair.entriesPerRound = 100;
        otherGroupPair.entriesPerRound = 200;
        runRounds(100);

        pair.overloadMatcher(100);
        pair.backlogged = false;
        growCommitDelay(16);
        runRounds(40);

        assertOrderCreditLimit(pair, 750);
        assertThat(otherGroupPair.admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
    }

    @ParameterizedTest
    @CsvSource({"200, 350", "5000, 24"})
    void shouldServeCancelsFirstWithoutStoppingOrders(int shardCancelCount, int expectedOrderLimit) {
        pair.cancelCount = shardCancelCount;
        pair.overloadMatcher(100);

        runRounds(15);

        assertThat(admission.getCancelCreditLimit()).isCloseTo(467, withinPercentage(12.5));
        assertOrderCreditLimit(pair, expectedOrderLimit);
    }

    @Test
    void shouldRemoveTheLimitAfterTheOverload() {
        pair.overloadMatcher(100);
        runRounds(150);

        pair.endOverload();
        runRounds(110);

        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
        assertThat(admission.getExpectedDelayMicros()).isZero();
    }

    @Test
    void shouldPaceSequencingButHoldNoMoreThanCredits() {
        runRounds(10);
        admission.setLimitPerSecond(10_000, false);
        long lastSequence = admission.paceSequence(nowNanos, 0, 100);

        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 100))
                .isEqualTo(lastSequence + 10);
        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 1000))
                .isEqualTo(950);
    }

    @Test
    void shouldPaceEveryEntryIfTheLimitIncludesCancels() {
        runRounds(10);
        admission.setLimitPerSecond(10_000, true);
        long lastSequence = admission.paceSequence(nowNanos, 0, 1000);

        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 1000))
                .isEqualTo(lastSequence + 10);
        assertThat(admission.getCancelCreditLimit()).isLessThanOrEqualTo(50);
    }

    @Test
    void shouldGrantOnlyTheExpensiveCommandsThatFitTheTargetDelay() {
        pair.workPerEntry = 2000;
        pair.overloadMatcher(3);

        runRounds(80);

        assertThat(admission.getOrderCreditLimit()).isBetween(14, 16);
    }

    @Test
    void shouldDivideTheWindowEquallyAmongOverloadedPairs() {
        pair.overloadMatcher(190);
        neighbor.overloadMatcher(10);

        runRounds(150);

        assertOrderCreditLimit(pair, 650);
        assertThat(neighbor.admission.getOrderCreditLimit()).isGreaterThanOrEqualTo(650 * 7 / 8);
    }

    @Test
    void shouldFavorTheSlowerOfTwoOverloadedJournalGroups() {
        pair.overloadMatcher(180);
        otherGroupPair.overloadMatcher(20);

        runRounds(150);

        // 20 entries for 8 ms and the mean of 100 for 6 ms, less the 100 of the third shard, for two shards.
        assertOrderCreditLimit(otherGroupPair, 330);
    }

    /** A pause of 50 ms at 100 entries per millisecond leaves 5,000. The same backlog without a pause is a burst. */
    @ParameterizedTest
    @CsvSource({"50, 0", "0, 14000"})
    void shouldTolerateOnlyTheBacklogOfAPause(int pauseMillis, int expectedDelayMicros) {
        pair.entriesPerRound = 100;
        runRounds(500);

        nowNanos += pauseMillis * MILLISECOND;
        pair.backlogged = true;
        pair.entriesPerRound = 120;
        for (int round = 0; round < 50; round++) {
            pair.orderCounts[0] = 5000 - 20 * round;
            runRounds(1);
        }

        assertThat(admission.getExpectedDelayMicros()).isEqualTo(expectedDelayMicros);
    }

    /** The results take 60 ms whatever the window, so the throughput is proportional to it. */
    @Test
    void shouldUndoAReductionThatCostsThroughput() {
        pair.entriesPerRound = 100;
        runRounds(500);
        pair.orderCounts[0] = 20_000;
        growCommitDelay(60);
        assertThat(admission.getOrderCreditLimit()).isLessThan(2000);

        int creditMillis = 0;
        for (int round = 0; round < 2000 && admission.getOrderCreditLimit() < 6000; round++) {
            creditMillis += admission.getOrderCreditLimit();
            pair.entriesPerRound = creditMillis / 60;
            creditMillis %= 60;
            runRounds(1);
        }

        assertThat(admission.getOrderCreditLimit()).isGreaterThanOrEqualTo(6000);
    }

    @Test
    void shouldKeepAReductionThatCostsNoThroughput() {
        pair.entriesPerRound = 100;
        runRounds(500);
        pair.orderCounts[0] = 20_000;
        growCommitDelay(16);

        for (int round = 0; round < 200; round++) {
            runRounds(10);
            assertThat(admission.getExpectedDelayMicros()).isBetween(14_000, 25_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 80})
    void shouldGrantAllCreditsWithoutSaturation(int commitMillis) {
        pair.entriesPerRound = 100;
        runRounds(500);

        pair.commitDelayNanos = commitMillis * MILLISECOND;
        pair.orderCounts[0] = 100 * commitMillis;
        for (int round = 0; round < 2000; round++) {
            runRounds(1);
            assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
            assertThat(admission.getExpectedDelayMicros()).isZero();
        }
    }

    @Test
    void shouldNotLimitABusyEventLoopBetweenPauses() {
        pair.entriesPerRound = 100;
        runRounds(500);

        for (int pause = 0; pause < 20; pause++) {
            nowNanos += 19 * MILLISECOND;
            pair.entriesPerRound = 2000;
            runRounds(1);
            assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
            pair.entriesPerRound = 100;
            runRounds(3);
        }
    }

    @Test
    void shouldNotRaiseCreditsForTheDurationOfAPause() {
        pair.overloadMatcher(100);
        runRounds(150);

        nowNanos += 99 * MILLISECOND;
        pair.entriesPerRound = 200;
        pair.backlogged = false;
        runRounds(1);

        assertThat(admission.getOrderCreditLimit()).isLessThan(1000);
    }

    @Test
    void shouldRecoverAfterLongCommand() {
        pair.overloadMatcher(0);
        for (int round = 0; round < 305; round++) {
            pair.totalWork += 400;
            runRounds(1);
        }
        assertThat(admission.getOrderCreditLimit()).isOne();

        pair.endOverload();
        pair.entriesPerRound = 200;
        runRounds(5);
        assertThat(admission.getOrderCreditLimit()).isGreaterThan(600);
        runRounds(25); // The work per entry forgets the long command.
        assertOrderCreditLimit(pair, 200 * 14 / 3);
        runRounds(75);
        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
    }

    @Test
    void shouldRaiseCreditsOnlyWhileCommitsAreConsistentlySlow() {
        int usualLimit = measureCreditLimit(200, MILLISECOND);

        assertThat(measureCreditLimit(1, 500 * MILLISECOND)).isCloseTo(usualLimit, withinPercentage(5));
        assertThat(measureCreditLimit(3000, 20 * MILLISECOND)).isCloseTo(4 * usualLimit, withinPercentage(12.5));
        assertThat(measureCreditLimit(300, MILLISECOND)).isCloseTo(usualLimit, withinPercentage(5));
    }

    @Test
    void shouldLimitOnlyThePairThatSaturatesTheEventLoop() {
        neighbor.entriesPerRound = 30;
        pair.entriesPerRound = 100;
        runRounds(500);

        pair.overloadMatcher(100);
        pair.backlogged = false;
        neighbor.orderCounts[0] = 30 * 14;
        growCommitDelay(20);
        runRounds(40);

        assertThat(admission.getExpectedDelayMicros()).isPositive();
        assertThat(neighbor.admission.getOrderCreditLimit()).isGreaterThanOrEqualTo(1400);
        assertThat(neighbor.admission.getExpectedDelayMicros()).isZero();
    }

    @Test
    void shouldAddTheGatewayRoundTripOnlyFromSamplesWithoutAnOverload() {
        IntStream.range(0, 200).forEach(index -> partition.recordGatewayRoundTrip(5 * MILLISECOND));
        pair.overloadMatcher(100);
        runRounds(150);
        IntStream.range(0, 200).forEach(index -> partition.recordGatewayRoundTrip(20 * MILLISECOND));
        runRounds(150);

        assertThat(admission.getExpectedDelayMicros()).isCloseTo(24_000, withinPercentage(1));
    }

    /** Applies the commit delay without an overload, and returns the limit of the overload that follows. */
    private int measureCreditLimit(int roundCount, long commitDelayNanos) {
        pair.entriesPerRound = 100;
        pair.endOverload();
        runRounds(150);
        pair.commitDelayNanos = commitDelayNanos;
        runRounds(roundCount);
        pair.commitDelayNanos = roundCount == 1 ? MILLISECOND : commitDelayNanos;
        pair.overloadMatcher(100);
        runRounds(150);
        return admission.getOrderCreditLimit();
    }

    /** Lengthens the commits of journal group 0 by 1 ms in each round, as a growing queue does. */
    private void growCommitDelay(int finalMillis) {
        while (pair.commitDelayNanos < finalMillis * MILLISECOND) {
            pair.commitDelayNanos += MILLISECOND;
            neighbor.commitDelayNanos = pair.commitDelayNanos;
            runRounds(1);
        }
    }

    private static void assertOrderCreditLimit(Load load, int expectedLimit) {
        assertThat(load.admission.getOrderCreditLimit()).isCloseTo(expectedLimit, withinPercentage(12.5));
    }

    private void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += MILLISECOND;
            List.of(pair, neighbor, otherGroupPair).forEach(Load::runRound);
            partition.recordRound(nowNanos);
        }
    }
}
