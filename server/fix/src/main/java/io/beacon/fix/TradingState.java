package io.beacon.fix;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.util.Objects.requireNonNull;

import io.beacon.gateway.LoginRequest;
import io.beacon.gateway.PairCursor;
import io.beacon.protocol.Rejections;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import quickfix.field.OrdStatus;

/**
 * The durable state of a trading session: its orders, its unanswered requests, and what the session core needs for a
 * resume. It is a function of the logged requests, outcomes, refusals and logins, so recovery applies them again with a
 * listener that does nothing. Requests are answered in the order in which they arrived.
 */
final class TradingState {
    interface Listener {
        /** A request had no effect. */
        default void onFailure(Request request, Failure failure) {}

        default void onStatus(Request request, Order order) {}

        default void onAccountCommand(Request request, OutcomeDecoder ack) {}

        /** A valid list request has its turn. */
        default void onListRequest(Request request) {}

        /** An outcome has changed an order. request is null unless the outcome is its ack. */
        default void onOrderEvent(Order order, @Nullable Request request, OutcomeDecoder outcome) {}
    }

    private static final Failure UNKNOWN_ORDER =
            new Failure(Failure.UNKNOWN_ORDER, false, "ClOrdID (11) names no order that the session remembers");

    private static final Listener RECOVERY_LISTENER = new Listener() {};

    /** An unanswered request with its strings, its order and its command in the session core. */
    private static final int REQUEST_BYTES = 1024;

    final OrderTable orders;
    final MassCancels massCancels = new MassCancels();
    final UnstoredOrders unstoredOrders = new UnstoredOrders();

    @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the capacity of the largest burst.
    private final Deque<Request> requests = new LinkedList<>();

    private final Map<Integer, Long> cursorsByPairId = new TreeMap<>();

    /** The time of the outcome at each cursor, if the session has applied it. */
    private final Long2LongHashMap timestampsByPairId = new Long2LongHashMap(0);

    private final int sessionId;
    private int generation;
    private long nextRequestSequence;
    private int unresolvedCount;
    private int unacknowledgedOrderCount;
    private long orderCount;
    private long answerCount;

    TradingState(int sessionId, int retainedIdCount, int maxStoredOrderCount) {
        this.sessionId = sessionId;
        orders = new OrderTable(retainedIdCount, maxStoredOrderCount);
    }

    /** Returns 0 if it is unknown. */
    private long getCursorTimestampNanos(int pairId) {
        return timestampsByPairId.get(pairId);
    }

    /** Omits a pair that has only refused the session's commands, because a login waits for each pair that it names. */
    List<PairCursor> listResumeCursors() {
        Set<Integer> unresolvedPairIds = requests.stream()
                .filter(Request::isCommand)
                .map(request -> request.pairId)
                .collect(Collectors.toSet());
        List<PairCursor> cursors = new ArrayList<>();
        cursorsByPairId.forEach((pairId, sequence) -> {
            if (sequence > 0 || unresolvedPairIds.contains(pairId)) {
                cursors.add(new PairCursor(pairId, sequence, getCursorTimestampNanos(pairId)));
            }
        });
        return cursors;
    }

    /** Returns the generation of the last login, or 0. */
    int getGeneration() {
        return generation;
    }

    long getNextRequestSequence() {
        return nextRequestSequence;
    }

    long getFirstUnresolvedRequestSequence() {
        return nextRequestSequence - unresolvedCount;
    }

    long getNextOrderNumber() {
        return orderCount + 1;
    }

    /** Returns the number of answered requests, including the one whose answer is being reported. */
    long getAnswerCount() {
        return answerCount;
    }

    int getUnansweredCount() {
        return requests.size();
    }

    boolean hasUnansweredMassCancel() {
        return requests.stream()
                .anyMatch(request -> request.type == Request.MASS_CANCEL || request.type == Request.CANCEL_ALL_AFTER);
    }

    boolean isLastRequestAList() {
        return !requests.isEmpty() && requests.getLast().isListRequest();
    }

    int getActiveOrderCount() {
        return orders.getOpenOrderCount() + unacknowledgedOrderCount;
    }

    /** Returns the open orders that filter accepts and that no mass cancel has ended, oldest first. */
    List<Order> listLiveOrders(Predicate<Order> filter) {
        return orders.listOpenOrders(filter.and(order -> !massCancels.coversOrder(order)));
    }

