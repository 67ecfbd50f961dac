package io.beacon.history;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and writes one writer's blocks on its own thread. When the queue is full the writer blocks, because a
 * history with a dropped record is useless. A write failure is reported by {@link #awaitStop}.
 */
final class BackgroundCompressor implements BlockSink {
    /** At most 128 MiB: about two seconds of one thread's records at 200,000 commands/s. */
    private static final int MAX_QUEUED_BLOCK_COUNT = 512;

    interface Output {
        void writeBlock(ByteBuffer block) throws IOException;
    }

    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_BLOCK_COUNT);
    private final BlockingQueue<byte[]> freeBuffers = new ArrayBlockingQueue<>(MAX_QUEUED_BLOCK_COUNT);
    private final BlockCodec codec = new BlockCodec();
    private final ExecutorService executor;
    private final Output output;
    private volatile @Nullable Throwable failure;

    @SuppressWarnings("ThreadPriorityCheck") // The priority affects only latency.
    BackgroundCompressor(String threadName, Output output) {
        this.output = output;
        executor = Executors.newSingleThreadExecutor(task -> {
            Thread thread = new Thread(task, threadName);
            thread.setDaemon(true);
            thread.setPriority(Thread.MIN_PRIORITY); // The writer's own thread is the one whose delay is measured.
            return thread;
        });
    }

    @Override
    public void appendBlock(BlockHeader header, byte[] records) {
        if (executor.isShutdown()) {
            throw new IllegalStateException("the history file is closed: writerIndex=" + header.writerIndex());
        }
        queuePermits.acquireUninterruptibly();
        byte[] freeBuffer = freeBuffers.poll();
        byte[] copy = freeBuffer == null ? new byte[BlockHeader.MAX_LENGTH] : freeBuffer;
        System.arraycopy(records, 0, copy, 0, header.length());
        executor.execute(() -> writeBlock(header, copy));
    }

    void requestStop() {
        executor.shutdown();
    }

    void awaitStop() throws IOException {
        try {
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing the history");
        }
        if (failure != null) {
            throw new IOException("cannot write the history: " + failure, failure);
        }
    }

    private void writeBlock(BlockHeader header, byte[] records) {
        try {
            if (failure == null) {
                byte[] block =
                        codec.getCompressedBuffer(FileFormat.BLOCK_HEADER_LENGTH + BlockCodec.MAX_COMPRESSED_LENGTH);
                int compressedLength = codec.compressBlock(header, records, block, FileFormat.BLOCK_HEADER_LENGTH);
                output.writeBlock(FileFormat.completeBlock(block, header, compressedLength));
            }
        } catch (IOException | RuntimeException | Error exception) {
            failure = exception;
        } finally {
            freeBuffers.add(records);
            queuePermits.release();
        }
    }
}
