package io.beacon.fix;

import io.beacon.fixprotocol.QuickFixSessions;
import java.time.LocalDateTime;
import java.util.function.Consumer;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.SystemTime;
import quickfix.field.BeginString;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;

/** Sends the stored messages of a range, and turns the numbers between them into gap fills. */
final class Resend implements TransactionDecoder.RecordHandler {
    private final SessionID sessionId;
    private final int lastNumber;
    private final boolean duplicate;
    private final Consumer<String> output;
    private int nextNumber;

    /** duplicate is false for messages that have never been sent. */
    Resend(SessionID sessionId, LogMessageStore.Range range, boolean duplicate, Consumer<String> output) {
        this.duplicate = duplicate;
        this.sessionId = sessionId;
        this.output = output;
        nextNumber = range.firstNumber();
        lastNumber = range.lastNumber();
    }

    @Override
    public void onRecord(RecordType type, RecordBuffer record, long transactionSequence) {
        int number = type == RecordType.SENT_MESSAGE ? record.readInt() : 0;
        if (number < nextNumber || number > lastNumber) {
            return;
        }
        sendGapFill(number);
        if (duplicate) {
            Message message = parseMessage(record.readString());
            try {
                sendDuplicate(
                        message, message.getHeader().getUtcTimeStamp(SendingTime.FIELD), SystemTime.getLocalDateTime());
            } catch (FieldNotFound e) {
                throw new IllegalStateException("stored message has no SendingTime: MsgSeqNum=" + number, e);
            }
        } else {
            output.accept(updateSendingTime(record.readString()));
        }
        nextNumber = number + 1;
    }

    /** A client logs out if a message that has waited has its original SendingTime. */
    static String updateSendingTime(String text) {
        Message message = parseMessage(text);
        message.getHeader().setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime(), true);
        return message.toString();
    }

    @Override
    public boolean readsCheckpoints() {
        return false;
    }

    /** Call after the last record. */
    void finishRange() {
        sendGapFill(lastNumber + 1);
    }

    private static Message parseMessage(String text) {
        try {
            return new Message(text, QuickFixSessions.getDictionary(), false);
        } catch (InvalidMessage e) {
            throw new IllegalStateException("cannot parse a message of the gateway", e);
        }
    }

    private void sendGapFill(int newNumber) {
        if (nextNumber < newNumber) {
            Message gapFill = QuickFixSessions.createMessage(MsgType.SEQUENCE_RESET);
            gapFill.setInt(NewSeqNo.FIELD, newNumber);
            gapFill.setBoolean(GapFillFlag.FIELD, true);
            LocalDateTime now = SystemTime.getLocalDateTime();
            sendDuplicate(gapFill, now, now);
            nextNumber = newNumber;
        }
    }

    private void sendDuplicate(Message message, LocalDateTime originalTime, LocalDateTime now) {
        Message.Header header = message.getHeader();
        header.setString(BeginString.FIELD, sessionId.getBeginString());
        header.setString(SenderCompID.FIELD, sessionId.getSenderCompID());
        header.setString(TargetCompID.FIELD, sessionId.getTargetCompID());
        header.setInt(MsgSeqNum.FIELD, nextNumber);
        header.setBoolean(PossDupFlag.FIELD, true);
        // The first gateway's clock may be ahead, and a client logs out if OrigSendingTime is after SendingTime.
        header.setUtcTimeStamp(OrigSendingTime.FIELD, originalTime.isAfter(now) ? now : originalTime, true);
        header.setUtcTimeStamp(SendingTime.FIELD, now, true);
        output.accept(message.toString());
    }
}
