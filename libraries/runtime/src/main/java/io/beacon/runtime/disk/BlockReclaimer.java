package io.beacon.runtime.disk;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of deleted files in small steps, on its own thread. A file system that discards freed blocks
 * otherwise occupies the device for about 0.7 ms per MiB, and every fdatasync waits. See journal/sync-latency.md.
 */
final class BlockReclaimer {
    static final int STEP_BYTES = 512 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(BlockReclaimer.class);
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MAX_QUEUED_FILE_COUNT = 32;
    private static final long IDLE_THREAD_SECONDS = 60;

    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_FILE_COUNT),
            new DefaultThreadFactory("reclaimer", true));

    /** Takes the last reference to a file that was deleted from directory. With a full queue it is freed at once. */
    void reclaimFile(FileChannel deleted, Path directory) throws IOException {
        try {
            executor.execute(() -> truncateInSteps(deleted, directory));
        } catch (RejectedExecutionException e) {
            deleted.close();
        }
    }

    /** Frees the remaining files without further steps. */
    void close() {
        executor.shutdown();
    }

    private void truncateInSteps(FileChannel deleted, Path directory) {
        try (deleted) {
            // Otherwise a power loss could restore the name, with a part of the content.
            FileDisk.forceDirectory(directory);
            for (long size = deleted.size() - STEP_BYTES; size > 0 && !executor.isShutdown(); size -= STEP_BYTES) {
                deleted.truncate(size);
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        } catch (IOException e) {
            LOG.warn("cannot free a deleted file in steps: directory={}: {}", directory, e.toString());
        }
    }
}
