package io.beacon.fix;

import io.beacon.fix.LogonHandler.LogonException;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.protocol.Records;
import java.time.Duration;
import java.time.LocalDateTime;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.SystemTime;
import quickfix.field.BeginString;
import quickfix.field.HeartBtInt;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.Password;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.TestMessageIndicator;

/** The checks of a Logon that need no stored state. They precede every effect on the session. */
final class LogonChecks {
    private static final int MAX_HEARTBEAT_SECONDS = 300;

    private LogonChecks() {}

    /** A Logon on an open connection only resets the numbers; the login of firstLogon continues. */
    static void checkRepeatedLogon(InboundMessage logon, InboundMessage firstLogon) throws LogonException {
        checkFields(logon);
        if (!logon.getValue(ResetSeqNumFlag.FIELD).equals("Y")) {
            throw createError("a further Logon needs ResetSeqNumFlag (141) Y");
        }
        for (int tag : new int[] {
            Password.FIELD, TestMessageIndicator.FIELD, CustomTags.CANCEL_ON_DISCONNECT, CustomTags.INCLUDE_OUTCOMES
        }) {
            String firstValue = firstLogon.getValue(tag).isEmpty() ? "N" : firstLogon.getValue(tag);
            if (!logon.getValue(tag).isEmpty() && !logon.getValue(tag).equals(firstValue)) {
                throw createError("tag " + tag + " differs from the connection's first Logon");
            }
        }
        if (!logon.getValue(CustomTags.CANCEL_GRACE_MILLIS).isEmpty()
                && getCancelGraceMillis(logon) != getCancelGraceMillis(firstLogon)) {
            throw createError("tag " + CustomTags.CANCEL_GRACE_MILLIS + " differs from the connection's first Logon");
        }
    }

    /** Returns 0 without the field, and -1 if it is not a number. */
    static int getCancelGraceMillis(InboundMessage logon) {
        String value = logon.getValue(CustomTags.CANCEL_GRACE_MILLIS);
        return value.matches("[0-9]{0,9}") ? Integer.parseInt("0" + value) : -1;
    }

    static void checkCancelGrace(InboundMessage logon) throws LogonException {
        int maxMillis =
                logon.getValue(CustomTags.CANCEL_ON_DISCONNECT).equals("Y") ? Records.MAX_CANCEL_GRACE_MILLIS : 0;
        int graceMillis = getCancelGraceMillis(logon);
        if (graceMillis < 0 || graceMillis > maxMillis) {
            throw createError("tag " + CustomTags.CANCEL_GRACE_MILLIS + " needs " + CustomTags.CANCEL_ON_DISCONNECT
                    + "=Y, and must be from 0 to " + Records.MAX_CANCEL_GRACE_MILLIS);
        }
    }

    static void checkLogon(InboundMessage logon, String compId) throws LogonException {
        if (!logon.getHeaderValue(BeginString.FIELD).equals(FixVersions.BEGINSTRING_FIX44)) {
            throw new LogonException("BeginString is not " + FixVersions.BEGINSTRING_FIX44, false);
        }
        if (!logon.getHeaderValue(TargetCompID.FIELD).equals(compId)) {
            throw new LogonException("TargetCompID is not " + compId, false);
        }
        checkSendingTime(logon);
        checkFields(logon);
    }

    private static void checkFields(InboundMessage logon) throws LogonException {
        checkDictionary(logon);
        String interval = logon.getValue(HeartBtInt.FIELD);
        if (!interval.matches("0{0,6}[1-9][0-9]{0,2}") || Integer.parseInt(interval) > MAX_HEARTBEAT_SECONDS) {
            throw createError("HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS);
        }
        if (logon.getValue(ResetSeqNumFlag.FIELD).equals("Y")
                && (logon.getSequenceNumber() != 1
                        || !logon.getValue(NextExpectedMsgSeqNum.FIELD).matches("0*1?"))) {
            throw createError("with ResetSeqNumFlag (141) Y, MsgSeqNum (34) and NextExpectedMsgSeqNum (789) must be 1");
        }
    }

    /** Names only the tag, because a value may be the API key. */
    private static void checkDictionary(InboundMessage logon) throws LogonException {
        FieldException violation = logon.findViolation();
        if (violation != null) {
            throw createError(String.valueOf(violation.getMessage()));
        }
        int tag;
        try {
            QuickFixSessions.getDictionary().validate(logon);
            return;
        } catch (FieldException e) {
            tag = e.getField();
        } catch (IncorrectTagValue e) {
            tag = e.getField();
        } catch (IncorrectDataFormat e) {
            tag = e.getField();
        } catch (FieldNotFound e) {
            tag = e.field;
        }
        throw createError("tag " + tag + " violates the FIX 4.4 dictionary");
    }

    private static LogonException createError(String detail) {
        return new LogonException("PROTOCOL_ERROR retryable=false: " + detail, true);
    }

    private static void checkSendingTime(InboundMessage logon) throws LogonException {
        LocalDateTime sendingTime;
        try {
            sendingTime = logon.getHeader().getUtcTimeStamp(SendingTime.FIELD);
        } catch (FieldNotFound | FieldException e) {
            throw createError("SendingTime (52) must be YYYYMMDD-HH:MM:SS with 0, 3, 6, 9 or 12 fractional digits");
        }
        long offsetSeconds = Duration.between(SystemTime.getLocalDateTime(), sendingTime)
                .abs()
                .toSeconds();
        if (offsetSeconds >= QuickFixSessions.MAX_CLOCK_OFFSET_SECONDS) {
            throw new LogonException(
                    "SendingTime is not within " + QuickFixSessions.MAX_CLOCK_OFFSET_SECONDS
                            + " seconds of the gateway's clock: offsetSeconds=" + offsetSeconds,
                    false);
        }
    }
}
