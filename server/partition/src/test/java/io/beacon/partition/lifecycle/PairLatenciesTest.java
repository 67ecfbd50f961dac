package io.beacon.partition.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairLatenciesTest {
    private final List<String> records = new ArrayList<>();
    private long nowNanos;
    private final PairLatencies latencies = new PairLatencies(
            () -> nowNanos,
            (stage, latencyNanos, count) -> records.add(stage + " " + count + "x" + latencyNanos),
            (count, commitNanos, resultNanos) ->
                    records.add("results " + count + "x" + commitNanos + "/" + resultNanos),
            100);

    @Test
    void shouldTimeEachBatchThroughEachStage() {
        latencies.recordQueued(103, nowNanos);
        nowNanos = 10;
        latencies.recordQueued(105, nowNanos);
        nowNanos = 30;
        latencies.recordAppended(103);
        nowNanos = 70;
        latencies.recordAppended(105);
        nowNanos = 1000;
        latencies.recordCommitted(105);
        latencies.recordApplied(100);
        nowNanos = 1200;
        latencies.recordApplied(105);
        nowNanos = 1205;
        latencies.recordPublished(105);

        assertThat(records)
                .containsExactly(
                        "SEQUENCING 3x30",
                        "SEQUENCING 2x60",
                        "COMMIT 3x970",
                        "COMMIT 2x930",
                        "MATCHING 5x200",
                        "PUBLISHING 5x5",
                        "results 5x1014/1219");
        assertThat(latencies.takeLongestMatchingNanos()).isEqualTo(200);
        assertThat(latencies.takeLongestMatchingNanos()).isZero();
    }

    @Test
    void shouldIgnoreEntriesOfEarlierEpochs() {
        latencies.recordCommitted(100);
        latencies.recordApplied(90);
        latencies.recordApplied(100);
        latencies.recordPublished(100);

        assertThat(records).isEmpty();
    }
}
