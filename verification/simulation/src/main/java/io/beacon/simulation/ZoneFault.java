package io.beacon.simulation;

import java.util.List;
import java.util.Locale;

/** What can happen to all members of a zone at once. */
enum ZoneFault {
    KILL,
    POWER_LOSS,
    PAUSE,
    /** Nothing enters or leaves the zone. Its members still reach each other. */
    CUT,
    /** As CUT, but the traders still reach its gateways, as in the next two. */
    CUT_FROM_MEMBERS,
    CUT_OUTGOING,
    CUT_INCOMING,
    /** Its links to the other zones, and each round of its processes, take 20 to 60 ms longer. */
    SLOW,
    /** It is cut off and connected again in turns of 50 to 600 ms. */
    FLAP;

    static final List<ZoneFault> ALL = List.of(values());

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
