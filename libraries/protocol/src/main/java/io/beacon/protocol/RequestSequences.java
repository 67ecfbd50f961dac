package io.beacon.protocol;

/**
 * A request sequence is (login generation, counter) in one number. Every command of a later login is therefore above
 * every command of an earlier one, and a pair's highest applied request sequence both filters resends and fences old
 * logins. Counter 0 is the login's SESSION_FENCE, and the highest counter is its end.
 */
public final class RequestSequences {
    private static final int COUNTER_BITS = 36;
    public static final long MAX_COUNTER = (1L << COUNTER_BITS) - 1;
    public static final int MAX_GENERATION = (1 << (63 - COUNTER_BITS)) - 1;

    /** How many generations a session skips for each restore of the registry, which may have lost that many logins. */
    public static final int RESTORE_GENERATION_COUNT = 1 << 19;

    public static final int MAX_RESTORE_COUNT = 127;

    private RequestSequences() {}

    public static long createRequestSequence(int generation, long counter) {
        return (long) generation << COUNTER_BITS | counter;
    }

    public static int getGeneration(long requestSequence) {
        return (int) (requestSequence >> COUNTER_BITS);
    }

    public static long getCounter(long requestSequence) {
        return requestSequence & MAX_COUNTER;
    }
}
