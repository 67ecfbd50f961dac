package io.beacon.websocketprotocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;

/** Netty's decoder, which also tells when it holds no part of a message, so that a whole message may bypass it. */
final class FrameDecoder extends WebSocket13FrameDecoder {
    private boolean insideFragmentedMessage;
    private boolean betweenMessages;

    FrameDecoder(WebSocketDecoderConfig config) {
        super(config);
    }

    /** False before the first frame, because the HTTP codec may still hold input. */
    boolean isBetweenMessages() {
        return betweenMessages;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        betweenMessages = false;
        int previousCount = output.size();
        super.decode(context, input, output);
        if (output.size() > previousCount && output.get(output.size() - 1) instanceof WebSocketFrame frame) {
            if (frame instanceof TextWebSocketFrame
                    || frame instanceof BinaryWebSocketFrame
                    || frame instanceof ContinuationWebSocketFrame) {
                insideFragmentedMessage = !frame.isFinalFragment();
            }
            betweenMessages = !insideFragmentedMessage && !input.isReadable();
        }
    }
}
