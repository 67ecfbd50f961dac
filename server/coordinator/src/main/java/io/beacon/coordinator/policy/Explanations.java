package io.beacon.coordinator.policy;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import java.text.NumberFormat;
import java.util.Locale;

/** Describes a decision to an operator. Not thread safe. */
final class Explanations {
    /** Created in advance, because loading the locale would delay the first migration by tens of milliseconds. */
    private final NumberFormat integerFormat = NumberFormat.getIntegerInstance(Locale.ROOT);

    String explainMigration(PairLoad pair, Trigger trigger, PlannedPartition source, PlannedPartition target) {
        return describeCause(pair, trigger, source) + " " + describeLoad(source) + "; " + describeLoad(target)
                + (pair.getCopyState(target).isLoaded() ? " and has a current standby." : ".");
    }

    private String describeCause(PairLoad pair, Trigger trigger, PlannedPartition source) {
        if (trigger == Trigger.OVERLOAD && source.lacksMemoryFor(pair)) {
            return "The pair refuses orders for lack of memory.";
        }
        return switch (trigger) {
            case SURGE ->
                "The pair is hot: its demand is " + formatRate(pair.demand()) + ", and its threshold "
                        + formatRate(Math.round(pair.thresholdPerSecond())) + ".";
            case OVERLOAD ->
                source.getThroughput().overloaded()
                        ? "The pair's " + formatRate(pair.demand()) + " leave an overloaded partition."
                        : "A busier pair needs the spare.";
            case RETURN ->
                "The pair is away from its home partition, and has been cool for " + pair.stateNanos() / 1_000_000_000
                        + " s.";
            case DRAIN -> source.isEvacuating() ? "The pair's partition is slow." : "The pair's partition is draining.";
            default -> throw new IllegalArgumentException("the policy does not decide trigger=" + trigger);
        };
    }

    private String describeLoad(PlannedPartition partition) {
        String name = "partition-" + partition.getId();
        if (partition.getThroughput().saturated()) {
            return name + " is saturated by " + formatRate(partition.demand);
        }
        return partition.demand <= partition.pairCount
                ? name + " is idle"
                : name + " serves " + formatRate(partition.demand);
    }

    private String formatRate(long perSecond) {
        return integerFormat.format(perSecond) + " commands/s";
    }
}
