package io.beacon.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogMonitorTest {
    private long backlogCount;

    @Test
    void shouldReportEveryFourMillisecondsWhileTheBacklogGrows() {
        assertThat(listReportMillis(millis -> 100 * Math.min(millis, 16))).containsExactly(8, 12, 16);
    }

    @Test
    void shouldNotReportBatchesThatAreServedInTheNextInterval() {
        assertThat(listReportMillis(millis -> millis % 8 < 4 ? 0 : 1_000)).isEmpty();
    }

    private List<Integer> listReportMillis(IntUnaryOperator getBacklogCount) {
        BacklogMonitor monitor = new BacklogMonitor(0, () -> backlogCount);
        return IntStream.range(0, 100)
                .filter(millis -> {
                    backlogCount = getBacklogCount.applyAsInt(millis);
                    return monitor.checkGrowth(millis * 1_000_000L);
                })
                .boxed()
                .toList();
    }
}
