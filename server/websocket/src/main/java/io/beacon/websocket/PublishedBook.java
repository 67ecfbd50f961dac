package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.feed.BookFollower;
import io.beacon.feed.statistics.Trade;
import io.beacon.matching.PairState;
import io.beacon.protocol.Cursors;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The level-2 book of one pair, and the logs of its updates and trades. An update has the new total of every level that
 * was touched since the previous one, even if it is unchanged. It therefore gives the right book when applied to the book
 * of any sequence in between, which is what lets a client continue on a feed that batches differently.
 */
final class PublishedBook implements BookFollower.Listener {

    /** Levels or trades at which a batch is published without waiting, and levels per side in a snapshot message. */
    private static final int BATCH_SIZE = 500;

    /** A cancellation cannot be split into updates. Above this many levels, a new snapshot replaces its update. */
    private static final int MAX_UPDATE_LEVEL_COUNT = 2000;

    private static final int MAX_OUTCOMES_PER_POLL = 8192;
    private static final int MAX_CANCELLING_SLICES_PER_POLL = 32;

    final DecimalPair pair;
    final MessageLog updateLog;
    final MessageLog tradeLog;
    int subscriberCount;
    int unusedSeconds;

    private final MarketDataServer server;
    private final JsonOutput output;
    private final BookFollower follower;
    private final LevelTable bids = new LevelTable(true);
    private final LevelTable asks = new LevelTable(false);
    private final LongHashSet touchedBidPrices = new LongHashSet();
    private final LongHashSet touchedAskPrices = new LongHashSet();
    private final List<Trade> trades = new ArrayList<>();
    private long nextPublishNanos;
    private boolean timerScheduled;
    private boolean current;
    /** Until the book is first current, or until this time, its subscriptions wait instead of ending. */
    private long loadDeadlineNanos;

    private boolean closed;
    private boolean updatesRequested;
    private boolean logsUpdates;

    PublishedBook(MarketDataServer server, DecimalPair pair) {
        this.server = server;
        this.pair = pair;
        output = server.output;
        updateLog = new MessageLog(server.retention);
        tradeLog = new MessageLog(server.retention);
        follower = new BookFollower(this);
        nextPublishNanos = server.environment.getMonotonicNanos();
        loadDeadlineNanos = nextPublishNanos + TimeUnit.SECONDS.toNanos(server.settings.timeoutSeconds());
    }

    void startLoad() {
        if (!closed) {
            follower.startLoad(server.followerResources, pair.definition());
        }
    }

    /** Starts to encode updates, which a book with only tickers and top levels does not need. */
    void enableUpdateLog() {
        updatesRequested = true;
        // The log would lack the changes that a partly applied command has already made.
        if (!logsUpdates && !isInsideCommand()) {
            logsUpdates = true;
            updateLog.startAfter(getSequence());
        }
    }

    boolean isReady() {
        return current && logsUpdates;
    }

    long getNanos() {
        return server.environment.getMonotonicNanos();
    }

    /** Returns whether the book has every entry that was committed before nanos, a value of {@link #getNanos}. */
    boolean hasEntriesBefore(long nanos) {
        return follower.computeStalenessNanos() <= getNanos() - nanos;
    }

    /** Compares the book with the journal. Returns true if it trails too far to keep its subscriptions. */
    boolean checkStale() {
        long nowNanos = server.environment.getMonotonicNanos();
        current = server.isPairIdCurrent(pair)
                && follower.computeStalenessNanos()
                        <= TimeUnit.MILLISECONDS.toNanos(server.settings.maxStalenessMillis());
        if (current) {
            loadDeadlineNanos = nowNanos;
        }
        return !current && nowNanos - loadDeadlineNanos >= 0;
    }

    /** See {@link BookFollower#getFailure}. */
    @Nullable
    String getFailure() {
        return follower.getFailure();
    }

    /** See {@link BookFollower#isCursorCurrent}. */
    boolean isCursorCurrent(long sequence, long historyId) {
        return follower.isCursorCurrent(sequence, historyId);
    }

    /** Writes the fields with which a subscriber can continue after sequence. */
    JsonOutput writeCursor(long sequence) {
        output.writeInteger(Field.SEQUENCE, sequence);
        long historyId = follower.getHistoryId(sequence);
        return historyId == Cursors.NO_TIMESTAMP ? output : output.writeIdentifier(Field.HISTORY_ID, historyId);
    }

    boolean isClosed() {
        return closed;
    }

    long getSequence() {
        return follower.getSequence();
    }

    int getLevelCount() {
        return bids.getLevelCount() + asks.getLevelCount();
    }

    /** Returns whether the logs have every change, so that a message for getSequence() may follow them. */
    boolean isFullyPublished() {
        return getUnpublishedCount() == 0 && !follower.isCancelling();
    }

