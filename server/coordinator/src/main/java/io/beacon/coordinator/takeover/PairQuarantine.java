package io.beacon.coordinator.takeover;

import io.beacon.coordinator.detection.FailureDetector;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent failures of one pair's copies, and the partitions that may still receive it. A killed process looks like one
 * that the pair has crashed, so only several losses in a row count, with no stable copy between them. A quarantined pair is
 * retried with a growing delay, and only on partitions that it has already stopped or that own nothing. See
 * journal/quarantine.md.
 */
public final class PairQuarantine {
    private static final Logger LOG = LoggerFactory.getLogger(PairQuarantine.class);

    /** A new owner or standby that runs for this long clears the failures. */
    private static final long STABLE_MILLIS = 2_000;

    private static final long EXPIRY_MILLIS = 60_000;

    /** After a failed retry, an operator has this long to restart a partition before another one is drained. */
    private static final long REPEATED_DRAIN_DELAY_MILLIS = 180_000;

    private static final int SUSPECT_FAILURE_COUNT = 2;
    /** Reached by an owner and two copies that never served, or by five owners. */
    private static final int QUARANTINE_WEIGHT = 5;

    /** The suspects of a lost partition are taken over in at most this many batches. */
    private static final int MAX_BATCH_COUNT = 8;

    private static final int MAX_FAILURE_COUNT = 16;
    private static final int MAX_CAUSE_LENGTH = 300;
    private static final long[] RETRY_DELAYS_MILLIS = {0, 2_000, 8_000, 30_000, 120_000, 600_000};

    /**
     * @param exception what the partition reported, or null if its process was lost
     * @param attributed whether no other pair can have caused it
     * @param verdict how the process was lost; HEALTHY for an exception
     */
    private record Failure(
            PartitionView partition,
            long incarnation,
            PairRole role,
            @Nullable String exception,
            boolean attributed,
            Verdict verdict,
            long failedNanos) {
        boolean isHang() {
            return verdict == Verdict.SILENT;
        }

        boolean isOwnerLoss() {
            return exception == null && (role == PairRole.OWNER || role == PairRole.SEALED);
        }
    }

    /** A takeover that the partition has refused for lack of memory. It is no failure of the pair. */
    private record Refusal(PartitionView partition, long refusedNanos) {}

    private final int pairId;
    private final RunClock clock;
    private final List<Failure> failures = new ArrayList<>();
    /** The last refusal of each partition. */
    private final List<Refusal> refusals = new ArrayList<>();

    private long firstLossNanos = RunClock.NEVER;
    private int maxBatchSize = 1;

    /** The failed retries since the quarantine began, or -1 outside a quarantine. */
    private int retryCount = -1;
    /** Whether a network cut, and not the pair, keeps the stopped partitions from serving it. */
    private boolean stoppedPartitionsCutOff;

    /** While the pair is quarantined and has no owner: the ready partitions whose loss would stop no other pair. */
    private List<Integer> emptyPartitionIds = List.of();
    /** Whether the pair has no owner, and none of the stopped partitions has restarted. */
    private boolean awaitingRestart;

    public PairQuarantine(int pairId, RunClock clock) {
        this.pairId = pairId;
        this.clock = clock;
    }

    /** Records that the partition has dropped its copy after an exception, and keeps running. */
    public void recordException(PartitionView partition, String cause) {
        String printableCause = cause.codePoints()
                .limit(MAX_CAUSE_LENGTH)
                .mapToObj(codePoint -> Character.isISOControl(codePoint) ? " " : Character.toString(codePoint))
                .collect(Collectors.joining());
        LOG.error("a copy failed: pairId={}, partitionId={}, cause={}", pairId, partition.getId(), printableCause);
        addFailure(new Failure(
                partition,
                partition.incarnation,
                PairRole.NULL_VAL,
                printableCause,
                true,
                Verdict.HEALTHY,
                clock.getNanos()));
    }

    public void recordRefusal(PartitionView partition) {
        refusals.removeIf(refusal -> refusal.partition() == partition);
        refusals.add(new Refusal(partition, clock.getNanos()));
    }

    /** Returns whether the partition has refused the pair, and reports no memory. An unknown size of 0 would fit in that. */
    public boolean isRefusedBy(int partitionId) {
        for (Refusal refusal : refusals) {
            if (refusal.partition().getId() == partitionId && refusal.partition().ownerAvailableBytes == 0) {
                return true;
            }
        }
        return false;
    }

