package io.beacon.runtime.network;

import io.beacon.runtime.network.BufferPool.PooledBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Copies a connection's frames into pooled buffers, from which the socket writes them. A frame may span buffers. */
final class FrameWriter {
    private final Channel channel;
    private final List<BufferPool> pools;
    private final Runnable requestFlush;
    private @Nullable PooledBuffer current;
    private int position;
    private int nextPoolIndex;

    /** The capacity of the buffers that were passed to the channel since it was last empty. */
    private long passedCapacityBytes;
    /** Whether the socket did not accept the last flush. Frames then accumulate densely until it has. */
    private boolean blocked;

    /** Null if every write has to pass the channel's pipeline. */
    private @Nullable DirectSocket directSocket;
    /** Whether the channel's outbound buffer is known to be empty, which saves the cache misses of asking it. */
    private boolean channelEmpty;

    /** Not null while another thread may read the start of the current buffer. */
    private SendThread.@Nullable Send concurrentSend;

    /** pools are ordered by buffer size; the output of one round uses successively larger buffers. */
    FrameWriter(Channel channel, List<BufferPool> pools, Runnable requestFlush) {
        this.channel = channel;
        this.pools = pools;
        this.requestFlush = requestFlush;
    }

    void setDirectSocket(DirectSocket socket) {
        directSocket = socket;
    }

    void writePrefix(int prefix) {
        PooledBuffer buffer = getBuffer(FrameReader.PREFIX_LENGTH);
        buffer.view.putInt(position, prefix, ByteOrder.LITTLE_ENDIAN);
        position += FrameReader.PREFIX_LENGTH;
    }

    void writeBytes(DirectBuffer source, int offset, int length) {
        for (int copiedLength = 0; copiedLength < length; ) {
            PooledBuffer buffer = getBuffer(1);
            int partLength = Math.min(length - copiedLength, buffer.view.capacity() - position);
            buffer.view.putBytes(position, source, offset + copiedLength, partLength);
            position += partLength;
            copiedLength += partLength;
        }
    }

    long getQueuedBytes() {
        return position + getChannelBytes();
    }

    /** Returns the queued bytes, plus the unused parts of the buffers that a full socket retains. */
    long getRetainedBytes() {
        if (!blocked) {
            return getQueuedBytes();
        }
        long maxUnusedBytes = 2L * pools.get(pools.size() - 1).getBufferLength();
        return Math.min(passedCapacityBytes, getChannelBytes() + maxUnusedBytes)
                + (current == null ? 0 : current.view.capacity());
    }

    boolean isBlocked() {
        return blocked;
    }

    /** Returns false if the event loop has to flush. */
    boolean tryStartConcurrentSend(SendThread thread, NettyConnection connection) {
        if (blocked
                || !channelEmpty
                || current == null
                || directSocket == null
                || !directSocket.canSendConcurrently()) {
            return false;
        }
        concurrentSend = thread.addSend(connection, directSocket, current.view.addressOffset(), position);
        return true;
    }

    /** Removes the sent bytes from the current buffer. Frames that were added meanwhile follow the unsent ones. */
    void finishConcurrentSend() {
        if (concurrentSend == null || current == null) {
            return;
        }
        int sentLength = concurrentSend.finishSend();
        concurrentSend = null;
        position -= sentLength;
        if (position == 0) {
            discardBuffer();
            nextPoolIndex = 0;
        } else {
            current.view.putBytes(0, current.view, sentLength, position);
        }
    }

    void flush() {
        finishConcurrentSend();
        if (blocked || getQueuedBytes() == 0 || tryWriteDirectly()) {
            return;
        }
        passBufferToChannel();
        channel.flush();
        nextPoolIndex = 0;
        if (getChannelBytes() == 0) {
            channelEmpty = directSocket != null;
            passedCapacityBytes = 0;
        } else {
            blocked = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(result -> {
                blocked = false;
                passedCapacityBytes = getChannelBytes(); // Buffers that were passed meanwhile are full.
                requestFlush.run();
            });
        }
    }

    void discardBuffer() {
        finishConcurrentSend();
        if (current != null) {
            current.release();
            current = null;
            position = 0;
        }
    }

    /** Returns false if the channel has to write the current buffer, or the rest of it. */
    private boolean tryWriteDirectly() {
        PooledBuffer buffer = current;
        if (!channelEmpty || directSocket == null || buffer == null) {
            return false;
        }
        if (!directSocket.tryWriteBytes(buffer, position)) {
            return false;
        }
        discardBuffer();
        nextPoolIndex = 0;
        return true;
    }

    private long getChannelBytes() {
        ChannelOutboundBuffer outbound = channelEmpty ? null : channel.unsafe().outboundBuffer();
        return outbound == null ? 0 : outbound.totalPendingWriteBytes();
    }

    private PooledBuffer getBuffer(int requiredLength) {
        PooledBuffer buffer = current;
        return buffer != null && buffer.view.capacity() - position >= requiredLength ? buffer : replaceBuffer();
    }

    /** Copying a small buffer into a larger one costs less than a write through the channel's pipeline. */
    private PooledBuffer replaceBuffer() {
        finishConcurrentSend();
        PooledBuffer buffer = pools.get(nextPoolIndex).acquire();
        nextPoolIndex = Math.min(nextPoolIndex + 1, pools.size() - 1);
        if (current != null && current.view.capacity() < buffer.view.capacity()) {
            buffer.view.putBytes(0, current.view, 0, position);
            current.release();
        } else {
            passBufferToChannel();
        }
        current = buffer;
        return buffer;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports a failure to the pipeline.
    private void passBufferToChannel() {
        PooledBuffer buffer = current;
        if (buffer != null) {
            buffer.writerIndex(position);
            passedCapacityBytes += buffer.view.capacity();
            current = null;
            position = 0;
            channelEmpty = false;
            channel.write(buffer, channel.voidPromise());
        }
    }
}
