package io.beacon.bench.load;

import io.beacon.bench.report.Sample;
import io.beacon.bench.scenario.GeneratorSettings;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.Records;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One thread of the load: some of the sessions, with their share of each pair's rate. Shards share only the plan and
 * the origin of time, so they can run in different processes. Used only on the environment's thread.
 */
final class LoadShard {
    /** Over the shardCount shards of a process. The first stays below a listen backlog, and the second below a gateway's credits. */
    private static final int MAX_PENDING_LOGIN_COUNT = 512;

    private static final int MAX_PENDING_PRELOAD_COUNT = Records.MAX_CREDIT_LIMIT / 2;

    /** Unless the scenario asks for spinning, a thread without input sleeps at least this long. */
    private static final int MIN_DEFAULT_SLEEP_MICROS = 200;

    /** Retries wait for the next poll, so this is their resolution while the load is idle. */
    private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ShardContext context;
    private final CommandTracker tracker;
    private final Preloader preloader;
    private final CommandScheduler scheduler;
    private final int shardCount;
    private final long pacingNanos;
    private final List<LoadSession> pendingLogins = new ArrayList<>();
    private final Runnable timerTask = this::onTimer;
    private final Environment.Cancellable poller;
    private int startedSessionCount;
    private boolean timerScheduled;

    /** Starts the logins. */
    LoadShard(
            Environment environment,
            LoadPlan plan,
            LoadTarget target,
            List<SessionPlan> sessions,
            int shardIndex,
            int shardCount,
            HistoryWriter history,
            Consumer<Sample> sampleSink) {
        this.shardCount = shardCount;
        GeneratorSettings settings = plan.getScenario().generator;
        int minSleepMicros = settings.pacingMicros == null ? MIN_DEFAULT_SLEEP_MICROS : 0;
        pacingNanos = TimeUnit.MICROSECONDS.toNanos(Math.max(minSleepMicros, target.choosePacingMicros(settings)));
        context = new ShardContext(environment, plan, history, sampleSink);
        tracker = new CommandTracker(context);
        sessions.forEach(session -> addSession(target, session));
        SplittableRandom random =
                new SplittableRandom(new SplittableRandom(plan.getSeed()).nextLong() + shardIndex).split();
        preloader = new Preloader(context.traders, tracker, random.split());
        scheduler = new CommandScheduler(context, tracker, random.split());
        poller = environment.addPoller(this::pollShard);
    }

    void startPreload() {
        preloader.start(Math.max(1, MAX_PENDING_PRELOAD_COUNT / shardCount));
    }

    /** originEpochNanos is the end of the warm-up. */
    void startLoad(long originEpochNanos) {
        context.originNanos = originEpochNanos - context.epochOffsetNanos;
        new ClientEvents(context, tracker).scheduleEvents();
    }

    void endLoad() {
        scheduler.endSchedule(context.environment.getMonotonicNanos());
    }

    /** Returns whether the last scheduled command has been created. */
    boolean isLoadFinished() {
        return scheduler.getNextNanos() == Long.MAX_VALUE;
    }

    LoadCounters copyCounters() {
        LoadCounters copy = new LoadCounters();
        copy.addCounters(context.counters);
        copy.loggedInCount = context.sessions.stream()
                .filter(session -> session.driver.isLoggedIn())
                .count();
        copy.pendingCount = tracker.getPool().getUsedCount();
        copy.remainingPreloadCount = preloader.getRemainingCount();
        return copy;
    }

    ReportRecorder getReports() {
        return context.reports;
    }

    /** Closes the sessions and records the commands without a result as never accepted. */
    void stop() {
        poller.cancel();
        context.sessions.forEach(session -> session.driver.close());
        tracker.abandonCommands();
    }

    private void addSession(LoadTarget target, SessionPlan sessionPlan) {
        LoadSession session = new LoadSession(context, tracker, target, sessionPlan);
        for (int pairIndex : sessionPlan.pairIndexes()) {
            Trader trader =
                    new Trader(context.traders.size(), context.sessions.size(), context.plan, sessionPlan, pairIndex);
            context.traders.add(trader);
            session.addTrader(trader);
        }
        context.sessions.add(session);
    }

    private boolean pollShard() {
        if (startedSessionCount < context.sessions.size()) {
            startLogins();
        }
        long nowNanos = context.environment.getMonotonicNanos();
        tracker.submitDueRetries(nowNanos);
        preloader.sendOrders(nowNanos);
        if (scheduler.sendDueCommands(nowNanos) || pacingNanos == 0) {
            return true;
        }
        if (!timerScheduled) {
            timerScheduled = true;
            long nextNanos = Math.min(scheduler.getNextNanos(), nowNanos + MAX_SLEEP_NANOS);
            context.environment.schedule(Math.max(pacingNanos, nextNanos - nowNanos), timerTask);
        }
        return false;
    }

    /** The pollers run after every timer. */
    private void onTimer() {
        timerScheduled = false;
    }

    private void startLogins() {
        pendingLogins.removeIf(session -> session.hasLoggedIn());
        while (startedSessionCount < context.sessions.size()
                && pendingLogins.size() <= MAX_PENDING_LOGIN_COUNT / shardCount) {
            LoadSession session = context.sessions.get(startedSessionCount++);
            pendingLogins.add(session);
            session.driver.start();
        }
    }
}
