package io.beacon.runtime.network;

import static java.util.Objects.requireNonNull;

import io.beacon.runtime.network.BufferPool.PooledBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes an epoll channel's socket without its pipeline and outbound buffer. With thousands of connections
 * per thread, each of those objects is a cache miss per command. Netty still handles every other case: set-up, a full
 * socket, errors and closing. See journal/latency.md.
 */
@SuppressWarnings("try") // IoHandle declares the exception of close.
public final class DirectSocket implements EpollIoHandle {
    private static final int READABLE = EpollIoOps.EPOLLIN.value();
    private static final int CLOSED = EpollIoOps.EPOLLRDHUP.value() | EpollIoOps.EPOLLERR.value();

    private final EpollSocketChannel channel;
    private final Socket socket;
    private final IoHandle channelHandle;
    private final NettyConnection connection;

    /** The latest event, while the {@link SetupQueue} has a task for it. Epoll is level-triggered, and repeats the event until then. */
    private @Nullable IoEvent deferredEvent;
    /** Null while Netty has to read. */
    private @Nullable ReadAllocator allocator;

    private @Nullable DirectTlsHandler tls;
    private @Nullable BufferPool tlsBuffers;

    DirectSocket(EpollSocketChannel channel, NettyConnection connection) {
        this.channel = channel;
        socket = (Socket) channel.fd();
        channelHandle = (IoHandle) channel.unsafe();
        this.connection = connection;
    }

    boolean replacesHandle(IoHandle handle) {
        return handle == channelHandle;
    }

    /** With null, the channel's pipeline receives the input. */
    void setReadAllocator(@Nullable ReadAllocator allocator) {
        this.allocator = allocator;
    }

    /** Each buffer of the pool must hold a whole record. */
    void enableTls(DirectTlsHandler handler, BufferPool buffers) {
        tls = handler;
        tlsBuffers = buffers;
    }

    /** Returns false if the channel has to write the rest of buffer, from its reader index, or has queued output. */
    boolean tryWriteBytes(PooledBuffer buffer, int length) {
        try {
            return socket.isOpen()
                    && (tls == null ? trySendBytes(buffer, length) : tryWriteRecord(tls, buffer, length));
        } catch (IOException e) {
            channel.pipeline().fireExceptionCaught(e);
            return false;
        }
    }

    boolean canSendConcurrently() {
        return tls == null && socket.isOpen();
    }

    /** Callable from any thread. Returns the number of bytes sent, or 0 after an error, which the next write meets again. */
    int sendConcurrently(long address, int length) {
        try {
            return socket.sendAddress(address, 0, length);
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        if (deferredEvent != null) {
            deferredEvent = event;
        } else if (connection.isSetupEvent((getOperations(event) & CLOSED) != 0)) {
            deferredEvent = event;
            connection.scheduleSetupEvent(() -> handleDeferredEvent(registration));
        } else {
            handleEvent(registration, event);
        }
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void registered() {
        channelHandle.registered();
    }

    /** Netty calls this before it closes the descriptor, whose number the kernel can then give to another connection. */
    @Override
    public void unregistered() {
        connection.finishConcurrentSend();
        channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
        channelHandle.close();
    }

    private static int getOperations(IoEvent event) {
        return ((EpollIoEvent) event).ops().value();
    }

    private void handleDeferredEvent(IoRegistration registration) {
        IoEvent event = requireNonNull(deferredEvent);
        deferredEvent = null;
        if (socket.isOpen() && registration.isValid()) {
            handleEvent(registration, event);
        }
    }

    private void handleEvent(IoRegistration registration, IoEvent event) {
        if (getOperations(event) != READABLE || !tryReadInput()) {
            channelHandle.handle(registration, event);
        }
    }

    /** Returns false if Netty has to read, which it also does to detect the end of the stream or an error. */
    private boolean tryReadInput() {
        for (int readCount = 1; allocator != null && socket.isOpen(); readCount++) {
            ReadAllocator current = allocator;
            PooledBuffer buffer = current.acquireBuffer();
            int length = readBytes(buffer);
            if (length <= 0) {
                buffer.release();
                return length == 0;
            }
            buffer.writerIndex(length);
            if (tls == null) {
                connection.onInput(buffer);
            } else {
                decryptInput(tls, buffer);
            }
            if (!current.shouldReadAgain(readCount, length) || allocator == null || !socket.isOpen()) {
                return true;
            }
        }
        return false;
    }

    private void decryptInput(DirectTlsHandler handler, PooledBuffer input) {
        PooledBuffer plaintext = requireNonNull(tlsBuffers).acquire();
        try {
            if (handler.tryDecryptRecord(input, plaintext)) {
                connection.onInput(plaintext.retain());
                if (handler.engine().isInboundDone()) {
                    channel.pipeline().fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
                }
            }
            if (input.isReadable()) {
                channel.pipeline().fireChannelRead(input.retain()).fireChannelReadComplete();
            }
        } catch (SSLException e) {
            channel.pipeline().fireExceptionCaught(new DecoderException(e));
        } finally {
            plaintext.release();
            input.release();
        }
    }

    private boolean tryWriteRecord(DirectTlsHandler handler, PooledBuffer plaintext, int length) throws IOException {
        PooledBuffer record = requireNonNull(tlsBuffers).acquire();
        try {
            plaintext.setIndex(handler.encryptRecord(channel, plaintext, length, record), length);
            if (record.isReadable() && !trySendBytes(record, record.writerIndex())) {
                handler.queueRemainder(channel, record);
                return false;
            }
            return !plaintext.isReadable();
        } finally {
            record.release();
        }
    }

    private boolean trySendBytes(PooledBuffer buffer, int length) throws IOException {
        int writtenLength = socket.sendAddress(buffer.view.addressOffset(), 0, length);
        if (writtenLength < length) {
            buffer.setIndex(writtenLength, length);
        }
        return writtenLength == length;
    }

    /** Returns -1 at the end of the stream and after an error. */
    private int readBytes(PooledBuffer buffer) {
        try {
            return socket.recvAddress(buffer.view.addressOffset(), 0, buffer.view.capacity());
        } catch (IOException e) {
            return -1;
        }
    }
}
