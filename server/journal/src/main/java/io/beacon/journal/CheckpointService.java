package io.beacon.journal;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.journal.client.EntryVerifier;
import io.beacon.journal.client.ReaderChannel;
import io.beacon.journal.replica.GroupMembers;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.snapshot.CheckpointServer;
import io.beacon.snapshot.CheckpointSettings;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's {@link CheckpointServer}, as a part of its group's redundancy. The server has an environment of its own, so that it never
 * delays an append. The {@link JournalNode}'s thread shares only the two volatile fields with it.
 */
public final class CheckpointService {
    private static final Metric INCOMPLETE_PAIRS = Metric.createGauge(
            "journal_uncopied_checkpoint_pairs", "Pairs of which this replica must still copy a checkpoint.");
    private static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final GroupMembers group;
    private final CheckpointSettings settings;
    private volatile Catalog catalog;

    /** See {@link CheckpointServer#getIncompletePairCount}. */
    private volatile int incompletePairCount = -1;

    private @Nullable EntryVerifier verifier;

    public CheckpointService(Catalog catalog, Member member, CheckpointSettings settings) {
        this.catalog = catalog;
        this.settings = settings;
        group = new GroupMembers(() -> this.catalog, member);
    }

    /** Call it on the server's environment. */
    public void start(Environment environment) {
        CheckpointServer server = new CheckpointServer(environment, group.self(), settings);
        server.enableRepair((pairId, entry, onResult) -> verifyEntry(environment, pairId, entry, onResult));
        server.start();
        environment.scheduleRepeating(TIMER_NANOS, () -> {
            if (catalog.isEnabled(Feature.CHECKPOINT_COPIES)) {
                server.advanceRepair(group.listPeers());
                incompletePairCount = server.getIncompletePairCount();
            }
        });
    }

    void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    @Nullable
    String getDegradedReason() {
        int pairCount = incompletePairCount;
        if (pairCount == 0 || !catalog.isEnabled(Feature.CHECKPOINT_COPIES)) {
            return null;
        }
        return "reduced redundancy: "
                + (pairCount < 0
                        ? "it has not compared its checkpoints with a peer's"
                        : "it has not copied the checkpoints of pairCount=" + pairCount);
    }

    void collectMetrics(MetricSink sink) {
        sink.addValue(INCOMPLETE_PAIRS, Math.max(0, incompletePairCount));
    }

    /** A server without checkpoints needs no link to the replicas. */
    private void verifyEntry(Environment environment, int pairId, EntryMark entry, Consumer<Boolean> onResult) {
        if (verifier == null) {
            verifier = new EntryVerifier(new ReaderChannel(environment, group::listMembers, 1));
        }
        var unused = verifier.verifyEntry(pairId, entry, onResult);
    }
}