    long getRequestBytes() {
        return (long) REQUEST_BYTES * requests.size();
    }

    long getHeapBytes() {
        return orders.getHeapBytes()
                + massCancels.getHeapBytes()
                + unstoredOrders.getHeapBytes()
                + getRequestBytes()
                + (long) SessionCache.MAP_ENTRY_BYTES * cursorsByPairId.size();
    }

    /** Applies a logged record, without any other effect. */
    void applyRecord(RecordType type, RecordBuffer record) {
        switch (type) {
            case TRADING_CHECKPOINT, TRADING_CHECKPOINT_V2, TRADING_CHECKPOINT_V1 -> decodeState(type, record);
            case UNSTORED_ORDERS -> unstoredOrders.decodeDigests(record);
            case ORDER_CORRECTION -> correctOrder(Order.decodeOrder(record));
            case CURSOR_CORRECTION -> {
                int pairId = record.readInt();
                correctCursor(pairId, record.readLong(), record.readLong(), record.readLong());
                if (record.hasUnreadFields()) {
                    UnstoredOrders rebuilt = new UnstoredOrders();
                    rebuilt.decodeDigests(record);
                    unstoredOrders.replacePair(pairId, rebuilt);
                }
            }
            case REQUEST -> applyRequest(Request.decodeRequest(record), RECOVERY_LISTENER);
            case REQUEST_FOR_CLOSED_ORDER -> {
                Request request = Request.decodeRequest(record);
                request.order = Order.decodeOrder(record);
                applyRequest(request, RECOVERY_LISTENER);
            }
            case RETIRED_ID_CHUNK -> {} // The following checkpoint has its range.
            case OUTCOME -> {
                int pairId = record.readInt();
                OutcomeDecoder outcome = new OutcomeDecoder().wrap(record.bytes, record.position);
                record.position += OUTCOME_LENGTH;
                applyOutcome(pairId, outcome, record.hasUnreadFields() ? record.readLong() : 0, RECOVERY_LISTENER);
            }
            case REFUSAL -> applyRefusal(record.readLong(), new Failure("", false, ""), RECOVERY_LISTENER);
            case CORE_LOGIN -> applyLogin(LoginRecord.decodeLogin(record));
            default -> throw new IllegalStateException("not a trading record: type=" + type);
        }
    }

    /** addedCursors are for pairs that {@link #listResumeCursors} omits. */
    LoginRequest createLoginRequest(
            String apiKey, boolean cancelOnDisconnect, int cancelGraceMillis, List<PairCursor> addedCursors) {
        List<PairCursor> cursors = new ArrayList<>(addedCursors);
        cursors.addAll(listResumeCursors());
        return new LoginRequest(
                apiKey,
                cancelOnDisconnect,
                generation,
                getFirstUnresolvedRequestSequence(),
                unresolvedCount,
                cursors,
                0,
                0,
                0,
                cancelGraceMillis);
    }

    void applyLogin(LoginRecord login) {
        if (unresolvedCount > 0) {
            throw new IllegalStateException("login accepted with unresolvedCount=" + unresolvedCount);
        }
        generation = RequestSequences.getGeneration(login.firstRequestSequence());
        nextRequestSequence = login.firstRequestSequence();
        for (PairCursor cursor : login.cursors()) {
            if (cursor.sequence() > cursorsByPairId.getOrDefault(cursor.pairId(), -1L)) {
                setCursor(cursor.pairId(), cursor.sequence(), cursor.timestampNanos());
                unstoredOrders.recordSkippedOutcomes(cursor.pairId(), cursor.sequence());
            }
        }
    }

    /** Writes the record of a request, before {@link #applyRequest}. */
    void logRequest(Request request, SessionLog log) {
        Order order = request.isCommand() ? null : findNamedOrder(request);
        if (order != null && order.isClosed()) {
            RecordBuffer record = log.beginRecord(RecordType.REQUEST_FOR_CLOSED_ORDER);
            request.encodeRequest(record);
            order.encodeOrder(record);
        } else {
            request.encodeRequest(log.beginRecord(RecordType.REQUEST));
        }
    }

