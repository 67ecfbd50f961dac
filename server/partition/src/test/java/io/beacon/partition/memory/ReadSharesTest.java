package io.beacon.partition.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadSharesTest {
    private static final long TOTAL_ENTRY_COUNT = 4_000_000;
    private static final int PAIR_COUNT = 1000;
    private static final long EQUAL_COUNT = 1000;
    private static final long BACKLOG_COUNT = 100_000;

    private final ReadShares shares = new ReadShares(TOTAL_ENTRY_COUNT);

    @Test
    void shouldGiveALargeShareOnlyToAPairWithABacklog() {
        assertThat(shares.assignShare(1, 10, PAIR_COUNT)).isEqualTo(EQUAL_COUNT);
        assertThat(shares.assignShare(1, BACKLOG_COUNT, PAIR_COUNT)).isGreaterThan(16 * EQUAL_COUNT);
    }

    @Test
    void shouldBoundTheSumWhenAllPairsHaveABacklog() {
        assertThat(2 * assignAllShares()).isLessThanOrEqualTo(TOTAL_ENTRY_COUNT * 3 / 4);
    }

    @Test
    void shouldReassignTheShareOfAPairThatCaughtUpOrClosedItsReader() {
        assignAllShares();

        shares.assignShare(1, 0, PAIR_COUNT);
        shares.releaseShare(2);

        assertThat(shares.assignShare(100, BACKLOG_COUNT, PAIR_COUNT)).isGreaterThan(EQUAL_COUNT);
        assertThat(shares.assignShare(101, BACKLOG_COUNT, PAIR_COUNT)).isGreaterThan(EQUAL_COUNT);
        assertThat(shares.assignShare(102, BACKLOG_COUNT, PAIR_COUNT)).isEqualTo(EQUAL_COUNT);
    }

    private long assignAllShares() {
        return IntStream.rangeClosed(1, PAIR_COUNT)
                .mapToLong(pairId -> shares.assignShare(pairId, BACKLOG_COUNT, PAIR_COUNT))
                .sum();
    }
}
