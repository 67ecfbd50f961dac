package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OrderCreditShareTest {
    private static final long TOTAL_COUNT = 140_000;
    private static final long LATER_NANOS = 2_000_000_000;

    private final List<PairAdmission> pairs =
            Stream.generate(PairAdmission::new).limit(200).toList();
    private final List<OrderCreditShare> shares =
            pairs.stream().map(PairAdmission::getCreditShare).toList();

    @Test
    void shouldNotLimitAHotPairToTheShareOfAnIdlePair() {
        recordBurst(0, 7);

        assertThat(shares.get(7).getCreditCount()).isEqualTo(MAX_CREDIT_LIMIT);
        assertThat(shares.get(8).getCreditCount()).isEqualTo(512);
    }

    @Test
    void shouldNeitherExceedTheTotalNorReassignCreditsInUse() {
        for (int index = pairs.size() - 1; index >= 0; index--) {
            recordBurst(0, index);

            assertThat(shares.stream()
                            .mapToLong(OrderCreditShare::getCreditCount)
                            .sum())
                    .isLessThanOrEqualTo(TOTAL_COUNT);
            assertThat(shares.get(199).getCreditCount()).isEqualTo(MAX_CREDIT_LIMIT);
        }
    }

    @Test
    void shouldReassignTheCreditsOfPairsThatBecomeIdle() {
        for (int index = 0; index < pairs.size(); index++) {
            recordBurst(0, index);
        }
        assertThat(shares.get(199).getCreditCount()).isEqualTo(512);

        recordBurst(LATER_NANOS, 199);

        assertThat(shares.get(199).getCreditCount()).isEqualTo(MAX_CREDIT_LIMIT);
        assertThat(shares.get(0).getCreditCount()).isEqualTo(512);
    }

    @Test
    void shouldGrantNoCreditWithoutFreeMemory() {
        recordBurst(0, 7);

        OrderCreditShare.divideCredits(0, 0, shares.size(), shares);

        assertThat(shares).allMatch(share -> share.getCreditCount() == 0);
    }

    private void recordBurst(long nowNanos, int pairIndex) {
        pairs.get(pairIndex).recordDemand(nowNanos, new ShardDemand(), 3_000, 0, 3_000);
        OrderCreditShare.divideCredits(nowNanos, TOTAL_COUNT, shares.size(), shares);
    }
}
