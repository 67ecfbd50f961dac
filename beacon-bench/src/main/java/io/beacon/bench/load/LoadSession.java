package io.beacon.bench.load;

import io.beacon.bench.scenario.CommandKind;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.client.ClientSession;
import io.beacon.client.SessionListener;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One connection of the load: sends its commands in order, and records what it sends and receives. While the session
 * cannot send, its commands wait here and their latency keeps running.
 */
final class LoadSession implements SessionListener {
    final SessionPlan plan;
    final ClientSession client;
    final List<Trader> traders = new ArrayList<>();

    private final ShardContext context;
    private final CommandTracker tracker;
    private final HistoryWriter history;
    private final CommandPool.Queue backlog;
    private final Int2ObjectHashMap<Trader> traderByPairId = new Int2ObjectHashMap<>();

    LoadSession(ShardContext context, CommandTracker tracker, LoadTarget target, SessionPlan plan) {
        this.context = context;
        this.tracker = tracker;
        this.plan = plan;
        history = context.history;
        backlog = tracker.getPool().createQueue();
        client = new ClientSession(
                context.clientContext,
                target.listGateways(plan),
                target.createSessionKey(plan),
                plan.group().cancelOnDisconnect,
                this);
    }

    void addTrader(Trader trader) {
        traders.add(trader);
        traderByPairId.put(trader.pair.getPairId(), trader);
    }

    void submitCommand(Command command) {
        backlog.addLast(command);
        sendBacklog();
    }

    @Override
    public void onLogin(LoginAcceptedDecoder login) {
        long timeNanos = context.getEpochNanos();
        for (LoginAcceptedDecoder.CursorsDecoder cursor : login.cursors()) {
            history.recordLoginCursor(plan.index(), timeNanos, cursor.pairId(), cursor.sequence());
        }
        history.recordLoginAccepted(
                plan.index(),
                timeNanos,
                login.sessionId(),
                login.accountId(),
                login.generation(),
                login.firstRequestSequence());
        sendBacklog();
    }

    @Override
    public void onAck(long tag, ExecutionReportDecoder report) {
        long nowNanos = context.environment.getMonotonicNanos();
        boolean rejected = recordReport(report, nowNanos).outcomeType() == OutcomeType.REJECTED;
        context.counters.ackCount++;
        context.counters.rejectedCount += rejected ? 1 : 0;
        tracker.completeCommand(tracker.getPool().getCommand((int) tag), rejected, nowNanos);
        sendBacklog();
    }

    @Override
    public void onOrderReport(ExecutionReportDecoder report) {
        OutcomeDecoder outcome = recordReport(report, context.environment.getMonotonicNanos());
        Trader trader = traderByPairId.get(report.pairId());
        if (trader != null && outcome.remainingQuantity() == 0) {
            trader.orders.removeOrder(outcome.clientOrderId());
        }
    }

    @Override
    public void onRefusal(long tag, RefusalDecoder refusal) {
        long nowNanos = context.environment.getMonotonicNanos();
        history.recordRefusal(
                plan.index(), nowNanos + context.epochOffsetNanos, refusal.requestSequence(), refusal.reason());
        context.counters.refusalCount++;
        tracker.refuseCommand(tracker.getPool().getCommand((int) tag), refusal.retryableRaw() != 0, nowNanos);
        sendBacklog();
    }

    @Override
    public void onConnectionLost(String cause) {
        context.counters.connectionLossCount++;
        context.counters.lastConnectionLoss = cause;
        history.recordDisconnect(plan.index(), context.getEpochNanos(), null);
    }

    @Override
    public void onProtocolViolation(String description) {
        history.recordProtocolViolation(plan.index(), context.getEpochNanos(), description);
    }

    @Override
    public void onTerminated(DisconnectReason reason, String text) {
        context.counters.termination = "sessionIndex=" + plan.index() + ", reason=" + reason + ", text=" + text;
        history.recordDisconnect(plan.index(), context.getEpochNanos(), reason);
    }

    private OutcomeDecoder recordReport(ExecutionReportDecoder report, long nowNanos) {
        OutcomeDecoder outcome = report.outcome();
        context.counters.reportCount++;
        history.recordReport(
                plan.index(),
                nowNanos + context.epochOffsetNanos,
                report.pairId(),
                report.partitionId(),
                report.epoch(),
                outcome.buffer(),
                outcome.offset());
        return outcome;
    }

    private void sendBacklog() {
        while (!backlog.isEmpty() && client.canSend()) {
            sendCommand(backlog.removeFirst());
        }
    }

    private void sendCommand(Command command) {
        int pairId = tracker.getTrader(command).pair.getPairId();
        CommandKind kind = command.kind;
        long clientOrderId = command.clientOrderId;
        int tag = command.index;
        long requestSequence =
                switch (kind.getEntryType()) {
                    case CANCEL -> client.sendCancel(pairId, clientOrderId, tag);
                    case REPLACE -> client.sendReplace(pairId, clientOrderId, 0, command.price, command.quantity, tag);
                    case MASS_CANCEL -> client.sendMassCancel(pairId, command.side, tag);
                    case LIST_ORDERS -> client.sendListOrders(pairId, clientOrderId, tag);
                    default ->
                        client.sendNewOrder(
                                pairId,
                                command.side,
                                kind.getOrderType(),
                                command.selfTradePrevention,
                                clientOrderId,
                                command.price,
                                command.quantity,
                                tag);
                };
        history.recordCommand(
                plan.index(),
                command.intendedNanos + context.epochOffsetNanos,
                context.getEpochNanos(),
                requestSequence,
                pairId,
                kind.getEntryType(),
                command.side,
                kind.getOrderType(),
                command.selfTradePrevention,
                clientOrderId,
                command.price,
                command.quantity,
                0);
    }
}
