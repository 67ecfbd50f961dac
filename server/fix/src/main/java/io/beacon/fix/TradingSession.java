package io.beacon.fix;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.util.Objects.requireNonNull;

import io.beacon.cluster.PairIndex;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.gateway.CommandFields;
import io.beacon.gateway.GatewayShard;
import io.beacon.gateway.PairCursor;
import io.beacon.gateway.Session;
import io.beacon.gateway.SessionTransport;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.UnsupportedMessageType;
import quickfix.field.Password;

/**
 * Connects a FIX session to the gateway's session core. It is the core's client: it logs each request before it submits
 * the command, and each result in the same transaction as the message that reports it. The log therefore always holds
 * the exact state for a resume, which the core performs.
 */
final class TradingSession implements FixApplication, SessionTransport {
    private record NumberedCommand(long requestSequence, Request request, long deadlineNanos) {}

    /** The log bytes that a session at its memory limit may have in flight. */
    private static final int LIMITED_WINDOW_BYTES = 4 << 10;

    /** A waiting event with its copy of an outcome. */
    private static final int EVENT_BYTES = 256;

    private final FixSession session;
    private final GatewayShard node;
    private final String apiKey;
    private final boolean cancelOnDisconnect;
    private final int cancelGraceMillis;
    private final LongSupplier positionSource;

    /** Null with cancel-on-disconnect. Otherwise positionSource reads it. */
    private final @Nullable LogonPosition position;

    /** Null with cancel-on-disconnect. */
    private final @Nullable FencingLogin fencingLogin;

    private final TradingState state;
    private final RequestParser parser;
    private final PairListCheck pairListCheck;
    private final ReportEncoder reports;
    private final ListResponses lists;
    private final CommandFields fields = new CommandFields();

    @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the capacity of the largest burst.
    private final Deque<NumberedCommand> durableCommands = new LinkedList<>();

    private final CursorCheck cursorCheck;
    private final UnloggedPairs unloggedPairs;
    private final ImportedPairs importedPairs;
    private final ReportIds reportIds;
    private final PairIndex pairs;
    private final DetailLoader detailLoader;

    /** Events of the core that wait for the memory of their messages. They are charged to the core's buffer budget. */
    @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the capacity of the largest burst.
    private final Deque<Runnable> waitingEvents = new LinkedList<>();

    private @Nullable Session core;

    /** Whether the pairs are fenced, and may not have committed the end of an earlier grace period. */
    private boolean awaitingDeadlines;

    private boolean startDeferred;
    private boolean loginOrdered = true;
    private boolean resuming;
    private long replayedReportCount;

    /** 0 until the core has accepted the login. */
    private int maxUnresolvedCount;

    /** Commands of this login that the core has and has not answered. */
    private int submittedCount;

    /** The rebuilds in waitingEvents. They need the details of every retired ClOrdID, and their undecided outcomes a search. */
    private final Deque<PairRebuild> waitingRebuilds = new ArrayDeque<>(1);

    TradingSession(
            FixSession session,
            int accountId,
            InboundMessage logon,
            LongSupplier positionSource,
            @Nullable LogonPosition position,
            @Nullable FencingLogin fencingLogin,
            GatewayShard node,
            PairIndex pairs,
            FixSettings settings) {
        this.session = session;
        this.node = node;
        this.positionSource = positionSource;
        this.position = position;
        this.fencingLogin = fencingLogin;
        apiKey = logon.getValue(Password.FIELD);
        cancelOnDisconnect = logon.getValue(CustomTags.CANCEL_ON_DISCONNECT).equals("Y");
        cancelGraceMillis = LogonChecks.getCancelGraceMillis(logon);
        state = session.getTradingState();
        cursorCheck =
                new CursorCheck(state, session.getLog(), session.getConnection()::recordProgress, this::applyRebuild);
        unloggedPairs = new UnloggedPairs(state);
        importedPairs = new ImportedPairs(session, node::getCatalog);
        reportIds = new ReportIds(session, pairId -> requireNonNull(core).getFirstAmbiguousSequence(pairId));
        this.pairs = pairs;
        pairListCheck = new PairListCheck(pairs, () -> session.getConnection().schedulePoll());
        parser = new RequestParser(
                session,
                accountId,
                pairs,
                settings,
                state,
                () -> core == null || (core.hasEveryPair() && !pairListCheck.isUnconfirmed()));
        detailLoader =
                new DetailLoader(session.getLog(), state.orders.retiredIds, session.getConnection()::recordProgress);
        lists = new ListResponses(session, pairs, state);
        reports = new ReportEncoder(
                session,
                pairs,
                lists,
                reportIds,
                logon.getValue(CustomTags.INCLUDE_OUTCOMES).equals("Y"));
    }

