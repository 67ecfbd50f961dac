package io.beacon.sink;

import static java.util.stream.Collectors.joining;

import io.beacon.client.Report;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.sink.Batch.AccountChange;
import io.beacon.sink.Batch.ClientOrderKey;
import io.beacon.sink.Batch.CursorChange;
import io.beacon.sink.Batch.OrderChange;
import io.beacon.sink.Batch.OrderKey;
import io.beacon.sink.Batch.Trade;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Stores a batch and its cursors in one transaction. */
final class BatchWriter {
    private static final BulkStatement<CursorChange> MOVE_CURSORS = new BulkStatement<CursorChange>("""
                    UPDATE beacon.pairs SET (last_sequence, last_timestamp_nanos, funds_check, maker_fee_ppm, taker_fee_ppm)
                        = (sequence, timestamp_nanos, input.funds_check = 1, input.maker_fee_ppm, input.taker_fee_ppm)
                    FROM input WHERE pairs.pair_id = input.pair_id AND last_sequence = stored_sequence
                    """)
            .addColumn("pair_id", CursorChange::pairId)
            .addColumn("stored_sequence", CursorChange::storedSequence)
            .addColumn("sequence", change -> change.cursor().sequence())
            .addColumn("timestamp_nanos", change -> change.cursor().timestampNanos())
            .addColumn("funds_check", change -> change.cursor().fundsCheck() ? 1 : 0)
            .addColumn("maker_fee_ppm", change -> change.cursor().makerFeePpm())
            .addColumn("taker_fee_ppm", change -> change.cursor().takerFeePpm());

    private static final BulkStatement<Trade> INSERT_TRADES = new BulkStatement<Trade>("""
                    INSERT INTO beacon.trades
                    SELECT pair_id, sequence, beacon.convert_to_time(timestamp_nanos), timestamp_nanos,
                        price * tick_size, quantity * lot_size, CASE taker_buys WHEN 1 THEN 'BUY' ELSE 'SELL' END,
                        maker_account_id, maker_order_id, maker_client_order_id,
                        maker_fee * lot_size * CASE taker_buys WHEN 1 THEN tick_size ELSE 1 END,
                        taker_account_id, taker_order_id, taker_client_order_id,
                        taker_fee * lot_size * CASE taker_buys WHEN 1 THEN 1 ELSE tick_size END
                    FROM input JOIN beacon.pairs USING (pair_id)
                    """)
            .addColumn("pair_id", trade -> trade.maker().pairId())
            .addColumn("sequence", trade -> trade.maker().sequence())
            .addColumn("timestamp_nanos", trade -> trade.maker().timestampNanos())
            .addColumn("price", trade -> trade.maker().price())
            .addColumn("quantity", trade -> trade.maker().quantity())
            .addColumn("taker_buys", trade -> trade.taker().side() == Side.BUY ? 1 : 0)
            .addColumn("maker_account_id", trade -> trade.maker().accountId())
            .addColumn("maker_order_id", trade -> trade.maker().orderId())
            .addColumn("maker_client_order_id", trade -> trade.maker().clientOrderId())
            .addColumn("maker_fee", trade -> trade.maker().getFee())
            .addColumn("taker_account_id", trade -> trade.taker().accountId())
            .addColumn("taker_order_id", trade -> trade.taker().orderId())
            .addColumn("taker_client_order_id", trade -> trade.taker().clientOrderId())
            .addColumn("taker_fee", trade -> trade.taker().getFee());

    /** A new order has no row, and a plain insert takes two thirds of the time of an upsert. */
    private static final BulkStatement<OrderChange> INSERT_ORDERS = createOrderStatement("");

    private static final BulkStatement<OrderChange> UPSERT_ORDERS = createOrderStatement("""
            ON CONFLICT (pair_id, order_id) DO UPDATE SET
                (client_order_id, price, quantity, filled_quantity, status, cancel_reason, updated_time, sequence)
                = (excluded.client_order_id, coalesce(excluded.price, orders.price), excluded.quantity,
                    excluded.filled_quantity, excluded.status, excluded.cancel_reason, excluded.updated_time, excluded.sequence)
            """);

    private static final BulkStatement<OrderKey> DELETE_ORDERS = new BulkStatement<OrderKey>("""
                    DELETE FROM beacon.orders USING input WHERE (orders.pair_id, orders.order_id) = (input.pair_id, input.order_id)
                    """)
            .addColumn("pair_id", OrderKey::pairId)
            .addColumn("order_id", OrderKey::orderId);

