package io.beacon.journal.client;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.LogPosition;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.replay.EntrySource;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Writes and reads the logs of one journal group. Create one per environment and group; it keeps its links open. */
public final class JournalClient implements EntrySource {
    /** The logs from this identifier on belong to sessions, and a replica limits their number. */
    public static final int FIRST_SESSION_LOG_ID = 1 << 30;
    /** In group 0. Above every pairId. */
    public static final int CATALOG_LOG_ID = FIRST_SESSION_LOG_ID - 1;

    /** The replicas reject a second use of any SEAL. Remembering the recent ones reports the caller's defect. */
    private static final int MAX_USED_SEAL_COUNT = 4096;

    private record Seal(int pairId, long epoch) {}

    private final WriterChannel writers;
    private final ReaderChannel readers;
    private final Set<Seal> usedSeals = new LinkedHashSet<>();

    public JournalClient(Environment environment, Catalog catalog, int group) {
        this(environment, catalog, group, JournalClientSettings.createDefault());
    }

    public JournalClient(Environment environment, Catalog catalog, int group, JournalClientSettings settings) {
        this(environment, () -> catalog, group, settings);
    }

    /** A node needs this form, which follows a replica to a new address. */
    public JournalClient(
            Environment environment, Supplier<Catalog> catalogSource, int group, JournalClientSettings settings) {
        List<Member> initialReplicas = catalogSource.get().getJournalGroup(group);
        // A command may remove a group that has no log, and later add another one with its number.
        Supplier<List<Member>> replicas = () -> {
            Catalog catalog = catalogSource.get();
            return group < catalog.getJournalGroupCount() ? catalog.getJournalGroup(group) : initialReplicas;
        };
        writers = new WriterChannel(environment, replicas, settings);
        readers = new ReaderChannel(environment, replicas, settings.readEntryCount());
    }

    /** Tests the writers' links with a round trip, because an idle link may be half-open. */
    public void probeWriterLinks() {
        writers.probeLinks();
    }

    /** Returns whether two voters are connected, and have responded since the last probe. */
    public boolean isQuorumReachable() {
        return writers.isQuorumReachable();
    }

    /** Returns whether fewer than two voters need less than minCommitNanos for a round trip and a sync. */
    public boolean isQuorumSlow(long minCommitNanos) {
        return writers.isQuorumSlow(minCommitNanos, 1);
    }

    /** Returns whether a quorum would commit within timeoutNanos an append that arrives during a sync, and so waits for two. */
    public boolean canCommitWithin(long timeoutNanos) {
        return !writers.isQuorumSlow(timeoutNanos, 2);
    }

    public CommitMonitor getCommitMonitor() {
        return writers.getCommitMonitor();
    }

    /** Asks each replica whether it would accept an append after the committed entry at sequence. */
    public void probeAppend(int pairId, long sequence) {
        writers.probeAppend(pairId, sequence);
    }

    /** Forgets the answers to the pair's earlier append probes. */
    public void clearAppendProbes(int pairId) {
        writers.clearAppendProbes(pairId);
    }

    /** Returns whether two replicas accepted the pair's last append probe. A learner or a lagging replica does not. */
    public boolean isQuorumAccepting(int pairId) {
        return writers.isQuorumAccepting(pairId);
    }

    /**
     * Fences in a term above minimumEpoch's and above any promise seen, adopts the best log and appends EPOCH_START. It
     * retries until that entry commits or the writer is closed. The listener then receives onStart and onCommit, and
     * can read all earlier entries with {@link #read}.
     */
    public LogWriter takeOver(
            int pairId, long minimumEpoch, int partitionId, long incarnation, LogWriter.Listener listener) {
        return takeOverWithPriority(pairId, minimumEpoch, 0, partitionId, incarnation, listener);
    }

    /**
     * As {@link #takeOver}, for a log without handoffs. priority is not negative, and is the epoch's handoff count. Of two takeovers
     * that select the same term, the one with the lower priority therefore fences the other on no replica. At most one writer starts in a term.
     */
    public LogWriter takeOverWithPriority(
            int pairId,
            long minimumEpoch,
            int priority,
            int partitionId,
            long incarnation,
            LogWriter.Listener listener) {
        Takeover takeover = new Takeover(writers, pairId, minimumEpoch, partitionId, incarnation, listener);
        takeover.setPriority(priority);
        takeover.startTerm();
        return takeover;
    }

    /** Passes the highest promise of a quorum to listener, so that the caller can decide whether to take the log over. */
    public Environment.Cancellable readPromise(
            int logId, int partitionId, long incarnation, PromiseReader.Listener listener) {
        PromiseReader reader = new PromiseReader(writers, logId, partitionId, incarnation, listener);
        reader.startRead();
        return reader;
    }

