package io.beacon.bench.fault;

import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.network.TransportTimeouts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.PendingWriteQueue;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stalls either direction of an outgoing connection during a network cut. Only the connecting side knows which member
 * its peer is, so it handles both directions. Bytes, keepalives, connection attempts and the end of the stream are all
 * delayed, and nothing is reset: each side learns of the cut only from its own timeouts.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each operation reports to the promise of its caller.
final class NetworkCutHandler extends ChannelDuplexHandler {
    private static final long POLL_INTERVAL_NANOS = 2_000_000;

    private final Environment environment;
    private final BooleanSupplier outputCut;
    private final BooleanSupplier inputCut;
    /** Called directly, because Netty dismantles the pipeline when the peer closes the socket. */
    private final ChannelInboundHandler connection;
    /** Counts as queued bytes of the channel, so the sender sees backpressure. */
    @SuppressWarnings("NullAway.Init") // Set by handlerAdded.
    private PendingWriteQueue stalledOutput;

    private final ArrayDeque<ByteBuf> stalledInput = new ArrayDeque<>();
    private @Nullable ChannelPromise stalledClose;
    private boolean socketClosed;
    private boolean closeReported;
    private boolean pollScheduled;

    NetworkCutHandler(Environment environment, Channel channel, BooleanSupplier outputCut, BooleanSupplier inputCut) {
        this.environment = environment;
        this.outputCut = outputCut;
        this.inputCut = inputCut;
        connection = (ChannelInboundHandler) channel.pipeline().last();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        stalledOutput = new PendingWriteQueue(context);
    }

    @Override
    public void connect(
            ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        long deadlineNanos = environment.getMonotonicNanos() + TransportTimeouts.CONNECT_TIMEOUT_NANOS;
        connectAfterCut(() -> context.connect(remote, local, promise), promise, deadlineNanos);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (outputCut.getAsBoolean() || !stalledOutput.isEmpty()) {
            stalledOutput.add(message, promise);
            schedulePoll(context);
        } else {
            context.write(message, promise);
        }
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (context.channel().isActive() && (outputCut.getAsBoolean() || !stalledOutput.isEmpty())) {
            stalledClose = promise;
            schedulePoll(context);
        } else {
            context.close(promise);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!inputCut.getAsBoolean() && stalledInput.isEmpty()) {
            context.fireChannelRead(message);
            return;
        }
        // Each read has a large buffer to itself, so short reads are merged.
        ByteBuf input = (ByteBuf) message;
        ByteBuf last = stalledInput.peekLast();
        if (last != null && last.writableBytes() >= input.readableBytes()) {
            last.writeBytes(input);
            input.release();
        } else {
            stalledInput.add(input);
        }
        schedulePoll(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            context.close();
        } else {
            context.fireExceptionCaught(cause);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        socketClosed = true;
        stalledOutput.removeAndFailAll(new IOException("the socket closed during a network cut"));
        forwardStalledEvents(context);
    }

    private void connectAfterCut(Runnable connect, ChannelPromise promise, long deadlineNanos) {
        if (!outputCut.getAsBoolean() && !inputCut.getAsBoolean()) {
            connect.run();
        } else if (environment.getMonotonicNanos() - deadlineNanos > 0) {
            promise.tryFailure(new ConnectTimeoutException("no answer during a network cut"));
        } else {
            environment.schedule(POLL_INTERVAL_NANOS, () -> connectAfterCut(connect, promise, deadlineNanos));
        }
    }

    private void schedulePoll(ChannelHandlerContext context) {
        if (!pollScheduled) {
            pollScheduled = true;
            environment.schedule(POLL_INTERVAL_NANOS, () -> {
                pollScheduled = false;
                forwardStalledEvents(context);
            });
        }
    }

    private void forwardStalledEvents(ChannelHandlerContext context) {
        if (!socketClosed && !outputCut.getAsBoolean()) {
            stalledOutput.removeAndWriteAll();
            context.flush();
            if (stalledClose != null) {
                context.close(stalledClose);
                stalledClose = null;
            }
        }
        // A connection that was closed locally discards its input, and learns of the close without the network.
        boolean closedLocally = !((Connection) connection).isOpen();
        try {
            if (closedLocally || !inputCut.getAsBoolean()) {
                for (ByteBuf input = stalledInput.poll(); input != null; input = stalledInput.poll()) {
                    connection.channelRead(context, input);
                }
                if ((socketClosed || closedLocally) && !closeReported) {
                    closeReported = true;
                    connection.channelInactive(context);
                }
            }
        } catch (Exception e) {
            throw new IllegalStateException("cannot forward stalled input: channel=" + context.channel(), e);
        }
        if (socketClosed
                ? !closeReported
                : stalledClose != null || !stalledOutput.isEmpty() || !stalledInput.isEmpty()) {
            schedulePoll(context);
        }
    }
}
