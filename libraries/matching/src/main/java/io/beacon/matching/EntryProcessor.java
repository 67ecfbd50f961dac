package io.beacon.matching;

import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.CommandType;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Dispatches an entry by its type, and runs the work that the entry started in slices. */
final class EntryProcessor {
    private static final int NEW_ORDER = EntryType.NEW_ORDER.value();
    private static final int CANCEL = EntryType.CANCEL.value();
    private static final int CONTINUATION = EntryType.CONTINUATION.value();
    private static final int MAX_ROUTINE_TYPE = EntryType.LIST_ORDERS.value();

    private final int pairId;
    private final PairControls controls;
    private final SessionTable sessions;
    private final OrderBook book;
    private final OutcomeWriter outcomes;
    private final PageStore store;
    private final IncomingOrder incomingOrder;
    private final AccountScans scans;
    private final PrecedingReports precedingReports;
    private final ReferenceQuotes quotes;
    private final SessionProcessor sessionProcessor;
    private final SessionDeadlines deadlines;
    private final DeadlineExpiry expiry;
    private final SessionRegistry registry;
    private final NewOrderHandler newOrderHandler;
    private final CancelHandler cancelHandler;
    private final FundsLedger funds;
    private final Uncross uncross;
    private final FundsHandler fundsHandler;
    private final PendingContinuations continuations;
    /** By entry type, and null for an entry that is not a command. */
    private final CommandHandler[] handlers = new CommandHandler[EntryType.CANCEL_ALL_AFTER.value() + 1];

    private @Nullable EntryPrefetcher prefetcher;

    /** Whether the entry of the last {@link #startEntry} has exactly the continuations that it counts. */
    private boolean continuationsValid;

    EntryProcessor(
            int pairId,
            PageStore store,
            PairControls controls,
            SessionTable sessions,
            SessionPairSets pairSets,
            SessionDeadlines deadlines,
            OrderBook book,
            AccountScans scans,
            FundsLedger funds,
            Uncross uncross,
            PendingContinuations continuations,
            OutcomeWriter outcomes) {
        this.continuations = continuations;
        this.pairId = pairId;
        this.controls = controls;
        this.sessions = sessions;
        this.book = book;
        this.outcomes = outcomes;
        this.store = store;
        this.scans = scans;
        this.funds = funds;
        this.uncross = uncross;
        this.deadlines = deadlines;
        expiry = new DeadlineExpiry(controls, sessions, deadlines, scans, outcomes);
        fundsHandler = new FundsHandler(controls, sessions, book, outcomes, funds);
        precedingReports = new PrecedingReports(controls, sessions, book, scans, fundsHandler);
        quotes = new ReferenceQuotes(controls, book, scans);
        incomingOrder = new IncomingOrder(controls, book, scans, quotes, precedingReports, outcomes);
        sessionProcessor = new SessionProcessor(controls, sessions, deadlines, scans, outcomes);
        registry = new SessionRegistry(sessions, pairSets, outcomes);
        newOrderHandler = new NewOrderHandler(controls, sessions, book, outcomes, incomingOrder);
        cancelHandler = new CancelHandler(controls, sessions, book, outcomes);
        handlers[NEW_ORDER] = newOrderHandler;
        handlers[CANCEL] = cancelHandler;
        Arrays.fill(handlers, EntryType.GRANT_FUNDS.value(), EntryType.RECONCILE_FUNDS.value() + 1, fundsHandler);
        handlers[EntryType.CANCEL_ALL_AFTER.value()] =
                new CancelAllAfterHandler(controls, sessions, book, outcomes, deadlines);
        handlers[EntryType.REPLACE.value()] = new ReplaceHandler(controls, sessions, book, outcomes, incomingOrder);
        handlers[EntryType.MASS_CANCEL.value()] = new MassCancelHandler(controls, sessions, book, outcomes, scans);
        handlers[EntryType.LIST_ORDERS.value()] = new ListOrdersHandler(controls, sessions, book, outcomes, scans);
    }

    /** Must follow each change of the rules version. */
    void selectPageLayout() {
        if (controls.getRulesVersion() >= 4) {
            store.enableShortPages();
        }
    }

    /** Returns whether the last started entry is incomplete. */
    boolean isActive() {
        return precedingReports.isActive()
                || expiry.isHoldingEntry()
                || expiry.isActive()
                || incomingOrder.isActive()
                || scans.isActive()
                || sessionProcessor.isActive()
                || registry.isActive()
                || uncross.isActive();
    }

