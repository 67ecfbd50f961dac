package io.beacon.bench.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.beacon.bench.scenario.CommandKind;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.bench.scenario.Scenario;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Merges the arrival processes of one thread's pairs, and creates each command when its intended time has come. */
final class CommandScheduler {
    /** Bounds the time between two reads of the sockets when the thread is behind its schedule. */
    private static final int MAX_COMMANDS_PER_POLL = 1024;

    private record PairSource(
            ArrivalProcess arrivals, WeightedChoice<Trader> traders, WeightedChoice<CommandKind> kinds) {}

    private final ShardContext context;
    private final CommandTracker tracker;
    private final SplittableRandom scheduleRandom;

    /** Separate from scheduleRandom, so that results, which influence content, cannot change the schedule. */
    private final SplittableRandom contentRandom;

    private final PriorityQueue<PairSource> sources = new PriorityQueue<>(
            Comparator.comparingLong(source -> source.arrivals().getNextNanos()));
    private long endNanos;

    CommandScheduler(ShardContext context, CommandTracker tracker, SplittableRandom random) {
        this.context = context;
        this.tracker = tracker;
        scheduleRandom = random.split();
        contentRandom = random.split();
        Scenario scenario = context.plan.getScenario();
        endNanos = (long) ((scenario.durationSeconds + scenario.maxExtensionSeconds) * 1e9);
        long startMillis = -(long) (scenario.warmupSeconds * 1000);
        context.traders.stream()
                .collect(groupingBy(trader -> trader.pairIndex, TreeMap::new, toList()))
                .values()
                .forEach(traders -> addSource(traders, startMillis));
    }

    /** Returns the monotonic time of the next event, or Long.MAX_VALUE after the last one. */
    long getNextNanos() {
        return sources.isEmpty()
                ? Long.MAX_VALUE
                : context.originNanos + sources.element().arrivals().getNextNanos();
    }

    /** Removes the events from the monotonic time nowNanos on. Commands that are already due are still sent. */
    void endSchedule(long nowNanos) {
        endNanos = Math.min(endNanos, nowNanos - context.originNanos);
        sources.removeIf(source -> source.arrivals().getNextNanos() >= endNanos);
    }

    /** Returns whether commands are still due. */
    boolean sendDueCommands(long nowNanos) {
        for (int count = 0; count < MAX_COMMANDS_PER_POLL; count++) {
            if (getNextNanos() > nowNanos) {
                return false;
            }
            PairSource source = sources.remove();
            if (source.arrivals().isArrival()) {
                sendCommand(source);
            }
            source.arrivals().advanceTime();
            enqueueSource(source);
        }
        return true;
    }

    private void addSource(List<Trader> traders, long startMillis) {
        PairPlan pair = traders.get(0).pair;
        WeightedChoice<Trader> traderChoice = new WeightedChoice<>(traders, trader -> trader.share);
        enqueueSource(new PairSource(
                new ArrivalProcess(pair, traderChoice.getTotalWeight(), startMillis, scheduleRandom),
                traderChoice,
                new WeightedChoice<>(
                        List.of(CommandKind.values()), kind -> pair.flow().mix.getOrDefault(kind, 0.0))));
    }

    private void enqueueSource(PairSource source) {
        if (source.arrivals().getNextNanos() < endNanos) {
            sources.add(source);
        }
    }

    private void sendCommand(PairSource source) {
        long scheduledNanos = source.arrivals().getNextNanos();
        Trader trader = source.traders().drawItem(scheduleRandom);
        CommandKind kind = source.kinds().drawItem(scheduleRandom);
        Command command = tracker.createCommand(
                trader, context.originNanos + scheduledNanos, context.environment.getMonotonicNanos());
        if (command != null) {
            trader.prepareCommand(command, kind, scheduledNanos / 1e9, contentRandom);
            tracker.submitCommand(command);
        }
    }
}
