package io.beacon.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.StallMeter;
import io.beacon.cluster.StallSummary;
import io.beacon.coordinator.health.HealthMatrix.Finding;
import io.beacon.coordinator.health.HealthMatrix.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthMatrixTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Row HEALTHY = new Row(StallSummary.NONE, 0, MILLISECOND, 0);

    @ParameterizedTest
    @CsvSource(textBlock = """
            300, 1,  1,  NONE
            15,  20, 2,  NONE
            6,   4,  6,  NONE
            6,   4,  10, STALLING
            4,   46, 99, NONE
            4,   26, 99, STALLING
            14,  3,  2,  STARVED
            """)
    void shouldClassifyStallsBesideHealthyPeers(long stallMillis, long runMillis, int stallCount, Finding expected) {
        Row row = createRow(stallMillis, runMillis, stallCount);

        assertThat(classifyMember(row, HEALTHY, HEALTHY)).isEqualTo(expected);
    }

    @Test
    void shouldCompareAMemberWithMostOfItsPeers() {
        Row slow = createRow(6, 4, 100);

        assertThat(classifyMember(slow, slow, HEALTHY, HEALTHY)).isEqualTo(Finding.STALLING);
        assertThat(classifyMember(slow, slow, slow, HEALTHY)).isEqualTo(Finding.NONE);
        assertThat(classifyMember(slow, slow, HEALTHY)).isEqualTo(Finding.NONE);
        assertThat(classifyMember(slow)).isEqualTo(Finding.NONE);
    }

    @Test
    void shouldFindASlowLinkOnlyBesideFasterOnes() {
        Row distant = new Row(StallSummary.NONE, 20 * MILLISECOND, 20 * MILLISECOND, 0);

        assertThat(classifyMember(distant, HEALTHY, HEALTHY)).isEqualTo(Finding.SLOW_LINK);
        assertThat(classifyMember(distant, distant, distant)).isEqualTo(Finding.NONE);
    }

    @ParameterizedTest
    @CsvSource({"0, 10", "3, 10", "4, 400"})
    void shouldLengthenThePauseTimeoutOnlyAfterHalfOfThePeersHavePaused(int pausedPeerCount, long expectedNanos) {
        List<Row> rows = LongStream.rangeClosed(0, 8)
                .mapToObj(index -> new Row(StallSummary.NONE, 0, 0, index > 8 - pausedPeerCount ? 400 : 10))
                .toList();

        assertThat(new HealthMatrix(rows).computePauseTimeoutNanos(rows.get(0))).isEqualTo(expectedNanos);
    }

    @Test
    void shouldCountADelayOnlyFromMostOfTheRecentObservers() {
        ObservedDelays late = createDelays(10, 0);
        ObservedDelays prompt = createDelays(2, 0);
        ObservedDelays outdated = createDelays(10, -1_000);

        assertThat(isDelayed(late, late, prompt)).isTrue();
        assertThat(isDelayed(late, prompt)).isFalse();
        assertThat(isDelayed(late, outdated, prompt)).isFalse();
    }

    private static ObservedDelays createDelays(long delayMillis, long reportMillis) {
        return new ObservedDelays(
                (short) 1, Map.of(0, delayMillis * MILLISECOND, 1, 2 * MILLISECOND), reportMillis * MILLISECOND);
    }

    private static boolean isDelayed(ObservedDelays... reports) {
        return ObservedDelays.isDelayedForMajority(List.of(reports), (short) 1, 0, 0);
    }

    private static Finding classifyMember(Row row, Row... peers) {
        List<Row> rows = new ArrayList<>(List.of(peers));
        rows.add(row);
        return new HealthMatrix(rows).classifyMember(row, false);
    }

    private static Row createRow(long stallMillis, long runMillis, int stallCount) {
        StallMeter meter = new StallMeter(0);
        long nowNanos = 0;
        for (int index = 0; index < stallCount; index++) {
            nowNanos += (runMillis + stallMillis) * MILLISECOND;
            meter.recordStall(nowNanos, stallMillis * MILLISECOND);
        }
        return new Row(meter.takeSummary(nowNanos), 0, MILLISECOND, 0);
    }
}
