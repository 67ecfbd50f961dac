package io.beacon.bench.load;

import static java.util.Objects.requireNonNull;

import io.beacon.bench.scenario.SessionPlan;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.fix.FixSettings;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.FixInitiator;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.runtime.Address;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.OrdStatusReqID;
import quickfix.field.Password;
import quickfix.field.Text;

/**
 * Drives a session over FIX. It asks for the outcome behind each message, records that in the history, and checks the
 * standard fields against it. The gateway numbers the commands, so each is recorded when its answer arrives; an answer
 * that is out of order, repeated or for another order is a protocol violation.
 */
final class FixDriver implements SessionDriver, FixInitiator.Listener {
    private record OrderKey(int pairId, long clientOrderId) {}

    private record SentRequest(
            int pairId,
            Command command,
            String requestId,
            int sequenceNumber,
            long sentEpochNanos,
            @Nullable OrderIds order) {}

    private static final class OrderIds {
        private String clOrdId;

        /** The client order identifier that the gateway assigned, or 0 before the ack. */
        private long assignedId;

        /** 0 before the ack. */
        private long orderId;

        OrderIds(String clOrdId) {
            this.clOrdId = clOrdId;
        }
    }

    private static final int MAX_UNANSWERED_COUNT = 16_384;

    private final ShardContext context;
    private final LoadSession session;
    private final Catalog catalog;
    private final ApiKeys.Identity identity;
    private final FixInitiator initiator;
    private final ArrayDeque<SentRequest> unanswered = new ArrayDeque<>();
    private final Map<OrderKey, OrderIds> orders = new HashMap<>();
    private final Int2ObjectHashMap<FixMessages> messagesByPairId = new Int2ObjectHashMap<>();
    private final ExecutionReportDecoder report = new ExecutionReportDecoder();
    private long requestCount;
    private int generation;

    FixDriver(ShardContext context, LoadTarget target, SessionPlan plan, LoadSession session) {
        this.context = context;
        this.session = session;
        catalog = target.catalog();
        String apiKey = target.createSessionKey(plan);
        identity = requireNonNull(target.apiKeys().authenticateKey(apiKey));
        Map<Integer, String> logonFields = Map.of(
                Password.FIELD,
                apiKey,
                CustomTags.INCLUDE_OUTCOMES,
                "Y",
                CustomTags.CANCEL_ON_DISCONNECT,
                plan.group().cancelOnDisconnect ? "Y" : "N",
                CustomTags.CANCEL_GRACE_MILLIS,
                Integer.toString(plan.group().cancelGraceMillis));
        initiator = new FixInitiator(
                context.environment,
                target.listGateways(plan),
                FixSettings.createDefault().compId(),
                logonFields,
                this);
    }

    @Override
    public void start() {
        initiator.start();
    }

    @Override
    public boolean isLoggedIn() {
        return initiator.isLoggedOn();
    }

    @Override
    public Address getGatewayAddress() {
        return initiator.getGatewayAddress();
    }

    @Override
    public boolean canSend() {
        return initiator.isLoggedOn() && unanswered.size() < MAX_UNANSWERED_COUNT;
    }

    @Override
    public void sendCommand(int pairId, Command command) {
        // Every ClOrdID of an order starts with the load's identifier of it.
        String requestId = command.clientOrderId + "-" + ++requestCount;
        OrderKey key = new OrderKey(pairId, command.clientOrderId);
        if (command.kind.getEntryType() == EntryType.NEW_ORDER) {
            orders.put(key, new OrderIds(requestId));
        }
        OrderIds order = orders.get(key);
        int sequenceNumber = initiator.sendMessage(
                getMessages(pairId).createRequest(command, requestId, order == null ? "0-0" : order.clOrdId));
        unanswered.addLast(new SentRequest(pairId, command, requestId, sequenceNumber, context.getEpochNanos(), order));
    }

    @Override
    public void reconnect() {
        initiator.reconnect();
    }

    @Override
    public void setReadPaused(boolean paused) {
        initiator.setReadPaused(paused);
    }

    @Override
    public void close() {
        initiator.close();
    }

    @Override
    public void onLogon() {
        session.onLogin();
    }

    @Override
    public void onConnectionLost(String cause) {
        session.onConnectionLost(cause);
    }

    @Override
    public void onReject(String description) {
        session.onProtocolViolation(description);
    }

