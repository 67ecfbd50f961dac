package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.protocol.codec.TradingStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderEntryTest extends VenueTest {
    private final RawClient client = logOn(1);

    @ParameterizedTest
    @CsvSource({"HALTED, true", "CANCEL_ONLY, true", "DELISTED, false"})
    void shouldMarkOnlyATemporaryTradingStatusAsRetryable(TradingStatus status, boolean retryable) {
        RawClient trader = logOn(7);
        venue.waitUntil(venue.callAdmin(admin -> admin.setTradingStatus(1, status))::isDone);
        trader.sendMessage("D", "11=bid|40=2|44=1|38=1|" + BUY);
        trader.expectMessage("150=8|58=PAIR_" + status + " retryable=" + retryable);
    }

    @Test
    void shouldRunTheDocumentedExample() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("../../docs/fix.md")).stream()
                .filter(line -> line.matches("[<>] 35=.*"))
                .toList();
        assertThat(lines).hasSizeGreaterThan(10);
        for (String line : lines) {
            if (line.startsWith(">")) {
                client.sendMessage(line.substring(5, 6), line.substring(7));
            } else {
                client.expectMessage(line.substring(2));
            }
        }
        client.expectNoMessage();
    }

    @Test
    void shouldReportFillsToBothSidesWithExactDecimals() {
        RawClient seller = logOn(2);
        placeOrder(seller, "1", SELL + "|44=100.01|38=0.1");
        placeOrder(seller, "2", SELL + "|44=100.02|38=0.2");
        placeOrder(client, "1", BUY + "|44=101|38=0.30000001");
        client.expectMessage("150=F|11=1|39=1|31=100.01|32=0.10000000|14=0.10000000|151=0.20000001|6=100.01|851=2");
        client.expectMessage("150=F|11=1|39=1|31=100.02|32=0.20000000|151=0.00000001|6=100.01666667|44=101.00");
        seller.expectMessage("150=F|11=1|39=2|151=0|851=1");
        seller.expectMessage("150=F|11=2|39=2|6=100.02");
        client.expectNoMessage();
    }

    @ParameterizedTest
    @CsvSource({
        "40=2|59=3|44=100, 150=0|59=3;150=F|39=1;150=4|39=4|14=1.00000000|58=UNFILLED",
        "40=2|59=4|44=100, 150=0|59=4;150=4|14=0|58=UNFILLED",
        "40=1, 150=0|40=1;150=F|31=100.00;150=4|58=UNFILLED",
        "40=2|18=6|44=99, 150=0|18=6|59=1",
        "40=2|18=6|44=100, 150=8|39=8|58=POST_ONLY_WOULD_TRADE retryable=false",
        "40=1|44=100, 150=8|58=INVALID_PRICE retryable=false: Price (44) must be absent or 0 in a market order",
        "40=2, 150=8|58=INVALID_PRICE retryable=false: Price (44) is missing",
        "40=2|44=-1, 150=8|58=INVALID_PRICE retryable=false: Price (44) is not an unsigned...",
        "40=2|44=100|59=0, 150=8|103=11",
        "40=3|99=100, 150=8|103=11",
        "40=2|44=100|111=1, 150=8|58=UNSUPPORTED_VALUE retryable=false: MaxFloor (111) is not supported",
        "40=2|44=100|7928=X, 150=8|103=11",
        "40=2|44=1e2, 35=3|371=44|373=6"
    })
    void shouldMapEachOrderType(String fields, String expectedMessages) {
        placeOrder(logOn(2), "ask", SELL + "|44=100|38=1");
        client.sendMessage("D", "11=a|38=2|" + BUY + "|" + fields);
        Arrays.stream(expectedMessages.split(";", -1)).forEach(client::expectMessage);
        client.expectNoMessage();
    }

    @ParameterizedTest
    @CsvSource({"T, taker", "M, maker", "B, maker;taker"})
    void shouldPreventSelfTrades(String mode, String cancelledIds) {
        placeOrder(client, "maker", SELL + "|44=100|38=1");
        placeOrder(client, "taker", BUY + "|44=100|38=1|7928=" + mode);
        for (String clOrdId : cancelledIds.split(";", -1)) {
            client.expectMessage("150=4|58=SELF_TRADE|11=" + clOrdId);
        }
        client.expectNoMessage();
    }

    @Test
    void shouldAnswerPipelinedRequestsInOrder() {
        client.sendText(client.formatMessage("D", "11=a|40=2|44=1|38=1|" + BUY)
                + client.formatMessage("D", "11=b|40=2|44=1|38=1|55=NONE|54=1|60=<TIME>")
                + client.formatMessage("G", "11=c|41=a|40=2|44=2|38=3|" + BUY)
                + client.formatMessage("G", "11=d|41=c|40=2|44=2|38=0.000000001|" + BUY)
                + client.formatMessage("F", "11=e|41=c|" + SELL)
                + client.formatMessage("H", "11=a|55=BTC-USD|54=1|790=s")
                + client.formatMessage("F", "11=f|41=c|" + BUY)
                + client.formatMessage("F", "11=g|41=c|" + BUY)
                + client.formatMessage("F", "11=h|41=x|" + BUY)
                + client.formatMessage("H", "11=x|55=BTC-USD|54=1")
                + client.formatMessage("H", "11=b|55=NONE|54=1"));
        client.expectMessage("11=a|150=0");
        client.expectMessage("11=b|150=8|103=1");
        client.expectMessage("11=c|41=a|150=5|38=3.00000000");
        client.expectMessage("35=9|11=d|434=2|39=0|58=INVALID_QUANTITY...");
        client.expectMessage("35=9|11=e|434=1|58=ORDER_MISMATCH...");
        client.expectMessage("11=c|41=a|150=I|790=s|44=2.00");
        client.expectMessage("11=f|41=c|150=4");
        client.expectMessage("35=9|11=g|39=4|102=0");
        client.expectMessage("35=9|11=h|37=NONE|102=1");
        client.expectMessage("11=x|150=I|39=8|103=5");
        client.expectMessage("11=b|150=I|39=8");
    }

    @Test
    void shouldMassCancelTheAccountsOrdersOnly() {
        RawClient sibling = sendLogon(1, venue.createKey(2, 1), 1, "");
        sibling.expectMessage("35=A");
        RawClient stranger = logOn(3);
        List.of(client, sibling, stranger).forEach(each -> placeOrder(each, "1", BUY + "|44=1|38=1"));
        placeOrder(client, "2", "55=ETH-USD|54=2|60=<TIME>|44=1|38=1");
        client.sendMessage("q", "11=3|530=1|" + BUY);
        client.expectMessage("35=r|531=1|54=1");
        client.expectMessage("11=1|150=4|58=MASS_CANCEL");
        sibling.expectMessage("11=1|150=4|58=MASS_CANCEL");
        client.sendMessage("q", "11=4|530=7|60=<TIME>");
        client.expectMessage("35=r|531=7|55=BTC-USD");
        client.expectMessage("35=r|531=7|55=ETH-USD");
        client.expectMessage("11=2|150=4");
        client.sendMessage("q", "11=5|530=3|60=<TIME>");
        client.expectMessage("35=r|531=0|58=UNSUPPORTED_VALUE...");
        stranger.expectNoMessage();
    }

    @Test
    void shouldRefuseRetryablyWhileAPairHasNoOwner() {
        placeOrder(client, "a", BUY + "|44=1|38=1");
        venue.catalog.getMembers(Role.PARTITION).forEach(member -> venue.getProcess(member)
                .kill());
        venue.runForMillis(100);
        client.sendMessage("D", "11=b|40=2|44=1|38=1|" + BUY);
        client.expectMessage("11=b|150=8|58=PAIR_UNAVAILABLE retryable=true...");
    }

    @Test
    void shouldLimitOpenOrders() {
        for (int index = 0; index <= SETTINGS.maxOpenOrderCount(); index++) {
            client.sendMessage("D", "11=" + index + "|40=2|44=1|38=1|" + BUY);
        }
        for (int index = 0; index < SETTINGS.maxOpenOrderCount(); index++) {
            client.expectMessage("150=0|11=" + index);
        }
        client.expectMessage("150=8|103=3|58=SESSION_ORDER_LIMIT...");
    }

    /** A Logon that is answered could request the session's stored reports. */
    @Test
    void shouldRefuseARevokedKeyOnARestartedGatewayThatReachesNoCoordinator() {
        client.disconnect();
        venue.getProcess(venue.getGateway(1)).kill();
        assertThat(venue.<Boolean>callAdmin(admin -> admin.revokeKey(1).isCompletedExceptionally()))
                .isFalse();
        List.of("coordinator-0", "partition-0", "partition-1")
                .forEach(host -> venue.world.getNetwork().cut("gateway-1", host));
        venue.startMember(venue.getGateway(1));
        sendLogon(1, venue.createKey(1, 1), 2, "")
                .expectClose("UNAVAILABLE retryable=true: the gateway has not reached a partition");

        venue.world.getNetwork().heal("gateway-1", "partition-0");
        venue.runForMillis(2000);

        sendLogon(1, venue.createKey(1, 1), 2, "").expectMessage("35=5|34=0|58=KEY_REVOKED retryable=false...");
    }

    @Test
    void shouldNotAnswerARevokedKeyOnARunningGatewayThatReachesOnlyTheJournal() {
        client.disconnect();
        List.of("coordinator-0", "partition-0", "partition-1")
                .forEach(host -> venue.world.getNetwork().cut("gateway-1", host));
        venue.waitUntil(venue.callAdmin(admin -> admin.revokeKey(1))::isDone);

        RawClient revoked = sendLogon(1, venue.createKey(1, 1), 2, "");
        revoked.sendMessage("2", "7=1|16=0");

        revoked.expectClose();
    }

    @Test
    void shouldRefuseTheLogonOfAKeyInARevokedRange() {
        assertThat(venue.<Boolean>callAdmin(
                        admin -> admin.revokeUnregisteredKeys().isCompletedExceptionally()))
                .isFalse();
        client.expectMessage("35=5|34=2|58=KEY_REVOKED retryable=false...");
        client.expectClose();
        venue.runForMillis(1000);

        sendLogon(1, venue.createKey(1, 1), 2, "").expectMessage("35=5|34=0|58=KEY_REVOKED retryable=false...");
    }

    @Test
    void shouldEndAndRefuseTheSessionOfARevokedKey() {
        assertThat(venue.<Boolean>callAdmin(admin -> admin.revokeKey(1).isCompletedExceptionally()))
                .isFalse();
        client.expectMessage("35=5|34=2|58=KEY_REVOKED retryable=false...");
        client.expectClose();
        sendLogon(1, venue.createKey(1, 1), 2, "").expectMessage("35=5|34=0|58=KEY_REVOKED retryable=false...");
    }
}
