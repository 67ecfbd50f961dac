package io.beacon.coordinator.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds the connections of the admin server, and the unread responses of each. Used on that server's thread. */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of closing a channel.
final class AdminConnectionLimit extends ChannelInboundHandlerAdapter {
    private static final int MAX_CONNECTION_COUNT = 128;

    /** The connection that has been silent for the longest time is first. */
    private final Set<Channel> channels = new LinkedHashSet<>();

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channels.add(context.channel());
        if (channels.size() > MAX_CONNECTION_COUNT) {
            Channel oldest = channels.iterator().next();
            channels.remove(oldest);
            oldest.close();
        }
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (channels.remove(context.channel()) && context.channel().isWritable()) {
            channels.add(context.channel());
            context.fireChannelRead(message);
        } else {
            ReferenceCountUtil.release(message);
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        channels.remove(context.channel());
        context.fireChannelInactive();
    }
}
