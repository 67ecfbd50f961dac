package io.beacon.history;

import io.beacon.protocol.Fees;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import io.beacon.reference.Outcomes;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Keeps a pair's ledger from its outcomes alone, as the venue's back office would. It uses no matcher, so it also finds an
 * error that the rules and both matchers share. It stops at the first violation.
 */
final class FundsChecker {
    private static final int FEE_ACCOUNT_ID = 0;
    private static final int MILLION = 1_000_000;

    /** The balances of one asset. A missing key has the amount 0. */
    private static final class Ledger {
        final Long2LongHashMap freeByAccountId = new Long2LongHashMap(0);
        final Long2LongHashMap reservedByAccountId = new Long2LongHashMap(0);
        final Long2LongHashMap reservedByOrderId = new Long2LongHashMap(0);
        final Long2LongHashMap feeRemaindersByAccountId = new Long2LongHashMap(-1);
        /** What the fills have paid, less what they have received. It is 0 outside a trade. */
        long unsettledAmount;

        long netGrantedAmount;
    }

    private final int pairId;
    private final ViolationLog violations;
    private final Ledger base = new Ledger();
    private final Ledger quote = new Ledger();
    /** The element at index n has the fields of the ack of transfer n + 1. */
    private final Int2ObjectHashMap<List<List<Long>>> transfersByIssuerId = new Int2ObjectHashMap<>();

    private boolean checkEnabled;
    private boolean hasFailed;
    private int rulesVersion;
    private int makerFeePpm;
    private int takerFeePpm;

    FundsChecker(int pairId, ViolationLog violations) {
        this.pairId = pairId;
        this.violations = violations;
    }

    void checkOutcome(OutcomeDecoder outcome) {
        if (outcome.entryType() == EntryType.PAIR_CONFIGURATION && outcome.outcomeType() == OutcomeType.CONTROL) {
            rulesVersion = new ConfigurationEntryDecoder()
                    .wrap(outcome.buffer(), outcome.offset())
                    .rulesVersion();
        }
        if (outcome.entryType() == EntryType.FUNDS_RULES
                && outcome.outcomeType() == OutcomeType.CONTROL
                && outcome.reason() == OutcomeReason.NONE) {
            FundsRulesEntryDecoder rules = new FundsRulesEntryDecoder().wrap(outcome.buffer(), outcome.offset());
            checkEnabled |= rules.fundsCheck() == BooleanType.TRUE;
            makerFeePpm = rules.makerFeePpm();
            takerFeePpm = rules.takerFeePpm();
        }
        if (!checkEnabled || hasFailed) {
            return;
        }
        try {
            applyOutcome(outcome);
        } catch (ArithmeticException overflow) {
            reportViolation(ViolationKind.FUNDS_IMBALANCE, "an amount overflows", outcome);
        }
    }

    private void applyOutcome(OutcomeDecoder outcome) {
        switch (outcome.outcomeType()) {
            case ACCEPTED -> applyAck(outcome);
            case FILL -> applyFill(outcome);
            case CANCELLED, RESTED, REPLACED -> updateReservation(outcome);
            default -> {}
        }
        boolean isMakerFill = outcome.outcomeType() == OutcomeType.FILL && outcome.placement() == Placement.RESTING;
        if (!isMakerFill && (base.unsettledAmount != 0 || quote.unsettledAmount != 0)) {
            String problem =
                    "the fills of a trade differ by base=" + base.unsettledAmount + ", quote=" + quote.unsettledAmount;
            reportViolation(ViolationKind.FUNDS_IMBALANCE, problem, outcome);
        }
    }

    private void applyAck(OutcomeDecoder ack) {
        switch (ack.entryType()) {
            case NEW_ORDER, CANCEL, REPLACE -> updateReservation(ack);
            case GRANT_FUNDS, RECALL_FUNDS -> applyTransfer(ack);
            case QUERY_FUNDS -> checkQuery(ack);
            default -> {}
        }
    }

    private void updateReservation(OutcomeDecoder order) {
        Ledger spent = order.side() == Side.BUY ? quote : base;
        long amount = 0;
        if (order.reason() == OutcomeReason.AUCTION) {
            // Both orders are in the book, and reserve at their own prices, which the fill does not have.
            amount = spent.reservedByOrderId.get(order.orderId())
                    / Math.addExact(order.remainingQuantity(), order.quantity())
                    * order.remainingQuantity();
        } else if (order.placement() == Placement.RESTING) {
            amount = computeAmount(spent, order.price(), order.remainingQuantity());
        }
        long increase = Math.subtractExact(amount, spent.reservedByOrderId.get(order.orderId()));
        addAmount(spent.reservedByOrderId, order.orderId(), increase, order);
        addAmount(spent.reservedByAccountId, order.accountId(), increase, order);
        addAmount(spent.freeByAccountId, order.accountId(), -increase, order);
    }