    @Override
    public boolean hasCancelOnDisconnect() {
        return cancelOnDisconnect;
    }

    @Override
    public boolean pollLoginPosition(boolean keyConfirmed) {
        return position == null || position.pollPosition(keyConfirmed);
    }

    @Override
    public void start() {
        startDeferred = position != null && !position.isKnown();
        if (startDeferred) {
            return;
        }
        closeFencingLogin();
        cursorCheck.startLogin();
        importedPairs.startLogin();
        pairListCheck.cancelCheck();
        resuming = false;
        awaitingDeadlines = false;
        core = node.openSession(this);
        List<PairCursor> addedCursors =
                unloggedPairs.selectPairs(session.getHistory().restatementDue() ? pairs.listPairs() : List.of());
        core.startLogin(state.createLoginRequest(apiKey, cancelOnDisconnect, cancelGraceMillis, addedCursors));
    }

    @Override
    public boolean canAcceptMessage(InboundMessage message) {
        return state.getUnansweredCount() < maxUnresolvedCount
                && !importedPairs.hasUnexaminedPair()
                && !state.isLastRequestAList()
                && !lists.isSending()
                && detailLoader.tryLoadDetails(message)
                && pairListCheck.checkMessage(message, requireNonNull(core));
    }

    @Override
    public void onMessage(InboundMessage message) throws UnsupportedMessageType {
        for (Request request : parser.parseMessage(message)) {
            state.logRequest(request, session.getLog());
            if (request.isCommand()) {
                NumberedCommand command = new NumberedCommand(
                        state.getNextRequestSequence(),
                        request,
                        requireNonNull(core).computeOrderDeadlineNanos(request.pairId));
                session.getLog().runWhenDurable(() -> {
                    durableCommands.addLast(command);
                    submitCommands();
                });
            }
            state.applyRequest(request, reports);
        }
    }

    @Override
    public boolean poll() {
        boolean loginStarted = startDeferred && requireNonNull(position).isKnown();
        if (loginStarted) {
            startDeferred = false;
            session.runUnlessClosing(this::start);
        }
        if (awaitingDeadlines && core != null && !core.isClosed() && !core.hasRunningDeadline()) {
            awaitingDeadlines = false;
            session.getLogonAnswer().onDeadlinesStopped();
        }
        if (isLoginOutdated()) {
            endOutdatedLogin();
        }
        if (cursorCheck.isLoginInvalid() && waitingEvents.isEmpty()) {
            closeLogin();
            session.runUnlessClosing(this::start);
        }
        cursorCheck.searchBacklogs();
        while (!waitingEvents.isEmpty() && canRunEvent()) {
            session.runUnlessClosing(waitingEvents.removeFirst());
        }
        if (lists.isSending() && !session.isWritingCheckpoint()) {
            session.runUnlessClosing(lists::sendMessages);
        }
        return submitCommands() || loginStarted;
    }

    @Override
    public boolean isSending() {
        return lists.isSending() || !waitingEvents.isEmpty() || resuming;
    }

    @Override
    public boolean isSendingList() {
        return lists.isSending();
    }

    @Override
    public long getListMessageCount() {
        return lists.getSentMessageCount();
    }

    @Override
    public long getReplayedReportCount() {
        return replayedReportCount;
    }

    @Override
    public boolean isReadingLog() {
        return detailLoader.isReadingLog() || cursorCheck.isReadingLog();
    }

