package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireCondition;
import static io.beacon.bench.scenario.Checks.requireRange;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.beacon.cluster.ConfigurationException;
import io.beacon.cluster.YamlFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A scenario file, as docs/scenarios.md specifies it. In this class and in those of its sections, a field is a key and
 * its initializer is the default. Times count from the end of the warm-up. Nothing modifies a scenario during a run.
 */
public final class Scenario {
    public static final int MAX_SESSION_COUNT = 1_000_000;
    static final double MAX_SECONDS = 86_400;
    static final double MAX_PER_SECOND = 1e8;

    public String description = "";

    /** The content of a cluster file. */
    public JsonNode cluster = JsonNodeFactory.instance.objectNode();

    /** If positive, the nodes act as if each had its own machine, with this round trip between any two. */
    public double linkRoundTripMillis;

    public double durationSeconds = 30;

    /** How long the load may continue after durationSeconds, until all faults have ended and the cluster is ready. */
    public double maxExtensionSeconds;

    /** Whether the run fails unless it has measured the latency of a cutover. */
    public boolean requireCutover;

    public double warmupSeconds = 5;
    public double drainTimeoutSeconds = 30;
    /** What each account is granted on each funded pair that it trades. */
    public long allowanceLots;

    public long allowanceQuoteUnits;
    public List<SessionGroup> sessions = List.of(new SessionGroup());
    public List<Flow> flows = List.of(new Flow());
    public List<Preload> preloads = List.of();
    public List<Surge> surges = List.of();
    public List<Event> events = List.of();
    public List<Fault> faults = List.of();
    public GeneratorSettings generator = new GeneratorSettings();

    /** Not a key of the file. */
    @JsonIgnore
    private double loadScale = 1;

    /** Reads and validates a scenario file. */
    public static Scenario readFile(Path file) {
        return parseTree(YamlFiles.readTree(file), file.toString());
    }

    /** Converts and validates the content of a scenario file. sourceName appears in errors. */
    public static Scenario parseTree(JsonNode content, String sourceName) {
        Scenario scenario = YamlFiles.convertNode(content, Scenario.class, sourceName);
        try {
            scenario.validateValues();
            UnusedKeys.checkScenario(content, scenario);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(sourceName, "", String.valueOf(e.getMessage()));
        }
        return scenario;
    }

    /** Multiplies the rates, the preloads and the CPU of restricted nodes by factor. Call it before the run. */
    public void scaleLoad(double factor) {
        requireRange("--scale", factor, 0.0001, 10);
        loadScale *= factor;
        for (Flow flow : flows) {
            flow.perSecond *= factor;
            flow.schedule.forEach(point -> point.perSecond *= factor);
        }
        surges.forEach(surge -> surge.perSecond *= factor);
        preloads.forEach(preload -> preload.orderCount = (int) Math.max(1, Math.round(preload.orderCount * factor)));
        for (Fault fault : faults) {
            fault.cpuFraction = Math.min(1, fault.cpuFraction * factor);
            fault.replayPerSecond = fault.replayPerSecond == null ? null : fault.replayPerSecond * factor;
        }
    }

    /** Returns whether the nodes must run with fault hooks. */
    public boolean requiresHooks() {
        return usesDelays() || faults.stream().anyMatch(Fault::requiresHooks);
    }

    public boolean usesDelays() {
        return linkRoundTripMillis > 0 || faults.stream().anyMatch(fault -> fault.action.addsDelay());
    }

    public double getLoadScale() {
        return loadScale;
    }

    private void validateValues() {
        requireCondition(cluster.isObject(), "cluster must be a mapping");
        requireRange("link_round_trip_millis", linkRoundTripMillis, 0, 1000);
        requireRange("duration_seconds", durationSeconds, 1, MAX_SECONDS);
        requireRange("max_extension_seconds", maxExtensionSeconds, 0, MAX_SECONDS - durationSeconds);
        requireRange("warmup_seconds", warmupSeconds, 0, MAX_SECONDS);
        requireRange("drain_timeout_seconds", drainTimeoutSeconds, 1, MAX_SECONDS);
        requireCondition(
                allowanceLots >= 0 && allowanceQuoteUnits >= 0,
                "allowance_lots and allowance_quote_units must not be negative");
        requireCondition(!sessions.isEmpty(), "sessions must have at least one group");
        requireRange("the number of session groups", sessions.size(), 1, Character.MAX_VALUE);
        validateList("sessions", sessions, SessionGroup::validateValues);
        requireRange(
                "the sum of sessions.count",
                (double) sessions.stream().mapToLong(group -> group.count).sum(),
                1,
                MAX_SESSION_COUNT);
        validateList("flows", flows, Flow::validateValues);
        validateList("preloads", preloads, Preload::validateValues);
        validateList("surges", surges, (surge, key) -> surge.validateValues(key, durationSeconds));
        validateList("events", events, (event, key) -> event.validateValues(key, this));
        validateList("faults", faults, (fault, key) -> fault.validateValues(key, durationSeconds));
        generator.validateValues("generator.");
    }

    private static <T> void validateList(String key, List<T> items, BiConsumer<T, String> validator) {
        for (int index = 0; index < items.size(); index++) {
            validator.accept(items.get(index), key + "[" + index + "].");
        }
    }
}
