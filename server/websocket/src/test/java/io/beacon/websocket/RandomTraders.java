package io.beacon.websocket;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Role;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Six sessions of three accounts that send seeded commands of every kind on BTC-USD, and learn the matcher's view. */
final class RandomTraders {
    private static final int ACCOUNT_COUNT = 3;
    private static final List<String> ORDER_TYPES =
            List.of("post_only", "immediate_or_cancel", "fill_or_kill", "market");
    private static final List<String> SELF_TRADE_PREVENTIONS = List.of("cancel_taker", "cancel_maker", "cancel_both");

    /** By the sequence of the maker's fill: taker side, price, quantity and time. */
    final Map<Long, String> tradesBySequence = new TreeMap<>();

    private final SimulatedVenue venue;
    private final SplittableRandom random;
    private final List<JsonClient> clients = new ArrayList<>();
    private long lastClientOrderId;

    RandomTraders(SimulatedVenue venue, long seed) {
        this.venue = venue;
        random = new SplittableRandom(seed);
        for (int index = 0; index < 2 * ACCOUNT_COUNT; index++) {
            JsonClient client = venue.connectClient(Role.GATEWAY, index % 2);
            String key = venue.apiKeys.createKey(new ApiKeys.Identity(index + 1, index % ACCOUNT_COUNT + 1, false));
            client.sendText("{'type':'login','api_key':'" + key + "'}");
            client.expectMessage("{'type':'login_accepted'}");
            clients.add(client);
        }
    }

    /** Sends about five commands per simulated millisecond. */
    void sendCommands(int commandCount) {
        for (int count = 0; count < commandCount; count++) {
            clients.get(random.nextInt(clients.size())).sendCommand("'symbol':'BTC-USD'," + createCommand());
            if (random.nextInt(5) == 0) {
                venue.runForMillis(1);
            }
        }
    }

    /** Rests orders at levelCount prices on each side, outside the range of the random commands. */
    void addLevels(int levelCount) {
        for (int index = 0; index < levelCount; index++) {
            JsonClient client = clients.get(index % clients.size());
            client.sendOrder("BTC-USD", "buy", ++lastClientOrderId, formatCents(90_000 - index), "1");
            client.sendOrder("BTC-USD", "sell", ++lastClientOrderId, formatCents(110_000 + index), "1");
            if (index % 50 == 0) {
                venue.runForMillis(5);
            }
        }
    }

    /** Waits for all results, and returns the total of the matcher's open orders by side and price. */
    Map<String, BigDecimal> listMatcherLevels() {
        venue.runForMillis(500);
        clients.forEach(this::collectTrades);
        Map<String, BigDecimal> levels = new TreeMap<>();
        for (JsonClient client : clients.subList(0, ACCOUNT_COUNT)) {
            client.sendCommand("'type':'list_orders','symbol':'BTC-USD'");
            JsonNode ack = client.expectMessage("{'type':'accepted','command':'list_orders'}");
            for (int count = ack.required("order_count").intValue(); count > 0; count--) {
                JsonNode order = client.expectMessage("{'type':'open_order'}");
                levels.merge(
                        order.required("side").asText() + " "
                                + order.required("price").asText(),
                        new BigDecimal(order.required("remaining_quantity").asText()),
                        BigDecimal::add);
            }
        }
        return levels;
    }

    private void collectTrades(JsonClient client) {
        for (JsonNode message : client.messages) {
            if (message.path("type").asText().equals("fill")
                    && !message.required("resting").booleanValue()) {
                tradesBySequence.put(
                        message.required("sequence").longValue() - 1, MarketView.formatTrade(message, "side"));
            }
        }
        client.messages.clear();
    }

    private String createCommand() {
        boolean buy = random.nextBoolean();
        String side = "'side':'" + (buy ? "buy" : "sell") + "'";
        String price = ",'price':'" + formatCents(100_000 + (buy ? -1L : 1L) * random.nextInt(-8, 40)) + "'";
        String quantity = ",'quantity':'" + formatCents(random.nextInt(1, 500)) + "'";
        String recentId = "'client_order_id':" + Math.max(1, lastClientOrderId - random.nextInt(30));
        int choice = random.nextInt(1000);
        if (choice < 2) {
            return "'type':'mass_cancel'," + side;
        } else if (choice < 200) {
            return "'type':'cancel'," + recentId;
        } else if (choice < 500) {
            String newId = random.nextBoolean() ? "" : ",'new_client_order_id':" + ++lastClientOrderId;
            return "'type':'replace'," + recentId + newId + price + quantity;
        }
        String orderType = choice < 850 ? "good_till_cancelled" : ORDER_TYPES.get(random.nextInt(ORDER_TYPES.size()));
        return "'type':'new_order','client_order_id':" + ++lastClientOrderId + "," + side + quantity
                + (orderType.equals("market") ? "" : price) + ",'order_type':'" + orderType
                + "','self_trade_prevention':'" + SELF_TRADE_PREVENTIONS.get(random.nextInt(3)) + "'";
    }

    private static String formatCents(long cents) {
        return BigDecimal.valueOf(cents, 2).toPlainString();
    }
}
