package io.beacon.reference;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.FundsRulesEntryDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RulesEntryDecoder;
import io.beacon.protocol.codec.StatusEntryDecoder;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A direct transcription of docs/matching-rules.md and docs/funds.md for one pair, on library collections. It is the oracle for the
 * production matcher and must share no code with it. Not thread safe.
 */
public final class ReferenceMatcher {
    private final EntryDecoder entry = new EntryDecoder();
    private final CommandContinuations continuations = new CommandContinuations(entry);
    private final Allowances allowances = new Allowances();
    private final OrderBook book = new OrderBook(allowances);
    private final OutcomePublisher publisher = new OutcomePublisher(entry);
    private final AccountScans scans = new AccountScans(book, publisher);
    private final FundsCommands funds = new FundsCommands(entry, allowances, scans, publisher);
    private final CommandProcessor commands =
            new CommandProcessor(entry, continuations, book, allowances, funds, scans, publisher);
    private final Auction auction = new Auction(book, allowances, funds, scans, commands, publisher);
    private final SessionRegistry registry = new SessionRegistry(entry, publisher);
    private final Int2ObjectHashMap<Session> sessionsById = new Int2ObjectHashMap<>();
    /** In the order in which the pair first saw them. */
    private final List<Session> sessions = new ArrayList<>();

    private final Deadlines deadlines = new Deadlines(sessions, scans);
    private final GracePeriods gracePeriods = new GracePeriods(entry, deadlines);

    private long currentEntrySequence;
    private TimestampHistory timestamps = TimestampHistory.EMPTY;
    private int rulesVersion;
    private int rulesRevision;

    /** Applies the entry at offset and returns its outcomes; a duplicate or a continuation has none. */
    public List<byte[]> applyEntry(long entrySequence, DirectBuffer buffer, int offset) {
        List<byte[]> outcomes = new ArrayList<>();
        applyEntry(entrySequence, buffer, offset, (outcomeBuffer, outcomeOffset) -> {
            byte[] outcome = new byte[Records.OUTCOME_LENGTH];
            outcomeBuffer.getBytes(outcomeOffset, outcome);
            outcomes.add(outcome);
        });
        return outcomes;
    }

    /** Applies the entry at offset, which must not change during the call, and passes its outcomes to listener. */
    public void applyEntry(long entrySequence, DirectBuffer buffer, int offset, OutcomeListener listener) {
        entry.wrap(buffer, offset);
        if (entry.entryType() == EntryType.CONTINUATION && rulesVersion >= 6) {
            continuations.addEntry();
            return;
        }
        continuations.beginEntry(rulesVersion);
        publisher.beginEntry(entrySequence, listener);
        currentEntrySequence = entrySequence;
        scans.beginEntry(entrySequence, entry.entryType(), rulesVersion);
        long previousOutcomeSequence = getOutcomeSequence();
        switch (entry.entryType()) {
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL, LIST_ORDERS -> applyCommand(entrySequence);
            case SESSION_LOGIN -> registry.applyLogin(getOrCreateSession());
            case SESSION_USE -> registry.applyUse(getOrCreateSession());
            case SESSION_FENCE -> applySessionFence();
            case SESSION_END -> applySessionEnd();
            case SESSION_TIMEOUT -> applySessionTimeout();
            case CANCEL_ALL_AFTER -> applyCancelAllAfter();
            case UNCROSS -> applyUncross();

            case GATEWAY_LOST -> applyGatewayLost();
            case GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS -> applyFundsCommand(entrySequence);
            case FUNDS_RULES -> applyFundsRules(new FundsRulesEntryDecoder().wrap(buffer, offset));
            case EPOCH_START -> applyEpochStart(new EpochEntryDecoder().wrap(buffer, offset));
            case SEAL -> publisher.publishControl(OutcomeReason.NONE);
            case PAIR_CONFIGURATION -> applyConfiguration(new ConfigurationEntryDecoder().wrap(buffer, offset));
            case TRADING_STATUS -> applyTradingStatus(new StatusEntryDecoder().wrap(buffer, offset));
            case TRADING_RULES -> applyTradingRules(new RulesEntryDecoder().wrap(buffer, offset));
            case CANCEL_ACCOUNT -> applyCancelAccount();
            case REVOKE_SESSION -> applyRevokeSession();
            case CONTINUE_SCANS -> applyContinueScans();
            case DISABLE_SESSION, ENABLE_SESSION, ACCESS_REVISION -> applyAccessEntry();
            case CONTINUATION, SBE_UNKNOWN, NULL_VAL -> publisher.publishControl(OutcomeReason.INVALID_ENTRY_TYPE);
        }
        if (getOutcomeSequence() > previousOutcomeSequence) {
            timestamps = timestamps.addTimestamp(entry.timestampNanos());
        }
    }