    /** A command takes the next request sequence. */
    void applyRequest(Request request, Listener listener) {
        if (createsOrder(request)) {
            request.order = createOrder(request);
            unacknowledgedOrderCount++;
        } else if (request.order == null) {
            request.order = findNamedOrder(request);
        }
        if (request.reservesClOrdId) {
            orders.activateId(request.clOrdId, request.order);
            orders.usedIdRanges.addId(request.clOrdId);
        }
        if (request.isCommand()) {
            cursorsByPairId.putIfAbsent(request.pairId, 0L);
            nextRequestSequence++;
            unresolvedCount++;
        }
        requests.addLast(request);
        answerLocalRequests(listener);
    }

    void applyRefusal(long requestSequence, Failure failure, Listener listener) {
        if (!isOldestCommand(requestSequence)) {
            throw new IllegalStateException("refusal out of order: requestSequence=" + requestSequence
                    + ", nextRequestSequence=" + nextRequestSequence + ", unresolvedCount=" + unresolvedCount);
        }
        failRequest(removeOldestRequest(), failure, listener);
        answerLocalRequests(listener);
    }

    /** historyTag is that of the order that outcome accepts, or 0. */
    void applyOutcome(int pairId, OutcomeDecoder outcome, long historyTag, Listener listener) {
        setCursor(pairId, outcome.sequence(), outcome.timestampNanos());
        OutcomeType type = outcome.outcomeType();
        boolean ack = type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED;
        // Any other ack answers a client that used the same key through another protocol.
        Request request = ack && isOldestCommand(outcome.requestSequence()) ? removeOldestRequest() : null;
        if (request != null && type == OutcomeType.REJECTED) {
            failRequest(request, createFailure(request, outcome.reason()), listener);
        } else if (request != null
                && request.order != null
                && request.order.orderId != 0
                && request.order.orderId != outcome.orderId()) {
            // Before rules version 3: another session gave the order's client order identifier to another order.
            failRequest(request, createFailure(request, OutcomeReason.UNKNOWN_ORDER), listener);
            updateOrder(pairId, null, outcome, historyTag, listener);
        } else if (request != null && request.isAccountCommand()) {
            if (request.type != Request.QUERY_FUNDS) {
                orders.retireId(request.clOrdId);
            }
            if (request.type == Request.MASS_CANCEL) {
                massCancels.addMassCancel(pairId, request.side, outcome.entrySequence());
            }
            listener.onAccountCommand(request, outcome);
        } else if (changesOrder(outcome)) {
            updateOrder(pairId, request, outcome, historyTag, listener);
        }
        if (type == OutcomeType.ACCEPTED
                && outcome.entryType() == EntryType.MASS_CANCEL
                && outcome.side() == Side.NONE) {
            unstoredOrders.removePair(pairId);
        }
        massCancels.removeFinishedMassCancels(orders);
        answerLocalRequests(listener);
    }

    void correctOrder(Order correction) {
        Order order = orders.findOpenOrder(correction.pairId, correction.orderId);
        if (order == null) {
            order = correction;
            orderCount = Math.max(orderCount, order.number);
            // An order of another protocol is named after its client order identifier, and no request reaches it.
            if (isOwnClientOrderId(order.clientOrderId) || !order.clOrdId.equals(Long.toString(order.clientOrderId))) {
                orders.activateId(order.clOrdId, order);
            }
        }
        order.copyState(correction);
        orders.updateOrder(order);
    }

    void correctCursor(int pairId, long sequence, long timestampNanos, long lastOrderId) {
        setCursor(pairId, sequence, timestampNanos);
        orders.retiredIds.removeLostDetails(pairId, lastOrderId);
        massCancels.removeMassCancelsAfter(pairId, lastOrderId);
        unstoredOrders.forgetFillPrices(pairId, lastOrderId);
    }

    /** Writes the first fields, and adds steps for the others. The state must not change until those have run. */
    void encodeState(RecordBuffer record, StepQueue steps) {
        record.writeInt(generation).writeLong(nextRequestSequence).writeInt(unresolvedCount);
        record.writeInt(unacknowledgedOrderCount)
                .writeLong(orderCount)
                .writeLong(answerCount)
                .writeInt(cursorsByPairId.size());
        cursorsByPairId.forEach((pairId, sequence) -> record.writeInt(pairId).writeLong(sequence));
        CheckpointOrders references = new CheckpointOrders();
        orders.encodeTable(references, record, steps);
        steps.addStep(() -> record.writeInt(requests.size()));
        steps.addSteps(requests, request -> {
            request.encodeRequest(record);
            references.encodeReference(request.order, record);
        });
        steps.addSteps(cursorsByPairId.keySet(), pairId -> record.writeLong(getCursorTimestampNanos(pairId)));
        orders.retiredIds.encodeFirstIds(references, record, steps);
        steps.addStep(() -> {
            orders.retiredIds.encodeStoredRanges(record);
            massCancels.encodeState(record);
            unstoredOrders.encodeState(record);
            orders.usedIdRanges.encodeRanges(record);
            unstoredOrders.encodeMixedOrderIds(record);
        });
    }

