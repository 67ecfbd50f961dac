package io.beacon.runtime.network;

import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.loop.EventLoop;
import io.beacon.runtime.loop.ThreadLoad;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening socket whose connections go to the least loaded environment of this process that listens on its address.
 * SO_REUSEPORT would distribute them unevenly, and would let a second process take some unnoticed. The socket closes with
 * the last of those environments.
 *
 * <p>One thread per process accepts, and owns the state of this class. An accept that enlarges the file descriptor table
 * blocks for milliseconds, which an event loop cannot afford.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing a channel.
public final class SharedListener extends ChannelInboundHandlerAdapter {
    public record Share(NettyNetwork network, ConnectionKind kind, Supplier<ConnectionHandler> handlerFactory) {}

    private static final Logger LOG = LoggerFactory.getLogger(SharedListener.class);
    private static final long LOAD_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long ACCEPT_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ROUND_ACCEPT_COUNT = 16;
    private static final Map<Address, SharedListener> LISTENERS = new HashMap<>();
    private static final EventLoop ACCEPTOR = new EventLoop("acceptor");

    private static boolean acceptedInRound;

    static {
        ACCEPTOR.start(SharedListener::finishRound, () -> {});
    }

    private final Address address;
    private final Channel serverChannel;
    private final Map<Share, ThreadLoad> loadsByShare = new LinkedHashMap<>();

    private SharedListener(Address address, Channel serverChannel) {
        this.address = address;
        this.serverChannel = serverChannel;
    }

    /** Throws UncheckedIOException if the address cannot be bound. Called on the share's thread. */
    public static void addShare(Address address, Share share) {
        share.network().getBudget(); // Its first use loads classes, which would delay the first connection.
        EventLoop loop = share.network().loop;
        ThreadLoad load = new ThreadLoad(System.nanoTime(), share.network().reserve);
        Optional<Throwable> failure =
                ACCEPTOR.call(() -> tryAddShare(address, share, load)).join();
        if (failure.isPresent()) {
            String message = "cannot listen: address=" + address + ", cause=" + failure.get();
            throw new UncheckedIOException(message, new IOException(failure.get()));
        }
        Environment.Cancellable sampling = loop.scheduleRepeating(
                LOAD_SAMPLE_NANOS, () -> load.recordBusyTime(System.nanoTime(), loop.getBusyNanos()));
        share.network().loadSamplingsByAddress.put(address, sampling);
    }

    /** Called on network's thread. Accepted connections stay open. */
    public static void removeShare(Address address, NettyNetwork network) {
        Environment.Cancellable sampling = network.loadSamplingsByAddress.remove(address);
        if (sampling != null) {
            sampling.cancel();
            ACCEPTOR.call(() -> LISTENERS
                            .values()
                            .removeIf(listener -> listener.address.equals(address) && listener.removeNetwork(network)))
                    .join();
        }
    }

    /** network receives no connection after this returns. */
    public static void removeShares(NettyNetwork network) {
        if (!network.releaseBudget()) {
            return;
        }
        ACCEPTOR.call(() -> LISTENERS.values().removeIf(listener -> listener.removeNetwork(network)))
                .join();
        // NIO releases a port in the next selection, which precedes any timer that is scheduled now.
        CompletableFuture<Void> released = new CompletableFuture<>();
        ACCEPTOR.execute(() -> ACCEPTOR.schedule(0, () -> released.complete(null)));
        released.join();
        network.closeAcceptedChannels();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        acceptedInRound = true;
        if (!ConnectionLimit.PROCESS_LIMIT.tryAddPendingConnection()) {
            ((Channel) accepted).unsafe().closeForcibly();
            return;
        }
        Map.Entry<Share, ThreadLoad> leastLoaded = selectShare();
        AtomicInteger connectionCount = leastLoaded.getValue().connectionCount;
        connectionCount.incrementAndGet();
        ((Channel) accepted).closeFuture().addListener(closed -> connectionCount.decrementAndGet());
        Share share = leastLoaded.getKey();
        share.network().adoptChannel((Channel) accepted, address, share);
    }

    /** Accepting fails when the process has no file descriptor left; retrying at once would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("cannot accept a connection: address={}, cause={}", address, cause.toString());
        context.channel().config().setAutoRead(false);
        ACCEPTOR.schedule(ACCEPT_RETRY_NANOS, () -> context.channel().config().setAutoRead(true));
    }

    /** Requests the next round at once while connections arrive. The loop's sleep would limit their rate, and batch nothing. */
    private static boolean finishRound() {
        boolean accepted = acceptedInRound;
        acceptedInRound = false;
        return accepted;
    }

    /** Uses no stream, which in code that is not optimized yet took a quarter of the acceptor's time. */
    private Map.Entry<Share, ThreadLoad> selectShare() {
        boolean reserveNeeded = ThreadLoad.isReserveNeeded(loadsByShare.values());
        Map.Entry<Share, ThreadLoad> leastLoaded = null;
        double minLoad = Double.POSITIVE_INFINITY;
        for (Map.Entry<Share, ThreadLoad> entry : loadsByShare.entrySet()) {
            double load = entry.getValue().computeLoad();
            if (load < minLoad && (reserveNeeded || !entry.getValue().isReserve())) {
                leastLoaded = entry;
                minLoad = load;
            }
        }
        return Objects.requireNonNull(leastLoaded);
    }

    /** Returns why the address cannot be bound. */
    private static Optional<Throwable> tryAddShare(Address address, Share share, ThreadLoad load) {
        SharedListener listener = LISTENERS.get(address);
        if (listener == null) {
            try {
                listener = new SharedListener(address, Transport.createServerChannel());
                ChannelFuture result = listener.bindSocket();
                if (!result.isSuccess()) {
                    listener.serverChannel.close();
                    return Optional.of(result.cause());
                }
            } catch (RuntimeException e) {
                return Optional.of(e);
            }
            LISTENERS.put(address, listener);
        }
        listener.loadsByShare.put(share, load);
        return Optional.empty();
    }

    private ChannelFuture bindSocket() {
        serverChannel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        serverChannel.config().setRecvByteBufAllocator(new AcceptAllocator());
        serverChannel.pipeline().addLast(this);
        // On the event loop's own thread both operations complete before they return.
        ChannelFuture registration = ACCEPTOR.register(serverChannel, null);
        return registration.isSuccess()
                ? serverChannel.bind(new InetSocketAddress(address.host(), address.port()))
                : registration;
    }

    /** Returns true if that closed the socket. */
    private boolean removeNetwork(NettyNetwork network) {
        loadsByShare.keySet().removeIf(share -> share.network() == network);
        if (loadsByShare.isEmpty()) {
            serverChannel.close();
        }
        return loadsByShare.isEmpty();
    }

    /** Accepts until the backlog is empty. With epoll, Netty's own allocator stops after one connection. */
    private static final class AcceptAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                private int acceptCount;

                @Override
                public void reset(ChannelConfig config) {
                    super.reset(config);
                    acceptCount = 0;
                }

                @Override
                public boolean continueReading(UncheckedBooleanSupplier unused) {
                    return ++acceptCount < MAX_ROUND_ACCEPT_COUNT;
                }

                @Override
                public int guess() {
                    return 0;
                }
            };
        }
    }
}
