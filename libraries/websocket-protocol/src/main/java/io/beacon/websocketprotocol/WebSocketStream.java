package io.beacon.websocketprotocol;

import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a WebSocket on a CLIENT_STREAM connection. Netty's codecs parse the input in a channel without a socket,
 * so the connection keeps the environment's batching, flow control and encryption, and runs in the simulator. Output is
 * only a header and a payload, and bypasses that channel, as does a whole ASCII text message on input. Used on the environment's thread.
 */
public final class WebSocketStream extends ChannelInboundHandlerAdapter implements ConnectionHandler {
    public interface Listener {
        /** The TCP connection is open. No message can be sent yet. */
        default void onConnected() {}

        default void onHandshakeCompleted() {}

        /** Receives one valid UTF-8 message. The array is valid only during the call. */
        void onText(byte[] bytes, int offset, int length);

        /** Receives each ping, which has been answered, and each unsolicited pong. */
        default void onControlFrame() {}

        /** Receives a pong for which a ping of this stream was outstanding. */
        default void onRequestedPong() {
            onControlFrame();
        }

        /** The stream closes after this call, during which the listener can send a last message. */
        void onInvalidInput(ErrorCode code, String description);

        /** Called once after onConnected. */
        void onClosed();

        default void onConnectFailed() {}
    }

    private enum State {
        HANDSHAKE,
        OPEN,
        /** The close frame is sent. Input is discarded. */
        CLOSING
    }

    /** One thread's streams share these buffers, which so stay in the cache. */
    private record OutputViews(UnsafeBuffer header, UnsafeBuffer payload) {}

    private static final ThreadLocal<OutputViews> OUTPUT_VIEWS = ThreadLocal.withInitial(
            () -> new OutputViews(new UnsafeBuffer(new byte[Frames.MAX_HEADER_LENGTH]), new UnsafeBuffer()));

    /** Closing a socket with unread input resets it, and the peer may then lose the message that says why. */
    private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A closing connection is in no memory budget, so one with more unsent output is closed at once. */
    private static final int MAX_CLOSING_QUEUED_BYTES = 256 << 10;

    /** Beyond this count, the fragments of a message are copied to one buffer. */
    private static final int MAX_FRAGMENT_BUFFER_COUNT = 32;

    /** The heap memory that one byte of the shortest HTTP headers takes once they are parsed. */
    private static final int PARSED_HEADER_FACTOR = 48;

