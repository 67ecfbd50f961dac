package io.beacon.routing;

import static io.beacon.protocol.Records.NEWEST_CURSOR;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import io.beacon.protocol.codec.RefusedGrowth;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.routing.rows.CommandRow;
import io.beacon.routing.rows.CommandRowWriter;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer's position in the outcomes of a pair. It subscribes again from its cursor on every newer route and new
 * connection, and delivers each selected outcome once, in sequence order. Every attempt has its own subscriptionId, so
 * a late batch or rejection of an earlier attempt has no effect. Used on the environment's thread.
 */
public final class PairSubscription {
    /** Receives the events of a subscription. It may call any method of the subscription. */
    public interface Listener {
        /**
         * Delivers the selected outcomes up to {@link #getCursor}, which has already advanced. outcomeCount may be 0.
         * The buffer is valid only during the call.
         */
        void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount);

        /**
         * The owner no longer has the outcomes before firstRetainedSequence. The consumer obtains them elsewhere and
         * reports its progress with {@link #advanceCursor} or {@link #applyRecoveredBatch}.
         */
        void onCursorNotRetained(long firstRetainedSequence);

        /**
         * The journal has lost entries whose outcomes were delivered, and an operator has accepted that. The consumer discards
         * what it derived from the pair. The subscription continues with the newest outcome.
         */
        default void onCursorLost() {}

        /** Runs before each attempt without a cursor. A cursor is always sent, because it can prove that the journal has lost entries. */
        default boolean needsOutcomes() {
            return true;
        }

        /** {@link #isIdle} has become true. */
        default void onIdle() {}

        /** {@link #isActive} or {@link #isIdle} is becoming false. The listener must not call the subscription. */
        default void onInactive() {}

        /** The owner lacks the memory for {@link #requestRegeneration}. */
        default void onRegenerationRejected() {}

