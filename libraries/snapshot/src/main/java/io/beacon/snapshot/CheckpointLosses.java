package io.beacon.snapshot;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs whose newest checkpoint no reachable server has any more. No repair can replace that one, so the pair's owner must
 * store another. Used on the environment's thread.
 */
public final class CheckpointLosses {
    public static final long NO_LOSS = -1;

    private static final class NewestCheckpoint {
        private long sequence;

        /** Whether sequence has decreased since it last increased. */
        private boolean lost;
    }

    private final Environment environment;
    private final List<Group> groups = new ArrayList<>();
    private IntConsumer listener = pairId -> {};

    public CheckpointLosses(Environment environment) {
        this.environment = environment;
    }

    /** The listener receives the pair of each loss. */
    public void setListener(IntConsumer lossListener) {
        listener = lossListener;
    }

    public void applyCatalog(Catalog catalog) {
        if (!catalog.isEnabled(Feature.CHECKPOINT_COPIES)) {
            return;
        }
        while (groups.size() < catalog.getJournalGroupCount()) {
            groups.add(new Group());
        }
        for (int group = 0; group < groups.size(); group++) {
            groups.get(group)
                    .servers
                    .setServers(group < catalog.getJournalGroupCount() ? catalog.getJournalGroup(group) : List.of());
        }
    }

    /** Returns the last entry of the newest checkpoint that a loss has left, which is 0 without any, or NO_LOSS. */
    public long getRemainingSequence(PairDefinition pair) {
        NewestCheckpoint newest = findNewest(pair);
        return newest == null || !newest.lost ? NO_LOSS : newest.sequence;
    }

    /** Returns whether two servers are reachable, and none lists a checkpoint of pair at or after sequence. */
    public boolean isUnlisted(PairDefinition pair, long sequence) {
        return getListedSequence(pair) < sequence
                && pair.journalGroup() < groups.size()
                && groups.get(pair.journalGroup()).servers.countCurrentInventories() >= CheckpointSurvey.COPY_COUNT;
    }

    /** Returns the last entry of the newest checkpoint that a server lists, or 0. */
    public long getListedSequence(PairDefinition pair) {
        NewestCheckpoint newest = findNewest(pair);
        return newest == null ? 0 : newest.sequence;
    }

    /** Call it after a store, which the servers report only later. */
    public void clearLoss(PairDefinition pair) {
        NewestCheckpoint newest = findNewest(pair);
        if (newest != null) {
            newest.lost = false;
        }
    }

    private @Nullable NewestCheckpoint findNewest(PairDefinition pair) {
        return pair.journalGroup() < groups.size()
                ? groups.get(pair.journalGroup()).newestByPairId.get(pair.pairId())
                : null;
    }

    private final class Group implements CheckpointInventories.Listener {
        private final CheckpointInventories servers = new CheckpointInventories(environment, 1, this);
        private final Int2ObjectHashMap<NewestCheckpoint> newestByPairId = new Int2ObjectHashMap<>();

        @Override
        public void onInventoryChange() {
            List.copyOf(newestByPairId.keySet()).forEach(this::onPairChange);
            servers.listPairIds().forEach(this::onPairChange);
        }

        /** Any two servers list every stored checkpoint, so fewer prove no loss. */
        @Override
        public void onPairChange(int pairId) {
            long sequence = 0;
            int currentCount = 0;
            for (CheckpointInventories.Inventory server : servers.getInventories()) {
                if (server.isCurrent()) {
                    currentCount++;
                    for (CheckpointId id : server.getCheckpoints(pairId)) {
                        sequence = Math.max(sequence, id.appliedSequence());
                    }
                }
            }
            NewestCheckpoint newest = newestByPairId.computeIfAbsent(pairId, key -> new NewestCheckpoint());
            if (sequence > newest.sequence
                    || (sequence < newest.sequence && currentCount >= CheckpointSurvey.COPY_COUNT)) {
                newest.lost = sequence < newest.sequence;
                newest.sequence = sequence;
                if (newest.lost) {
                    listener.accept(pairId);
                }
            }
        }
    }
}
