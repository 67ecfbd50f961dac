package io.beacon.reference;

import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.FundsRulesEntryDecoder;
import io.beacon.protocol.codec.HistoryBreak;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.reference.Allowances.Balance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The section "Funds commands" of docs/funds.md. Each try method either returns the reason for a rejection without any
 * effect, or begins the ack and returns NONE.
 */
final class FundsCommands {
    private static final int STORED_TRANSFER_COUNT = 4_096;

    private record Request(EntryType entryType, int accountId, long baseAmount, long quoteAmount) {}

    private record Transfer(Request request, long movedBase, long movedQuote, long entrySequence) {}

    private final EntryDecoder entry;
    private final Allowances allowances;
    private final AccountScans scans;
    private final OutcomePublisher publisher;
    private final List<Integer> accountIds = new ArrayList<>();
    /** Has a key for each of accountIds. Each value maps transfer numbers to that issuer's last transfers. */
    private final Map<Integer, TreeMap<Long, Transfer>> transfersByAccountId = new HashMap<>();

    private long baseSum;
    private long quoteSum;
    private long historyGeneration;
    private boolean reconciled = true;

    FundsCommands(EntryDecoder entry, Allowances allowances, AccountScans scans, OutcomePublisher publisher) {
        this.entry = entry;
        this.allowances = allowances;
        this.scans = scans;
        this.publisher = publisher;
        addAccount(Allowances.FEE_ACCOUNT_ID);
    }

    boolean isReconciled() {
        return reconciled;
    }

    void onEpochStart(EpochEntryDecoder epochStart) {
        boolean hasBreak = epochStart.historyBreak() == HistoryBreak.RESTORE
                || epochStart.historyBreak() == HistoryBreak.ACCEPTED_LOSS;
        if (hasBreak && epochStart.historyGeneration() > historyGeneration) {
            historyGeneration = epochStart.historyGeneration();
            reconciled = !allowances.isCheckEnabled();
        }
    }

    void applyRules(FundsRulesEntryDecoder rules) {
        boolean wasEnabled = allowances.isCheckEnabled();
        allowances.applyRules(rules);
        if (!wasEnabled && allowances.isCheckEnabled() && rules.enabledEpochNanos() < historyGeneration) {
            reconciled = false;
        }
    }

    void applyCommand(long entrySequence, Session session, TradingStatus status) {
        OutcomeReason reason = tryCommand(entrySequence, session, status);
        if (reason != OutcomeReason.NONE) {
            publisher.beginHead(OutcomeType.REJECTED).reason(reason);
        }
        publisher.publishInChain(session);
    }

    private OutcomeReason tryCommand(long entrySequence, Session session, TradingStatus status) {
        if (session.revoked) {
            return OutcomeReason.KEY_REVOKED;
        }
        if (session.disabled && entry.entryType() != EntryType.QUERY_FUNDS) {
            return OutcomeReason.ACCOUNT_DISABLED;
        }
        if (!allowances.isCheckEnabled()) {
            return OutcomeReason.FUNDS_CHECK_OFF;
        }
        return switch (entry.entryType()) {
            case QUERY_FUNDS -> tryQuery();
            case RECONCILE_FUNDS -> tryReconcile(status);
            default -> tryTransfer(entrySequence, session.accountId, status);
        };
    }

    private OutcomeReason tryTransfer(long entrySequence, int issuerId, TradingStatus status) {
        boolean isGrant = entry.entryType() == EntryType.GRANT_FUNDS;
        long number = entry.clientOrderId();
        long lastNumber = getLastNumber(issuerId);
        if (!reconciled) {
            return OutcomeReason.FUNDS_NOT_RECONCILED;
        }
        if (entry.relatedId() < (isGrant ? 1 : 0) || entry.relatedId() > Integer.MAX_VALUE) {
            return OutcomeReason.INVALID_ACCOUNT;
        }
        if (entry.quantity() < 0 || entry.price() < 0 || (entry.quantity() == 0 && entry.price() == 0)) {
            return OutcomeReason.INVALID_AMOUNT;
        }
        if (number < 1 || number > lastNumber + 1) {
            return OutcomeReason.INVALID_TRANSFER_NUMBER;
        }
        Request request = new Request(entry.entryType(), (int) entry.relatedId(), entry.quantity(), entry.price());
        if (number <= lastNumber) {
            Transfer stored = addAccount(issuerId).get(number);
            if (stored == null) {
                return OutcomeReason.TRANSFER_EXPIRED;
            }
            return stored.request().equals(request) ? beginTransferAck(stored) : OutcomeReason.TRANSFER_MISMATCH;
        }
        if (isGrant && status == TradingStatus.DELISTED) {
            return OutcomeReason.PAIR_DELISTED;
        }
        if (isGrant
                && (request.baseAmount() > Long.MAX_VALUE - baseSum
                        || request.quoteAmount() > Long.MAX_VALUE - quoteSum)) {
            return OutcomeReason.FUNDS_OVERFLOW;
        }
        Map<Long, Transfer> transfers = addAccount(issuerId);
        Transfer transfer = isGrant ? applyGrant(request, entrySequence) : applyRecall(request, entrySequence);
        transfers.put(number, transfer);
        transfers.remove(number - STORED_TRANSFER_COUNT);
        return beginTransferAck(transfer);
    }

