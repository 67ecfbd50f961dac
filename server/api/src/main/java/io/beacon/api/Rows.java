package io.beacon.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.codec.OrderType;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts database rows to the structures of ccxt. */
final class Rows {
    private Rows() {}

    static void writeTrade(ResultSet row, String symbol, ObjectNode trade) throws SQLException {
        trade.put("id", row.getString("trade_sequence"))
                .put("symbol", symbol)
                .put("timestamp", getEpochMillis(row, "time"))
                .put("side", getLabel(row, "side"))
                .put("price", getDecimal(row, "price"))
                .put("amount", getDecimal(row, "quantity"))
                .put(
                        "cost",
                        row.getBigDecimal("price")
                                .multiply(row.getBigDecimal("quantity"))
                                .toPlainString());
    }

    static void writeFill(ResultSet row, ObjectNode fill) throws SQLException {
        String symbol = row.getString("symbol");
        Assets assets = Assets.parseSymbol(symbol);
        writeTrade(row, symbol, fill);
        fill.put("sequence", row.getLong("sequence"))
                .put("order", row.getString("order_id"))
                .put("clientOrderId", row.getString("client_order_id"))
                .put("takerOrMaker", getLabel(row, "liquidity"))
                .putObject("fee")
                .put("cost", getDecimal(row, "fee"))
                .put("currency", row.getString("side").equals("BUY") ? assets.base() : assets.quote());
    }

    static void writeCandle(ResultSet row, ArrayNode candle) throws SQLException {
        candle.add(getEpochMillis(row, "time"));
        for (String column : List.of("open", "high", "low", "close", "volume")) {
            candle.add(getDecimal(row, column));
        }
    }

    static void writeOrder(ResultSet row, ObjectNode order) throws SQLException {
        OrderTerms terms = OrderTerms.getTerms(OrderType.valueOf(row.getString("order_type")));
        order.put("id", row.getString("order_id"))
                .put("clientOrderId", row.getString("client_order_id"))
                .put("symbol", row.getString("symbol"))
                .put("timestamp", getEpochMillis(row, "created_time"))
                .put("lastUpdateTimestamp", getEpochMillis(row, "updated_time"))
                .put(
                        "status",
                        switch (row.getString("status")) {
                            case "OPEN" -> "open";
                            case "FILLED" -> "closed";
                            default -> "canceled";
                        })
                .put("cancelReason", getLabel(row, "cancel_reason"))
                .put(
                        "type",
                        switch (terms.pricing()) {
                            case LIMIT -> "limit";
                            case MARKET -> "market";
                        })
                .put(
                        "timeInForce",
                        switch (terms.timeInForce()) {
                            case GOOD_TILL_CANCELLED -> terms.postOnly() ? "PO" : "GTC";
                            case IMMEDIATE_OR_CANCEL -> "IOC";
                            case FILL_OR_KILL -> "FOK";
                        })
                .put("postOnly", terms.postOnly())
                .put("side", getLabel(row, "side"))
                .put("price", getDecimal(row, "price"))
                .put("amount", getDecimal(row, "quantity"))
                .put("filled", getDecimal(row, "filled_quantity"))
                .put(
                        "remaining",
                        row.getBigDecimal("quantity")
                                .subtract(row.getBigDecimal("filled_quantity"))
                                .toPlainString());
    }

    static void writeAllowance(ResultSet row, ObjectNode allowance) throws SQLException {
        Assets assets = Assets.parseSymbol(row.getString("symbol"));
        allowance.put("symbol", row.getString("symbol"));
        for (String asset : List.of("base", "quote")) {
            BigDecimal total = row.getBigDecimal(asset + "_total");
            BigDecimal used = row.getBigDecimal(asset + "_used");
            allowance
                    .putObject(asset)
                    .put("currency", asset.equals("base") ? assets.base() : assets.quote())
                    .put("free", total.subtract(used).toPlainString())
                    .put("used", used.toPlainString())
                    .put("total", total.toPlainString());
        }
    }

    private static long getEpochMillis(ResultSet row, String column) throws SQLException {
        return row.getObject(column, OffsetDateTime.class).toInstant().toEpochMilli();
    }

    private static @Nullable String getDecimal(ResultSet row, String column) throws SQLException {
        BigDecimal value = row.getBigDecimal(column);
        return value == null ? null : value.toPlainString();
    }

    private static @Nullable String getLabel(ResultSet row, String column) throws SQLException {
        String value = row.getString(column);
        return value == null ? null : value.toLowerCase(Locale.ROOT);
    }
}