    /** Applies a bounded number of entries, and publishes a batch if one is due. Returns true if more may remain. */
    boolean poll() {
        if (!follower.isLoaded()) {
            boolean progressed = follower.applySlice();
            updateLog.startAfter(getSequence());
            tradeLog.startAfter(getSequence());
            return progressed;
        }
        boolean hasMore;
        int cancellingSliceCount = 0;
        long endSequence = getSequence() + MAX_OUTCOMES_PER_POLL;
        do {
            hasMore = follower.applySlice();
        } while (hasMore
                && getSequence() < endSequence
                && (follower.isCancelling()
                        ? ++cancellingSliceCount < MAX_CANCELLING_SLICES_PER_POLL
                        : getUnpublishedCount() < BATCH_SIZE));
        if (updatesRequested) {
            enableUpdateLog();
        }
        if (getUnpublishedCount() > 0 && !follower.isCancelling()) {
            long delayNanos = nextPublishNanos - server.environment.getMonotonicNanos();
            if (getUnpublishedCount() >= BATCH_SIZE || (delayNanos <= 0 && follower.isBetweenEntries())) {
                publishBatch();
            } else if (!timerScheduled) {
                // Pollers run after each timer.
                timerScheduled = true;
                server.environment.schedule(Math.max(0, delayNanos), () -> timerScheduled = false);
            }
        }
        return hasMore;
    }

    /** Writes one side of a snapshot message. The prices are those of LevelTable.visitLevels; -1 writes no level. */
    long writeLevels(boolean buy, long firstPrice) {
        output.beginArray(buy ? Field.BIDS : Field.ASKS);
        long nextPrice =
                firstPrice < 0 ? -1 : (buy ? bids : asks).visitLevels(firstPrice, BATCH_SIZE, this::writeLevel);
        output.endArray();
        return nextPrice;
    }

    boolean isInsideCommand() {
        return !closed && (!follower.isBetweenEntries() || follower.isCancelling());
    }

    /** Returns the best levels, or null if the book is not current or a command is partly applied. */
    @Nullable
    BookTop readTop(int depth) {
        return current && !isInsideCommand()
                ? new BookTop(
                        getSequence(), follower.getTimestampNanos(), listLevels(bids, depth), listLevels(asks, depth))
                : null;
    }

    /** Requires a result of readTop. */
    PairState getState() {
        return follower.getState();
    }

    LevelTable getLevels(boolean buy) {
        return buy ? bids : asks;
    }

    private static List<BookTop.Level> listLevels(LevelTable table, int depth) {
        List<BookTop.Level> levels = new ArrayList<>();
        table.visitLevels(0, depth, (price, quantity) -> levels.add(new BookTop.Level(price, quantity)));
        return levels;
    }

    void close() {
        closed = true;
        follower.close();
    }

    @Override
    public void onQuantityChange(boolean buy, long price, long quantityChange) {
        (buy ? bids : asks).addQuantity(price, quantityChange);
        if (logsUpdates && follower.isLoaded() && !exceedsUpdateLimit()) {
            (buy ? touchedBidPrices : touchedAskPrices).add(price);
        }
    }

    @Override
    public void onTrade(long sequence, long timestampNanos, boolean takerBuys, long price, long quantity) {
        trades.add(new Trade(sequence, timestampNanos, takerBuys, price, quantity));
    }

    private int getUnpublishedCount() {
        return touchedBidPrices.size() + touchedAskPrices.size() + trades.size();
    }

    private boolean exceedsUpdateLimit() {
        return touchedBidPrices.size() + touchedAskPrices.size() > MAX_UPDATE_LEVEL_COUNT;
    }

    private void publishBatch() {
        nextPublishNanos = server.environment.getMonotonicNanos()
                + TimeUnit.MICROSECONDS.toNanos(server.settings.publishIntervalMicros());
        if (!trades.isEmpty()) {
            beginLogMessage("trades", tradeLog).beginArray(Field.TRADES);
            trades.forEach(this::writeTrade);
            trades.clear();
            tradeLog.appendMessage(getSequence(), output.endArray().copyMessage());
        }
        if (!logsUpdates) {
            return;
        }
        if (exceedsUpdateLimit()) {
            touchedBidPrices.clear();
            touchedAskPrices.clear();
            updateLog.appendRestart(getSequence());
            return;
        }
        beginLogMessage("update", updateLog);
        writeTouchedLevels(true, bids, touchedBidPrices);
        writeTouchedLevels(false, asks, touchedAskPrices);
        updateLog.appendMessage(getSequence(), output.copyMessage());
    }

    private JsonOutput beginLogMessage(String type, MessageLog log) {
        output.beginMessage(type).writeString(Field.SYMBOL, pair.getSymbol());
        return writeCursor(getSequence()).writeInteger(Field.PREVIOUS_SEQUENCE, log.getLastSequence());
    }

    private void writeTrade(Trade trade) {
        TradeMessages.writeTrade(output.beginObject(), pair, trade).endObject();
    }

    private void writeTouchedLevels(boolean buy, LevelTable levels, LongHashSet touchedPrices) {
        long[] prices = new long[touchedPrices.size()];
        LongHashSet.LongIterator iterator = touchedPrices.iterator();
        Arrays.setAll(prices, index -> iterator.nextValue());
        Arrays.sort(prices);
        touchedPrices.clear();
        output.beginArray(buy ? Field.BIDS : Field.ASKS);
        for (int index = 0; index < prices.length; index++) {
            long price = prices[buy ? prices.length - 1 - index : index];
            writeLevel(price, levels.getQuantity(price));
        }
        output.endArray();
    }

    void writeLevel(long price, BigInteger quantity) {
        output.writeLevel(pair.tick().formatCount(price), pair.lot().formatCount(quantity));
    }
}
