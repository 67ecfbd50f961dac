package io.beacon.runtime.network;

import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.loop.EventLoop;
import io.beacon.runtime.loop.TimeSlicedQueue;
import io.beacon.runtime.security.LinkKey;
import io.beacon.runtime.security.ServerTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections of one {@link NettyEnvironment}, and the buffers that they share. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing a channel.
public final class NettyNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

    /** A round with fewer client writes makes them itself. Waking the send thread would save too little. */
    private static final int MIN_CONCURRENT_SEND_COUNT = 16;

    /** Bounds a round in which the event loop makes the calls of a send thread that waits for a core. */
    private static final int MAX_RECLAIMED_SEND_COUNT = 64;

    private record AcceptedChannel(Channel channel, Address listenAddress, SharedListener.Share share) {}

    final EventLoop loop;

    /**
     * Opens, authenticates and closes client connections. It gets a third of a saturated thread, because clients that time out
     * would connect again and lengthen the queue. Each round polls the sockets of all queued events again, so a much shorter minimum
     * slice spends most of a burst on that. See journal/reconnect-bursts.md and journal/gateway-failover.md.
     */
    final TimeSlicedQueue setupQueue;

    /** By ascending buffer size. An idle connection holds no buffer. */
    final List<BufferPool> outputPools =
            List.of(new BufferPool(1 << 10, 64), new BufferPool(8 << 10, 16), new BufferPool(64 << 10, 16));

    final Set<NettyConnection> internalConnections = new LinkedHashSet<>();

    /** The timers of this thread's shares of {@link SharedListener}s. */
    final Map<Address, Environment.Cancellable> loadSamplingsByAddress = new HashMap<>();

    final WriteBudget writeBudget;

    public final ExtraReadBudget extraReads = new ExtraReadBudget();
    final HandshakeLog handshakeLog = new HandshakeLog();
    /** Holds decrypted input while it is split into frames. */
    final BufferPool plaintextPool = new BufferPool(32 << 10, 0);

    private final ArrayDeque<NettyConnection> dirtyConnections = new ArrayDeque<>();
    private final ArrayDeque<NettyConnection> dirtyClientConnections = new ArrayDeque<>();

    /**
     * Has a task for each of dirtyClientConnections. A shortage of CPU queues here, the only place where waiting lets a
     * connection's frames share a system call, while rounds stay short. See journal/shared-links.md.
     */
    private final TimeSlicedQueue clientWrites;

    private final Runnable clientWrite = this::flushNextClient;

    /** The acceptor thread adds to it. */
    private final Queue<AcceptedChannel> acceptedChannels = new ConcurrentLinkedQueue<>();

    private final ReadAllocator clientReadAllocator;

    volatile NetworkSecurity security = NetworkSecurity.NONE;
    public boolean reserve;
    private ReadAllocator internalReadAllocator;

    private @Nullable ConnectionBudget budget;
    private BlockStream.@Nullable Codec blockCodec;
    private boolean loopbackRemote;
    private boolean hasDrained;
    private @Nullable SendThread sendThread;
    /** Whether this round's client writes go to sendThread. */
    private boolean sendingConcurrently;

    private BiConsumer<Address, Channel> outgoingChannelInitializer = (address, channel) -> {};

    public NettyNetwork(EventLoop loop) {
        this.loop = loop;
        setupQueue = new TimeSlicedQueue(loop, /* minSliceMicros= */ 3000, /* otherWorkFactor= */ 2);
        clientWrites = new TimeSlicedQueue(loop, /* minSliceMicros= */ 500, /* otherWorkFactor= */ 4);

        internalReadAllocator = new ReadAllocator(loop, extraReads, 256 << 10, 16);
        clientReadAllocator = new ReadAllocator(loop, extraReads, 32 << 10, 1);
        writeBudget = new WriteBudget(System::nanoTime, delayNanos -> loop.schedule(delayNanos, () -> {}));
    }

    public void startSendThread(ThreadFactory threadFactory) {
        sendThread = new SendThread(threadFactory);
    }

    public void stopSendThread() {
        if (sendThread != null) {
            sendThread.close();
        }
    }

    public void shortenBulkReads() {
        internalReadAllocator = new ReadAllocator(loop, extraReads, 32 << 10, 8);
    }

    public int getAcceptBacklogCount() {
        return acceptedChannels.size();
    }

    public void setSliceClock(LongSupplier busyNanos) {
        setupQueue.setBusyClock(busyNanos);
        clientWrites.setBusyClock(busyNanos);
    }

    public void treatLoopbackAsRemote(long roundTripNanos) {
        loopbackRemote = true;
        writeBudget.setMinRoundTripNanos(roundTripNanos);
    }

    /** Returns whether the peer is on another machine. */
    boolean isRemote(Channel channel) {
        return loopbackRemote
                || (channel.remoteAddress() instanceof InetSocketAddress peer
                        && channel.localAddress() instanceof InetSocketAddress local
                        && !peer.getAddress().isLoopbackAddress()
                        && !peer.getAddress().equals(local.getAddress()));
    }

    /** Only a thread that listens has a budget. */
    ConnectionBudget getBudget() {
        if (budget == null) {
            budget = new ConnectionBudget(ConnectionLimit.PROCESS_LIMIT);
            loop.scheduleRepeating(TransportTimeouts.KEEPALIVE_INTERVAL_NANOS, budget::enforceConnectionLimit);
        }
        return budget;
    }

    /** Returns false if this thread has never listened. */
    boolean releaseBudget() {
        if (budget != null) {
            budget.closeAccounts();
        }
        return budget != null;
    }

    void closeAcceptedChannels() {
        while (!acceptedChannels.isEmpty()) {
            removeAcceptedChannel().channel().unsafe().closeForcibly();
        }
    }

    BlockStream.Codec getBlockCodec() {
        if (blockCodec == null) {
            blockCodec = new BlockStream.Codec();
        }
        return blockCodec;
    }

    public void setOutgoingChannelInitializer(BiConsumer<Address, Channel> initializer) {
        outgoingChannelInitializer = initializer;
    }

    public void setSecurity(NetworkSecurity security) {
        this.security = security;
    }

    public void startKeepalives() {
        loop.scheduleRepeating(
                TransportTimeouts.KEEPALIVE_INTERVAL_NANOS,
                () -> internalConnections.forEach(NettyConnection::onKeepaliveInterval));
    }

    public void connect(Address address, ConnectionKind kind, ConnectionHandler handler) {
        loop.requireOwnThread();
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        if (literal != null) {
            scheduleSetup(kind, () -> connectResolved(address, List.of(literal), kind, handler));
            return;
        }
        HostResolver.SYSTEM
                .resolveAddress(address)
                .whenCompleteAsync(
                        (resolved, failure) -> scheduleSetup(
                                kind,
                                () -> connectResolved(address, failure == null ? resolved : List.of(), kind, handler)),
                        loop::execute);
    }

    /** Takes over an accepted channel. Callable from any thread. */
    void adoptChannel(Channel channel, Address listenAddress, SharedListener.Share share) {
        acceptedChannels.add(new AcceptedChannel(channel, listenAddress, share));
        loop.execute(() -> setupQueue.addTask(this::registerAcceptedChannel));
    }

    void requestFlush(NettyConnection connection, ConnectionKind kind) {
        if (kind == ConnectionKind.INTERNAL) {
            dirtyConnections.add(connection);
        } else {
            dirtyClientConnections.add(connection);
            clientWrites.addTask(clientWrite);
        }
    }

    public boolean hasDirtyConnections() {
        return !dirtyConnections.isEmpty() || clientWrites.hasTasks() || (sendThread != null && sendThread.hasSends());
    }

    /** Also runs part of the set-up queue. Returns true if that, or drained output, may have given a poller work. */
    public boolean flushConnections() {
        writeBudget.runDueWrites();
        hasDrained = false;
        while (!dirtyConnections.isEmpty()) {
            hasDrained |= dirtyConnections.remove().flushAfterRound();
        }
        flushClients();
        if (!loop.isRunning()) {
            flushBeforeStop();
        }
        if (budget != null) {
            budget.enforceByteLimits();
        }
        return setupQueue.runTasks() || hasDrained;
    }

    /** They stay dirty, so that the end of the round reports a drained queue. */
    public void flushInternalConnections() {
        for (int count = dirtyConnections.size(); count > 0; count--) {
            NettyConnection connection = dirtyConnections.remove();
            dirtyConnections.add(connection);
            connection.flush();
        }
    }

    /** A link to another node does not wait for the clients. */
    private void scheduleSetup(ConnectionKind kind, Runnable task) {
        if (kind == ConnectionKind.INTERNAL) {
            loop.execute(task);
        } else {
            setupQueue.addTask(task);
        }
    }

    private AcceptedChannel removeAcceptedChannel() {
        ConnectionLimit.PROCESS_LIMIT.removePendingConnection();
        return acceptedChannels.remove();
    }

    private void registerAcceptedChannel() {
        AcceptedChannel accepted = removeAcceptedChannel();
        Channel channel = accepted.channel();
        SharedListener.Share share = accepted.share();
        try {
            ServerTls tls = security.allowsTls(share.kind()) ? security.serverTls() : null;
            if (tls != null) {
                tls.addHandlers(channel.pipeline());
            }
            ConnectionSetup setup = new ConnectionSetup(
                    this, channel, accepted.listenAddress(), null, tls != null, getLinkKey(share.kind()));
            registerChannel(channel, share.kind(), setup, share.handlerFactory());
        } catch (ChannelException e) {
            LOG.debug("accepted connection is unusable: cause={}", e.toString());
            channel.unsafe().closeForcibly();
        }
    }

    /** Has no lambda, whose linkage at the end of a warm-up would discard the compiled code of every round. */
    private void flushBeforeStop() {
        if (sendThread != null) {
            sendThread.runPendingSends(Integer.MAX_VALUE);
        }
        for (NettyConnection connection : List.copyOf(dirtyClientConnections)) {
            connection.flush();
        }
    }

    private void flushClients() {
        SendThread thread = sendThread;
        if (thread == null) {
            clientWrites.runTasks();
            return;
        }
        hasDrained |= thread.completeFinishedSends();
        int dirtyCount = dirtyClientConnections.size();
        sendingConcurrently = dirtyCount >= MIN_CONCURRENT_SEND_COUNT;
        boolean threadRunning = thread.takeProgress();
        if (!sendingConcurrently) {
            thread.runPendingSends(MIN_CONCURRENT_SEND_COUNT - dirtyCount);
        } else if (!threadRunning) {
            thread.runPendingSends(Math.min(dirtyCount, MAX_RECLAIMED_SEND_COUNT));
        }
        clientWrites.runTasks();
        thread.publishSends();
    }

    private void flushNextClient() {
        NettyConnection connection = dirtyClientConnections.remove();
        SendThread thread = sendingConcurrently ? sendThread : null;
        if (thread != null && thread.hasCapacity() && connection.tryStartConcurrentSend(thread)) {
            return;
        }
        if (thread != null) {
            thread.publishSends();
        }
        hasDrained |= connection.flushAfterRound();
    }

    private @Nullable LinkKey getLinkKey(ConnectionKind kind) {
        return kind == ConnectionKind.INTERNAL ? security.linkKey() : null;
    }

    private @Nullable ClientTls getClientTls(Address server, ConnectionKind kind) {
        ClientTls tls = security.clientTls();
        return tls != null && security.allowsTls(kind) && tls.appliesTo(server) ? tls : null;
    }

    /** Tries candidates in order, until one accepts the TCP connection. */
    private void connectResolved(
            Address server, List<InetAddress> candidates, ConnectionKind kind, ConnectionHandler handler) {
        Channel channel = candidates.isEmpty() || handler.isConnectAbandoned() ? null : createChannel();
        if (channel == null) {
            loop.execute(handler::onConnectFailed);
            return;
        }
        channel.config()
                .setConnectTimeoutMillis((int) TimeUnit.NANOSECONDS.toMillis(TransportTimeouts.CONNECT_TIMEOUT_NANOS));
        ClientTls tls = handler instanceof PortProbe ? null : getClientTls(server, kind);
        ConnectionSetup setup = new ConnectionSetup(this, channel, server, handler, tls != null, getLinkKey(kind));
        ChannelFuture registration = registerChannel(channel, kind, setup, () -> handler);
        if (registration.isSuccess()) {
            if (kind == ConnectionKind.CLIENT || kind == ConnectionKind.SERVER) {
                // The small read limit protects a server from its clients. A client must keep up with a busy stream.
                channel.config().setRecvByteBufAllocator(internalReadAllocator);
            }
            outgoingChannelInitializer.accept(server, channel);
            if (tls != null) {
                tls.addHandler(channel.pipeline(), server);
            }
        }
        InetSocketAddress address = new InetSocketAddress(candidates.get(0), server.port());
        (registration.isSuccess() ? channel.connect(address) : registration).addListener(result -> {
            if (!result.isSuccess()) {
                channel.close();
                loop.execute(() -> connectResolved(server, candidates.subList(1, candidates.size()), kind, handler));
            }
        });
    }

    private static @Nullable Channel createChannel() {
        try {
            return Transport.createSocketChannel();
        } catch (ChannelException e) {
            LOG.warn("cannot create a socket: cause={}", e.toString());
            return null;
        }
    }

    private ChannelFuture registerChannel(
            Channel channel, ConnectionKind kind, ConnectionSetup setup, Supplier<ConnectionHandler> handlerFactory) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config()
                .setRecvByteBufAllocator(kind == ConnectionKind.INTERNAL ? internalReadAllocator : clientReadAllocator);
        NettyConnection connection = new NettyConnection(this, channel, kind, setup, handlerFactory);
        channel.pipeline().addLast(connection);
        return loop.register(channel, connection.getDirectSocket());
    }
}
