package io.beacon.feed;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.BookReader;
import io.beacon.matching.HistoryBounds;
import io.beacon.matching.PairState;
import io.beacon.matching.SessionDeadline;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.OutcomeSink;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Follows one pair from its newest checkpoint through its committed journal entries, and reports the anonymous effects:
 * changes of the quantity that can trade, and trades. A cancelled order is removed with the entry that cancels it, even if
 * its report follows later. It depends on neither the pair's owner nor the feed's disk, so migrations,
 * failovers and disk loss do not affect it. Used on one environment's thread.
 */
public final class BookFollower {
    public interface Listener {
        /** Receives each order of the checkpoint, and then each change; quantityChange is negative for a removal. */
        void onQuantityChange(boolean buy, long price, long quantityChange);

        void onTrade(long sequence, long timestampNanos, boolean takerBuys, long price, long quantity);
    }

    private static final int SCAN_SLICE_ORDER_COUNT = 1024;
    private static final int SLICE_WORK_BUDGET = 256;
    private static final int MAX_HISTORY_ID_COUNT = 256;

    private final Listener listener;
    private final EntryDecoder entry = new EntryDecoder();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final TreeMap<Long, Long> historyIdsByFirstSequence = new TreeMap<>();
    private @Nullable CheckpointReplay checkpointReplay;
    private @Nullable Replay replay;
    private boolean scanned;

    /** The orders of a cancelled book have been removed, so outcomes change nothing until the pair accepts a new order. */
    private boolean emptied;

    // The entry of the last head outcome.
    private long headEntrySequence;
    private int headEntryType;

    private int ackSessionId;
    private long replacedPrice;
    private long replacedQuantity;
    /** The remaining quantity of the last cancelled order. */
    private long cancelledQuantity;
    /** The orders' prices for the fills of an uncross that have not been reported. */
    private final LongArrayQueue auctionLimitPrices = new LongArrayQueue();

    public BookFollower(Listener listener) {
        this.listener = listener;
    }

    /** Call once. It opens a connection to each checkpoint server of the pair. */
    public void startLoad(FeedResources resources, PairDefinition pair) {
        checkpointReplay =
                resources.replays.startInlineReplay(pair, Long.MAX_VALUE, replayer -> replay = new Replay(replayer));
    }

    /** Reports about 1,000 changes at most. Returns false if there was nothing to do. */
    public boolean applySlice() {
        if (replay == null || getFailure() != null) {
            return false;
        }
        if (!scanned) {
            emptied = replay.reader.isBookCancelled();
            scanned = emptied || !replay.reader.visitNextOrders(SCAN_SLICE_ORDER_COUNT, replay::addLoadedOrder);
            return true;
        }
        if (replay.reader.isBookCancelled() && !emptied) {
            emptied = !replay.removalReader.visitNextOrders(SCAN_SLICE_ORDER_COUNT, this::reportRemoval);
            if (emptied) {
                replay.removalReader = new BookReader(replay.state);
                replay.cancellations.clearSelections();
            }
            return true;
        }
        if (!replay.cancellations.isEmpty() && (isBetweenEntries() || replay.reader.isAfterExpiry())) {
            replay.cancellations.reportCancelledOrders(SCAN_SLICE_ORDER_COUNT);
            return true;
        }

        boolean applied = replay.replayer.submitEntries(Long.MAX_VALUE, SLICE_WORK_BUDGET, replay);
        replay.replayer.emitOutcomes(replay);
        if (emptied) {
            replay.cancellations.clearSelections();
        }
        return applied;
    }

    /** Returns whether every order of the checkpoint has been reported. */
    public boolean isLoaded() {
        return scanned;
    }

    /** Returns an age such that every entry that was committed longer ago has been reported, or Long.MAX_VALUE. */
    public long computeStalenessNanos() {
        return replay == null || !scanned ? Long.MAX_VALUE : replay.replayer.computeStalenessNanos();
    }

    /** Returns why the book can no longer be followed, or null. */
    public @Nullable String getFailure() {
        return checkpointReplay == null ? null : checkpointReplay.getFailure();
    }

    /** Returns the identifier of the history that has outcome sequence, or NO_TIMESTAMP; see {@link HistoryBounds#getEpochTimestampNanos}. */
    public long getHistoryId(long sequence) {
        Map.Entry<Long, Long> epoch = historyIdsByFirstSequence.floorEntry(sequence);
        return epoch == null ? Cursors.NO_TIMESTAMP : epoch.getValue();
    }

