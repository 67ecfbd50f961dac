package io.beacon.coordinator.view;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Selects the pairs of a periodic task: those that are active, and a few others in turn. */
public final class PairAudit {
    private static final int AUDITED_PAIR_COUNT = 128;

    private final ClusterView view;
    private int nextIndex = -1;

    public PairAudit(ClusterView view) {
        this.view = view;
    }

    /** Returns all pairs in the first call, and then the next few in turn. */
    public Collection<PairView> selectNextPairs() {
        if (nextIndex < 0 || view.pairs.size() <= AUDITED_PAIR_COUNT) {
            nextIndex = 0;
            return view.pairs;
        }
        List<PairView> pairs = new ArrayList<>();
        for (int count = 0; count < AUDITED_PAIR_COUNT; count++) {
            nextIndex = (nextIndex + 1) % view.pairs.size();
            pairs.add(view.pairs.get(nextIndex));
        }
        return pairs;
    }

    /** Returns the pairs whose latest owner has been in its partition's {@link CopyIndex#active} since the last call. */
    public List<PairView> takeActivePairs() {
        List<PairView> pairs = view.partitions.stream()
                .flatMap(partition ->
                        Stream.concat(partition.index.active.stream(), partition.index.deactivatedOwners.stream()))
                .filter(PairCopy::isLatestOwner)
                .map(copy -> copy.pair)
                .distinct()
                .toList();
        view.partitions.forEach(partition -> partition.index.deactivatedOwners.clear());
        return pairs;
    }
}
