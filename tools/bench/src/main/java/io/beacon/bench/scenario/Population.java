package io.beacon.bench.scenario;

/** The groups of commands whose latency is reported. A command belongs to the first one that describes it. */
public enum Population implements Labeled {
    /** Commands on a pair that surges. */
    HOT,
    /** Commands on a pair whose home partition is that of a hot pair. */
    COLOCATED,
    /** Commands from a session that also trades a hot pair. */
    SHARED_SESSION,
    OTHER
}
