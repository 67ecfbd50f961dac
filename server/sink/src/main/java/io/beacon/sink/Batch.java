package io.beacon.sink;

import io.beacon.client.Report;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The changes of one transaction. An order has one change however many outcomes it had. */
final class Batch {
    record Trade(Report maker, Report taker) {}

    record OrderKey(int pairId, long orderId) {}

    record ClientOrderKey(int accountId, long clientOrderId, int pairId) {}

    /**
     * @param price 0 for a market order, and if the batch has only fills, which do not carry the order's price
     * @param inserted whether the order was placed in this batch, and so has no row yet
     */
    record OrderChange(Report lastOutcome, long price, long firstTimestampNanos, boolean inserted) {
        boolean isCancelled() {
            return isCancellation(lastOutcome);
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

    /** start precedes the account's first outcome in this batch. The amounts are lots and quote units. */
    static final class AccountChange {
        final int pairId;
        final int accountId;
        final Cursor start;
        long baseChange;
        long quoteChange;

        AccountChange(int pairId, int accountId, Cursor start) {
            this.pairId = pairId;
            this.accountId = accountId;
            this.start = start;
        }

        void addFunds(long base, long quote) {
            baseChange += base;
            quoteChange += quote;
        }
    }

    final Long2ObjectHashMap<AccountChange> accounts = new Long2ObjectHashMap<>();
    final List<Trade> trades = new ArrayList<>();
    final List<Report> transfers = new ArrayList<>();
    final Map<OrderKey, OrderChange> orders = new HashMap<>();
    final List<OrderKey> deletedOrders = new ArrayList<>();
    final Map<ClientOrderKey, Long> releaseSequences = new LinkedHashMap<>();
    final Int2ObjectHashMap<CursorChange> cursorsByPairId = new Int2ObjectHashMap<>();

    static boolean isCancellation(Report outcome) {
        return outcome.outcomeType() == OutcomeType.CANCELLED
                || (outcome.isAccepted() && outcome.entryType() == EntryType.CANCEL);
    }

    AccountChange addAccount(int pairId, int accountId, Cursor cursor) {
        return accounts.computeIfAbsent(
                (long) pairId << Integer.SIZE | accountId, (long key) -> new AccountChange(pairId, accountId, cursor));
    }

    int getRowCount() {
        return trades.size()
                + transfers.size()
                + orders.size()
                + deletedOrders.size()
                + releaseSequences.size()
                + accounts.size();
    }

    void addTrade(Cursor cursor, Report maker, Report taker) {
        trades.add(new Trade(maker, taker));
        addFill(cursor, maker);
        addFill(cursor, taker);
        if (maker.getFee() != 0 || taker.getFee() != 0) {
            boolean takerBuys = taker.side() == Side.BUY;
            addAccount(taker.pairId(), Records.FEE_ACCOUNT_ID, cursor)
                    .addFunds((takerBuys ? taker : maker).getFee(), (takerBuys ? maker : taker).getFee());
        }
    }

    private void addFill(Cursor cursor, Report fill) {
        changeOrder(fill, false);
        if (cursor.fundsCheck()) {
            AccountChange account = addAccount(fill.pairId(), fill.accountId(), cursor);
            long cost = Math.multiplyExact(fill.price(), fill.quantity());
            if (fill.side() == Side.BUY) {
                account.addFunds(fill.quantity() - fill.getFee(), -cost);
            } else {
                account.addFunds(-fill.quantity(), cost - fill.getFee());
            }
        }
    }

    /** Leaves no row for the order that outcome has ended. */
    void removeOrder(Report outcome) {
        OrderKey key = new OrderKey(outcome.pairId(), outcome.orderId());
        releaseClientOrderId(outcome);
        OrderChange previous = orders.remove(key);
        if (previous == null || !previous.inserted()) {
            deletedOrders.add(key);
        }
    }

    /** Takes any outcome except a fill. */
    void addOutcome(Cursor cursor, Report outcome) {
        if (outcome.outcomeType() == OutcomeType.CANCELLED || outcome.outcomeType() == OutcomeType.REPLACED) {
            changeOrder(outcome, false);
        } else if (outcome.outcomeType() == OutcomeType.ACCEPTED) {
            switch (outcome.entryType()) {
                case NEW_ORDER -> changeOrder(outcome, true);
                case CANCEL -> changeOrder(outcome, false);
                case REPLACE -> {
                    changeOrder(outcome, false);
                    if (outcome.relatedId() != 0 && outcome.relatedId() != outcome.clientOrderId()) {
                        releaseClientOrderId(outcome);
                    }
                }
                case GRANT_FUNDS, RECALL_FUNDS -> {
                    // The ack of a repeated transfer names the entry of the first one.
                    if (outcome.orderId() == outcome.entrySequence()) {
                        transfers.add(outcome);
                        int sign = outcome.entryType() == EntryType.GRANT_FUNDS ? 1 : -1;
                        addAccount(outcome.pairId(), (int) outcome.relatedId(), cursor)
                                .addFunds(sign * outcome.filledQuantity(), sign * outcome.remainingQuantity());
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

    /** Records that the last order with the clientOrderId of outcome has no row under that identifier. */
    private void releaseClientOrderId(Report outcome) {
        releaseSequences.put(
                new ClientOrderKey(outcome.accountId(), outcome.clientOrderId(), outcome.pairId()), outcome.sequence());
    }

    private void changeOrder(Report outcome, boolean placed) {
        OrderKey key = new OrderKey(outcome.pairId(), outcome.orderId());
        OrderChange previous = orders.get(key);
        long price = outcome.outcomeType() == OutcomeType.FILL ? 0 : outcome.price();
        OrderChange change = previous == null
                ? new OrderChange(outcome, price, outcome.timestampNanos(), placed)
                : new OrderChange(
                        outcome,
                        price == 0 ? previous.price() : price,
                        previous.firstTimestampNanos(),
                        previous.inserted());
        orders.put(key, change);
    }
}
