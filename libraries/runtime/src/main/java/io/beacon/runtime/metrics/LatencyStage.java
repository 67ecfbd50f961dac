package io.beacon.runtime.metrics;

import java.util.Locale;

/** The parts of a command's path whose latency the nodes measure, in the order of that path. */
public enum LatencyStage {
    /** From a command's arrival at a gateway until it has a credit. */
    GATEWAY_QUEUE,
    /** From then until the gateway has its ack: the next four stages, and the link in both directions. */
    LINK_ROUND_TRIP,
    /** From an entry's arrival at the owner to its append. */
    SEQUENCING,
    /** From the append until the owner knows that it has committed. */
    COMMIT,
    /** From the commit until the event loop has the entry's outcomes. */
    MATCHING,
    /** From then until the gateways' connections have them. */
    PUBLISHING,
    /** One write and sync of a journal replica. */
    JOURNAL_SYNC,
    /** One iteration of an event loop, without its wait for events. */
    EVENT_LOOP;

    private final String label = name().toLowerCase(Locale.ROOT);

    public String getLabel() {
        return label;
    }
}