    /** FIX heartbeats detect a dead client, so the core's timeouts apply neither to an idle session nor to a resume. */
    @Override
    public void onTick() {
        if (core != null) {
            core.recordInput();
        } else if (fencingLogin != null) {
            fencingLogin.onTick();
        }
        if (isLoginOutdated() || cursorCheck.isLoginInvalid()) {
            session.getConnection().schedulePoll();
        }
        if (resuming) {
            requireNonNull(core).recordLoginProgress();
        }
    }

    @Override
    public long getHeapBytes() {
        long rebuildBytes = 0;
        for (PairRebuild rebuild : waitingRebuilds) {
            rebuildBytes += rebuild.getHeapBytes();
        }
        return rebuildBytes + cursorCheck.getHeapBytes() + unloggedPairs.getHeapBytes();
    }

    @Override
    public void close() {
        closeFencingLogin();
        closeLogin();
    }

    private void closeFencingLogin() {
        if (fencingLogin != null) {
            fencingLogin.close();
        }
    }

    private void closeLogin() {
        detailLoader.closeReader();
        cursorCheck.closeReader();
        if (core != null) {
            core.close();
        }
    }

    @Override
    public boolean ordersLogins() {
        return true;
    }

    /** The registry compares it only with a login over another protocol. */
    @Override
    public long getLoginPosition() {
        return loginOrdered ? positionSource.getAsLong() : Long.MAX_VALUE;
    }

    @Override
    public long selectLoginNonce(long positiveRandomNonce) {
        return loginOrdered
                ? LogonOrder.createLoginNonce(session.getLog().getWriterEpoch(), positiveRandomNonce | 1)
                : positiveRandomNonce;
    }

    @Override
    public OptionalLong selectReplayCursor(
            PairCursor requested, PairCursor chainEnd, long firstAmbiguousSequence, long maxTimestampDecreaseNanos) {
        unloggedPairs.recordChainEnd(chainEnd);
        return OptionalLong.of(
                cursorCheck.selectReplayCursor(requested, chainEnd, firstAmbiguousSequence, maxTimestampDecreaseNanos));
    }

    @Override
    public boolean hasCompleteCursors() {
        return true; // A command is submitted only after the log has its request.
    }

    /** If no other login lies between this one and the log's last, the log knows every grace period, so the answer need not wait for a pair. */
    @Override
    public void onGenerationAssigned(int generation) {
        if (!cancelOnDisconnect
                && generation == state.getGeneration() + 1
                && !session.getHistory().gracePeriodPossible()) {
            session.runUnlessClosing(session.getLogonAnswer()::releaseAnswer);
        }
    }

    @Override
    public void onPairsFenced() {
        resuming = true;
        session.runUnlessClosing(() -> {
            if (requireNonNull(core).hasRunningDeadline()) {
                session.setHistory(session.getHistory().withGracePeriodPossible(true));
            }
            awaitingDeadlines = session.getHistory().gracePeriodPossible();
            session.getLogonAnswer().releaseAnswer();
        });
    }

    @Override
    public boolean isLoginAnswered() {
        // Without CancelOnDisconnect, the answer can precede the fences.
        return (resuming || !cancelOnDisconnect) && session.getLogonAnswer().isReleased();
    }

    @Override
    public void sendLoginAccepted(Session accepted, List<PairCursor> cursors) {
        resuming = false;
        if (importedPairs.hasUnexaminedPair()) { // cursors may have the end of that pair's chain.
            cursorCheck.invalidateLogin();
            session.getConnection().schedulePoll();
        }
        session.runUnlessClosing(cursorCheck::finishRebuilds);
        if (session.getHistory().restatementDue()) {
            addEvent(() -> restateOrders(state.listLiveOrders(order -> true), 0));
        }
        addEvent(() -> {
            List<PairCursor> newCursors = new ArrayList<>(cursors);
            newCursors.addAll(unloggedPairs.takeChainEnds());
            LoginRecord login = new LoginRecord(accepted.getNextRequestSequence(), newCursors);
            login.encodeLogin(session.getLog().beginRecord(RecordType.CORE_LOGIN));
            state.applyLogin(login);
            importedPairs.recordRestatement();
            maxUnresolvedCount = accepted.getMaxUnresolvedCount();
        });
    }

