package io.beacon.runtime.network;

import io.beacon.runtime.loop.EventLoop;
import io.beacon.runtime.network.BufferPool.PooledBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Bounds the reads per connection and iteration, and so the delay that one connection causes the others. An internal
 * connection needs several, because it carries the traffic of thousands of clients that each get one.
 */
final class ReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    /**
     * A read this long may have emptied a full socket buffer, which the sender refills at once. Netty would stop at the
     * first read that does not fill its own, larger buffer, and the kernel would then never grow the socket's.
     */
    private static final int MIN_BULK_READ_LENGTH = 16 << 10;

    private final EventLoop loop;
    private final int maxReadCount;
    private final int bufferLength;
    private final BufferPool pool;
    private final ExtraReadBudget extraReads;

    ReadAllocator(EventLoop loop, ExtraReadBudget extraReads, int bufferLength, int maxReadCount) {
        super(Integer.MAX_VALUE);
        this.loop = loop;
        this.extraReads = extraReads;
        this.maxReadCount = maxReadCount;
        this.bufferLength = bufferLength;
        pool = new BufferPool(bufferLength, 1);
    }

    PooledBuffer acquireBuffer() {
        loop.markBusy();
        return pool.acquire();
    }

    boolean shouldReadAgain(int readCount, int lastReadLength) {
        if (lastReadLength < MIN_BULK_READ_LENGTH) {
            extraReads.recordShortRead();
            return false;
        }
        return readCount < maxReadCount || extraReads.tryAcquireExtraRead();
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            private int readCount;
            private final UncheckedBooleanSupplier mayHaveMoreData =
                    () -> shouldReadAgain(++readCount, lastBytesRead());

            @Override
            public void reset(ChannelConfig config) {
                super.reset(config);
                readCount = 0;
            }

            @Override
            public boolean continueReading(UncheckedBooleanSupplier unused) {
                return super.continueReading(mayHaveMoreData);
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator unused) {
                return acquireBuffer();
            }

            @Override
            public int guess() {
                return bufferLength;
            }
        };
    }
}