    /** Records that the copy's process has ended or hangs. */
    void recordLoss(PairCopy copy, Verdict verdict, boolean attributed) {
        if (copy.role == PairRole.OWNER && clock.hasElapsed(copy.roleNanos, STABLE_MILLIS)) {
            // This owner has outlived those failures, so they must not restrict its successor.
            failures.removeIf(failure -> clock.hasElapsed(failure.failedNanos(), STABLE_MILLIS));
        }

        // Copies that fail together may share a machine or a zone, so only one that replaced a failed copy is evidence.
        // A hang is detected long after it began, and by each coordinator at a different time.
        if (failures.isEmpty()) {
            firstLossNanos = clock.getNanos()
                    - copy.partition.heartbeats.getSilenceNanos() / (verdict == Verdict.SILENT ? 2 : 1);
        }
        boolean failedInBatch = isSuspect() && copy.role == PairRole.TAKING_OVER;
        maxBatchSize = failedInBatch ? 1 : Math.max(1, copy.partition.copies.size() / MAX_BATCH_COUNT);
        boolean replacement = copy.roleNanos > firstLossNanos;
        addFailure(new Failure(
                copy.partition,
                copy.partition.incarnation,
                copy.role,
                null,
                attributed && replacement,
                verdict,
                clock.getNanos()));
    }

    /** Call periodically. Forgets the losses of processes that were only paused or cut off, and disproved failures. */
    void updateFailures(PairView pair, List<PartitionView> partitions, FailureDetector detector) {
        if (failures.isEmpty()) {
            return;
        }
        long lastFailedNanos = getLastFailure().failedNanos();
        boolean hasOwner = false;
        boolean hasStableCopy = false;
        for (PairCopy copy : pair.copies) {
            if (detector.isRunning(copy.partition) && (copy.role == PairRole.OWNER || copy.role == PairRole.STANDBY)) {
                hasOwner |= copy.role == PairRole.OWNER;
                hasStableCopy |= copy.roleNanos > lastFailedNanos && clock.hasElapsed(copy.roleNanos, STABLE_MILLIS);
            }
        }
        if (hasStableCopy || (hasOwner && retryCount < 0 && clock.hasElapsed(lastFailedNanos, EXPIRY_MILLIS))) {
            failures.clear();
        }
        failures.removeIf(failure -> failure.exception() == null
                && failure.incarnation() == failure.partition().incarnation
                && detector.isRunning(failure.partition()));
        if (failures.size() < SUSPECT_FAILURE_COUNT && retryCount < 0) {
            return;
        }
        List<PartitionView> restarted = getStoppedPartitions().stream()
                .filter(partition -> !partition.hasProcessFailed())
                .filter(partition -> partition.notReadyReason == null)
                .toList();
        stoppedPartitionsCutOff = !restarted.isEmpty()
                && restarted.stream()
                        .noneMatch(partition -> detector.isReady(partition) && partition.canServePair(pair));
        awaitingRestart = !hasOwner && restarted.isEmpty();
        updateRetryCount();
        emptyPartitionIds = retryCount < 0 || hasOwner ? List.of() : listEmptyPartitionIds(partitions, detector);
    }

    boolean hasFailures() {
        return !failures.isEmpty();
    }

    /** Returns whether the pair's takeover should be kept apart from other pairs, to show whether it causes the failures. */
    boolean isSuspect() {
        return failures.size() >= SUSPECT_FAILURE_COUNT;
    }

    /**
     * Returns how many suspects one partition may take over together with this one, itself included. Two lost partitions make
     * hundreds of pairs suspects, so only those of a batch that has failed are taken over one at a time.
     */
    int getMaxBatchSize() {
        return retryCount < 0 ? maxBatchSize : 1;
    }

    /**
     * Returns whether one of readyPartitionCount partitions should be drained for the pair's retry. A supervisor first gets
     * {@link #STABLE_MILLIS} to restart a stopped one. The first drain leaves the other pairs one partition, and later ones two.
     */
    boolean needsEmptyPartition(long readyPartitionCount) {
        boolean first = retryCount == 0;
        return retryCount >= 0
                && awaitingRestart
                && getLastFailure().exception() == null
                && getStoppedPartitions().size() <= QUARANTINE_WEIGHT
                && readyPartitionCount > (first ? 1 : 2)
                && clock.hasElapsed(
                        getLastFailure().failedNanos(), first ? STABLE_MILLIS : REPEATED_DRAIN_DELAY_MILLIS);
    }

