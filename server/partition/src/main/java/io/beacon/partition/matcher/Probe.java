package io.beacon.partition.matcher;

/** A copy's state hash after the entry at sequence, and the monotonic time at which the matcher computed it. */
public record Probe(long sequence, long stateHash, long reachedNanos) {
    public static final Probe NONE = new Probe(-1, 0, 0);
}
