package io.beacon.bench.report;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The samples of one load thread. Keeping every sample lets the report choose its windows after the run, and merge the
 * files of any number of processes. A background thread writes; the load thread waits only if all buffers are queued.
 */
public final class SampleFile implements AutoCloseable {
    private static final String SUFFIX = ".samples";
    private static final int BUFFER_COUNT = 32;
    private static final int BUFFER_LENGTH = 8192 * Sample.ENCODED_LENGTH;

    private final FileChannel channel;
    private final BlockingQueue<ByteBuffer> freeBuffers = new ArrayBlockingQueue<>(BUFFER_COUNT);
    private final ExecutorService executor;
    private ByteBuffer current = allocateBuffer();
    private volatile @Nullable IOException failure;

    @SuppressWarnings("ThreadPriorityCheck") // The priority affects only latency.
    public SampleFile(Path directory, int processIndex, int shardIndex) throws IOException {
        channel = FileChannel.open(
                Files.createDirectories(directory).resolve("shard-" + processIndex + "-" + shardIndex + SUFFIX),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE);
        while (freeBuffers.size() < BUFFER_COUNT - 1) {
            freeBuffers.add(allocateBuffer());
        }
        executor = Executors.newSingleThreadExecutor(task -> {
            Thread thread = new Thread(task, "samples-" + shardIndex);
            thread.setDaemon(true);
            thread.setPriority(Thread.MIN_PRIORITY);
            return thread;
        });
    }

    /** Passes each sample of each file in directory to consumer, in one reused object. */
    public static void readSamples(Path directory, Consumer<Sample> consumer) throws IOException {
        Sample sample = new Sample();
        ByteBuffer buffer = allocateBuffer();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                sample.processIndex = Integer.parseInt(name.substring(name.indexOf('-') + 1, name.lastIndexOf('-')));
                try (FileChannel input = FileChannel.open(file)) {
                    while (input.read(buffer) >= 0) {
                        buffer.flip();
                        while (buffer.remaining() >= Sample.ENCODED_LENGTH) {
                            sample.decodeFrom(buffer);
                            consumer.accept(sample);
                        }
                        buffer.compact();
                    }
                }
                if (buffer.position() != 0) {
                    throw new IOException("truncated sample file: path=" + file);
                }
            }
        }
    }

    public void appendSample(Sample sample) {
        sample.encodeTo(current);
        if (!current.hasRemaining()) {
            submitBuffer();
            try {
                current = freeBuffers.take();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("interrupted while waiting for a sample buffer", e);
            }
        }
    }

    /** Stores the remaining samples. The load thread must have finished appending. */
    @Override
    public void close() throws IOException {
        if (executor.isShutdown()) {
            return;
        }
        submitBuffer();
        executor.shutdown();
        try (channel) {
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing samples");
        }
        if (failure != null) {
            throw new IOException("cannot write samples: " + failure, failure);
        }
    }

    private void submitBuffer() {
        ByteBuffer full = current.flip();
        executor.execute(() -> {
            try {
                while (full.hasRemaining()) {
                    channel.write(full);
                }
            } catch (IOException e) {
                failure = e;
            }
            freeBuffers.add(full.clear());
        });
    }

    private static ByteBuffer allocateBuffer() {
        return ByteBuffer.allocateDirect(BUFFER_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    }
}
