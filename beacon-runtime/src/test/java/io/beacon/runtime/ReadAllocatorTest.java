package io.beacon.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReadAllocatorTest {
    private static final int BUFFER_LENGTH = 32 << 10;

    private final ReadAllocator allocator = new ReadAllocator(new EventLoop("unused"), BUFFER_LENGTH, 3);
    /** So far ahead that extra reads taken at this time leave none at the real time. */
    private final long futureNanos = System.nanoTime() + SECONDS.toNanos(3600);

    @Test
    void shouldGrantExtraReadsInProportionToTheElapsedTime() {
        assertThat(acquireExtraReads(futureNanos)).isEqualTo(16);
        assertThat(acquireExtraReads(futureNanos + MILLISECONDS.toNanos(1))).isZero();
        assertThat(acquireExtraReads(futureNanos + MILLISECONDS.toNanos(2))).isEqualTo(1);
        assertThat(acquireExtraReads(futureNanos + MILLISECONDS.toNanos(22))).isEqualTo(10);
    }

    @Test
    void shouldExceedTheReadLimitOnlyAfterALongRead() {
        assertThat(allocator.shouldReadAgain(3, 100)).isFalse();
        assertThat(allocator.shouldReadAgain(3, BUFFER_LENGTH)).isTrue();
    }

    @Test
    void shouldStopAtTheReadLimitOfEachIterationWithoutExtraReads() {
        acquireExtraReads(futureNanos);
        RecvByteBufAllocator.ExtendedHandle handle = allocator.newHandle();
        for (int iteration = 0; iteration < 2; iteration++) {
            handle.reset(new EmbeddedChannel().config());
            int readCount = 0;
            do {
                handle.lastBytesRead(BUFFER_LENGTH);
                handle.incMessagesRead(1);
                readCount++;
            } while (handle.continueReading() && readCount < 100);

            assertThat(readCount).isEqualTo(3);
        }
    }

    private int acquireExtraReads(long nowNanos) {
        int count = 0;
        while (allocator.tryAcquireExtraRead(nowNanos)) {
            count++;
        }
        return count;
    }
}
