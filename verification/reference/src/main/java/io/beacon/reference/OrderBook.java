package io.beacon.reference;

import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The resting orders of a pair, by price-time priority and by account. */
final class OrderBook {
    // Price levels, best first.
    private final NavigableMap<Long, PriceLevel> bids = new TreeMap<>(Comparator.reverseOrder());
    private final NavigableMap<Long, PriceLevel> asks = new TreeMap<>();
    /** accountId to clientOrderId to order. */
    private final Int2ObjectHashMap<Long2ObjectHashMap<Order>> ordersByAccount = new Int2ObjectHashMap<>();

    private final Allowances allowances;
    private long insertionCount;
    private long unfundedOrderCount;
    private long orderCount;
    private long lastTradePrice;
    /** The quantity of all orders ever added, up to Long.MAX_VALUE. It spares the visit for a larger fill-or-kill order. */
    private long addedQuantity;

    OrderBook(Allowances allowances) {
        this.allowances = allowances;
    }

    void addOrder(Order order) {
        order.insertionNumber = ++insertionCount;
        getLevels(order.side)
                .computeIfAbsent(order.price, price -> new PriceLevel())
                .addOrder(order);
        getAccountOrders(order.session.accountId).put(order.clientOrderId, order);
        orderCount++;
        unfundedOrderCount += order.funded ? 0 : 1;
        allowances.updateReservation(order);
        addedQuantity += Math.min(order.quantity, Long.MAX_VALUE - addedQuantity);
    }

    void removeOrder(Order order) {
        PriceLevel level = Objects.requireNonNull(order.level);
        level.removeOrder(order);
        order.insertionNumber = 0;
        if (level.getOldestOrder() == null) {
            getLevels(order.side).remove(order.price);
        }
        getAccountOrders(order.session.accountId).remove(order.clientOrderId);
        orderCount--;
        unfundedOrderCount -= order.funded ? 0 : 1;
        allowances.updateReservation(order);
    }

    /** Returns whether the funds check is on, and an order from before it still rests. */
    boolean hasUnfundedOrders() {
        return allowances.isCheckEnabled() && unfundedOrderCount > 0;
    }

    void changeClientOrderId(Order order, long clientOrderId) {
        Long2ObjectHashMap<Order> accountOrders = getAccountOrders(order.session.accountId);
        accountOrders.remove(order.clientOrderId);
        order.clientOrderId = clientOrderId;
        accountOrders.put(clientOrderId, order);
    }

    @Nullable
    Order findOrder(int accountId, long clientOrderId) {
        return getAccountOrders(accountId).get(clientOrderId);
    }

    /** Returns a copy of the account's orders, in the order in which they entered the book. */
    List<Order> listOrders(int accountId) {
        List<Order> orders = new ArrayList<>(getAccountOrders(accountId).values());
        orders.sort(Comparator.comparingLong(order -> order.insertionNumber));
        return orders;
    }

    int getAccountOrderCount(int accountId) {
        return getAccountOrders(accountId).size();
    }

    long getOrderCount() {
        return orderCount;
    }

    /** Returns whether taker would cross the book if its price were limitPrice. */
    boolean crossesBook(Order taker, long limitPrice) {
        NavigableMap<Long, PriceLevel> levels = getOppositeLevels(taker);
        return !levels.isEmpty() && isWithinLimit(taker, limitPrice, levels.firstKey());
    }

    /** Returns the opposite order with the highest priority; the opposite side must not be empty. */
    Order getBestMaker(Order taker) {
        return Objects.requireNonNull(
                getOppositeLevels(taker).firstEntry().getValue().getOldestOrder());
    }

    @Nullable
    Order findBestOrder(Side side) {
        return getLevels(side).isEmpty()
                ? null
                : getLevels(side).firstEntry().getValue().getOldestOrder();
    }

    boolean isCrossed() {
        return !bids.isEmpty() && !asks.isEmpty() && bids.firstKey() >= asks.firstKey();
    }

    /** Returns the orders in price-time priority. */
    ArrayDeque<Order> listUncancelledOrders(Side side) {
        ArrayDeque<Order> orders = new ArrayDeque<>();
        for (PriceLevel level : getLevels(side).values()) {
            for (Order order = level.getOldestOrder(); order != null; order = order.newerOrder) {
                if (!order.isCancelled()) {
                    orders.add(order);
                }
            }
        }
        return orders;
    }

    long getLastTradePrice() {
        return lastTradePrice;
    }

    void recordTrade(long price) {
        lastTradePrice = price;
    }

    /** Returns the reference of the price band from the orders that pass filter; 0 without such an order or a trade. */
    long computeReferencePrice(Predicate<Order> filter) {
        long bid = findBestPrice(Side.BUY, filter);
        long ask = findBestPrice(Side.SELL, filter);
        if (lastTradePrice == 0 && bid != 0 && ask != 0) {
            return bid + (ask - bid) / 2;
        }
        if (bid > lastTradePrice) {
            return bid;
        }
        return ask != 0 && (lastTradePrice == 0 || ask < lastTradePrice) ? ask : lastTradePrice;
    }

    private long findBestPrice(Side side, Predicate<Order> filter) {
        for (PriceLevel level : getLevels(side).values()) {
            for (Order order = level.getOldestOrder(); order != null; order = order.newerOrder) {
                if (filter.test(order)) {
                    return order.price;
                }
            }
        }
        return 0;
    }

    /** Considers only the first maxOrderCount opposite orders. */
    boolean canFillCompletely(Order taker, long maxOrderCount) {
        if (taker.quantity > addedQuantity) {
            return false;
        }
        long missingQuantity = taker.quantity;
        long visitedCount = 0;
        for (Map.Entry<Long, PriceLevel> level : getOppositeLevels(taker).entrySet()) {
            if (!isWithinLimit(taker, taker.price, level.getKey()) || !taker.isWithinBand(level.getKey())) {
                return false;
            }
            for (Order maker = level.getValue().getOldestOrder(); maker != null; maker = maker.newerOrder) {
                if (++visitedCount > maxOrderCount) {
                    return false;
                }
                if (maker.isCancelled()) {
                    continue;
                }
                if (maker.session.accountId != taker.session.accountId) {
                    missingQuantity -= maker.getRemainingQuantity();
                } else if (taker.selfTradePrevention != SelfTradePrevention.CANCEL_MAKER) {
                    return false;
                }
                if (missingQuantity <= 0) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isWithinLimit(Order taker, long limitPrice, long makerPrice) {
        if (taker.isMarketOrder()) {
            return true;
        }
        return taker.side == Side.BUY ? makerPrice <= limitPrice : makerPrice >= limitPrice;
    }

    private NavigableMap<Long, PriceLevel> getLevels(Side side) {
        return side == Side.BUY ? bids : asks;
    }

    private NavigableMap<Long, PriceLevel> getOppositeLevels(Order taker) {
        return taker.side == Side.BUY ? asks : bids;
    }

    private Long2ObjectHashMap<Order> getAccountOrders(int accountId) {
        return ordersByAccount.computeIfAbsent(accountId, (int key) -> new Long2ObjectHashMap<>());
    }
}
