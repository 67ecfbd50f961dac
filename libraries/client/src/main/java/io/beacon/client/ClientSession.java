package io.beacon.client;

import static io.beacon.protocol.ClientOrderTexts.NO_ID;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.GatewayDrainingDecoder;
import io.beacon.protocol.codec.GatewayInfoDecoder;
import io.beacon.protocol.codec.ListPairsEncoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.LoginEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.ReplaySinceEncoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One trading session: it logs in, numbers commands, checks the order of what it receives, and after a failure resumes
 * on the next gateway, which resolves every outstanding command and delivers every missed report. It never resends a
 * command. Used only on the environment's thread; sending and receiving allocate nothing, except for a text identifier.
 *
 * <p>Each send method requires {@link #canSend}, returns the command's request sequence, and takes a tag that comes back
 * with the result.
 */
public final class ClientSession {
    private static final long NO_CURSOR = -1;

    private final ClientContext context;
    private final String apiKey;
    private final boolean cancelOnDisconnect;
    private final int cancelGraceMillis;
    private final SessionListener listener;
    private final FailoverLink link;
    private final GatewaySelector selector;
    private final GatewayDeparture departure;
    private final UnresolvedCommands unresolved = new UnresolvedCommands();
    private final Long2LongHashMap cursorByPairId = new Long2LongHashMap(NO_CURSOR);
    private final Long2LongHashMap cursorTimestampsByPairId = new Long2LongHashMap(Long.MIN_VALUE);
    private int generation;
    private int accountId;
    private int maxUnresolvedCount;
    private long replaySinceNanos;
    private boolean loggedIn;
    /** Whether the current connection's gateway has sent GatewayInfo, and so accepts standby connections. */
    private boolean hasGatewayInfo;

    private int instanceId;

    /** Numbers the logins, so that the registry refuses one that a slow gateway forwards after its successor. */
    private int attemptNumber;

    /** gateways has client addresses, tried in order and cyclically; the session prefers the first */
    public ClientSession(
            ClientContext context,
            List<Address> gateways,
            String apiKey,
            boolean cancelOnDisconnect,
            SessionListener listener) {
        this(context, gateways, apiKey, cancelOnDisconnect, 0, listener);
    }

    /** cancelGraceMillis is how long cancelOnDisconnect waits for the session to resume. */
    public ClientSession(
            ClientContext context,
            List<Address> gateways,
            String apiKey,
            boolean cancelOnDisconnect,
            int cancelGraceMillis,
            SessionListener listener) {
        this.cancelGraceMillis = cancelGraceMillis;
        this.context = context;
        this.apiKey = apiKey;
        this.cancelOnDisconnect = cancelOnDisconnect;
        this.listener = listener;
        this.link = new FailoverLink(context, gateways, context.settings.idleHeartbeatMillis(), new LinkEvents());
        departure = new GatewayDeparture(context, link, unresolved, apiKey, this::getUsedPairIds);
        selector = new GatewaySelector(context, link, unresolved, canMoveWithOrders(), this::getUsedPairIds);
    }

    /** Makes the first login replay the session's acks and reports since timestampNanos. Call it before start. */
    public void setReplaySinceNanos(long timestampNanos) {
        replaySinceNanos = timestampNanos;
    }

    public void start() {
        instanceId = context.environment.getRandom().nextInt(1, Integer.MAX_VALUE);
        link.start();
    }

    public boolean isLoggedIn() {
        return loggedIn;
    }

    /** Returns whether the session is logged in and below the gateway's limit of unresolved commands. */
    public boolean canSend() {
        return !departure.isSendingStopped() && loggedIn && unresolved.getCount() < maxUnresolvedCount;
    }

    public int getUnresolvedCount() {
        return unresolved.getCount();
    }

    /** Returns the generation of the last accepted login, or 0. */
    public int getGeneration() {
        return generation;
    }

    /** Returns 0 before the first login. */
    public int getAccountId() {
        return accountId;
    }

    /** Returns the sequence of the session's last outcome on a pair, or 0. */
    public long getCursor(int pairId) {
        return Math.max(0, cursorByPairId.get(pairId));
    }

    /** Returns the gateway of the current or next connection. */
    public Address getGatewayAddress() {
        return link.getAddress();
    }

    public long sendNewOrder(
            int pairId,
            Side side,
            OrderType orderType,
            SelfTradePrevention selfTradePrevention,
            long clientOrderId,
            long price,
            long quantity,
            long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeNewOrder(
                requestSequence, pairId, side, orderType, selfTradePrevention, clientOrderId, price, quantity);
        link.sendMessage();
        return requestSequence;
    }

    public long sendNewOrder(
            int pairId,
            Side side,
            OrderType orderType,
            SelfTradePrevention selfTradePrevention,
            String clientOrderText,
            long price,
            long quantity,
            long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeNewOrder(requestSequence, pairId, side, orderType, selfTradePrevention, NO_ID, price, quantity)
                .clientOrderText(clientOrderText);
        link.sendMessage();
        return requestSequence;
    }

    public long sendCancel(int pairId, long clientOrderId, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeCancel(requestSequence, pairId, clientOrderId);
        link.sendMessage();
        return requestSequence;
    }

    public long sendCancel(int pairId, String clientOrderText, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeCancel(requestSequence, pairId, NO_ID).clientOrderText(clientOrderText);
        link.sendMessage();
        return requestSequence;
    }

    /** quantity is the new total, including what has been filled. newClientOrderId 0 keeps the identifier. */
    public long sendReplace(
            int pairId, long clientOrderId, long newClientOrderId, long price, long quantity, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeReplace(requestSequence, pairId, clientOrderId, newClientOrderId, price, quantity);
        link.sendMessage();
        return requestSequence;
    }

    /** An empty newClientOrderText keeps the identifier. */
    public long sendReplace(
            int pairId, String clientOrderText, String newClientOrderText, long price, long quantity, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeReplace(requestSequence, pairId, NO_ID, newClientOrderText.isEmpty() ? 0 : NO_ID, price, quantity)
                .clientOrderText(clientOrderText)
                .newClientOrderText(newClientOrderText);
        link.sendMessage();
        return requestSequence;
    }

    /** Side NONE cancels both sides. */
    public long sendMassCancel(int pairId, Side side, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.message
                .beginMessage(context.massCancel)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .side(side);
        link.sendMessage();
        return requestSequence;
    }

    public long sendCancelAllAfter(int pairId, int timeoutMillis, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.message
                .beginMessage(context.cancelAllAfter)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .timeoutMillis(timeoutMillis);
        link.sendMessage();
        return requestSequence;
    }

    /** clientOrderId 0 lists all open orders of the account on the pair. */
    public long sendListOrders(int pairId, long clientOrderId, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeListOrders(requestSequence, pairId, clientOrderId);
        link.sendMessage();
        return requestSequence;
    }

    public long sendListOrders(int pairId, String clientOrderText, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeListOrders(requestSequence, pairId, NO_ID).clientOrderText(clientOrderText);
        link.sendMessage();
        return requestSequence;
    }

    /** Sends a market buy that spends at most quoteAmount, and buys at most quantity. */
    public long sendQuoteMarketOrder(
            int pairId,
            SelfTradePrevention selfTradePrevention,
            long clientOrderId,
            long quantity,
            long quoteAmount,
            long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeQuoteMarketOrder(
                requestSequence, pairId, selfTradePrevention, clientOrderId, quantity, quoteAmount);
        link.sendMessage();
        return requestSequence;
    }

    public long sendQuoteMarketOrder(
            int pairId,
            SelfTradePrevention selfTradePrevention,
            String clientOrderText,
            long quantity,
            long quoteAmount,
            long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.encodeQuoteMarketOrder(requestSequence, pairId, selfTradePrevention, NO_ID, quantity, quoteAmount)
                .clientOrderText(clientOrderText);
        link.sendMessage();
        return requestSequence;
    }

    /** Sends one of the four commands of docs/funds.md, whose clientOrderId is number and whose relatedId is targetId. */
    public long sendFundsCommand(
            int pairId, EntryType entryType, long number, long targetId, long baseAmount, long quoteAmount, long tag) {
        long requestSequence = addCommand(pairId, tag);
        context.message
                .beginMessage(context.fundsCommand)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .entryType(entryType)
                .number(number)
                .targetId(targetId)
                .baseAmount(baseAmount)
                .quoteAmount(quoteAmount);
        link.sendMessage();
        return requestSequence;
    }

    /** Asks for the pairs. The request is lost if the connection ends before the answer. */
    public void requestPairList() {
        if (!loggedIn) {
            throw new IllegalStateException("cannot list pairs: the session is not logged in");
        }
        context.message.beginMessage(new ListPairsEncoder());
        link.sendMessage();
    }

    /** Closes the current connection and resumes on the next gateway. Has no effect between connections. */
    public void reconnect() {
        link.failOver("reconnect requested");
        selector.preferCurrentGateway();
    }

    /** Stops or resumes reading from the current connection. The gateway disconnects a session that falls far behind. */
    public void setReadPaused(boolean paused) {
        link.setReadPaused(paused);
    }

    /** Ends the session. The listener receives no further event. */
    public void close() {
        loggedIn = false;
        departure.cancelMove();
        link.close();
    }

    private long addCommand(int pairId, long tag) {
        if (!canSend()) {
            throw new IllegalStateException("cannot send: loggedIn=" + loggedIn + ", unresolvedCount="
                    + unresolved.getCount() + ", maxUnresolvedCount=" + maxUnresolvedCount);
        }
        if (unresolved.getCount() == 0) {
            link.recordWaitStart();
        }
        return unresolved.addCommand(pairId, tag);
    }

    private void sendLogin() {
        if (replaySinceNanos > 0) {
            context.message.beginMessage(new ReplaySinceEncoder()).timestampNanos(replaySinceNanos);
            link.sendMessage();
        }
        Map<Integer, Long> cursors = collectResumeCursors();
        LoginEncoder login = context.message
                .beginMessage(new LoginEncoder())
                .cancelOnDisconnect(cancelOnDisconnect ? BooleanType.TRUE : BooleanType.FALSE)
                .previousGeneration(generation)
                .firstUnresolvedRequestSequence(unresolved.getFirstRequestSequence())
                .unresolvedCount(unresolved.getCount())
                .instanceId(instanceId)
                .attemptNumber(++attemptNumber)
                .completeCursors(BooleanType.TRUE)
                .requestsGatewayInfo(BooleanType.TRUE)
                .cancelGraceMillis(cancelGraceMillis);
        LoginEncoder.CursorsEncoder group = login.cursorsCount(cursors.size());
        cursors.forEach((pairId, sequence) -> group.next()
                .pairId(pairId)
                .sequence(sequence)
                .timestampNanos(cursorTimestampsByPairId.getOrDefault(pairId.longValue(), Cursors.NO_TIMESTAMP)));
        login.apiKey(apiKey);
        link.sendMessage();
    }

    private Map<Integer, Long> collectResumeCursors() {
        Map<Integer, Long> cursors = new TreeMap<>();
        for (int index = 0; index < unresolved.getCount(); index++) {
            cursors.put(unresolved.getPairId(index), 0L);
        }
        cursorByPairId.forEachLong((pairId, sequence) -> cursors.put((int) pairId, sequence));
        return cursors;
    }

    private Set<Integer> getUsedPairIds() {
        return collectResumeCursors().keySet();
    }

    private boolean canMoveWithOrders() {
        return !cancelOnDisconnect || cancelGraceMillis > 0;
    }

    private void onLoginAccepted(LoginAcceptedDecoder login) {
        if (loggedIn || unresolved.getCount() > 0 || login.generation() <= generation) {
            reportViolation("unexpected LoginAccepted: generation=" + login.generation() + ", previousGeneration="
                    + generation + ", loggedIn=" + loggedIn + ", unresolvedCount=" + unresolved.getCount());
            return;
        }
        addCursors(login);
        generation = login.generation();
        accountId = login.accountId();
        replaySinceNanos = 0;
        maxUnresolvedCount = login.maxUnresolvedCount();
        unresolved.restartAt(login.firstRequestSequence());
        loggedIn = true;
        link.recordProgress();
        selector.onLogin();
        if (hasGatewayInfo) {
            link.startMonitoring(apiKey, canMoveWithOrders());
        }
        listener.onLogin(login.sbeRewind());
    }

    private void addCursors(LoginAcceptedDecoder login) {
        IntArrayList pairIds = new IntArrayList();
        for (LoginAcceptedDecoder.CursorsDecoder cursor : login.cursors()) {
            pairIds.addInt(cursor.pairId());
            cursorByPairId.putIfAbsent(cursor.pairId(), cursor.sequence());
        }
        // The message of a 0.3.0 gateway ends here.
        if (!pairIds.isEmpty() && login.limit() < login.buffer().capacity()) {
            LoginAcceptedDecoder.CursorTimestampsDecoder timestamps = login.cursorTimestamps();
            pairIds.forEachInt(pairId -> cursorTimestampsByPairId.putIfAbsent(
                    pairId, timestamps.next().timestampNanos()));
        }
    }

    private void onExecutionReport(ExecutionReportDecoder report) {
        int pairId = report.pairId();
        OutcomeDecoder outcome = report.outcome();
        boolean startsReplay = replaySinceNanos > 0 && !cursorByPairId.containsKey(pairId);
        long cursor = startsReplay ? outcome.previousSessionSequence() : getCursor(pairId);
        if (outcome.previousSessionSequence() != cursor || outcome.sequence() <= cursor) {
            reportViolation("broken chain: pairId=" + pairId + ", cursor=" + cursor + ", sequence=" + outcome.sequence()
                    + ", previousSessionSequence=" + outcome.previousSessionSequence());
            return;
        }
        OutcomeType type = outcome.outcomeType();
        // A resume also replays the acks of another client that used the key in between.
        boolean foreign = !loggedIn && RequestSequences.getGeneration(outcome.requestSequence()) > generation;
        boolean ack = (type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED) && !foreign;
        if (ack && !checkResultOrder(outcome.requestSequence())) {
            return;
        }
        cursorByPairId.put(pairId, outcome.sequence());
        cursorTimestampsByPairId.put(pairId, outcome.timestampNanos());
        // An ack waits for the earlier reports of its own pair only.
        if (!loggedIn || unresolved.getCount() == 0 || unresolved.getPairId(0) == pairId) {
            link.recordProgress();
        }
        if (ack) {
            listener.onAck(unresolved.removeFirst(), report);
            departure.moveIfResolved();
        } else {
            listener.onOrderReport(report);
        }
    }

    private void onRefusal(RefusalDecoder refusal) {
        if (checkResultOrder(refusal.requestSequence())) {
            link.recordProgress();
            listener.onRefusal(unresolved.removeFirst(), refusal);
            departure.moveIfResolved();
        }
    }

    private boolean checkResultOrder(long requestSequence) {
        if (unresolved.getCount() > 0 && requestSequence == unresolved.getFirstRequestSequence()) {
            return true;
        }
        reportViolation("result out of order: requestSequence=" + requestSequence + ", expectedRequestSequence="
                + unresolved.getFirstRequestSequence() + ", unresolvedCount=" + unresolved.getCount());
        return false;
    }

    private void reportViolation(String description) {
        listener.onProtocolViolation(description);
        link.failOver(description);
    }

    private final class LinkEvents implements FailoverLink.Owner {
        @Override
        public void onConnected() {
            hasGatewayInfo = false;
            sendLogin();
        }

        @Override
        public void onFrame(int templateId, DirectBuffer buffer, int offset, int length) {
            switch (templateId) {
                case ExecutionReportDecoder.TEMPLATE_ID ->
                    onExecutionReport(Messages.wrapMessage(context.executionReport, buffer, offset));
                case RefusalDecoder.TEMPLATE_ID -> onRefusal(Messages.wrapMessage(context.refusal, buffer, offset));
                case LoginAcceptedDecoder.TEMPLATE_ID ->
                    onLoginAccepted(Messages.wrapMessage(
                            new LoginAcceptedDecoder(), new UnsafeBuffer(buffer, offset, length), 0));
                case PairListDecoder.TEMPLATE_ID -> listener.onPairList(Pair.wrapPairList(buffer, offset, length));
                case GatewayDrainingDecoder.TEMPLATE_ID -> departure.scheduleMove();
                case GatewayInfoDecoder.TEMPLATE_ID -> {
                    hasGatewayInfo = true;
                    context.recordZone(
                            link.getAddress(),
                            Messages.wrapMessage(new GatewayInfoDecoder(), buffer, offset)
                                    .zone());
                }
                default -> {
                    // A later protocol version may add messages.
                }
            }
        }

        @Override
        public void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text) {
            if (!retryable) {
                close();
                listener.onTerminated(reason, text);
            }
        }

        @Override
        public void onConnectionLost(String cause) {
            loggedIn = false;
            departure.cancelMove();
            listener.onConnectionLost(cause);
        }

        @Override
        public void onTick() {
            if (loggedIn && canMoveWithOrders()) {
                departure.onTick();
            }
            // A move ends the login.
            if (loggedIn) {
                selector.onTick();
            }
        }

        /** The gateway ends a login that makes no progress, and {@link GatewayDeparture} decides about a logged-in session. */
        @Override
        public boolean hasProgressTimeout() {
            return false;
        }

        @Override
        public boolean isWaiting() {
            return !loggedIn || unresolved.getCount() > 0;
        }
    }
}