    /** Returns the sequence of the last outcome, or 0. */
    public long getOutcomeSequence() {
        return publisher.getOutcomeSequence();
    }

    public long getRestingOrderCount() {
        return book.getOrderCount();
    }

    private void applyCommand(long entrySequence) {
        Session session = getOrCreateSession();
        if (admitCommand(session)) {
            commands.applyCommand(entrySequence, session);
        }
    }

    private void applyFundsCommand(long entrySequence) {
        Session session = getOrCreateSession();
        if (admitCommand(session)) {
            funds.applyCommand(entrySequence, session, commands.getTradingStatus());
        }
    }

    private void applyFundsRules(FundsRulesEntryDecoder rules) {
        publisher.publishControl(rulesVersion < 4 ? OutcomeReason.INVALID_ENTRY_TYPE : OutcomeReason.NONE);
        if (rulesVersion >= 4) {
            boolean wasEnabled = allowances.isCheckEnabled();
            funds.applyRules(rules);
            if (wasEnabled != allowances.isCheckEnabled()) {
                commands.setUncrossing(false);
            }
        }
    }

    private void applyEpochStart(EpochEntryDecoder epochStart) {
        publisher.publishControl(OutcomeReason.NONE);
        funds.onEpochStart(epochStart);
        if (!funds.isReconciled()) {
            commands.setUncrossing(false);
        }
    }

    private void applyUncross() {
        expireDueDeadlines();
        publisher.publishControl(rulesVersion < 4 ? OutcomeReason.INVALID_ENTRY_TYPE : OutcomeReason.NONE);
        if (rulesVersion >= 4) {
            auction.continueUncross();
        }
    }

    private void applyCancelAllAfter() {
        Session session = getOrCreateSession();
        if (!admitCommand(session)) {
            return;
        }
        OutcomeReason reason = OutcomeReason.NONE;
        if (session.revoked) {
            reason = OutcomeReason.KEY_REVOKED;
        } else if (rulesVersion < 4) {
            reason = OutcomeReason.PAIR_NOT_CONFIGURED;
        } else if (entry.quantity() < 0 || entry.quantity() > 3_600_000) {
            reason = OutcomeReason.INVALID_TIMEOUT;
        } else if (entry.quantity() == 0) {
            deadlines.stopCancelDeadline(session.accountId);
        } else {
            deadlines.startCancelDeadline(session.accountId, entry.timestampNanos() + entry.quantity() * 1_000_000);
        }
        publisher
                .beginHead(reason == OutcomeReason.NONE ? OutcomeType.ACCEPTED : OutcomeType.REJECTED)
                .reason(reason);
        publisher.publishInChain(session);
    }

    private Session getOrCreateSession() {
        Session session = sessionsById.get(entry.sessionId());
        if (session == null) {
            session = new Session(entry.sessionId(), entry.accountId());
            sessionsById.put(session.sessionId, session);
            sessions.add(session);
        }
        return session;
    }

    /** Also returns false after it has rejected the command for its continuations, which follows the checks of the session. */
    private boolean admitCommand(Session session) {
        if (!admitRequest(session)) {
            return false;
        }
        boolean permittedWhileDisabled =
                switch (entry.entryType()) {
                    case CANCEL, MASS_CANCEL, LIST_ORDERS, CANCEL_ALL_AFTER, QUERY_FUNDS -> true;
                    default -> false;
                };
        if (continuations.getRejection() == OutcomeReason.NONE
                || session.revoked
                || (session.disabled && !permittedWhileDisabled)) {
            return true;
        }
        publisher.beginHead(OutcomeType.REJECTED).reason(continuations.getRejection());
        publisher.publishInChain(session);
        return false;
    }

    /** Returns false if the entry is superseded or a duplicate. */
    private boolean admitRequest(Session session) {
        if (RequestSequences.getGeneration(entry.requestSequence()) < session.getGeneration()) {
            publisher.publishSuperseded(session, entry.gatewayId());
            return false;
        }
        boolean repeatsFence = rulesVersion >= 5
                && gracePeriods.isAcceptedFence()
                && entry.requestSequence() == session.highestRequestSequence
                && !session.hasLoginEnded();
        if (entry.requestSequence() <= session.highestRequestSequence && !repeatsFence) {
            if (rulesVersion >= 2 && session.hasLoginEnded()) {
                publisher.publishLoginEnded(session, entry.gatewayId());
            }
            return false;
        }
        expireDueDeadlines();
        session.highestRequestSequence = entry.requestSequence();
        session.gatewayId = entry.gatewayId();
        session.cancelOnDisconnect = entry.cancelOnDisconnect() == BooleanType.TRUE;
        return true;
    }

