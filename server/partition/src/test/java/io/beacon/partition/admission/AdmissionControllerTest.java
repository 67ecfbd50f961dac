package io.beacon.partition.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final int TICKS_PER_SECOND = 40;

    private final AdmissionController controller = new AdmissionController(0);
    private long nowNanos;
    private long commandCount;

    @Test
    void shouldHoldTheLimitWhenRetriesMultiplyTheOrders() {
        controller.setLimitPerSecond(120_000);
        runForOneSecond(800_000, 80_000);

        assertThat(runForOneSecond(800_000, 80_000)).isCloseTo(120_000, withinPercentage(2));
    }

    @Test
    void shouldRefuseNothingBelowTheLimit() {
        controller.setLimitPerSecond(120_000);

        assertThat(runForOneSecond(40_000, 40_000)).isEqualTo(80_000);
    }

    @Test
    void shouldAdmitEverythingOnceTheLimitIsRemoved() {
        controller.setLimitPerSecond(50_000);
        runForOneSecond(120_000, 80_000);
        assertThat(controller.getRefusalPermille()).isGreaterThan(990);

        controller.setLimitPerSecond(0);

        assertThat(controller.getRefusalPermille()).isZero();
    }

    /** Returns the intake. */
    private long runForOneSecond(long ordersPerSecond, long cancelsPerSecond) {
        long startCount = commandCount;
        for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
            long admittedPerSecond = ordersPerSecond * (1000 - controller.getRefusalPermille()) / 1000;
            commandCount += (admittedPerSecond + cancelsPerSecond) / TICKS_PER_SECOND;
            nowNanos += 1_000_000_000 / TICKS_PER_SECOND;
            controller.recordIntake(nowNanos, commandCount);
        }
        return commandCount - startCount;
    }
}