    private void decodeState(RecordType type, RecordBuffer record) {
        generation = record.readInt();
        nextRequestSequence = record.readLong();
        unresolvedCount = record.readInt();
        unacknowledgedOrderCount = record.readInt();
        orderCount = record.readLong();
        answerCount = record.readLong();
        cursorsByPairId.clear();
        for (int count = record.readInt(); count > 0; count--) {
            cursorsByPairId.put(record.readInt(), record.readLong());
        }
        CheckpointOrders references = new CheckpointOrders();
        orders.decodeTable(type, references, record);
        requests.clear();
        for (int count = record.readInt(); count > 0; count--) {
            Request request = Request.decodeRequest(record);
            request.order = references.decodeReference(record);
            requests.addLast(request);
        }
        timestampsByPairId.clear();
        massCancels.clearState();
        unstoredOrders.clearState();
        if (type == RecordType.TRADING_CHECKPOINT) {
            cursorsByPairId.keySet().forEach(pairId -> setTimestamp(pairId, record.readLong()));
            orders.retiredIds.decodeFirstIds(references, record);
            orders.retiredIds.decodeStoredRanges(record);
            massCancels.decodeState(record);
        }
        if (type == RecordType.TRADING_CHECKPOINT && record.hasUnreadFields()) {
            unstoredOrders.decodeState(record);
        } else { // Releases up to 0.4.0 did not record which outcomes they had skipped.
            cursorsByPairId.forEach(unstoredOrders::recordSkippedOutcomes);
        }
        if (type == RecordType.TRADING_CHECKPOINT && record.hasUnreadFields()) {
            orders.usedIdRanges.decodeRanges(record);
        }
        if (type == RecordType.TRADING_CHECKPOINT && record.hasUnreadFields()) {
            unstoredOrders.decodeMixedOrderIds(record);
        } else {
            cursorsByPairId.forEach(unstoredOrders::forgetFillPrices);
        }
    }

    private void setCursor(int pairId, long sequence, long timestampNanos) {
        cursorsByPairId.put(pairId, sequence);
        setTimestamp(pairId, timestampNanos);
    }

    private void setTimestamp(int pairId, long timestampNanos) {
        if (timestampNanos == 0) {
            timestampsByPairId.remove(pairId);
        } else {
            timestampsByPairId.put(pairId, timestampNanos);
        }
    }

    private static Failure createFailure(Request request, OutcomeReason reason) {
        Order order = request.order;
        return reason == OutcomeReason.UNKNOWN_ORDER
                        && order != null
                        && !order.isClosed()
                        && order.clientOrderId != request.clientOrderId
                ? new Failure("ORDER_CHANGED", true, "another session replaced the order meanwhile")
                : new Failure(reason.name(), Rejections.isRetryable(reason), "");
    }

    private static boolean createsOrder(Request request) {
        return request.type == Request.NEW_ORDER && request.reservesClOrdId;
    }

    static boolean changesOrder(OutcomeDecoder outcome) {
        return switch (outcome.outcomeType()) {
            case ACCEPTED ->
                outcome.entryType() == EntryType.NEW_ORDER
                        || outcome.entryType() == EntryType.CANCEL
                        || outcome.entryType() == EntryType.REPLACE;
            case FILL, CANCELLED, RESTED, REPLACED -> true;
            default -> false;
        };
    }

    /** Returns whether outcome changes an order that this session stores or has placed. */
    boolean changesOwnOrder(int pairId, OutcomeDecoder outcome) {
        return changesOrder(outcome)
                && (isOwnPlacement(outcome) || orders.findOpenOrder(pairId, outcome.orderId()) != null);
    }

    /** Returns whether outcome accepts an order with a client order identifier of this session's range. */
    boolean isOwnPlacement(OutcomeDecoder outcome) {
        return isPlacement(outcome) && isOwnClientOrderId(outcome.clientOrderId());
    }

    private boolean isOwnClientOrderId(long clientOrderId) {
        return clientOrderId == Order.createClientOrderId(sessionId, clientOrderId);
    }

