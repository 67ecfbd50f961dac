package io.beacon.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuTimesTest {
    private final CpuTimes start = CpuTimes.parseLine("cpu  100 0 50 800 10 0 5 35 70 0");

    @Test
    void shouldComputeStealFractionWithoutGuestColumns() {
        CpuTimes end = CpuTimes.parseLine("cpu  200 0 70 830 10 0 5 85 170 0");

        assertThat(end.computeStealFraction(start)).isEqualTo(0.25);
    }

    @Test
    void shouldHaveNoStealFractionWithoutElapsedTicks() {
        assertThat(start.computeStealFraction(start)).isNull();
    }
}
