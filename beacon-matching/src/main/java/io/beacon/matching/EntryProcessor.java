package io.beacon.matching;

import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;

/** Dispatches an entry by its type, and runs the work that the entry started in slices. */
final class EntryProcessor {
    private final int pairId;
    private final PairControls controls;
    private final SessionTable sessions;
    private final OutcomeWriter outcomes;
    private final IncomingOrder incomingOrder;
    private final AccountScan accountScan;
    private final SessionProcessor sessionProcessor;
    private final CommandProcessor commandProcessor;

    EntryProcessor(int pairId, PairControls controls, SessionTable sessions, OrderBook book, OutcomeWriter outcomes) {
        this.pairId = pairId;
        this.controls = controls;
        this.sessions = sessions;
        this.outcomes = outcomes;
        incomingOrder = new IncomingOrder(book, outcomes);
        accountScan = new AccountScan(book, sessions, outcomes);
        sessionProcessor = new SessionProcessor(sessions, accountScan, outcomes);
        commandProcessor = new CommandProcessor(controls, sessions, book, outcomes, incomingOrder, accountScan);
    }

    /** Returns whether the last started entry is incomplete. */
    boolean isActive() {
        return incomingOrder.isActive() || accountScan.isActive() || sessionProcessor.isActive();
    }

    /** Does the constant-time part of the entry at the address entry, which is not read again afterward. */
    void startEntry(long entry) {
        EntryType type = EntryRecord.getEntryType(entry);
        if (type == EntryType.PAIR_CONFIGURATION) {
            requireSupportedRules(entry);
        }
        outcomes.beginEntry(entry);
        int rawType = EntryRecord.getRawEntryType(entry);
        if (rawType < EntryType.NEW_ORDER.value() || rawType > EntryType.LIST_ORDERS.value()) {
            startControlEntry(type, entry);
            return;
        }
        int sessionIndex = sessionProcessor.admitEntry(entry);
        if (sessionIndex == NO_RECORD) {
            return;
        }
        if (type == EntryType.NEW_ORDER) {
            commandProcessor.applyNewOrder(entry, sessionIndex);
        } else if (type == EntryType.CANCEL) {
            commandProcessor.applyCancel(entry, sessionIndex);
        } else if (type == EntryType.REPLACE) {
            commandProcessor.applyReplace(entry, sessionIndex);
        } else if (type == EntryType.MASS_CANCEL) {
            commandProcessor.applyMassCancel(entry, sessionIndex);
        } else {
            commandProcessor.applyListOrders(entry, sessionIndex);
        }
    }

    /** Continues the incomplete entry for at most workBudget steps, and returns the unused budget. */
    int resumeEntry(int workBudget) {
        int remainingBudget = incomingOrder.resume(workBudget);
        while (remainingBudget > 0 && isActive()) {
            remainingBudget = sessionProcessor.resume(accountScan.resume(remainingBudget));
        }
        return remainingBudget;
    }

    private void startControlEntry(EntryType type, long entry) {
        switch (type) {
            case SESSION_LOGIN -> sessionProcessor.applyLogin(entry);
            case SESSION_FENCE -> sessionProcessor.applyFence(entry);
            case SESSION_END -> sessionProcessor.applyEnd(entry);
            case GATEWAY_LOST -> sessionProcessor.applyGatewayLost(entry);
            default -> outcomes.appendControl(entry, startPairEntry(type, entry));
        }
    }

    /** Returns the reason of the entry's head outcome. */
    private OutcomeReason startPairEntry(EntryType type, long entry) {
        switch (type) {
            case PAIR_CONFIGURATION -> controls.applyConfiguration(entry);
            case TRADING_STATUS -> controls.applyTradingStatus(entry);
            case EPOCH_START -> controls.applyEpochStart(entry);
            case CANCEL_ACCOUNT -> startAccountCancel(EntryRecord.getAccountId(entry));
            case SEAL -> {}
            default -> {
                return OutcomeReason.INVALID_ENTRY_TYPE;
            }
        }
        return OutcomeReason.NONE;
    }

    private void startAccountCancel(int accountId) {
        int accountIndex = sessions.findAccount(accountId);
        if (accountIndex != NO_RECORD) {
            accountScan.startAccountCancel(
                    sessions.getAddress(accountIndex), EntryRecord.NO_SIDE, OutcomeReason.OPERATOR);
        }
    }

    private void requireSupportedRules(long entry) {
        int rulesVersion = PairControls.getRulesVersion(entry);
        if (rulesVersion != Records.RULES_VERSION) {
            throw new IllegalStateException("unsupported matching rules: pairId=" + pairId + ", entrySequence="
                    + (outcomes.getEntrySequence() + 1) + ", rulesVersion=" + rulesVersion + ", supportedRulesVersion="
                    + Records.RULES_VERSION);
        }
    }
}
