package io.beacon.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A summary of what clients received from one pair. */
final class PairDeliveries {
    final List<ChainSegment> segments = new ArrayList<>();
    final Emissions emissions = new Emissions();
    /** The sequence of the pair's JOURNAL_END record, if it has one. */
    @Nullable
    Long lastOwedSequence;

    void addAll(PairDeliveries other) {
        segments.addAll(other.segments);
        emissions.addAll(other.emissions);
        if (other.lastOwedSequence != null) {
            lastOwedSequence = other.lastOwedSequence;
        }
    }
}