    private void applyFill(OutcomeDecoder fill) {
        updateReservation(fill);
        Ledger spent = fill.side() == Side.BUY ? quote : base;
        Ledger received = fill.side() == Side.BUY ? base : quote;
        long spentAmount = computeAmount(spent, fill.price(), fill.quantity());
        long receivedAmount = computeAmount(received, fill.price(), fill.quantity());
        long fee = chargeFee(
                received,
                fill.accountId(),
                receivedAmount,
                fill.placement() == Placement.RESTING ? makerFeePpm : takerFeePpm);
        addAmount(spent.freeByAccountId, fill.accountId(), -spentAmount, fill);
        if (Fees.getFee(fill) != fee) {
            reportViolation(ViolationKind.FUNDS_IMBALANCE, "expected fee=" + fee, fill);
        }
        addAmount(received.freeByAccountId, fill.accountId(), receivedAmount - fee, fill);
        addAmount(received.freeByAccountId, FEE_ACCOUNT_ID, fee, fill);
        spent.unsettledAmount += spentAmount;
        received.unsettledAmount -= receivedAmount;
    }

    private void applyTransfer(OutcomeDecoder ack) {
        boolean isGrant = ack.entryType() == EntryType.GRANT_FUNDS;
        List<List<Long>> transfers =
                transfersByIssuerId.computeIfAbsent(ack.accountId(), (int key) -> new ArrayList<>());
        List<Long> fields = List.of(
                isGrant ? 1L : 0L,
                ack.relatedId(),
                ack.quantity(),
                ack.price(),
                ack.filledQuantity(),
                ack.remainingQuantity(),
                ack.orderId());
        long number = ack.clientOrderId();
        if (number >= 1 && number <= transfers.size()) {
            if (!fields.equals(transfers.get((int) number - 1))) {
                reportViolation(ViolationKind.INVALID_TRANSFER, "a repeated transfer number has another ack", ack);
            }
        } else if (number != transfers.size() + 1 || ack.orderId() != ack.entrySequence()) {
            reportViolation(
                    ViolationKind.INVALID_TRANSFER,
                    "expected a new transfer with number=" + (transfers.size() + 1),
                    ack);
        } else {
            transfers.add(fields);
            transferAmount(base, isGrant, ack.quantity(), ack.filledQuantity(), ack);
            transferAmount(quote, isGrant, ack.price(), ack.remainingQuantity(), ack);
        }
    }

    private void transferAmount(
            Ledger ledger, boolean isGrant, long requestedAmount, long movedAmount, OutcomeDecoder ack) {
        long expectedAmount =
                isGrant ? requestedAmount : Math.min(requestedAmount, ledger.freeByAccountId.get(ack.relatedId()));
        if (movedAmount != expectedAmount || movedAmount < 0) {
            String problem = "a transfer has movedAmount=" + movedAmount + ", expectedAmount=" + expectedAmount;
            reportViolation(ViolationKind.INVALID_TRANSFER, problem, ack);
        }
        long increase = isGrant ? movedAmount : -movedAmount;
        ledger.netGrantedAmount = Math.addExact(ledger.netGrantedAmount, increase);
        addAmount(ledger.freeByAccountId, ack.relatedId(), increase, ack);
    }

    private void checkQuery(OutcomeDecoder ack) {
        long accountId = ack.relatedId();
        List<Long> expected = List.of(
                base.freeByAccountId.get(accountId),
                quote.freeByAccountId.get(accountId),
                base.reservedByAccountId.get(accountId),
                quote.reservedByAccountId.get(accountId));
        if (!expected.equals(List.of(ack.quantity(), ack.price(), ack.filledQuantity(), ack.remainingQuantity()))) {
            reportViolation(
                    ViolationKind.FUNDS_IMBALANCE,
                    "expected the free and then the reserved base and quote " + expected,
                    ack);
        }
    }

    private void addAmount(Long2LongHashMap amounts, long key, long increase, OutcomeDecoder outcome) {
        long amount = Math.addExact(amounts.remove(key), increase);
        if (amount < 0) {
            reportViolation(ViolationKind.FUNDS_OVERDRAFT, "a balance falls to " + amount, outcome);
        } else if (amount > 0) {
            amounts.put(key, amount);
        }
    }

    private long computeAmount(Ledger ledger, long price, long quantity) {
        return ledger == quote ? Math.multiplyExact(price, quantity) : quantity;
    }

    /** Returns the fee on amount, and updates the account's fee remainder. */
    private long chargeFee(Ledger ledger, int accountId, long amount, int feePpm) {
        BigInteger millionths =
                BigInteger.valueOf(amount).multiply(BigInteger.valueOf(feePpm <= 0 || feePpm > MILLION ? 0 : feePpm));
        if (rulesVersion >= 5) {
            millionths =
                    millionths.add(BigInteger.valueOf(ledger.feeRemaindersByAccountId.getOrDefault(accountId, 0L)));
            ledger.feeRemaindersByAccountId.put(
                    accountId, millionths.mod(BigInteger.valueOf(MILLION)).longValueExact());
        }
        return millionths.divide(BigInteger.valueOf(MILLION)).longValueExact();
    }

    private void reportViolation(ViolationKind kind, String problem, OutcomeDecoder outcome) {
        if (!hasFailed) {
            hasFailed = true;
            violations.addViolation(
                    kind,
                    "%s: pairId=%s, outcome=%s",
                    problem,
                    pairId,
                    Outcomes.getFields(outcome.buffer(), outcome.offset()));
        }
    }
}
