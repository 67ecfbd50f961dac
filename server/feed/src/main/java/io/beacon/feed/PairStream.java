package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSubscription;
import io.beacon.cluster.PartitionLinks;
import io.beacon.journal.JournalClient;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Records;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pair's outcome stream. It appends what the owner publishes, and gives readers any outcome up to the last one, from
 * memory, from disk or by regeneration. It never waits for a gap: it continues with the outcomes that the owner has.
 */
final class PairStream implements PairSubscription.Listener, StreamVerifier.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PairStream.class);
    private static final int READ_AHEAD_BLOCK_COUNT = 8;

    private static final int MAX_SILENT_SECONDS = 2;

    private final PairDefinition pair;
    private final OutcomeStore store;
    private final Regenerator regenerator;
    private final PartitionLinks links;
    private final StreamIndex index;
    private final BlockAppender appender;
    private final StreamVerifier verifier;
    private final IntConsumer lossListener;

    /** null while the stored outcomes are not known to agree with the journal. */
    private @Nullable PairSubscription subscription;

    private boolean cursorRejected;
    private long silentSeconds;

    /** lossListener receives the pairId when outcomes that may have been served turn out to be lost. */
    PairStream(
            PairDefinition pair,
            OutcomeStore store,
            Regenerator regenerator,
            PartitionLinks links,
            ReplayResources resources,
            IntConsumer lossListener) {
        this.lossListener = lossListener;
        this.pair = pair;
        this.store = store;
        this.regenerator = regenerator;
        this.links = links;
        index = store.getIndex(pair.pairId());
        appender = new BlockAppender(store, pair.pairId());
        JournalClient journal = resources.getJournal(pair);
        verifier = new StreamVerifier(pair.pairId(), store, journal, resources.losses, this);
        // A replica can lose entries only by a restart.
        journal.addReconnectListener(() -> verifier.repeatVerification(getLastEntry()));
        verifier.verifyStoredOutcomes();
    }

    StreamVerifier getVerifier() {
        return verifier;
    }

    /** Returns the last outcome that may be served, or 0. */
    long getLastSequence() {
        return subscription == null ? 0 : index.getLastSequence();
    }

    /** Returns the entry that caused the last outcome, or NONE. */
    EntryMark getLastEntry() {
        return subscription == null ? EntryMark.NONE : subscription.getCursorEntry();
    }

    @Override
    public void onVerified(EntryMark lastEntry) {
        subscription = links.subscribe(pair.pairId(), index.getLastSequence(), this);
        subscription.setCursorEntry(lastEntry);
    }

    @Override
    public void onContradicted() {
        appender.flushBlock();
        regenerator.cancelRegenerations(pair.pairId());
        if (subscription != null) {
            subscription.close();
            subscription = null;
            lossListener.accept(pair.pairId());
        }
    }

    @Override
    public void onCursorLost() {
        verifier.discardLostOutcomes();
    }

    /**
     * Returns the block that holds sequence, which must be from 1 to getLastSequence(). The block is valid during this
     * poll. If it is not in memory, starts to obtain it and returns null; the caller asks again in every poll.
     */
    @Nullable
    Block requestBlock(long sequence, ReadPattern pattern) {
        Block block = store.findBlock(index, sequence);
        if (block == null && !store.loadBlocks(index, sequence, pattern.isForward() ? READ_AHEAD_BLOCK_COUNT : 1)) {
            regenerator.requestOutcome(pair, sequence, pattern);
        } else if (block != null && pattern.isForward()) {
            regenerator.recordForwardRead(block);
        }
        return block;
    }

    boolean isMissing(long sequence) {
        return index.isMissing(sequence);
    }

    /** See {@link Regenerator#requestScanStart}. */
    long requestScanStart(long firstSequence, long lastSequence) {
        return regenerator.requestScanStart(pair, firstSequence, lastSequence);
    }

    void onSecond() {
        silentSeconds++;
    }

    /** Returns whether the owner's heartbeats have stopped, so that the pair may have later outcomes. */
    boolean isStale() {
        return silentSeconds > MAX_SILENT_SECONDS;
    }

    void flushBlock() {
        appender.flushBlock();
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        cursorRejected = false;
        silentSeconds = 0;
        long firstSequence = Objects.requireNonNull(subscription).getCursor() - outcomeCount + 1;
        if (firstSequence - 1 > index.getLastSequence()) {
            LOG.info(
                    "owner does not retain outcomes: pairId={}, firstSequence={}, lastSequence={}",
                    pair.pairId(),
                    index.getLastSequence() + 1,
                    firstSequence - 1);
            index.advanceLastSequence(firstSequence - 1);
            regenerator.scheduleBackfill(pair, firstSequence - 1);
        }
        appender.appendOutcomes(partitionId, epoch, firstSequence, buffer, offset, outcomeCount);
    }

    @Override
    public void onCursorNotRetained(long firstRetainedSequence) {
        PairSubscription rejected = Objects.requireNonNull(subscription);
        if (cursorRejected) {
            // The oldest retained outcome of a busy pair changes within one round trip.
            rejected.close();
            subscription = links.subscribe(pair.pairId(), Records.NEWEST_CURSOR, this);
            subscription.setCursorEntry(rejected.getCursorEntry());
        } else {
            cursorRejected = true;
            rejected.advanceCursor(firstRetainedSequence - 1);
        }
    }
}
