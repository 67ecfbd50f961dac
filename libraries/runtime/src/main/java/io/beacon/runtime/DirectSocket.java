package io.beacon.runtime;

import io.beacon.runtime.BufferPool.PooledBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes an epoll channel's socket without its pipeline and outbound buffer. With thousands of connections
 * per thread, each of those objects is a cache miss per command. Netty still handles every other case: set-up, a full
 * socket, errors and closing. See journal/latency.md.
 */
@SuppressWarnings("try") // IoHandle declares the exception of close.
final class DirectSocket implements EpollIoHandle {
    private static final int READABLE = EpollIoOps.EPOLLIN.value();

    private final Socket socket;
    private final IoHandle channelHandle;
    private final NettyConnection connection;
    /** Null while Netty has to read. */
    private @Nullable ReadAllocator allocator;

    DirectSocket(EpollSocketChannel channel, NettyConnection connection) {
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

    /** Returns the number of bytes that the socket accepted. After an error it is 0, and Netty's next write fails. */
    int writeBytes(PooledBuffer buffer, int length) {
        try {
            return socket.isOpen() ? socket.sendAddress(buffer.view.addressOffset(), 0, length) : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        if (((EpollIoEvent) event).ops().value() != READABLE || !tryReadInput()) {
            channelHandle.handle(registration, event);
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

    @Override
    public void unregistered() {
        channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
        channelHandle.close();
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
            connection.onInput(buffer);
            if (!current.shouldReadAgain(readCount, length) || allocator == null || !socket.isOpen()) {
                return true;
            }
        }
        return false;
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
