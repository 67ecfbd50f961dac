package io.beacon.reference;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The section "Scans" of docs/matching-rules.md. */
final class AccountScans {
    static final int MAX_STEPS_PER_ENTRY = 1_024;

    /** An order that has left the book, or has entered it again, is no longer in the pass. */
    private record Visit(Order order, long insertionNumber) {
        boolean isObsolete() {
            return order.insertionNumber != insertionNumber;
        }
    }

    private static final class Scan {
        final ArrayDeque<Visit> visits = new ArrayDeque<>();
        boolean repeats;
    }

    private final OrderBook book;
    private final OutcomePublisher publisher;
    private final Map<Integer, Scan> scansByAccountId = new HashMap<>();
    private final Set<Integer> queuedAccountIds = new LinkedHashSet<>();
    private EntryType entryType = EntryType.NULL_VAL;
    private int rulesVersion;
    private long remainingStepCount;
    private long entrySequence;

    AccountScans(OrderBook book, OutcomePublisher publisher) {
        this.book = book;
        this.publisher = publisher;
    }

    /** The expiry of deadlines before an entry begins as a SESSION_TIMEOUT with that entry's sequence. */
    void beginEntry(long entrySequence, EntryType entryType, int rulesVersion) {
        this.entrySequence = entrySequence;
        this.entryType = entryType;
        this.rulesVersion = rulesVersion;
        remainingStepCount = rulesVersion >= 2 ? MAX_STEPS_PER_ENTRY : Long.MAX_VALUE;
    }

    int getRulesVersion() {
        return rulesVersion;
    }

    /** Returns false if the entry has no step left. */
    boolean tryConsumeStep() {
        if (remainingStepCount == 0) {
            return false;
        }
        remainingStepCount--;
        return true;
    }

    boolean hasQueuedScans() {
        return !queuedAccountIds.isEmpty();
    }

    void cancelOrders(int accountId, Predicate<Order> filter, OutcomeReason reason) {
        book.listOrders(accountId).stream().filter(filter).forEach(order -> {
            if (order.expiryEntrySequence != entrySequence || reason == OutcomeReason.CANCEL_ALL_AFTER) {
                order.cancelReason = reason;
                order.cancelEntryType = entryType;
            }
            if (entryType == EntryType.SESSION_TIMEOUT) {
                order.expiryEntrySequence = entrySequence;
            }
        });
        requestScan(accountId);
    }

    void cancelSessionOrders(Session session, OutcomeReason reason) {
        cancelOrders(session.accountId, order -> order.session == session, reason);
    }

    void listOrders(Session requester) {
        book.listOrders(requester.accountId).forEach(order -> order.listingRequester = requester);
        requestScan(requester.accountId);
    }

    void cancelAllOrders(OutcomeReason reason) {
        while (book.getOrderCount() > 0 && tryConsumeStep()) {
            Order order = Objects.requireNonNull(
                    book.findBestOrder(book.findBestOrder(Side.BUY) == null ? Side.SELL : Side.BUY));
            if (!publishPendingReports(order)) {
                order.cancelReason = reason;
                order.cancelEntryType = entryType;
                publishPendingReports(order);
            }
        }
    }

    void continueScans() {
        while (remainingStepCount > 0 && hasQueuedScans()) {
            int accountId = queuedAccountIds.iterator().next();
            queuedAccountIds.remove(accountId);
            remainingStepCount--;
            runScan(accountId);
        }
    }

    /** Takes a step of the first queued account, or removes it from the queue if its scan has ended. */
    void advanceFirstQueuedScan() {
        int accountId = queuedAccountIds.iterator().next();
        if (isScanning(accountId)) {
            advanceScan(accountId);
        } else {
            queuedAccountIds.remove(accountId);
        }
    }

    boolean isScanning(int accountId) {
        Scan scan = getScan(accountId);
        return scan.repeats || !scan.visits.isEmpty();
    }

    void advanceScan(int accountId) {
        Visit visit = getScan(accountId).visits.pollFirst();
        if (visit == null) {
            startPass(accountId);
        } else {
            publishPendingReports(visit.order());
        }
    }

    /** Returns whether order had a pending report. */
    boolean publishPendingReports(Order order) {
        Session requester = order.listingRequester;
        if (requester != null) {
            order.listingRequester = null;
            publisher
                    .beginReport(OutcomeType.OPEN_ORDER, order, requester, Placement.RESTING)
                    .entryType(EntryType.LIST_ORDERS);
            publisher.publishInChain(requester);
        }
        if (order.isCancelled()) {
            book.removeOrder(order);
            publisher
                    .beginCancelled(order, Placement.RESTING, order.cancelReason)
                    .entryType(order.cancelEntryType);
            publisher.publishInChain(order.session);
        }
        return requester != null || order.isCancelled();
    }

    private void requestScan(int accountId) {
        if (isScanning(accountId)) {
            getScan(accountId).repeats = true;
        } else {
            startPass(accountId);
            runScan(accountId);
        }
    }

    private void runScan(int accountId) {
        for (; remainingStepCount > 0 && isScanning(accountId); remainingStepCount--) {
            advanceScan(accountId);
        }
        if (isScanning(accountId)) {
            queuedAccountIds.add(accountId);
        }
    }

    private void startPass(int accountId) {
        Scan scan = getScan(accountId);
        scan.repeats = false;
        book.listOrders(accountId).forEach(order -> scan.visits.add(new Visit(order, order.insertionNumber)));
    }

    private Scan getScan(int accountId) {
        Scan scan = scansByAccountId.computeIfAbsent(accountId, key -> new Scan());
        while (!scan.visits.isEmpty() && scan.visits.getFirst().isObsolete()) {
            scan.visits.removeFirst();
        }
        return scan;
    }
}
