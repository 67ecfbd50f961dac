package io.beacon.bench.load;

import io.beacon.bench.scenario.CommandKind;
import io.beacon.bench.scenario.Event;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.bench.scenario.Scenario;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Environment;
import java.util.List;

/** Performs a scenario's client events on the sessions of one load thread. */
final class ClientEvents {
    private final ShardContext context;
    private final CommandTracker tracker;

    ClientEvents(ShardContext context, CommandTracker tracker) {
        this.context = context;
        this.tracker = tracker;
    }

    /** Requires the context's origin. */
    void scheduleEvents() {
        Scenario scenario = context.plan.getScenario();
        Environment environment = context.environment;
        for (Event event : scenario.events) {
            if (!event.action.isClientAction()) {
                continue;
            }
            List<PairPlan> pairs = context.plan.selectPairs(event.pairs);
            List<LoadSession> sessions = context.sessions.stream()
                    .filter(session -> event.appliesTo(session.plan))
                    .toList();
            for (double seconds : event.listTimesSeconds()) {
                long intendedNanos = context.originNanos + (long) (seconds * 1e9);
                if (seconds < scenario.durationSeconds) {
                    environment.schedule(
                            Math.max(0, intendedNanos - environment.getMonotonicNanos()),
                            () -> sessions.forEach(session -> performEvent(event, session, pairs, intendedNanos)));
                }
            }
        }
    }

    private void performEvent(Event event, LoadSession session, List<PairPlan> pairs, long intendedNanos) {
        switch (event.action) {
            case RECONNECT -> session.driver.reconnect();
            case STOP_READING -> {
                session.driver.setReadPaused(true);
                context.environment.schedule(
                        (long) (event.durationSeconds * 1e9), () -> session.driver.setReadPaused(false));
            }
            default ->
                session.traders.stream()
                        .filter(trader -> pairs.contains(trader.pair))
                        .forEach(trader -> sendCommand(event, trader, intendedNanos));
        }
    }

    private void sendCommand(Event event, Trader trader, long intendedNanos) {
        Command command = tracker.createCommand(trader, intendedNanos, context.environment.getMonotonicNanos());
        if (command == null) {
            return;
        }
        switch (event.action) {
            case MASS_CANCEL -> command.kind = CommandKind.MASS_CANCEL;
            case LIST_ORDERS -> command.kind = CommandKind.LIST_ORDERS;
            case MARKET_BUY -> trader.prepareMarketOrder(command, Side.BUY, event.quantity);
            case MARKET_SELL -> trader.prepareMarketOrder(command, Side.SELL, event.quantity);
            case FILL_OR_KILL_BUY -> trader.prepareFillOrKillBuy(command, event.quantity);
            default -> throw new IllegalArgumentException("not a command: action=" + event.action);
        }
        tracker.submitCommand(command);
    }
}
