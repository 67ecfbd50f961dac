package io.beacon.sink;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the cluster's feeds and secret, which an operator can change while a reader runs. Thread safe. */
public final class FeedAccessMonitor implements AutoCloseable {
    public interface Reader {
        FeedAccess readAccess() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(FeedAccessMonitor.class);
    private static final int INTERVAL_SECONDS = 10;

    private final Reader reader;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private volatile FeedAccess access;

    public FeedAccessMonitor(FeedAccess firstAccess, Reader reader) {
        access = firstAccess;
        this.reader = reader;
        var unused =
                timer.scheduleWithFixedDelay(this::refreshAccess, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns an equal value until the feeds or the key change. */
    public FeedAccess getAccess() {
        return access;
    }

    /** Keeps the last access if the reader fails. */
    synchronized void refreshAccess() {
        try {
            FeedAccess current = reader.readAccess();
            if (!current.hasSameFeedsAndKey(access)) {
                LOG.info("the cluster's feeds or secret have changed: feeds={}", current);
                access = current;
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "cannot read the cluster's secret or certificates, keeping the access to feeds={}: {}",
                    access,
                    e.getMessage());
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
