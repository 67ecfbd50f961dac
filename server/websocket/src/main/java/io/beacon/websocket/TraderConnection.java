package io.beacon.websocket;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.DecimalPair;
import io.beacon.gateway.CommandFields;
import io.beacon.gateway.PairCursor;
import io.beacon.gateway.RateLimiter;
import io.beacon.gateway.Session;
import io.beacon.gateway.SessionTransport;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.Handshake;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.PairMessages;
import io.beacon.websocketprotocol.WebSocketStream;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One trader's WebSocket and its session. The session orders results, admits commands and enforces the timeouts. */
final class TraderConnection implements WebSocketStream.Listener, SessionTransport {
    private record InvalidCommand(long requestSequence, MessageException error) {}

    private interface CommandSource {
        CommandFields decodeCommand() throws MessageException;
    }

    /** A pair list is thousands of times larger than its request. */
    private static final int MAX_PAIR_LISTS_PER_SECOND = 10;

    private static final int INVALID_COMMAND_BYTES = 256;

    /** A ping waits behind all unread output, so a client with a long backlog needs pings within it to show that it reads. */
    private static final int PING_INTERVAL_BYTES = 16 << 10;

    private final WebSocketAdapter adapter;
    private final JsonInput input;
    private final JsonOutput output;
    private final WebSocketStream stream;
    private final RateLimiter messageLimiter;
    private final RateLimiter pairListLimiter;
    private final RateLimiter unsolicitedListLimiter;
    /** The errors whose turn in the result order has not come. The session's maxUnresolvedCount bounds them. */
    @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the capacity of the largest burst.
    private final Deque<InvalidCommand> invalidCommands = new LinkedList<>();

    /** Replaces the session's description of the disconnect in progress. */
    private @Nullable MessageException disconnectCause;

    @SuppressWarnings("NullAway.Init") // onConnected precedes every other event.
    private Session session;

    private boolean loggedIn;
    private int listedPairCount;

    /** The pair_count of the login, or 0 without one. */
    private int loginPairCount;

    TraderConnection(WebSocketAdapter adapter) {
        this.adapter = adapter;
        input = adapter.input;
        output = adapter.output;
        long nowNanos = adapter.environment.getMonotonicNanos();
        messageLimiter = new RateLimiter(adapter.settings.maxMessagesPerSecond(), nowNanos);
        pairListLimiter = new RateLimiter(MAX_PAIR_LISTS_PER_SECOND, nowNanos);
        unsolicitedListLimiter = new RateLimiter(MAX_PAIR_LISTS_PER_SECOND, nowNanos);
        stream =
                new WebSocketStream(adapter.environment, Handshake.createForServer(adapter.getMaxMessageBytes()), this);
        stream.setPingIntervalBytes(PING_INTERVAL_BYTES);
    }

    WebSocketStream getStream() {
        return stream;
    }

    @Override
    public void onConnected() {
        // The login timeout starts now, so it also bounds the handshake.
        session = adapter.shard.openSession(this);
    }

    @Override
    public long getAcceptDelayNanos() {
        return Objects.requireNonNull(stream.getConnection()).getAcceptDelayNanos();
    }

    @Override
    public void onText(byte[] bytes, int offset, int length) {
        try {
            recordMessage();
            input.parseMessage(bytes, offset, length);
            String type = input.getString(Field.TYPE);
            switch (type) {
                case "login" -> startLogin();
                case "heartbeat" -> {
                    output.beginMessage("heartbeat").sendMessage(stream);
                    session.recordOutput();
                }
                case "readiness_check" -> {
                    input.requireOnlyFields(EnumSet.of(Field.TYPE, Field.CURSORS));
                    answerReadinessCheck();
                }
                case "list_pairs" -> {
                    input.requireOnlyFields(EnumSet.of(Field.TYPE));
                    answerListPairs();
                }
                default -> submitCommand(type);
            }
        } catch (MessageException e) {
            disconnectForError(e);
        }
    }

    @Override
    public void onControlFrame() {
        try {
            recordMessage();
            session.recordOutput();
        } catch (MessageException e) {
            disconnectForError(e);
        }
    }

    @Override
    public void onRequestedPong() {
        session.recordInput();
    }

    @Override
    public void onInvalidInput(ErrorCode code, String description) {
        disconnectForError(new MessageException(code, null, description));
    }

    @Override
    public void onClosed() {
        session.close();
    }

    @Override
    public boolean tryAdmit(long outputBudgetBytes) {
        return stream.tryAdmit(outputBudgetBytes);
    }

    @Override
    public String describeUnknownPair(int pairId) {
        return "a symbol of cursors is not in the pair list";
    }

    @Override
    public boolean needsEveryPair() {
        return loginPairCount > 0;
    }