    /** Heap buffers are parsed in place, and need no pool. Each stream has an allocator, which measures its buffers. */
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false, true);

    private final Environment environment;
    private final Handshake handshake;
    private final Listener listener;
    private final boolean client;
    private final int maxMessageBytes;
    private final EmbeddedChannel decoders = new EmbeddedChannel();
    private @Nullable Connection connection;
    private State state = State.HANDSHAKE;
    private WebSocketCloseStatus closeStatus = WebSocketCloseStatus.POLICY_VIOLATION;
    private long receivedBytes;
    private long pingIntervalBytes = Long.MAX_VALUE;
    private long bytesSincePing;
    private long outstandingPingCount;
    private boolean inputFailed;
    private boolean betweenMessages;
    private @Nullable Throwable listenerFailure;

    public WebSocketStream(Environment environment, Handshake handshake, Listener listener) {
        this.environment = environment;
        this.handshake = handshake;
        this.listener = listener;
        client = handshake.isClient();
        maxMessageBytes = handshake.getMaxMessageBytes();
    }

    /** Has no effect unless the handshake has completed and the stream is open. A client's bytes are overwritten. */
    public void sendText(byte[] bytes, int length) {
        if (bytesSincePing >= pingIntervalBytes) {
            sendPing();
        }
        bytesSincePing += length;
        sendFrame(Frames.TEXT_OPCODE, bytes, length);
    }

    /** Puts a ping between the messages after each intervalBytes of text. */
    public void setPingIntervalBytes(long intervalBytes) {
        pingIntervalBytes = intervalBytes;
    }

    public void sendPing() {
        bytesSincePing = 0;
        outstandingPingCount++;
        sendFrame(Frames.PING_OPCODE, new byte[0], 0);
    }

    public boolean tryAdmit(long outputBudgetBytes) {
        return connection != null && connection.tryAdmit(outputBudgetBytes);
    }

    /** See {@link Connection#pollSendableBytes}. */
    public long pollSendableBytes(long maxQueuedBytes) {
        return connection == null ? maxQueuedBytes : connection.pollSendableBytes(maxQueuedBytes);
    }

    public long getQueuedBytes() {
        return connection == null ? 0 : connection.getQueuedBytes();
    }

    /** Sends a close frame, and closes the connection when the peer answers or at a timeout. */
    public void close() {
        if (state == State.CLOSING || connection == null) {
            return;
        }
        boolean wasOpen = state == State.OPEN;
        int code = closeStatus.code();
        sendFrame(Frames.CLOSE_OPCODE, new byte[] {(byte) (code >> Byte.SIZE), (byte) code}, Short.BYTES);
        state = State.CLOSING;
        if (wasOpen && connection.getQueuedBytes() <= MAX_CLOSING_QUEUED_BYTES) {
            environment.schedule(CLOSE_TIMEOUT_NANOS, connection::close);
        } else {
            connection.close();
        }
    }

    public @Nullable Connection getConnection() {
        return connection;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        decoders.config().setAllocator(allocator);
        handshake.startHandshake(decoders);
        decoders.pipeline().addLast(this);
        sendHandshakeBytes(opened);
        listener.onConnected();
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        int readLength = readAsciiMessages(buffer, offset, length);
        if (!inputFailed && readLength < length) {
            decodeInput(buffer, offset + readLength, length - readLength);
        }
    }

    /** Returns the length of the leading messages that need no decoder. */
    private int readAsciiMessages(DirectBuffer buffer, int offset, int length) {
        int readLength = 0;
        while (betweenMessages && state == State.OPEN && !inputFailed) {
            byte[] text = Frames.tryReadAsciiMessage(
                    buffer, offset + readLength, length - readLength, !client, maxMessageBytes);
            if (text == null) {
                break;
            }
            readLength += Frames.getHeaderLength(text.length, !client) + text.length;
            try {
                listener.onText(text, 0, text.length);
            } catch (RuntimeException | Error e) {
                inputFailed = true;
                throw e;
            }
        }
        return readLength;
    }

    private void decodeInput(DirectBuffer buffer, int offset, int length) {
        receivedBytes += length;
        ByteBuf input = allocator.heapBuffer(length);
        buffer.getBytes(offset, input.array(), input.arrayOffset(), length);
        decoders.pipeline().fireChannelRead(input.writerIndex(length));
        FrameDecoder decoder = decoders.pipeline().get(FrameDecoder.class);
        betweenMessages = decoder != null && decoder.isBetweenMessages();
        // The environment decides what a defect in the listener stops; the pipeline would report it as bad input.
        if (listenerFailure instanceof Error error) {
            throw error;
        } else if (listenerFailure instanceof RuntimeException exception) {
            throw exception;
        }
    }

    @Override
    public long getBufferedBytes() {
        return betweenMessages
                ? 0
                : allocator.metric().usedHeapMemory()
                        + (state == State.HANDSHAKE ? receivedBytes * PARSED_HEADER_FACTOR : 0);
    }

    @Override
    public void onClose(Connection source) {
        state = State.CLOSING;
        inputFailed = true;
        decoders.finishAndReleaseAll();
        listener.onClosed();
    }

    @Override
    public void onConnectFailed() {
        listener.onConnectFailed();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (inputFailed || connection == null) {
                return;
            }
            if (message instanceof WebSocketFrame frame) {
                handleFrame(connection, frame);
            } else if (message instanceof FullHttpMessage httpMessage && state == State.HANDSHAKE) {
                finishHandshake(connection, context, httpMessage);
            }
        } catch (RuntimeException | Error e) {
            inputFailed = true;
            listenerFailure = e;
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        WebSocketCloseStatus status = cause instanceof CorruptedWebSocketFrameException corrupted
                ? corrupted.closeStatus()
                : WebSocketCloseStatus.PROTOCOL_ERROR;
        if (cause instanceof TooLongFrameException || status.equals(WebSocketCloseStatus.MESSAGE_TOO_BIG)) {
            rejectInput(
                    WebSocketCloseStatus.MESSAGE_TOO_BIG,
                    ErrorCode.MESSAGE_TOO_LARGE,
                    "the message is longer than max_message_bytes=" + handshake.getMaxMessageBytes());
        } else if (cause instanceof CodecException) {
            rejectInput(status, ErrorCode.PROTOCOL_ERROR, "invalid WebSocket frame: " + status.reasonText());
        } else {
            inputFailed = true;
            listenerFailure = cause;
        }
    }

    private void finishHandshake(Connection source, ChannelHandlerContext context, FullHttpMessage message) {
        WebSocketFrameAggregator aggregator = new WebSocketFrameAggregator(handshake.getMaxMessageBytes());
        aggregator.setMaxCumulationBufferComponents(MAX_FRAGMENT_BUFFER_COUNT);
        context.pipeline()
                .addBefore(context.name(), null, new Utf8FrameValidator(false))
                .addBefore(context.name(), null, aggregator);
        boolean accepted = handshake.finishHandshake(decoders, message);
        sendHandshakeBytes(source);
        if (accepted && state == State.HANDSHAKE) {
            state = State.OPEN;
            listener.onHandshakeCompleted();
        } else {
            inputFailed = true;
            close();
        }
    }

    private void sendHandshakeBytes(Connection destination) {
        for (ByteBuf bytes = decoders.readOutbound(); bytes != null; bytes = decoders.readOutbound()) {
            destination.send(new UnsafeBuffer(ByteBufUtil.getBytes(bytes)), bytes.readableBytes());
            bytes.release();
        }
    }

    private void handleFrame(Connection source, WebSocketFrame frame) {
        ByteBuf content = frame.content();
        if (frame instanceof CloseWebSocketFrame) {
            closeStatus = WebSocketCloseStatus.NORMAL_CLOSURE;
            close();
            source.close();
        } else if (state != State.OPEN) {
            return;
        } else if (frame instanceof TextWebSocketFrame && content.hasArray()) {
            listener.onText(content.array(), content.arrayOffset() + content.readerIndex(), content.readableBytes());
        } else if (frame instanceof TextWebSocketFrame) {
            listener.onText(ByteBufUtil.getBytes(content), 0, content.readableBytes());
        } else if (frame instanceof BinaryWebSocketFrame) {
            rejectInput(WebSocketCloseStatus.INVALID_MESSAGE_TYPE, ErrorCode.PROTOCOL_ERROR, "messages must be text");
        } else if (frame instanceof PongWebSocketFrame && outstandingPingCount > 0) {
            outstandingPingCount--;
            listener.onRequestedPong();
        } else {
            if (frame instanceof PingWebSocketFrame) {
                sendFrame(Frames.PONG_OPCODE, ByteBufUtil.getBytes(content), content.readableBytes());
            }
            listener.onControlFrame();
        }
    }

    private void rejectInput(WebSocketCloseStatus status, ErrorCode code, String description) {
        if (!inputFailed && state != State.CLOSING) {
            closeStatus = status;
            listener.onInvalidInput(code, description);
            close();
        }
        inputFailed = true;
    }

    private void sendFrame(int opcode, byte[] bytes, int length) {
        if (state != State.OPEN || connection == null) {
            return;
        }
        int mask = client ? environment.getRandom().nextInt() : 0;
        if (client) {
            var unused = Frames.applyMask(bytes, length, mask);
        }
        OutputViews views = OUTPUT_VIEWS.get();
        views.payload().wrap(bytes);
        connection.send(
                views.header(),
                Frames.writeHeader(views.header(), opcode, length, client, mask),
                views.payload(),
                0,
                length);
    }
}
