package io.beacon.coordinator.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
    private static final long INTERVAL_NANOS = 25_000_000;

    private final OverloadDetector detector = new OverloadDetector(PolicySettings.createDefault());
    private long backgroundDelayNanos;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "small batches,        0.93, 0.08,   47000,   47000,  200, false, 0.08",
        "contended machine,    0.93, 0.08,   47000,   47000, 9000, false, 0.08",
        "slow journal,         0.93, 0.08,  200000,   47000,  200, false, 0.08",
        "large book,           0.90, 0.27,  600000,  600000, 1100, false, 0.27",
        "saturated by rate,    1.00, 0.12, 1200000, 1000000, 9000, true,  1.00",
        "saturated by sweeps,  1.00, 0.90,    2000,    2000, 9000, true,  1.00",
        "delayed but not busy, 0.50, 0.30,  300000,  200000, 9000, false, 0.30"
    })
    void shouldSeparateBusyTimeFromUsedCapacity(
            String description,
            double busyFraction,
            double matchingFraction,
            long offeredPerSecond,
            long servedPerSecond,
            long queueDelayMicros,
            boolean expectedSaturation,
            double expectedUtilization) {
        addSamples(40, busyFraction, matchingFraction, offeredPerSecond, servedPerSecond, queueDelayMicros);

        assertThat(detector.isSaturated()).as(description).isEqualTo(expectedSaturation);
        assertThat(detector.getUtilization()).isCloseTo(expectedUtilization, within(0.01));
        assertThat(detector.getBusyFraction()).isCloseTo(busyFraction, within(0.01));
    }

    @Test
    void shouldMeasureTheCapacityInTheSecondSampleOfASaturation() {
        addSamples(2, 1, 0.25, 2_400_000, 2_000_000, 9_000);
        assertThat(detector.getThroughput().saturatedCapacity()).isEqualTo(2_000_000);

        addSamples(40, 0.99, 0.2, 1_600_000, 1_600_000, 1_000);
        assertThat(detector.getThroughput().overloaded()).isFalse();
    }

    @Test
    void shouldRememberTheCapacityOfALongSaturation() {
        addSamples(200, 1, 0.25, 2_400_000, 2_000_000, 9_000);
        addSamples(40, 0.99, 0.2, 1_600_000, 1_600_000, 1_000);

        assertThat(detector.getUtilization()).isCloseTo(0.78, within(0.01));
        assertThat(detector.getThroughput().overloaded()).isTrue();
    }

    @Test
    void shouldConfirmASlowdownForLongerThanAHigherDemand() {
        addSamples(40, 0.9, 0.1, 200_000, 200_000, 500);
        addSamples(3, 1, 0.4, 200_000, 100_000, 9_000);
        assertThat(detector.isSaturated()).isFalse();

        addSamples(1, 1, 0.4, 200_000, 100_000, 9_000);
        assertThat(detector.isSaturated()).isTrue();
    }

    @Test
    void shouldIgnoreDelaysThatTheOtherPartitionsHaveToo() {
        backgroundDelayNanos = 50_000_000;
        addSamples(7, 1, 0.3, 30_000, 15_000, 60_000);
        assertThat(detector.isSaturated()).isFalse();

        addSamples(40, 1, 0.3, 30_000, 30_000, 60_000);
        assertThat(detector.isSaturated()).isFalse();
    }

    @Test
    void shouldNotMeasureTheCapacityFromAPauseAndItsBacklog() {
        addSamples(1, 1, 0.01, 200_000, 10_000, 25_000);
        addSamples(4, 1, 0.3, 200_000, 250_000, 25_000);
        addSamples(40, 0.9, 0.2, 200_000, 200_000, 500);

        assertThat(detector.getUtilization()).isCloseTo(0.2, within(0.01));
    }

    private void addSamples(
            int sampleCount,
            double busyFraction,
            double matchingFraction,
            long offeredPerSecond,
            long servedPerSecond,
            long queueDelayMicros) {
        for (int sample = 0; sample < sampleCount; sample++) {
            detector.addSample(new OverloadDetector.Sample(
                    INTERVAL_NANOS,
                    (long) (busyFraction * INTERVAL_NANOS),
                    (long) (matchingFraction * INTERVAL_NANOS),
                    offeredPerSecond / 40,
                    servedPerSecond / 40,
                    queueDelayMicros * 1_000,
                    backgroundDelayNanos));
        }
    }
}
