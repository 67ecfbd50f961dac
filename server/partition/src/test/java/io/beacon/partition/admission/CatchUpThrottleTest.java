package io.beacon.partition.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Runs the throttle against a fluid model of a source and a target. */
class CatchUpThrottleTest {
    private static final long STEP_NANOS = 1_000_000;
    private static final long CATCH_UP_NANOS = 3_000_000_000L;

    /** lowestLimit is Long.MAX_VALUE if intake was never throttled. */
    private record Result(double seconds, long lowestLimit) {}

    @Test
    void shouldNotThrottleATargetThatConvergesInTime() {
        Result result = runCatchUp(200_000, 1_000_000, 600_000);

        assertThat(result.lowestLimit()).isEqualTo(Long.MAX_VALUE);
        assertThat(result.seconds()).isLessThan(1);
    }

    @Test
    void shouldWaitForATargetThatGainsSlowly() {
        Result result = runCatchUp(200_000, 250_000, 300_000);

        assertThat(result.lowestLimit()).isEqualTo(Long.MAX_VALUE);
        assertThat(result.seconds()).isBetween(5.9, 6.1);
    }

    @Test
    void shouldThrottleOnlyAsMuchAsTheDeadlineNeeds() {
        Result result = runCatchUp(200_000, 200_000, 150_000);

        assertThat(result.seconds()).isBetween(3.0, 4.0);
        assertThat(result.lowestLimit()).isBetween(140_000L, 160_000L);
    }

    @Test
    void shouldConvergeWhenReplayIsSlowerThanIntake() {
        Result result = runCatchUp(200_000, 150_000, 600_000);

        // Half of the demand passes, so the lag falls by 50,000 entries per second.
        assertThat(result.seconds()).isBetween(12.0, 12.5);
        assertThat(result.lowestLimit()).isGreaterThanOrEqualTo(99_000);
    }

    @Test
    void shouldThrottleForAShortBacklogOnlyAfterItHasPersisted() {
        CatchUpThrottle throttle = new CatchUpThrottle(0, CATCH_UP_NANOS, 100, 0);
        for (long millis = 1; millis < 1200; millis++) {
            assertThat(throttle.updateLimit(millis * STEP_NANOS, 100 + millis, millis, 0))
                    .isZero();
        }

        assertThat(throttle.updateLimit(1200 * STEP_NANOS, 1300, 1200, 0)).isBetween(900L, 999L);
    }

    @Test
    void shouldNotThrottleForATargetThatBarelyMoves() {
        assertThat(runCatchUp(200_000, 10_000, 600_000).lowestLimit()).isEqualTo(Long.MAX_VALUE);
    }

    private static Result runCatchUp(long demandPerSecond, long replayPerSecond, long initialLag) {
        long sourceSequence = initialLag;
        long targetSequence = 0;
        CatchUpThrottle throttle = new CatchUpThrottle(0, CATCH_UP_NANOS, sourceSequence, targetSequence);
        long lowestLimit = Long.MAX_VALUE;
        long nowNanos = 0;
        while (targetSequence < sourceSequence && nowNanos < 20 * CATCH_UP_NANOS) {
            nowNanos += STEP_NANOS;
            long limit = throttle.updateLimit(nowNanos, sourceSequence, targetSequence, 0);
            lowestLimit = limit > 0 ? Math.min(lowestLimit, limit) : lowestLimit;
            sourceSequence += (limit > 0 ? Math.min(limit, demandPerSecond) : demandPerSecond) / 1000;
            targetSequence = Math.min(sourceSequence, targetSequence + replayPerSecond / 1000);
        }
        return new Result(nowNanos / 1e9, lowestLimit);
    }
}
