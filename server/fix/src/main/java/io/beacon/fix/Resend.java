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

/** Turns the stored messages of a range into possible duplicates, and the numbers between them into gap fills. */
final class Resend implements TransactionDecoder.RecordHandler {
    private final SessionID sessionId;
    private final int lastNumber;
    private final Consumer<String> output;
    private int nextNumber;

    Resend(SessionID sessionId, LogMessageStore.Range range, Consumer<String> output) {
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
        try {
            Message message = new Message(record.readString(), QuickFixSessions.getDictionary(), false);
            sendDuplicate(
                    message, message.getHeader().getUtcTimeStamp(SendingTime.FIELD), SystemTime.getLocalDateTime());
        } catch (InvalidMessage | FieldNotFound e) {
            throw new IllegalStateException("session log has an invalid message: MsgSeqNum=" + number, e);
        }
        nextNumber = number + 1;
    }

    @Override
    public boolean readsCheckpoints() {
        return false;
    }

    /** Call after the last record. */
    void finishRange() {
        sendGapFill(lastNumber + 1);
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