    @Override
    public void onMessage(Message message) throws FieldNotFound {
        long nowNanos = context.environment.getMonotonicNanos();
        OutcomeDecoder outcome = null;
        if (message.isSetField(CustomTags.OUTCOME)) {
            byte[] block = Base64.getDecoder().decode(message.getString(CustomTags.OUTCOME));
            outcome = report.wrap(new UnsafeBuffer(block), 0, block.length, 0).outcome();
            if (outcome.outcomeType() != OutcomeType.ACCEPTED && outcome.outcomeType() != OutcomeType.REJECTED) {
                onOrderReport(message, outcome, nowNanos);
                return;
            }
        }
        SentRequest request = unanswered.peekFirst();
        String requestId =
                message.getString(message.isSetField(OrdStatusReqID.FIELD) ? OrdStatusReqID.FIELD : ClOrdID.FIELD);
        if (request == null || !request.requestId().equals(requestId)) {
            session.onProtocolViolation("answer out of order: expectedId="
                    + (request == null ? "none" : request.requestId()) + ", actualId=" + requestId);
            return;
        }
        unanswered.removeFirst();
        initiator.releaseMessages(request.sequenceNumber());
        onAnswer(message, request, outcome, nowNanos);
    }

    private void onAnswer(Message message, SentRequest request, @Nullable OutcomeDecoder outcome, long nowNanos)
            throws FieldNotFound {
        Command command = request.command();
        EntryType type = command.kind.getEntryType();
        OrderIds order = request.order();
        boolean accepted = outcome != null && outcome.outcomeType() == OutcomeType.ACCEPTED;
        if (order != null && accepted) {
            order.clOrdId = request.requestId();
            if (type == EntryType.NEW_ORDER) {
                order.assignedId = requireNonNull(outcome).clientOrderId();
                order.orderId = outcome.orderId();
            }
        }
        if (accepted ? type == EntryType.CANCEL : type == EntryType.NEW_ORDER) {
            orders.remove(new OrderKey(request.pairId(), command.clientOrderId), order);
        }
        if (outcome != null) {
            recordCommand(
                    request,
                    outcome.requestSequence(),
                    order == null || order.assignedId == 0 ? outcome.clientOrderId() : order.assignedId);
            recordReport(message, outcome, accepted && type != EntryType.MASS_CANCEL, nowNanos);
            session.onAck(command, !accepted, nowNanos);
        } else if (message.isSetField(CustomTags.REFUSAL)) {
            long requestSequence = Long.parseLong(message.getString(CustomTags.REFUSAL));
            String text = message.getString(Text.FIELD);
            recordCommand(request, requestSequence, 0);
            session.onRefusal(
                    command,
                    requestSequence,
                    RefusalReason.valueOf(text.substring(0, text.indexOf(' '))),
                    text.contains("retryable=true"));
        } else {
            // The gateway answered from the session's own state, so no pair has the command.
            session.onAck(command, message.isSetField(Text.FIELD), nowNanos);
        }
    }

    private void onOrderReport(Message message, OutcomeDecoder outcome, long nowNanos) throws FieldNotFound {
        recordReport(message, outcome, true, nowNanos);
        String clOrdId = message.getString(ClOrdID.FIELD);
        OrderKey key =
                new OrderKey(report.pairId(), Long.parseLong(clOrdId.substring(0, Math.max(1, clOrdId.indexOf('-')))));
        OrderIds order = orders.get(key);
        if (order == null || order.assignedId != outcome.clientOrderId() || !order.clOrdId.equals(clOrdId)) {
            session.onProtocolViolation("report for another or an unacknowledged order: ClOrdID=" + clOrdId);
        } else if (outcome.remainingQuantity() == 0) {
            orders.remove(key);
            session.onOrderClosed(key.pairId(), key.clientOrderId());
        }
    }

    private void recordCommand(SentRequest request, long requestSequence, long clientOrderId) {
        if (RequestSequences.getGeneration(requestSequence) != generation) {
            generation = RequestSequences.getGeneration(requestSequence);
            context.history.recordLoginAccepted(
                    session.plan.index(),
                    request.sentEpochNanos(),
                    identity.sessionId(),
                    identity.accountId(),
                    generation,
                    RequestSequences.createRequestSequence(generation, 1));
        }
        Command command = request.command();
        EntryType type = command.kind.getEntryType();
        OrderIds target = type == EntryType.CANCEL || type == EntryType.REPLACE ? request.order() : null;
        session.recordCommand(
                request.pairId(),
                command,
                request.sentEpochNanos(),
                requestSequence,
                target == null ? command.side : OpenOrders.getSide(command.clientOrderId),
                clientOrderId,
                target == null ? 0 : target.orderId);
    }

    private void recordReport(Message message, OutcomeDecoder outcome, boolean describesOrder, long nowNanos)
            throws FieldNotFound {
        int pairId = report.pairId();
        session.recordReport(pairId, report.partitionId(), report.epoch(), outcome, nowNanos);
        if (describesOrder && !getMessages(pairId).matchesOutcome(message, pairId, outcome)) {
            session.onProtocolViolation(
                    "fields differ from the outcome: pairId=" + pairId + ", sequence=" + outcome.sequence());
        }
    }

    private FixMessages getMessages(int pairId) {
        return messagesByPairId.computeIfAbsent(
                pairId, (int key) -> new FixMessages(requireNonNull(catalog.findPair(key))));
    }
}