    boolean hasFailedOn(int partitionId, long sinceNanos) {
        return failures.stream()
                        .anyMatch(failure ->
                                failure.partition().getId() == partitionId && failure.failedNanos() > sinceNanos)
                || refusals.stream()
                        .anyMatch(refusal ->
                                refusal.partition().getId() == partitionId && refusal.refusedNanos() > sinceNanos);
    }

    public boolean hasThrownOn(int partitionId) {
        return failures.stream()
                .anyMatch(failure -> failure.partition().getId() == partitionId && failure.exception() != null);
    }

    /** Returns whether the partition may receive a copy without an operator's request. */
    public boolean isPartitionAllowed(int partitionId) {
        if (isRefusedBy(partitionId)) {
            return false;
        }
        if (retryCount < 0) {
            return true;
        }
        List<PartitionView> stoppedPartitions = getStoppedPartitions();
        return clock.hasElapsed(getLastFailure().failedNanos(), getRetryDelayMillis())
                && (getLastFailure().exception() != null
                        || stoppedPartitionsCutOff
                        || emptyPartitionIds.contains(partitionId)
                        || stoppedPartitions.stream().anyMatch(partition -> partition.getId() == partitionId));
    }

    /** Returns why the pair has no owner, or null if its failures do not show that. */
    public @Nullable String describeFailures() {
        String exception = failures.isEmpty() ? null : getLastFailure().exception();
        if (exception != null) {
            return (retryCount < 0 ? "" : "quarantined: ") + "its copy on "
                    + getLastFailure().partition().member.getName() + " failed: " + exception;
        }
        return retryCount < 0
                ? null
                : "quarantined: "
                        + getStoppedPartitions().stream()
                                .map(partition -> partition.member.getName())
                                .collect(Collectors.joining(", "))
                        + " stopped in turn while loading or serving it; it is retried on one of them, or on a partition that owns no pair";
    }

    /** Never returns the last ready partition, which the other pairs need. */
    private static List<Integer> listEmptyPartitionIds(List<PartitionView> partitions, FailureDetector detector) {
        List<PartitionView> readyPartitions =
                partitions.stream().filter(detector::isReady).toList();
        return readyPartitions.stream()
                .filter(partition ->
                        readyPartitions.size() > 1 && partition.copies.stream().allMatch(PairCopy::isStandby))
                .map(PartitionView::getId)
                .toList();
    }

    private List<PartitionView> getStoppedPartitions() {
        return failures.stream()
                .filter(failure -> failure.exception() == null)
                .map(Failure::partition)
                .distinct()
                .toList();
    }

    private void addFailure(Failure failure) {
        if (failures.size() == MAX_FAILURE_COUNT) {
            failures.remove(0);
        }
        failures.add(failure);
        updateRetryCount();
        if (retryCount >= 0) {
            LOG.error("pairId={}, retryDelayMillis={}, {}", pairId, getRetryDelayMillis(), describeFailures());
        }
    }

    /** A defect in replay fails in the same way each time, so hangs and crashes are counted separately. */
    private void updateRetryCount() {
        int weight = 0;
        retryCount = -1;
        long previousFailedNanos = 0;
        for (Failure failure : failures) {
            if (failure.isHang() != getLastFailure().isHang()) {
                continue;
            }
            weight += failure.isOwnerLoss() ? 1 : 2;
            // A retry that has served is not delayed further, because its process may only have been killed.
            // A failure within the delay is that of an earlier copy, not of a retry.
            boolean failedRetry = !failure.isOwnerLoss()
                    && failure.failedNanos() - previousFailedNanos
                            >= TimeUnit.MILLISECONDS.toNanos(getRetryDelayMillis());
            if (weight >= QUARANTINE_WEIGHT && failure.attributed() && (retryCount < 0 || failedRetry)) {
                retryCount++;
            }
            previousFailedNanos = failure.failedNanos();
        }
    }

    private long getRetryDelayMillis() {
        return RETRY_DELAYS_MILLIS[Math.max(0, Math.min(retryCount, RETRY_DELAYS_MILLIS.length - 1))];
    }

    private Failure getLastFailure() {
        return failures.get(failures.size() - 1);
    }
}
