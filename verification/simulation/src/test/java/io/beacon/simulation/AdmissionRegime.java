package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The conditions in which admission controllers are compared. Rates are orders per millisecond. See journal/admission-window.md. */
enum AdmissionRegime {
    /** Rounds take 7 ms, and the capacity is 100. */
    LONG_ROUNDS(8, 512, 24, load -> {
        setNetworkLatency(load, 1, 3);
        measureChange(load, () -> load.setLoopCost(7 * MILLISECOND, 10 * MICROSECOND));
    }),
    /** Rounds take 2 ms, and the owner stops for 30 ms of every 100. */
    PAUSES(8, 512, 24, load -> {
        setNetworkLatency(load, 1, 3);
        load.setLoopCost(2 * MILLISECOND, 10 * MICROSECOND);
        measureChange(load, () -> load.run.pausePeriodically(load.run.source, 30 * MILLISECOND, 100 * MILLISECOND));
    }),
    /** The owner loses 40% of its time in random pauses, which leaves a capacity of about 60. */
    STEAL_TIME(8, 512, 24, load -> {
        setNetworkLatency(load, 1, 3);
        load.setLoopCost(MILLISECOND, 10 * MICROSECOND);
        measureChange(load, () -> pauseRandomly(load.run, new Random(load.run.world.getMonotonicNanos())));
    }),
    /** The owner and two replicas replay recorded stalls, while the rate rises from 12 to 30. */
    RECORDED_STALLS(8, 512, 12, load -> {
        setNetworkLatency(load, 1, 3);
        load.setLoopCost(2 * MILLISECOND, 10 * MICROSECOND);
        load.sendFor(600);
        load.startMeasurement();
        FaultInjector injector = load.run.simulation.injector;
        injector.replayStalls(load.run.source, StallTrace.BECOMES_SLOW, 4 * SECOND, 5 * SECOND);
        injector.replayStalls(load.run.journals.get(0), StallTrace.SLOW_JOURNAL, 0, 5 * SECOND);
        injector.replayStalls(load.run.journals.get(1), StallTrace.NOISY, 0, 5 * SECOND);
        load.sendFor(1_000);
        load.flow.ordersPerMillisecond = 30;
        load.sendFor(2_000);
    }),
    /** One pause of 40 ms at three quarters of the matcher's capacity. */
    PAUSE_NEAR_CAPACITY(4, 32, 30, load -> {
        limitMatcher(load);
        measureChange(load, () -> load.run.injectFault(load.run.source, NodeFault.PAUSE, 40 * MILLISECOND));
    }),
    /** One pause of 40 ms at three quarters of the event loop's capacity. */
    PAUSE_NEAR_LOOP_CAPACITY(4, 512, 30, load -> {
        load.setLoopCost(100 * MICROSECOND, 25 * MICROSECOND);
        measureChange(load, () -> load.run.injectFault(load.run.source, NodeFault.PAUSE, 40 * MILLISECOND));
    }),
    /** The journal group stops for 60 ms of every 300. */
    JOURNAL_PAUSES(
            4,
            512,
            20,
            load -> measureChange(
                    load,
                    () -> load.run.journals.forEach(
                            journal -> load.run.pausePeriodically(journal, 60 * MILLISECOND, 300 * MILLISECOND)))),
    /** The time to a result rises from 2 to about 50 ms. */
    LONG_ROUND_TRIPS(4, 512, 10, load -> measureChange(load, () -> setNetworkLatency(load, 7, 9))),
    /** The time to a commit rises from 1 to 80 ms. */
    DISTANT_JOURNAL(4, 512, 5, load -> measureChange(load, () -> delayJournalLinks(load, 40))),
    /** The same rise in eight steps, so that it looks like a lower capacity. */
    RECEDING_JOURNAL(
            4,
            512,
            5,
            load -> measureChange(load, () -> {
                for (int step = 1; step <= 8; step++) {
                    delayJournalLinks(load, 5 * step);
                    load.sendFor(20);
                }
            })),
    /** The rate rises from 2 to 30, on a network with long round trips. */
    DISTANT_SURGE(4, 512, 2, load -> {
        setNetworkLatency(load, 2, 4);
        measureChange(load, () -> load.flow.ordersPerMillisecond = 30);
    }),
    /** 2,000 orders at once, which take about 25 ms. */
    SHORT_BURST(2, 64, 0, load -> measureBurst(load, 2_000)),
    /** 3,000 orders at once, directly after the time to a result has risen to 20 ms. */
    DISTANT_BURST(2, 512, 0, load -> measureDistantBurst(load, 5)),
    /** The same with 80 ms. */
    MORE_DISTANT_BURST(2, 512, 0, load -> measureDistantBurst(load, 20)),
    /** 3,000 orders at once from one gateway, with 40 ms to a result, 600 ms after the same burst on another pair of the owner. */
    DISTANT_BURST_AFTER_OTHER_PAIR(2, 512, 0, load -> {
        load.addFlow(2).sendOrdersToGateway(0, 3_000);
        measureChange(load, () -> {
            delayJournalLinks(load, 10);
            delayGatewayLinks(load, 10);
            load.flow.sendOrdersToGateway(0, 3_000);
        });
    }),
    /** 10,000 orders at once, which would take 125 ms. */
    LONG_BURST(2, 64, 0, load -> measureBurst(load, 10_000)),
    /** 1.5 times the matcher's capacity of 40, with retries. */
    MATCHER_OVERLOAD(4, 32, 15, load -> {
        limitMatcher(load);
        measureOverload(load, 60);
    }),
    /** 1.1 times the matcher's capacity of 40, with retries. */
    SLIGHT_OVERLOAD(4, 32, 15, load -> {
        limitMatcher(load);
        measureOverload(load, 44);
    }),
    /** 1.5 times the event loop's capacity of 40, with retries. */
    LOOP_OVERLOAD(4, 512, 15, load -> {
        load.setLoopCost(100 * MICROSECOND, 25 * MICROSECOND);
        measureOverload(load, 60);
    }),
    /** 1.1 times the event loop's capacity of 40, with retries. */
    SLIGHT_LOOP_OVERLOAD(4, 512, 15, load -> {
        load.setLoopCost(100 * MICROSECOND, 25 * MICROSECOND);
        measureOverload(load, 44);
    }),
    /** 1.5 times the capacity of 40 of an event loop whose rounds take at least 2 ms. */
    LONG_ROUND_OVERLOAD(8, 512, 10, load -> {
        setNetworkLatency(load, 1, 3);
        load.setLoopCost(2 * MILLISECOND, 25 * MICROSECOND);
        measureOverload(load, 60);
    }),
    /** 1.5 times the matcher's capacity of 40, from 24 distant gateways. */
    MANY_SHARDS_OVERLOAD(24, 32, 15, load -> {
        setNetworkLatency(load, 1, 3);
        limitMatcher(load);
        measureOverload(load, 60);
    }),
    /** The owner runs for 2 ms of every 10, which leaves a third of the rate. */
    CPU_QUOTA_OVERLOAD(4, 32, 24, load -> {
        limitMatcher(load);
        measureChange(load, () -> load.run.pausePeriodically(load.run.source, 8 * MILLISECOND, 10 * MILLISECOND));
    }),
    /** The journal group commits about 100. */
    JOURNAL_OVERLOAD(4, 512, 15, load -> {
        slowJournalSyncs(load);
        measureOverload(load, 200);
    }),
    /** A quiet pair beside {@link #LOOP_OVERLOAD}. */
    BESIDE_LOOP_OVERLOAD(4, 512, 3, load -> {
        load.setLoopCost(100 * MICROSECOND, 25 * MICROSECOND);
        measureBeside(load, 2, 60);
    }),
    /** A pair beside an overload of another journal group. */
    BESIDE_JOURNAL_OVERLOAD(4, 512, 40, load -> {
        for (Member journal : load.run.cluster.catalog.getJournalGroup(1)) {
            load.run.cluster.getDisk(journal).setSyncLatencyNanos(5 * MILLISECOND, 5 * MILLISECOND);
        }
        measureBeside(load, 3, 200);
    }),
    /** A quiet pair beside an overload of its own journal group. */
    INSIDE_JOURNAL_OVERLOAD(4, 512, 3, load -> {
        slowJournalSyncs(load);
        measureBeside(load, 2, 200);
    }),
    /** From the migration of {@link #MATCHER_OVERLOAD} to a fast owner. */
    OWNER_CHANGE(4, 32, 60, load -> {
        limitMatcher(load);
        measureChange(load, load.run::startMigration);
    }),
    /** From the end of {@link #LOOP_OVERLOAD}, at three quarters of the capacity. */
    OVERLOAD_END(4, 512, 60, load -> {
        load.setLoopCost(100 * MICROSECOND, 25 * MICROSECOND);
        load.flow.retryShare = 0.75;
        measureChange(load, () -> load.flow.ordersPerMillisecond = 30);
    });