    /**
     * Returns whether a subscriber's cursor is a position of this book. historyId may be NO_TIMESTAMP only if the pair has never been
     * restored: an earlier restore of an older backup may have reused any sequence, and a refusal costs only a snapshot.
     */
    public boolean isCursorCurrent(long sequence, long historyId) {
        if (replay == null || sequence > getSequence()) {
            return false;
        }
        boolean restored = replay.state.getHistoryBounds().getFirstAmbiguousSequence() != Cursors.NO_AMBIGUOUS_SEQUENCE;
        return Cursors.isCurrent(
                sequence, historyId, getHistoryId(sequence), restored ? 1 : Cursors.NO_AMBIGUOUS_SEQUENCE);
    }

    public boolean isBetweenEntries() {
        return replay == null || replay.state.isBetweenEntries();
    }

    /** Returns whether an entry that cancels several orders is partly reported. The book is then that of no sequence. */
    public boolean isCancelling() {
        return replay != null && (!replay.cancellations.isEmpty() || (replay.reader.isBookCancelled() && !emptied));
    }

    /** Returns the sequence of the last outcome whose effects have been reported. Requires isLoaded(). */
    public long getSequence() {
        return replay == null ? 0 : replay.state.getOutcomeSequence();
    }

    /** Returns the timestamp of the last applied entry. */
    public long getTimestampNanos() {
        return replay == null ? 0 : replay.state.getLastEntryMark().timestampNanos();
    }

    /** Returns the pair's state after getSequence(), for reading only. Requires isLoaded(). */
    public PairState getState() {
        return Objects.requireNonNull(replay).state;
    }

    public void close() {
        if (checkpointReplay != null) {
            checkpointReplay.close();
        }
    }

    private void applyOutcome(PendingCancellations cancellations) {
        boolean resting = outcome.placement() == Placement.RESTING;
        switch (outcome.outcomeType()) {
            case ACCEPTED -> applyAck(cancellations, resting);
            case CONTROL -> recordHead();
            case RESTED -> {
                reportChange(outcome.price(), outcome.remainingQuantity());
                countOrder(cancellations, outcome.sessionId(), 1);
            }
            case REPLACED -> {
                if (outcome.reason() == OutcomeReason.SELF_TRADE) {
                    reportChange(outcome.price(), -cancelledQuantity);
                } else if (!resting) {
                    moveRemovalToOwner(cancellations);
                }
            }
            case FILL -> {
                boolean inAuction = outcome.reason() == OutcomeReason.AUCTION;
                if (resting || inAuction) {
                    reportChange(inAuction ? auctionLimitPrices.pollLong() : outcome.price(), -outcome.quantity());
                    countOrder(cancellations, outcome.sessionId(), outcome.remainingQuantity() == 0 ? -1 : 0);
                }
                if (resting) {
                    listener.onTrade(
                            outcome.sequence(),
                            outcome.timestampNanos(),
                            outcome.side() == Side.SELL,
                            outcome.price(),
                            outcome.quantity());
                }
            }
            case CANCELLED -> {
                cancelledQuantity = outcome.quantity() - outcome.filledQuantity();
                // With REQUESTED, it repeats the ack of a cancel for the session that placed the order.
                if (outcome.reason() == OutcomeReason.REQUESTED) {
                    moveRemovalToOwner(cancellations);
                } else if (resting && !isPendingReport()) {
                    reportChange(outcome.price(), outcome.filledQuantity() - outcome.quantity());
                    countOrder(cancellations, outcome.sessionId(), -1);
                }
            }
            default -> {
                // The other outcomes leave the book unchanged.
            }
        }
    }

    /** state must not have started a later entry than that of outcome sequence. */
    private void recordHistoryId(PairState state, long sequence) {
        long historyId = state.getHistoryBounds().getEpochTimestampNanos();
        if (historyId != getHistoryId(sequence)) {
            historyIdsByFirstSequence.put(sequence, historyId);
        }
        if (historyIdsByFirstSequence.size() > MAX_HISTORY_ID_COUNT) {
            historyIdsByFirstSequence.pollFirstEntry();
        }
    }

    private void recordHead() {
        headEntrySequence = outcome.entrySequence();
        headEntryType = outcome.entryTypeRaw();
    }

    /**
     * An earlier entry's report precedes the head outcome of the entry that yields it, or has another entryType. An expiry yields
     * only its own reports, in slices that have no other outcomes.
     */
    private boolean isPendingReport() {
        return !Objects.requireNonNull(replay).reader.isBeforeOwnEffect()
                && (outcome.entrySequence() != headEntrySequence || outcome.entryTypeRaw() != headEntryType);
    }

    /** The preceding ack was counted for the requesting session, but the order belongs to that of this report. */
    private void moveRemovalToOwner(PendingCancellations cancellations) {
        countOrder(cancellations, ackSessionId, 1);
        countOrder(cancellations, outcome.sessionId(), -1);
    }

