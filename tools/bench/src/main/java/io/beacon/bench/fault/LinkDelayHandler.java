package io.beacon.bench.fault;

import io.beacon.runtime.Environment;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lengthens the round trip of an outgoing connection. The whole delay applies to its output, so that the accepting node
 * runs unchanged code. Delayed bytes do not count as queued, like bytes in a network. Order is kept when the delay falls.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each operation reports to the promise of its caller.
final class LinkDelayHandler extends ChannelOutboundHandlerAdapter {
    /** A null message closes the connection. */
    private record Operation(long dueNanos, @Nullable Object message, ChannelPromise promise) {}

    private final Environment environment;
    private final LongSupplier getDelayNanos;
    private final ArrayDeque<Operation> operations = new ArrayDeque<>();
    private boolean timerScheduled;

    LinkDelayHandler(Environment environment, LongSupplier getDelayNanos) {
        this.environment = environment;
        this.getDelayNanos = getDelayNanos;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (!tryDelayOperation(context, message, promise)) {
            context.write(message, promise);
        }
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (operations.isEmpty() || !tryDelayOperation(context, null, promise)) {
            context.close(promise);
        }
    }

    private boolean tryDelayOperation(ChannelHandlerContext context, @Nullable Object message, ChannelPromise promise) {
        long delayNanos = getDelayNanos.getAsLong();
        if (delayNanos == 0 && operations.isEmpty()) {
            return false;
        }
        operations.add(new Operation(environment.getMonotonicNanos() + delayNanos, message, promise));
        scheduleTimer(context);
        return true;
    }

    private void scheduleTimer(ChannelHandlerContext context) {
        if (!timerScheduled && !operations.isEmpty()) {
            timerScheduled = true;
            long delayNanos = operations.element().dueNanos() - environment.getMonotonicNanos();
            environment.schedule(Math.max(0, delayNanos), () -> forwardDueOperations(context));
        }
    }

    private void forwardDueOperations(ChannelHandlerContext context) {
        long nowNanos = environment.getMonotonicNanos();
        while (!operations.isEmpty() && operations.element().dueNanos() - nowNanos <= 0) {
            Operation operation = operations.remove();
            if (operation.message() == null) {
                context.flush().close(operation.promise());
            } else {
                context.write(operation.message(), operation.promise());
            }
        }
        context.flush();
        timerScheduled = false;
        scheduleTimer(context);
    }
}