    @Override
    public boolean needsEveryPair(DirectBuffer outcome) {
        return getPairCount(outcome, 0) > 0;
    }

    /** Covers an unresolved message whose commands were not sequenced, so that no ack repeats its pair_count. */
    @Override
    public void onPairsFenced() {
        writePairListIfOutdated(loginPairCount);
    }

    @Override
    public void sendLoginAccepted(Session acceptedSession, List<PairCursor> cursors) {
        loggedIn = true;
        output.beginMessage("login_accepted")
                .writeInteger(Field.SESSION_ID, session.getSessionId())
                .writeInteger(Field.ACCOUNT_ID, session.getAccountId())
                .writeInteger(Field.GENERATION, session.getGeneration())
                .writeInteger(Field.MAX_UNRESOLVED_COUNT, session.getMaxUnresolvedCount())
                .beginObject(Field.CURSORS);
        for (PairCursor cursor : cursors) {
            output.writeCursor(adapter.pairs.getPair(cursor.pairId()).getSymbol(), cursor.sequence());
        }
        output.endObject().beginObject(Field.CURSOR_TIMESTAMPS);
        for (PairCursor cursor : cursors) {
            output.writeCursorTimestamp(adapter.pairs.getPair(cursor.pairId()).getSymbol(), cursor.timestampNanos());
        }
        output.endObject().sendMessage(stream);
    }

    @Override
    public void sendReport(int pairId, int partitionId, long epoch, DirectBuffer outcome, int offset) {
        if (!loggedIn) {
            writePairListIfOutdated(getPairCount(outcome, offset));
        }
        adapter.encoder
                .writeReport(adapter.pairs.getPair(pairId), partitionId, epoch, outcome, offset)
                .sendMessage(stream);
    }

    @Override
    public void sendRefusal(long requestSequence, RefusalReason reason, boolean retryable) {
        InvalidCommand invalid = invalidCommands.peekFirst();
        MessageException error = invalid != null && invalid.requestSequence == requestSequence
                ? invalidCommands.removeFirst().error
                : null;
        // An unknown symbol is no error while the gateway's catalog may lack an added pair.
        if (error != null && !retryable) {
            adapter.encoder.beginRefusal(requestSequence).writeError(error);
        } else {
            adapter.encoder.writeRefusal(requestSequence, reason, retryable);
        }
        output.sendMessage(stream);
    }

    @Override
    public void probeClient() {
        stream.sendPing();
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean retryable, String text) {
        output.beginMessage("disconnect");
        if (reason == DisconnectReason.AUTHENTICATION_FAILED) {
            output.writeError(
                    Labels.formatLabel(reason), false, Field.API_KEY.label, "api_key is not valid for trading");
        } else if (disconnectCause == null) {
            output.writeError(
                    Labels.formatLabel(reason),
                    retryable,
                    reason == DisconnectReason.UNKNOWN_PAIR ? Field.CURSORS.label : null,
                    text);
        } else {
            boolean mayRetry = disconnectCause.code.isRetryable();
            output.writeError(Labels.formatLabel(disconnectCause.code), mayRetry, disconnectCause.fieldName, text);
        }
        output.sendMessage(stream);
        stream.close();
    }

    @Override
    public long getQueuedBytes() {
        return stream.getQueuedBytes() + (long) invalidCommands.size() * INVALID_COMMAND_BYTES;
    }

    private void recordMessage() throws MessageException {
        session.recordInput();
        if (!messageLimiter.tryAcquirePermit(adapter.environment.getMonotonicNanos())) {
            throw new MessageException(
                    ErrorCode.RATE_LIMIT,
                    null,
                    "the connection is above max_messages_per_second=" + adapter.settings.maxMessagesPerSecond());
        }
    }

    private void startLogin() throws MessageException {
        loginPairCount = (int) input.getOptionalInteger(Field.PAIR_COUNT, Catalog.MAX_PAIR_COUNT);
        session.startLogin(adapter.decoder.decodeLogin());
    }

    private void answerReadinessCheck() throws MessageException {
        String obstacle = adapter.shard.findResumeObstacle(
                input.hasField(Field.CURSORS)
                        ? adapter.decoder.decodeCursors().stream()
                                .map(PairCursor::pairId)
                                .toList()
                        : null);
        if (obstacle == null) {
            output.beginMessage("readiness_check").sendMessage(stream);
            session.recordOutput();
        } else {
            session.disconnect(DisconnectReason.UNAVAILABLE, obstacle);
        }
    }

    private void answerListPairs() throws MessageException {
        if (!session.isAuthenticated()) {
            throw new MessageException(ErrorCode.PROTOCOL_ERROR, null, "list_pairs before login");
        }

        if (!pairListLimiter.tryAcquirePermit(adapter.environment.getMonotonicNanos())) {
            throw new MessageException(
                    ErrorCode.RATE_LIMIT, null, "more than " + MAX_PAIR_LISTS_PER_SECOND + " list_pairs per second");
        }
        session.runWithEveryPair(this::sendPairList);
    }

