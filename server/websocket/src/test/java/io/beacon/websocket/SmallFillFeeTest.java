package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One buy order of 10,000 lots pays a taker fee of 1,000 ppm, which is 10 lots. */
class SmallFillFeeTest {
    private static final int ORDER_LOT_COUNT = 10_000;

    @Test
    void shouldChargeAnOrderWithManySmallFills() {
        assertThat(computeFeeLotCount(20)).isEqualTo(10);
    }

    @Test
    void shouldChargeAnOrderWithOneFill() {
        assertThat(computeFeeLotCount(1)).isEqualTo(10);
    }

    private static long computeFeeLotCount(int fillCount) {
        SimulatedVenue venue = new SimulatedVenue(1);
        PairSettings settings = PairSettings.createFromMap(Map.of("funds_check", 1L, "taker_fee_ppm", 1_000L));
        venue.waitUntil(
                venue.callAdmin(admin -> admin.changePairSettings(SimulatedVenue.BTC_PAIR_ID, settings))::isDone);
        JsonClient issuer = venue.connectClient(Role.GATEWAY, 0);
        issuer.sendText(
                "{'type':'login','api_key':'" + venue.apiKeys.createKey(ApiKeys.Identity.createIssuer(9, 9)) + "'}");
        issuer.expectMessage("{'type':'login_accepted'}");
        for (int accountId = 1; accountId <= 2; accountId++) {
            issuer.sendCommand(
                    "'type':'grant_funds','symbol':'BTC-USD','base_amount':'1','quote_amount':'1','transfer_number':"
                            + accountId + ",'account_id':" + accountId);
            issuer.expectMessage("{'type':'accepted'}");
        }
        JsonClient seller = venue.logIn(1);
        for (int clientOrderId = 1; clientOrderId <= fillCount; clientOrderId++) {
            seller.sendOrder("BTC-USD", "sell", clientOrderId, "100", formatLots(ORDER_LOT_COUNT / fillCount));
            seller.expectMessage("{'type':'accepted'}");
        }

        JsonClient buyer = venue.logIn(2);
        buyer.sendOrder("BTC-USD", "buy", 1, "100", formatLots(ORDER_LOT_COUNT));
        buyer.expectMessage("{'type':'accepted'}");

        BigDecimal fee = BigDecimal.ZERO;
        for (int count = 0; count < fillCount; count++) {
            fee = fee.add(new BigDecimal(
                    buyer.expectMessage("{'type':'fill'}").path("fee").asText("0")));
        }
        return fee.movePointRight(8).longValueExact();
    }

    private static String formatLots(int lotCount) {
        return BigDecimal.valueOf(lotCount, 8).toPlainString();
    }
}
