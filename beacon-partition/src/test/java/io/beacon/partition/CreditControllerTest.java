package io.beacon.partition;

import static io.beacon.protocol.Records.DEFAULT_CREDIT_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CreditControllerTest {
    private static final int SENDER_COUNT = 40;

    private final CreditController credits = new CreditController(() -> SENDER_COUNT, 0, 0, 0);
    private long nowNanos;
    private long workUnitCount;
    private long appliedSequence;

    @Test
    void shouldRaiseTheLimitOnlyWhileCommitsAreConsistentlySlow() {
        credits.recordCommitLatency(500_000_000);
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(DEFAULT_CREDIT_LIMIT);

        IntStream.range(0, 100).forEach(index -> credits.recordCommitLatency(20_000_000));
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(4 * DEFAULT_CREDIT_LIMIT);

        IntStream.range(0, 100).forEach(index -> credits.recordCommitLatency(500_000));
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    @Test
    void shouldKeepTheDefaultThroughAShortBacklog() {
        runRounds(20, 1024, 2048, true);

        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    @Test
    void shouldBoundTheTotalOfAllShardsWhileThePairIsSaturated() {
        runRounds(30, 1024, 2048, true);
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(16_384 / SENDER_COUNT);

        runRounds(1, 1024, 2048, false);
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    @Test
    void shouldReduceCreditsForExpensiveCommandsUntilCheapOnesFollow() {
        runRounds(10, 1, 50_000, false);
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(256);

        runRounds(80, 64, 64, false);
        assertThat(credits.computeCreditLimit(nowNanos)).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    /** Each round takes 1 ms. */
    private void runRounds(int roundCount, int entriesPerRound, int workUnitsPerRound, boolean hasBacklog) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += 1_000_000;
            appliedSequence += entriesPerRound;
            workUnitCount += workUnitsPerRound;
            credits.recordRound(nowNanos, workUnitCount, appliedSequence, hasBacklog);
        }
    }
}
