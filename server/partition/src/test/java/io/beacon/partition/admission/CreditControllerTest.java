package io.beacon.partition.admission;

import static io.beacon.protocol.Records.DEFAULT_CREDIT_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditControllerTest {
    private static final int ENTRIES_PER_ROUND = 1000;

    private int senderCount = 40;
    private final CommitLatencyMeter commitLatency = new CommitLatencyMeter();
    private final CreditController credits = new CreditController(() -> senderCount, commitLatency, 0, 0, 0);
    private long nowNanos;
    private long workUnitCount;
    private long appliedSequence;

    @Test
    void shouldRaiseTheLimitOnlyWhileCommitsAreConsistentlySlow() {
        commitLatency.addSample(500_000_000);
        assertThat(credits.computeCreditLimit()).isEqualTo(DEFAULT_CREDIT_LIMIT);

        IntStream.range(0, 100).forEach(index -> commitLatency.addSample(20_000_000));
        assertThat(credits.computeCreditLimit()).isEqualTo(4 * DEFAULT_CREDIT_LIMIT);

        IntStream.range(0, 100).forEach(index -> commitLatency.addSample(500_000));
        assertThat(credits.computeCreditLimit()).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    @Test
    void shouldKeepTheDefaultThroughAShortBacklog() {
        runRounds(20, ENTRIES_PER_ROUND, 2000, 100_000);

        assertThat(credits.computeCreditLimit()).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    /** Few busy shards must get large windows, and many must get small ones. */
    @ParameterizedTest
    @ValueSource(ints = {2, 8, 20})
    void shouldKeepAFewMillisecondsOfBacklogWhileThePairIsSaturated(int busyShardCount) {
        int inTransitCount = 3 * ENTRIES_PER_ROUND;
        for (int round = 0; round < 200; round++) {
            runRounds(1, ENTRIES_PER_ROUND, 2000, busyShardCount * credits.computeCreditLimit() - inTransitCount);
        }

        assertThat(busyShardCount * credits.computeCreditLimit() - inTransitCount)
                .isBetween(3 * ENTRIES_PER_ROUND, 5 * ENTRIES_PER_ROUND);

        runRounds(20, ENTRIES_PER_ROUND, 2000, 0);
        assertThat(credits.computeCreditLimit()).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    @Test
    void shouldReduceCreditsForExpensiveCommandsUntilCheapOnesFollow() {
        runRounds(10, 1, 50_000, 0);
        assertThat(credits.computeCreditLimit()).isEqualTo(256);

        runRounds(80, 64, 64, 0);
        assertThat(credits.computeCreditLimit()).isEqualTo(DEFAULT_CREDIT_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void shouldShareTheWorkUnitsOfExpensiveCommandsEquallyAmongShards(int shardCount) {
        senderCount = shardCount;
        runRounds(1, 1024, 16 * 1024, 0);

        assertThat(credits.computeCreditLimit()).isEqualTo(32_768 / 16 / shardCount);
    }

    /** Each round takes 1 ms. */
    private void runRounds(int roundCount, int entriesPerRound, int workUnitsPerRound, int backlogCount) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += 1_000_000;
            appliedSequence += entriesPerRound;
            workUnitCount += workUnitsPerRound;
            credits.recordRound(nowNanos, workUnitCount, appliedSequence, backlogCount);
        }
    }
}
