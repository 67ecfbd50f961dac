package io.beacon.simulation;

import java.util.List;
import java.util.Locale;

/** What can happen to one node. */
enum NodeFault {
    KILL,
    POWER_LOSS,
    PAUSE,
    /** Nothing enters or leaves the host. */
    CUT,
    /** Nothing leaves the host. */
    CUT_OUTGOING,
    /** Nothing enters the host. */
    CUT_INCOMING,
    /** The host's connections are reset, and what was in flight arrives late or never. */
    RESET;

    static final List<NodeFault> ALL = List.of(values());

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
