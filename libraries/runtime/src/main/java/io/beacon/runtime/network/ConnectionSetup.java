package io.beacon.runtime.network;

import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.security.LinkHandshake;
import io.beacon.runtime.security.LinkKey;
import io.beacon.runtime.security.LinkProofs;
import io.beacon.runtime.security.ListenerOwners;
import io.beacon.runtime.security.TlsProtocol;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What precedes a connection's first frame: the TLS handshake and then link authentication, each where it applies,
 * within one timeout. The connection discards this object once it is complete.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ConnectionSetup {
    private final NettyNetwork network;
    private final Channel channel;
    private final Address listenAddress;
    private final @Nullable ConnectionHandler connector;
    private final @Nullable LinkHandshake linkHandshake;
    private Environment.@Nullable Cancellable timeout;
    private boolean awaitingTls;
    private boolean failed;

    /** connector is the handler of an outgoing connection, and null for an accepted one. */
    ConnectionSetup(
            NettyNetwork network,
            Channel channel,
            Address listenAddress,
            @Nullable ConnectionHandler connector,
            boolean encrypted,
            @Nullable LinkKey linkKey) {
        this.network = network;
        this.channel = channel;
        this.listenAddress = listenAddress;
        this.connector = connector;
        awaitingTls = encrypted;
        linkHandshake = linkKey == null
                ? null
                : new LinkHandshake(
                        linkKey,
                        listenAddress,
                        connector != null,
                        bytes -> channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)),
                        () -> network.loop.execute(channel::close));
        if (linkHandshake != null) {
            LinkHandshake handshake = linkHandshake;
            channel.closeFuture().addListener(closed -> handshake.onClosed());
        }
    }

    boolean isComplete() {
        return !failed && !awaitingTls && (linkHandshake == null || linkHandshake.isComplete());
    }

    @Nullable
    LinkProofs createLinkProofs() {
        return linkHandshake == null ? null : linkHandshake.createProofs();
    }

    void onConnected() {
        ClientTls tls = network.security.clientTls();
        if (connector != null && !(connector instanceof PortProbe) && isComplete() && tls != null) {
            String refusal = tls.findPlaintextRefusal((InetSocketAddress) channel.remoteAddress());
            if (refusal != null) {
                reportFailure(refusal, !refusal.equals(ListenerOwners.NO_LISTENER));
                return;
            }
        }
        if (isComplete()) {
            return;
        }
        long timeoutNanos =
                awaitingTls ? TransportTimeouts.TLS_HANDSHAKE_TIMEOUT_NANOS : TransportTimeouts.SILENCE_TIMEOUT_NANOS;
        timeout = network.loop.schedule(
                timeoutNanos,
                () -> reportFailure(
                        "no handshake within timeoutMillis=" + TimeUnit.NANOSECONDS.toMillis(timeoutNanos), false));
        if (!awaitingTls) {
            onTlsEstablished();
        }
    }

    void onTlsEstablished() {
        awaitingTls = false;
        if (linkHandshake != null) {
            linkHandshake.sendHello();
        }
    }

    /** Returns how many of the first length bytes of input were not frames. */
    int readBytes(DirectBuffer input, int length) {
        if (failed || awaitingTls || linkHandshake == null) {
            return length;
        }
        try {
            return linkHandshake.readBytes(input, length);
        } catch (GeneralSecurityException e) {
            reportFailure(String.valueOf(e.getMessage()), true);
            return length;
        }
    }

    void onException(Throwable cause) {
        String description = TlsProtocol.describeFailure(cause);
        if (description != null) {
            // A peer that stops during the handshake also causes TLS errors.
            reportFailure(description, !description.startsWith(TlsProtocol.GENERIC_FAILURE_PREFIX));
        } else if (connector != null && awaitingTls) {
            reportFailure("the server closed the connection during the TLS handshake; it may not use TLS", false);
        } else {
            channel.close();
        }
    }

    void onClosed() {
        failed = true;
        cancelTimeout();
        if (connector != null) {
            network.loop.execute(connector::onConnectFailed);
        }
    }

    void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel();
        }
    }

    private void reportFailure(String cause, boolean permanent) {
        if (failed) {
            return;
        }
        failed = true;
        if (connector == null) {
            network.handshakeLog.logFailure("at " + listenAddress, cause, channel.remoteAddress());
        } else {
            network.handshakeLog.logFailure("to " + listenAddress, cause, channel.remoteAddress());
            network.loop.execute(() -> connector.onHandshakeFailed(cause, permanent));
        }
        channel.close();
    }
}