    static boolean isPlacement(OutcomeDecoder outcome) {
        return outcome.outcomeType() == OutcomeType.ACCEPTED && outcome.entryType() == EntryType.NEW_ORDER;
    }

    private @Nullable Order findNamedOrder(Request request) {
        boolean namesOrder = !request.isAccountCommand()
                && !request.isListRequest()
                && (request.type != Request.NEW_ORDER || request.statusRequested);
        return namesOrder ? orders.findById(request.statusRequested ? request.clOrdId : request.origClOrdId) : null;
    }

    private Order createOrder(Request request) {
        Order order = new Order(
                assignOrderNumber(request.clientOrderId), request.isCommand() ? request.pairId : 0, request.clOrdId);
        order.account = request.account;
        order.clientOrderId = request.clientOrderId;
        order.side = request.side;
        order.orderType = request.orderType;
        order.price = request.price;
        order.quantity = request.quantity;
        return order;
    }

    /** The gateway that chose clientOrderId may have counted other orders, and no identifier may be repeated. */
    private long assignOrderNumber(long clientOrderId) {
        orderCount = Math.max(orderCount + 1, clientOrderId & 0xFFFF_FFFFL);
        return orderCount;
    }

    /** The log has lost the order's request and with it the ClOrdID, so the client order identifier replaces that. */
    private Order recoverOrder(int pairId, long clientOrderId) {
        Order order = new Order(assignOrderNumber(clientOrderId), pairId, Long.toString(clientOrderId));
        orders.activateId(order.clOrdId, order);
        return order;
    }

    private void updateOrder(
            int pairId, @Nullable Request request, OutcomeDecoder outcome, long historyTag, Listener listener) {
        Order order = request != null && request.order != null
                ? request.order
                : orders.findOpenOrder(pairId, outcome.orderId());
        if (order == null && isOwnPlacement(outcome)) {
            order = recoverOrder(pairId, outcome.clientOrderId());
        }
        boolean stored = order != null || orders.canStoreForeignOrder(outcome);
        boolean unknown = order == null;
        if (order == null) {
            // The key placed the order through another protocol.
            order = new Order(++orderCount, pairId, Long.toString(outcome.clientOrderId()));
        }
        order.applyOutcome(outcome);
        if (stored && historyTag != 0) { // The later reports of an unstored order could not repeat it.
            order.historyTag = historyTag;
        }
        if (request != null && request.type != Request.NEW_ORDER) {
            orders.renameOrder(order, request.clOrdId);
        }
        if (stored) {
            orders.updateOrder(order);
        }
        if (unknown) {
            unstoredOrders.inferEarlierFills(order, outcome, stored);
            unstoredOrders.recordOutcome(order, outcome, stored);
        } else if (outcome.outcomeType() == OutcomeType.RESTED
                && outcome.entryType() == EntryType.NEW_ORDER
                && orders.tryRemoveExcessOrder(order)) {
            unstoredOrders.addRemovedOrder(order);
        }
        listener.onOrderEvent(order, request, outcome);
    }

    private boolean isOldestCommand(long requestSequence) {
        return unresolvedCount > 0 && requestSequence == getFirstUnresolvedRequestSequence();
    }

    private Request removeOldestRequest() {
        Request request = requests.removeFirst();
        unresolvedCount -= request.isCommand() ? 1 : 0;
        unacknowledgedOrderCount -= createsOrder(request) ? 1 : 0;
        answerCount++;
        return request;
    }

    /** Afterwards the oldest request, if there is one, is a command. */
    private void answerLocalRequests(Listener listener) {
        while (!requests.isEmpty() && !requests.getFirst().isCommand()) {
            Request request = removeOldestRequest();
            if (request.failure == null && request.isListRequest()) {
                listener.onListRequest(request);
            } else if (request.failure == null && request.order != null) {
                listener.onStatus(request, request.order);
            } else {
                failRequest(request, Objects.requireNonNullElse(request.failure, UNKNOWN_ORDER), listener);
            }
        }
    }

    private void failRequest(Request request, Failure failure, Listener listener) {
        if (createsOrder(request)) {
            requireNonNull(request.order).status = OrdStatus.REJECTED;
        }
        if (request.reservesClOrdId) {
            orders.retireId(request.clOrdId);
        }
        listener.onFailure(request, failure);
    }
}
