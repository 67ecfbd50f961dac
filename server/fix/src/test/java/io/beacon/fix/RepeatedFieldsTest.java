package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepeatedFieldsTest extends VenueTest {
    @Test
    void shouldRepeatTheAccountInEveryReportOfAnOrderOnAnyGateway() {
        RawClient client = logOn(1);
        client.sendMessage("D", "11=a|1=desk-7|40=2|44=1|38=2|" + BUY);
        client.expectMessage("150=0|1=desk-7");
        sendClosedOrders(client, 0, 30);
        restartGateways();
        client = sendLogon(1, venue.createKey(1, 1), client.nextNumber, "");
        client.expectMessage("35=A");

        placeOrder(logOn(2), "b", SELL + "|44=1|38=1");
        client.expectMessage("150=F|1=desk-7");
        client.sendMessage("F", "11=c|41=a|" + BUY);
        client.expectMessage("150=4|1=desk-7");
        client.sendMessage("F", "11=d|41=a|" + BUY);
        client.expectMessage("35=9|1=desk-7");
    }

    @Test
    void shouldRepeatAccountQuantityAndPriceInRejections() {
        RawClient client = logOn(1);
        placeOrder(logOn(2), "ask", SELL + "|44=1|38=1");

        client.sendMessage("D", "11=a|1=1|40=2|44=1.005|38=2.5|" + BUY);
        client.expectMessage("150=8|1=1|38=2.5|44=1.005|58=INVALID_PRICE...");
        client.sendMessage("D", "11=b|1=1|40=2|18=6|44=3|38=2|" + BUY);
        client.expectMessage("150=8|1=1|38=2.00000000|44=3.00|58=POST_ONLY_WOULD_TRADE...");
    }

    @Test
    void shouldNameTheFormatOfASendingTimeWithSevenFractionalDigits() {
        RawClient client = connectClient(0);

        client.sendText(
                RawClient.completeMessage("8=FIX.4.4|35=A|34=1|49=CLIENT|52=<TIME>.1234567|56=BEACON|98=0|108=30|554="
                        + venue.createKey(1, 1) + "|"));

        assertThat(client.readMessage()).contains("|35=5|", "SendingTime (52)", "0, 3, 6, 9 or 12 fractional digits");
    }
}
