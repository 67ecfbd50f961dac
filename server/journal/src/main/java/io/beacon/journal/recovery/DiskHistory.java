package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.HistoryGenerations;
import io.beacon.journal.replica.DurableReplies;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from the peers' {@link DiskGenerations} whether this replica's disk belongs to the history that the group continues. */
public final class DiskHistory {
    /** How long a report of the generations is taken as current. */
    public static final long REPORT_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Logger LOG = LoggerFactory.getLogger(DiskHistory.class);

    private final Member self;
    private final JournalStorage storage;
    private final DurableReplies replies;
    private final Environment environment;
    private final long initialMaxGeneration;
    private DiskGenerations durableGenerations;
    private boolean confirmed;
    private long reportNanos;
    private @Nullable String discardReason;

    public DiskHistory(Member self, JournalStorage storage, DurableReplies replies, Environment environment) {
        this.self = self;
        this.storage = storage;
        this.replies = replies;
        this.environment = environment;
        reportNanos = environment.getMonotonicNanos();
        durableGenerations = getGenerations();
        initialMaxGeneration = durableGenerations.getMaxGeneration();
    }

    public DiskGenerations getGenerations() {
        return storage.getState().getDiskGenerations();
    }

    /** Only these may reach a peer before a sync: after a crash, a higher generation would discard this disk. */
    DiskGenerations getDurableGenerations() {
        return durableGenerations;
    }

    /** Returns null unless the disk is known to hold a discarded history. Its files then stay as they are. */
    public @Nullable String getDiscardReason() {
        return discardReason;
    }

    public boolean canServeReads() {
        return confirmed && discardReason == null;
    }

    /** Returns whether the peers may have discarded this disk without its knowledge. A pause of this process counts. */
    public boolean isIsolated() {
        return environment.getMonotonicNanos() - reportNanos > REPORT_VALIDITY_NANOS;
    }

    /** Sets whether a peer that would know of a higher generation has answered in the current recovery. */
    void setConfirmed(boolean confirmed) {
        this.confirmed = confirmed;
    }

    /** Merges a peer's generations, and returns false if the disk is discarded. A disk without entries never is. */
    public boolean admitGenerations(DiskGenerations received) {
        reportNanos = environment.getMonotonicNanos();
        long ownGeneration = getGeneration(getGenerations(), self);
        long requiredGeneration = getGeneration(received, self);
        if (discardReason == null
                && requiredGeneration > ownGeneration
                && storage.getState().hasEntries()) {
            discardReason =
                    "its disk may hold a discarded history, because its group has continued after `journal restore`,"
                            + " `accept-loss` or `--accept-data-loss`; see the runbook \"Discarded history\": diskGeneration="
                            + ownGeneration + ", requiredGeneration=" + requiredGeneration;
            LOG.error("{} neither votes nor serves reads: {}", self.getName(), discardReason);
        }
        if (discardReason == null) {
            storeGenerations(getGenerations().mergeGenerations(received));
        }
        return discardReason == null;
    }

    /** Does nothing if this disk has already applied the acceptance, or continues a history that has. */
    void applyAcceptance(long acceptanceGeneration, List<Member> lostPeers) {
        if (getGeneration(getGenerations(), self) < acceptanceGeneration) {
            raiseGenerations(
                    HistoryGenerations.deriveGeneration(
                            acceptanceGeneration, getGenerations().getMaxGeneration()),
                    lostPeers);
        }
    }

    long createGeneration() {
        return HistoryGenerations.createGeneration(
                getGenerations().getMaxGeneration(), environment.getEpochNanos(), environment.getRandom());
    }

    /** Returns the generation that a restored peer has already created, if any, so that a leader sees one restore. */
    long selectRestoreGeneration() {
        long maxGeneration = getGenerations().getMaxGeneration();
        return maxGeneration > initialMaxGeneration ? maxGeneration : createGeneration();
    }

    /** Discards every other disk of this replica, and every disk of lostPeers. */
    void raiseGenerations(long generation, List<Member> lostPeers) {
        DiskGenerations raised = getGenerations().withGeneration(getReplicaIndex(self), generation);
        for (Member peer : lostPeers) {
            raised = raised.withGeneration(getReplicaIndex(peer), generation);
            // If the peer still runs, a writer may pass it the vector. This number then makes it a learner.
            storage.mergeVector(IncarnationVectors.incrementIncarnation(
                    storage.getState().getIncarnationVector(), getReplicaIndex(peer)));
        }
        storeGenerations(getGenerations().mergeGenerations(raised));
    }

    private void storeGenerations(DiskGenerations generations) {
        if (!generations.equals(getGenerations())) {
            storage.storeDiskGenerations(generations);
            replies.runWhenDurable(() -> durableGenerations = generations);
        }
    }

    private static long getGeneration(DiskGenerations generations, Member member) {
        return generations.getGeneration(getReplicaIndex(member));
    }

    private static int getReplicaIndex(Member member) {
        return member.index() % Catalog.JOURNAL_GROUP_SIZE;
    }
}