    /** Returns whether the current entry has had no effect yet, except for an expiry. */
    boolean isBeforeOwnEffect() {
        return expiry.isHoldingEntry();
    }

    /** Returns whether that expiry is also complete. */
    boolean isAfterExpiry() {
        return expiry.isHoldingEntry() && !expiry.isActive();
    }

    /** Applies up to entryCount entries from the address firstEntry, until a short page must grow. Returns the unused budget. */
    int applyEntries(long firstEntry, int entryCount, int workBudget) {
        store.growShortPages();
        if (prefetcher == null && store.getSizeBytes() >= EntryPrefetcher.MIN_STATE_BYTES) {
            prefetcher = new EntryPrefetcher(store.getAllocator(), sessions, book);
        }
        if (prefetcher != null) {
            prefetcher.prefetchEntries(firstEntry, entryCount, outcomes.getEntrySequence() + 1);
        }
        int remainingBudget = workBudget;
        int position = 0;
        while (position < entryCount && remainingBudget > 0 && !store.isGrowthRequested()) {
            int endPosition = position + Math.min(entryCount - position, remainingBudget);
            int nextPosition = book.scanQueue.isEmpty() && continuations.isEmpty()
                    ? startRoutineCommands(firstEntry, position, endPosition, EntryRecord.TYPE_AND_COUNT_MASK)
                    : position;
            if (nextPosition == position && book.scanQueue.isEmpty()) {
                nextPosition = startExtendedCommandsOutOfLine(firstEntry, position, endPosition);
            }
            if (nextPosition == position) {
                startEntry(firstEntry + (long) nextPosition++ * Records.ENTRY_LENGTH);
            }
            remainingBudget = resumeEntry(remainingBudget - (nextPosition - position));
            position = nextPosition;
        }
        return remainingBudget;
    }

    /** Continues the incomplete entry for at most workBudget steps, and returns the unused budget. */
    int resumeEntry(int workBudget) {
        int remainingBudget = expiry.isHoldingEntry() ? resumeHeldEntry(workBudget) : workBudget;
        remainingBudget = incomingOrder.resume(
                precedingReports.isActive() ? resumeHeldCommand(remainingBudget) : remainingBudget);
        while (remainingBudget > 0 && isActive()) {
            remainingBudget = sessionProcessor.resume(scans.resume(registry.resume(uncross.resume(remainingBudget))));
            remainingBudget = expiry.resume(remainingBudget);
        }
        return remainingBudget;
    }

    /**
     * Starts commands of known sessions until one has work left, and returns the position of the first entry that it has not
     * started. All other cases are outside this method, which keeps it within the JIT's inlining limit.
     *
     * @param typeMask selects the bytes of an entry's first word that together must equal the entryType of such a command
     */
    private int startRoutineCommands(long firstEntry, int startPosition, int endPosition, long typeMask) {
        for (int position = startPosition; position < endPosition; position++) {
            long entry = firstEntry + (long) position * Records.ENTRY_LENGTH;
            long type = NativeMemory.getLong(entry) & typeMask;
            int sessionIndex = sessions.findCachedSession(EntryRecord.getSessionId(entry));
            if (type == 0
                    || type > MAX_ROUTINE_TYPE
                    || sessionIndex == NO_RECORD
                    || EntryRecord.getTimestampNanos(entry) >= deadlines.getEarliestNanos()) {
                return position;
            }
            long session = sessions.getAddress(sessionIndex);
            if (!sessions.tryAdmitRoutineCommand(entry, sessionIndex, session)) {
                return position;
            }
            outcomes.beginEntry(entry);
            long locator = prefetcher != null && prefetcher.hasLocators()
                    ? prefetcher.getLocator(position)
                    : book.locateKey(EntryRecord.getAccountId(entry), EntryRecord.getClientOrderId(entry));
            if (applyCommand((int) type, entry, sessionIndex, session, locator) || store.isGrowthRequested()) {
                return position + 1;
            }
        }
        return endPosition;
    }

