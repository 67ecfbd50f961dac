package io.beacon.journal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.ClockOffset;
import org.junit.jupiter.api.Test;

/** The simulator's hosts share one monotonic clock, so only these cases have different ones. */
class ReplicaClockTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long HOUR = 3_600_000 * MILLISECOND;

    private final ReplicaClock clock = new ReplicaClock();

    @Test
    void shouldTranslateAnEntryClockFromTheOwnerToItsSuccessor() {
        // At one moment the monotonic clocks read: owner 1 h, replica 5 h, successor 3 h. The entry clock reads 100 h.
        ReplicaClock successorsView = new ReplicaClock();
        recordProbe(clock, HOUR, 4 * HOUR, 100, 200);
        recordProbe(successorsView, 3 * HOUR, 2 * HOUR, 10, 20);

        ClockOffset offset = new ClockOffset(99 * HOUR, 99 * HOUR)
                .subtractOffset(clock.getOffset())
                .addOffset(successorsView.getOffset());

        assertThat(offset).isEqualTo(new ClockOffset(97 * HOUR - 120, 97 * HOUR + 210));
    }

    @Test
    void shouldWidenTheBoundsOnlyByTheDriftAfterADelayedProbe() {
        recordProbe(clock, 0, HOUR, 100, 100);

        recordProbe(clock, 100 * MILLISECOND, HOUR, 2_000 * MILLISECOND, 2_900 * MILLISECOND);

        assertThat(clock.getOffset().minNanos()).isBetween(HOUR - 2 * MILLISECOND, HOUR - MILLISECOND);
        assertThat(clock.getOffset().maxNanos()).isBetween(HOUR + MILLISECOND, HOUR + 2 * MILLISECOND);
    }

    @Test
    void shouldDiscardBoundsThatAProbeContradicts() {
        recordProbe(clock, 0, HOUR, 100, 100);

        recordProbe(clock, 100 * MILLISECOND, 2 * HOUR, 100, 100);

        assertThat(clock.getOffset()).isEqualTo(new ClockOffset(2 * HOUR - 100, 2 * HOUR + 100));
    }

    @Test
    void shouldIntersectTwoOffsetsUnlessTheyAreDisjoint() {
        ClockOffset offset = new ClockOffset(10, 20);

        assertThat(offset.intersectOffset(new ClockOffset(15, 30))).isEqualTo(new ClockOffset(15, 20));
        assertThat(offset.intersectOffset(new ClockOffset(25, 30))).isEqualTo(new ClockOffset(25, 30));
        assertThat(offset.intersectOffset(new ClockOffset(0, 5))).isEqualTo(offset);
        assertThat(offset.intersectOffset(ClockOffset.UNKNOWN)).isEqualTo(offset);
        assertThat(ClockOffset.UNKNOWN.intersectOffset(offset)).isEqualTo(offset);
    }

    /** The replica's clock is offsetNanos ahead, and it answers at once. */
    private static void recordProbe(
            ReplicaClock clock, long requestNanos, long offsetNanos, long requestDelayNanos, long responseDelayNanos) {
        long receiptNanos = requestNanos + requestDelayNanos + offsetNanos;
        clock.recordProbe(
                requestNanos, receiptNanos, receiptNanos, requestNanos + requestDelayNanos + responseDelayNanos);
    }
}
