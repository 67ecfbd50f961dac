package io.beacon.partition.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the limit against a fluid model of a source and a target. */
class CatchUpRateTest {
    private static final long STEP_NANOS = 1_000_000;
    private static final long MAX_DURATION_NANOS = 12_000_000_000L;

    @ParameterizedTest
    @CsvSource({
        "1000000, 600000, 0, 1, 0",
        "250000, 300000, 0, 6.1, 0",
        "200000, 150000, 120000, 4, 151000",
        "150000, 600000, 90000, 12, 1200000",
        "10000, 600000, 0, 60, 0"
    })
    void shouldLimitOnlyTargetThatNeedsItAndCanCatchUp(
            long replayPerSecond, long initialLag, long expectedLimit, double maxSeconds, long maxRefusalCount) {
        long sourceSequence = initialLag;
        long targetSequence = 0;
        CatchUpRate rate = new CatchUpRate(0, MAX_DURATION_NANOS, sourceSequence, targetSequence);
        long firstLimit = 0;
        long highestLimit = 0;
        long nowNanos = 0;

        while (targetSequence < sourceSequence && nowNanos < 5 * MAX_DURATION_NANOS) {
            nowNanos += STEP_NANOS;
            long limit = rate.updateLimit(nowNanos, sourceSequence, targetSequence, 0);
            assertThat(limit).isGreaterThanOrEqualTo(highestLimit);
            highestLimit = limit;
            firstLimit = firstLimit == 0 ? limit : firstLimit;
            sourceSequence += (limit > 0 ? limit : 200_000) / 1000;
            targetSequence = Math.min(sourceSequence, targetSequence + replayPerSecond / 1000);
        }

        assertThat(firstLimit).isBetween(expectedLimit * 99 / 100, expectedLimit);
        assertThat(highestLimit).isBetween(expectedLimit * 8 / 6, expectedLimit * 9 / 6);
        assertThat(initialLag + 200 * nowNanos / STEP_NANOS - sourceSequence).isLessThanOrEqualTo(maxRefusalCount);
        assertThat(nowNanos / 1e9).isLessThanOrEqualTo(maxSeconds);
    }

    @Test
    void shouldLimitForShortBacklogOnlyAfterItHasPersisted() {
        CatchUpRate rate = new CatchUpRate(0, MAX_DURATION_NANOS, 100, 0);

        for (long millis = 1; millis < 1200; millis++) {
            assertThat(rate.updateLimit(millis * STEP_NANOS, 100 + millis, millis, 0))
                    .isZero();
        }

        assertThat(rate.updateLimit(1200 * STEP_NANOS, 1300, 1200, 0)).isEqualTo(800);
    }
}
