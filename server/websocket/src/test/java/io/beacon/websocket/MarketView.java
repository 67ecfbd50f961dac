package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Role;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Rebuilds the book and the trades of BTC-USD by the rules of docs/market-data.md, and checks every message. */
final class MarketView {
    private static final Set<String> PUBLIC_FIELDS = Set.of(
            "type",
            "symbol",
            "channel",
            "resumed",
            "sequence",
            "history_id",
            "previous_sequence",
            "last",
            "bids",
            "asks",
            "trades");

    final Map<Long, String> tradesBySequence = new TreeMap<>();
    JsonClient client;
    int snapshotMessageCount;
    int updatesDuringSnapshotCount;
    int resumeCount;
    String historyId;

    private final SimulatedVenue venue;
    private final Map<String, BigDecimal> levels = new TreeMap<>();
    private final Map<String, Long> sequencesByChannel = new HashMap<>();
    private boolean complete;

    MarketView(SimulatedVenue venue, int feedIndex) {
        this.venue = venue;
        connectToFeed(feedIndex);
    }

    static String formatTrade(JsonNode trade, String sideField) {
        return trade.required(sideField) + " " + trade.required("price") + " " + trade.required("quantity") + " "
                + trade.required("timestamp_nanos");
    }

    /** Abandons the current connection with its unread messages, and continues from the applied ones. */
    void connectToFeed(int feedIndex) {
        client = venue.connectClient(Role.FEED, feedIndex);
        for (String channel : new String[] {"book", "trades"}) {
            Long sequence = channel.equals("book") && !complete ? null : sequencesByChannel.get(channel);
            client.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'" + channel + "'"
                    + (sequence == null ? "" : ",'after_sequence':" + sequence) + "}");
        }
    }

    /** Applies the messages that have arrived, and returns the total by side and price. */
    Map<String, BigDecimal> updateLevels() {
        while (!client.messages.isEmpty()) {
            applyMessage(client.messages.removeFirst());
        }
        return levels;
    }

    long getBookSequence() {
        return sequencesByChannel.get("book");
    }

    void waitUntilComplete() {
        venue.waitUntil(() -> {
            updateLevels();
            return complete && sequencesByChannel.size() == 2;
        });
    }

    private void applyMessage(JsonNode message) {
        assertThat(message.fieldNames())
                .toIterable()
                .as("fields of %s", message.get("code"))
                .isSubsetOf(PUBLIC_FIELDS);
        long sequence = message.required("sequence").longValue();
        historyId = message.path("history_id").textValue();
        switch (message.required("type").asText()) {
            case "subscribed" -> {
                String channel = message.required("channel").asText();
                sequencesByChannel.put(channel, sequence);
                if (message.required("resumed").booleanValue()) {
                    resumeCount++;
                } else if (channel.equals("book")) {
                    levels.clear();
                    complete = false;
                }
            }
            case "snapshot" -> {
                assertThat(sequence).isGreaterThanOrEqualTo(sequencesByChannel.put("book", sequence));
                applyLevels(message);
                snapshotMessageCount++;
                complete = message.required("last").booleanValue();
            }
            case "update" -> {
                advanceSequence("book", message);
                applyLevels(message);
                updatesDuringSnapshotCount += complete ? 0 : 1;
            }
            default -> applyTrades(message, advanceSequence("trades", message));
        }
    }

    /** Returns the channel's previous sequence. */
    private long advanceSequence(String channel, JsonNode message) {
        long sequence = message.required("sequence").longValue();
        long appliedSequence = sequencesByChannel.put(channel, sequence);
        assertThat(appliedSequence)
                .isBetween(message.required("previous_sequence").longValue(), sequence - 1);
        return appliedSequence;
    }

    private void applyTrades(JsonNode message, long appliedSequence) {
        for (JsonNode trade : message.required("trades")) {
            assertThat(trade.fieldNames())
                    .toIterable()
                    .containsExactly("sequence", "timestamp_nanos", "taker_side", "price", "quantity");
            long sequence = trade.required("sequence").longValue();
            if (sequence > appliedSequence) {
                assertThat(tradesBySequence.put(sequence, formatTrade(trade, "taker_side")))
                        .isNull();
            }
        }
    }

    private void applyLevels(JsonNode message) {
        for (String side : new String[] {"buy", "sell"}) {
            for (JsonNode level : message.required(side.equals("buy") ? "bids" : "asks")) {
                String key = side + " " + level.get(0).textValue();
                levels.put(key, new BigDecimal(level.get(1).textValue()));
                levels.remove(key, BigDecimal.ZERO);
            }
        }
    }
}