    /** Only an identifier that a stored order has gets a row, so this table is never larger than that of the orders. */
    private static final BulkStatement<Map.Entry<ClientOrderKey, Long>> UPSERT_RELEASED_IDS = new BulkStatement<
                    Map.Entry<ClientOrderKey, Long>>("""
                    INSERT INTO beacon.released_ids
                    SELECT input.* FROM input, LATERAL (
                        SELECT FROM beacon.orders
                        WHERE (account_id, client_order_id, pair_id) = (input.account_id, input.client_order_id, input.pair_id) LIMIT 1
                    ) stored_order
                    ON CONFLICT (account_id, client_order_id, pair_id) DO UPDATE SET sequence = excluded.sequence
                    """)
            .addColumn("account_id", release -> release.getKey().accountId())
            .addColumn("client_order_id", release -> release.getKey().clientOrderId())
            .addColumn("pair_id", release -> release.getKey().pairId())
            .addColumn("sequence", Map.Entry::getValue);

    private static final BulkStatement<Report> INSERT_TRANSFERS = new BulkStatement<Report>("""
                    INSERT INTO beacon.transfers
                    SELECT pair_id, issuer_account_id, transfer_number, sequence, beacon.convert_to_time(timestamp_nanos),
                        CASE granted WHEN 1 THEN 'GRANT' ELSE 'RECALL' END, account_id, base * lot_size, quote * lot_size * tick_size
                    FROM input JOIN beacon.pairs USING (pair_id)
                    """)
            .addColumn("pair_id", Report::pairId)
            .addColumn("issuer_account_id", Report::accountId)
            .addColumn("transfer_number", Report::clientOrderId)
            .addColumn("sequence", Report::sequence)
            .addColumn("timestamp_nanos", Report::timestampNanos)
            .addColumn("granted", ack -> ack.entryType() == EntryType.GRANT_FUNDS ? 1 : 0)
            .addColumn("account_id", Report::relatedId)
            .addColumn("base", Report::filledQuantity)
            .addColumn("quote", Report::remainingQuantity);

    private static final BulkStatement<Trade> UPSERT_CANDLES = new BulkStatement<Trade>("""
            INSERT INTO beacon.candles
            SELECT pair_id, duration, date_bin(duration, to_timestamp(minute * 60), 'epoch'), (min(first))[1], (max(last))[1],
                (min(first))[2] * tick_size, max(high) * tick_size, min(low) * tick_size, (max(last))[2] * tick_size, sum(volume) * lot_size
            FROM (
                SELECT pair_id, timestamp_nanos / 60000000000 AS minute, min(ARRAY[sequence, price]) AS first,
                    max(ARRAY[sequence, price]) AS last, max(price) AS high, min(price) AS low, sum(quantity) AS volume
                FROM input GROUP BY 1, 2
            ) minutes JOIN beacon.pairs USING (pair_id), unnest('{1 minute, 1 hour}'::interval[]) duration
            GROUP BY 1, 2, 3, tick_size, lot_size
            ON CONFLICT (pair_id, duration, start_time) DO UPDATE SET (last_sequence, high, low, close, volume)
                = (excluded.last_sequence, greatest(candles.high, excluded.high), least(candles.low, excluded.low), excluded.close,
                    candles.volume + excluded.volume)
            """)
            .addColumn("pair_id", trade -> trade.maker().pairId())
            .addColumn("sequence", trade -> trade.maker().sequence())
            .addColumn("timestamp_nanos", trade -> trade.maker().timestampNanos())
            .addColumn("price", trade -> trade.maker().price())
            .addColumn("quantity", trade -> trade.maker().quantity());

    private static final BulkStatement<AccountChange> UPSERT_ACCOUNTS = new BulkStatement<AccountChange>("""
            INSERT INTO beacon.account_pairs
            SELECT account_id, pair_id, sequence, timestamp_nanos, base * lot_size, quote * lot_size * tick_size
            FROM input JOIN beacon.pairs USING (pair_id)
            ON CONFLICT (account_id, pair_id) DO UPDATE SET (base, quote)
                = (account_pairs.base + excluded.base, account_pairs.quote + excluded.quote)
            """)
            .addColumn("account_id", account -> account.accountId)
            .addColumn("pair_id", account -> account.pairId)
            .addColumn("sequence", account -> account.start.sequence())
            .addColumn("timestamp_nanos", account -> account.start.timestampNanos())
            .addColumn("base", account -> account.baseChange)
            .addColumn("quote", account -> account.quoteChange);