    private void applySessionFence() {
        Session session = getOrCreateSession();
        int previousGeneration = session.getGeneration();
        boolean previousCancelOnDisconnect = session.cancelOnDisconnect;
        boolean previousHasGracePeriod = session.hasGracePeriod();
        if (!admitRequest(session)) {
            return;
        }
        boolean cancelsOrders = rulesVersion >= 5
                ? gracePeriods.applyLoginEntry(session, previousGeneration, previousCancelOnDisconnect)
                : applyFenceUpToVersion4(session, previousCancelOnDisconnect, previousHasGracePeriod);
        TimestampHistory reported =
                rulesVersion < 3 ? TimestampHistory.EMPTY : timestamps.addTimestamp(entry.timestampNanos());
        long orderFlag = book.listOrders(session.accountId).isEmpty() ? 0 : 1;
        long deadlineFlag = session.deadlineRunning ? 1 : 0;
        publisher
                .beginHead(OutcomeType.CONTROL)
                .previousSessionSequence(session.chainEndSequence)
                .clientOrderId(rulesVersion < 5 ? entry.clientOrderId() : deadlineFlag)
                .orderId(rulesVersion < 3 || session.lastLoginNonce != null ? 0 : session.chainEndTimestampNanos)
                .quantity(rulesVersion < 3 ? entry.quantity() : orderFlag)
                .remainingQuantity(reported.largestDecreaseNanos())
                .filledQuantity(reported.highestBeforeDecreaseNanos());
        publisher.publishOutsideChain();
        if (cancelsOrders) {
            scans.cancelSessionOrders(session, OutcomeReason.DISCONNECTED);
        }
    }

    /** Returns whether the session's orders are cancelled. */
    private boolean applyFenceUpToVersion4(
            Session session, boolean previousCancelOnDisconnect, boolean previousHasGracePeriod) {
        boolean hasGracePeriod = rulesVersion >= 4
                && session.cancelOnDisconnect
                && entry.relatedId() >= 1
                && entry.relatedId() <= 60_000;
        boolean wasRunning = session.deadlineRunning;
        boolean cancelsOrders = (previousCancelOnDisconnect && !(previousHasGracePeriod && hasGracePeriod))
                || (wasRunning && !(hasGracePeriod && entry.timestampNanos() < session.deadlineNanos));
        session.deadlineRunning = false;
        if (hasGracePeriod) {
            session.graceGeneration = session.getGeneration();
            session.graceNanos = entry.relatedId() * 1_000_000;
            session.deadlineNanos = wasRunning ? session.deadlineNanos : entry.timestampNanos() + session.graceNanos;
        }
        return cancelsOrders;
    }

    private void applySessionEnd() {
        Session session = getOrCreateSession();
        int previousGeneration = session.getGeneration();
        boolean previousCancelOnDisconnect = session.cancelOnDisconnect;
        if (!admitRequest(session)) {
            return;
        }
        publisher.publishControl(OutcomeReason.NONE);
        if (rulesVersion < 5) {
            disconnectSession(session);
        } else if (gracePeriods.applyLoginEntry(session, previousGeneration, previousCancelOnDisconnect)) {
            scans.cancelSessionOrders(session, OutcomeReason.DISCONNECTED);
        }
    }

    private void applyGatewayLost() {
        expireDueDeadlines();
        publisher.publishControl(OutcomeReason.NONE);
        for (Session session : sessions) {
            if (session.gatewayId != entry.gatewayId() || !session.cancelOnDisconnect) {
                continue;
            }
            if (rulesVersion >= 2 && session.chainEndSequence != 0) {
                session.highestRequestSequence =
                        RequestSequences.createRequestSequence(session.getGeneration(), RequestSequences.MAX_COUNTER);
                publisher.publishLoginEnded(session, session.gatewayId);
            } else if (session.hasGracePeriod()) {
                session.cancelOnDisconnect = false;
            }
            if (rulesVersion < 5) {
                disconnectSession(session);
                continue;
            }
            session.cancelOnDisconnect = false;
            if (entry.quantity() == 1 || gracePeriods.endLogin(session, session.getGeneration())) {
                scans.cancelSessionOrders(session, OutcomeReason.DISCONNECTED);
            }
        }
    }

