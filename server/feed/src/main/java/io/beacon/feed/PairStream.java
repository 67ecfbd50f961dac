package io.beacon.feed;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PartitionLinks;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pair's outcome stream. It appends what its {@link LiveSource} delivers, and gives readers any outcome up to the
 * last one, from memory, from disk or by regeneration.
 */
final class PairStream implements LiveSource.Listener, StreamVerifier.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PairStream.class);
    private static final int READ_AHEAD_BLOCK_COUNT = 8;
    /** The replicas may restart during a longer pause of this thread, which has not seen its links close yet. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The stream had reached sequence at this time of the monotonic clock. */
    private record Arrival(long sequence, long nanos) {}

    private final PairDefinition pair;
    private final StreamServices services;
    private final OutcomeStore store;
    private final PartitionLinks links;
    private final StreamIndex index;
    private final BlockAppender appender;
    private final StreamVerifier verifier;
    private long currentTickCount;
    private long lastTickNanos;
    private long lastArrivalNanos;
    private long lastEpoch;
    private Arrival previousEpochEnd = new Arrival(0, 0);
    private List<Member> relayedFeeds = List.of();

    /** null while the stored outcomes are not known to agree with the journal. */
    private @Nullable LiveSource source;

    PairStream(PairDefinition pair, StreamServices services, PartitionLinks links) {
        this.pair = pair;
        this.services = services;
        this.links = links;
        lastTickNanos = services.environment().getMonotonicNanos();
        lastArrivalNanos = lastTickNanos;
        store = services.store();
        index = store.getIndex(pair.pairId());
        appender = new BlockAppender(store, pair.pairId());
        JournalClient journal = services.resources().getJournal(pair);
        verifier = new StreamVerifier(pair.pairId(), store, journal, services.resources().losses, this);
        // A replica can lose entries only by a restart.
        journal.addReconnectListener(() -> verifier.repeatVerification(getLastEntry()));
        verifier.verifyStoredOutcomes();
    }

    /** Sets the feeds that receive the owner's batches through this stream. */
    void setRelayedFeeds(List<Member> feeds) {
        relayedFeeds = feeds;
    }

    PairDefinition getPair() {
        return pair;
    }

    StreamVerifier getVerifier() {
        return verifier;
    }

    /** Returns the last outcome that may be served, or 0. */
    long getLastSequence() {
        return isVerified() ? index.getLastSequence() : 0;
    }

    /** Returns an outcome that had arrived by monotonicNanos: the last one, the last of the previous epoch, or 0. */
    long findSequenceReceivedBy(long monotonicNanos) {
        if (lastArrivalNanos <= monotonicNanos) {
            return getLastSequence();
        }
        return isVerified() && previousEpochEnd.nanos() <= monotonicNanos ? previousEpochEnd.sequence() : 0;
    }

    /** Returns whether the outcomes are known to agree with the journal. */
    boolean isVerified() {
        return source != null && !verifier.isRepeating() && !hasPausedSinceTick();
    }

    /** Returns false also while neither an owner nor the journal is heard, because a loss may have been accepted meanwhile. */
    boolean isServable() {
        return isVerified() && getStalenessNanos() <= LiveSource.MAX_STALENESS_NANOS;
    }

    private boolean hasPausedSinceTick() {
        return services.environment().getMonotonicNanos() - lastTickNanos > MAX_PAUSE_NANOS;
    }

    /** Returns the entry that caused the last outcome, or a later one, or NONE. */
    EntryMark getLastEntry() {
        return source == null ? EntryMark.NONE : source.getLastEntry();
    }

    /** See {@link LiveSource#getFirstAmbiguousSequence}. */
    long getFirstAmbiguousSequence() {
        return source == null ? Cursors.UNKNOWN_SEQUENCE : source.getFirstAmbiguousSequence();
    }

    /** See {@link LiveSource#getStalenessNanos}. */
    long getStalenessNanos() {
        return source == null ? Long.MAX_VALUE : source.getStalenessNanos();
    }

    /** Returns whether the stream ends where the pair's outcomes do. An owner's retained outcomes get one tick to arrive. */
    boolean isCurrent() {
        return currentTickCount > 1;
    }

    /** Returns how far the stream may trail the pair while no owner is heard, or -1 while one is. */
    long getLagNanos() {
        return source != null && source.isOwnerSilent() ? source.getStalenessNanos() : -1;
    }

    /** Returns the same while a relay or the journal supplies the outcomes, or -1 while the owner does. */
    long getIndirectLagNanos() {
        return source != null && source.isRelayed() ? source.getStalenessNanos() : getLagNanos();
    }

    long getLastArrivalNanos() {
        return lastArrivalNanos;
    }

    /** Returns how far the stream trails the pair, whether or not an owner is heard. */
    long getDelayNanos() {
        return source == null ? 0 : Math.max(getLagNanos(), source.getDeliveryNanos());
    }

    /**
     * Returns the block that holds sequence, which must be from 1 to getLastSequence(). The block is valid during this
     * poll. If it is not in memory, starts to obtain it and returns null; the caller asks again in every poll.
     */
    @Nullable
    Block requestBlock(long sequence, ReadPattern pattern) {
        Block block = store.findBlock(index, sequence);
        if (block != null) {
            services.regenerator().recordForwardRead(block);
        } else if (!store.loadBlocks(index, sequence, READ_AHEAD_BLOCK_COUNT)) {
            services.regenerator().requestOutcome(pair, sequence, pattern);
        }
        return block;
    }

    /** Like {@link #requestBlock}, but it neither reads ahead nor starts a regeneration. */
    @Nullable
    Block requestChainBlock(long sequence) {
        Block block = store.findBlock(index, sequence);
        if (block == null) {
            block = services.chainRegenerator().findOutcome(pair.pairId(), sequence);
        }
        if (block == null) {
            store.loadBlocks(index, sequence, 1);
        }
        return block;
    }

    boolean isMissing(long sequence) {
        return index.isMissing(sequence);
    }

    /** See {@link ChainRegenerator#requestRange}. */
    Environment.Cancellable regenerateChain(ChainRegenerator.Range range, Runnable onDone) {
        return services.chainRegenerator().requestRange(pair, range, onDone);
    }

    void onTick() {
        if (hasPausedSinceTick()) {
            verifier.repeatVerification(getLastEntry());
        }
        lastTickNanos = services.environment().getMonotonicNanos();
        if (source != null) {
            source.onTick();
        }
        currentTickCount = source != null && source.isCurrent() ? currentTickCount + 1 : 0;
    }

    void onRelayBatch(StreamBatch batch) {
        if (source != null) {
            Block block = index.findBlock(batch.cursor());
            boolean sameHistory = block == null
                    ? batch.cursor() == index.getLastSequence() && batch.entry().equals(source.getLastEntry())
                    : batch.entry().equals(EntryMark.readOutcomeMark(block.outcomes, block.getOffset(batch.cursor())));
            source.onRelayBatch(batch, sameHistory);
        }
    }

    void onRelayLost() {
        if (source != null) {
            source.leaveRelay();
        }
    }

    @Override
    public void onOwnerBatch(StreamBatch batch) {
        services.relay().forwardBatch(relayedFeeds, batch);
    }

    @Override
    public void onVerified(EntryMark lastEntry) {
        source = new LiveSource(pair, services, links, index.getLastSequence(), lastEntry, this);
    }

    @Override
    public void onContradicted() {
        previousEpochEnd = new Arrival(0, 0);
        appender.flushBlock();

        services.regenerator().cancelRegenerations(pair.pairId());
        services.chainRegenerator().discardOutcomes(pair.pairId());
        if (source != null) {
            source.close();
            source = null;
            services.lossListener().accept(pair.pairId());
        }
    }

    @Override
    public void onCursorLost() {
        verifier.discardLostOutcomes();
    }

    @Override
    public void onBatch(StreamBatch batch) {
        if (batch.cursor() > index.getLastSequence()) {
            if (batch.epoch() != lastEpoch) {
                lastEpoch = batch.epoch();
                previousEpochEnd = new Arrival(index.getLastSequence(), lastArrivalNanos);
            }
            lastArrivalNanos = services.environment().getMonotonicNanos();
        }
        if (batch.previousCursor() > index.getLastSequence()) {
            LOG.info(
                    "continuing after a gap: pairId={}, firstSequence={}, lastSequence={}",
                    pair.pairId(),
                    index.getLastSequence() + 1,
                    batch.previousCursor());
            index.advanceLastSequence(batch.previousCursor());
            services.regenerator().scheduleBackfill(pair, batch.previousCursor());
        }
        appender.appendOutcomes(
                batch.partitionId(),
                batch.epoch(),
                batch.previousCursor() + 1,
                batch.outcomes(),
                batch.offset(),
                batch.outcomeCount());
    }
}