    private BatchWriter() {}

    /** The cursors come first, so a second writer of a pair waits for their row locks and then stores nothing. */
    static void writeBatch(Connection connection, Batch batch) throws SQLException {
        List<CursorChange> cursors = new ArrayList<>(batch.cursorsByPairId.values());
        if (cursors.isEmpty()) {
            return;
        }
        Database.beginTransaction(connection);
        if (MOVE_CURSORS.executeUpdate(connection, cursors) != cursors.size()) {
            throw new SQLTransactionRollbackException("another sink has stored outcomes of the same pair", "40001");
        }
        // Rows in key order touch fewer index pages.
        List<OrderChange> orders = new ArrayList<>(batch.orders.values());
        orders.sort(Comparator.comparing(
                OrderChange::lastOutcome,
                Comparator.comparingInt(Report::pairId).thenComparingLong(Report::orderId)));
        batch.deletedOrders.sort(Comparator.comparingInt(OrderKey::pairId).thenComparingLong(OrderKey::orderId));
        INSERT_TRADES.executeUpdate(connection, batch.trades);
        UPSERT_CANDLES.executeUpdate(connection, batch.trades);
        UPSERT_ACCOUNTS.executeUpdate(connection, List.copyOf(batch.accounts.values()));
        INSERT_ORDERS.executeUpdate(
                connection, orders.stream().filter(OrderChange::inserted).toList());
        UPSERT_ORDERS.executeUpdate(
                connection, orders.stream().filter(order -> !order.inserted()).toList());
        DELETE_ORDERS.executeUpdate(connection, batch.deletedOrders);
        UPSERT_RELEASED_IDS.executeUpdate(connection, List.copyOf(batch.releaseSequences.entrySet()));
        INSERT_TRANSFERS.executeUpdate(connection, batch.transfers);
        connection.commit();
    }

    private static BulkStatement<OrderChange> createOrderStatement(String conflictClause) {
        return new BulkStatement<OrderChange>("""
                    INSERT INTO beacon.orders
                    SELECT pair_id, order_id, account_id, client_order_id, %s, %s, nullif(price, 0) * tick_size,
                        quantity * lot_size, filled_quantity * lot_size,
                        CASE WHEN cancelled = 1 THEN 'CANCELLED' WHEN filled_quantity = quantity THEN 'FILLED' ELSE 'OPEN' END,
                        CASE cancelled WHEN 1 THEN %s END,
                        beacon.convert_to_time(first_timestamp_nanos), beacon.convert_to_time(timestamp_nanos), sequence
                    FROM input JOIN beacon.pairs USING (pair_id)
                    %s
                    """.formatted(
                                formatEnumName("side", Side.values()),
                                formatEnumName("order_type", OrderType.values()),
                                formatEnumName("reason", OutcomeReason.values()),
                                conflictClause))
                .addColumn("pair_id", order -> order.lastOutcome().pairId())
                .addColumn("order_id", order -> order.lastOutcome().orderId())
                .addColumn("account_id", order -> order.lastOutcome().accountId())
                .addColumn("client_order_id", OrderChange::getClientOrderId)
                .addColumn("side", order -> getOrdinal(order.lastOutcome().side()))
                .addColumn("order_type", order -> getOrdinal(order.lastOutcome().orderType()))
                .addColumn("price", OrderChange::price)
                .addColumn("quantity", OrderChange::getQuantity)
                .addColumn("filled_quantity", order -> order.lastOutcome().filledQuantity())
                .addColumn("cancelled", order -> order.isCancelled() ? 1 : 0)
                .addColumn("reason", order -> getOrdinal(getCancelReason(order.lastOutcome())))
                .addColumn("first_timestamp_nanos", OrderChange::firstTimestampNanos)
                .addColumn("timestamp_nanos", order -> order.lastOutcome().timestampNanos())
                .addColumn("sequence", order -> order.lastOutcome().sequence());
    }

    private static OutcomeReason getCancelReason(Report outcome) {
        return outcome.outcomeType() == OutcomeType.ACCEPTED ? OutcomeReason.REQUESTED : outcome.reason();
    }

    /** Returns an SQL expression for the name of the constant whose ordinal is in columnName. */
    private static String formatEnumName(String columnName, Enum<?>[] constants) {
        return Stream.of(constants).map(Enum::name).collect(joining(",", "('{", "}'::text[])[" + columnName + " + 1]"));
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is not stored.
    private static long getOrdinal(Enum<?> constant) {
        return constant.ordinal();
    }
}
