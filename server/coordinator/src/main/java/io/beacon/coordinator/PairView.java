package io.beacon.coordinator;

import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.policy.PolicySettings;
import io.beacon.coordinator.policy.SurgeDetector;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the partitions have reported about one pair. */
final class PairView {
    final List<PairCopy> copies = new ArrayList<>();
    final SurgeDetector surge;
    final PairQuarantine quarantine;
    final TrafficSeries traffic;
    PairDefinition definition;
    /** The highest epoch that was reported or stored. An owner with a lower one is stale. */
    long highestEpoch;
    /** The highest entry that a node has reported as committed, and that the journal must therefore hold. */
    EntryMark newestEntry = EntryMark.NONE;
    /** The latest owner's last report, also after it has failed or dropped the pair. */
    @Nullable
    PairCopy lastOwner;
    /** What an earlier leader has stored. It applies while {@link #lastOwner} is null. */
    PairSizes.PairSize storedSize = PairSizes.PairSize.UNKNOWN;

    Overview.@Nullable Takeover lastTakeover;
    /** When the pair was last the only hot pair of a spare, where a surge needs no migration. */
    long aloneOnSpareEpochNanos;

    private int ownerTerm;
    private int ownerPartitionId = -1;

    PairView(PairDefinition definition, PolicySettings settings, RunClock clock) {
        this.definition = definition;
        quarantine = new PairQuarantine(definition.pairId(), clock);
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

    /** Returns the available memory that a partition needs for a copy, or 0 if no owner has reported it. */
    long getRequiredBytes() {
        return getLastSize().requiredBytes();
    }

    /** Returns 0 if no owner has reported the size. */
    long getSizeBytes() {
        return getLastSize().sizeBytes();
    }

    PairSizes.PairSize getLastSize() {
        return lastOwner == null
                ? storedSize
                : new PairSizes.PairSize(lastOwner.partition.getId(), lastOwner.sizeBytes, lastOwner.requiredBytes);
    }

    /** Returns null if the partition has a copy of the pair, or the memory for one. */
    @Nullable
    String describeMissingMemory(PartitionView partition) {
        return findCopy(partition) != null || getRequiredBytes() <= partition.ownerAvailableBytes
                ? null
                : "it lacks memory: requiredBytes=" + getRequiredBytes() + ", availableBytes="
                        + partition.ownerAvailableBytes;
    }

    /** Returns why no partition is ordered to take the pair over, or null if neither failures nor memory prevent it. */
    @Nullable
    String describeMissingSuccessor(List<PartitionView> readyPartitions) {
        String failures = quarantine.describeFailures();
        boolean fitsNowhere = !readyPartitions.isEmpty()
                && readyPartitions.stream().allMatch(partition -> describeMissingMemory(partition) != null);
        return failures == null && fitsNowhere
                ? "no ready partition has enough memory: requiredBytes=" + getRequiredBytes()
                : failures;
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
