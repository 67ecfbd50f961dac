package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.health.HealthMatrix;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import org.jspecify.annotations.Nullable;

/** Decides from a partition's {@link Verdict} whether a pair should leave it, and which partitions may succeed it. */
public final class OwnerFaults {
    /** A takeover is optional if the owner may still serve. It then needs a move from the budget. */
    public record Fault(String description, boolean optional) {}

    /** A takeover takes about this long in any case, so a copy that needs less replay is current. */
    private static final long TAKEOVER_MILLIS = 20;
    /** A takeover would also abort the pair's migration, so its mistake costs this much more. */
    private static final long MIGRATION_MILLIS = 100;

    private static final long MAX_MIGRATION_WAIT_NANOS = MILLISECONDS.toNanos(1_500);

    private final CoordinatorContext context;
    private final ControlState control;
    private final CommitStalls stalls;

    public OwnerFaults(CoordinatorContext context, ControlState control, CommitStalls stalls) {
        this.context = context;
        this.control = control;
        this.stalls = stalls;
    }

    /** Returns why a running owner should be replaced, or null. */
    public @Nullable Fault findFault(PairCopy owner) {
        stalls.recordStall(owner);
        if (owner.partition.verdict == Verdict.CUT_OFF_FROM_GATEWAYS
                && (!context.failures.isLastResort(owner.partition) || hasReadyHost(owner.pair))) {
            return new Fault("most gateways cannot reach it", false);
        }
        CommitStalls.Cut cut = stalls.getCut(owner);
        if (cut != CommitStalls.Cut.NONE || stalls.isStalled(owner)) {
            return new Fault(
                    "its commits stalled for " + owner.getJournalWaitNanos() / 1_000_000 + " ms",
                    cut != CommitStalls.Cut.CONFIRMED);
        }
        if (isReplaceable(owner.partition, owner.pair) && isActive(owner.pair)) {
            return new Fault("the gateways get no response, so it is slow, stopped or isolated", true);
        }
        return isStarved(owner) && isActive(owner.pair) ? new Fault("it is slow", true) : null;
    }

    /** The owner reports no command that it has not read, so the gateways name the pairs on which one waits. */
    private boolean isActive(PairView pair) {
        return pair.isTrading(context.clock.getNanos())
                || context.view.nodes.stream()
                        .anyMatch(
                                node -> node.waitingPairIds.contains(pair.getId()) && context.failures.isRunning(node));
    }

    /** Returns whether a ready partition can serve the pair and has the memory, so that no last resort is needed. */
    public boolean hasReadyHost(PairView pair) {
        return context.view.partitions.stream()
                .anyMatch(partition -> context.failures.isReady(partition)
                        && partition.canServePair(pair)
                        && pair.describeMissingMemory(partition) == null);
    }

    /** Returns whether partition has been unresponsive for as long as a needless takeover of the pair would take. */
    public boolean isReplaceable(PartitionView partition, PairView pair) {
        return partition.verdict == Verdict.PAUSED
                && pair.copies.stream().anyMatch(copy -> canSucceed(copy.partition, partition, pair));
    }

    /** Returns whether a pair still trades on an owner that this leader cannot hear, so that another leader should try first. */
    public boolean isServingUnheard(PartitionView owner) {
        // The gateways notice the silence of a partition without waiting commands last, so its zone decides.
        return owner.verdict == Verdict.CUT_OFF_FROM_COORDINATOR
                && !(owner.zoneSilent
                        && context.view.partitions.stream()
                                .anyMatch(other ->
                                        other.sharesZoneWith(owner) && other.stalled && other.connection != null))
                && !context.clock.hasElapsed(owner.verdictNanos, 3 * context.settings.heartbeatTimeoutMillis());
    }

    /**
     * Returns false for a partition that is probably in the same cut as the owner, or has stalled. Also returns false until a leader
     * has imported a partition's catalog from a discarded history, by which it would permanently revoke valid keys.
     */
    public boolean canTakeOver(PartitionView successor, PairView pair) {
        return successor.canServePair(pair)
                && !context.view.getCatalog().skippedVersions().containsVersion(successor.catalogVersion)
                && 2 * Math.min(successor.heartbeats.getSilenceNanos(), successor.process.getSilenceNanos())
                        < MILLISECONDS.toNanos(context.settings.heartbeatTimeoutMillis())
                && !isReplaceable(successor, pair);
    }

