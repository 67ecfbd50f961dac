package io.beacon.bench.scenario;

import java.util.Locale;

/** The groups of commands whose latency is reported. A command belongs to the first one that describes it. */
public enum Population {
    /** Commands on a pair that surges. */
    HOT,
    /** Commands on a pair whose home partition is that of a hot pair. */
    COLOCATED,
    /** Commands from a session that also trades a hot pair. */
    SHARED_SESSION,
    OTHER;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
