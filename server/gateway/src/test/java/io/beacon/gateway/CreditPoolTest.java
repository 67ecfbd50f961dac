package io.beacon.gateway;

import static io.beacon.gateway.CreditPool.INTERVAL_NANOS;
import static io.beacon.gateway.CreditPool.MIN_CREDIT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CreditPoolTest {
    private static final long MILLISECOND = 1_000_000;

    private long nowNanos = -7 * MILLISECOND;
    private final CreditPool pool = new CreditPool(nowNanos);

    @Test
    void shouldQuadrupleTheCreditsInEachRoundTripOfABurst() {
        for (int expectedCount = MIN_CREDIT_COUNT; expectedCount <= 64 * MIN_CREDIT_COUNT; expectedCount *= 4) {
            assertThat(chargeAllCredits()).isEqualTo(expectedCount);
            completeOrders(expectedCount);
        }
    }

    @Test
    void shouldReturnToTheMinimumAfterAnIdlePeriod() {
        completeOrders(chargeAllCredits());

        nowNanos += 4000 * MILLISECOND;

        assertThat(chargeAllCredits()).isEqualTo(MIN_CREDIT_COUNT);
    }

    @Test
    void shouldAdmitASteadyFlowDuringAStall() {
        for (int millis = 0; millis < 2000; millis++) {
            for (int count = 0; count < 300; count++) {
                assertThat(pool.hasCredit(nowNanos)).isTrue();
                pool.chargeOrder(nowNanos);
                if (millis < 1000) {
                    pool.releaseOrder(nowNanos);
                    pool.recordResult(nowNanos);
                }
            }
            nowNanos += MILLISECOND;
        }
    }

    @Test
    void shouldNotReleaseAnExpiredChargeAgain() {
        long chargeNanos = nowNanos;
        chargeAllCredits();
        nowNanos += 3 * INTERVAL_NANOS;
        assertThat(chargeAllCredits()).isEqualTo(MIN_CREDIT_COUNT);

        pool.releaseOrder(chargeNanos);

        assertThat(pool.hasCredit(nowNanos)).isFalse();
    }

    private int chargeAllCredits() {
        int orderCount = 0;
        for (; pool.hasCredit(nowNanos); orderCount++) {
            pool.chargeOrder(nowNanos);
        }
        return orderCount;
    }

    private void completeOrders(int orderCount) {
        long chargeNanos = nowNanos;
        nowNanos += MILLISECOND;
        for (int count = 0; count < orderCount; count++) {
            pool.releaseOrder(chargeNanos);
            pool.recordResult(nowNanos);
        }
    }
}
