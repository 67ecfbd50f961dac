package io.beacon.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.Pair;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The responses about one account. Every query has its accountId, which comes from a checked key. */
final class AccountEndpoints {
    /** A join would keep the planner from reading the newest rows of an index first. */
    private static final String SELECT_WITH_SYMBOL =
            "SELECT *, (SELECT symbol FROM beacon.pairs WHERE pair_id = items.pair_id) FROM";

    private static final String ORDERS =
            "(SELECT *, created_time AS time, order_id AS row_key FROM beacon.orders) items WHERE account_id = ?";

    private final PairDirectory pairs;
    private final HistoryDatabase database;

    AccountEndpoints(PairDirectory pairs, HistoryDatabase database) {
        this.pairs = pairs;
        this.database = database;
    }

    ObjectNode listOpenOrders(int accountId, Parameters parameters) {
        return readPage(
                ORDERS + " AND status = 'OPEN'",
                PairRows.Table.ORDERS,
                accountId,
                parameters,
                (row, items) -> Rows.writeOrder(row, items.addObject()));
    }

    ObjectNode listFills(int accountId, Parameters parameters) {
        return readPage(
                "(SELECT *, trade_sequence AS row_key FROM beacon.fills) items WHERE account_id = ?",
                PairRows.Table.TRADES,
                accountId,
                parameters,
                (row, items) -> Rows.writeFill(row, items.addObject()));
    }

    ObjectNode getOrder(int accountId, Parameters parameters) {
        Pair pair = pairs.getPair(parameters.getText("symbol"));
        Long orderId = parameters.findInteger("id", 1, Long.MAX_VALUE);
        Long clientOrderId = parameters.findInteger("clientOrderId", 1, Long.MAX_VALUE);
        if (orderId == null && clientOrderId == null) {
            throw new ApiException(400, "missing_field", "id or clientOrderId is required");
        }
        Query query = new Query()
                .append(SELECT_WITH_SYMBOL)
                .append(ORDERS, accountId)
                .append("AND pair_id = ?", pair.pairId())
                .appendIfPresent("AND order_id = ?", orderId)
                .appendIfPresent("AND client_order_id = ?", clientOrderId);
        if (orderId == null) {
            query.append("""
                    AND sequence > ALL (
                        SELECT sequence FROM beacon.released_ids WHERE (account_id, client_order_id, pair_id) = (?, ?, ?)
                    )""", accountId, Objects.requireNonNull(clientOrderId), pair.pairId());
        }
        query.append("ORDER BY sequence DESC LIMIT 1");
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        ObjectNode snapshot =
                database.readRows(query, pair, accountId, row -> Rows.writeOrder(row, response.putObject("data")));
        if (!response.has("data")) {
            throw new ApiException(
                    404,
                    "unknown_order",
                    "the account has no such order up to sequence "
                            + snapshot.get("sequences").get(pair.symbol())
                            + ", or it was a requote that ended without a fill, or a replace has renamed it");
        }
        return response.setAll(snapshot);
    }

    /** The reservation is limited to the total, because orders from before the funds check reserve nothing until they are cancelled. */
    ObjectNode listAllowances(int accountId, Parameters parameters) {
        Pair pair = findPair(parameters);
        Query query = new Query()
                .append("""
                SELECT symbol, base AS base_total, quote AS quote_total,
                    least(base, coalesce(base_reserved, 0)) AS base_used, least(quote, coalesce(quote_reserved, 0)) AS quote_used
                FROM beacon.account_pairs JOIN beacon.pairs USING (pair_id) LEFT JOIN (
                    SELECT pair_id, sum(quantity - filled_quantity) FILTER (WHERE side = 'SELL') AS base_reserved,
                        sum(price * (quantity - filled_quantity)) FILTER (WHERE side = 'BUY') AS quote_reserved
                    FROM beacon.orders WHERE account_id = ? AND status = 'OPEN' GROUP BY 1
                ) reservations USING (pair_id)
                WHERE account_id = ? AND funds_check""", accountId, accountId)
                .appendIfPresent("AND pair_id = ?", pair == null ? null : pair.pairId())
                .append("ORDER BY pair_id");
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        ArrayNode allowances = response.putArray("data");
        return response.setAll(
                database.readRows(query, pair, accountId, row -> Rows.writeAllowance(row, allowances.addObject())));
    }

    private ObjectNode readPage(
            String source, PairRows.Table table, int accountId, Parameters parameters, Page.RowWriter writer) {
        Pair pair = findPair(parameters);
        Query query = new Query()
                .append(SELECT_WITH_SYMBOL)
                .append(source, accountId)
                .appendIfPresent("AND pair_id = ?", pair == null ? null : pair.pairId());
        Page page = new Page(query, pair == null ? null : new PairRows(pair.pairId(), table), false, parameters);
        return page.getResponse().setAll(database.readRows(page, pair, accountId, row -> page.addRow(row, writer)));
    }

    private @Nullable Pair findPair(Parameters parameters) {
        String symbol = parameters.findText("symbol");
        return symbol == null ? null : pairs.getPair(symbol);
    }
}