    /** Returns whether successor's links lose packets, and the same loss may hide a better successor for a moment. */
    public boolean hasBetterConnectedSuccessor(PartitionView successor, PairView pair) {
        PairCopy lastOwner = pair.lastOwner;
        return lastOwner != null
                && stalls.hasImpairedLinks(successor, pair)
                && context.view.partitions.stream()
                        .anyMatch(other -> other != lastOwner.partition
                                && other.connection != null
                                && other.canServePair(pair)
                                && !canTakeOver(other, pair)
                                && !stalls.hasImpairedLinks(other, pair));
    }

    /** An owner that may still serve is stopped only for a successor that would serve better. */
    public boolean canSucceed(PartitionView successor, PartitionView owner, PairView pair) {
        if (successor == owner) {
            return false;
        }
        return switch (owner.verdict) {
            case PAUSED -> isHealthy(successor, pair) && isWorthTakeover(pair.findCopy(successor), owner);
            case STARVED ->
                isHealthy(successor, pair)
                        && pair.describeMissingMemory(successor) == null
                        && isFaster(successor, owner)
                        && !isReservedSpare(successor, pair);
            case CUT_OFF_FROM_GATEWAYS -> true;
            default -> !owner.reachesJournal(pair.definition.journalGroup()) || isHealthy(successor, pair);
        };
    }

    /** Only pings show whether an idle partition is behind the same slow link. */
    private static boolean isFaster(PartitionView successor, PartitionView owner) {
        return !successor.health.isSlow()
                && (owner.health.getFinding() != HealthMatrix.Finding.SLOW_LINK
                        || 2 * successor.pingResponses.getMeanResponseTimeNanos() <= owner.process.getLinkDelayNanos());
    }

    private static boolean isReservedSpare(PartitionView successor, PairView pair) {
        return successor.member.spare()
                && !pair.surge.getState().isHot()
                && successor.index.active.stream()
                        .anyMatch(copy -> copy.isLatestOwner()
                                && copy.pair.surge.getState().isHot());
    }

    /** Each step of a migration waits for the slow owner, and so would its snapshot. Only an operator's recent one, or one that is catching up, comes first. */
    private boolean isStarved(PairCopy owner) {
        return owner.partition.verdict == Verdict.STARVED
                && control.policyEnabled
                && !hasRequiredMigration(owner.pair)
                && context.view.partitions.stream().anyMatch(other -> canSucceed(other, owner.partition, owner.pair));
    }

    private boolean hasRequiredMigration(PairView pair) {
        MigrationRecord migration = context.migrations.findActiveRecord(pair.getId());
        return migration != null
                && ((!migration.automatic()
                                && context.clock.getEpochNanos() - migration.requestEpochNanos()
                                        < MAX_MIGRATION_WAIT_NANOS)
                        || pair.copies.stream()
                                .anyMatch(copy -> copy.partition.getId() == migration.targetPartitionId()
                                        && hasBook(copy)
                                        && estimateReplayMillis(copy) > TAKEOVER_MILLIS));
    }

    private static boolean hasBook(PairCopy copy) {
        return copy.role != PairRole.LOADING && copy.appliedSequence > 0;
    }

    private long estimateReplayMillis(PairCopy copy) {
        long lagEntryCount = copy.pair.newestEntry.sequence() - copy.appliedSequence;
        return lagEntryCount * 1_000 / context.settings.replayEntriesPerSecond();
    }

    private boolean isHealthy(PartitionView partition, PairView pair) {
        return partition.verdict == Verdict.HEALTHY
                && partition.candidateVerdict == Verdict.HEALTHY
                && !partition.delayed
                && !stalls.hasImpairedLinks(partition, pair)
                && context.failures.isReady(partition)
                && partition.canServePair(pair);
    }

    private boolean isWorthTakeover(@Nullable PairCopy copy, PartitionView owner) {
        if (copy == null || !hasBook(copy)) {
            return false;
        }
        long costMillis = estimateReplayMillis(copy)
                + (context.migrations.findActiveRecord(copy.pair.getId()) == null ? 0 : MIGRATION_MILLIS);
        return context.clock.hasElapsed(owner.verdictNanos, costMillis - TAKEOVER_MILLIS);
    }
}
