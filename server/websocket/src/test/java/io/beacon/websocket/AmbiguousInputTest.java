package io.beacon.websocket;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmbiguousInputTest {
    private final JsonClient client = new SimulatedVenue(1).logIn(1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            client_order_id     | 'new_order','client_order_id':'007','side':'buy','price':'1','quantity':'1'
            client_order_id     | 'cancel','client_order_id':'07'
            client_order_id     | 'list_orders','client_order_id':0
            new_client_order_id | 'replace','client_order_id':'7','new_client_order_id':'0','price':'1','quantity':'1'
            """)
    void shouldRefuseAnIdentifierThatAReportWouldNotRepeat(String field, String command) {
        client.sendCommand("'symbol':'BTC-USD','type':" + command);
        client.expectMessage("{'type':'refused','code':'invalid_field','field':'" + field + "'}");
    }

    @Test
    void shouldNotIgnoreAFilterOfThePairList() {
        client.sendText("{'type':'list_pairs','symbol':'WIDE-USD'}");
        client.expectDisconnect("unknown_field", false);
    }

    @Test
    void shouldTreatARepeatedUnknownFieldAsAProtocolError() {
        client.sendText("{'type':'list_pairs','first':1,'second':1,'first':2}");
        client.expectDisconnect("protocol_error", false);
    }
}
