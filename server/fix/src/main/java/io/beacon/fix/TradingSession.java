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
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.UnsupportedMessageType;
import quickfix.field.Password;

/**
 * Connects a FIX session to the gateway's session core. It is the core's client: it logs each request before it submits
 * the command, and each result in the same transaction as the message that reports it. The log therefore always holds
 * the exact state for a resume, which the core performs.
 */
final class TradingSession implements FixApplication, SessionTransport {
    private record NumberedCommand(long requestSequence, Request request) {}

    private final FixSession session;
    private final GatewayShard node;
    private final String apiKey;
    private final boolean cancelOnDisconnect;
    private final TradingState state;
    private final RequestParser parser;
    private final ReportEncoder reports;
    private final ListResponses lists;
    private final CommandFields fields = new CommandFields();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final ArrayDeque<NumberedCommand> durableCommands = new ArrayDeque<>();
    private @Nullable Session core;

    /** 0 until the core has accepted the login. */
    private int maxUnresolvedCount;

    /** Commands of this login that the core has and has not answered. */
    private int submittedCount;

    TradingSession(
            FixSession session,
            int accountId,
            InboundMessage logon,
            GatewayShard node,
            PairIndex pairs,
            FixSettings settings) {
        this.session = session;
        this.node = node;
        apiKey = logon.getValue(Password.FIELD);
        cancelOnDisconnect = logon.getValue(CustomTags.CANCEL_ON_DISCONNECT).equals("Y");
        state = session.getTradingState();
        parser = new RequestParser(session, accountId, pairs, settings, state);
        lists = new ListResponses(session, pairs, state);
        reports = new ReportEncoder(
                session,
                pairs,
                state,
                lists,
                logon.getValue(CustomTags.INCLUDE_OUTCOMES).equals("Y"));
    }

    @Override
    public void start() {
        core = node.openSession(this);
        core.startLogin(state.createLoginRequest(apiKey, cancelOnDisconnect));
    }

    @Override
    public boolean canAcceptMessage() {
        return state.getUnansweredCount() < maxUnresolvedCount && !state.isLastRequestAList() && !lists.isSending();
    }

    @Override
    public void onMessage(InboundMessage message) throws UnsupportedMessageType {
        for (Request request : parser.parseMessage(message)) {
            request.encodeRequest(session.getLog().beginRecord(RecordType.REQUEST));
            if (request.isCommand()) {
                NumberedCommand command = new NumberedCommand(state.getNextRequestSequence(), request);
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
        if (lists.isSending()) {
            session.runUnlessClosing(lists::sendMessages);
        }
        return submitCommands();
    }

    @Override
    public boolean isSending() {
        return lists.isSending();
    }

    /** FIX heartbeats detect a dead client, so the core's idle timeout does not apply. */
    @Override
    public void onTick() {
        if (core != null) {
            core.recordInput();
        }
    }

    @Override
    public void close() {
        if (core != null) {
            core.close();
        }
    }

    @Override
    public void sendLoginAccepted(Session accepted, List<PairCursor> cursors) {
        session.runUnlessClosing(() -> {
            RecordBuffer record =
                    session.getLog().beginRecord(RecordType.CORE_LOGIN).writeInt(cursors.size());
            cursors.forEach(cursor -> record.writeInt(cursor.pairId()).writeLong(cursor.sequence()));
            record.writeLong(accepted.getNextRequestSequence());
            state.applyLogin(accepted.getNextRequestSequence(), cursors);
            maxUnresolvedCount = accepted.getMaxUnresolvedCount();
        });
    }

    @Override
    public void sendReport(int pairId, int partitionId, long epoch, DirectBuffer buffer, int offset) {
        session.runUnlessClosing(() -> {
            session.getLog()
                    .beginRecord(RecordType.OUTCOME)
                    .writeInt(pairId)
                    .writeBytes(buffer, offset, OUTCOME_LENGTH);
            OutcomeType type = outcome.wrap(buffer, offset).outcomeType();
            if (type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED) {
                recordResult();
            }
            reports.setOutcome(pairId, partitionId, epoch, buffer, offset);
            state.applyOutcome(pairId, outcome, reports);
            reports.clearSource();
        });
    }

    @Override
    public void sendRefusal(long requestSequence, RefusalReason reason, boolean retryable) {
        session.runUnlessClosing(() -> {
            session.getLog().beginRecord(RecordType.REFUSAL).writeLong(requestSequence);
            recordResult();
            reports.setRefusal(requestSequence);
            state.applyRefusal(
                    requestSequence, new Failure(reason.name(), retryable, "the request had no effect"), reports);
        });
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean retryable, String text) {
        session.runUnlessClosing(() -> session.logOut(new Failure(reason.name(), retryable, text).formatText()));
    }

    @Override
    public long getQueuedBytes() {
        return session.getQueuedBytes();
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
            submittedCount++;
            requireNonNull(core).submitCommand(fields);
        }
        return durableCommands.size() < initialCount;
    }
}
