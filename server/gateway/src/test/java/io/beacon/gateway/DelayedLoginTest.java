package io.beacon.gateway;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DelayedLoginTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void shouldRefuseALoginWhoseConnectionWasOpenedDuringAPauseOfTheGateway() {
        cluster.runForMillis(500);
        cluster.gatewayProcesses[0].pause();
        TestClient delayed = new TestClient(cluster, 1);
        delayed.connect(0);
        delayed.sendLogin();
        cluster.runForMillis(300);
        TestClient working = TestClient.createLoggedIn(cluster, 1, 1);
        cluster.gatewayProcesses[0].resume();

        assertThat(delayed.waitForClose()).containsExactly("DISCONNECT UNAVAILABLE retryable");
        working.sendOrders(1, 1);
        assertThat(working.waitForResults()).containsExactly("ACCEPTED 1");

        cluster.runForMillis(200);
        delayed.logIn(0);
        assertThat(delayed.takeEvents()).containsExactly("LOGIN 2");
    }

    @Test
    @ExpectedToFail(
            value = "the delay hides which of the two came first",
            withExceptions = BrokenPromiseException.class)
    void shouldAcceptASequentialLoginWhileTheRegistrysLinkIsDelayed() {
        cluster.runForMillis(500);
        cluster.world.getNetwork().setLinkDelayNanos("partition-0", "gateway-0", MILLISECONDS.toNanos(100));
        TestClient.createLoggedIn(cluster, 1, 1).close();

        TestClient client = new TestClient(cluster, 1);
        client.connect(0);
        client.sendLogin();
        cluster.runForMillis(1000);

        List<String> events = client.takeEvents();
        assertThat(events).singleElement().isIn("LOGIN 2", "DISCONNECT UNAVAILABLE retryable");
        checkPromise(events.contains("LOGIN 2"), "events=" + events);
    }
}