    private final int gatewayCount;
    private final int workUnitCount;
    private final int initialRate;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    private final Consumer<AdmissionLoad> script;

    AdmissionRegime(int gatewayCount, int workUnitCount, int initialRate, Consumer<AdmissionLoad> script) {
        this.gatewayCount = gatewayCount;
        this.workUnitCount = workUnitCount;
        this.initialRate = initialRate;
        this.script = script;
    }

    /** Prints the mean results. The arguments are the first seed, the number of seeds, and optionally the regimes' names. */
    public static void main(String[] arguments) {
        long firstSeed = Long.parseLong(arguments[0]);
        List<String> names = Arrays.asList(arguments).subList(2, arguments.length);
        for (AdmissionRegime regime : values()) {
            if (names.isEmpty() || names.contains(regime.name())) {
                List<AdmissionLoad.Result> results = LongStream.range(
                                firstSeed, firstSeed + Long.parseLong(arguments[1]))
                        .parallel()
                        .mapToObj(regime::measureResult)
                        .toList();
                System.out.printf(
                        "%-26s refused=%-8.0f goodput=%-6.1f p50=%-5.0f p99=%-5.0f max=%d%n",
                        regime,
                        results.stream()
                                .mapToLong(AdmissionLoad.Result::refusalCount)
                                .average()
                                .orElseThrow(),
                        results.stream()
                                .mapToDouble(AdmissionLoad.Result::goodput)
                                .average()
                                .orElseThrow(),
                        results.stream()
                                .mapToLong(AdmissionLoad.Result::p50Millis)
                                .average()
                                .orElseThrow(),
                        results.stream()
                                .mapToLong(AdmissionLoad.Result::p99Millis)
                                .average()
                                .orElseThrow(),
                        results.stream()
                                .mapToLong(AdmissionLoad.Result::maxMillis)
                                .max()
                                .orElseThrow());
            }
        }
    }

