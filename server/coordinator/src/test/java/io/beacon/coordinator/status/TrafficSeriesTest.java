package io.beacon.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.metrics.LatencyBuckets;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficSeriesTest {
    private final TrafficSeries series = new TrafficSeries(1);

    @Test
    void shouldDropTheWorstSecondAndItsRefusalsAfterTenMinutes() {
        closeSecond(0, 200_000_000, 7);
        for (int second = 1; second < TrafficSeries.SAMPLE_CAPACITY; second++) {
            closeSecond(second, 1_000_000, 0);
        }
        assertThat(series.getLatest().p99Micros()).isBetween(1000, 1125);
        assertThat(series.getLatest().worstP99Micros()).isBetween(200_000, 225_000);
        assertThat(series.getLatest().recentRefusedCount()).isEqualTo(7);

        closeSecond(TrafficSeries.SAMPLE_CAPACITY, 1_000_000, 2);
        assertThat(series.getLatest().worstP99Micros()).isBetween(1000, 1125);
        assertThat(series.getLatest().recentRefusedCount()).isEqualTo(2);
        assertThat(series.getTotalRefusedCount()).isEqualTo(9);
        assertThat(series.copyHistory(List.of(), List.of()).epochMillis())
                .hasSize(TrafficSeries.SAMPLE_CAPACITY)
                .startsWith(1000)
                .isSorted();
    }

    private void closeSecond(int second, long latencyNanos, int refusedCount) {
        series.addAcks(LatencyBuckets.getBucketIndex(latencyNanos), 1);
        series.refusedCount = refusedCount;
        series.closeSecond(second * 1000L, 1);
    }
}
