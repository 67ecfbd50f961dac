package io.beacon.runtime;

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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening socket whose connections go in turn to the environments of this process that listen on its address.
 * SO_REUSEPORT would distribute them unevenly, and would let a second process take some unnoticed. The first
 * environment accepts, and the socket closes with it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing a channel.
final class SharedListener extends ChannelInboundHandlerAdapter {
    record Share(NettyNetwork network, ConnectionKind kind, Supplier<ConnectionHandler> handlerFactory) {}

    private static final Logger LOG = LoggerFactory.getLogger(SharedListener.class);
    private static final long ACCEPT_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /**
     * When a gateway fails, thousands of its clients reach another at once, while that one's rounds take tens of
     * milliseconds. With few accepts per round they time out in the backlog, and their retries lengthen it.
     */
    private static final int MAX_ROUND_ACCEPT_COUNT = 1024;

    /** Also the lock for every listener's shares. */
    private static final Map<Address, SharedListener> LISTENERS = new HashMap<>();

    private final Address address;
    private final NettyNetwork owner;
    private final List<Share> shares = new ArrayList<>();
    private final Map<Share, List<Channel>> acceptedChannels = new HashMap<>();
    private int nextShareIndex;

    private SharedListener(Address address, NettyNetwork owner) {
        this.address = address;
        this.owner = owner;
    }

    /** Throws UncheckedIOException if the address cannot be bound. Called on the share's thread. */
    static void addShare(Address address, Share share) {
        share.network().getBudget(); // Its first use loads classes, which would delay the first connection.
        synchronized (LISTENERS) {
            LISTENERS
                    .computeIfAbsent(address, key -> bindListener(key, share.network()))
                    .shares
                    .add(share);
        }
    }

    static void removeShares(NettyNetwork network) {
        network.releaseBudget();
        synchronized (LISTENERS) {
            LISTENERS.values().removeIf(listener -> listener.owner == network);
            LISTENERS.values().forEach(listener -> listener.shares.removeIf(share -> share.network() == network));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (!ConnectionLimit.PROCESS_LIMIT.tryAddPendingConnection()) {
            ((Channel) accepted).unsafe().closeForcibly();
            return;
        }
        Share share;
        synchronized (LISTENERS) {
            nextShareIndex %= shares.size();
            share = shares.get(nextShareIndex++);
        }
        acceptedChannels.computeIfAbsent(share, key -> new ArrayList<>()).add((Channel) accepted);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        acceptedChannels.forEach((share, channels) ->
                share.network().adoptChannels(channels, address, share.kind(), share.handlerFactory()));
        acceptedChannels.clear();
    }

    /** Accepting fails when the process has no file descriptor left; retrying at once would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("cannot accept a connection: address={}, cause={}", address, cause.toString());
        context.channel().config().setAutoRead(false);
        owner.loop.schedule(ACCEPT_RETRY_NANOS, () -> context.channel().config().setAutoRead(true));
    }

    private static SharedListener bindListener(Address address, NettyNetwork owner) {
        SharedListener listener = new SharedListener(address, owner);
        Channel channel = Transport.createServerChannel();
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        channel.config().setRecvByteBufAllocator(new AcceptAllocator());
        channel.pipeline().addLast(listener);
        // On the event loop's own thread both operations complete before they return.
        ChannelFuture result = owner.loop.register(channel, null);
        if (result.isSuccess()) {
            result = channel.bind(new InetSocketAddress(address.host(), address.port()));
        }
        if (!result.isSuccess()) {
            channel.close();
            String message = "cannot listen: address=" + address + ", cause=" + result.cause();
            throw new UncheckedIOException(message, new IOException(result.cause()));
        }
        return listener;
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
