package io.beacon.cli;

import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.time.Instant;
import java.util.List;

/** Writes one row for each trade of a pair from startTime until before endTime. */
final class TradeQuery implements JournalScanner.Query {
    static final List<String> COLUMNS = List.of(
            "time",
            "symbol",
            "sequence",
            "price",
            "quantity",
            "taker_side",
            "maker_account_id",
            "maker_order_id",
            "maker_client_order_id",
            "taker_account_id",
            "taker_order_id",
            "taker_client_order_id");

    private final String symbol;
    private final DecimalUnit tick;
    private final DecimalUnit lot;
    private final Instant startTime;
    private final Instant endTime;
    /** The scan continues for this long after endTime. */
    private final long maxDecreaseNanos;

    private final RowWriter rows;
    private int makerAccountId;
    private long makerClientOrderId;

    TradeQuery(PairDefinition pair, Instant startTime, Instant endTime, long maxDecreaseNanos, RowWriter rows) {
        symbol = pair.symbol();
        tick = new DecimalUnit(pair.tickSize());
        lot = new DecimalUnit(pair.lotSize());
        this.startTime = startTime;
        this.endTime = endTime;
        this.maxDecreaseNanos = maxDecreaseNanos;
        this.rows = rows;
    }

    /** Returns the most by which a timestamp in the pair's journal is below an earlier one. */
    static long findMaxDecreaseNanos(JournalScanner scanner, PairDefinition pair) {
        var search = new JournalScanner.Query() {
            long decreaseNanos;

            @Override
            public boolean canStartFrom(PairState checkpoint) {
                return true;
            }

            @Override
            public boolean visitOutcome(OutcomeDecoder outcome) {
                return true;
            }

            @Override
            public void visitFinalState(PairState state) {
                decreaseNanos = state.getTimestampBounds().getMaxDecreaseNanos();
            }
        };
        scanner.scanPair(pair, search);
        return search.decreaseNanos;
    }

    @Override
    public boolean canStartFrom(PairState checkpoint) {
        return Instant.ofEpochSecond(0, checkpoint.getTimestampBounds().getHighestNanos())
                .isBefore(startTime);
    }

    @Override
    public boolean visitOutcome(OutcomeDecoder outcome) {
        Instant time = Instant.ofEpochSecond(0, outcome.timestampNanos());
        if (outcome.outcomeType() == OutcomeType.FILL && !time.isBefore(startTime) && time.isBefore(endTime)) {
            visitFill(outcome);
        }
        return time.minusNanos(maxDecreaseNanos).isBefore(endTime);
    }

    /** The taker's fill directly follows the maker's. */
    private void visitFill(OutcomeDecoder fill) {
        if (fill.placement() == Placement.RESTING) {
            makerAccountId = fill.accountId();
            makerClientOrderId = fill.clientOrderId();
        } else {
            rows.writeRow(
                    Timestamps.formatTime(fill.timestampNanos()),
                    symbol,
                    fill.sequence() - 1,
                    tick.formatCount(fill.price()),
                    lot.formatCount(fill.quantity()),
                    fill.side(),
                    makerAccountId,
                    fill.relatedId(),
                    Long.toString(makerClientOrderId),
                    fill.accountId(),
                    fill.orderId(),
                    Long.toString(fill.clientOrderId()));
        }
    }
}
