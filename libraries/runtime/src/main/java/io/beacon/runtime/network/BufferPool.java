package io.beacon.runtime.network;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Direct buffers of one size for one thread. The pool grows one buffer at a time to the peak demand, so that no
 * allocation stalls the thread for long, and hands out the most recently used buffer, which is still cached.
 */
final class BufferPool {
    private final ArrayDeque<PooledBuffer> freeBuffers = new ArrayDeque<>();
    private final int bufferLength;

    BufferPool(int bufferLength, int initialCount) {
        this.bufferLength = bufferLength;
        for (int index = 0; index < initialCount; index++) {
            freeBuffers.add(createBuffer());
        }
    }

    int getBufferLength() {
        return bufferLength;
    }

    PooledBuffer acquire() {
        PooledBuffer buffer = freeBuffers.pollLast();
        return buffer != null ? buffer : createBuffer();
    }

    private PooledBuffer createBuffer() {
        return new PooledBuffer(ByteBuffer.allocateDirect(bufferLength));
    }

    /** Memory that both Netty and Agrona can address. The last release returns it to the pool. */
    final class PooledBuffer extends UnpooledDirectByteBuf {
        final UnsafeBuffer view;
        private final ByteBuffer byteBuffer;

        private PooledBuffer(ByteBuffer memory) {
            super(ByteBufAllocator.DEFAULT, memory, memory.capacity());
            view = new UnsafeBuffer(memory);
            byteBuffer = memory.duplicate();
            clear();
        }

        /** Returns a view of the first length bytes, which is valid until the next call. */
        ByteBuffer getByteBuffer(int length) {
            return byteBuffer.clear().limit(length);
        }

        @Override
        protected void deallocate() {
            resetRefCnt();
            clear();
            freeBuffers.addLast(this);
        }
    }
}
