package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request reaches a node after a pair has opened, and before any announcement of that pair. */
class DelayedAnnouncementTest {
    private final SimulatedVenue venue = new SimulatedVenue(1);
    private String resumeFields = "'previous_generation':1,'cursors':{'BTC-USD':0,'WIDE-USD':0}";

    @Test
    void shouldListTheAddedPair() {
        JsonClient client = venue.logIn(1);
        addPairWithDelayTo("gateway-0");

        client.sendText("{'type':'list_pairs'}");

        assertThat(client.expectMessage("{'type':'pairs'}").get("pairs")).hasSize(3);
    }

    @Test
    void shouldListTheAddedPairBeforeTheLastResultOfAMassCancel() {
        JsonClient client = venue.logIn(1);
        addPairWithDelayTo("gateway-0");

        client.sendText("{'type':'mass_cancel','request_id':1,'pair_count':2}");

        client.expectMessage("{'type':'accepted','request_id':1}");
        assertThat(client.expectMessage("{'type':'pairs'}").get("pairs")).hasSize(3);
        client.expectMessage("{'type':'accepted','request_id':2}");
    }

    @Test
    void shouldListThePairsForAnOutdatedCountWhileTheGatewayWaitsForACatalogWithTheSamePairs() {
        JsonClient client = venue.logIn(1);
        venue.world.getNetwork().isolate("gateway-0");
        venue.world.getNetwork().heal("gateway-0", "client");
        var unused = venue.callAdmin(admin -> admin.setTradingStatus(2, TradingStatus.HALTED));
        venue.runForMillis(100);
        for (Member partition : venue.catalog.getMembers(Role.PARTITION)) {
            venue.world.getNetwork().resetConnections("gateway-0", partition.host(), 0);
            venue.world.getNetwork().setLinkDelayNanos("gateway-0", partition.host(), 20_000_000);
            venue.world.getNetwork().heal("gateway-0", partition.host());
        }
        venue.waitUntil(
                () -> String.valueOf(venue.gateways[0].getNotReadyReason()).contains("newer catalog"));

        client.sendText("{'type':'mass_cancel','request_id':1,'pair_count':1}");

        assertThat(client.expectMessage("{'type':'pairs'}").get("pairs")).hasSize(2);
        client.expectMessage("{'type':'accepted','request_id':1}");
    }

    @Test
    void shouldListTheAddedPairBeforeTheLastResultOfAResumedMassCancel() {
        loseResults("{'type':'mass_cancel','request_id':1,'pair_count':2}");

        assertPairsPrecedeResults(resumeSession(1, 2, ",'pair_count':2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"mass_cancel", "list_orders"})
    void shouldListTheAddedPairOnAResumeBeforeTheGatewayHasItsCatalog(String type) {
        loseResults("{'type':'" + type + "','request_id':1,'pair_count':2}");

        assertPairsPrecedeResults(resumeSession(0, 2, ",'pair_count':2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'pair_count':3"})
    void shouldNotListThePairsForALoginWithoutAnOutdatedCount(String loginFields) {
        loseResults("{'type':'mass_cancel','request_id':1,'symbol':'BTC-USD'}");

        assertThat(listMessageTypes(resumeSession(1, 1, loginFields))).containsExactly("accepted", "login_accepted");
    }

    @ParameterizedTest
    @CsvSource({"mass_cancel,0", "mass_cancel,1", "list_orders,0"})
    void shouldListTheAddedPairOnAResumeWithoutAPairCount(String type, int gatewayIndex) {
        loseResults("{'type':'" + type + "','request_id':1,'pair_count':2}");

        assertPairsPrecedeResults(resumeSession(gatewayIndex, 2, ""));
    }

    @Test
    void shouldListTheAddedPairBeforeRefusingAResumedMassCancel() {
        JsonClient client = venue.logIn(1);
        addPairWithDelayTo("gateway-0");
        venue.world.getNetwork().isolate("gateway-0");
        client.sendText("{'type':'mass_cancel','request_id':1,'pair_count':2}");

        List<String> messageTypes = listMessageTypes(resumeSession(1, 2, ",'pair_count':2"));

        assertThat(messageTypes).containsExactly("pairs", "refused", "refused", "login_accepted");
    }

    @Test
    void shouldRefuseAnOrderOnTheAddedPairAsRetryable() {
        JsonClient client = venue.logIn(1);
        addPairWithDelayTo("gateway-0");

        client.sendOrder("SOL-USD", "buy", 1, "1", "1");

        client.expectMessage("{'type':'refused','code':'pair_unavailable','retryable':true}");
    }

    @Test
    void shouldNeitherDenyNorOmitTheAddedPairInMarketData() {
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);
        addPairWithDelayTo("feed-1");

        subscriber.sendText("{'type':'subscribe','symbol':'SOL-USD','channel':'trades'}");
        subscriber.sendText("{'type':'list_pairs'}");

        subscriber.expectMessage("{'type':'refused','retryable':true}");
        subscriber.expectMessage("{'type':'disconnect','retryable':true}");
    }

    private void loseResults(String command) {
        JsonClient earlierClient = venue.logIn(1); // Records both pairs, which would take a further round trip.
        earlierClient.sendText("{'type':'mass_cancel','request_id':1,'pair_count':2}");
        long firstSequence = earlierClient
                .expectMessage("{'type':'accepted','request_id':1}")
                .get("sequence")
                .asLong();
        long secondSequence = earlierClient
                .expectMessage("{'type':'accepted','request_id':2}")
                .get("sequence")
                .asLong();
        resumeFields =
                "'previous_generation':2,'cursors':{'BTC-USD':" + firstSequence + ",'WIDE-USD':" + secondSequence + "}";
        JsonClient client = venue.logIn(1);
        addPairWithDelayTo("gateway-0");
        client.sendText(command);
        venue.runForMillis(150); // The commands are sequenced after 100 ms, and their results arrive after 200 ms.
        client.close();
        assertThat(client.messages).isEmpty();
    }

    private JsonClient resumeSession(int gatewayIndex, int unresolvedCount, String loginFields) {
        JsonClient client = venue.connectClient(Role.GATEWAY, gatewayIndex);
        client.sendText("{'type':'login','api_key':'" + venue.createKey(1) + "'," + resumeFields + ","
                + "'first_unresolved_request_id':1,'unresolved_count':" + unresolvedCount + loginFields
                + "}");
        venue.runForMillis(1000);
        return client;
    }

    private static void assertPairsPrecedeResults(JsonClient client) {
        assertThat(listMessageTypes(client)).containsExactly("pairs", "accepted", "accepted", "login_accepted");
        assertThat(client.expectMessage("{'type':'pairs'}").get("pairs")).hasSize(3);
    }

    private static List<String> listMessageTypes(JsonClient client) {
        return client.messages.stream()
                .map(message -> message.get("type").asText())
                .toList();
    }

    private void addPairWithDelayTo(String host) {
        venue.world.getNetwork().cut(host, "coordinator-0");
        for (Member partition : venue.catalog.getMembers(Role.PARTITION)) {
            venue.world.getNetwork().setLinkDelayNanos(host, partition.host(), 100_000_000);
        }
        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("SOL-USD", null, null, null, null)))::isDone);
        venue.runForMillis(10);
    }
}