    @Override
    public void sendReport(int pairId, int partitionId, long epoch, DirectBuffer source, int offset) {
        replayedReportCount += resuming ? 1 : 0;
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[OUTCOME_LENGTH]);
        buffer.putBytes(0, source, offset, OUTCOME_LENGTH);
        OutcomeDecoder outcome = new OutcomeDecoder().wrap(buffer, 0);
        Runnable reportAction = () -> reportOutcome(pairId, partitionId, epoch, outcome);
        if (cursorCheck.checkOutcome(pairId, new PairRebuild.ReplayedOutcome(outcome, reportAction))) {
            addEvent(reportAction);
        }
    }

    private void reportOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        if (unloggedPairs.skipsOutcome(pairId, outcome)) {
            return;
        }
        RecordBuffer record = session.getLog()
                .beginRecord(RecordType.OUTCOME)
                .writeInt(pairId)
                .writeBytes(outcome.buffer(), 0, OUTCOME_LENGTH);
        long historyTag = reportIds.selectOrderTag(pairId, outcome);
        if (historyTag != 0) {
            record.writeLong(historyTag);
        }
        OutcomeType type = outcome.outcomeType();
        if (type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED) {
            recordResult();
        }
        reports.setOutcome(pairId, partitionId, epoch, outcome.buffer(), 0);
        state.applyOutcome(pairId, outcome, historyTag, reports);
        reports.clearSource();
    }

    @Override
    public void sendRefusal(long requestSequence, RefusalReason reason, boolean retryable) {
        addEvent(() -> {
            session.getLog().beginRecord(RecordType.REFUSAL).writeLong(requestSequence);
            recordResult();
            reports.setRefusal(requestSequence);
            state.applyRefusal(
                    requestSequence, new Failure(reason.name(), retryable, "the request had no effect"), reports);
        });
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean retryable, String text) {
        if (reason == DisconnectReason.SUPERSEDED && requireNonNull(core).getGeneration() == 0) {
            // A later logon has fenced the log, and the commit fails. If it succeeds, the registry's nonce is
            // that of this logon's previous login, or of an epoch that the log has lost.
            session.runUnlessClosing(() -> session.getLog().runWhenDurable(() -> {
                loginOrdered = false;
                session.runUnlessClosing(this::start);
            }));
            return;
        }
        session.runUnlessClosing(() -> session.logOut(new Failure(reason.name(), retryable, text).formatText()));
    }

    @Override
    public long getQueuedBytes() {
        return session.getQueuedBytes() + (long) EVENT_BYTES * waitingEvents.size() + cursorCheck.getBacklogBytes();
    }

    /** Returns whether the accepted login lacks an imported pair, and has answered every request. */
    private boolean isLoginOutdated() {
        return maxUnresolvedCount > 0
                && importedPairs.hasUnexaminedPair()
                && state.getUnansweredCount() == 0
                && !lists.isSending();
    }

    /** The end of a login triggers cancel-on-disconnect, which the client must learn of. Any other connection continues. */
    private void endOutdatedLogin() {
        maxUnresolvedCount = 0;
        if (cancelOnDisconnect) {
            requireNonNull(core)
                    .disconnect(
                            DisconnectReason.UNAVAILABLE,
                            "the cluster has recovered a pair after a restore; the next logon restates the open orders");
        } else {
            cursorCheck.invalidateLogin();
        }
    }

    /** One order of another account can cause a report for each open order, which together may exceed the memory budget. */
    private void addEvent(Runnable event) {
        if (cursorCheck.isLoginInvalid()) {
            return;
        }
        if (waitingEvents.isEmpty() && canRunEvent()) {
            session.runUnlessClosing(event);
        } else {
            waitingEvents.addLast(event);
            session.getConnection().schedulePoll();
        }
    }

    private boolean canRunEvent() {
        return !session.isWritingCheckpoint()
                && (waitingRebuilds.isEmpty()
                        || (detailLoader.tryLoadAllDetails()
                                && cursorCheck.tryDecideOutcomes(waitingRebuilds.getFirst())))
                && hasMemoryForEvent();
    }

    private boolean hasMemoryForEvent() {
        return session.getLog().getUncommittedBytes() < LIMITED_WINDOW_BYTES || !session.isBufferLimited();
    }

    private void applyRebuild(PairRebuild rebuild) {
        if (!cursorCheck.isLoginInvalid()) {
            waitingRebuilds.addLast(rebuild);
            addEvent(() -> prependCorrections(waitingRebuilds.removeFirst()));
        }
    }

    /** The cursor changes after the orders, so the next logon repeats an interrupted correction. The unreported outcomes follow it. */
    private void prependCorrections(PairRebuild rebuild) {
        rebuild.undecidedOutcomes
                .descendingIterator()
                .forEachRemaining(unreported -> waitingEvents.addFirst(unreported.reportAction()));
        waitingEvents.addFirst(() -> {
            RecordBuffer record = session.getLog()
                    .beginRecord(RecordType.CURSOR_CORRECTION)
                    .writeInt(rebuild.pairId)
                    .writeLong(rebuild.lastSequence)
                    .writeLong(rebuild.lastTimestampNanos)
                    .writeLong(rebuild.lastEntrySequence);
            rebuild.unstoredOrders.encodeDigests(record);
            state.unstoredOrders.replacePair(rebuild.pairId, rebuild.unstoredOrders);
            state.correctCursor(
                    rebuild.pairId, rebuild.lastSequence, rebuild.lastTimestampNanos, rebuild.lastEntrySequence);
            session.requestCheckpoint(); // The stored details of retired ClOrdIDs are outdated.
        });
        List<Order> corrections = rebuild.listCorrections();
        for (int index = corrections.size() - 1; index >= 0; index--) {
            Order order = corrections.get(index);
            waitingEvents.addFirst(() -> {
                order.encodeOrder(session.getLog().beginRecord(RecordType.ORDER_CORRECTION));
                state.correctOrder(order);
                reports.sendCorrection(order);
            });
        }
    }

    /** Sends one order for each event, so that the memory limit applies. The next logon repeats an interrupted restatement. */
    private void restateOrders(List<Order> orders, int index) {
        if (index < orders.size()) {
            reports.sendRestatement(orders.get(index));
            waitingEvents.addFirst(() -> restateOrders(orders, index + 1));
        } else {
            reports.sendRestatementEnd(orders.size());
        }
    }

    /** The results before the login is accepted answer commands of earlier logins. */
    private void recordResult() {
        if (maxUnresolvedCount > 0) {
            submittedCount--;
        }
    }

    /** One message can release many commands, so the core's limit is applied here too. Returns whether any was submitted. */
    private boolean submitCommands() {
        int initialCount = durableCommands.size();
        while (!durableCommands.isEmpty() && submittedCount < maxUnresolvedCount) {
            NumberedCommand command = durableCommands.removeFirst();
            Request request = command.request();
            fields.reset(request.getEntryType(), command.requestSequence(), request.pairId);
            fields.side = request.side.value();
            fields.orderType = request.orderType.value();
            fields.selfTradePrevention = request.selfTradePrevention.value();
            fields.clientOrderId = request.clientOrderId;
            fields.price = request.price;
            fields.quantity = request.quantity;
            fields.deadlineNanos = command.deadlineNanos();
            if (request.type == Request.QUERY_FUNDS) {
                fields.relatedId = requireNonNull(core).getAccountId();
            } else if (OrderTerms.usesQuoteAmount(request.orderType)) {
                fields.price = 0;
                fields.relatedId = request.price;
            } else if (request.type != Request.NEW_ORDER && request.order != null) {
                fields.relatedId = request.order.orderId;
            }
            submittedCount++;
            requireNonNull(core).submitCommand(fields);
        }
        return durableCommands.size() < initialCount;
    }
}
