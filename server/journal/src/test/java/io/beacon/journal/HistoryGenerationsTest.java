package io.beacon.journal;

import static io.beacon.journal.HistoryGenerations.createGeneration;
import static io.beacon.journal.HistoryGenerations.deriveGeneration;
import static io.beacon.journal.HistoryGenerations.isDerivedGeneration;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryGenerationsTest {
    private static final long ACCEPTANCE_GENERATION = 1_800_000_000_000_000_007L;

    @ParameterizedTest
    @ValueSource(longs = {0, 1, (1 << 20) - 1, (1 << 24) - 1, ACCEPTANCE_GENERATION - 2})
    void shouldDistinguishADerivedGenerationFromALaterRestore(long diskGeneration) {
        long derived = deriveGeneration(ACCEPTANCE_GENERATION, diskGeneration);

        assertThat(isDerivedGeneration(derived, ACCEPTANCE_GENERATION)).isTrue();
        assertThat(isDerivedGeneration(diskGeneration, ACCEPTANCE_GENERATION)).isFalse();
        assertThat(deriveGeneration(ACCEPTANCE_GENERATION, diskGeneration + 1)).isNotEqualTo(derived);
        long restored = createGeneration(derived, 0, new SplittableRandom(1));
        assertThat(isDerivedGeneration(restored, ACCEPTANCE_GENERATION)).isFalse();
        for (int increment = 1; increment <= 3; increment++) {
            assertThat(isDerivedGeneration(derived + increment, ACCEPTANCE_GENERATION))
                    .as("a restore by release 0.4.0 whose clock is behind: increment=%d", increment)
                    .isFalse();
        }
    }
}
