package io.beacon.coordinator.view;

import io.beacon.protocol.codec.PairRole;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The subsets and totals of one partition's copies that spare each round a visit of its idle pairs. */
public final class CopyIndex {
    private static final Comparator<PairCopy> BY_SIZE =
            Comparator.comparingLong((PairCopy copy) -> copy.sizeBytes).thenComparingInt(copy -> copy.pair.getId());

    /** The copies that have a demand, a recent or transitional role, or no memory for new orders. */
    public final Set<PairCopy> active = new LinkedHashSet<>();

    /** The owners that have left active since the last {@link PairAudit#takeActivePairs}. */
    final Set<PairCopy> deactivatedOwners = new LinkedHashSet<>();

    public final NavigableSet<PairCopy> ownersBySize = new TreeSet<>(BY_SIZE);

    public final NavigableSet<PairCopy> standbys = new TreeSet<>(BY_SIZE);

    /** A subset of standbys. */
    public final Set<PairCopy> loadingStandbys = new LinkedHashSet<>();

    /** The parties of migrations and takeovers. */
    public final Set<PairCopy> transitional = new LinkedHashSet<>();

    private long ownedBytes;

    /** Call after a change of the copy's role or sizeBytes. */
    void addCopy(PairCopy copy) {
        if (copy.role == PairRole.LOADING) {
            loadingStandbys.add(copy);
        }
        if (selectSet(copy).add(copy) && copy.role == PairRole.OWNER) {
            ownedBytes += copy.sizeBytes;
        }
    }

    /** Call before a change of the copy's role or sizeBytes. */
    void removeCopy(PairCopy copy) {
        loadingStandbys.remove(copy);
        if (selectSet(copy).remove(copy) && copy.role == PairRole.OWNER) {
            ownedBytes -= copy.sizeBytes;
        }
    }

    /** Returns the latest owners whose pairs have had a command within about half a second. */
    public Stream<PairCopy> streamTradingOwners(long nowNanos) {
        return Stream.concat(active.stream(), deactivatedOwners.stream())
                .filter(copy -> copy.isLatestOwner() && copy.pair.isTrading(nowNanos));
    }

    public long getOwnedBytes() {
        return ownedBytes;
    }

    public long getLargestOwnedBytes() {
        return ownersBySize.isEmpty() ? 0 : ownersBySize.last().sizeBytes;
    }

    public long getLargestCopyBytes() {
        return Stream.concat(standbys.descendingSet().stream().limit(1), transitional.stream())
                .mapToLong(copy -> copy.sizeBytes)
                .reduce(getLargestOwnedBytes(), Math::max);
    }

    /** Returns the largest owned pair's reserve for a snapshot. */
    public long getHeadroomBytes() {
        return ownersBySize.isEmpty() ? 0 : Math.max(0, ownersBySize.last().requiredBytes - getLargestOwnedBytes());
    }

    private Set<PairCopy> selectSet(PairCopy copy) {
        if (copy.role == PairRole.OWNER) {
            return ownersBySize;
        }
        return copy.isStandby() ? standbys : transitional;
    }
}