    /** Does the same for commands with valid continuations, and for those continuations. */
    private int startExtendedCommandsOutOfLine(long firstEntry, int startPosition, int endPosition) {
        for (int position = startPosition; position < endPosition; position++) {
            long entry = firstEntry + (long) position * Records.ENTRY_LENGTH;
            if (tryAddContinuation(entry)) {
                continue;
            }
            if (!continuations.completesCommand(entry)
                    || startRoutineCommands(firstEntry, position, position + 1, EntryRecord.TYPE_MASK) == position) {
                return position;
            }
            continuations.discardEntries();
            if (isActive() || store.isGrowthRequested()) {
                return position + 1;
            }
        }
        return endPosition;
    }

    private boolean tryAddContinuation(long entry) {
        if (EntryRecord.getRawEntryType(entry) != CONTINUATION
                || controls.getRulesVersion() < Continuations.FIRST_RULES_VERSION) {
            return false;
        }
        outcomes.beginEntry(entry);
        continuations.addEntry(entry);
        return true;
    }

    /** Does the constant-time part of any entry, which is not read again afterward. */
    private void startEntry(long entry) {
        if (EntryRecord.getEntryType(entry) == EntryType.PAIR_CONFIGURATION) {
            requireSupportedRules(entry);
        }
        if (tryAddContinuation(entry)) {
            return;
        }
        outcomes.beginEntry(entry);
        continuationsValid = continuations.finishCommand(entry);
        if (!expiry.tryHoldEntry(entry, isCommand(EntryRecord.getRawEntryType(entry)))) {
            dispatchEntry(entry);
        }
    }

    /** Returns 0 unless it has released the entry. A listener reads the expired orders before the entry changes the book. */
    private int resumeHeldEntry(int workBudget) {
        int remainingBudget = workBudget;
        while (remainingBudget > 0 && expiry.isActive()) {
            remainingBudget = scans.resume(expiry.resume(remainingBudget));
        }
        if (remainingBudget == 0 || (remainingBudget < workBudget && scans.hasCancellationListener())) {
            return 0;
        }
        dispatchEntry(expiry.releaseEntry());
        return remainingBudget - 1;
    }

    private boolean isCommand(int type) {
        return type < handlers.length && handlers[type] != null;
    }

    private void dispatchEntry(long entry) {
        int type = EntryRecord.getRawEntryType(entry);
        if (!isCommand(type)) {
            startControlEntry(EntryRecord.getEntryType(entry), entry);
            return;
        }
        int sessionIndex = sessionProcessor.findOrAddSession(entry);
        long session = sessions.getAddress(sessionIndex);
        if (!sessionProcessor.admitEntry(entry, sessionIndex, session)) {
            return;
        }
        if (SessionTable.isRevoked(session)) {
            handlers[type].rejectEntry(entry, session, OutcomeReason.KEY_REVOKED);
        } else if (SessionTable.isDisabled(session)
                && CommandType.needsEnabledAccount(EntryRecord.getEntryType(entry))) {
            handlers[type].rejectEntry(entry, session, OutcomeReason.ACCOUNT_DISABLED);
        } else if (!continuationsValid && controls.getRulesVersion() >= Continuations.FIRST_RULES_VERSION) {
            handlers[type].rejectEntry(entry, session, OutcomeReason.INVALID_CONTINUATION);
        } else if (!continuationsValid && controls.getRulesVersion() == Continuations.FIRST_RULES_VERSION - 1) {
            // A gateway can learn of the finalization before the owner does.
            handlers[type].rejectEntry(entry, session, OutcomeReason.PAIR_NOT_CONFIGURED);
        } else {
            precedingReports.holdCommand(entry, sessionIndex);
        }
    }

    /** Two tests are faster than a virtual call with an unpredictable target. */
    private boolean applyCommand(int type, long entry, int sessionIndex, long session, long locator) {
        if (type == NEW_ORDER) {
            return newOrderHandler.applyCommandOutOfLine(entry, sessionIndex, session, locator);
        }
        return type == CANCEL
                ? cancelHandler.applyCommandOutOfLine(entry, sessionIndex, session, locator)
                : handlers[type].applyCommandOutOfLine(entry, sessionIndex, session, locator);
    }

