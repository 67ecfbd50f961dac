package io.beacon.coordinator.policy;

import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.List;

/** A partition as it will be after the active migrations and those decided so far. */
final class PlannedPartition {
    final PartitionLoad reported;
    final List<PairLoad> pairs = new ArrayList<>();
    boolean sending;
    boolean receiving;

    private double utilization;

    PlannedPartition(PartitionLoad reported) {
        this.reported = reported;
        utilization = reported.utilization();
    }

    int getId() {
        return reported.partitionId();
    }

    /** A spare keeps no standby, so its report would only add a pair that is arriving or has just left. */
    double getUtilization() {
        return reported.spare() ? getPairLoad() : utilization;
    }

    /** Unlike the reported utilization, this sum changes as soon as a pair has moved. */
    double getPairLoad() {
        return pairs.stream().mapToDouble(PairLoad::load).sum();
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
