package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.DisconnectReason;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A subscriber's position in one pair's stream. It holds no outcomes, so a slow subscriber costs no memory. */
final class OutcomeSubscription {
    static final long WAIT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A pair that this feed does not know may be in a catalog that has not arrived yet. */
    private static final int UNKNOWN_PAIR_TIMEOUT_SECONDS = 2;

    final int pairId;

    /** Whether it is in the send queue of its {@link SubscriptionSet}. */
    boolean queued;

    private final SubscriberServer server;
    private final SubscriberConnection subscriber;
    private final PreviousOutcome previous;
    private final long startNanos;
    /** Whether it only confirms its position, and sends no outcome. */
    private final boolean watchOnly;

    private long nextSequence;
    private @Nullable PairStream stream;
    private int unknownSeconds;
    private boolean absenceConfirmed;

    /** The last position that a drop copy was sent. */
    private long reportedSequence;

    private long reportedTimestampNanos;

    /** Since when the subscriber may have lacked an outcome through no fault of its own. Valid while monitored. */
    private long waitStartNanos;

    /** Set until a drop copy from sequence 0 has its start. */
    private @Nullable DropCopyStart start;

    /** Whether the last attempt to send found the next outcome missing from memory. */
    private boolean awaitingBlock;

    private boolean hasMoreWork;
    private boolean monitored;

    /** Whether the subscriber sent a position without a timestamp, which has not been checked yet. */
    private boolean needsSequenceCheck;

    /** start is null unless firstSequence is 0. */
    OutcomeSubscription(
            SubscriberServer server,
            SubscriberConnection subscriber,
            int pairId,
            long firstSequence,
            long previousTimestampNanos,
            @Nullable DropCopyStart start,
            boolean watchOnly) {
        this.watchOnly = watchOnly;
        this.server = server;
        this.subscriber = subscriber;
        this.pairId = pairId;
        this.start = start;
        nextSequence = firstSequence;
        needsSequenceCheck = firstSequence > 1 && previousTimestampNanos == Cursors.NO_TIMESTAMP;
        previous = new PreviousOutcome(firstSequence > 1 ? previousTimestampNanos : 0);
        startNanos = server.environment.getMonotonicNanos();
    }

    /** Returns whether the stream has an outcome for this subscription, and the feed may send it. */
    boolean canReadOutcome() {
        return stream != null
                && !isConfirmedWatch()
                && getReadSequence() <= stream.getLastSequence()
                && stream.isServable()
                && server.access.pollConfirmation(startNanos);
    }

    /** Makes the next poll and the timers visit this subscription. */
    void activate() {
        subscriber.subscriptions.queueSubscription(this);
        if (!monitored) {
            monitored = true;
            restartWait();
            server.monitoredSubscriptions.add(this);
        }
    }

    /** Returns whether only a change of its stream, which activates it, can let it send. */
    boolean isWaitingForStream() {
        return stream == null
                || isConfirmedWatch()
                || getReadSequence() > stream.getIndex().getLastSequence()
                || !stream.isServable();
    }

    boolean isMonitored() {
        return monitored;
    }

    void close() {
        stopMonitoring();
        server.readQueue.remove(this);
        if (stream != null) {
            stream.removeSubscription(this);
        }
    }

    /** Returns whether the last sendBlock made progress and left work. */
    boolean hasMoreWork() {
        return hasMoreWork;
    }

