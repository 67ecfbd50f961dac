package io.beacon.runtime.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoundPacerTest {
    private final RoundPacer pacer = new RoundPacer();

    @Test
    void shouldLengthenRoundsOnlyWhileTheThreadWaitsForACore() {
        recordWaits(15_000);
        assertThat(pacer.getIntervalNanos()).isZero();

        recordWaits(70_000);
        assertThat(pacer.getIntervalNanos()).isBetween(300_000L, 500_000L);

        recordWaits(50_000_000);
        assertThat(pacer.getIntervalNanos()).isEqualTo(RoundPacer.MAX_ADAPTIVE_INTERVAL_NANOS);

        recordWaits(15_000);
        assertThat(pacer.getIntervalNanos()).isZero();
    }

    @Test
    void shouldFollowTheResultLatencyUpToItsLimit() {
        pacer.setResultLatencyNanos(1_200_000);
        assertThat(pacer.getIntervalNanos()).isEqualTo(200_000);

        pacer.setResultLatencyNanos(20_000_000);
        assertThat(pacer.getIntervalNanos()).isEqualTo(1_000_000);
    }

    @Test
    void shouldKeepAConfiguredMinimum() {
        pacer.setMinIntervalNanos(3_000_000);
        recordWaits(70_000);

        assertThat(pacer.getIntervalNanos()).isEqualTo(3_000_000);
    }

    @Test
    void shouldSampleTheKernelsStatisticsRepeatedly() {
        assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
        List<Long> waitsNanos = new ArrayList<>();
        RunQueueMonitor monitor = new RunQueueMonitor(waitsNanos::add);

        for (int roundCount = 1; roundCount <= 24; roundCount++) {
            monitor.onRound(System.nanoTime() + TimeUnit.SECONDS.toNanos(roundCount));
        }
        monitor.close();

        assertThat(waitsNanos).hasSize(3).allMatch(waitNanos -> waitNanos >= 0);
    }

    private void recordWaits(long waitNanos) {
        for (int sampleCount = 0; sampleCount < 64; sampleCount++) {
            pacer.recordWait(waitNanos);
        }
    }
}