    AdmissionLoad.Result measureResult(long seed) {
        AdmissionLoad load = new AdmissionLoad(seed, gatewayCount, workUnitCount);
        load.flow.ordersPerMillisecond = initialRate;
        script.accept(load);
        load.waitForResults();
        return load.flow.getResult();
    }

    private static void measureChange(AdmissionLoad load, Runnable applyChange) {
        load.sendFor(600);
        load.startMeasurement();
        applyChange.run();
        load.sendFor(1_000);
    }

    /** delayMillis applies to each direction of the links to the journal and to the gateways. */
    private static void measureDistantBurst(AdmissionLoad load, int delayMillis) {
        measureChange(load, () -> {
            delayJournalLinks(load, delayMillis);
            delayGatewayLinks(load, delayMillis);
            load.flow.sendOrders(3_000);
        });
    }

    private static void measureOverload(AdmissionLoad load, int rate) {
        load.flow.retryShare = 0.75;
        measureChange(load, () -> load.flow.ordersPerMillisecond = rate);
    }

    private static void measureBeside(AdmissionLoad load, int otherPairId, int otherRate) {
        AdmissionLoad.Flow other = load.addFlow(otherPairId);
        measureChange(load, () -> other.ordersPerMillisecond = otherRate);
    }

    private static void measureBurst(AdmissionLoad load, int orderCount) {
        limitMatcher(load);
        measureChange(load, () -> load.flow.sendOrders(orderCount));
    }

    private static void limitMatcher(AdmissionLoad load) {
        load.run.cluster.getProcess(load.run.source).setRoundDelayNanos(400 * MICROSECOND);
    }

    private static void slowJournalSyncs(AdmissionLoad load) {
        for (Member journal : load.run.journals) {
            load.run.cluster.getDisk(journal).setSyncLatencyNanos(5 * MILLISECOND, 5 * MILLISECOND);
        }
    }

    private static void delayJournalLinks(AdmissionLoad load, int delayMillis) {
        for (Member journal : load.run.journals) {
            load.run
                    .world
                    .getNetwork()
                    .setLinkDelayNanos(load.run.source.host(), journal.host(), delayMillis * MILLISECOND);
        }
    }

    private static void delayGatewayLinks(AdmissionLoad load, int delayMillis) {
        for (Member gateway : load.run.cluster.catalog.getMembers(Role.GATEWAY)) {
            load.run
                    .world
                    .getNetwork()
                    .setLinkDelayNanos(load.run.source.host(), gateway.host(), delayMillis * MILLISECOND);
        }
    }

    private static void setNetworkLatency(AdmissionLoad load, int minMillis, int maxMillis) {
        load.run.world.getNetwork().setLatencyNanos(minMillis * MILLISECOND, maxMillis * MILLISECOND);
    }

    /** The pauses are like those of shared hosts: 3 ms, plus an exponential part with a mean of 3 ms. */
    private static void pauseRandomly(ScriptedRun run, Random random) {
        long pauseNanos = (long) (3 * MILLISECOND * (1 + random.nextExponential()));
        run.injectFault(run.source, NodeFault.PAUSE, pauseNanos);
        run.world.schedule(
                pauseNanos + (long) (9 * MILLISECOND * random.nextExponential()) + 100 * MICROSECOND,
                () -> pauseRandomly(run, random));
    }
}
