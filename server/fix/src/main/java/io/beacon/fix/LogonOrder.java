package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.gateway.GatewayShard;
import io.beacon.protocol.Epochs;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import quickfix.FieldNotFound;
import quickfix.SystemTime;
import quickfix.field.SendingTime;

/**
 * Keeps a Logon that the network has delayed from ending a later logon of its session. The writer of a session's log is named after the
 * SendingTime of its Logon. The journal keeps that name in its promise, and reports it to the next writer before that one fences.
 * The name repeats after 12 days, so the writer's term is at least a coarse SendingTime, which tells the periods apart.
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

    /** A younger Logon counts as the newest login. A shard's cursor can lack the login that has just preceded it. */
    private static final int MAX_CURRENT_AGE_MILLIS = 250;

    private static final int MILLIS_PER_TERM = 4000;

    /** A lower term has counted logons, as in releases up to 0.4.0. This one stands for a time in 1987. */
    private static final int MIN_TIMED_TERM = 1 << 27;

    /** Leaves room for further terms whatever the clock says. This one stands for a time in 2106. */
    private static final int MAX_TIMED_TERM = 1 << 30;

    private long sendingTimeMillis;

    /** An engine may create its Logon only after the TLS handshake, so SendingTime can follow the connect by the accept delay. */
    private long connectTimeMillis;

    private int resolutionMillis;

    /** Returns the writerId of logon, which has passed {@link LogonChecks}. See {@link FixConnection#getAcceptDelayNanos}. */
    int startLogon(InboundMessage logon, long acceptDelayNanos) {
        sendingTimeMillis = getSendingTimeMillis(logon);
        connectTimeMillis = sendingTimeMillis - TimeUnit.NANOSECONDS.toMillis(acceptDelayNanos);
        resolutionMillis = getResolutionMillis(logon);
        return getWriterId();
    }

    private int getWriterId() {
        return MAX_WRITER_ID - Math.floorMod(sendingTimeMillis, PERIOD_MILLIS);
    }

    /** Returns the epoch that the current Logon's writer must exceed. */
    long getMinimumEpoch() {
        return convertToEpoch(sendingTimeMillis);
    }

    /** Orders the current Logon with an overlapping one whose writer selects the same term. */
    int getPriority() {
        return Math.floorMod(connectTimeMillis, PERIOD_MILLIS);
    }

    /** Returns a login nonce with which the registry orders logons as their log does. Only the low 31 bits of randomValue count. */
    static long createLoginNonce(long writerEpoch, long randomValue) {
        return Long.MIN_VALUE | (long) Epochs.getTerm(writerEpoch) << 31 | (randomValue & Integer.MAX_VALUE);
    }

    private static long convertToEpoch(long timeMillis) {
        return Epochs.createEpoch((int) Math.min(timeMillis / MILLIS_PER_TERM, MAX_TIMED_TERM), 0);
    }

    /** Returns false if the current Logon must be refused, because it may have been started before the one with otherEpoch and otherWriterId. */
    boolean canReplaceWriter(long otherEpoch, int otherWriterId) {
        if (Epochs.getTerm(otherEpoch) >= MIN_TIMED_TERM && otherEpoch < convertToEpoch(connectTimeMillis)) {
            return true;
        }
        int inversionMillis = Math.floorMod((long) MAX_WRITER_ID - otherWriterId - connectTimeMillis, PERIOD_MILLIS);
        return otherWriterId > MAX_WRITER_ID
                || otherWriterId == getWriterId()
                || inversionMillis < resolutionMillis
                || inversionMillis > MAX_INVERSION_MILLIS;
    }

    /**
     * Returns a source of the registry's first outcome sequence that may be newer than logon, if the clocks of its client and this
     * gateway agree. It orders logon with a login over another protocol. So does the age of a delayed connection, which needs no clock of the client.
     */
    static LongSupplier createPositionSource(InboundMessage logon, FixConnection connection, GatewayShard shard) {
        long latestSendingMillis = getSendingTimeMillis(logon) + getResolutionMillis(logon);
        return () -> {
            long ageMillis = SystemTime.currentTimeMillis() - latestSendingMillis;
            long ageNanos = Math.max(
                    connection.getDelayedAgeNanos(),
                    ageMillis <= MAX_CURRENT_AGE_MILLIS ? 0 : TimeUnit.MILLISECONDS.toNanos(ageMillis));
            return ageNanos == 0 ? Long.MAX_VALUE : shard.findRegistryCursor(ageNanos) + 1;
        };
    }

    private static long getSendingTimeMillis(InboundMessage logon) {
        try {
            return logon.getHeader()
                    .getUtcTimeStamp(SendingTime.FIELD)
                    .toInstant(ZoneOffset.UTC)
                    .toEpochMilli();
        } catch (FieldNotFound e) {
            throw new IllegalArgumentException("logon has no SendingTime", e);
        }
    }

    private static int getResolutionMillis(InboundMessage logon) {
        return logon.getHeaderValue(SendingTime.FIELD).contains(".") ? 1 : COARSE_RESOLUTION_MILLIS;
    }
}
