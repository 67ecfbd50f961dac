package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderEntryTest {
    private static final String VALID_ORDER =
            "'type':'new_order','symbol':'BTC-USD','side':'buy','client_order_id':'7','price':'1.5','quantity':'2'";

    private final SimulatedVenue venue = new SimulatedVenue(1, "{max_messages_per_second: 1000}", "{}");

    private record InvalidCommand(String validText, String invalidText, String type, String code, String field) {}

    @Test
    void shouldNameTheInvalidFieldAndKeepTheResultOrder() {
        List<InvalidCommand> commands = List.of(
                new InvalidCommand("'1.5'", "'1.505'", "refused", "invalid_field", "price"),
                new InvalidCommand("'1.5'", "1.5", "refused", "invalid_field", "price"),
                new InvalidCommand("'1.5'", "'1e2'", "refused", "invalid_field", "price"),
                new InvalidCommand("'1.5'", "'-1'", "refused", "invalid_field", "price"),
                new InvalidCommand("'1.5'", "null", "refused", "invalid_field", "price"),
                new InvalidCommand("'1.5'", "'0'", "rejected", "invalid_price", "price"),
                new InvalidCommand("'price':'1.5',", "", "refused", "missing_field", "price"),
                new InvalidCommand("'price'", "'prise'", "refused", "unknown_field", "prise"),
                new InvalidCommand("'side'", "'api_key':'x','side'", "refused", "unknown_field", "api_key"),
                new InvalidCommand("'2'", "'0.000000001'", "refused", "invalid_field", "quantity"),
                new InvalidCommand("'2'", "'99999999999999'", "refused", "invalid_field", "quantity"),
                new InvalidCommand("'2'", "'99999999'", "rejected", "invalid_quantity", "quantity"),
                new InvalidCommand("'7'", "9007199254740992", "refused", "invalid_field", "client_order_id"),
                new InvalidCommand("'7'", "'9223372036854775808'", "refused", "invalid_field", "client_order_id"),
                new InvalidCommand("'7'", "'0'", "rejected", "invalid_client_order_id", "client_order_id"),
                new InvalidCommand("'buy'", "'BUY'", "refused", "invalid_field", "side"),
                new InvalidCommand("'buy'", "['buy']", "refused", "invalid_field", "side"),
                new InvalidCommand("BTC-USD", "session-registry", "refused", "unknown_pair", "symbol"),
                new InvalidCommand("new_order", "order", "refused", "invalid_field", "type"));
        JsonClient client = venue.logIn(1);

        for (InvalidCommand command : commands) {
            client.sendCommand("'type':'mass_cancel','symbol':'WIDE-USD'");
            client.sendCommand(VALID_ORDER.replace(command.validText, command.invalidText));
        }

        int requestId = 0;
        for (InvalidCommand command : commands) {
            client.expectMessage("{'type':'accepted','request_id':" + ++requestId + "}");
            JsonNode error =
                    client.expectMessage("{'type':'%s','request_id':%d,'code':'%s','field':'%s','retryable':false}"
                            .formatted(command.type, ++requestId, command.code, command.field));
            assertThat(error.required("message").asText()).startsWith(command.field + " ");
        }
        assertThat(venue.gateways[0].getBufferedRecordCount()).isZero();
    }

    @Test
    void shouldCarry64BitValuesWithoutLoss() {
        JsonClient client = venue.logIn(1);

        client.sendOrder("WIDE-USD", "buy", Long.MAX_VALUE, "0.0500", "9223372036854775807");

        client.expectMessage("{'type':'accepted','client_order_id':'9223372036854775807','price':'0.05',"
                + "'quantity':'9223372036854775807'}");
    }

    @Test
    void shouldResolveUnresolvedCommandsAndReplayMissedReportsOnAnotherGateway() {
        JsonClient first = venue.logIn(1);
        first.setReadPaused(true);
        first.sendOrder("BTC-USD", "sell", 1, "100", "3");
        first.sendOrder("BTC-USD", "sell", 2, "100.001", "3");
        venue.runForMillis(100);
        venue.getProcess(Role.GATEWAY, 0).kill();
        JsonClient taker = venue.connectClient(Role.GATEWAY, 1);
        taker.sendText("{'type':'login','api_key':'" + venue.createKey(2) + "'}");
        taker.expectMessage("{'type':'login_accepted'}");
        taker.sendOrder("BTC-USD", "buy", 1, "100", "1");
        taker.expectMessage("{'type':'accepted'}");

        JsonClient second = venue.connectClient(Role.GATEWAY, 1);
        second.sendText("{'type':'login','api_key':'" + venue.createKey(1) + "','previous_generation':1,"
                + "'first_unresolved_request_id':1,'unresolved_count':2,'cursors':{'BTC-USD':0}}");

        second.expectMessage("{'type':'accepted','request_id':1,'generation':1,'previous_sequence':0}");
        List<JsonNode> replayed = List.of(second.readMessage(), second.readMessage());
        assertThat(replayed)
                .extracting(message ->
                        message.path("code").asText(message.path("type").asText()))
                .containsExactlyInAnyOrder("not_sequenced", "fill");
        second.expectMessage("{'type':'login_accepted','generation':2}");
    }

    @Test
    void shouldCancelOrdersOnDisconnectOnlyIfRequested() {
        JsonClient retaining = venue.logIn(1);
        JsonClient cancelling = venue.connectClient(Role.GATEWAY, 0);
        cancelling.sendText("{'type':'login','cancel_on_disconnect':true,'api_key':'" + venue.createKey(2) + "'}");
        cancelling.expectMessage("{'type':'login_accepted'}");
        for (JsonClient client : List.of(cancelling, retaining)) {
            client.sendOrder("BTC-USD", "sell", 1, "100", "1");
            client.expectMessage("{'type':'accepted','resting':true}");
            client.close();
        }
        venue.runForMillis(100);

        JsonClient taker = venue.logIn(3);
        taker.sendOrder("BTC-USD", "buy", 1, "100", "2");

        taker.expectMessage("{'type':'accepted'}");
        taker.expectMessage("{'type':'fill','quantity':'1.00000000'}");
        taker.expectMessage("{'type':'rested','remaining_quantity':'1.00000000'}");
    }

    @Test
    void shouldRefuseInvalidLoginsWithoutRepeatingTheKey() {
        String key = venue.createKey(1);
        JsonClient wrongKey = venue.connectClient(Role.GATEWAY, 0);
        wrongKey.sendText("{'type':'login','api_key':'" + key + "x'}");
        JsonClient malformed = venue.connectClient(Role.GATEWAY, 0);
        malformed.sendText("{'type':'login','api_key':" + key + "}");
        JsonClient unknownPair = venue.connectClient(Role.GATEWAY, 0);
        unknownPair.sendText("{'type':'login','api_key':'" + key + "','cursors':{'NEW-USD':0}}");
        JsonClient early = venue.connectClient(Role.GATEWAY, 0);
        early.sendCommand(VALID_ORDER);

        assertThat(List.of(
                        wrongKey.expectDisconnect("authentication_failed", false),
                        malformed.expectDisconnect("protocol_error", false),
                        unknownPair.expectDisconnect("unknown_pair", true),
                        early.expectDisconnect("protocol_error", false)))
                .noneMatch(message -> message.toString().contains("bk1"));
    }

    @Test
    void shouldRefuseTheCursorOfAnAbsentPairPermanently() {
        JsonClient client = venue.connectClient(Role.GATEWAY, 0);

        client.sendText(
                "{'type':'login','api_key':'" + venue.createKey(1) + "','cursors':{'A-USD':0,'B-USD':5,'C-USD':0}}");

        client.expectDisconnect("protocol_error", false);
    }

    @Test
    void shouldDisconnectAtEachLimit() {
        JsonClient silent = venue.connectClient(Role.GATEWAY, 0);
        JsonClient idle = venue.logIn(1);
        JsonClient fast = venue.logIn(2);
        venue.world.runFor(1_000_000); // Restores the permit that the login message used.
        for (int count = 0; count < 1100; count++) {
            fast.sendText("{'type':'heartbeat'}");
        }
        JsonClient large = venue.logIn(3);
        large.sendText("{'type':'heartbeat'}" + " ".repeat(128 << 10));
        JsonClient misnumbered = venue.logIn(4);
        misnumbered.sendText("{'request_id':2," + VALID_ORDER + "}");
        JsonClient superseded = venue.logIn(5);
        venue.logIn(5);

        fast.expectDisconnect("rate_limit", true);
        assertThat(fast.heartbeatCount).isBetween(1000, 1099);
        large.expectDisconnect("message_too_large", false);
        assertThat(misnumbered
                        .expectDisconnect("invalid_field", false)
                        .required("message")
                        .asText())
                .isEqualTo("request_id must be 1, not 2");
        superseded.expectDisconnect("superseded", false);
        idle.setReadPaused(true); // A client that does not read answers no ping.
        silent.expectDisconnect("login_timeout", true);
        venue.runForMillis(1000);
        idle.setReadPaused(false);
        idle.expectDisconnect("idle_timeout", true);
    }
}