    /** Sends at most one block, and returns the number of bytes. Requires canReadOutcome(). */
    int sendBlock() {
        PairStream source = Objects.requireNonNull(stream);
        hasMoreWork = false;
        if (start != null) {
            long searchSequence = start.getSearchSequence();
            nextSequence = start.continueSearch(source);
            if (start.getSearchSequence() < searchSequence) {
                restartWait();
            }
            hasMoreWork = start.hasWork() || nextSequence > 0;
            if (nextSequence > 0) {
                start = null;
                reportPosition();
            }
            return 0;
        }
        if (!checkSequence(source)) {
            return 0;
        }
        Block block = source.requestBlock(getReadSequence(), ReadPattern.SUBSCRIPTION);
        awaitingBlock = block == null;
        if (block == null) {
            if (!source.isMissing(getReadSequence())) {
                server.readQueue.add(this);
            }
            return 0;
        }
        server.readQueue.remove(this);
        restartWait();
        if (previous.needsComparison()) {
            hasMoreWork = previous.tryMatchOutcome(block, getReadSequence());
            if (!hasMoreWork) {
                subscriber.disconnectAfterLoss(pairId);
            } else if (watchOnly) {
                hasMoreWork = false;
                server.dropCopy.sendPosition(
                        subscriber.getConnection(), pairId, nextSequence, previous.getTimestampNanos());
            }
            return 0;
        }
        int sentBytes = 0;
        do {
            long outcomeCount = Math.min(
                    block.getEndSequence() - nextSequence, subscriber.pollSendableBytes() / OUTCOME_LENGTH + 1);
            sentBytes += subscriber.sendOutcomes(block, nextSequence, (int) outcomeCount);
            nextSequence += outcomeCount;
        } while (nextSequence < block.getEndSequence() && subscriber.pollSendableBytes() > 0);
        previous.recordOutcome(block, nextSequence - 1);
        hasMoreWork = nextSequence <= source.getLastSequence();
        return sentBytes;
    }

    /** Continues a subscription of the server's read queue without read-ahead, and returns the number of sent bytes. */
    int continueRead() {
        PairStream source = Objects.requireNonNull(stream);
        boolean readable =
                canReadOutcome() && !source.isMissing(getReadSequence()) && subscriber.pollSendableBytes() > 0;
        if (readable && source.requestChainBlock(getReadSequence()) == null) {
            return 0;
        }
        server.readQueue.remove(this);
        return readable ? sendBlock() : 0;
    }

    /** Names the stream's end, if that is the pair's and the subscriber's position is of the same history. */
    void reportEnd() {
        if (stream != null
                && stream.isServable()
                && stream.isCurrent()
                && !stream.isLagging()
                && !needsSequenceCheck
                && !previous.needsComparison()) {
            subscriber.sendStreamEnd(pairId, stream.getLastSequence(), stream.getStalenessNanos());
        }
    }

    void onSecond() {
        reportPosition();
        if (stream == null) {
            resolveStream();
        } else if (!queued && stream.isHealthy() && findWaitCause(stream) == null && isPositionReported()) {
            stopMonitoring();
        }
    }

    private void restartWait() {
        waitStartNanos = server.environment.getMonotonicNanos();
    }

    private boolean isConfirmedWatch() {
        return watchOnly && !previous.needsComparison();
    }

    private boolean isPositionReported() {
        return !subscriber.isDropCopy() || nextSequence == 1 || reportedTimestampNanos != 0;
    }

    private void stopMonitoring() {
        monitored = false;
        server.monitoredSubscriptions.remove(this);
    }

    /** Silence means an idle pair, and another feed may have the outcomes. A regeneration continues without its reader. */
    void checkWait() {
        if (stream == null) {
            return;
        }
        if (!checkSequence(stream) && !subscriber.subscriptions.containsPair(pairId)) {
            return;
        }
        if (!isWaitingForStream()) {
            activate(); // The journal can end a stream's staleness gradually, without an event.
        }
        String cause = findWaitCause(stream);
        long nowNanos = server.environment.getMonotonicNanos();
        if (cause == null) {
            waitStartNanos = nowNanos - (stream.isHealthy() || canReadOutcome() ? 0 : stream.getStalenessNanos());
        }
        boolean timedOut = nowNanos - waitStartNanos > LiveSource.MAX_STALENESS_NANOS;
        if (previous.pollAbsence(stream, server.streams.getLinks(), nextSequence - 1) && timedOut) {
            subscriber.disconnectAfterLoss(pairId);
        } else if (timedOut) {
            subscriber.disconnect(
                    DisconnectReason.UNAVAILABLE,
                    true,
                    "the feed " + Objects.requireNonNullElse(cause, "hears no owner, so its stream may be stale")
                            + ": pairId=" + pairId + ", sequence=" + nextSequence);
        }
    }