    private int resumeHeldCommand(int workBudget) {
        int remainingBudget = workBudget;
        for (; remainingBudget > 0 && precedingReports.isActive(); remainingBudget--) {
            if (!quotes.tryStep() && (book.scanQueue.isEmpty() || !precedingReports.tryStep())) {
                long entry = precedingReports.releaseCommand();
                int sessionIndex = sessionProcessor.findOrAddSession(entry);
                long session = sessions.getAddress(sessionIndex);
                outcomes.reserveOutcome();
                long locator = book.locateKey(SessionTable.getAccountId(session), EntryRecord.getClientOrderId(entry));
                applyCommand(EntryRecord.getRawEntryType(entry), entry, sessionIndex, session, locator);
            }
        }
        return remainingBudget;
    }

    private void startControlEntry(EntryType type, long entry) {
        switch (type) {
            case SESSION_LOGIN -> registry.applyLogin(entry);
            case SESSION_USE -> registry.applyUse(entry);
            case SESSION_FENCE -> sessionProcessor.applyFence(entry);
            case SESSION_END -> sessionProcessor.applyEnd(entry);
            default -> startOwnerEntry(type, entry);
        }
    }

    private void startOwnerEntry(EntryType type, long entry) {
        controls.historyBounds.recordOwnerEntry(outcomes.getEntrySequence());
        if (type == EntryType.GATEWAY_LOST) {
            sessionProcessor.applyGatewayLost(entry);
        } else {
            outcomes.appendControl(entry, startPairEntry(type, entry));
        }
    }

    /** Returns the reason of the entry's head outcome. */
    private OutcomeReason startPairEntry(EntryType type, long entry) {
        if (type.value() > getLastEntryType().value()) {
            return OutcomeReason.INVALID_ENTRY_TYPE;
        }
        switch (type) {
            case PAIR_CONFIGURATION -> {
                controls.applyConfiguration(entry);
                selectPageLayout();
                controls.historyBounds.recordTimestamp(entry, controls.getRulesVersion());
            }
            case TRADING_STATUS -> {
                if (controls.applyTradingStatus(entry)) {
                    uncross.openPair();
                }
            }
            case UNCROSS -> uncross.startSteps();

            case TRADING_RULES -> controls.applyTradingRules(entry);
            case FUNDS_RULES -> funds.applyRules(entry);
            case EPOCH_START -> {
                controls.applyEpochStart(entry);
                if (controls.historyBounds.tryRaiseGeneration(entry, outcomes.getEntrySequence())
                        && funds.isEnabled()) {
                    controls.requireReconciliation();
                }
                controls.historyBounds.applyEpochStart(
                        entry, outcomes.getOutcomeSequence() + 1, controls.getRulesVersion());
            }
            case CANCEL_ACCOUNT -> startAccountCancel(EntryRecord.getAccountId(entry));
            case REVOKE_SESSION -> sessionProcessor.startRevocation(entry);
            case DISABLE_SESSION -> sessionProcessor.setSessionDisabled(entry, true);
            case ENABLE_SESSION -> sessionProcessor.setSessionDisabled(entry, false);
            case ACCESS_REVISION -> controls.applyAccessRevision(entry);
            case CONTINUE_SCANS -> scans.continueQueuedScans();
            case SESSION_TIMEOUT -> expiry.applyTimeout(entry);
            case SEAL -> {}
            default -> {
                return OutcomeReason.INVALID_ENTRY_TYPE;
            }
        }
        return OutcomeReason.NONE;
    }

    /** Returns the highest entryType that the pair's rules version knows. */
    private EntryType getLastEntryType() {
        return switch (controls.getRulesVersion()) {
            case 0, 1 -> EntryType.CANCEL_ACCOUNT;
            case 2 -> EntryType.TRADING_RULES;
            case 3 -> EntryType.ACCESS_REVISION;
            default -> EntryType.CANCEL_ALL_AFTER;
        };
    }

    private void startAccountCancel(int accountId) {
        int accountIndex = sessions.findAccount(accountId);
        if (accountIndex != NO_RECORD) {
            scans.cancelAccountOrders(accountIndex, EntryRecord.NO_SIDE, OutcomeReason.OPERATOR);
        }
    }

    private void requireSupportedRules(long entry) {
        int rulesVersion = PairControls.getRulesVersion(entry);
        if (rulesVersion < 1 || rulesVersion > Records.RULES_VERSION) {
            throw new IllegalStateException("unsupported matching rules: pairId=" + pairId + ", entrySequence="
                    + (outcomes.getEntrySequence() + 1) + ", rulesVersion=" + rulesVersion + ", maxRulesVersion="
                    + Records.RULES_VERSION);
        }
    }
}
