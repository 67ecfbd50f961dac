package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import quickfix.FieldNotFound;
import quickfix.SystemTime;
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

    /** The gateway's clock less the SendingTime: the sum of the Logon's delay and the offset of the two clocks. */
    private long ageMillis;

    private OptionalLong refusedAgeMillis = OptionalLong.empty();
    private boolean repeatsRefusedLogon;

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
        ageMillis = SystemTime.currentTimeMillis() - sendingTimeMillis;
        // A second Logon of the same age shows a live client with a slower clock than its predecessor's.
        repeatsRefusedLogon = refusedAgeMillis.isPresent()
                && Math.abs(ageMillis - refusedAgeMillis.getAsLong()) < COARSE_RESOLUTION_MILLIS;
        refusedAgeMillis = OptionalLong.empty();
        return MAX_WRITER_ID - Math.floorMod(sendingTimeMillis, PERIOD_MILLIS);
    }

    /** Returns false if the current Logon must be refused, because it was sent before the one with otherWriterId. */
    boolean tryReplaceWriter(int otherWriterId) {
        int inversionMillis = Math.floorMod((long) MAX_WRITER_ID - otherWriterId - sendingTimeMillis, PERIOD_MILLIS);
        if (repeatsRefusedLogon
                || otherWriterId > MAX_WRITER_ID
                || inversionMillis < resolutionMillis
                || inversionMillis > MAX_INVERSION_MILLIS) {
            return true;
        }
        refusedAgeMillis = OptionalLong.of(ageMillis);
        return false;
    }
}
