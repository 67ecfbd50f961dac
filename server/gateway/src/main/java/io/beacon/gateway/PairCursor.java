package io.beacon.gateway;

/** The outcome sequence of the last report that a session has, or needs no replay of, on a pair. */
public record PairCursor(int pairId, long sequence) {}