    private Transfer applyGrant(Request request, long entrySequence) {
        addAccount(request.accountId());
        addToTotals(request.accountId(), request.baseAmount(), request.quoteAmount());
        return new Transfer(request, request.baseAmount(), request.quoteAmount(), entrySequence);
    }

    private Transfer applyRecall(Request request, long entrySequence) {
        finishScan(request.accountId());
        long movedBase = Math.min(
                request.baseAmount(), allowances.getBase(request.accountId()).getFree());
        long movedQuote = Math.min(
                request.quoteAmount(), allowances.getQuote(request.accountId()).getFree());
        addToTotals(request.accountId(), -movedBase, -movedQuote);
        return new Transfer(request, movedBase, movedQuote, entrySequence);
    }

    private void addToTotals(int accountId, long baseAmount, long quoteAmount) {
        allowances.getBase(accountId).total += baseAmount;
        allowances.getQuote(accountId).total += quoteAmount;
        baseSum += baseAmount;
        quoteSum += quoteAmount;
    }

    private OutcomeReason beginTransferAck(Transfer transfer) {
        publisher
                .beginHead(OutcomeType.ACCEPTED)
                .filledQuantity(transfer.movedBase())
                .remainingQuantity(transfer.movedQuote())
                .orderId(transfer.entrySequence());
        return OutcomeReason.NONE;
    }

    private OutcomeReason tryQuery() {
        long position = entry.clientOrderId();
        if (position < 0 || position > accountIds.size()) {
            return OutcomeReason.INVALID_ACCOUNT;
        }
        if (position == 0 && (entry.relatedId() < 0 || entry.relatedId() > Integer.MAX_VALUE)) {
            return OutcomeReason.INVALID_ACCOUNT;
        }
        int accountId = position == 0 ? (int) entry.relatedId() : accountIds.get((int) position - 1);
        finishScan(accountId);
        Balance base = allowances.getBase(accountId);
        Balance quote = allowances.getQuote(accountId);
        publisher
                .beginHead(OutcomeType.ACCEPTED)
                .relatedId(accountId)
                .quantity(base.getFree())
                .price(quote.getFree())
                .filledQuantity(base.reserved)
                .remainingQuantity(quote.reserved)
                .clientOrderId(getLastNumber(accountId))
                .orderId(reconciled ? 0 : historyGeneration);
        return OutcomeReason.NONE;
    }

    private OutcomeReason tryReconcile(TradingStatus status) {
        if (entry.relatedId() != historyGeneration) {
            return OutcomeReason.HISTORY_MISMATCH;
        }
        if (!reconciled && (status == TradingStatus.OPEN || status == TradingStatus.AUCTION)) {
            return OutcomeReason.PAIR_OPEN;
        }
        reconciled = true;
        publisher.beginHead(OutcomeType.ACCEPTED);
        return OutcomeReason.NONE;
    }

    private void finishScan(int accountId) {
        while (scans.isScanning(accountId)) {
            scans.advanceScan(accountId);
        }
    }

    /** Adds the account to the list if it is missing, and returns its stored transfers. */
    private Map<Long, Transfer> addAccount(int accountId) {
        return transfersByAccountId.computeIfAbsent(accountId, key -> {
            accountIds.add(accountId);
            return new TreeMap<>();
        });
    }

    private long getLastNumber(int issuerId) {
        TreeMap<Long, Transfer> transfers = transfersByAccountId.get(issuerId);
        return transfers == null || transfers.isEmpty() ? 0 : transfers.lastKey();
    }
}
