package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.Session;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.RefTagID;
import quickfix.field.SessionRejectReason;
import quickfix.field.Text;

/** Passes a session's incoming messages to QuickFIX/J in the order of their numbers, and requests the missing ones. */
final class MessageInput {
    private final FixSession session;
    private final Session protocol;
    private final LogMessageStore store;
    private EarlyMessages earlyMessages = new EarlyMessages();

    /** The first missing number while QuickFIX/J answers an early message as if it were next, and otherwise 0. */
    private int gapStartNumber;

    MessageInput(FixSession session, Session protocol, LogMessageStore store) {
        this.session = session;
        this.protocol = protocol;
        this.store = store;
    }

    int getGapStartNumber() {
        return gapStartNumber;
    }

    long getHeapBytes() {
        return earlyMessages.getHeapBytes();
    }

    void discardEarlyMessages() {
        earlyMessages = new EarlyMessages();
    }

    /** Call at each tick. A message of the client's resend may itself be garbled or dropped. */
    void repeatStalledRequest(long timeoutMillis) {
        if (earlyMessages.advanceStalledTime(store.getNextTargetMsgSeqNum(), FixAcceptor.TICK_MILLIS) > timeoutMillis) {
            requestResend();
        }
    }

    /** Returns the message that waited for a gap and is now next. */
    @Nullable
    InboundMessage pollEarlyMessage() {
        while (!session.isClosing()) {
            int expectedNumber = store.getNextTargetMsgSeqNum();
            EarlyMessages.Entry entry = earlyMessages.pollEntry(expectedNumber);
            if (entry == null) {
                break;
            } else if (entry.message() != null) {
                return entry.message();
            }
            store.setNextTargetMsgSeqNum(Math.incrementExact(expectedNumber));
        }
        return null;
    }

    boolean hasSequenceGap() {
        return earlyMessages.hasGap(store.getNextTargetMsgSeqNum());
    }

    /** A SequenceReset that is no gap fill ignores a gap. A Logon and a ResendRequest are answered before it ends. */
    void sequenceMessage(InboundMessage message) {
        int expectedNumber = store.getNextTargetMsgSeqNum();
        String type = message.getType();
        if (type.equals(MsgType.LOGOUT) && message.getSequenceNumber() > expectedNumber) {
            session.logOut("UNAVAILABLE retryable=true: the messages from MsgSeqNum=" + expectedNumber
                    + " were not processed; the next logon requests them");
            return;
        }
        if (message.getSequenceNumber() <= expectedNumber
                || (type.equals(MsgType.SEQUENCE_RESET)
                        && !message.getValue(GapFillFlag.FIELD).equals("Y"))) {
            executeMessage(message);
            return;
        }
        boolean answered = type.equals(MsgType.LOGON) || type.equals(MsgType.RESEND_REQUEST);
        if (answered) {
            store.setNextTargetMsgSeqNum(message.getSequenceNumber());
            gapStartNumber = expectedNumber;
            executeMessage(message);
            gapStartNumber = 0;
            store.setNextTargetMsgSeqNum(expectedNumber);
        }
        if (session.isClosing()) {
            return;
        }
        earlyMessages.addMessage(message, answered, session.isMemoryLimited());
        if (earlyMessages.isOverflowing()) {
            discardEarlyMessages(); // The Logout cannot be stored while the session exceeds the budget.
            session.logOut("PROTOCOL_ERROR retryable=false: no resend of MsgSeqNum=" + expectedNumber);
        } else if (type.equals(MsgType.LOGON) && message.isSetField(NextExpectedMsgSeqNum.FIELD)) {
            earlyMessages.recordResendRequest(); // The answer's NextExpectedMsgSeqNum is the request.
        } else if (!earlyMessages.isResendRequested(expectedNumber)) {
            requestResend();
        }
    }

    private void executeMessage(InboundMessage message) {
        store.setCurrentMessageNumber(message.getSequenceNumber());
        FieldException violation = message.findViolation();
        if (violation != null && message.getHeader().isSetField(MsgSeqNum.FIELD)) {
            rejectMessage(message, violation);
            return;
        }
        try {
            protocol.next(message);
        } catch (FieldNotFound
                | RejectLogon
                | IncorrectDataFormat
                | IncorrectTagValue
                | UnsupportedMessageType
                | InvalidMessage
                | IOException e) {
            // QuickFIX/J answers every error of the client itself. The exception's text may quote the API key.
            IllegalStateException failure = new IllegalStateException("cannot process MsgSeqNum="
                    + message.getSequenceNumber() + ": " + e.getClass().getName());
            failure.setStackTrace(e.getStackTrace());
            throw failure;
        }
    }

    private void rejectMessage(InboundMessage message, FieldException violation) {
        Message reject = QuickFixSessions.createMessage(MsgType.REJECT);
        reject.setInt(RefSeqNum.FIELD, message.getSequenceNumber());
        if (!message.getType().isEmpty()) {
            reject.setString(RefMsgType.FIELD, message.getType());
        }
        if (violation.isFieldSpecified()) {
            reject.setInt(RefTagID.FIELD, violation.getField());
        }
        reject.setInt(SessionRejectReason.FIELD, violation.getSessionRejectReason());
        reject.setString(Text.FIELD, violation.getMessage());
        store.incrNextTargetMsgSeqNum();
        session.sendMessage(reject);
        if (violation.getSessionRejectReason() == SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM) {
            session.logOut("PROTOCOL_ERROR retryable=false: " + violation.getMessage());
        }
    }

    private void requestResend() {
        Message request = QuickFixSessions.createMessage(MsgType.RESEND_REQUEST);
        request.setInt(BeginSeqNo.FIELD, store.getNextTargetMsgSeqNum());
        request.setInt(EndSeqNo.FIELD, 0);
        session.sendMessage(request);
        earlyMessages.recordResendRequest();
    }
}
