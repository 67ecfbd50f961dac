package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSubscription;
import io.beacon.cluster.PartitionLinks;
import io.beacon.feed.JournalFollower.EntryCompleteness;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Records;
import io.beacon.runtime.PeerLiveness;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the new outcomes of one pair: from the pair's first feed while that relays them, otherwise from the owner, and
 * from the journal while no owner is heard. It never waits for a gap, but continues with the outcomes that are available.
 * Used on the environment's thread.
 */
final class LiveSource implements PairSubscription.Listener {
    interface Listener {
        /** The batch may repeat outcomes, or start after a gap. */
        void onBatch(StreamBatch batch);

        /** The owner has sent the batch that was just passed to onBatch. */
        void onOwnerBatch(StreamBatch batch);

        /** See {@link PairSubscription.Listener#onCursorLost}. */
        void onCursorLost();
    }

    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Two of the owner's heartbeat intervals. */
    private static final long OWNER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long RELAY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    static final long MAX_STALENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private final PairDefinition pair;
    private final StreamServices services;
    private final PartitionLinks links;
    private final Listener listener;
    private final PeerLiveness owner;
    /** The progress reports of a partition that replays the journal to become the owner. */
    private final PeerLiveness successor;

    /** null while the outcomes are relayed. */
    private @Nullable PairSubscription subscription;

    private @Nullable JournalFollower follower;
    private long cursor;
    private EntryMark lastEntry;
    private EntryCompleteness completeness = EntryCompleteness.UNKNOWN;
    private boolean cursorRejected;
    private boolean hasHeardOwner;
    private long deliveryNanos;
    private long stalenessNanos;
    private long firstAmbiguousSequence = Cursors.UNKNOWN_SEQUENCE;

    /** lastEntry caused the outcome cursor. */
    LiveSource(
            PairDefinition pair,
            StreamServices services,
            PartitionLinks links,
            long cursor,
            EntryMark lastEntry,
            Listener listener) {
        this.pair = pair;
        this.services = services;
        this.links = links;
        this.cursor = cursor;
        this.lastEntry = lastEntry;
        this.listener = listener;
        successor = new PeerLiveness(services.clock());
        owner = new PeerLiveness(services.clock());
        owner.recordResponse(); // The timeout starts now.
        subscription = subscribeToOwner(cursor);
    }

    /** Returns the entry that caused the last outcome, or a later one, or NONE. */
    EntryMark getLastEntry() {
        return lastEntry;
    }

    /** See {@link Cursors}. It is unknown before the first batch. */
    long getFirstAmbiguousSequence() {
        return firstAmbiguousSequence;
    }

    boolean isRelayed() {
        return subscription == null;
    }

    boolean isOwnerSilent() {
        return owner.getSilenceNanos() > OWNER_TIMEOUT_NANOS;
    }

    /** Returns how long ago an owner or the journal last showed that the stream was complete. */
    long getStalenessNanos() {
        return stalenessNanos;
    }

    /** Returns whether an owner or the journal has recently shown where the pair's outcomes end. */
    boolean isCurrent() {
        return (hasHeardOwner && stalenessNanos <= MAX_STALENESS_NANOS)
                || (follower != null && follower.computeStalenessNanos() <= MAX_STALENESS_NANOS);
    }

    /** Returns the age that the last batch had on arrival, or 0 if it was empty. It compares two clocks. */
    long getDeliveryNanos() {
        return deliveryNanos;
    }

    void onTick() {
        if (owner.getSilenceNanos() > RELAY_TIMEOUT_NANOS) {
            leaveRelay();
        }
        stalenessNanos = Math.min(
                stalenessNanos + TICK_NANOS, follower == null ? Long.MAX_VALUE : follower.computeStalenessNanos());
        if (links.takeTakeoverProgress(pair.pairId())) {
            successor.recordResponse();
        }
        if (follower != null && (follower.hasFailed() || (isSuccessorReplaying() && follower.isRepeatingOutcomes()))) {
            closeFollower();
        }
        if (follower == null && isOwnerSilent() && services.resources().canStartReplay(pair.pairId())) {
            follower = new JournalFollower(
                    pair, services, lastEntry, completeness, this::isSuccessorReplaying, this::onJournalBatch);
        }
    }

    /** The successor will publish the missing outcomes, and a second replay would compete with it for the journal. */
    private boolean isSuccessorReplaying() {
        return successor.getSilenceNanos() <= OWNER_TIMEOUT_NANOS;
    }

    void close() {
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
        closeFollower();
    }

    /** sameHistory is whether the stream already has the outcome at the batch's cursor, from the same entry. */
    void onRelayBatch(StreamBatch batch, boolean sameHistory) {
        if (sameHistory && lastEntry.timestampNanos() - batch.entry().timestampNanos() < TICK_NANOS) {
            close();
        } else if (batch.previousCursor() > cursor) {
            leaveRelay();
        }
        if (subscription == null) {
            recordOwnerContact();
            deliverBatch(batch);
        }
    }

    void leaveRelay() {
        if (subscription == null) {
            subscription = subscribeToOwner(cursor);
        }
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        recordOwnerContact();
        PairSubscription current = Objects.requireNonNull(subscription);
        StreamBatch batch = new StreamBatch(
                pair.pairId(),
                partitionId,
                epoch,
                current.getCursor() - outcomeCount,
                current.getCursor(),
                current.getCursorEntry(),
                buffer,
                offset,
                outcomeCount,
                current.isCursorEntryIncomplete(),
                current.getFirstAmbiguousSequence());
        deliverBatch(batch);
        listener.onOwnerBatch(batch);
    }

    @Override
    public void onCursorNotRetained(long firstRetainedSequence) {
        PairSubscription rejected = Objects.requireNonNull(subscription);
        if (cursorRejected) {
            // The oldest retained outcome of a busy pair changes within one round trip.
            rejected.close();
            subscription = subscribeToOwner(Records.NEWEST_CURSOR);
        } else {
            cursorRejected = true;
            rejected.advanceCursor(firstRetainedSequence - 1);
        }
    }

    @Override
    public void onCursorLost() {
        listener.onCursorLost();
    }

    private void recordOwnerContact() {
        cursorRejected = false;
        hasHeardOwner = true;
        owner.recordResponse();
        stalenessNanos = 0;
        closeFollower();
    }

    private PairSubscription subscribeToOwner(long firstCursor) {
        PairSubscription opened = links.subscribe(pair.pairId(), firstCursor, this);
        opened.setCursorEntry(lastEntry);
        return opened;
    }

    private void onJournalBatch(StreamBatch batch) {
        if (batch.cursor() > cursor && subscription != null) {
            deliverBatch(batch);
            subscription.setCursorEntry(lastEntry);
            subscription.advanceCursor(cursor);
        }
    }

    private void deliverBatch(StreamBatch batch) {
        deliveryNanos = batch.outcomeCount() == 0
                ? 0
                : Math.max(0, services.clock().getEpochNanos() - batch.entry().timestampNanos());
        if (batch.cursor() >= cursor) {
            firstAmbiguousSequence = batch.firstAmbiguousSequence();
            completeness = batch.entryIncomplete() ? EntryCompleteness.INCOMPLETE : EntryCompleteness.COMPLETE;
        }
        cursor = Math.max(cursor, batch.cursor());
        lastEntry = batch.entry().sequence() > lastEntry.sequence() ? batch.entry() : lastEntry;
        listener.onBatch(batch);
    }

    private void closeFollower() {
        if (follower != null) {
            follower.close();
            follower = null;
        }
    }
}
