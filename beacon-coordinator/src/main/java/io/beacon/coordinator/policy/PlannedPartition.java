package io.beacon.coordinator.policy;

import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.List;

/** A partition as it will be after the active migrations and those decided so far. */
final class PlannedPartition {
    final PartitionLoad reported;
    final List<PairLoad> pairs = new ArrayList<>();
    double utilization;
    boolean sending;
    boolean receiving;

    PlannedPartition(PartitionLoad reported) {
        this.reported = reported;
        utilization = reported.utilization();
    }

    int getId() {
        return reported.partitionId();
    }

    void movePair(PairLoad pair, PlannedPartition target) {
        pairs.remove(pair);
        utilization = Math.max(0, utilization - pair.load());
        sending = true;
        target.pairs.add(pair);
        target.utilization += pair.load();
        target.receiving = true;
    }

    boolean canReceive() {
        return reported.readyNanos() >= 0 && !reported.draining();
    }

    int countHotPairs() {
        return (int) pairs.stream().filter(pair -> pair.state().isHot()).count();
    }

    int countTradingPairs() {
        return (int) pairs.stream()
                .filter(pair -> pair.pairId() != Records.SESSION_REGISTRY_PAIR_ID)
                .count();
    }

    double getCommandsPerSecond() {
        return pairs.stream().mapToDouble(PairLoad::commandsPerSecond).sum();
    }

    boolean isFreeSpare() {
        return reported.spare() && countHotPairs() == 0;
    }
}
