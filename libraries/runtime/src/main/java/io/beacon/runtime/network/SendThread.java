package io.beacon.runtime.network;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes the send calls of an event loop that has a backlog of client writes, and sleeps otherwise. Either thread can claim a
 * send, so the event loop waits for at most one system call. It calls every method except runSends. See
 * journal/send-thread.md.
 */
final class SendThread {
    /** A power of two. Further connections wait in the event loop's queue, where their frames accumulate. */
    private static final int CAPACITY = 256;

    private static final int PENDING = 0;
    private static final int RUNNING = 1;
    private static final int FINISHED = 2;

    /** The length bytes at address must stay unchanged, and the socket open, until the send has finished. */
    static final class Send {
        private final AtomicInteger state = new AtomicInteger(FINISHED);
        private @Nullable NettyConnection connection;
        private @Nullable DirectSocket socket;
        private long address;
        private int length;
        private int sentLength;

        /** Returns the number of bytes that the socket accepted, after making the call if the other thread has not begun it. */
        @SuppressWarnings("ThreadPriorityCheck") // The other thread may be waiting for this core.
        int finishSend() {
            tryRunSend();
            while (state.get() != FINISHED) {
                Thread.yield();
            }
            return sentLength;
        }

        private boolean tryRunSend() {
            if (state.get() != PENDING || !state.compareAndSet(PENDING, RUNNING)) {
                return false;
            }
            try {
                sentLength = requireNonNull(socket).sendConcurrently(address, length);
            } finally {
                state.setRelease(FINISHED);
            }
            return true;
        }
    }

    private final Send[] sends = new Send[CAPACITY];
    private final Thread thread;
    private final AtomicBoolean hasProgress = new AtomicBoolean();
    private volatile long publishedCount;
    private volatile boolean closed;
    private long addedCount;
    private long removedCount;

    SendThread(ThreadFactory threadFactory) {
        Arrays.setAll(sends, index -> new Send());
        thread = threadFactory.newThread(this::runSends);
        thread.setDaemon(true);
        thread.start();
    }

    boolean hasCapacity() {
        return addedCount - removedCount < CAPACITY;
    }

    boolean hasSends() {
        return addedCount > removedCount;
    }

    Send addSend(NettyConnection connection, DirectSocket socket, long address, int length) {
        Send send = getSend(addedCount++);
        send.connection = connection;
        send.socket = socket;
        send.address = address;
        send.length = length;
        send.sentLength = 0;
        send.state.setRelease(PENDING);
        return send;
    }

    /** Wakes the thread for the sends that were added since the last call. */
    void publishSends() {
        if (publishedCount != addedCount) {
            publishedCount = addedCount;
            LockSupport.unpark(thread);
        }
    }

    /** Runs up to maxCount sends on the calling thread, the oldest first. */
    void runPendingSends(int maxCount) {
        int remainingCount = maxCount;
        for (long index = removedCount; index < addedCount && remainingCount > 0; index++) {
            remainingCount -= getSend(index).tryRunSend() ? 1 : 0;
        }
    }

    /** Returns whether the thread has run a send since the last call. */
    boolean takeProgress() {
        return hasProgress.get() && hasProgress.getAndSet(false);
    }

    /** Notifies the connections of finished sends, also behind a running one. Returns true if one reports drained output. */
    boolean completeFinishedSends() {
        boolean hasDrained = false;
        for (long index = removedCount; index < addedCount; index++) {
            Send send = getSend(index);
            int state = send.state.get();
            if (state == PENDING) {
                break;
            }
            NettyConnection connection = send.connection;
            if (state == FINISHED && connection != null) {
                send.connection = null;
                send.socket = null;
                hasDrained |= connection.onConcurrentSendFinished(send.sentLength == send.length);
            }
            if (state == FINISHED && index == removedCount) {
                removedCount++;
            }
        }
        return hasDrained;
    }

    void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private Send getSend(long index) {
        return sends[(int) index & (CAPACITY - 1)];
    }

    /** An index may name a slot that the event loop has since reused. Running that send early is harmless. */
    private void runSends() {
        for (long index = 0; !closed; ) {
            long endIndex = publishedCount;
            if (index == endIndex) {
                LockSupport.park();
            }
            for (index = Math.max(index, endIndex - CAPACITY); index < endIndex; index++) {
                if (getSend(index).tryRunSend()) {
                    hasProgress.setRelease(true);
                }
            }
        }
    }
}
