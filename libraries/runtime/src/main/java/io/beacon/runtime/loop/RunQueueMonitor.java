package io.beacon.runtime.loop;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Samples how long the calling thread waits for a core. Without Linux's scheduler statistics it reports nothing. */
final class RunQueueMonitor {
    private static final String STATISTICS_PATH = "/proc/thread-self/schedstat";
    private static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Keeps the cost small for a nearly idle thread. */
    private static final int MIN_SAMPLE_ROUND_COUNT = 8;

    private final LongConsumer waitConsumer;
    private final byte[] bytes = new byte[128];
    private @Nullable RandomAccessFile file;
    private boolean available = true;
    private long lastSampleNanos = System.nanoTime();
    private int roundCount;
    private long totalWaitNanos;
    private long totalWaitCount;

    /** waitConsumer receives the mean nanoseconds per wait since the previous sample. */
    RunQueueMonitor(LongConsumer waitConsumer) {
        this.waitConsumer = waitConsumer;
    }

    void onRound(long nowNanos) {
        if (++roundCount < MIN_SAMPLE_ROUND_COUNT || nowNanos - lastSampleNanos < MIN_SAMPLE_NANOS || !available) {
            return;
        }
        roundCount = 0;
        lastSampleNanos = nowNanos;
        try {
            readSample();
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(RunQueueMonitor.class)
                    .debug("cannot read scheduler statistics: path={}, cause={}", STATISTICS_PATH, e.toString());
            available = false;
        }
    }

    void close() {
        CloseHelper.quietClose(file);
    }

    /** The file has the thread's running time, its waiting time and its number of waits. */
    private void readSample() throws IOException {
        if (file == null) {
            file = new RandomAccessFile(STATISTICS_PATH, "r");
        }
        file.seek(0);
        String[] fields = new String(bytes, 0, file.read(bytes), StandardCharsets.US_ASCII)
                .strip()
                .split(" ", -1);
        long waitNanos = Long.parseLong(fields[1]) - totalWaitNanos;
        long waitCount = Long.parseLong(fields[2]) - totalWaitCount;
        totalWaitNanos += waitNanos;
        totalWaitCount += waitCount;
        waitConsumer.accept(waitNanos / Math.max(1, waitCount));
    }
}