    private void countOrder(PendingCancellations cancellations, int sessionId, int countChange) {
        cancellations.changeOrderCount(outcome.accountId(), sessionId, outcome.side() == Side.BUY, countChange);
    }

    private void applyAck(PendingCancellations cancellations, boolean resting) {
        recordHead();
        ackSessionId = outcome.sessionId();
        if (emptied && outcome.entryType() == EntryType.NEW_ORDER) {
            emptied = false;
            cancellations.clearOrderCounts();
        }
        if (outcome.entryType() == EntryType.REPLACE) {
            reportChange(replacedPrice, -replacedQuantity);
            countOrder(cancellations, ackSessionId, -1);
        }
        if (outcome.entryType() == EntryType.CANCEL) {
            reportChange(outcome.price(), outcome.filledQuantity() - outcome.quantity());
            countOrder(cancellations, ackSessionId, -1);
        } else if (resting) {
            reportChange(outcome.price(), outcome.remainingQuantity());
            countOrder(cancellations, ackSessionId, 1);
        }
    }

    private void reportChange(long price, long quantityChange) {
        if (!emptied) {
            listener.onQuantityChange(outcome.side() == Side.BUY, price, quantityChange);
        }
    }

    private void reportRemoval(boolean buy, long price, long remainingQuantity) {
        listener.onQuantityChange(buy, price, -remainingQuantity);
    }

    private final class Replay implements OutcomeSink, JournalReplayer.SliceLimiter, BookReader.OrderVisitor {
        private final PairState state;
        private final BookReader reader;
        private BookReader removalReader;
        private final PendingCancellations cancellations;
        private final JournalReplayer replayer;

        Replay(JournalReplayer replayer) {
            this.replayer = replayer;
            state = replayer.getState();
            reader = new BookReader(state);
            removalReader = new BookReader(state);
            cancellations = new PendingCancellations(reader, BookFollower.this::reportRemoval);
            reader.setCancellationListener(cancellations);
            reader.setAuctionFillListener(auctionLimitPrices::addLong);
            recordHistoryId(state, state.getOutcomeSequence());
        }

        void addLoadedOrder(boolean buy, long price, long remainingQuantity) {
            cancellations.changeOrderCount(reader.getAccountId(), reader.getSessionId(), buy, 1);
            listener.onQuantityChange(buy, price, remainingQuantity);
        }

        /**
         * No outcome has the price that a replaced order had, so a replace starts a slice and it is read first. An entry that
         * may cancel several orders ends a slice, because they are read after it. An entry that may follow an expiry starts one.
         */
        @Override
        public int limitSlice(DirectBuffer entries, int offset, int entryCount) {
            if (isReplace(entries, offset) && state.isBetweenEntries()) {
                reader.visitOrder(entry.accountId(), entry.clientOrderId(), this);
            }
            SessionDeadline deadline = state.findNextSessionDeadline();
            long deadlineNanos = deadline == null ? Long.MAX_VALUE : deadline.deadlineNanos();
            int count = 1;
            while (count < Math.min(entryCount, SLICE_WORK_BUDGET)
                    && isSingleOrderCommand(entries, offset + (count - 1) * ENTRY_LENGTH)
                    && !isReplace(entries, offset + count * ENTRY_LENGTH)
                    && entry.wrap(entries, offset + count * ENTRY_LENGTH).timestampNanos() < deadlineNanos) {
                count++;
            }
            return count;
        }

        @Override
        public void visitOrder(boolean buy, long price, long remainingQuantity) {
            replacedPrice = price;
            replacedQuantity = remainingQuantity;
        }

        @Override
        public void onOutcomes(
                int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
            for (int index = 0; index < outcomeCount; index++) {
                outcome.wrap(buffer, offset + index * OUTCOME_LENGTH);
                if (Continuations.isContinuationOutcome(outcome)) {
                    continue;
                }
                applyOutcome(cancellations);
                if (outcome.outcomeType() == OutcomeType.CONTROL) {
                    recordHistoryId(state, outcome.sequence()); // Such an entry ends its slice.
                }
            }
        }

        private boolean isSingleOrderCommand(DirectBuffer entries, int offset) {
            int type = entry.wrap(entries, offset).entryTypeRaw();
            return type == EntryType.NEW_ORDER.value()
                    || type == EntryType.CANCEL.value()
                    || type == EntryType.REPLACE.value()
                    || type == EntryType.CONTINUATION.value();
        }

        private boolean isReplace(DirectBuffer entries, int offset) {
            return entry.wrap(entries, offset).entryTypeRaw() == EntryType.REPLACE.value();
        }
    }
}
