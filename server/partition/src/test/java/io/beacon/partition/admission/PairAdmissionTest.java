package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits take 1 ms, so the credits are those of 10 ms. */
class PairAdmissionTest {
    private static final long MILLISECOND = 1_000_000;

    private final PairAdmission admission = new PairAdmission(0, 0, 0);
    private final List<ShardDemand> shards = List.of(new ShardDemand(), new ShardDemand(), new ShardDemand());
    private final int[] orderCounts = {5000, 5000, 100};
    private int cancelCount;
    private long roundNanos = MILLISECOND;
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

        runRounds(15, 100 * roundMillis, matcherIdle, utilization);

        assertThat(admission.getOrderCreditLimit()).isBetween(450, 451);
        assertThat(admission.getExpectedDelayMicros()).isEqualTo(10_000);
    }

    @ParameterizedTest
    @CsvSource({"200, 150", "5000, 17"})
    void shouldServeCancelsFirstWithoutStoppingOrders(int shardCancelCount, int expectedOrderLimit) {
        cancelCount = shardCancelCount;

        runRounds(15, 100, false, 0.5);

        assertThat(admission.getCancelCreditLimit()).isEqualTo(334);
        assertThat(admission.getOrderCreditLimit()).isBetween(expectedOrderLimit, expectedOrderLimit + 1);
    }

    @Test
    void shouldRecoverAfterLongCommand() {
        runRounds(303, 0, false, 0.5); // The onset and 60 whole periods.
        assertThat(admission.getOrderCreditLimit()).isLessThan(100);

        runRounds(5, 200, true, 0.5);
        assertThat(admission.getOrderCreditLimit()).isGreaterThan(1000);
        runRounds(60, 200, true, 0.5);
        assertThat(admission.getOrderCreditLimit()).isEqualTo(MAX_CREDIT_LIMIT);
    }

    @Test
    void shouldPaceSequencingButHoldNoMoreThanCredits() {
        runRounds(10, 100, true, 0.5);
        admission.setLimitPerSecond(10_000);
        long lastSequence = admission.paceSequence(nowNanos, 0, 150);

        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 150))
                .isEqualTo(lastSequence + 10);
        assertThat(admission.paceSequence(nowNanos + MILLISECOND, lastSequence, 1000))
                .isEqualTo(900);
    }

    private void runRounds(int roundCount, int entriesPerRound, boolean matcherIdle, double utilization) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += roundNanos;
            busyNanos += (long) (utilization * roundNanos);
            appliedSequence += entriesPerRound;
            for (int index = 0; index < shards.size(); index++) {
                admission.recordDemand(nowNanos, shards.get(index), orderCounts[index], cancelCount, 1);
            }
            admission.recordRound(nowNanos, appliedSequence, matcherIdle, busyNanos, MILLISECOND);
        }
    }
}
