package io.beacon.sink;

import io.beacon.client.Report;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** The changes of one transaction. An order has one change however many outcomes it had. */
final class Batch {
    record Trade(Report maker, long makerFee, Report taker, long takerFee) {}

    record OrderKey(int pairId, long orderId) {}

    /**
     * @param price 0 for a market order, and if the batch has only fills, which do not carry the order's price
     * @param inserted whether the order was placed in this batch, and so has no row yet
     */
    record OrderChange(Report lastOutcome, long price, long firstTimestampNanos, boolean inserted) {
        boolean isCancelled() {
            return lastOutcome.outcomeType() == OutcomeType.CANCELLED || isAckOf(EntryType.CANCEL);
        }

        long getClientOrderId() {
            return isAckOf(EntryType.REPLACE) && lastOutcome.relatedId() != 0
                    ? lastOutcome.relatedId()
                    : lastOutcome.clientOrderId();
        }

        long getQuantity() {
            return lastOutcome.outcomeType() == OutcomeType.FILL
                    ? lastOutcome.filledQuantity() + lastOutcome.remainingQuantity()
                    : lastOutcome.quantity();
        }

        private boolean isAckOf(EntryType type) {
            return lastOutcome.outcomeType() == OutcomeType.ACCEPTED && lastOutcome.entryType() == type;
        }
    }

    /** storedSequence is the value that the database must have before this batch. */
    record CursorChange(int pairId, long storedSequence, Cursor cursor) {}

    final List<Trade> trades = new ArrayList<>();
    final List<Report> transfers = new ArrayList<>();
    final Map<OrderKey, OrderChange> orders = new HashMap<>();
    final List<OrderKey> deletedOrders = new ArrayList<>();
    final Int2ObjectHashMap<CursorChange> cursorsByPairId = new Int2ObjectHashMap<>();

    private final boolean keepsUnfilledOrders;

    Batch(boolean keepsUnfilledOrders) {
        this.keepsUnfilledOrders = keepsUnfilledOrders;
    }

    int getRowCount() {
        return trades.size() + transfers.size() + orders.size() + deletedOrders.size();
    }

    void addTrade(Cursor cursor, Report maker, Report taker) {
        trades.add(new Trade(maker, cursor.computeFee(maker), taker, cursor.computeFee(taker)));
        changeOrder(maker, false);
        changeOrder(taker, false);
    }

    /** Takes any outcome except a fill. */
    void addOutcome(Report outcome) {
        if (outcome.outcomeType() == OutcomeType.CANCELLED) {
            changeOrder(outcome, false);
        } else if (outcome.outcomeType() == OutcomeType.ACCEPTED) {
            switch (outcome.entryType()) {
                case NEW_ORDER -> changeOrder(outcome, true);
                case CANCEL, REPLACE -> changeOrder(outcome, false);
                case GRANT_FUNDS, RECALL_FUNDS -> {
                    // The ack of a repeated transfer names the entry of the first one.
                    if (outcome.orderId() == outcome.entrySequence()) {
                        transfers.add(outcome);
                    }
                }
                default -> {}
            }
        }
    }

    void moveCursor(int pairId, Cursor previous, Cursor next) {
        CursorChange change = cursorsByPairId.get(pairId);
        long storedSequence = change == null ? previous.sequence() : change.storedSequence();
        cursorsByPairId.put(pairId, new CursorChange(pairId, storedSequence, next));
    }

    private void changeOrder(Report outcome, boolean placed) {
        OrderKey key = new OrderKey(outcome.pairId(), outcome.orderId());
        OrderChange previous = orders.remove(key);
        long price = outcome.outcomeType() == OutcomeType.FILL ? 0 : outcome.price();
        OrderChange change = previous == null
                ? new OrderChange(outcome, price, outcome.timestampNanos(), placed)
                : new OrderChange(
                        outcome,
                        price == 0 ? previous.price() : price,
                        previous.firstTimestampNanos(),
                        previous.inserted());
        if (keepsUnfilledOrders || !change.isCancelled() || outcome.filledQuantity() > 0) {
            orders.put(key, change);
        } else if (!change.inserted()) {
            deletedOrders.add(key);
        }
    }
}
