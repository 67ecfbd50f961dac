package io.beacon.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the window against a model of a link with a bandwidth, an unbounded queue and a propagation delay. */
class CongestionWindowTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int CHUNK_LENGTH = 48 << 10;

    private record Ack(long arrivalNanos, long receivedBytes) {}

    private record Measurement(double utilization, long maxQueueNanos) {}

    private final CongestionWindow window = new CongestionWindow(0);
    private final ArrayDeque<Ack> acks = new ArrayDeque<>();
    private long nowNanos;
    private long linkFreeNanos;
    private long sentBytes;

    @ParameterizedTest
    @CsvSource({"1000, 100, 500", "100, 1000, 1200", "50, 3000, 2800", "10, 3000, 3000", "50, 30000, 8000"})
    void shouldFillLinkWithShortQueue(int megabytesPerSecond, long roundTripMicros, long maxQueueMicros) {
        runLink(megabytesPerSecond, roundTripMicros * 1000, 0, 2000);

        Measurement steady = runLink(megabytesPerSecond, roundTripMicros * 1000, 0, 1000);

        assertThat(steady.utilization()).isGreaterThan(0.95);
        assertThat(steady.maxQueueNanos()).isLessThan(maxQueueMicros * 1000);
    }

    @Test
    void shouldShrinkWhenBandwidthFalls() {
        runLink(500, 3 * MILLISECOND, 0, 500);
        runLink(20, 3 * MILLISECOND, 0, 1000);

        Measurement steady = runLink(20, 3 * MILLISECOND, 0, 500);

        assertThat(steady.utilization()).isGreaterThan(0.95);
        assertThat(steady.maxQueueNanos()).isLessThan(4 * MILLISECOND);
    }

    @Test
    void shouldRecoverWhenPropagationDelayRises() {
        runLink(100, MILLISECOND / 10, 0, 500);
        runLink(100, 5 * MILLISECOND, 0, 1000);

        assertThat(runLink(100, 5 * MILLISECOND, 0, 500).utilization()).isGreaterThan(0.95);
    }

    @Test
    void shouldKeepRateWhenSenderReadsAcksOncePerMillisecond() {
        runLink(200, MILLISECOND / 10, 0, 200);

        assertThat(runLink(200, MILLISECOND / 10, MILLISECOND, 500).utilization())
                .isGreaterThan(0.9);
    }

    private Measurement runLink(int megabytesPerSecond, long roundTripNanos, long pollIntervalNanos, int millis) {
        long endNanos = nowNanos + millis * MILLISECOND;
        long startBytes = sentBytes;
        long maxQueueNanos = 0;
        while (nowNanos < endNanos) {
            while (window.getMaxFragmentLength() > 0) {
                int length = Math.min(CHUNK_LENGTH, window.getMaxFragmentLength());
                window.recordFragment(length, nowNanos);
                sentBytes += length;
                linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + length * 1000L / megabytesPerSecond;
                maxQueueNanos = Math.max(maxQueueNanos, linkFreeNanos - nowNanos);
                acks.add(new Ack(linkFreeNanos + roundTripNanos, sentBytes));
            }
            nowNanos = Math.max(nowNanos + pollIntervalNanos, acks.getFirst().arrivalNanos());
            while (!acks.isEmpty() && acks.getFirst().arrivalNanos() <= nowNanos) {
                window.recordAck(acks.removeFirst().receivedBytes(), nowNanos, pollIntervalNanos);
            }
        }
        return new Measurement((sentBytes - startBytes) / (megabytesPerSecond * 1000.0 * millis), maxQueueNanos);
    }
}
