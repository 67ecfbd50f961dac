package io.beacon.feed;

import io.beacon.cluster.PairDefinition;
import io.beacon.feed.JournalFollower.EntryCompleteness;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Records;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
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

        /** {@link #isCovered} has changed, {@link #isLagging} has changed for a covered source, or the source has stopped being stale. */
        void onContactChange();
    }

    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Two of the owner's heartbeat intervals. */
    private static final long OWNER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After this silence of the owner, a source is monitored individually and no longer relayed. */
    static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    static final long MAX_STALENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private final PairDefinition pair;
    private final StreamServices services;
    private final PartitionLinks links;
    private final Listener listener;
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
    private int currentTickCount;

    /** null unless a heartbeat of the owner or the relay covers this source. */
    private @Nullable HeartbeatGroup group;

    /** When the owner's timeout started, and when the stream was last known to be complete. group may have later times. */
    private long contactNanos;

    private long completeNanos;

    /** Like completeNanos, but without the evidence of batches, which can be of any age. */
    private long confirmedNanos = RunClock.NEVER;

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
        contactNanos = services.clock().getNanos();
        completeNanos = contactNanos;
        subscription = subscribeToOwner(cursor);
        services.monitor().addSource(this);
    }

    PairDefinition getPair() {
        return pair;
    }

    boolean isServedBy(int partitionId) {
        return subscription != null && subscription.isActive() && subscription.getOwnerPartitionId() == partitionId;
    }

    /** Returns whether a heartbeat covers the source. If so, the listener is notified before the stream can become stale. */
    boolean isCovered() {
        return group != null;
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
        return getSilenceNanos() > OWNER_TIMEOUT_NANOS;
    }

    /** Returns how long ago an owner or the journal last showed that the stream was complete. */
    long getStalenessNanos() {
        return services.clock().getNanos()
                - (group == null ? completeNanos : Math.max(completeNanos, group.getCompleteNanos()));
    }

    /** Returns whether the stream ends where the pair's outcomes do. An owner's retained outcomes get one tick to arrive. */
    boolean isCurrent() {
        return currentTickCount > 1;
    }

    /** Returns whether neither a recent heartbeat nor the journal rules out a backlog on the way from the owner. */
    boolean isLagging() {
        long nanos = group == null ? confirmedNanos : Math.max(confirmedNanos, group.getEarliestSendNanos());
        return services.clock().getNanos() - nanos > MAX_STALENESS_NANOS;
    }

    void onLagChange() {
        announceEnd();
        listener.onContactChange();
    }

    /** Runs only while the source is in the {@link StreamMonitor}. */
    void onTick() {
        if (getSilenceNanos() > HEARTBEAT_TIMEOUT_NANOS) {
            services.relay().stopRelay(pair.pairId());
        }
        long followerStalenessNanos = follower == null ? Long.MAX_VALUE : follower.computeStalenessNanos();
        if (followerStalenessNanos <= MAX_STALENESS_NANOS) {
            confirmedNanos = Math.max(confirmedNanos, services.clock().getNanos() - followerStalenessNanos);
        }
        if (followerStalenessNanos < getStalenessNanos()) {
            recordCompleteness(services.clock().getNanos() - followerStalenessNanos);
        }
        boolean current = (hasHeardOwner ? getStalenessNanos() : followerStalenessNanos) <= MAX_STALENESS_NANOS;
        currentTickCount = current ? Math.min(currentTickCount + 1, 2) : 0;
        if (isCovered() && isCurrent()) {
            services.monitor().removeSource(this);
        }
        updateFollower();
    }

    private void updateFollower() {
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
        closeSubscription();
        leaveGroup(HeartbeatGroup::getHeartbeatNanos);
        services.monitor().removeSource(this);
        closeFollower();
    }

    /** sameHistory is whether the stream already has the outcome at the batch's cursor, from the same entry. */
    void onRelayBatch(StreamBatch batch, boolean sameHistory, HeartbeatGroup relayedSources) {
        if (sameHistory && lastEntry.timestampNanos() - batch.entry().timestampNanos() < TICK_NANOS) {
            closeSubscription();
        } else if (batch.previousCursor() > cursor) {
            leaveRelay();
        }
        if (subscription == null) {
            joinGroup(relayedSources);
            if (batch.outcomeCount() > 0) {
                recordOwnerContact();
            }
            deliverBatch(batch);
        }
    }

    void joinGroup(HeartbeatGroup newGroup) {
        if (group == null) {
            group = newGroup;
            newGroup.addSource(this);
            hasHeardOwner = true;
            closeFollower();
            listener.onContactChange();
        }
    }

    /** Passes an empty batch to {@link Listener#onOwnerBatch}, if the owner's heartbeats cover the source. */
    void announceEnd() {
        if (subscription != null && isCovered()) {
            listener.onOwnerBatch(createOwnerBatch(
                    subscription.getOwnerPartitionId(), subscription.getEpoch(), new UnsafeBuffer(new byte[0]), 0, 0));
        }
    }

    void onHeartbeatLost() {
        leaveGroup(HeartbeatGroup::getHeartbeatNanos);
        leaveRelay();
    }

    /** The relay may not have heard the owner lately, so its heartbeats do not postpone the owner's timeout. */
    void leaveRelay() {
        if (subscription == null) {
            leaveGroup(HeartbeatGroup::getCompleteNanos);
            subscription = subscribeToOwner(cursor);
        }
    }

    private void closeSubscription() {
        if (subscription != null) {
            services.relay().stopRelay(pair.pairId());
            subscription.close();
            subscription = null;
        }
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        recordOwnerContact();
        StreamBatch batch = createOwnerBatch(partitionId, epoch, buffer, offset, outcomeCount);
        deliverBatch(batch);
        listener.onOwnerBatch(batch);
    }

    private StreamBatch createOwnerBatch(
            int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        PairSubscription current = Objects.requireNonNull(subscription);
        return new StreamBatch(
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
    public void onInactive() {
        leaveGroup(HeartbeatGroup::getHeartbeatNanos);
    }

    @Override
    public void onCursorLost() {
        listener.onCursorLost();
    }

    private void recordOwnerContact() {
        cursorRejected = false;
        hasHeardOwner = true;
        contactNanos = services.clock().getNanos();
        recordCompleteness(contactNanos);
        closeFollower();
    }

    private void recordCompleteness(long nanos) {
        if (nanos - completeNanos > MAX_STALENESS_NANOS) {
            listener.onContactChange();
        }
        completeNanos = Math.max(completeNanos, nanos);
    }

    private long getSilenceNanos() {
        return group == null ? services.clock().getNanos() - contactNanos : 0;
    }

    /** The owner's timeout continues from the time that lastContact reads from the group. */
    private void leaveGroup(ToLongFunction<HeartbeatGroup> lastContact) {
        if (group != null) {
            contactNanos = Math.max(contactNanos, lastContact.applyAsLong(group));
            completeNanos = Math.max(completeNanos, group.getCompleteNanos());
            confirmedNanos = Math.max(confirmedNanos, group.getEarliestSendNanos());
            group.removeSource(this);
            group = null;
            links.takeTakeoverProgress(pair.pairId()); // Discards a report of unknown age.
            services.monitor().addSource(this);
            listener.onContactChange();
        }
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
        if (batch.outcomeCount() > 0) {
            services.monitor().recordDelivery(batch.entry().timestampNanos());
        }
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
