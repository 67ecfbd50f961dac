package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.journal.client.JournalClient;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Reads the newest committed catalog from the journal, without a coordinator and without fencing the leader. */
public final class CatalogLogReader {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Environment environment;
    private final long timeoutNanos;
    private final Consumer<Catalog> listener;
    private final long startNanos;
    private final CatalogDecoder decoder = new CatalogDecoder();
    private long lastSequence;
    private long progressNanos;

    /** listener receives {@link Catalog#EMPTY} if the log has no catalog, or after timeoutSeconds without progress. */
    public CatalogLogReader(Environment environment, int timeoutSeconds, Consumer<Catalog> listener) {
        this.environment = environment;
        this.listener = listener;
        timeoutNanos = TimeUnit.SECONDS.toNanos(timeoutSeconds);
        startNanos = environment.getMonotonicNanos();
        progressNanos = startNanos;
    }

    /** members has the addresses of the replicas. The result includes every change that was committed before this call. */
    public void startReading(Catalog members) {
        checkProgress(new JournalClient(environment, members, CatalogLog.JOURNAL_GROUP)
                .read(CatalogLog.LOG_ID, 1, this::onEntries));
    }

    private void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        decoder.onEntries(firstSequence, entries, offset, entryCount);
        lastSequence = firstSequence + entryCount - 1;
        progressNanos = environment.getMonotonicNanos();
    }

    private void checkProgress(LogReader reader) {
        long nowNanos = environment.getMonotonicNanos();
        boolean complete = reader.computeStalenessNanos(lastSequence) <= nowNanos - startNanos;
        if (complete || nowNanos - progressNanos >= timeoutNanos) {
            reader.close();
            listener.accept(complete ? decoder.getCatalog() : Catalog.EMPTY);
        } else {
            environment.schedule(POLL_INTERVAL_NANOS, () -> checkProgress(reader));
        }
    }
}
