package io.beacon.coordinator.health;

/** What the {@link ReachabilityMatrix} shows about one partition. */
public enum Verdict {
    HEALTHY(0),
    /** Its results are late, and it is too slow for a handoff, unlike most other partitions. */
    STARVED(0),
    /** Its process has been paused for longer than usual. It may continue, so only a pair with a current copy leaves it. */
    PAUSED(0),
    /** It runs, but most gateways cannot reach it. They first get time to report that a pause has ended. */
    CUT_OFF_FROM_GATEWAYS(200),
    /** This coordinator does not hear it, but most gateways get its results. */
    CUT_OFF_FROM_COORDINATOR(0),
    /** This coordinator does not hear it, but some gateway does, or its port accepts no connection. */
    CUT_OFF(0),
    /** It responds to no node although its port accepts connections: the process hangs or is paused. */
    SILENT(0),
    /** Its connection has closed while it was running, or it has never connected. */
    CRASHED(0);

    /** How long the evidence must last. */
    public final long confirmationMillis;

    Verdict(long confirmationMillis) {
        this.confirmationMillis = confirmationMillis;
    }
}
