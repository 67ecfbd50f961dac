package io.beacon.runtime.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Ends a socket's output, and discards its input until the peer closes. Input for a closed socket would cause a TCP reset, with which
 * the peer loses the output that it has not read yet.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timeout closes the channel after any failure.
final class LingeringClose extends ChannelInboundHandlerAdapter {
    private static final long TIMEOUT_SECONDS = 30;

    private LingeringClose() {}

    /** Must not run while the TLS handler decodes, which fails once its output has ended. */
    static void startClose(Channel channel) {
        if (!channel.isActive()) {
            return;
        }
        channel.pipeline().addFirst(new LingeringClose());
        channel.config().setAutoRead(true);
        Future<?> timeout = channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(result -> timeout.cancel(false));
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
                .addListener(result -> ((DuplexChannel) channel).shutdownOutput());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
    }
}
