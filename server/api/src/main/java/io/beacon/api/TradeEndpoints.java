package io.beacon.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.Pair;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The public responses that come from the database. */
final class TradeEndpoints {
    private static final Map<String, Integer> MINUTES_BY_TIMEFRAME =
            Map.of("1m", 1, "5m", 5, "15m", 15, "30m", 30, "1h", 60, "4h", 240, "1d", 1440);

    private final PairDirectory pairs;
    private final HistoryDatabase database;

    TradeEndpoints(PairDirectory pairs, HistoryDatabase database) {
        this.pairs = pairs;
        this.database = database;
    }

    ObjectNode listTrades(Parameters parameters) {
        Pair pair = pairs.getPublicPair(parameters.getText("symbol"));
        Query query = new Query().append("""
                SELECT * FROM (
                    SELECT pair_id, sequence AS row_key, sequence AS trade_sequence, time, taker_side AS side, price, quantity FROM beacon.trades
                ) trades WHERE pair_id = ?""", pair.pairId());
        Page page = new Page(query, new PairRows(pair.pairId(), PairRows.Table.TRADES), true, parameters);
        return page.getResponse()
                .setAll(database.readRows(
                        page,
                        pair,
                        0,
                        row -> page.addRow(
                                row, (trade, items) -> Rows.writeTrade(trade, pair.symbol(), items.addObject()))));
    }

    ObjectNode listCandles(Parameters parameters) {
        Pair pair = pairs.getPublicPair(parameters.getText("symbol"));
        Integer minutes = MINUTES_BY_TIMEFRAME.get(Objects.requireNonNullElse(parameters.findText("timeframe"), "1m"));
        if (minutes == null) {
            throw ApiException.createInvalidField("timeframe must be 1m, 5m, 15m, 30m, 1h, 4h or 1d");
        }
        int storedMinutes = minutes < 60 ? 1 : 60;
        int limit = parameters.getLimit();
        OffsetDateTime since = roundUp(parameters.findTime("since"), minutes);
        String direction = since == null ? "DESC" : "ASC";
        // A candle has at most minutes / storedMinutes rows, so the inner limit can cut only one that the outer limit
        // drops.
        Query query = new Query()
                .append("""
                SELECT * FROM (
                    SELECT date_bin(make_interval(mins => ?), start_time, 'epoch') AS time, (min(ARRAY[first_sequence, open]))[2] AS open,
                        max(high) AS high, min(low) AS low, (max(ARRAY[last_sequence, close]))[2] AS close, sum(volume) AS volume
                    FROM (SELECT * FROM beacon.candles WHERE pair_id = ? AND duration = make_interval(mins => ?)""", minutes, pair.pairId(), storedMinutes)
                .appendIfPresent("AND start_time >= ?", since)
                .appendIfPresent("AND start_time < ?", roundUp(parameters.findTime("until"), minutes))
                .append("ORDER BY start_time " + direction + " LIMIT ?) stored", limit * minutes / storedMinutes)
                .append("GROUP BY 1 ORDER BY 1 " + direction + " LIMIT ?) candles ORDER BY time", limit);
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        ArrayNode candles = response.putArray("data");
        return response.setAll(database.readRows(query, pair, 0, row -> Rows.writeCandle(row, candles.addArray())));
    }

    private static @Nullable OffsetDateTime roundUp(@Nullable OffsetDateTime time, int minutes) {
        return time == null
                ? null
                : time.plus(Duration.ofMillis(
                        Math.floorMod(-time.toInstant().toEpochMilli(), TimeUnit.MINUTES.toMillis(minutes))));
    }
}
