package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultFieldsTest {
    private final JsonClient client = new SimulatedVenue(1).logIn(1);

    @Test
    void shouldNameTheDuplicateIdentifierOfTheRejectedCommand() {
        for (long clientOrderId : new long[] {7, 8}) {
            client.sendOrder("BTC-USD", "buy", clientOrderId, "1", "1");
            client.expectMessage("{'type':'accepted'}");
        }

        client.sendCommand(
                "'type':'new_order','symbol':'BTC-USD','client_order_id':7,'side':'buy','quantity':'1','order_type':'quote_market','quote_amount':'50'");
        client.expectMessage("{'code':'duplicate_client_order_id','field':'client_order_id'}");
        client.sendCommand(
                "'type':'replace','symbol':'BTC-USD','client_order_id':7,'new_client_order_id':8,'price':'1','quantity':'1'");
        client.expectMessage(
                "{'code':'duplicate_client_order_id','field':'new_client_order_id','new_client_order_id':'8'}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mass_cancel", "list_orders"})
    void shouldNotReportThePairCountAsAnIdentifier(String type) {
        client.sendCommand("'type':'" + type + "','pair_count':2");

        JsonNode ack = client.expectMessage("{'type':'accepted','pair_count':2}");
        assertThat(ack.has("new_client_order_id")).isFalse();
    }
}