    /** Beyond the rate limit, a list is omitted if the client has an equally new one. */
    private void sendUnsolicitedPairList() {
        if (listedPairCount != adapter.pairs.listPairs().size()
                || unsolicitedListLimiter.tryAcquirePermit(adapter.environment.getMonotonicNanos())) {
            sendPairList();
        }
    }

    private void sendPairList() {
        writePairList();
        session.recordOutput();
    }

    /** clientPairCount is 0 if the client has sent none. */
    private void writePairListIfOutdated(long clientPairCount) {
        int pairCount = adapter.pairs.listPairs().size();
        if (clientPairCount > 0 && clientPairCount != pairCount && listedPairCount != pairCount) {
            writePairList();
        }
    }

    /** Returns the pair_count of the message that outcome acknowledges, or 0. */
    private long getPairCount(DirectBuffer outcome, int offset) {
        OutcomeDecoder ack = adapter.outcome.wrap(outcome, offset);
        boolean isAck = ack.outcomeType() == OutcomeType.ACCEPTED || ack.outcomeType() == OutcomeType.REJECTED;
        return isAck
                        && (ack.entryType() == EntryType.MASS_CANCEL
                                || ack.entryType() == EntryType.LIST_ORDERS
                                || ack.entryType() == EntryType.CANCEL_ALL_AFTER)
                ? ack.relatedId()
                : 0;
    }

    private void writePairList() {
        listedPairCount = adapter.pairs.listPairs().size();
        PairMessages.sendPairList(output, stream, adapter.pairs, pair -> true);
    }

    /** Throws only if the command has no position in the result order. Any other error becomes its result. */
    private void submitCommand(String type) throws MessageException {
        if (!loggedIn) {
            throw MessageException.createForField(
                    ErrorCode.PROTOCOL_ERROR,
                    Field.TYPE,
                    "must be login, heartbeat, readiness_check or list_pairs until login_accepted");
        }
        long requestSequence = session.getNextRequestSequence();
        long expectedRequestId = RequestSequences.getCounter(requestSequence);
        long requestId = input.getInteger(Field.REQUEST_ID, JsonInput.MAX_SAFE_INTEGER);
        if (requestId != expectedRequestId) {
            throw MessageException.createForField(
                    ErrorCode.INVALID_FIELD, Field.REQUEST_ID, "must be " + expectedRequestId + ", not " + requestId);
        }
        if (input.hasField(Field.PAIR_COUNT)) {
            submitCommandPerPair(type);
        } else {
            decodeAndSubmit(() -> adapter.decoder.decodeCommand(type, requestSequence, session.getAccountId()), null);
        }
    }

    /** Each of the first pair_count pairs gets its own command, so that results and resumes are those of single commands. */
    private void submitCommandPerPair(String type) throws MessageException {
        int pairCount = (int) input.getInteger(Field.PAIR_COUNT, Catalog.MAX_PAIR_COUNT);
        List<DecimalPair> pairs = List.copyOf(adapter.pairs.listPairs());
        boolean hasEveryPair = session.hasEveryPair();
        if (pairCount != pairs.size() && hasEveryPair) {
            sendUnsolicitedPairList();
        }
        int knownPairCount = pairs.size();
        Runnable addedPairCheck = () -> {
            if (adapter.pairs.listPairs().size() != knownPairCount || (pairCount != knownPairCount && !hasEveryPair)) {
                sendUnsolicitedPairList();
            }
        };
        for (int index = 0; index < pairCount && !session.isClosed(); index++) {
            recordMessage();
            DecimalPair pair = index < pairs.size() ? pairs.get(index) : null;
            decodeAndSubmit(
                    () -> {
                        CommandFields fields =
                                adapter.decoder.decodeCommandForPair(type, session.getNextRequestSequence(), pair);
                        fields.relatedId = pairCount; // The ack repeats it, for a resume.
                        return fields;
                    },
                    index == pairCount - 1 ? addedPairCheck : null);
        }
    }

    private void decodeAndSubmit(CommandSource source, @Nullable Runnable everyPairTask) {
        CommandFields fields;
        try {
            fields = source.decodeCommand();
        } catch (MessageException e) {
            invalidCommands.addLast(new InvalidCommand(session.getNextRequestSequence(), e));
            fields = adapter.decoder.createPlaceholder(session.getNextRequestSequence(), e);
        }
        session.submitCommand(fields, everyPairTask);
    }

    private void disconnectForError(MessageException error) {
        disconnectCause = error;
        session.disconnect(DisconnectReason.PROTOCOL_ERROR, error.getDescription());
    }
}
