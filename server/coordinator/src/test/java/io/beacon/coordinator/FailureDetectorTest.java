package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.detection.FailureDetector;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.network.TransportTimeouts;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1);
    private final RunClock clock = new RunClock(
            cluster.world.startProcess("coordinator-0", environment -> {}).getEnvironment(), Long.MAX_VALUE);
    private final ClusterView view = new ClusterView(cluster.fileCatalog, cluster.settings, clock);
    private final FailureDetector detector = new FailureDetector(view, clock, cluster.settings);

    @Test
    void shouldWaitForReconnectionsAfterATickThatExceedsTheSilenceTimeout() {
        runTicks(100, 0);
        assertThat(detector.isViewReliable()).isTrue();

        runTicks(1, TransportTimeouts.SILENCE_TIMEOUT_NANOS);
        assertThat(detector.isViewReliable()).isFalse();

        runTicks(100, TransportTimeouts.SILENCE_TIMEOUT_NANOS);
        assertThat(detector.isViewReliable()).isTrue();
    }

    /** totalDelayNanos is the elapsed time that the detector's clock has excluded so far. */
    private void runTicks(int tickCount, long totalDelayNanos) {
        for (int index = 0; index < tickCount; index++) {
            cluster.runMillis(25);
            detector.recordHeartbeat(view.partitions.get(0), null);
            detector.recordTick(clock.getNanos() + totalDelayNanos);
        }
    }
}
