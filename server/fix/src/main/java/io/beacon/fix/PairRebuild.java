package io.beacon.fix;

import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quickfix.field.OrdStatus;

/**
 * Recomputes a session's orders on a pair that has lost entries, from the reported outcomes that remain in its chain. Those are a
 * prefix of the chain. An outcome that does not show by itself whether it is in that prefix waits for a {@link ReportedOutcomeSearch}.
 */
final class PairRebuild {
    /** A copy of an outcome, and the action that reports it. */
    record ReplayedOutcome(OutcomeDecoder fields, Runnable reportAction) {
        long sequence() {
            return fields.sequence();
        }

        long timestampNanos() {
            return fields.timestampNanos();
        }
    }

    static final int OUTCOME_BYTES = 320;

    /** With this many undecided outcomes, a search starts before the end of the rebuild. */
    static final int BACKLOG_OUTCOME_COUNT = 256;

    private static final int ORDER_BYTES = 288;

    final int pairId;
    final long lostCursor;

    /** How far a timestamp of the pair's current history can be below an earlier one. */
    final long maxTimestampDecreaseNanos;

    /** The open orders of other protocols for which the session has no room. It is complete after {@link #listCorrections}. */
    final UnstoredOrders unstoredOrders = new UnstoredOrders();

    /** The outcomes that follow the applied ones. Once {@link #needsSearch} is false, they have not been reported. */
    final Deque<ReplayedOutcome> undecidedOutcomes = new ArrayDeque<>();

    /** The transaction of the session's log at which a forward search continues. */
    long matchedTransactionSequence = 1;

    /** The cursor of a login that a search has found. An outcome up to it is new if its timestamp exceeds maxSkippedTimestampNanos. */
    long loginCursor;

    long maxSkippedTimestampNanos = Long.MAX_VALUE;

    // Of the applied outcomes.
    long lastSequence;
    long lastTimestampNanos;
    long lastEntrySequence;

    private final TradingState state;
    private final long firstUnresolvedRequestSequence;
    private final long nextRequestSequence;

    /** The outcomes up to this sequence need no report. */
    private long reportedSequence;

    /** The last outcome that a search has compared with the log. */
    private long searchedSequence;

    /** The session's own open orders, and all orders that state has as open. */
    private final Map<Long, Order> ordersById = new TreeMap<>();

    /** The open orders of other protocols that state lacks. */
    private final Map<Long, Order> foreignOrdersById = new TreeMap<>();

    PairRebuild(TradingState state, int pairId, long lostCursor, long maxTimestampDecreaseNanos) {
        this.state = state;
        this.pairId = pairId;
        this.lostCursor = lostCursor;
        this.maxTimestampDecreaseNanos = maxTimestampDecreaseNanos;
        firstUnresolvedRequestSequence = state.getFirstUnresolvedRequestSequence();
        nextRequestSequence = state.getNextRequestSequence();
    }

    /** Returns false, with no effect, for an outcome that is known to be unreported. It ends the rebuild. */
    boolean tryAddOutcome(ReplayedOutcome replayed) {
        OutcomeDecoder outcome = replayed.fields();
        if (hasUnreportedOutcome() || isUnreported(outcome) || isNewerThanLoginCursor(outcome)) {
            return false;
        }
        undecidedOutcomes.addLast(replayed);
        // A command that has its result is never submitted again, so its ack precedes the loss.
        boolean resolvedAck = outcome.outcomeType() == OutcomeType.ACCEPTED
                && TradingState.changesOrder(outcome)
                && outcome.requestSequence() < firstUnresolvedRequestSequence;
        applyOutcomesUpTo(resolvedAck ? outcome.sequence() : reportedSequence);
        return true;
    }

    boolean isNewerThanLoginCursor(OutcomeDecoder outcome) {
        return outcome.sequence() <= loginCursor && outcome.timestampNanos() > maxSkippedTimestampNanos;
    }

    boolean needsSearch() {
        return !undecidedOutcomes.isEmpty() && !hasUnreportedOutcome();
    }

    boolean hasBacklog() {
        return undecidedOutcomes.size() >= BACKLOG_OUTCOME_COUNT && needsSearch();
    }

    /** Of the outcomes up to lastSearchedSequence, the log has those up to lastReportedSequence. */
    void applySearchResult(long lastReportedSequence, long lastSearchedSequence) {
        searchedSequence = lastSearchedSequence;
        applyOutcomesUpTo(lastReportedSequence);
    }

