package io.beacon.bench.load;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs growing files in small steps, without blocking their writers. The kernel would otherwise write a gigabyte of
 * history at once, during this run or a later one, and stall a journal on the same disk. See journal/sync-latency.md.
 */
final class BackgroundSync implements AutoCloseable {
    static final long STEP_BYTES = 512 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundSync.class);
    private static final long INTERVAL_MILLIS = 5;

    private static final class GrowingFile {
        final FileChannel channel;
        long syncedBytes;

        GrowingFile(FileChannel channel) {
            this.channel = channel;
        }
    }

    private final List<GrowingFile> files = new ArrayList<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "background-sync");
        thread.setDaemon(true);
        return thread;
    });

    /** Adds the files that directory contains now. Call it before {@link #start}. */
    void addFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, Files::isRegularFile)) {
            for (Path path : paths) {
                files.add(new GrowingFile(FileChannel.open(path)));
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failures.
    void start() {
        executor.scheduleWithFixedDelay(this::runStep, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the number of files that had grown by STEP_BYTES since their last sync. */
    int syncGrownFiles() throws IOException {
        int syncCount = 0;
        for (GrowingFile file : files) {
            long sizeBytes = file.channel.size();
            if (sizeBytes - file.syncedBytes >= STEP_BYTES) {
                file.channel.force(false);
                file.syncedBytes = sizeBytes;
                syncCount++;
            }
        }
        return syncCount;
    }

    @Override
    public void close() throws IOException {
        executor.shutdown();
        for (GrowingFile file : files) {
            file.channel.close();
        }
    }

    private void runStep() {
        try {
            syncGrownFiles();
        } catch (IOException e) {
            if (!executor.isShutdown()) {
                LOG.warn("cannot sync the history or samples, so their writeback may delay the journal", e);
                executor.shutdown();
            }
        }
    }
}
