package io.beacon.cli;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.List;
import java.util.function.Consumer;

/** Writes one row for each grant or recall that a pair has applied. */
final class TransferQuery implements Consumer<OutcomeDecoder> {
    static final List<String> COLUMNS = List.of(
            "time",
            "symbol",
            "sequence",
            "entry_type",
            "issuer_account_id",
            "transfer_number",
            "account_id",
            "base_amount",
            "quote_amount");

    private final DecimalPair pair;
    private final RowWriter rows;

    TransferQuery(PairDefinition definition, RowWriter rows) {
        pair = new DecimalPair(definition);
        this.rows = rows;
    }

    @Override
    public void accept(OutcomeDecoder ack) {
        boolean isTransfer = ack.entryType() == EntryType.GRANT_FUNDS || ack.entryType() == EntryType.RECALL_FUNDS;
        // A repeat names an earlier entry, and a rejection none.
        if (isTransfer && ack.orderId() == ack.entrySequence()) {
            rows.writeRow(
                    Timestamps.formatTime(ack.timestampNanos()),
                    pair.getSymbol(),
                    ack.sequence(),
                    ack.entryType(),
                    ack.accountId(),
                    ack.clientOrderId(),
                    ack.relatedId(),
                    pair.lot().formatCount(ack.filledQuantity()),
                    pair.createQuoteUnit().formatCount(ack.remainingQuantity()));
        }
    }
}
