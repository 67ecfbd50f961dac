package io.beacon.coordinator;

import io.beacon.protocol.codec.PairRole;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses the partition that takes a pair over. */
final class TakeoverTargets {
    private static final long SUSPICION_MILLIS = 10_000;
    /** Each pair counts as this rate on top of its own, so that idle pairs spread too. */
    private static final double PAIR_OVERHEAD_PER_SECOND = 100;

    /** In order of preference. */
    private enum Rank {
        HANDOFF_PARTY,
        STANDBY,
        TARGET_WITHOUT_STATE,
        LOADING_STANDBY,
        FREE_SPARE_FOR_HOT_PAIR,
        HOME,
        SHARED,
        SPARE,
        DRAINING
    }

    private final CoordinatorContext context;
    private final ControlState control;
    private final Placements placements;
    private final Map<Integer, Long> suspectedNanos = new HashMap<>();

    TakeoverTargets(CoordinatorContext context, ControlState control, Placements placements) {
        this.context = context;
        this.control = control;
        this.placements = placements;
    }

    /** Makes a partition that runs but cannot commit or load the last choice for a while. */
    void suspectPartition(PartitionView partition) {
        suspectedNanos.put(partition.getId(), context.clock.getNanos());
    }

    /** findAssignee returns the partition that owns or will own a pair. */
    @Nullable
    PartitionView chooseTarget(
            PairView pair, @Nullable PartitionView excluded, Function<PairView, @Nullable PartitionView> findAssignee) {
        Map<Integer, Double> rates = new HashMap<>();
        Map<Integer, Integer> takeoverCounts = new HashMap<>();
        for (PairView other : context.view.pairs) {
            PartitionView assignee = other == pair ? null : findAssignee.apply(other);
            if (assignee != null) {
                rates.merge(assignee.getId(), other.surge.getRate() + PAIR_OVERHEAD_PER_SECOND, Double::sum);
                PairCopy copy = other.findCopy(assignee);
                takeoverCounts.merge(
                        assignee.getId(), copy != null && copy.role == PairRole.OWNER ? 0 : 1, Integer::sum);
            }
        }
        return context.view.partitions.stream()
                .filter(partition -> partition != excluded && context.failures.isReady(partition))
                .min(Comparator.comparingLong(this::getSuspectedNanos)
                        .thenComparing(partition -> getRank(pair, partition, !rates.containsKey(partition.getId())))
                        .thenComparing(partition -> isContended(partition, pair))
                        // One thread loads all pairs of a partition, so spreading them shortens the recovery.
                        .thenComparingInt(partition ->
                                pair.surge.getState().isHot() ? 0 : takeoverCounts.getOrDefault(partition.getId(), 0))
                        .thenComparingDouble(partition -> rates.getOrDefault(partition.getId(), 0.0)))
                .orElse(null);
    }

    private boolean isContended(PartitionView partition, PairView pair) {
        return partition.overload.getUtilization() + pair.surge.getLoad()
                > context.settings.policy().contentionUtilization();
    }

    private long getSuspectedNanos(PartitionView partition) {
        long nanos = suspectedNanos.getOrDefault(partition.getId(), RunClock.NEVER);
        return context.clock.hasElapsed(nanos, SUSPICION_MILLIS) ? RunClock.NEVER : nanos;
    }

    private Rank getRank(PairView pair, PartitionView partition, boolean empty) {
        PairCopy copy = pair.findCopy(partition);
        if (copy != null) {
            return switch (copy.role) {
                case SEALED, TAKING_OVER -> Rank.HANDOFF_PARTY;
                case TARGET -> copy.appliedSequence > 0 ? Rank.HANDOFF_PARTY : Rank.TARGET_WITHOUT_STATE;
                case STANDBY -> Rank.STANDBY;
                default -> Rank.LOADING_STANDBY;
            };
        }
        if (control.drainingPartitionIds.contains(partition.getId())) {
            return Rank.DRAINING;
        }
        if (partition.member.spare() && empty && pair.surge.getState().isHot()) {
            return Rank.FREE_SPARE_FOR_HOT_PAIR;
        }
        if (partition.getId() == placements.getHomePartitionId(pair)) {
            return Rank.HOME;
        }
        return partition.member.spare() ? Rank.SPARE : Rank.SHARED;
    }
}
