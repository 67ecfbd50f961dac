package io.beacon.bench.load;

import io.beacon.bench.scenario.SessionPlan;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One connection of the load, in any protocol: sends its commands in order, and records and counts what it receives.
 * While the driver cannot send, the commands wait here and their latency keeps running.
 */
final class LoadSession {
    final SessionPlan plan;
    final SessionDriver driver;
    final List<Trader> traders = new ArrayList<>();

    /** The index in the scenario's list of session groups. */
    final int groupIndex;

    /** The gateway of the latest login. */
    int gatewayIndex;

    private final LoadTarget target;
    private final ShardContext context;
    private final CommandTracker tracker;
    private final HistoryWriter history;
    private final CommandPool.Queue backlog;
    private final Int2ObjectHashMap<Trader> traderByPairId = new Int2ObjectHashMap<>();
    private boolean loggedInOnce;

    LoadSession(ShardContext context, CommandTracker tracker, LoadTarget target, SessionPlan plan) {
        this.context = context;
        this.tracker = tracker;
        this.plan = plan;
        this.target = target;
        groupIndex = context.plan.getScenario().sessions.indexOf(plan.group());
        history = context.history;
        backlog = tracker.getPool().createQueue();
        driver = switch (plan.group().protocol) {
            case BINARY -> new BinaryDriver(context, context.clientContext, target, plan, this);
            case WEBSOCKET ->
                new BinaryDriver(context, context.getWebSocketContext(target.catalog()), target, plan, this);
            case FIX -> new FixDriver(context, target, plan, this);
        };
    }

    void addTrader(Trader trader) {
        traders.add(trader);
        traderByPairId.put(trader.pair.getPairId(), trader);
    }

    void submitCommand(Command command) {
        backlog.addLast(command);
        sendBacklog();
    }

    boolean hasLoggedIn() {
        return loggedInOnce;
    }

    Command getCommand(int index) {
        return tracker.getPool().getCommand(index);
    }

    void onLogin() {
        int previousGatewayIndex = gatewayIndex;
        gatewayIndex = target.findGatewayIndex(plan.group().protocol, driver.getGatewayAddress());
        context.counters.sessionMoveCount += loggedInOnce && gatewayIndex != previousGatewayIndex ? 1 : 0;
        loggedInOnce = true;
        sendBacklog();
    }

    /** side and clientOrderId are those that the gateway sent to the pair. orderId is 0 unless the command is scoped. */
    void recordCommand(
            int pairId,
            Command command,
            long sentEpochNanos,
            long requestSequence,
            Side side,
            long clientOrderId,
            long orderId) {
        history.recordCommand(
                plan.index(),
                command.intendedNanos + context.epochOffsetNanos,
                sentEpochNanos,
                requestSequence,
                pairId,
                command.kind.getEntryType(),
                side,
                command.kind.getOrderType(),
                command.selfTradePrevention,
                clientOrderId,
                command.price,
                command.quantity,
                orderId);
    }

    /** Records an ack or an order report, before {@link #onAck} or {@link #onOrderClosed}. */
    void recordReport(int pairId, int partitionId, long epoch, OutcomeDecoder outcome, long nowNanos) {
        if (outcome.outcomeType() == OutcomeType.REJECTED) {
            context.counters.lastRejection = outcome.reason().name();
        } else if (outcome.outcomeType() == OutcomeType.CANCELLED && outcome.reason() == OutcomeReason.DISCONNECTED) {
            context.counters.disconnectCancelCount++;
        } else if (outcome.outcomeType() == OutcomeType.FILL && outcome.placement() == Placement.RESTING) {
            Trader trader = traderByPairId.get(pairId);
            if (trader != null) {
                tracker.recordRestingFill(trader, outcome.timestampNanos() - context.epochOffsetNanos, nowNanos);
            }
        }
        context.reports.recordReport(
                plan.index(), nowNanos + context.epochOffsetNanos, pairId, partitionId, epoch, outcome);
    }

    void onAck(Command command, boolean rejected, long nowNanos) {
        context.counters.ackCount++;
        context.counters.rejectedCount += rejected ? 1 : 0;
        tracker.completeCommand(command, rejected, nowNanos);
        sendBacklog();
    }

    /** clientOrderId is that of the {@link Command}. */
    void onOrderClosed(int pairId, long clientOrderId) {
        Trader trader = traderByPairId.get(pairId);
        if (trader != null) {
            trader.orders.removeOrder(clientOrderId);
        }
    }

    void onRefusal(Command command, long requestSequence, RefusalReason reason, boolean retryable) {
        long nowNanos = context.environment.getMonotonicNanos();
        history.recordRefusal(plan.index(), nowNanos + context.epochOffsetNanos, requestSequence, reason);
        context.counters.refusalCount++;
        tracker.refuseCommand(command, retryable, nowNanos);
        sendBacklog();
    }

    void onConnectionLost(String cause) {
        context.counters.connectionLossCount++;
        context.counters.lastConnectionLoss = cause;
        history.recordDisconnect(plan.index(), context.getEpochNanos(), null);
    }

    void onProtocolViolation(String description) {
        history.recordProtocolViolation(plan.index(), context.getEpochNanos(), description);
    }

    void onTerminated(DisconnectReason reason, String text) {
        context.counters.termination = "sessionIndex=" + plan.index() + ", reason=" + reason + ", text=" + text;
        history.recordDisconnect(plan.index(), context.getEpochNanos(), reason);
    }

    private void sendBacklog() {
        while (!backlog.isEmpty() && driver.canSend()) {
            Command command = backlog.removeFirst();
            driver.sendCommand(tracker.getTrader(command).pair.getPairId(), command);
        }
    }
}
