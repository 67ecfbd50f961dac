package io.beacon.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.beacon.coordinator.admin.MigrationRecord.Progress;
import io.beacon.protocol.codec.MigrationPhase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuShareTest {
    private final CpuShare share = new CpuShare(0.2);

    @ParameterizedTest
    @ValueSource(doubles = {300_000, 5_000_000})
    void shouldReachTheReplayRateOnASlowAndOnAFastMachine(double unrestrictedPerSecond) {
        for (int step = 0; step < 8; step++) {
            share.adjustFraction(createProgress(500_000, share.getFraction() * unrestrictedPerSecond), 160_000);
        }
        assertThat(share.getFraction() * unrestrictedPerSecond).isCloseTo(160_000, withinPercentage(2));
    }

    @Test
    void shouldIgnoreTheRateOfATargetWithoutBacklog() {
        share.adjustFraction(createProgress(100, 80_000), 160_000);
        assertThat(share.getFraction()).isEqualTo(0.2);
    }

    private static Progress createProgress(long lagEntryCount, double replayPerSecond) {
        return new Progress(
                MigrationPhase.CATCH_UP,
                "NONE",
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                lagEntryCount,
                (long) replayPerSecond,
                0,
                false);
    }
}
