package io.beacon.fix;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IgnoredFieldsTest extends VenueTest {
    private final RawClient client = logOn(1);

    @ParameterizedTest
    @CsvSource({
        "15=USD, Currency (15) must be BTC",
        "120=EUR, SettlCurrency (120) must be USD",
        "1=2, Account (1) must be 1",
        "48=ETH-USD, SecurityID (48) must equal Symbol (55)",
        "167=FUT, SecurityType (167) must be FOR",
        "423=1, PriceType (423) must be 2",
        "854=1, QtyType (854) must be 0",
        "77=C, PositionEffect (77) must be O",
        "100=OTHER, ExDestination (100) must be BEACON",
        "128=OTHER, DeliverToCompID (128) must be BEACON",
        "200=202712, MaturityMonthYear (200) is not supported",
        "386=1|336=CLOSE, NoTradingSessions (386) is not supported",
        "78=1|79=2, NoAllocs (78) is not supported"
    })
    void shouldRejectAFieldThatWouldChangeTheOrder(String fields, String expectedDetail) {
        client.sendMessage("D", fields + "|11=a|40=1|38=100|" + BUY);
        client.expectMessage("150=8|58=UNSUPPORTED_VALUE retryable=false: " + expectedDetail);
    }

    @Test
    void shouldAcceptFieldsThatPreserveTheMeaning() {
        placeOrder(client, "a", BUY + "|44=1|38=1|15=BTC|120=USD|1=1|21=1|48=BTC-USD|22=8|854=0|58=note");
        placeOrder(client, "b", "453=1|448=desk|447=D|452=11|1=DESK-7|44=1|38=1|" + BUY);
    }

    @Test
    void shouldRejectARequestWhoseIdentifiersNameDifferentOrders() {
        placeOrder(client, "a", BUY + "|44=1|38=1");
        client.sendMessage("D", "11=b|40=2|44=1|38=1|" + BUY);
        String orderId = client.expectMessage("150=0").replaceAll(".*[|]37=([^|]+).*", "$1");
        String expectedText = "58=ORDER_MISMATCH retryable=false: OrderID (37) differs...";
        client.sendMessage("F", "11=c|41=a|37=" + orderId + "|" + BUY);
        client.expectMessage("35=9|" + expectedText);
        client.sendMessage("G", "11=d|41=a|40=2|44=2|38=1|37=" + orderId + "|" + BUY);
        client.expectMessage("35=9|" + expectedText);
        client.sendMessage("H", "11=a|55=BTC-USD|54=1|37=" + orderId);
        client.expectMessage("150=I|" + expectedText);
        for (String fields : new String[] {"55=ETH-USD|54=1", "55=BTC-USD|54=2"}) {
            client.sendMessage("H", "11=a|" + fields);
            client.expectMessage("150=I|58=ORDER_MISMATCH retryable=false: Symbol (55) or Side (54) differs...");
        }
        client.sendMessage("F", "11=e|41=b|37=" + orderId + "|" + BUY);
        client.expectMessage("150=4|41=b");
    }

    @Test
    void shouldRejectAMassCancelWithAFilterThatItCannotApply() {
        placeOrder(client, "a", BUY + "|44=1|38=1");
        client.sendMessage("q", "11=b|530=7|311=ETH|60=<TIME>");
        client.expectMessage("531=0|58=UNSUPPORTED_VALUE retryable=false: UnderlyingSymbol (311) is not supported");
        client.expectNoMessage();
    }

    @ParameterizedTest
    @CsvSource({"453=0", "453=1|448=desk|447=D|452=11", "453=1|448=desk|447=D|452=11|802=1|523=a|803=1"})
    void shouldApplyACustomTagThatFollowsAGroup(String group) {
        placeOrder(client, "maker", SELL + "|44=1|38=1");
        placeOrder(client, "taker", BUY + "|44=1|38=1|" + group + "|7928=M");
        client.expectMessage("150=4|11=maker|58=SELF_TRADE");
        sendLogon(0, venue.createKey(2, 2), 1, "|384=1|372=D|385=S|8013=Y").expectMessage("35=A");
    }

    @ParameterizedTest
    @CsvSource({"G, 41=a|40=2|44=2|38=1", "F, 41=a"})
    void shouldRejectALongAccountInEveryRequest(String type, String fields) {
        placeOrder(client, "a", BUY + "|44=1|38=1");
        client.sendMessage(type, "11=b|1=" + "x".repeat(129) + "|" + fields + "|" + BUY);
        client.expectMessage("35=9|58=UNSUPPORTED_VALUE retryable=false: Account (1) is longer than 128 characters");
    }

    @Test
    void shouldRefuseALogonForTestMessages() {
        sendLogon(0, venue.createKey(2, 2), 1, "|464=Y")
                .expectMessage("35=5|58=PROTOCOL_ERROR retryable=false: TestMessageIndicator (464)...");
    }
}
