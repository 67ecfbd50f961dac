package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTimersTest {
    private final SessionTimers timers = new SessionTimers(
            new SimulatedWorld(1).startProcess("gateway", environment -> {}).getEnvironment());
    private final List<Long> runTickCounts = new ArrayList<>();
    private final SessionTimers.Timer timer = timers.createTimer(() -> runTickCounts.add(timers.getTickCount()));

    @Test
    void shouldRunOnlyAtTheEarliestRequest() {
        timer.scheduleWithin(30);
        timer.scheduleWithin(2);
        timer.scheduleWithin(5);

        runTicks(200);

        assertThat(runTickCounts).containsExactly(2L);
    }

    @Test
    void shouldRunOnceInABucketThatWasRequestedTwice() {
        timer.scheduleWithin(30);
        timer.scheduleWithin(1);
        runTicks(1);
        timer.scheduleWithin(29);

        runTicks(200);

        assertThat(runTickCounts).containsExactly(1L, 30L);
    }

    @Test
    void shouldShortenADelayBeyondTheWheelAndStopAfterClose() {
        timer.scheduleWithin(1000);
        runTicks(100);
        timer.scheduleWithin(1);
        timer.close();

        runTicks(1000);

        assertThat(runTickCounts).containsExactly(63L);
    }

    private void runTicks(int tickCount) {
        for (int count = 0; count < tickCount; count++) {
            timers.startTick();
        }
    }
}
