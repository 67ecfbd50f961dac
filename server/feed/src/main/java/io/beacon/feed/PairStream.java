package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.Environment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pair's outcome stream. It appends what its {@link LiveSource} delivers, and gives readers any outcome up to the
 * last one, from memory, from disk, from another feed or by regeneration.
 */
final class PairStream implements LiveSource.Listener, StreamVerifier.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PairStream.class);
    private static final int READ_AHEAD_BLOCK_COUNT = 8;
    /** The stream had reached sequence at this time of the monotonic clock. */
    private record Arrival(long sequence, long nanos) {}

    private final PairDefinition pair;
    private final StreamServices services;
    private final OutcomeStore store;
    private final PartitionLinks links;
    private final StreamIndex index;
    private final BlockAppender appender;
    private final StreamVerifier verifier;
    private final Consumer<PairStream> changeListener;
    private final Set<OutcomeSubscription> subscriptions = new LinkedHashSet<>();
    private long lastArrivalNanos;
    private long lastEpoch;
    private Arrival previousEpochEnd = new Arrival(0, 0);
    private List<PeerFeed> peers = List.of();

    /** Whether this feed relays to peers. Otherwise the first of them relays to this one. */
    private boolean firstFeed;

    /** null while the stored outcomes are not known to agree with the journal. */
    private @Nullable LiveSource source;

    /** changeListener is called whenever the subscriptions are activated. */
    PairStream(
            PairDefinition pair,
            StreamServices services,
            PartitionLinks links,
            VerificationQueue verifications,
            Consumer<PairStream> changeListener) {
        this.changeListener = changeListener;
        this.pair = pair;
        this.services = services;
        this.links = links;
        lastArrivalNanos = services.environment().getMonotonicNanos();
        store = services.store();
        index = store.getIndex(pair.pairId());
        appender = new BlockAppender(store, pair.pairId());
        JournalClient journal = services.resources().getJournal(pair);
        verifier = new StreamVerifier(pair.pairId(), store, journal, services.resources().losses, verifications, this);
        verifications.addStream(this);
        verifier.verifyStoredOutcomes();
    }

    /** Sets the pair's other feeds, in the catalog's order. */
    void setPeers(List<PeerFeed> newPeers, boolean newFirstFeed) {
        if (newFirstFeed != firstFeed || !newPeers.equals(peers)) {
            peers = newPeers;
            firstFeed = newFirstFeed;
            services.relay().stopRelay(pair.pairId());
            if (source != null) {
                source.leaveRelay();
            }
        }
    }

    List<PeerFeed> getPeers() {
        return peers;
    }

    StreamIndex getIndex() {
        return index;
    }

    /** subscription is activated by each new outcome, and whenever {@link #isHealthy} changes. */
    void addSubscription(OutcomeSubscription subscription) {
        subscriptions.add(subscription);
    }

    void removeSubscription(OutcomeSubscription subscription) {
        subscriptions.remove(subscription);
    }

    /** Returns whether the stream is verified and covered by a heartbeat. */
    boolean isHealthy() {
        return source != null && source.isCovered() && isVerified();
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
        return source != null && !verifier.isRepeating() && !services.monitor().hasPausedSinceTick();
    }

    /** Returns false also while neither an owner nor the journal is heard, because a loss may have been accepted meanwhile. */
    boolean isServable() {
        return isVerified() && getStalenessNanos() <= LiveSource.MAX_STALENESS_NANOS;
    }

    @Override
    public EntryMark getLastEntry() {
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

    /** See {@link LiveSource#isCurrent}. */
    boolean isCurrent() {
        return source != null && source.isCurrent();
    }

    /** See {@link LiveSource#isLagging}. */
    boolean isLagging() {
        return source == null || source.isLagging();
    }

    /** Returns how far the stream may trail the pair while no owner is heard, or -1 while one is. */
    private long getLagNanos() {
        return source != null && source.isOwnerSilent() ? source.getStalenessNanos() : -1;
    }

    /** Returns the same while a relay or the journal supplies the outcomes, or -1 while the owner does. */
    long getIndirectLagNanos() {
        return source != null && source.isRelayed() ? source.getStalenessNanos() : getLagNanos();
    }

    long getLastArrivalNanos() {
        return lastArrivalNanos;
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
        } else if (!store.loadBlocks(index, sequence, READ_AHEAD_BLOCK_COUNT) && !requestCopy(sequence)) {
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

    /** See {@link PeerCopier#requestOutcome}. */
    boolean requestCopy(long sequence) {
        return services.copier().requestOutcome(this, sequence);
    }

    boolean isMissing(long sequence) {
        return index.isMissing(sequence);
    }

    /** See {@link ChainRegenerator#requestRange}. */
    Environment.Cancellable regenerateChain(ChainRegenerator.Range range, Runnable onDone) {
        return services.chainRegenerator().requestRange(pair, range, onDone);
    }

    void onRelayBatch(PeerFeed sender, StreamBatch batch) {
        if (source != null && isRelay(sender)) {
            Block block = index.findBlock(batch.cursor());
            boolean sameHistory = block == null
                    ? batch.cursor() == index.getLastSequence() && batch.entry().equals(source.getLastEntry())
                    : batch.entry().equals(EntryMark.readOutcomeMark(block.outcomes, block.getOffset(batch.cursor())));
            source.onRelayBatch(batch, sameHistory, sender.getRelayedSources());
        }
    }

    void onRelayStopped(PeerFeed sender) {
        if (source != null && isRelay(sender)) {
            source.leaveRelay();
        }
    }

    void onOwnerStalled(int partitionId) {
        if (source != null && source.isServedBy(partitionId)) {
            source.onHeartbeatLost();
        }
    }

    void announceEnd() {
        if (source != null) {
            source.announceEnd();
        }
    }

    private boolean isRelay(PeerFeed peer) {
        return !firstFeed && peers.indexOf(peer) == 0;
    }

    private void wakeSubscriptions() {
        subscriptions.forEach(OutcomeSubscription::activate);
        changeListener.accept(this);
    }

    @Override
    public void onContactChange() {
        wakeSubscriptions();
    }

    @Override
    public void onVerificationChange() {
        wakeSubscriptions();
    }

    @Override
    public void onOwnerBatch(StreamBatch batch) {
        if (firstFeed && isLagging()) {
            services.relay().stopRelay(pair.pairId());
        } else if (firstFeed) {
            services.relay().forwardBatch(peers, batch);
        }
    }

    @Override
    public void onVerified(EntryMark lastEntry) {
        source = new LiveSource(pair, services, links, index.getLastSequence(), lastEntry, this);
    }

    @Override
    public void onContradicted() {
        previousEpochEnd = new Arrival(0, 0);
        appender.flushBlock();

        services.copier().cancelCopies(pair.pairId());
        services.backfiller().removeGap(this);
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
            verifier.raisePriority(VerificationQueue.Priority.NEW_OUTCOMES);
            wakeSubscriptions();
        }
        if (batch.previousCursor() > index.getLastSequence()) {
            LOG.info(
                    "continuing after a gap: pairId={}, firstSequence={}, lastSequence={}",
                    pair.pairId(),
                    index.getLastSequence() + 1,
                    batch.previousCursor());
            services.backfiller().addGap(this, index.getLastSequence() + 1, batch.previousCursor());
            index.advanceLastSequence(batch.previousCursor());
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
