package io.beacon.coordinator.view;

import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.policy.PolicySettings;
import io.beacon.coordinator.policy.SurgeDetector;
import io.beacon.coordinator.status.TrafficSeries;
import io.beacon.coordinator.takeover.PairQuarantine;
import io.beacon.coordinator.takeover.PairSizes;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the partitions have reported about one pair. */
public final class PairView {
    public final List<PairCopy> copies = new ArrayList<>();
    public final SurgeDetector surge;
    public final PairQuarantine quarantine;
    public final TrafficSeries traffic;
    public PairDefinition definition;
    /** The highest epoch that was reported or stored. An owner with a lower one is stale. */
    public long highestEpoch;
    /** The highest entry that a node has reported as committed, and that the journal must therefore hold. */
    public EntryMark newestEntry = EntryMark.NONE;
    /** The latest owner's last report, also after it has failed or dropped the pair. */
    public @Nullable PairCopy lastOwner;
    /** What an earlier leader has stored. It applies while {@link #lastOwner} is null. */
    public PairSizes.PairSize storedSize = PairSizes.PairSize.UNKNOWN;

    /** The last migration whose source has reported its completion, and when this coordinator received that report. */
    public @Nullable MigrationRecord lastHandoff;

    public long handoffReportNanos = RunClock.NEVER;

    public Overview.@Nullable Takeover lastTakeover;
    /** When the pair was last the only hot pair of a spare, where a surge needs no migration. */
    public long aloneOnSpareEpochNanos;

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

    /** Returns whether the pair has had a command within about half a second. */
    public boolean isTrading(long nowNanos) {
        return surge.getRate(nowNanos) > 0;
    }

    public int getId() {
        return definition.pairId();
    }

    /** Returns the available memory that a partition needs for a copy, or 0 if no owner has reported it. */
    public long getRequiredBytes() {
        return getLastSize().requiredBytes();
    }

    /** Returns 0 if no owner has reported the size. */
    public long getSizeBytes() {
        return getLastSize().sizeBytes();
    }

    public PairSizes.PairSize getLastSize() {
        return lastOwner == null
                ? storedSize
                : new PairSizes.PairSize(lastOwner.partition.getId(), lastOwner.sizeBytes, lastOwner.requiredBytes);
    }

    /** The size is unknown until an owner reports it again. */
    public void clearLastSize() {
        storedSize = PairSizes.PairSize.UNKNOWN;
        if (lastOwner != null) {
            boolean indexed = copies.contains(lastOwner);
            if (indexed) {
                lastOwner.partition.index.removeCopy(lastOwner);
            }
            lastOwner.sizeBytes = 0;
            lastOwner.requiredBytes = 0;
            if (indexed) {
                lastOwner.partition.index.addCopy(lastOwner);
            }
        }
    }

    /** Returns null if the partition has a copy of the pair, or the memory for one. */
    public @Nullable String describeMissingMemory(PartitionView partition) {
        return findCopy(partition) != null
                        || (getRequiredBytes() <= partition.ownerAvailableBytes
                                && !quarantine.isRefusedBy(partition.getId()))
                ? null
                : "it lacks memory: requiredBytes=" + getRequiredBytes() + ", availableBytes="
                        + partition.ownerAvailableBytes;
    }

    /** Returns why no partition is ordered to take the pair over, or null if neither failures nor memory prevent it. */
    public @Nullable String describeMissingSuccessor(List<PartitionView> readyPartitions) {
        String failures = quarantine.describeFailures();
        boolean fitsNowhere = !readyPartitions.isEmpty()
                && readyPartitions.stream().allMatch(partition -> describeMissingMemory(partition) != null);
        return failures == null && fitsNowhere
                ? "no ready partition has enough memory: requiredBytes=" + getRequiredBytes()
                : failures;
    }

    public @Nullable PairCopy findCopy(PartitionView partition) {
        for (int index = 0; index < copies.size(); index++) {
            if (copies.get(index).partition == partition) {
                return copies.get(index);
            }
        }
        return null;
    }
}
