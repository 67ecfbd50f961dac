package io.beacon.coordinator.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
    private static final long INTERVAL_NANOS = 25_000_000;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "small batches,        0.93, 0.08,   47000,  200, false, 0.18",
        "slow journal,         0.93, 0.08,   47000, 9000, false, 0.18",
        "cheap commands,       0.99, 0.20, 1760000, 1000, false, 0.80",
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
        OverloadDetector detector = new OverloadDetector(PolicySettings.createDefault());
        for (int sample = 0; sample < 40; sample++) {
            detector.addSample(
                    INTERVAL_NANOS,
                    (long) (busyFraction * INTERVAL_NANOS),
                    (long) (matchingFraction * INTERVAL_NANOS),
                    commandsPerSecond / 40,
                    queueDelayMicros * 1_000);
        }

        assertThat(detector.getOverloadNanos() > 0).as(description).isEqualTo(expectedOverload);
        assertThat(detector.getUtilization()).isCloseTo(expectedUtilization, within(0.01));
        assertThat(detector.getBusyFraction()).isCloseTo(busyFraction, within(0.01));
    }
}
