package io.beacon.partition.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayPassesTest {
    private static final int INITIAL_BACKLOG_COUNT = 10_000;
    private static final int MAX_BACKLOG_COUNT = 100;

    /** The successor applies 100 entries in each step. */
    @ParameterizedTest
    @CsvSource({"0, 99", "50, 198", "100, 100", "500, 100"})
    void shouldCompleteOnceTheBacklogIsSmallOrNoLongerShrinks(int commitsPerStep, int expectedStepCount) {
        ReplayPasses passes = new ReplayPasses();
        long stepCount = 0;

        while (stepCount < 1_000
                && !passes.checkCompletion(
                        100 * stepCount, INITIAL_BACKLOG_COUNT + commitsPerStep * stepCount, MAX_BACKLOG_COUNT)) {
            stepCount++;
        }

        assertThat(stepCount).isEqualTo(expectedStepCount);
    }
}