    private void applySessionTimeout() {
        publisher.publishControl(rulesVersion < 4 ? OutcomeReason.INVALID_ENTRY_TYPE : OutcomeReason.NONE);
        if (rulesVersion >= 5) {
            deadlines.shiftDeadlines(entry.quantity());
        }
        if (rulesVersion >= 4) {
            deadlines.expireDeadlines(entry.price());
        }
    }

    private void expireDueDeadlines() {
        if (rulesVersion >= 5) {
            scans.beginEntry(currentEntrySequence, EntryType.SESSION_TIMEOUT, rulesVersion);
            deadlines.expireDeadlines(entry.timestampNanos());
            scans.beginEntry(currentEntrySequence, entry.entryType(), rulesVersion);
        }
    }

    private void applyContinueScans() {
        publisher.publishControl(rulesVersion < 2 ? OutcomeReason.INVALID_ENTRY_TYPE : OutcomeReason.NONE);
        if (rulesVersion >= 2) {
            if (commands.isDelisted()) {
                scans.cancelAllOrders(OutcomeReason.PAIR_DELISTED);
            } else if (book.hasUnfundedOrders()) {
                scans.cancelAllOrders(OutcomeReason.INSUFFICIENT_FUNDS);
            }
            scans.continueScans();
        }
    }

    private void applyRevokeSession() {
        if (rulesVersion < 2) {
            publisher.publishControl(OutcomeReason.INVALID_ENTRY_TYPE);
            return;
        }
        publisher.publishControl(OutcomeReason.NONE);
        Session session = getOrCreateSession();
        session.revoked = true;
        session.cancelOnDisconnect = false;
        scans.cancelSessionOrders(session, OutcomeReason.KEY_REVOKED);
    }

    private void applyAccessEntry() {
        publisher.publishControl(rulesVersion < 3 ? OutcomeReason.INVALID_ENTRY_TYPE : OutcomeReason.NONE);
        if (rulesVersion >= 3 && entry.entryType() != EntryType.ACCESS_REVISION) {
            getOrCreateSession().disabled = entry.entryType() == EntryType.DISABLE_SESSION;
        }
    }

    private void disconnectSession(Session session) {
        if (session.cancelOnDisconnect) {
            session.cancelOnDisconnect = false;
            if (!session.hasGracePeriod()) {
                scans.cancelSessionOrders(session, OutcomeReason.DISCONNECTED);
                return;
            }
            boolean restarts = entry.entryType() == EntryType.GATEWAY_LOST || entry.relatedId() == 0;
            deadlines.startGracePeriod(
                    session, restarts ? entry.timestampNanos() + session.graceNanos : session.deadlineNanos);
        }
    }

    private void applyConfiguration(ConfigurationEntryDecoder configuration) {
        publisher.publishControl(OutcomeReason.NONE);
        rulesVersion = configuration.rulesVersion();
        commands.setRulesVersion(rulesVersion);
        commands.setLimits(new PairLimits(
                configuration.maxPrice(),
                configuration.minQuantity(),
                configuration.maxQuantity(),
                configuration.maxAccountOrderCount(),
                configuration.maxRestingOrderCount()));
    }

    private void applyTradingStatus(StatusEntryDecoder statusEntry) {
        expireDueDeadlines();
        TradingStatus status = statusEntry.tradingStatus();
        publisher.publishControl(OutcomeReason.NONE);
        boolean isKnown = status == TradingStatus.OPEN
                || status == TradingStatus.CANCEL_ONLY
                || status == TradingStatus.HALTED
                || (status == TradingStatus.AUCTION && rulesVersion >= 4)
                || (status == TradingStatus.DELISTED && rulesVersion >= 2);
        if (isKnown && !commands.isDelisted()) {
            auction.setTradingStatus(status);
        }
    }

    private void applyTradingRules(RulesEntryDecoder rules) {
        publisher.publishControl(rulesVersion < 2 ? OutcomeReason.INVALID_ENTRY_TYPE : OutcomeReason.NONE);
        if (rulesVersion >= 2) {
            commands.setRules(
                    new TradingRules(rules.priceIncrement(), rules.quantityIncrement(), rules.priceBandBasisPoints()));
            if (rules.referenceRevision() > rulesRevision) {
                commands.setReferencePrice(rules.referencePrice());
            }
            rulesRevision = rules.revision();
        }
    }

    private void applyCancelAccount() {
        publisher.publishControl(OutcomeReason.NONE);
        scans.cancelOrders(entry.accountId(), order -> true, OutcomeReason.OPERATOR);
    }
}
