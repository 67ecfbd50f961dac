package io.beacon.coordinator.view;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairCopyTest {
    @SuppressWarnings("NullAway") // A load's progress depends on neither the pair nor the partition.
    private final PairCopy copy = new PairCopy(null, null);

    @ParameterizedTest
    @CsvSource({"50, 1000000, true", "100, 1000000, false", "100, 100000000, true"})
    void shouldCountALoadAsProgressOnlyIfItEndsInTime(int durationSeconds, long stateBytes, boolean expectedProgress) {
        copy.recordLoadedShare(1f / durationSeconds, stateBytes, SECONDS.toNanos(1));

        assertThat(copy.recordLoadedShare(10f / durationSeconds, stateBytes, SECONDS.toNanos(10)))
                .isEqualTo(expectedProgress);
    }

    @Test
    void shouldNotCountAnUnchangedOrMissingShareAsProgress() {
        assertThat(copy.recordLoadedShare(0.5f, 0, 0)).isTrue();
        assertThat(copy.recordLoadedShare(0.5f, 0, 1)).isFalse();
        assertThat(copy.recordLoadedShare(Float.NaN, 0, 2)).isFalse();
    }
}
