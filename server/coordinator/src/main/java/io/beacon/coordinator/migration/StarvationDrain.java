package io.beacon.coordinator.migration;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.policy.Backoff;
import io.beacon.coordinator.policy.MoveBudget;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.PeerLiveness;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains one partition while its event loop is regularly descheduled and the other partitions' are not. Such a partition has
 * no backlog, and may answer every probe, but it delays each session that trades there. See journal/starvation-drain.md.
 */
final class StarvationDrain {
    private static final Logger LOG = LoggerFactory.getLogger(StarvationDrain.class);
    private static final double MIN_LATE_FRACTION = 0.1;
    private static final int MIN_STEAL_PERCENT = 5;
    private static final long CONFIRMATION_MILLIS = 2_000;

    /** A candidate must have delayed most gateways' commands within this time. */
    private static final long MAX_REPORT_AGE_MILLIS = 1_000;

    private final CoordinatorContext context;
    private final ControlState control;

    /** Lengthens the confirmation, in case the delay moves with a pair. */
    private final Backoff backoff = new Backoff(SECONDS.toNanos(10));

    private @Nullable PartitionView candidate;
    private long candidateNanos;
    private @Nullable PartitionView drainedPartition;

    StarvationDrain(CoordinatorContext context, ControlState control) {
        this.context = context;
        this.control = control;
    }

    boolean isDraining(PartitionView partition) {
        return partition == drainedPartition;
    }

    /** Call before each round of migrations. */
    void updateDrain() {
        if (drainedPartition != null) {
            // Half of the threshold keeps a fluctuating fraction from ending the drain.
            if (isDrainUseful(drainedPartition, 0.5)) {
                return;
            }
            LOG.info("ending the drain of a starved partition: partitionId={}", drainedPartition.getId());
            drainedPartition = null;
        }
        PartitionView latest = context.view.partitions.stream()
                .filter(partition -> !context.clock.hasElapsed(partition.lateNanos, MAX_REPORT_AGE_MILLIS)
                        && !partition.overload.getThroughput().overloaded())
                .max(Comparator.comparingDouble(StarvationDrain::getLateFraction))
                .filter(partition -> isDrainUseful(partition, 1))
                .orElse(null);
        if (latest != candidate) {
            candidate = latest;
            candidateNanos = context.clock.getNanos();
        }
        // Optional takeovers from the same partition may have spent the tokens of a lower priority.
        if (latest != null
                && context.clock.hasElapsed(candidateNanos, CONFIRMATION_MILLIS * backoff.getFactor())
                && hasOwnStealTime(latest)
                && context.moveBudget.tryAcquireMove(MoveBudget.Priority.SURGE)) {
            LOG.warn(
                    "draining a starved partition: partitionId={}, latePercent={}",
                    latest.getId(),
                    Math.round(100 * getLateFraction(latest)));
            backoff.recordEvent(context.clock.getNanos());
            drainedPartition = latest;
            candidate = null;
        }
    }

    /** A partition's own long rounds make its reports late too, but they would move with its pairs. */
    private boolean hasOwnStealTime(PartitionView partition) {
        return partition.stealPercent >= MIN_STEAL_PERCENT
                && context.view.partitions.stream()
                        .anyMatch(other ->
                                context.failures.isReady(other) && 2 * other.stealPercent <= partition.stealPercent);
    }

    /** Returns whether partition exceeds thresholdFactor times the threshold, and the other partitions can take its load. */
    private boolean isDrainUseful(PartitionView partition, double thresholdFactor) {
        double fraction = getLateFraction(partition) / thresholdFactor;
        if (fraction < MIN_LATE_FRACTION || !control.policyEnabled || !context.failures.isRunning(partition)) {
            return false;
        }
        List<PartitionView> others = context.view.partitions.stream()
                .filter(other ->
                        other != partition && context.failures.isReady(other) && !control.isDraining(other.member))
                .sorted(Comparator.comparingDouble(StarvationDrain::getLateFraction))
                .toList();
        double totalUtilization = partition.overload.getUtilization()
                + others.stream()
                        .mapToDouble(other -> other.overload.getUtilization())
                        .sum();
        return totalUtilization < others.size() * context.settings.policy().contentionUtilization()
                && fraction >= PeerLiveness.SLOW_FACTOR * getLateFraction(others.get(others.size() / 2));
    }

    private static double getLateFraction(PartitionView partition) {
        return partition.overload.getLateFraction();
    }
}