    /**
     * Continues a log after a SEAL, without a fence round. The listener receives onStart before this method returns. A
     * SEAL can be used once.
     *
     * @param previousSequence a committed entry, whose epoch is previousEpoch
     * @param tail the entries from previousSequence + 1 or earlier to the SEAL that grants epoch to this incarnation.
     *     They are copied. If previousSequence is the SEAL itself, the tail may be empty.
     */
    public LogWriter continueAfterSeal(
            int pairId,
            long epoch,
            int partitionId,
            long incarnation,
            long previousSequence,
            long previousEpoch,
            RecordQueue tail,
            LogWriter.Listener listener) {
        if (tail.getFirstSequence() > previousSequence + 1
                || tail.getNextSequence() <= previousSequence
                || (tail.getRecordCount() > 0 && !endsWithSeal(tail, epoch, incarnation))) {
            throw new IllegalArgumentException("tail does not lead from previousSequence=" + previousSequence
                    + " to a SEAL for this owner: pairId=" + pairId + ", epoch=" + Epochs.formatEpoch(epoch));
        }
        if (!usedSeals.add(new Seal(pairId, epoch))) {
            throw new IllegalStateException(
                    "SEAL was already used: pairId=" + pairId + ", epoch=" + Epochs.formatEpoch(epoch));
        }

        if (usedSeals.size() > MAX_USED_SEAL_COUNT) {
            usedSeals.remove(usedSeals.iterator().next());
        }
        Promise promise = writers.createPromise(epoch, partitionId, incarnation);
        LogPosition base = new LogPosition(previousSequence, previousEpoch);
        EpochWriter writer =
                new EpochWriter(writers, pairId, promise, base, previousSequence, getDiskGeneration(), listener);
        writer.adoptTail(tail);
        writer.startEpoch(incarnation);
        return writer;
    }

    /** Delivers committed entries from firstSequence in order, follows the log's end and switches replicas as needed. */
    public LogReader read(int pairId, long firstSequence, LogReader.Listener listener) {
        if (firstSequence < 1) {
            throw new IllegalArgumentException("firstSequence=" + firstSequence + " is below 1: pairId=" + pairId);
        }
        return readers.openReader(pairId, firstSequence, listener);
    }

    @Override
    public LogReader read(int pairId, EntryMark predecessor, LogReader.Listener listener) {
        return readers.openReader(pairId, predecessor.sequence() + 1, predecessor, Integer.MAX_VALUE, listener);
    }

    /**
     * No takeover of this client appends to disks that lack entry, and no writer commits on them after reconnecting. It replaces
     * the previous one from each takeover's next term on.
     */
    public void setRequiredEntry(RequiredEntry entry) {
        writers.requiredEntry = entry;
    }

    /** Makes every later EPOCH_START of a pair record that an operator has accepted a loss of this group. */
    public void recordAcceptedLoss() {
        writers.lossAccepted = true;
    }

    /** See {@link EntryVerifier#verifyEntry}. */
    public Environment.Cancellable verifyEntry(int pairId, EntryMark entry, Consumer<Boolean> onResult) {
        return new EntryVerifier(readers).verifyEntry(pairId, entry, onResult);
    }

    /** Returns the highest disk generation that a connected replica has reported in response to a read. */
    public long getDiskGeneration() {
        return readers.getDiskGeneration();
    }

    /**
     * Returns the highest history generation that a connected voter has reported in response to a poll, or 0. Polls are sent
     * while a reader is open.
     */
    public long getPolledGeneration() {
        return readers.getPolledGeneration();
    }

    /** Returns whether a majority has answered the last poll with the loss of a witnessed entry, so that no read makes progress. */
    public boolean isGroupStopped() {
        return readers.countStoppedReplicas() > Catalog.JOURNAL_GROUP_SIZE / 2;
    }

    /** Passes the identity of the group's history, once two voters have answered. It waits for them without a timeout. */
    public Environment.Cancellable readHistoryGeneration(LongConsumer onResult) {
        return readers.readHistoryGeneration(onResult);
    }

    /** A takeover ignores the replicas whose generation is not from minGeneration to maxGeneration. */
    public void setGenerationRange(long minGeneration, long maxGeneration) {
        writers.minDiskGeneration = minGeneration;
        setMaxGeneration(maxGeneration);
    }

    public void setMaxGeneration(long maxGeneration) {
        writers.maxDiskGeneration = maxGeneration;
    }

    /** Until the next {@link #setGenerationRange}, takeovers accept only the history in which this client's last epoch started. */
    public void excludeOtherHistories() {
        setGenerationRange(writers.usedDiskGeneration, writers.usedDiskGeneration);
    }

    /** The listener runs whenever a connection to a replica opens. */
    public void addReconnectListener(Runnable listener) {
        readers.addReconnectListener(listener);
    }

    /** Returns whether the last entry of tail, which must not be empty, is a SEAL that grants epoch to incarnation. */
    public static boolean endsWithSeal(RecordQueue tail, long epoch, long incarnation) {
        long sequence = tail.getNextSequence() - 1;
        EpochEntryDecoder seal = new EpochEntryDecoder().wrap(tail.getBuffer(sequence), tail.getOffset(sequence));
        return seal.entryType() == EntryType.SEAL && seal.epoch() == epoch && seal.incarnation() == incarnation;
    }
}
