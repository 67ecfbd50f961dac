package io.beacon.history;

import java.util.ArrayList;
import java.util.List;

/** A summary of what clients received from one pair. */
final class PairDeliveries {
    final List<ChainSegment> segments = new ArrayList<>();
    final Emissions emissions = new Emissions();

    void addAll(PairDeliveries other) {
        segments.addAll(other.segments);
        emissions.addAll(other.emissions);
    }
}
