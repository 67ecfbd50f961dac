package io.beacon.cli;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.Fees;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes one row for each trade of a pair. */
final class TradeQuery implements Consumer<OutcomeDecoder> {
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

    static final List<String> COLUMNS_WITH_FEES = Stream.concat(
                    COLUMNS.stream(), Stream.of("maker_fee", "taker_fee", "reason"))
            .toList();

    private final DecimalPair pair;
    private final int columnCount;
    private final RowWriter rows;
    private int makerAccountId;
    private long makerClientOrderId;
    private long makerFee;

    /** It writes the first columnCount of COLUMNS_WITH_FEES. */
    TradeQuery(PairDefinition definition, int columnCount, RowWriter rows) {
        pair = new DecimalPair(definition);
        this.columnCount = columnCount;
        this.rows = rows;
    }

    /** The taker's fill directly follows the maker's. */
    @Override
    public void accept(OutcomeDecoder fill) {
        if (fill.outcomeType() != OutcomeType.FILL) {
            return;
        }
        if (fill.placement() == Placement.RESTING) {
            makerAccountId = fill.accountId();
            makerClientOrderId = fill.clientOrderId();
            makerFee = Fees.getFee(fill);
            return;
        }
        Object[] values = {
            Timestamps.formatTime(fill.timestampNanos()),
            pair.getSymbol(),
            fill.sequence() - 1,
            pair.tick().formatCount(fill.price()),
            pair.lot().formatCount(fill.quantity()),
            fill.side(),
            makerAccountId,
            fill.relatedId(),
            Long.toString(makerClientOrderId),
            fill.accountId(),
            fill.orderId(),
            Long.toString(fill.clientOrderId()),
            formatFee(fill.side() == Side.BUY ? Side.SELL : Side.BUY, makerFee),
            formatFee(fill.side(), Fees.getFee(fill)),
            fill.reason()
        };
        rows.writeRow(Arrays.copyOf(values, columnCount));
    }

    private String formatFee(Side side, long fee) {
        return fee == 0 ? "0" : pair.getFeeUnit(side).formatCount(fee);
    }
}
