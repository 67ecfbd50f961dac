package io.beacon.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DemandMonitorTest {
    private long offeredCount;

    @Test
    void shouldReportOnlyTheStartOfASurgeAndNoMicroburst() {
        DemandMonitor monitor = new DemandMonitor(0, () -> offeredCount);

        List<Integer> reportMillis = IntStream.range(0, 4000)
                .filter(millis -> {
                    offeredCount += (millis < 2400 ? 30L : 230L) * (millis % 100 < 2 ? 3 : 1);
                    return monitor.checkRise(millis * 1_000_000L) && millis > 1000;
                })
                .boxed()
                .toList();

        assertThat(reportMillis).startsWith(2400, 2412).allMatch(millis -> millis < 3200);
    }
}
