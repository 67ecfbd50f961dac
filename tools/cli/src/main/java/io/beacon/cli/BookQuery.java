package io.beacon.cli;

import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairDefinition;
import io.beacon.matching.BookReader;
import io.beacon.matching.PairState;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.Side;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one row for each order that rests after entry entrySequence, or at the end of the journal if that is earlier. */
record BookQuery(PairDefinition pair, long entrySequence, RowWriter rows) implements JournalScanner.Query {
    static final List<String> COLUMNS = List.of(
            "symbol", "sequence", "side", "price", "remaining_quantity", "account_id", "order_id", "client_order_id");

    /**
     * Returns the sequence of the entry that yields the outcome. Throws IllegalArgumentException if there is none yet, or if it may not be the
     * outcome that the caller means. outcomeTime identifies that one.
     */
    static long findEntrySequence(
            JournalScanner scanner, PairDefinition pair, long outcomeSequence, @Nullable Instant outcomeTime) {
        var search = new JournalScanner.Query() {
            long lastOutcomeSequence;
            long lastEntrySequence;
            long timestampNanos;
            long firstAmbiguousSequence;

            @Override
            public boolean canStartFrom(PairState checkpoint) {
                return checkpoint.getOutcomeSequence() < outcomeSequence;
            }

            @Override
            public boolean visitOutcome(OutcomeDecoder outcome) {
                lastEntrySequence = outcome.entrySequence();
                timestampNanos = outcome.timestampNanos();
                return outcome.sequence() < outcomeSequence;
            }

            @Override
            public void visitFinalState(PairState state) {
                lastOutcomeSequence = state.getOutcomeSequence();
                firstAmbiguousSequence = state.getHistoryBounds().getFirstAmbiguousSequence();
            }
        };
        scanner.scanPair(pair, search);
        if (search.lastOutcomeSequence < outcomeSequence) {
            throw new IllegalArgumentException(pair.symbol() + " has no outcome with sequence=" + outcomeSequence
                    + ": lastSequence=" + search.lastOutcomeSequence);
        }
        boolean current = outcomeTime == null
                ? Cursors.isUnambiguous(outcomeSequence, search.firstAmbiguousSequence)
                : outcomeTime.equals(Instant.EPOCH.plusNanos(search.timestampNanos));
        if (!current) {
            throw new IllegalArgumentException((outcomeTime == null
                            ? "a restore or an accepted loss may have reused the sequence; confirm the outcome with --time"
                            : "the outcome has another time than --time")
                    + ": pair=" + pair.symbol() + ", sequence=" + outcomeSequence + ", actualTime="
                    + Timestamps.formatTime(search.timestampNanos));
        }
        return search.lastEntrySequence;
    }

    @Override
    public boolean canStartFrom(PairState checkpoint) {
        return checkpoint.getAppliedSequence() < entrySequence;
    }

    @Override
    public boolean visitOutcome(OutcomeDecoder outcome) {
        return true;
    }

    @Override
    public long getLastEntrySequence() {
        return entrySequence;
    }

    @Override
    public void visitFinalState(PairState state) {
        BookReader book = new BookReader(state);
        if (book.isBookCancelled()) {
            return;
        }
        DecimalUnit tick = new DecimalUnit(pair.tickSize());
        DecimalUnit lot = new DecimalUnit(pair.lotSize());
        book.visitNextOrders(
                Integer.MAX_VALUE,
                (buy, price, remainingQuantity) -> rows.writeRow(
                        pair.symbol(),
                        state.getOutcomeSequence(),
                        buy ? Side.BUY : Side.SELL,
                        tick.formatCount(price),
                        lot.formatCount(remainingQuantity),
                        book.getAccountId(),
                        book.getOrderId(),
                        Long.toString(book.getClientOrderId())));
    }
}
