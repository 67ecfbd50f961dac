package io.beacon.bench.scenario;

import io.beacon.cluster.YamlFiles;
import java.util.Locale;

/**
 * The scenario of beacon demo: a shorter slice scenario, reduced in proportion on a smaller machine.
 *
 * @param reduced whether the machine is too small for the full load
 */
public record DemoScenario(Scenario scenario, boolean reduced) {
    public static final int FULL_CORE_COUNT = 32;
    public static final int FULL_MEMORY_GIBIBYTES = 24;

    /** Above the default policy's lowest threshold, so that the pair still moves by itself. */
    private static final int MIN_SURGE_PER_SECOND = 8000;

    @SuppressWarnings("InlineFormatString") // Too long for an argument.
    private static final String TEMPLATE = """
            description: >-
              %1$d pairs at %2$,d commands/s each and %3$,d sessions. One pair, with %4$,d resting orders, surges to
              %5$,d commands/s. The policy moves it, and an operator then moves it again.
            cluster: {pairs: %1$d, partitions: %6$d, spares: 2, gateways: %7$d, feeds: %7$d, coordinators: %8$d, zookeepers: %8$d}
            duration_seconds: 16
            warmup_seconds: 5
            require_cutover: true
            sessions: [{count: %3$d, pairs_per_session: %6$d}]
            flows: [{per_second: %2$d}]
            preloads: [{pairs: 1, order_count: %4$d}]
            surges: [{pairs: 1, at_seconds: 3, ramp_seconds: 2, per_second: %5$d}]
            events: [{at_seconds: 11, action: migrate, pairs: 1}]
            """;

    public static DemoScenario createForMachine(int coreCount, long memoryMebibytes) {
        double scale = Math.min(
                1, Math.min((double) coreCount / FULL_CORE_COUNT, memoryMebibytes / 1024.0 / FULL_MEMORY_GIBIBYTES));
        // Each process needs some CPU whatever the load, so the load falls faster than the core count.
        double loadScale = Math.pow(scale, 1.25);
        boolean small = scale < 0.25;
        int pairCount = small ? 8 : 40;
        String text = String.format(
                Locale.ROOT,
                TEMPLATE,
                pairCount,
                scaleCount(3000, loadScale, 100),
                scaleCount(6000, loadScale, 100),
                scaleCount(2_100_000, scale, 100_000),
                Math.max(MIN_SURGE_PER_SECOND, scaleCount(200_000, loadScale, 1000)),
                small ? 2 : 4,
                small ? 1 : 2,
                small ? 1 : 3);
        return new DemoScenario(Scenario.parseTree(YamlFiles.parseTree(text, "demo"), "demo"), scale < 1);
    }

    /** Returns a positive multiple of unit. */
    private static long scaleCount(int fullCount, double scale, int unit) {
        return Math.max(1, Math.round(fullCount * scale / unit)) * unit;
    }
}
