package io.beacon.partition.admission;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the limit against a fluid model of a source and a target. */
class CatchUpRateTest {
    private static final long STEP_NANOS = 1_000_000;
    private static final long MAX_DURATION_NANOS = 12_000_000_000L;

    private record Result(long firstLimit, long highestLimit, long refusalCount, double seconds) {}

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
        Result result = runCatchUp(replayPerSecond, initialLag);

        assertThat(result.firstLimit()).isBetween(expectedLimit * 99 / 100, expectedLimit);
        assertThat(result.highestLimit()).isBetween(expectedLimit * 8 / 6, expectedLimit * 9 / 6);
        assertThat(result.refusalCount()).isLessThanOrEqualTo(maxRefusalCount);
        assertThat(result.seconds()).isLessThanOrEqualTo(maxSeconds);
    }

    /** Constant limits of 140,000 and 99,000 entries/s catch up in 4 and 12.5 s. */
    @Test
    @ExpectedToFail(value = "the first limit is 60% of the replay rate", withExceptions = BrokenPromiseException.class)
    void shouldLimitOnlyAsMuchAsTheDeadlineNeeds() {
        long equalRateLimit = runCatchUp(200_000, 150_000).firstLimit();
        long slowReplayLimit = runCatchUp(150_000, 600_000).firstLimit();

        checkPromise(
                equalRateLimit >= 140_000 && slowReplayLimit >= 99_000,
                "equalRateLimit=" + equalRateLimit + ", slowReplayLimit=" + slowReplayLimit);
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

    /** The target replays 100,000 entries/s, and the demand is 200,000. */
    @ParameterizedTest
    @CsvSource({"50000, 150000, false", "80000, 150000, false", "120000, 150000, true", "120000, 600000, false"})
    void shouldLimitCancelsOnlyIfThatIsNecessaryAndSufficient(
            long cancelsPerSecond, long initialLag, boolean expectedToLimit) {
        long sourceSequence = initialLag;
        CatchUpRate rate = new CatchUpRate(0, MAX_DURATION_NANOS, sourceSequence, 0);
        boolean limitedCancels = false;

        for (long millis = 1; millis < 12_000 && 100 * millis < sourceSequence; millis++) {
            long limit = rate.updateLimit(millis * STEP_NANOS, sourceSequence, 100 * millis, 0);
            limitedCancels |= rate.isLimitingCancels();
            long minPerSecond = rate.isLimitingCancels() ? 0 : cancelsPerSecond;
            sourceSequence += (limit == 0 ? 200_000 : Math.max(limit, minPerSecond)) / 1000;
        }

        assertThat(limitedCancels).isEqualTo(expectedToLimit);
    }

    @Test
    void shouldStopLimitingCancelsAfterTheMaxDuration() {
        CatchUpRate rate = new CatchUpRate(0, MAX_DURATION_NANOS, 200_000, 0);
        long limitedMillis = 0;

        for (long millis = 1; millis < 30_000; millis++) {
            rate.updateLimit(millis * STEP_NANOS, 200_000 + 100 * millis, 100 * millis, 0);
            limitedMillis += rate.isLimitingCancels() ? 1 : 0;
        }

        assertThat(limitedMillis).isEqualTo(MAX_DURATION_NANOS / STEP_NANOS);
    }

    /** The demand is 200,000 entries/s. Asserts that the limit never decreases. */
    private static Result runCatchUp(long replayPerSecond, long initialLag) {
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
        return new Result(
                firstLimit, highestLimit, initialLag + 200 * nowNanos / STEP_NANOS - sourceSequence, nowNanos / 1e9);
    }
}
