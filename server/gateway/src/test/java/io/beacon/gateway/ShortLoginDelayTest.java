package io.beacon.gateway;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client without attempt numbers sends a login to a paused gateway, and then logs in on the other one. */
class ShortLoginDelayTest {
    @Test
    void shouldKeepTheWorkingLoginAfterAShortDelayOfAnOpenConnection() {
        checkPromise(!supersedesWorkingLogin(100, false), "the delayed login has ended the working one");
    }

    @Test
    void shouldKeepTheWorkingLoginAfterAShortDelayOfAClosedConnection() {
        checkPromise(!supersedesWorkingLogin(100, true), "the closed connection's login has ended the working one");
    }

    @Test
    void shouldIgnoreALoginThatItsCloseFollowsInALaterTask() {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.runForMillis(500);
        TestClient closed = new TestClient(cluster, 1);
        closed.connect(0);
        cluster.runForMillis(10);

        closed.sendLogin();
        cluster.world.getNetwork().setLinkDelayNanos("client", "gateway-0", 500_000);
        closed.close();
        cluster.runForMillis(100);

        assertThat(TestClient.createLoggedIn(cluster, 1, 1).generation).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "a delay below 50 ms equals ordinary scheduling",
            withExceptions = BrokenPromiseException.class)
    void shouldKeepTheWorkingLoginAfterAVeryShortDelayOfAnOpenConnection() {
        checkPromise(!supersedesWorkingLogin(20, false), "the delayed login has ended the working one");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheWorkingLoginAfterALongDelay(boolean closesConnection) {
        assertThat(supersedesWorkingLogin(600, closesConnection)).isFalse();
    }

    private static boolean supersedesWorkingLogin(int pauseMillis, boolean closesConnection) {

        ScriptedCluster cluster = new ScriptedCluster();
        cluster.runForMillis(500);
        cluster.gatewayProcesses[0].pause();
        TestClient delayed = new TestClient(cluster, 1);
        delayed.connect(0);
        delayed.sendLogin();
        cluster.runForMillis(pauseMillis / 2);
        if (closesConnection) {
            // Netty reports a close in a later task than the preceding frame. The simulator needs a delay for that.
            cluster.world
                    .getNetwork()
                    .setLinkDelayNanos("client", "gateway-0", MILLISECONDS.toNanos(pauseMillis / 2 + 10));
            delayed.close();
        }
        TestClient working = TestClient.createLoggedIn(cluster, 1, 1);
        assertThat(working.generation).isOne();
        cluster.runForMillis(pauseMillis / 2);

        cluster.gatewayProcesses[0].resume();
        cluster.runForMillis(1_000);

        return working.takeEvents().contains("DISCONNECT SUPERSEDED");
    }
}
