package io.beacon.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.IovArray;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.ManyToManyConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs non-blocking socket writes on a second thread while the event loop runs its pollers. The bytes stay in each
 * channel's outbound buffer, so Netty handles a partial or failed write at the next flush. See journal/capacity.md.
 *
 * <p>A channel with a submitted write must be neither flushed nor closed, and Netty must not run, until {@link
 * #finishWrites}: the kernel could otherwise reuse the file descriptor. All methods are for the event loop's thread.
 */
final class WriteOffload {
    static final int MAX_WRITE_COUNT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(WriteOffload.class);
    /** This many large output buffers fill the largest default socket buffer. */
    private static final int MAX_BUFFER_COUNT = 64;

    /** One writev call. */
    private static final class Write {
        private final IovArray vector = new IovArray(MAX_BUFFER_COUNT);
        private @Nullable FileDescriptor descriptor;
        private @Nullable FrameWriter writer;
        private long writtenBytes;
    }

    private final List<Write> writes = new ArrayList<>();
    private final Queue<Write> unclaimedWrites = new ManyToManyConcurrentArrayQueue<>(2 * MAX_WRITE_COUNT);
    private final AtomicInteger incompleteCount = new AtomicInteger();
    private final Thread thread;
    private int submittedCount;
    private long totalWrittenBytes;
    private volatile boolean closed;

    WriteOffload(String threadName) {
        thread = new Thread(this::runThread, threadName);
        thread.setDaemon(true);
        thread.start();
    }

    /** Submits the channel's outbound buffer. At most MAX_WRITE_COUNT calls may precede {@link #finishWrites}. */
    void submitWrite(FrameWriter writer, Channel channel, ChannelOutboundBuffer outbound) {
        if (submittedCount == writes.size()) {
            writes.add(new Write());
        }
        Write write = writes.get(submittedCount++);
        write.descriptor = ((UnixChannel) channel).fd();
        write.writer = writer;
        write.writtenBytes = 0;
        write.vector.clear();
        outbound.addFlush();
        try {
            outbound.forEachFlushedMessage(write.vector);
        } catch (Exception e) {
            throw new IllegalStateException("cannot build an I/O vector: remoteAddress=" + channel.remoteAddress(), e);
        }
        incompleteCount.incrementAndGet();
        unclaimedWrites.add(write);
    }

    void wakeThread() {
        if (submittedCount > 0) {
            LockSupport.unpark(thread);
        }
    }

    /** Runs the writes that the second thread has not begun, waits for its current one, and reports the results. */
    @SuppressWarnings("ThreadPriorityCheck") // The other thread may be waiting for this core.
    void finishWrites() {
        runUnclaimedWrites();
        while (incompleteCount.get() > 0) {
            Thread.yield();
        }
        int count = submittedCount;
        submittedCount = 0;
        for (int index = 0; index < count; index++) {
            Write write = writes.get(index);
            totalWrittenBytes += write.writtenBytes;
            if (write.writer != null) {
                write.writer.onOffloadedWrite(write.writtenBytes);
            }
            write.writer = null;
        }
    }

    long getTotalWrittenBytes() {
        return totalWrittenBytes;
    }

    /** Must follow {@link #finishWrites}. */
    void close() {
        writes.forEach(write -> write.vector.release());
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runThread() {
        while (!closed) {
            runUnclaimedWrites();
            LockSupport.park();
        }
    }

    private void runUnclaimedWrites() {
        for (Write write = unclaimedWrites.poll(); write != null; write = unclaimedWrites.poll()) {
            try {
                if (write.descriptor != null && write.vector.count() > 0) {
                    write.writtenBytes =
                            write.descriptor.writevAddresses(write.vector.memoryAddress(0), write.vector.count());
                }
            } catch (IOException e) {
                LOG.debug("offloaded write failed; the next flush closes the channel: cause={}", e.toString());
            } finally {
                incompleteCount.decrementAndGet();
            }
        }
    }
}
