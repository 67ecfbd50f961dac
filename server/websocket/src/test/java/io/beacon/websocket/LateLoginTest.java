package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateLoginTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);
    private final String loginPrefix = "{'type':'login','api_key':'" + venue.createKey(1) + "','complete_cursors':true";

    @Test
    void shouldNotLetAnAbandonedLoginEndTheNextOne() {
        JsonClient client = logInAfterDelayedLogin(formatNumberedLogin(7, 1), formatNumberedLogin(7, 2));

        assertThat(client.messages).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "without attempt numbers, the registry orders logins by their arrival",
            withExceptions = BrokenPromiseException.class)
    void shouldNotLetAnAbandonedLoginWithoutANumberEndTheNextOne() {
        JsonClient client = logInAfterDelayedLogin(loginPrefix + "}", loginPrefix + "}");

        BrokenPromiseException.checkPromise(client.messages.isEmpty(), "messages=" + client.messages);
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
