package io.beacon.coordinator.view;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/** Selects the pairs of a periodic task: all at first, then those that are active or have a standby, and a few others in turn. */
public final class PairAudit {
    private static final int AUDITED_PAIR_COUNT = 128;

    private final ClusterView view;
    private int nextIndex = -1;

    public PairAudit(ClusterView view) {
        this.view = view;
    }

    public Collection<PairView> selectPairs() {
        if (nextIndex < 0 || view.pairs.size() <= AUDITED_PAIR_COUNT) {
            nextIndex = 0;
            return view.pairs;
        }
        Set<PairView> pairs = new LinkedHashSet<>();
        for (PartitionView partition : view.partitions) {
            partition.index.active.forEach(copy -> pairs.add(copy.pair));
            partition.index.standbys.forEach(copy -> pairs.add(copy.pair));
        }
        for (int count = 0; count < AUDITED_PAIR_COUNT; count++) {
            nextIndex = (nextIndex + 1) % view.pairs.size();
            pairs.add(view.pairs.get(nextIndex));
        }
        return pairs;
    }
}
