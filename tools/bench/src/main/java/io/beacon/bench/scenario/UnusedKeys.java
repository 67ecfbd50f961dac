package io.beacon.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;

/** Rejects a key that would have no effect. "{action: halt, partition: 1}" would otherwise halt every pair. */
final class UnusedKeys {
    private static final Set<Event.Action> PARTITION_ACTIONS =
            Set.of(Event.Action.MIGRATE, Event.Action.DRAIN, Event.Action.UNDRAIN);
    private static final Set<Event.Action> ORDER_ACTIONS =
            Set.of(Event.Action.MARKET_BUY, Event.Action.MARKET_SELL, Event.Action.FILL_OR_KILL_BUY);
    private static final Set<Event.Action> ACTIONS_WITHOUT_PAIRS = Set.of(
            Event.Action.ENABLE_POLICY,
            Event.Action.DISABLE_POLICY,
            Event.Action.DRAIN,
            Event.Action.UNDRAIN,
            Event.Action.ADD_SPARE,
            Event.Action.RECONNECT,
            Event.Action.STOP_READING);

    private final JsonNode mapping;
    private final String keyPrefix;

    private UnusedKeys(JsonNode mapping, String keyPrefix) {
        this.mapping = mapping;
        this.keyPrefix = keyPrefix;
    }

    /** scenario was converted from content. Throws IllegalArgumentException. */
    static void checkScenario(JsonNode content, Scenario scenario) {
        for (int index = 0; index < scenario.events.size(); index++) {
            selectElement(content, "events", index).checkEvent(scenario.events.get(index).action);
        }
        for (int index = 0; index < scenario.faults.size(); index++) {
            selectElement(content, "faults", index).checkFault(scenario.faults.get(index));
        }
        for (int index = 0; index < scenario.flows.size(); index++) {
            selectElement(content, "flows", index)
                    .checkKey("per_second", scenario.flows.get(index).schedule.isEmpty(), "a schedule");
        }
    }

    private static UnusedKeys selectElement(JsonNode content, String listKey, int index) {
        return new UnusedKeys(content.path(listKey).path(index), listKey + "[" + index + "].");
    }

    private void checkEvent(Event.Action action) {
        String cause = "the action " + action.getLabel();
        checkKey("partition", PARTITION_ACTIONS.contains(action), cause);
        checkKey("pairs", !ACTIONS_WITHOUT_PAIRS.contains(action), cause);
        checkKey("group", action.isClientAction(), cause);
        checkKey("session_count", action.isClientAction(), cause);
        checkKey("duration_seconds", action == Event.Action.STOP_READING || action == Event.Action.AUCTION, cause);
        checkKey("quantity", ORDER_ACTIONS.contains(action), cause);
    }

    private void checkFault(Fault fault) {
        Fault.Action action = fault.action;
        String cause = "the action " + action.getLabel();
        checkKey("peers", action.affectsLinks(), cause);
        checkKey("peers", fault.peerNodes.isEmpty(), "peer_nodes");
        checkKey("peer_nodes", action.affectsLinks(), cause);
        checkKey("same_side_nodes", action.affectsLinks(), cause);
        checkKey("same_side_nodes", fault.role != Fault.Victim.ZONE, "the role zone");
        checkKey("added_millis", action.addsDelay(), cause);
        checkKey("cpu_fraction", action == Fault.Action.RESTRICT_CPU, cause);
    }

    private void checkKey(String key, boolean used, String cause) {
        Checks.requireCondition(used || !mapping.has(key), keyPrefix + key + " has no effect with " + cause);
    }
}