    void resolveStream() {
        stream = server.streams.findStream(pairId);
        activate();
        if (stream != null) {
            restartWait();
            stream.addSubscription(this);
            if (start != null) {
                start.beginSearch(stream);
            }
        } else if (server.streams.getCatalog().findPair(pairId) != null) {
            subscriber.disconnect(DisconnectReason.UNKNOWN_PAIR, true, "another feed stores pairId=" + pairId);
        } else if (++unknownSeconds > UNKNOWN_PAIR_TIMEOUT_SECONDS) {
            boolean mayExist = pairId > 0 && !absenceConfirmed;
            subscriber.disconnect(
                    DisconnectReason.UNKNOWN_PAIR,
                    mayExist,
                    (mayExist ? "the feed's catalog may be old, and" : "the cluster") + " has no pairId=" + pairId);
        } else {
            server.streams
                    .getLinks()
                    .confirmPairs(server.streams.getCatalog(), confirmed -> absenceConfirmed = confirmed);
        }
    }

    /** Returns whether a position without a timestamp is known to be of the current history. Disconnects if it may be of another. */
    private boolean checkSequence(PairStream source) {
        long firstAmbiguousSequence = source.getFirstAmbiguousSequence();
        if (!needsSequenceCheck || firstAmbiguousSequence == Cursors.UNKNOWN_SEQUENCE) {
            return !needsSequenceCheck;
        }
        if (Cursors.isUnambiguous(nextSequence - 1, firstAmbiguousSequence)) {
            // An outcome that the stream still lacks can lower the bound.
            needsSequenceCheck = nextSequence - 1 > source.getLastSequence();
        } else {
            subscriber.disconnect(
                    DisconnectReason.UNAVAILABLE,
                    false,
                    "the journal may have lost entries whose outcomes were published; send previousTimestampNanos, or subscribe from at most maxFirstSequence="
                            + firstAmbiguousSequence + ": pairId=" + pairId + ", firstSequence=" + nextSequence);
        }
        return !needsSequenceCheck;
    }

    /** Returns null if the subscription waits only for its own connection, or for the pair's next outcome. */
    private @Nullable String findWaitCause(PairStream source) {
        if (!source.isVerified()) {
            return "is comparing its stream with the journal";
        }
        if (source.isServable() && !server.access.pollConfirmation(startNanos)) {
            return "has not reached a partition or the leader lately, so the key may be revoked";
        }
        if (nextSequence == 0) {
            return "has not found the start of the drop copy yet";
        }
        if (nextSequence > source.getLastSequence() + 1) {
            return "has no outcome after lastSequence=" + source.getLastSequence();
        }
        if (needsSequenceCheck) {
            return "does not know yet whether a discarded history has used the sequence";
        }
        return awaitingBlock && subscriber.pollSendableBytes() > 0 ? "is reading or regenerating outcomes" : null;
    }

    private void reportPosition() {
        if (!subscriber.isDropCopy() || needsSequenceCheck) {
            return;
        }
        if (stream != null) {
            previous.loadIfUnknown(stream, nextSequence - 1);
        }
        long timestampNanos = previous.getTimestampNanos();
        if (nextSequence > reportedSequence || timestampNanos != reportedTimestampNanos) {
            reportedSequence = nextSequence;
            reportedTimestampNanos = timestampNanos;
            server.dropCopy.sendPosition(subscriber.getConnection(), pairId, nextSequence, timestampNanos);
        }
    }

    private long getReadSequence() {
        return previous.needsComparison() ? nextSequence - 1 : nextSequence;
    }
}
