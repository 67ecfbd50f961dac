package io.beacon.coordinator;

import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.policy.PolicySettings;
import io.beacon.coordinator.policy.SurgeDetector;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.PairRole;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the partitions have reported about one pair. */
final class PairView {
    final List<PairCopy> copies = new ArrayList<>();
    final SurgeDetector surge;
    final TrafficSeries traffic;
    PairDefinition definition;
    /** The highest epoch that was reported or stored. An owner with a lower one is stale. */
    long highestEpoch;
    /** The highest entry that a node has reported as committed, and that the journal must therefore hold. */
    EntryMark newestEntry = EntryMark.NONE;
    /** The latest owner's last report, also after it has failed or dropped the pair. */
    @Nullable
    PairCopy lastOwner;

    Overview.@Nullable Takeover lastTakeover;
    /** When the pair was last the only hot pair of a spare, where a surge needs no migration. */
    long aloneOnSpareEpochNanos;

    private int ownerTerm;
    private int ownerPartitionId = -1;

    PairView(PairDefinition definition, PolicySettings settings) {
        this.definition = definition;
        traffic = new TrafficSeries(definition.pairId());
        surge = new SurgeDetector(settings, definition.isTradingPair());
    }

    /** Records a takeover if {@link #lastOwner} has a higher term than the previous owner had. */
    void detectTakeover(RunClock clock) {
        if (lastOwner == null || lastOwner.role != PairRole.OWNER) {
            return;
        }
        int term = Epochs.getTerm(lastOwner.epoch);
        int partitionId = lastOwner.partition.getId();
        if (ownerPartitionId >= 0 && term > ownerTerm) {
            lastTakeover = new Overview.Takeover(
                    getId(), definition.symbol(), ownerPartitionId, partitionId, clock.getEpochNanos() / 1_000_000);
        }
        ownerTerm = term;
        ownerPartitionId = partitionId;
    }

    int getId() {
        return definition.pairId();
    }

    @Nullable
    PairCopy findCopy(PartitionView partition) {
        for (int index = 0; index < copies.size(); index++) {
            if (copies.get(index).partition == partition) {
                return copies.get(index);
            }
        }
        return null;
    }
}
