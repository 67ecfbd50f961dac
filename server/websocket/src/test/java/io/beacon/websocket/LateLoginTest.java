package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LateLoginTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);
    private final String loginPrefix = "{'type':'login','api_key':'" + venue.createKey(1) + "','complete_cursors':true";

    @Test
    void shouldNotLetAnAbandonedLoginEndTheNextOne() {
        JsonClient client = logInAfterDelayedLogin(formatNumberedLogin(7, 1), formatNumberedLogin(7, 2));

        assertThat(client.messages).isEmpty();
    }

    @Test
    void shouldNotLetAnAbandonedLoginWithoutANumberEndTheNextOne() {
        JsonClient client = logInAfterDelayedLogin(loginPrefix + "}", loginPrefix + "}");

        assertThat(client.messages).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void shouldRefuseALoginThatWaitedOnAPausedGateway(int pauseMillis) {
        JsonClient delayed = venue.connectClient(Role.GATEWAY, 0);
        venue.getProcess(Role.GATEWAY, 0).pause();
        delayed.sendText(loginPrefix + "}");
        venue.runForMillis(pauseMillis);

        assertOnlyTheNextLoginTakesEffect(delayed, loginPrefix + "}", venue.getProcess(Role.GATEWAY, 0)::resume);
    }

    @Test
    void shouldRefuseALoginWhoseHandshakeWaitedForAShortPause() {
        venue.runForMillis(500);
        venue.getProcess(Role.GATEWAY, 0).pause();
        JsonClient delayed =
                new JsonClient(venue, venue.getMember(Role.GATEWAY, 0).getWebSocketAddress());
        venue.runForMillis(60);
        JsonClient working = sendLogin(1, loginPrefix + "}");
        working.expectMessage("{'type':'login_accepted'}");
        venue.runForMillis(40);

        venue.getProcess(Role.GATEWAY, 0).resume();
        delayed.waitForHandshake();
        delayed.sendText(loginPrefix + "}");

        delayed.expectDisconnect("unavailable", true);
        venue.runForMillis(100);
        assertThat(working.messages).isEmpty();
    }

    @Test
    void shouldRefuseAnotherProcessesLoginThatWaitedOnACutOffGateway() {
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        JsonClient delayed = sendLogin(0, formatNumberedLogin(7, 1));
        venue.runForMillis(600);

        assertOnlyTheNextLoginTakesEffect(delayed, formatNumberedLogin(8, 1), venue.world.getNetwork()::healAll);
    }

    @Test
    void shouldAcceptEachLoginThatConnectsRightAfterThePreviousOne() {
        for (int generation = 1; generation <= 10; generation++) {
            sendLogin(generation % 2, loginPrefix + "}")
                    .expectMessage("{'type':'login_accepted','generation':" + generation + "}");
        }
    }

    @Test
    void shouldAcceptAResumeOnAConnectionThatIsOlderThanItsPreviousLogin() {
        JsonClient standby = venue.connectClient(Role.GATEWAY, 0);
        sendLogin(1, loginPrefix + "}").expectMessage("{'type':'login_accepted'}");

        standby.sendText(loginPrefix + ",'previous_generation':1}");

        standby.expectMessage("{'type':'login_accepted','generation':2}");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldAcceptOnlyOneOfTwoConcurrentLoginsWithTheSameNumber(int secondGatewayIndex) {
        JsonClient first = venue.connectClient(Role.GATEWAY, 0);
        JsonClient second = venue.connectClient(Role.GATEWAY, secondGatewayIndex);
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "partition-0", 10_000_000);
        venue.world.getNetwork().setLinkDelayNanos("gateway-1", "partition-0", 10_000_000);

        first.sendText(formatNumberedLogin(7, 1));
        venue.runForMillis(3);
        second.sendText(formatNumberedLogin(7, 1));

        first.expectMessage("{'type':'login_accepted','generation':1}");
        second.expectDisconnect("superseded", false);
        venue.runForMillis(100);
        assertThat(first.messages).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"7,6", "6,1", "8,1"})
    void shouldAcceptALaterAttemptOrAnotherInstance(int instanceId, int attemptNumber) {
        JsonClient earlier = sendLogin(0, formatNumberedLogin(7, 5));
        earlier.expectMessage("{'type':'login_accepted'}");

        JsonClient later = sendLogin(1, formatNumberedLogin(instanceId, attemptNumber));

        later.expectMessage("{'type':'login_accepted','generation':2}");
        earlier.expectDisconnect("superseded", false);
    }

    @ParameterizedTest
    @CsvSource({"7,0", "0,1"})
    void shouldRejectALoginWithOnlyOneOfInstanceIdAndAttemptNumber(int instanceId, int attemptNumber) {
        sendLogin(0, formatNumberedLogin(instanceId, attemptNumber)).expectDisconnect("protocol_error", false);
    }

    private void assertOnlyTheNextLoginTakesEffect(JsonClient delayed, String nextLogin, Runnable endDelay) {
        JsonClient client = sendLogin(1, nextLogin);
        client.expectMessage("{'type':'login_accepted'}");
        endDelay.run();
        delayed.expectDisconnect("unavailable", true);
        venue.runForMillis(1000);
        assertThat(client.messages).isEmpty();
    }

    private String formatNumberedLogin(int instanceId, int attemptNumber) {
        return loginPrefix + ",'instance_id':" + instanceId + ",'attempt_number':" + attemptNumber + "}";
    }

    private JsonClient sendLogin(int gatewayIndex, String login) {
        JsonClient client = venue.connectClient(Role.GATEWAY, gatewayIndex);
        client.sendText(login);
        return client;
    }

    /** Returns the client of nextLogin, after delayedLogin has reached the registry too. */
    private JsonClient logInAfterDelayedLogin(String delayedLogin, String nextLogin) {
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "partition-0", 200_000_000);
        JsonClient abandoned = sendLogin(0, delayedLogin);
        venue.runForMillis(20);
        abandoned.close();

        JsonClient client = sendLogin(1, nextLogin);
        client.expectMessage("{'type':'login_accepted'}");
        venue.runForMillis(1000);
        return client;
    }
}
