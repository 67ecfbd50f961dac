package io.beacon.feed;

import io.beacon.feed.statistics.StatisticsFile;
import io.beacon.feed.statistics.Trade;
import io.beacon.feed.statistics.TradeStatistics;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the trades of one stream to its statistics. It asks for missing outcomes only while a subscriber waits for the statistics. */
final class StatisticsReader {
    enum Progress {
        /** It has reached the end of the stream, or a gap that nobody needs. */
        IDLE,
        /** It needs the disk, the journal or another feed. */
        WAITING,
        RUNNING
    }

    private static final int MAX_STEP_BLOCK_COUNT = 256;
    private static final int REQUEST_TIMEOUT_MILLIS = 60_000;

    final PairStream stream;
    private final StreamServices services;
    private final int maxReplayCount;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private TradeStatistics statistics = TradeStatistics.EMPTY;
    private long cursor;
    private EntryMark cursorEntry = EntryMark.NONE;

    /** Whether the statistics are from a file, and may belong to a discarded history. */
    private boolean unverified;

    private Environment.@Nullable Cancellable verification;
    private @Nullable WindowStartSearch search;

    /** The end of the gap for which the last search ran. */
    private long searchedSequence;

    /** The state before a skipped range, while that range may contain the last trade. */
    private StatisticsFile.@Nullable Row rowBeforeSkip;

    /** The last sequence of that range. */
    private long skippedSequence;

    private long requestNanos = RunClock.NEVER;

    /** Of a gap above maxReplayCount outcomes, it skips the part before both the last 24 hours and the last trade. */
    StatisticsReader(
            PairStream stream, StreamServices services, int maxReplayCount, StatisticsFile.@Nullable Row stored) {
        this.stream = stream;
        this.services = services;
        this.maxReplayCount = maxReplayCount;
        if (stored != null) {
            restoreRow(stored);
            unverified = true;
        }
    }

    /** Returns null unless the statistics have every trade of a current stream. */
    @Nullable
    TradeStatistics findCurrentStatistics() {
        return !unverified
                        && rowBeforeSkip == null
                        && stream.isServable()
                        && stream.isCurrent()
                        && !stream.isLagging()
                        && cursor >= stream.getLastSequence()
                ? statistics
                : null;
    }

    StatisticsFile.Row createRow() {
        return rowBeforeSkip != null
                ? rowBeforeSkip
                : new StatisticsFile.Row(stream.getPair().pairId(), cursor, cursorEntry, statistics);
    }

    long getCursor() {
        return cursor;
    }

    void recordRequest() {
        requestNanos = services.clock().getNanos();
    }

    void discardStatistics() {
        if (verification != null) {
            verification.cancel();
        }
        if (search != null) {
            search.close();
            search = null;
        }
        statistics = TradeStatistics.EMPTY;
        cursor = 0;
        cursorEntry = EntryMark.NONE;
        searchedSequence = 0;
        rowBeforeSkip = null;
        unverified = false;
    }

    /** Reads a bounded number of blocks. Without mayLoad it uses only those in memory. */
    Progress runStep(boolean mayLoad) {
        if (!stream.isVerified()) {
            return Progress.IDLE;
        }
        if (unverified) {
            if (mayLoad && verification == null) {
                verifyCursor();
            }
            return Progress.WAITING;
        }
        if (search != null && !(mayLoad && tryFinishSearch(search))) {
            return Progress.WAITING;
        }
        List<Trade> trades = new ArrayList<>();
        Progress progress = Progress.RUNNING;
        for (int count = 0; count < MAX_STEP_BLOCK_COUNT && progress == Progress.RUNNING; count++) {
            progress = readNextBlock(mayLoad, trades);
        }
        statistics = statistics.addTrades(trades);
        if (statistics.getLastTrade() != null) {
            rowBeforeSkip = null;
        } else if (rowBeforeSkip != null && cursor >= stream.getIndex().getLastSequence()) {
            rewindCursor(rowBeforeSkip);
            return Progress.RUNNING;
        }
        return progress;
    }

    /** No trade follows the skipped range, so this at least doubles the number of outcomes that are read. */
    private void rewindCursor(StatisticsFile.Row earlierRow) {
        skippedSequence -= Math.max(maxReplayCount, cursor - skippedSequence);
        if (skippedSequence > earlierRow.cursor()) {
            cursor = skippedSequence;
            cursorEntry = EntryMark.NONE;
        } else {
            restoreRow(earlierRow);
            rowBeforeSkip = null;
        }
    }

    private void restoreRow(StatisticsFile.Row row) {
        statistics = row.statistics();
        cursor = row.cursor();
        cursorEntry = row.entry();
    }

    private Progress readNextBlock(boolean mayLoad, List<Trade> trades) {
        StreamIndex index = stream.getIndex();
        long sequence = cursor + 1;
        if (sequence > index.getLastSequence()) {
            return Progress.IDLE;
        }
        if (index.isMissing(sequence)) {
            if (services.clock().hasElapsed(requestNanos, REQUEST_TIMEOUT_MILLIS)) {
                return Progress.IDLE;
            }
            long gapEnd = Math.min(index.getMissingEnd(sequence), index.getLastSequence());
            if (gapEnd - cursor > maxReplayCount && cursor >= searchedSequence) {
                searchedSequence = gapEnd;
                long startNanos =
                        TradeStatistics.computeWindowStart(services.clock().getEpochNanos());
                search = new WindowStartSearch(
                        stream.getPair(), services.resources().replays, startNanos, cursor, gapEnd, maxReplayCount);
                return Progress.WAITING;
            }
        }
        Block block = mayLoad ? stream.requestBlock(sequence, ReadPattern.SUBSCRIPTION) : index.findBlock(sequence);
        if (block == null) {
            return Progress.WAITING;
        }
        collectTrades(block, trades);
        return Progress.RUNNING;
    }

    private void collectTrades(Block block, List<Trade> trades) {
        for (long sequence = cursor + 1; sequence < block.getEndSequence(); sequence++) {
            outcome.wrap(block.outcomes, block.getOffset(sequence));
            if (outcome.outcomeTypeRaw() == OutcomeType.FILL.value() && outcome.placement() == Placement.RESTING) {
                trades.add(new Trade(
                        sequence,
                        outcome.timestampNanos(),
                        outcome.side() == Side.SELL,
                        outcome.price(),
                        outcome.quantity()));
            }
        }
        cursor = block.getEndSequence() - 1;
        cursorEntry = EntryMark.readOutcomeMark(block.outcomes, block.getOffset(cursor));
    }

    private void verifyCursor() {
        verification = services.resources()
                .getJournal(stream.getPair())
                .verifyEntry(stream.getPair().pairId(), cursorEntry, found -> {
                    unverified = false;
                    if (!found) {
                        discardStatistics();
                    }
                });
    }

    private boolean tryFinishSearch(WindowStartSearch running) {
        if (!running.continueSearch()) {
            return false;
        }
        search = null;
        if (running.getCursor() > cursor) {
            rowBeforeSkip = createRow();
            skippedSequence = running.getCursor();
            cursor = skippedSequence;
            cursorEntry = EntryMark.NONE;
            statistics = TradeStatistics.createEmpty(running.startNanos);
        }
        return true;
    }
}
