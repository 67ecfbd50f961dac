package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallReplayTest {
    private final ScriptedRun run = new ScriptedRun(1);
    private final Environment eventLoop = run.cluster.getProcess(run.target).getEnvironment();

    @Test
    void shouldStallTheEventLoopForTheRecordedStallsOfItsCoreAndRepeatTheTrace() {
        StallTrace trace = StallTrace.SLOW_JOURNAL;
        long offsetNanos = 9 * SECOND;
        long expectedNanos = trace.getStalls().stream()
                .filter(stall -> stall.coreIndex() == 0)
                .filter(stall -> stall.startNanos() >= offsetNanos || stall.startNanos() < SECOND)
                .mapToLong(StallTrace.Stall::durationNanos)
                .sum();

        StallReplay replay = new StallReplay(run.cluster, run.target, trace, offsetNanos, 0);
        long stalledNanos = measureStalledNanos(2 * SECOND);
        replay.stopReplay();
        run.world.runFor(100 * MILLISECOND);

        assertThat(expectedNanos).isGreaterThan(50 * MILLISECOND);
        assertThat(stalledNanos).isBetween(expectedNanos * 9 / 10, expectedNanos * 11 / 10);
        assertThat(measureStalledNanos(SECOND)).isZero();
    }

    @Test
    void shouldReportStealTimeOnlyDuringTheFault() {
        run.simulation.injector.replayStalls(run.target, StallTrace.BECOMES_SLOW, 5 * SECOND, SECOND);

        run.world.runFor(950 * MILLISECOND);
        assertThat(eventLoop.sampleStealFraction()).isBetween(0.1, 0.8);
        run.world.runFor(200 * MILLISECOND);
        assertThat(eventLoop.sampleStealFraction()).isZero();
    }

    /** Sums the gaps of over 1 ms between the runs of a timer with a much shorter interval. */
    private long measureStalledNanos(long durationNanos) {
        List<Long> times = new ArrayList<>();
        Environment.Cancellable timer =
                eventLoop.scheduleRepeating(MILLISECOND / 5, () -> times.add(eventLoop.getMonotonicNanos()));
        run.world.runFor(durationNanos);
        timer.cancel();
        long stalledNanos = 0;
        for (int index = 1; index < times.size(); index++) {
            long gapNanos = times.get(index) - times.get(index - 1);
            stalledNanos += gapNanos > MILLISECOND ? gapNanos : 0;
        }
        return stalledNanos;
    }
}
