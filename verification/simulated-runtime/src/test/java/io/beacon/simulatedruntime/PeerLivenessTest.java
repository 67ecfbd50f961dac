package io.beacon.simulatedruntime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.AdaptiveTimeout;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerLivenessTest {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("observer", environment -> {});
    private final RunClock clock = new RunClock(process.getEnvironment(), 2 * TICK_NANOS);
    private final PeerLiveness peer = new PeerLiveness(clock);

    @BeforeEach
    void startTicks() {
        process.getEnvironment().scheduleRepeating(TICK_NANOS, clock::getNanos);
    }

    @Test
    void shouldMeasureTheWaitFromTheOldestRequest() {
        peer.recordRequest();
        world.runFor(3 * TICK_NANOS);
        peer.recordRequest();
        world.runFor(2 * TICK_NANOS);

        assertThat(peer.hasResponded()).isFalse();
        assertThat(peer.recordResponse()).isEqualTo(5 * TICK_NANOS);
        assertThat(peer.getWaitNanos()).isZero();
        assertThat(peer.getSilenceNanos()).isZero();
    }

    @Test
    void shouldNotCountAPauseOfTheObserver() {
        peer.recordResponse();
        peer.recordRequest();
        process.pause();
        world.runFor(500 * TICK_NANOS);
        process.resume();

        assertThat(peer.getWaitNanos()).isEqualTo(2 * TICK_NANOS);
        assertThat(peer.getSilenceNanos()).isEqualTo(2 * TICK_NANOS);
        assertThat(clock.takeSkippedNanos()).isEqualTo(498 * TICK_NANOS);
    }

    @Test
    void shouldNotCountATickThatTheObserversWorkProlongs() {
        peer.recordResponse();
        clock.startTick();
        world.runFor(50 * TICK_NANOS);
        assertThat(peer.getSilenceNanos()).isEqualTo(2 * TICK_NANOS);

        clock.startTick();
        world.runFor(TICK_NANOS);
        assertThat(peer.getSilenceNanos()).isEqualTo(3 * TICK_NANOS);
    }

    @Test
    void shouldFindAPeerSlowOnlyBesideAFasterOne() {
        PeerLiveness fastPeer = new PeerLiveness(clock);
        PeerLiveness similarPeer = new PeerLiveness(clock);
        exchangeRequests(peer, 5 * TICK_NANOS);
        exchangeRequests(fastPeer, TICK_NANOS);
        exchangeRequests(similarPeer, 2 * TICK_NANOS);

        assertThat(peer.isSlowerThan(fastPeer, TICK_NANOS)).isTrue();
        assertThat(peer.isSlowerThan(fastPeer, 6 * TICK_NANOS)).isFalse();
        assertThat(peer.isSlowerThan(similarPeer, TICK_NANOS)).isFalse();
    }

    @Test
    void shouldRaiseTheTimeoutAfterADelayAndLowerItAgain() {
        AdaptiveTimeout timeout = new AdaptiveTimeout(clock, 2.5, 3 * TICK_NANOS, 40 * TICK_NANOS);
        timeout.recordDelay(TICK_NANOS);
        assertThat(timeout.getNanos()).isEqualTo(3 * TICK_NANOS);
        timeout.recordDelay(4 * TICK_NANOS);
        assertThat(timeout.getNanos()).isEqualTo(10 * TICK_NANOS);
        timeout.recordDelay(100 * TICK_NANOS);
        assertThat(timeout.getNanos()).isEqualTo(40 * TICK_NANOS);

        world.runFor(4_000 * TICK_NANOS);
        assertThat(timeout.getNanos()).isEqualTo(3 * TICK_NANOS);
    }

    private void exchangeRequests(PeerLiveness liveness, long responseTimeNanos) {
        for (int index = 0; index < 20; index++) {
            liveness.recordRequest();
            world.runFor(responseTimeNanos);
            liveness.recordResponse();
        }
    }
}
