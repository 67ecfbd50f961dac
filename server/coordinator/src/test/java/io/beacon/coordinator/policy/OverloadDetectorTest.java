package io.beacon.coordinator.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
    private static final long INTERVAL_NANOS = 25_000_000;

    private final OverloadDetector detector = new OverloadDetector(PolicySettings.createDefault());

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "small batches,        0.93, 0.08,   47000,  200, false, 0.18",
        "slow journal,         0.93, 0.08,   47000, 9000, false, 0.18",
        "large book,           0.90, 0.27,  600000, 1100, false, 0.60",
        "saturated by rate,    1.00, 0.12, 1000000, 9000, true,  1.00",
        "saturated by sweeps,  1.00, 0.90,    2000, 9000, true,  1.00",
        "delayed but not busy, 0.50, 0.30,  200000, 9000, false, 0.50"
    })
    void shouldSeparateBusyTimeFromUsedCapacity(
            String description,
            double busyFraction,
            double matchingFraction,
            long commandsPerSecond,
            long queueDelayMicros,
            boolean expectedOverload,
            double expectedUtilization) {
        addSamples(40, busyFraction, matchingFraction, commandsPerSecond, queueDelayMicros);

        assertThat(detector.getOverloadNanos() > 0).as(description).isEqualTo(expectedOverload);
        assertThat(detector.getUtilization()).isCloseTo(expectedUtilization, within(0.01));
        assertThat(detector.getBusyFraction()).isCloseTo(busyFraction, within(0.01));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "cheap commands,   200, 0.25, 0.80",
        "sweeps,           200, 0.90, 0.33",
        "backlog of a pause, 8, 0.25, 0.44"
    })
    void shouldMeasureTheCapacityDuringASaturation(
            String description, int saturatedSampleCount, double matchingFraction, double expectedUtilization) {
        addSamples(saturatedSampleCount, 1, matchingFraction, 2_000_000, 9_000);
        addSamples(40, 0.99, 0.2, 1_600_000, 1_000);

        assertThat(detector.getUtilization()).as(description).isCloseTo(expectedUtilization, within(0.01));
    }

    private void addSamples(
            int sampleCount,
            double busyFraction,
            double matchingFraction,
            long commandsPerSecond,
            long queueDelayMicros) {
        for (int sample = 0; sample < sampleCount; sample++) {
            detector.addSample(
                    INTERVAL_NANOS,
                    (long) (busyFraction * INTERVAL_NANOS),
                    (long) (matchingFraction * INTERVAL_NANOS),
                    commandsPerSecond / 40,
                    queueDelayMicros * 1_000);
        }
    }
}
