package io.beacon.bench.load;

import io.beacon.bench.report.Sample;
import io.beacon.bench.scenario.CommandKind;
import io.beacon.bench.scenario.GeneratorSettings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows each command of one load thread from its creation, through retries, to its one sample. */
final class CommandTracker {
    private static final int INITIAL_COMMAND_COUNT = 1 << 14;

    /** Bounds a thread's memory to about 200 MB while the cluster is unavailable. */
    private static final int MAX_COMMAND_COUNT = 1 << 21;

    private final ShardContext context;
    private final CommandPool pool = new CommandPool(INITIAL_COMMAND_COUNT, MAX_COMMAND_COUNT);
    private final Sample sample = new Sample();
    private final long firstRetryDelayNanos;

    /** One queue per attempt. Each has one delay, so it is ordered by time. */
    private final CommandPool.Queue[] retryQueues;

    CommandTracker(ShardContext context) {
        this.context = context;
        GeneratorSettings settings = context.plan.getScenario().generator;
        firstRetryDelayNanos = TimeUnit.MILLISECONDS.toNanos(settings.retryDelayMillis);
        retryQueues = new CommandPool.Queue[settings.maxAttemptCount];
        for (int index = 0; index < retryQueues.length; index++) {
            retryQueues[index] = pool.createQueue();
        }
    }

    CommandPool getPool() {
        return pool;
    }

    /** Returns a command to fill in and submit. Without a free one, records it as never accepted and returns null. */
    @Nullable
    Command createCommand(Trader trader, long intendedNanos, long nowNanos) {
        Command command = pool.acquireCommand(trader.index, intendedNanos);
        if (command == null) {
            recordSample(trader, intendedNanos, nowNanos - intendedNanos, Sample.INFINITE_MICROS, null, false);
        } else {
            command.sendLagNanos = nowNanos - intendedNanos;
        }
        return command;
    }

    void submitCommand(Command command) {
        context.sessions.get(getTrader(command).sessionSlot).submitCommand(command);
    }

    Trader getTrader(Command command) {
        return context.traders.get(command.traderIndex);
    }

    void completeCommand(Command command, boolean rejected, long nowNanos) {
        finishCommand(command, Sample.convertToMicros(nowNanos - command.intendedNanos), rejected);
    }

    void refuseCommand(Command command, boolean retryable, long nowNanos) {
        if (command.refusalCount == 0) {
            command.firstRefusalNanos = nowNanos;
        }
        int retryIndex = Math.min(command.refusalCount++, retryQueues.length - 1);
        if (retryable && (command.preload || command.refusalCount < retryQueues.length)) {
            command.retryNanos = nowNanos + (firstRetryDelayNanos << retryIndex);
            retryQueues[retryIndex].addLast(command);
        } else {
            finishCommand(command, Sample.INFINITE_MICROS, false);
        }
    }

    /** sequencedNanos is the timestamp of the entry that caused the fill, on this thread's monotonic clock. */
    void recordRestingFill(Trader trader, long sequencedNanos, long nowNanos) {
        if (trader.measured) {
            beginSample(trader, sequencedNanos, Sample.convertToMicros(Math.max(0, nowNanos - sequencedNanos)), true);
            sample.refused = false;
            sample.rejected = false;
            context.sampleSink.accept(sample);
        }
    }

    void submitDueRetries(long nowNanos) {
        for (CommandPool.Queue queue : retryQueues) {
            while (!queue.isEmpty() && queue.getFirst().retryNanos <= nowNanos) {
                submitCommand(queue.removeFirst());
            }
        }
    }

    /** Records every command that still has no result as never accepted. The tracker is not used afterwards. */
    void abandonCommands() {
        pool.listUsedCommands().forEach(command -> finishCommand(command, Sample.INFINITE_MICROS, false));
    }

    private void finishCommand(Command command, int latencyMicros, boolean rejected) {
        Trader trader = getTrader(command);
        if (command.kind.canRest() && (rejected || latencyMicros == Sample.INFINITE_MICROS)) {
            trader.orders.removeOrder(command.clientOrderId);
        }
        recordSample(trader, command.intendedNanos, command.sendLagNanos, latencyMicros, command, rejected);
        pool.releaseCommand(command);
    }

    /** Samples of the preload and the warm-up are stored too, so that this path is compiled before it is measured. */
    private void recordSample(
            Trader trader,
            long intendedNanos,
            long sendLagNanos,
            int latencyMicros,
            @Nullable Command command,
            boolean rejected) {
        if (trader.measured) {
            beginSample(trader, intendedNanos, latencyMicros, false);
            sample.sendLagMicros = Sample.convertToMicros(sendLagNanos);
            sample.refused = command != null && command.refusalCount > 0;
            sample.refusalMicros = command != null && sample.refused
                    ? Sample.convertToMicros(command.firstRefusalNanos - intendedNanos)
                    : 0;
            sample.cancel =
                    command != null && (command.kind == CommandKind.CANCEL || command.kind == CommandKind.MASS_CANCEL);
            sample.rejected = rejected;
            context.sampleSink.accept(sample);
        }
    }

    private void beginSample(Trader trader, long intendedNanos, int latencyMicros, boolean restingFill) {
        LoadSession session = context.sessions.get(trader.sessionSlot);
        sample.intendedMicros = Math.floorDiv(intendedNanos - context.originNanos, 1000);
        sample.latencyMicros = latencyMicros;
        sample.pairIndex = trader.pairIndex;
        sample.population = trader.population;
        sample.groupIndex = session.groupIndex;
        sample.gatewayIndex = session.gatewayIndex;
        sample.restingFill = restingFill;
    }
}
