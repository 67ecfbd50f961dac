package io.beacon.bench.report;

import io.beacon.bench.scenario.Population;
import java.nio.ByteBuffer;

/** The measurement of one command or resting fill, reused for each record of a sample file. Times count from the end of the warm-up. */
public final class Sample {
    /** The latency of a command that was never accepted. */
    public static final int INFINITE_MICROS = Integer.MAX_VALUE;

    static final int ENCODED_LENGTH = 28;

    private static final Population[] POPULATIONS = Population.values();
    private static final int POPULATION_MASK = 3;
    private static final int REFUSED_FLAG = 4;
    private static final int REJECTED_FLAG = 8;
    private static final int CANCEL_FLAG = 16;
    private static final int RESTING_FILL_FLAG = 32;
    private static final int PAIR_INDEX_SHIFT = 8;

    public long intendedMicros;
    public int latencyMicros;
    public int sendLagMicros;
    public int pairIndex;
    public Population population = Population.OTHER;

    /** The index in the scenario's list of session groups. */
    public int groupIndex;

    /** The gateway of the session's latest login when the sample ended. */
    public int gatewayIndex;

    /** Whether this is not a command, but a fill of a resting order, from its entry's timestamp until its receipt. */
    public boolean restingFill;

    /** Whether a gateway refused the command at least once. */
    public boolean refused;

    /** If refused, the time from intendedMicros to the first refusal. */
    public int refusalMicros;

    /** Whether the command is a cancel or a mass cancel. */
    public boolean cancel;

    /** Whether the matcher's result was REJECTED. */
    public boolean rejected;

    /** The generator process that sent the command. It is stored in the file name, not in the record. */
    int processIndex;

    /** Rounds up, and stays below {@link #INFINITE_MICROS}. */
    public static int convertToMicros(long durationNanos) {
        return (int) Math.min(INFINITE_MICROS - 1, (durationNanos + 999) / 1000);
    }

    boolean isAccepted() {
        return latencyMicros != INFINITE_MICROS;
    }

    long getResultMicros() {
        return intendedMicros + latencyMicros;
    }

    @SuppressWarnings("EnumOrdinal") // A sample file is read only by the build that wrote it.
    void encodeTo(ByteBuffer buffer) {
        int flags = population.ordinal()
                | (refused ? REFUSED_FLAG : 0)
                | (rejected ? REJECTED_FLAG : 0)
                | (cancel ? CANCEL_FLAG : 0)
                | (restingFill ? RESTING_FILL_FLAG : 0);
        buffer.putLong(intendedMicros)
                .putInt(latencyMicros)
                .putInt(sendLagMicros)
                .putInt(refusalMicros)
                .putInt(pairIndex << PAIR_INDEX_SHIFT | flags)
                .putChar((char) groupIndex)
                .putChar((char) gatewayIndex);
    }

    void decodeFrom(ByteBuffer buffer) {
        intendedMicros = buffer.getLong();
        latencyMicros = buffer.getInt();
        sendLagMicros = buffer.getInt();
        refusalMicros = buffer.getInt();
        int bits = buffer.getInt();
        pairIndex = bits >>> PAIR_INDEX_SHIFT;
        population = POPULATIONS[bits & POPULATION_MASK];
        refused = (bits & REFUSED_FLAG) != 0;
        cancel = (bits & CANCEL_FLAG) != 0;
        rejected = (bits & REJECTED_FLAG) != 0;
        restingFill = (bits & RESTING_FILL_FLAG) != 0;
        groupIndex = buffer.getChar();
        gatewayIndex = buffer.getChar();
    }
}
