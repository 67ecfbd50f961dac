package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.SystemTime;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;

/** Compares the SendingTime of a connection's messages with the clock, less the time for which the gateway left them unread. */
final class SendingTimeCheck {
    private static final long MAX_OFFSET_MILLIS = TimeUnit.SECONDS.toMillis(QuickFixSessions.MAX_CLOCK_OFFSET_SECONDS);

    /** The longest time for which the next message can have waited because of the gateway. */
    private long delayMillis;

    void addDelay(long heldMillis) {
        delayMillis += Math.max(0, heldMillis);
    }

    /** Sets the message's violation if its time is wrong. */
    void checkMessage(InboundMessage message) {
        long ageMillis;
        try {
            ageMillis = SystemTime.currentTimeMillis()
                    - message.getHeader()
                            .getUtcTimeStamp(SendingTime.FIELD)
                            .toInstant(ZoneOffset.UTC)
                            .toEpochMilli();
        } catch (FieldNotFound | FieldException e) {
            return; // The dictionary's validation rejects the message.
        }
        if (ageMillis <= -MAX_OFFSET_MILLIS || ageMillis >= MAX_OFFSET_MILLIS + delayMillis) {
            message.setViolation(new FieldException(
                    SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM,
                    "SendingTime accuracy problem",
                    SendingTime.FIELD));
        }
        delayMillis = Math.min(delayMillis, Math.max(0, ageMillis)); // The next message is not older than this one.
    }
}
