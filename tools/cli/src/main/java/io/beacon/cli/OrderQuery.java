package io.beacon.cli;

import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Writes one row for each outcome of an order, including the rejected commands that named it. */
final class OrderQuery implements JournalScanner.Query {
    /** Either orderId, or the other two if it is 0. A client order identifier can name several orders in turn. */
    record Selector(long orderId, int accountId, long clientOrderId) {}

    static final List<String> COLUMNS = List.of(
            "time",
            "symbol",
            "sequence",
            "entry_type",
            "outcome_type",
            "reason",
            "account_id",
            "order_id",
            "client_order_id",
            "side",
            "order_type",
            "price",
            "quantity",
            "filled_quantity",
            "remaining_quantity",
            "related_id");

    private static final Set<OutcomeType> IGNORED_TYPES =
            EnumSet.of(OutcomeType.CONTROL, OutcomeType.SESSION_SUPERSEDED, OutcomeType.OPEN_ORDER);

    private final String symbol;
    private final DecimalUnit tick;
    private final DecimalUnit lot;
    private final Selector selector;
    private final RowWriter rows;
    /** The current identifiers of the selected order, or selector while it is not open. */
    private Selector current;

    private boolean found;

    /** The entry that ended the order with selector's orderId. */
    private long lastEntrySequence = Long.MAX_VALUE;

    OrderQuery(PairDefinition pair, Selector selector, RowWriter rows) {
        symbol = pair.symbol();
        tick = new DecimalUnit(pair.tickSize());
        lot = new DecimalUnit(pair.lotSize());
        this.selector = selector;
        this.rows = rows;
        current = selector;
    }

    boolean hasFoundOrder() {
        return found;
    }

    /** An order's identifier is the sequence of its entry. */
    @Override
    public boolean canStartFrom(PairState checkpoint) {
        return checkpoint.getAppliedSequence() < selector.orderId();
    }

    @Override
    public boolean visitOutcome(OutcomeDecoder outcome) {
        if (outcome.entrySequence() > lastEntrySequence) {
            return false;
        }
        if (IGNORED_TYPES.contains(outcome.outcomeType())
                || Records.isFundsCommand(outcome.entryTypeRaw())
                || !isSelected(outcome)) {
            return found || selector.orderId() == 0 || outcome.entrySequence() <= selector.orderId();
        }
        found = true;
        writeOutcome(outcome);
        if (outcome.outcomeType() == OutcomeType.REJECTED) {
            return true;
        }
        boolean open = outcome.remainingQuantity() > 0;
        current = open ? new Selector(outcome.orderId(), outcome.accountId(), getNewClientOrderId(outcome)) : selector;
        if (!open && selector.orderId() != 0) {
            lastEntrySequence = outcome.entrySequence();
        }
        return true;
    }

    private boolean isSelected(OutcomeDecoder outcome) {
        if (selector.orderId() == 0) {
            return outcome.accountId() == selector.accountId()
                    && (outcome.clientOrderId() == selector.clientOrderId()
                            || getNewClientOrderId(outcome) == selector.clientOrderId());
        }
        return outcome.outcomeType() == OutcomeType.REJECTED
                ? found
                        && outcome.accountId() == current.accountId()
                        && outcome.clientOrderId() == current.clientOrderId()
                : outcome.orderId() == selector.orderId();
    }

    private static long getNewClientOrderId(OutcomeDecoder outcome) {
        boolean renamed = outcome.outcomeType() == OutcomeType.ACCEPTED
                && outcome.entryType() == EntryType.REPLACE
                && outcome.relatedId() != 0;
        return renamed ? outcome.relatedId() : outcome.clientOrderId();
    }

    /** A rejected command repeats the client's bytes, which need not be valid constants. */
    private void writeOutcome(OutcomeDecoder outcome) {
        rows.writeRow(
                Timestamps.formatTime(outcome.timestampNanos()),
                symbol,
                outcome.sequence(),
                outcome.entryType(),
                outcome.outcomeType(),
                outcome.reason(),
                outcome.accountId(),
                outcome.orderId(),
                Long.toString(outcome.clientOrderId()),
                outcome.sideRaw() <= Side.SELL.value() ? outcome.side() : Side.NONE,
                OrderTerms.findTerms(outcome.orderType()) == null ? OrderType.NONE : outcome.orderType(),
                tick.formatCount(outcome.price()),
                lot.formatCount(outcome.quantity()),
                lot.formatCount(outcome.filledQuantity()),
                lot.formatCount(outcome.remainingQuantity()),
                Long.toString(outcome.relatedId()));
    }
}
