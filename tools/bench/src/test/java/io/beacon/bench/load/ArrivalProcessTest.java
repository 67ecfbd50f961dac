package io.beacon.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.beacon.bench.TestPlans;
import io.beacon.bench.scenario.PairPlan;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalProcessTest {
    private static final PairPlan PAIR = TestPlans.createPlan(
                    "flows: [{per_second: 1000, microbursts: {interval_millis: 50, duration_millis: 5, factor: 4}}]")
            .getPairs()
            .get(0);

    @ParameterizedTest
    @ValueSource(doubles = {0.001, 0.2, 1})
    void shouldKeepTheRateAndTheMicroburstsAtAnyShare(double share) {
        ArrivalProcess process = new ArrivalProcess(PAIR, share, 0, new SplittableRandom(1));
        int arrivalCount = 0;
        int burstArrivalCount = 0;
        for (long endNanos = SECONDS.toNanos((long) (100 / share));
                process.getNextNanos() < endNanos;
                process.advanceTime()) {
            if (process.isArrival()) {
                arrivalCount++;
                burstArrivalCount += PAIR.getPerSecondInMillisecond(process.getNextNanos() / 1_000_000) == 4000 ? 1 : 0;
            }
        }

        assertThat(arrivalCount).isCloseTo(100_000, withinPercentage(2));
        assertThat(burstArrivalCount).isCloseTo(40_000, withinPercentage(2));
    }

    @Test
    void shouldHaveNoEventWithoutARate() {
        ArrivalProcess process = new ArrivalProcess(PAIR, 0, 0, new SplittableRandom(1));

        assertThat(process.isArrival()).isFalse();
        assertThat(process.getNextNanos()).isGreaterThan(SECONDS.toNanos(1_000_000));
    }
}
