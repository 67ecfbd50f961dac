package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.client.Order;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;

/**
 * Thirty minutes of Bitstamp's BTC/USD order events as commands, in ticks of 1 USD and lots of 1e-8 BTC, with the
 * exchange's own trades and final book. The capture is published by the ob-analytics project.
 */
final class BitstampCapture {
    /** The capture ends with one synthetic "deleted" row for each order that was still resting. */
    private static final int FINAL_ROW_COUNT = 6518;
    /** In the initial snapshot, but without live events; later trades execute through their prices. */
    private static final Set<Long> STALE_ORDER_IDS = Set.of(2002347646152704L, 2002347642003458L);
    /** Market orders that were sized in USD, and so have volume 0 in the capture. */
    private static final Map<Long, Long> QUANTITIES_BY_ORDER_ID =
            Map.of(2002351232385027L, 6377L, 2002354918830080L, 6380L);

    /** A new order, or a cancel if order is null. */
    record Command(long orderId, Side side, Order order) {}

    record Trade(long takerOrderId, long makerOrderId, long price, long quantity) {}

    final List<Trade> trades = new ArrayList<>();
    final Set<Long> tradedOrderIds = new HashSet<>();
    final List<Command> commands = new ArrayList<>();
    final Set<Long> restingOrderIds = new HashSet<>();

    private final Set<Long> omittedOrderIds = new HashSet<>(STALE_ORDER_IDS);

    BitstampCapture(Path directory) throws IOException {
        Files.readAllLines(directory.resolve("trades.csv")).stream()
                .skip(1)
                .forEach(line -> addTrade(line.split(",", -1)));
        List<String[]> rows;
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(directory.resolve("orders.csv.gz"))), UTF_8))) {
            rows = reader.lines().skip(1).map(line -> line.split(",", -1)).toList();
        }
        rows.subList(0, rows.size() - FINAL_ROW_COUNT).forEach(this::addCommand);
        rows.subList(rows.size() - FINAL_ROW_COUNT, rows.size())
                .forEach(row -> restingOrderIds.add(Long.parseLong(row[0])));
        restingOrderIds.removeAll(omittedOrderIds);
    }

    /** Columns: trade_id, timestamp, exchange_timestamp, price, amount, buy_order_id, sell_order_id, side. */
    private void addTrade(String[] row) {
        boolean takerBuys = row[7].equals("buy");
        long takerOrderId = Long.parseLong(row[takerBuys ? 5 : 6]);
        long makerOrderId = Long.parseLong(row[takerBuys ? 6 : 5]);
        trades.add(new Trade(takerOrderId, makerOrderId, parseTicks(row[3]), parseLots(row[4])));
        tradedOrderIds.addAll(List.of(takerOrderId, makerOrderId));
    }

    /** Columns: id, timestamp, exchange_timestamp, price, volume, action, direction. */
    private void addCommand(String[] row) {
        long orderId = Long.parseLong(row[0]);
        Side side = row[6].equals("bid") ? Side.BUY : Side.SELL;
        if (row[5].equals("created") && side == Side.BUY && parseTicks(row[3]) == 0) {
            omittedOrderIds.add(orderId); // Beacon requires a positive limit price.
        }
        if (omittedOrderIds.contains(orderId)) {
            return;
        }
        if (row[5].equals("created")) {
            long quantity = QUANTITIES_BY_ORDER_ID.getOrDefault(orderId, parseLots(row[4]));
            commands.add(new Command(orderId, side, createOrder(orderId, side, parseTicks(row[3]), quantity)));
        } else if (row[5].equals("deleted")) {
            commands.add(new Command(orderId, side, null));
        }
    }

    /** The capture has no order flags. An order that never trades is taken as post-only. */
    private Order createOrder(long orderId, Side side, long price, long quantity) {
        if (price == 0) {
            return Order.createMarketOrder(orderId, side, quantity);
        }
        Order order = Order.createLimitOrder(orderId, side, price, quantity);
        return tradedOrderIds.contains(orderId) ? order : order.withOrderType(OrderType.POST_ONLY);
    }

    private static long parseTicks(String usd) {
        return new BigDecimal(usd).longValueExact();
    }

    private static long parseLots(String btc) {
        return new BigDecimal(btc).movePointRight(8).longValueExact();
    }
}
