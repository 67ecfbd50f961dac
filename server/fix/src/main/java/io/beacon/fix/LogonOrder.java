package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import quickfix.FieldNotFound;
import quickfix.field.SendingTime;

/**
 * Keeps a Logon that the network has delayed from ending a later logon of its session. The writer of a session's log is named after the
 * SendingTime of its Logon. The journal keeps that name in its promise, and reports it to the next writer before that one fences.
 */
final class LogonOrder {
    /** Partitions have identifiers from 0. Releases before 0.4.0 named a writer -2 - gatewayIndex. */
    private static final int MAX_WRITER_ID = -(1 << 16);

    /** A writerId has the SendingTime modulo this period of 12 days. */
    private static final int PERIOD_MILLIS = 1 << 30;

    /** Two valid Logons cannot be out of order by more than this. */
    private static final long MAX_INVERSION_MILLIS =
            2 * TimeUnit.SECONDS.toMillis(QuickFixSessions.MAX_CLOCK_OFFSET_SECONDS);

    /** The resolution of a SendingTime without fractional digits. */
    private static final int COARSE_RESOLUTION_MILLIS = 1000;

    private long sendingTimeMillis;
    private int resolutionMillis;

    /** Returns the writerId of logon, which has passed {@link LogonChecks}. */
    int startLogon(InboundMessage logon) {
        try {
            sendingTimeMillis = logon.getHeader()
                    .getUtcTimeStamp(SendingTime.FIELD)
                    .toInstant(ZoneOffset.UTC)
                    .toEpochMilli();
        } catch (FieldNotFound e) {
            throw new IllegalArgumentException("logon has no SendingTime", e);
        }
        resolutionMillis = logon.getHeaderValue(SendingTime.FIELD).contains(".") ? 1 : COARSE_RESOLUTION_MILLIS;
        return MAX_WRITER_ID - Math.floorMod(sendingTimeMillis, PERIOD_MILLIS);
    }

    /** Returns false if the current Logon must be refused, because it was sent before the one with otherWriterId. */
    boolean canReplaceWriter(int otherWriterId) {
        int inversionMillis = Math.floorMod((long) MAX_WRITER_ID - otherWriterId - sendingTimeMillis, PERIOD_MILLIS);
        return otherWriterId > MAX_WRITER_ID
                || inversionMillis < resolutionMillis
                || inversionMillis > MAX_INVERSION_MILLIS;
    }
}
