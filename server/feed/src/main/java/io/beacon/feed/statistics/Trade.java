package io.beacon.feed.statistics;

/** The public fields of a trade. sequence is that of the maker's fill. */
public record Trade(long sequence, long timestampNanos, boolean takerBuys, long price, long quantity) {}
