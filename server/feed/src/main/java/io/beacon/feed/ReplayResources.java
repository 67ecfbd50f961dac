package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.JournalClient;
import io.beacon.matching.PageAllocator;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import org.agrona.collections.Int2ObjectHashMap;

/** The links and memory that the replays of one thread share. */
public final class ReplayResources {
    final CheckpointClient checkpoints;
    final LossReporter losses;
    final JournalReplayer.Pools pools = new JournalReplayer.Pools();
    private final Environment environment;
    private final Catalog catalog;
    private final Int2ObjectHashMap<JournalClient> journalsByGroup = new Int2ObjectHashMap<>();

    public ReplayResources(Environment environment, Catalog catalog, Member member) {
        this.environment = environment;
        this.catalog = catalog;
        checkpoints = new CheckpointClient(
                environment, catalog, new PageAllocator(environment.getRandom().nextLong()));
        losses = new LossReporter(environment, catalog, member);
    }

    JournalClient getJournal(PairDefinition pair) {
        return journalsByGroup.computeIfAbsent(
                pair.journalGroup(), group -> new JournalClient(environment, catalog, group));
    }

    /** Reports a replayed state whose last entry is lost. Once that is accepted, its checkpoint, if any, is deleted. */
    Environment.Cancellable reportLostState(PairDefinition pair, EntryMark entry, Runnable onAccepted) {
        return losses.reportLoss(pair.pairId(), entry, "a book or checkpoint", () -> {
            checkpoints.deleteCheckpoint(pair, entry.sequence());
            onAccepted.run();
        });
    }
}