    /** Returns the orders whose state differs from the session's. An order that the pair has lost is cancelled. */
    List<Order> listCorrections() {
        List<Order> corrections = new ArrayList<>();
        for (Order known : state.orders.listOpenOrders(order -> order.pairId == pairId)) {
            Order actual = ordersById.remove(known.orderId);
            if (actual == null) {
                Order lost = createCorrection(known, known);
                lost.status = OrdStatus.CANCELED;
                lost.filledQuantity = 0;
                lost.observedQuantity = 0;
                lost.observedNotional = BigInteger.ZERO;
                corrections.add(lost);
            } else if (!actual.hasSameState(known)) {
                corrections.add(createCorrection(known, actual));
            }
        }
        Map<Long, Order> closedOrders = state.orders.retiredIds.listFinalStates(pairId);
        ordersById.forEach((orderId, actual) ->
                corrections.add(createCorrection(closedOrders.getOrDefault(orderId, actual), actual)));
        long nextNumber = state.getNextOrderNumber();
        int addedCount = 0;
        for (Order actual : foreignOrdersById.values()) {
            if (state.orders.canStoreForeignOrder(addedCount)) {
                Order identity = new Order(nextNumber + addedCount++, pairId, Long.toString(actual.clientOrderId));
                corrections.add(createCorrection(identity, actual));
            } else {
                unstoredOrders.addOrder(actual);
            }
        }
        return corrections;
    }

    long getHeapBytes() {
        return (long) ORDER_BYTES * (ordersById.size() + foreignOrdersById.size())
                + (long) OUTCOME_BYTES * undecidedOutcomes.size();
    }

    private boolean hasUnreportedOutcome() {
        return !undecidedOutcomes.isEmpty() && undecidedOutcomes.getFirst().sequence() <= searchedSequence;
    }

    /** Each condition holds for no outcome up to the lost cursor of the session's history. A false result proves nothing. */
    private boolean isUnreported(OutcomeDecoder outcome) {
        boolean ack = outcome.outcomeType() == OutcomeType.ACCEPTED || outcome.outcomeType() == OutcomeType.REJECTED;
        return outcome.sequence() > lostCursor
                || (ack
                        && outcome.requestSequence() >= firstUnresolvedRequestSequence
                        && outcome.requestSequence() < nextRequestSequence)
                || exceedsReportedFills(outcome);
    }

    private void applyOutcomesUpTo(long sequence) {
        reportedSequence = Math.max(reportedSequence, sequence);
        while (!undecidedOutcomes.isEmpty() && undecidedOutcomes.getFirst().sequence() <= reportedSequence) {
            OutcomeDecoder outcome = undecidedOutcomes.removeFirst().fields();
            lastSequence = outcome.sequence();
            lastTimestampNanos = outcome.timestampNanos();
            lastEntrySequence = outcome.entrySequence();
            if (TradingState.changesOrder(outcome)) {
                updateOrder(outcome);
            }
        }
    }

    /** An order's filledQuantity never decreases within a history, so such an outcome is unreported. */
    private boolean exceedsReportedFills(OutcomeDecoder outcome) {
        Order known = outcome.outcomeType() == OutcomeType.FILL
                ? state.orders.findOpenOrder(pairId, outcome.orderId())
                : null;
        return known != null && outcome.filledQuantity() > known.filledQuantity;
    }

    private static Order createCorrection(Order identity, Order actual) {
        Order correction = new Order(identity.number, identity.pairId, identity.clOrdId);
        correction.account = identity.account;
        correction.historyTag = identity.historyTag;
        correction.copyState(actual);
        return correction;
    }

    private void updateOrder(OutcomeDecoder outcome) {
        long clientOrderId = outcome.clientOrderId();
        boolean known = state.orders.findOpenOrder(pairId, outcome.orderId()) != null;
        if (state.isOwnPlacement(outcome) || (known && TradingState.isPlacement(outcome))) {
            ordersById.put(
                    outcome.orderId(), new Order(clientOrderId & 0xFFFF_FFFFL, pairId, Long.toString(clientOrderId)));
        }
        Order order = ordersById.get(outcome.orderId());
        if (order == null) {
            updateForeignOrder(outcome);
            return;
        }
        order.applyOutcome(outcome);
        if (order.isClosed() && !known) {
            ordersById.remove(order.orderId);
        }
    }

    private void updateForeignOrder(OutcomeDecoder outcome) {
        Order followed = foreignOrdersById.remove(outcome.orderId());
        Order order = followed != null ? followed : new Order(0, pairId, "");
        order.applyOutcome(outcome);
        if (followed == null
                && !(TradingState.isPlacement(outcome)
                        && state.orders.canStoreForeignOrder(foreignOrdersById.size()))) {
            unstoredOrders.recordOutcome(order, outcome, false);
        } else if (!order.isClosed()) {
            foreignOrdersById.put(order.orderId, order);
        }
    }
}