        /** {@link #canSendCommands} has become true for a new attempt. A gateway resends its unresolved commands. */
        default void onCommandStreamStart() {}
    }

    private enum State {
        /** The route's partition is connected, but nothing was sent, because the listener needed no outcomes. */
        IDLE,
        /** No route or no connection, or rejected and waiting for a route or the retry timer. */
        DETACHED,
        /** Subscribe was sent and has no answer yet. */
        REQUESTED,
        /** The owner has answered. */
        ACTIVE,
        /** Waiting for the consumer to advance the cursor to the owner's retained outcomes. */
        RECOVERING,
        CLOSED
    }

    private static final Logger LOG = LoggerFactory.getLogger(PairSubscription.class);
    /** Identifies regenerated batches; no subscription has this identifier. */
    private static final int REGENERATION_REQUEST_ID = 0;

    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final SubscriptionTable table;
    private final OwnerLinks owners;
    private final OwnerRequests requests;
    private final Environment environment;
    private final int pairId;
    private final Listener listener;

    private State state = State.DETACHED;
    private long cursor;
    private long cursorEntrySequence;
    private long cursorEntryTimestampNanos;
    private boolean cursorEntryIncomplete;
    private long firstRetainedSequence;
    private long firstAmbiguousSequence = Cursors.UNKNOWN_SEQUENCE;
    private @Nullable CommandRowWriter connection;
    private @Nullable CommitEvidence commitEvidence;
    private int subscriptionId;
    private long epoch = Epochs.NONE;

    /** The sender of the active attempt's last OutcomeBatch, which also emits the rows after it. */
    private int emittingPartitionId;

    private boolean commandStreamOpen;
    private long nextRecordNumber;
    private int orderCreditLimit = Records.MAX_CREDIT_LIMIT;
    private int cancelCreditLimit = Records.MAX_CREDIT_LIMIT;
    private int expectedDelayMicros;
    private RefusedGrowth refusedGrowth = RefusedGrowth.NONE;
    private Environment.@Nullable Cancellable retryTimer;
    private long retryNanos = MIN_RETRY_NANOS;

    PairSubscription(
            SubscriptionTable table,
            OwnerLinks owners,
            OwnerRequests requests,
            Environment environment,
            int pairId,
            long cursor,
            Listener listener) {
        this.table = table;
        this.owners = owners;
        this.requests = requests;
        this.environment = environment;
        this.pairId = pairId;
        this.cursor = cursor;
        this.listener = listener;
    }

    public int getPairId() {
        return pairId;
    }

    /** Returns the outcome sequence up to which everything selected was delivered, or -1 before the first answer. */
    public long getCursor() {
        return cursor;
    }

    /** Returns the entry that caused the outcome at the cursor, or a later committed one, or NONE. */
    public EntryMark getCursorEntry() {
        return new EntryMark(cursorEntrySequence, cursorEntryTimestampNanos);
    }

    /** Returns whether the last batch's entry may have further outcomes. */
    public boolean isCursorEntryIncomplete() {
        return cursorEntryIncomplete;
    }

    /** Returns the value in the owner's last batch; see {@link Cursors}. */
    public long getFirstAmbiguousSequence() {
        return firstAmbiguousSequence;
    }

    /** Identifies the history of an initial cursor, so that an owner with another history rejects it. */
    public void setCursorEntry(EntryMark entry) {
        cursorEntrySequence = entry.sequence();
        cursorEntryTimestampNanos = entry.timestampNanos();
    }

    /** Returns the epoch of the latest attempt, or 0. */
    public long getEpoch() {
        return epoch;
    }

    /** Returns the partition of the newest route, or -1. */
    public int getOwnerPartitionId() {
        RouteTable.Route route = owners.routes.findRoute(pairId);
        return route == null ? -1 : route.partitionId();
    }

    /** Returns whether an owner has answered the current attempt. */
    public boolean isActive() {
        return state == State.ACTIVE;
    }

    /** Returns whether only {@link #resume} is missing for an attempt. */
    public boolean isIdle() {
        return state == State.IDLE;
    }

    /** Call this when {@link Listener#needsOutcomes} has become true. */
    public void resume() {
        if (isIdle()) {
            requestOutcomes(false);
        }
    }

    /** Also true while idle, and while a first attempt has no answer, because an owner answers only once its epoch has committed. */
    public boolean isSubscribed() {
        return isActive() || isIdle() || (state == State.REQUESTED && retryNanos == MIN_RETRY_NANOS);
    }

    /** Returns whether there is a connection to the partition of the newest route. */
    public boolean isOwnerConnected() {
        return findOwnerConnection() != null;
    }

    /** Returns whether the subscription waits for the outcomes that the owner no longer retains. */
    public boolean isRecovering() {
        return state == State.RECOVERING;
    }

    public boolean canSendCommands() {
        return commandStreamOpen;
    }

    /** Returns whether the latest attempt's partition has recently shown that it can commit this pair. If not, it is asked again. */
    public boolean checkCommitEvidence(int journalGroup, long nowNanos) {
        return commitEvidence != null && commitEvidence.checkPair(pairId, journalGroup, nowNanos);
    }

    /** This and the next two values are the last ones that an owner has sent, so they carry across a change of owner. */
    public int getOrderCreditLimit() {
        return orderCreditLimit;
    }

    public int getCancelCreditLimit() {
        return cancelCreditLimit;
    }

    public int getExpectedDelayMicros() {
        return expectedDelayMicros;
    }

    /** While {@link #canSendCommands} is true, a value other than NONE is that of the current owner. */
    public RefusedGrowth getRefusedGrowth() {
        return refusedGrowth;
    }

    /** Sends whole commands as one row of this round's frame. CommandDemand defines the counts. Requires {@link #canSendCommands}. */
    public void sendCommands(DirectBuffer entries, int entryCount, int orderCount, int cancelCount, int offeredCount) {
        if (!commandStreamOpen || connection == null) {
            throw new IllegalStateException("command stream is closed: pairId=" + pairId + ", state=" + state);
        }
        CommandRow row = requests.getCommandRow();
        row.pairId = pairId;
        row.subscriptionId = subscriptionId;
        row.firstRecordNumber = nextRecordNumber;
        row.orderCount = orderCount;
        row.cancelCount = cancelCount;
        row.offeredCount = offeredCount;
        row.records = entries;
        row.recordCount = entryCount;
        requests.sendCommandRow(connection, epoch);
        if (nextRecordNumber == 0) {
            connection.flush(); // Resent commands are late already, so they bypass write pacing.
        }
        nextRecordNumber += entryCount;
    }

    /** Records that the consumer has the outcomes up to newCursor from elsewhere. A lower value has no effect. */
    public void advanceCursor(long newCursor) {
        cursor = Math.max(cursor, newCursor);
        if (state == State.RECOVERING && cursor + 1 >= firstRetainedSequence) {
            requestOutcomes(true);
        }
    }

    /** Delivers the new outcomes of an OutcomeBatch frame from a feed, unless it starts after the cursor. */
    public void applyRecoveredBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        if (state != State.CLOSED && batch.previousCursor() <= cursor) {
            deliverOutcomes(batch, buffer, offset, length);
            advanceCursor(cursor);
        }
    }

    /** Asks the owner to recompute the outcomes that it does not retain. The caller repeats it while recovering. */
    public void requestRegeneration() {
        Connection ownerConnection = findOwnerConnection();
        if (state == State.RECOVERING && ownerConnection != null) {
            requests.sendOutcomeRead(ownerConnection, pairId, REGENERATION_REQUEST_ID, cursor);
        }
    }

    /** Ends a recovery without the missing outcomes. The subscription continues with the newest outcome. */
    public void skipMissingOutcomes() {
        cursor = NEWEST_CURSOR;
        retryLater();
    }

    /** Ends delivery. */
    public void close() {
        if (connection != null) {
            requests.sendUnsubscribe(connection, pairId);
        }
        if (state != State.CLOSED) {
            endAttempt(State.CLOSED);
            table.removeSubscription(pairId);
        }
    }

    void onNewRoute() {
        retryNanos = MIN_RETRY_NANOS;
        requestOutcomes(true);
    }

    /** The routed partition has announced itself as the owner, so a rejected attempt need not wait for its timer. */
    void onOwnerActive(long activeEpoch) {
        if (state == State.DETACHED && activeEpoch >= epoch) {
            onNewRoute();
        }
    }

    /** A restarted partition no longer owns the pair, so commands wait for its answer and stay refusable. */
    void onConnect() {
        requestOutcomes(false);
    }

    void onDisconnect() {
        if (state == State.REQUESTED || isActive() || isIdle()) {
            endAttempt(State.DETACHED);
        }
    }

    void onOutcomeBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        if (batch.subscriptionId() == REGENERATION_REQUEST_ID && state == State.RECOVERING) {
            applyRecoveredBatch(batch, buffer, offset, length);
            return;
        }
        if (!isCurrentAttempt(batch.subscriptionId())) {
            return;
        }
        if (cursor != NEWEST_CURSOR && batch.previousCursor() > cursor) {
            retryAfterGap(batch.previousCursor());
            return;
        }
        if (state != State.ACTIVE) {
            table.toggleActiveEpoch(pairId, epoch);
        }
        state = State.ACTIVE;
        emittingPartitionId = batch.partitionId();
        retryNanos = MIN_RETRY_NANOS;
        recordPairState(
                batch.firstAmbiguousSequence(),
                batch.creditLimit(),
                batch.cancelCreditLimit(),
                batch.expectedDelayMicros(),
                batch.refusedGrowth());
        deliverOutcomes(batch, buffer, offset, length);
        if (state == State.ACTIVE && !commandStreamOpen) {
            openCommandStream();
        }
    }

    void onOutcomeStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {
        if (checkRow(row)) {
            recordPairState(
                    status.firstAmbiguousSequence(),
                    status.creditLimit(),
                    status.cancelCreditLimit(),
                    status.expectedDelayMicros(),
                    status.refusedGrowth());
            cursor = Math.max(cursor, status.cursor());
            advanceCursorEntry(status.entrySequence(), status.entryTimestampNanos());
            listener.onOutcomes(
                    emittingPartitionId, epoch, table.getOutcomeDecoder().getOutcomes(), 0, 0);
        }
    }

    void onOutcomeRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset) {
        if (!checkRow(row)) {
            return;
        }
        int endOffset = offset + row.outcomeCount() * OUTCOME_LENGTH;
        int lastOffset = endOffset - OUTCOME_LENGTH;
        int firstOffset = skipDeliveredOutcomes(outcomes, offset, endOffset);
        cursor = Math.max(cursor, getSequence(outcomes, lastOffset));
        advanceCursorEntry(
                EntryMark.readEntrySequence(outcomes, lastOffset), EntryMark.readTimestampNanos(outcomes, lastOffset));
        listener.onOutcomes(
                emittingPartitionId, epoch, outcomes, firstOffset, (endOffset - firstOffset) / OUTCOME_LENGTH);
    }

    void onRejection(SubscriptionRejectedDecoder rejection) {
        if (rejection.subscriptionId() == REGENERATION_REQUEST_ID && state == State.RECOVERING) {
            listener.onRegenerationRejected();
            return;
        }
        if (!isCurrentAttempt(rejection.subscriptionId())) {
            return;
        }
        if (rejection.reason() == SubscriptionRejection.CURSOR_NOT_RETAINED) {
            startRecovery(rejection.firstRetainedSequence());
        } else if (rejection.reason() == SubscriptionRejection.CURSOR_LOST) {
            cursor = NEWEST_CURSOR;
            setCursorEntry(EntryMark.NONE);
            retryLater();
            listener.onCursorLost();
        } else {
            retryLater();
        }
    }

    void scheduleRetry(long delayNanos) {
        retryTimer = environment.schedule(delayNanos, () -> requestOutcomes(false));
    }

    private @Nullable Connection findOwnerConnection() {
        return owners.findConnection(pairId);
    }

    private boolean isCurrentAttempt(int frameSubscriptionId) {
        return frameSubscriptionId == subscriptionId && connection != null;
    }

    private void startRecovery(long retainedSequence) {
        if (cursor == NEWEST_CURSOR) {
            retryLater(); // The consumer has received nothing, so it has missed nothing.
            return;
        }
        if (cursor + 1 >= retainedSequence) {
            requestOutcomes(false); // The consumer advanced the cursor while the request was in flight.
            return;
        }
        LOG.info(
                "cursor not retained: pairId={}, epoch={}, cursor={}, firstRetainedSequence={}",
                pairId,
                Epochs.formatEpoch(epoch),
                cursor,
                retainedSequence);
        endAttempt(State.RECOVERING);
        firstRetainedSequence = retainedSequence;
        listener.onCursorNotRetained(retainedSequence);
    }

    /** Returns whether the row continues the active attempt. The owner sends rows only after an OutcomeBatch. */
    private boolean checkRow(OutcomeRowDecoder row) {
        if (!isCurrentAttempt(row.subscriptionId())) {
            return false;
        }
        int gapLength = row.previousCursor() - (int) cursor;
        if (gapLength > 0 || !isActive()) {
            retryAfterGap(cursor + gapLength);
            return false;
        }
        return true;
    }

    private void recordPairState(
            long ambiguousSequence, int orderLimit, int cancelLimit, int delayMicros, RefusedGrowth growth) {
        // An owner that has released its book still publishes the last outcomes.
        if (ambiguousSequence != Cursors.UNKNOWN_SEQUENCE) {
            firstAmbiguousSequence = ambiguousSequence;
        }
        orderCreditLimit = orderLimit;
        cancelCreditLimit = cancelLimit;
        expectedDelayMicros = delayMicros;
        refusedGrowth = growth == RefusedGrowth.NULL_VAL ? RefusedGrowth.NONE : growth;
    }

    private void retryAfterGap(long previousCursor) {
        LOG.warn(
                "outcome gap: pairId={}, epoch={}, cursor={}, previousCursor={}",
                pairId,
                Epochs.formatEpoch(epoch),
                cursor,
                previousCursor);
        retryLater();
    }

    private void retryLater() {
        endAttempt(State.DETACHED);
        scheduleRetry(retryNanos);
        retryNanos = Math.min(retryNanos * 2, MAX_RETRY_NANOS);
    }

    /** Starts an attempt on the newest route. With pipelineCommands, commands follow without waiting for the answer. */
    private void requestOutcomes(boolean pipelineCommands) {
        if (state == State.CLOSED) {
            return;
        }
        endAttempt(State.DETACHED);
        RouteTable.Route route = owners.routes.findRoute(pairId);
        PartitionLink link = owners.findLink(pairId);
        CommandRowWriter ownerConnection = owners.findConnection(pairId);
        if (route == null || link == null || ownerConnection == null) {
            return;
        }
        epoch = route.epoch();
        commitEvidence = link.commitEvidence;
        if (cursor == NEWEST_CURSOR && !listener.needsOutcomes()) {
            enterIdleState();
            return;
        }
        state = State.REQUESTED;
        connection = ownerConnection;
        subscriptionId = requests.sendSubscribe(ownerConnection, pairId, epoch, cursor, getCursorEntry());
        if (pipelineCommands && cursor != NEWEST_CURSOR && refusedGrowth == RefusedGrowth.NONE) {
            openCommandStream();
        }
    }

    private void enterIdleState() {
        state = State.IDLE;
        retryNanos = MIN_RETRY_NANOS;
        orderCreditLimit = Records.MAX_CREDIT_LIMIT;
        expectedDelayMicros = 0;
        table.toggleActiveEpoch(pairId, epoch);
        listener.onIdle();
    }

    private void openCommandStream() {
        commandStreamOpen = true;
        nextRecordNumber = 0;
        listener.onCommandStreamStart();
    }

    private void endAttempt(State nextState) {
        if (isActive() || isIdle()) {
            table.toggleActiveEpoch(pairId, epoch);
            listener.onInactive();
        }
        state = nextState;
        connection = null;
        commandStreamOpen = false;
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
    }

    private void deliverOutcomes(OutcomeBatchDecoder batch, DirectBuffer frame, int offset, int length) {
        OutcomeCodec.Decoder payload = table.getOutcomeDecoder();
        int endOffset = payload.decodeFrame(frame, offset, length) * OUTCOME_LENGTH;
        DirectBuffer buffer = payload.getOutcomes();
        int outcomeOffset = skipDeliveredOutcomes(buffer, 0, endOffset);
        cursor = Math.max(cursor, batch.cursor());
        cursorEntryIncomplete = batch.entryIncomplete() != 0;
        advanceCursorEntry(batch.entrySequence(), batch.entryTimestampNanos());
        listener.onOutcomes(
                batch.partitionId(),
                batch.epoch(),
                buffer,
                outcomeOffset,
                (endOffset - outcomeOffset) / OUTCOME_LENGTH);
    }

    /** Returns the offset of the first outcome after the cursor, or endOffset. */
    private int skipDeliveredOutcomes(DirectBuffer outcomes, int firstOffset, int endOffset) {
        int offset = firstOffset;
        while (offset < endOffset && getSequence(outcomes, offset) <= cursor) {
            offset += OUTCOME_LENGTH;
        }
        return offset;
    }

    private void advanceCursorEntry(long entrySequence, long timestampNanos) {
        if (entrySequence > cursorEntrySequence) {
            cursorEntrySequence = entrySequence;
            cursorEntryTimestampNanos = timestampNanos;
        }
    }

    private static long getSequence(DirectBuffer buffer, int outcomeOffset) {
        return buffer.getLong(outcomeOffset + OutcomeDecoder.sequenceEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }
}
