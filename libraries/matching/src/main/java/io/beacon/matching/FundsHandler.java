package io.beacon.matching;

import static io.beacon.matching.AllowanceTable.BASE;
import static io.beacon.matching.AllowanceTable.QUOTE;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.TradingStatus;

/** Applies the section "Funds commands" of docs/funds.md. */
final class FundsHandler extends CommandHandler {
    static final int NO_ACCOUNT = Integer.MIN_VALUE;

    private final FundsLedger funds;
    private final AllowanceTable allowances;

    FundsHandler(
            PairControls controls, SessionTable sessions, OrderBook book, OutcomeWriter outcomes, FundsLedger funds) {
        super(controls, sessions, book, outcomes);
        this.funds = funds;
        allowances = funds.allowances;
    }

    /** Returns the account whose scan must end before the command is applied, or NO_ACCOUNT. */
    int findAccountToScan(long entry, int issuerId) {
        if (!funds.isEnabled()) {
            return NO_ACCOUNT;
        }
        return switch (EntryRecord.getEntryType(entry)) {
            case QUERY_FUNDS -> findQueriedAccount(entry);
            case RECALL_FUNDS ->
                checkTransfer(entry, issuerId) == NONE && !isRepeat(entry, issuerId)
                        ? findNamedAccount(entry)
                        : NO_ACCOUNT;
            default -> NO_ACCOUNT;
        };
    }

    @Override
    boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator) {
        if (!funds.isEnabled()) {
            return rejectEntry(entry, session, OutcomeReason.FUNDS_CHECK_OFF);
        }
        switch (EntryRecord.getEntryType(entry)) {
            case QUERY_FUNDS -> applyQuery(entry, session);
            case RECONCILE_FUNDS ->
                outcomes.appendAck(entry, session, controls.tryReconcile(EntryRecord.getRelatedId(entry)));
            default -> applyTransfer(entry, session);
        }
        return false;
    }

    private void applyTransfer(long entry, long session) {
        int issuerId = SessionTable.getAccountId(session);
        OutcomeReason reason = checkTransfer(entry, issuerId);
        long ack = outcomes.appendAck(entry, session, reason);
        if (reason == NONE) {
            long transfer = isRepeat(entry, issuerId)
                    ? funds.transfers.getTransfer(issuerId, EntryRecord.getClientOrderId(entry))
                    : moveFunds(entry, issuerId);
            OutcomeWriter.setFundsResult(
                    ack,
                    TransferTable.getEntrySequence(transfer),
                    TransferTable.getMovedBase(transfer),
                    TransferTable.getMovedQuote(transfer));
        }
    }

    /** Returns the stored transfer. */
    private long moveFunds(long entry, int issuerId) {
        allowances.incrementTransferNumber(allowances.findOrAddAccount(issuerId));
        long baseAmount = EntryRecord.getQuantity(entry);
        long quoteAmount = EntryRecord.getPrice(entry);
        if (isGrant(entry)) {
            funds.addFunds(allowances.findOrAddAccount(findNamedAccount(entry)), baseAmount, quoteAmount);
        } else {
            int index = allowances.findAccount(findNamedAccount(entry));
            baseAmount = Math.min(baseAmount, allowances.getFreeAmount(index, BASE));
            quoteAmount = Math.min(quoteAmount, allowances.getFreeAmount(index, QUOTE));
            if (index != NO_RECORD) {
                funds.addFunds(index, -baseAmount, -quoteAmount);
            }
        }
        return funds.transfers.addTransfer(issuerId, entry, outcomes.getEntrySequence(), baseAmount, quoteAmount);
    }

    private OutcomeReason checkTransfer(long entry, int issuerId) {
        if (controls.isUnreconciled()) {
            return OutcomeReason.FUNDS_NOT_RECONCILED;
        }
        int accountId = findNamedAccount(entry);
        if (accountId == NO_ACCOUNT || (accountId == Records.FEE_ACCOUNT_ID && isGrant(entry))) {
            return OutcomeReason.INVALID_ACCOUNT;
        }
        long baseAmount = EntryRecord.getQuantity(entry);
        long quoteAmount = EntryRecord.getPrice(entry);
        if (Math.min(baseAmount, quoteAmount) < 0 || Math.max(baseAmount, quoteAmount) == 0) {
            return OutcomeReason.INVALID_AMOUNT;
        }
        long number = EntryRecord.getClientOrderId(entry);
        long lastNumber = getLastNumber(issuerId);
        if (number < 1 || number > lastNumber + 1) {
            return OutcomeReason.INVALID_TRANSFER_NUMBER;
        }
        if (number <= lastNumber - Records.RETAINED_TRANSFER_COUNT) {
            return OutcomeReason.TRANSFER_EXPIRED;
        }
        if (number <= lastNumber) {
            return TransferTable.matchesEntry(funds.transfers.getTransfer(issuerId, number), entry)
                    ? NONE
                    : OutcomeReason.TRANSFER_MISMATCH;
        }
        if (!isGrant(entry)) {
            return NONE;
        }
        if (controls.getTradingStatus() == TradingStatus.DELISTED) {
            return OutcomeReason.PAIR_DELISTED;
        }
        return funds.canGrant(baseAmount, quoteAmount) ? NONE : OutcomeReason.FUNDS_OVERFLOW;
    }

    private void applyQuery(long entry, long session) {
        int accountId = findQueriedAccount(entry);
        if (accountId == NO_ACCOUNT) {
            rejectEntry(entry, session, OutcomeReason.INVALID_ACCOUNT);
            return;
        }
        int index = allowances.findAccount(accountId);
        long ack = outcomes.appendAck(entry, session, NONE);
        OutcomeWriter.setRelatedId(ack, accountId);
        OutcomeWriter.setFreeFunds(
                ack,
                allowances.getLastTransferNumber(index),
                allowances.getFreeAmount(index, BASE),
                allowances.getFreeAmount(index, QUOTE));
        OutcomeWriter.setFundsResult(
                ack,
                controls.isUnreconciled() ? controls.historyBounds.getGeneration() : 0,
                allowances.getReservedAmount(index, BASE),
                allowances.getReservedAmount(index, QUOTE));
    }

    private int findQueriedAccount(long entry) {
        long position = EntryRecord.getClientOrderId(entry);
        if (position == 0) {
            return findNamedAccount(entry);
        }
        int index = allowances.findPosition(position);
        return index == NO_RECORD ? NO_ACCOUNT : allowances.getAccountId(index);
    }

    private static int findNamedAccount(long entry) {
        long accountId = EntryRecord.getRelatedId(entry);
        return accountId >= 0 && accountId <= Integer.MAX_VALUE ? (int) accountId : NO_ACCOUNT;
    }

    private boolean isRepeat(long entry, int issuerId) {
        return EntryRecord.getClientOrderId(entry) <= getLastNumber(issuerId);
    }

    private long getLastNumber(int issuerId) {
        return allowances.getLastTransferNumber(allowances.findAccount(issuerId));
    }

    private static boolean isGrant(long entry) {
        return EntryRecord.getEntryType(entry) == EntryType.GRANT_FUNDS;
    }
}
