package io.beacon.runtime.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Selects native epoll where it loads, and otherwise NIO, whose timers have a resolution of one millisecond. */
public final class Transport {
    private static final boolean EPOLL = Epoll.isAvailable();

    private static final long MAX_UNSENT_BYTES = 128 << 10;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    /** The one algorithm that every Linux kernel has and allows to every user. */
    private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);

    private static final RawUnixChannelOption CONGESTION_OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, RENO.length);

    static {
        if (!EPOLL) {
            LoggerFactory.getLogger(Transport.class)
                    .warn(
                            "epoll is unavailable, so the NIO transport adds up to 1 ms of latency per hop: cause={}",
                            String.valueOf(Epoll.unavailabilityCause()));
        }
    }

    private Transport() {}

    public static IoHandlerFactory createIoHandlerFactory() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static Channel createSocketChannel() {
        return EPOLL ? selectCongestionControl(new EpollSocketChannel()) : new NioSocketChannel();
    }

    /** Returns null without epoll, where the class cannot be initialized. */
    static @Nullable DirectSocket createDirectSocket(Channel channel, NettyConnection connection) {
        return EPOLL ? new DirectSocket((EpollSocketChannel) channel, connection) : null;
    }

    static Channel createServerChannel() {
        return EPOLL ? selectCongestionControl(new EpollServerSocketChannel()) : new NioServerSocketChannel();
    }

    /** Bytes in flight do not count, so the limit does not reduce the throughput of a distant peer. */
    static void limitUnsentBytes(Channel channel) {
        try {
            if (EPOLL) {
                channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
            }
        } catch (ChannelException e) {
            LoggerFactory.getLogger(Transport.class).debug("cannot set TCP_NOTSENT_LOWAT: cause={}", e.toString());
        }
    }

    /** Returns the longer of the times since the kernel last sent and received data, or 0. Both start at the TCP handshake. */
    static long readSilenceNanos(Channel channel) {
        try {
            if (EPOLL) {
                EpollTcpInfo info = ((EpollSocketChannel) channel).tcpInfo();
                return TimeUnit.MILLISECONDS.toNanos(Math.max(info.lastDataSent(), info.lastDataRecv()));
            }
        } catch (ChannelException e) {
            LoggerFactory.getLogger(Transport.class).debug("cannot read TCP_INFO: cause={}", e.toString());
        }
        return 0;
    }

    /**
     * Avoids BBR, which many kernels have as their default. It paces a connection at the rate that it last measured, and
     * so delays the start of a surge. Accepted connections inherit the choice. See journal/latency.md.
     */
    private static Channel selectCongestionControl(Channel channel) {
        try {
            channel.config().setOption(CONGESTION_OPTION, ByteBuffer.wrap(RENO));
        } catch (ChannelException e) {
            LoggerFactory.getLogger(Transport.class).debug("cannot set TCP_CONGESTION: cause={}", e.toString());
        }
        return channel;
    }
}
