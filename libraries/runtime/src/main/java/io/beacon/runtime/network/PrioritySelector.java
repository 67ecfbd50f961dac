package io.beacon.runtime.network;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A second epoll instance, which holds only an event loop's priority connections. While the thread blocks on it, input on any
 * other connection causes no wake-up. The sockets stay registered with the main selector too.
 */
public final class PrioritySelector {
    private final IoHandler selector;
    private final BooleanSupplier canBlock;
    private final Runnable onUnhandledEvent;
    private final IoHandlerContext context = new Deadline();
    private long deadlineNanos;

    /** onUnhandledEvent runs for an event that only the main selector can handle, such as the end of a stream. */
    public PrioritySelector(ThreadAwareExecutor executor, BooleanSupplier canBlock, Runnable onUnhandledEvent) {
        selector = EpollIoHandler.newFactory().newHandler(executor);
        this.canBlock = canBlock;
        this.onUnhandledEvent = onUnhandledEvent;
    }

    /** Blocks until a socket is readable, {@link #wakeUp} is called or System.nanoTime reaches endNanos, and delivers the input. */
    public void readInput(long endNanos) {
        deadlineNanos = endNanos;
        selector.run(context);
    }

    /** Callable from any thread, after canBlock has become false. */
    public void wakeUp() {
        selector.wakeup();
    }

    public void close() {
        selector.destroy();
    }

    /** Returns null if the kernel refuses the registration. The socket's input then waits for the end of a deferral. */
    @Nullable
    IoRegistration registerSocket(DirectSocket socket) {
        try {
            IoRegistration registration = selector.register(new SocketHandle(socket));
            registration.submit(EpollIoOps.EPOLLIN);
            return registration;
        } catch (Exception e) {
            LoggerFactory.getLogger(PrioritySelector.class).warn("cannot register a socket: cause={}", e.toString());
            return null;
        }
    }

    private final class SocketHandle implements EpollIoHandle {
        private final DirectSocket socket;

        SocketHandle(DirectSocket socket) {
            this.socket = socket;
        }

        @Override
        public FileDescriptor fd() {
            return socket.fd();
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            if (!socket.tryReadInput()) {
                onUnhandledEvent.run();
            }
        }

        @Override
        public void close() {}
    }

    private final class Deadline implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return canBlock.getAsBoolean();
        }

        @Override
        public long delayNanos(long nowNanos) {
            return Math.max(0, deadlineNanos - System.nanoTime());
        }

        @Override
        public long deadlineNanos() {
            return deadlineNanos;
        }
    }
}
