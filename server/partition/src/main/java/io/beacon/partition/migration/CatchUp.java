package io.beacon.partition.migration;

import io.beacon.partition.admission.CatchUpRate;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.HashHistory;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.codec.MigrationProbeEncoder;
import io.beacon.protocol.codec.MigrationProgressDecoder;
import io.beacon.runtime.Connection;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's view of the catch-up phase. It names its last sequenced entry as a probe; both sides hash their state
 * after that entry. Equal hashes verify the target, and the time by which the target's response trails the source is the
 * time that traders would wait for it at a cutover. Probes repeat until that time is within the budget.
 *
 * <p>The first probe accompanies the offer. A source with a backlog names an entry that it has already applied, and cuts
 * over at once if the target trails it by less than that backlog.
 */
final class CatchUp {
    enum Verdict {
        CONTINUE,
        CUT_OVER,
        HASH_MISMATCH
    }

    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

    /** Bounds the Handoff message, and the applied entries that the source keeps for it. */
    private static final int MAX_TAIL_ENTRY_COUNT = 1 << 17;
    /** A slow network adds its round trip to every probe, so the budget grows until cutover is possible. */
    private static final int BUDGET_GROWTH_DIVISOR = 50;

    private static final long MAX_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** From a commit to the target's report: the commit notice, a read and the report, with a margin. */
    private static final int TRANSIT_ROUND_TRIP_COUNT = 3;

    /** Waiting refuses no order, so a target that gains on the source gets this multiple of catchUpMillis. */
    private static final int UNTHROTTLED_TIME_FACTOR = 4;

    private static final long LARGE_ENTRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final PartitionContext context;
    private final MigrationSource pair;
    private final MigrationReport report;
    private final Connection connection;

    private final MigrationProbeEncoder probeEncoder = new MigrationProbeEncoder();
    private @Nullable CatchUpRate throttle;
    private boolean limitingCancels;
    private long targetSequence;
    private long transitCount;
    private long targetStepCount;
    private long targetEntryStartNanos;
    private long probeSequence;
    private long probeSentNanos;
    private boolean probeHistorical;
    private long responseNanos;
    private boolean responded;
    private boolean responseHasHash;
    private boolean responseHasBacklog;
    private long responseHash;
    private long smallestLag = Long.MAX_VALUE;
    private long progressNanos;

    /** Sends the first probe, which a target without a copy ignores. */
    CatchUp(PartitionContext context, MigrationSource pair, MigrationReport report, Connection connection) {
        this.context = context;
        this.pair = pair;
        this.report = report;
        this.connection = connection;
        targetSequence = pair.getReplica().getAppliedSequence();
        long historySequence = HashHistory.getPreviousSequence(targetSequence);
        boolean historical = historySequence > 0
                && getSourceBacklogCount() >= context.getSettings().roundWorkUnits();
        sendProbe(historical ? historySequence : pair.getSequencer().getLastSequence());
        probeHistorical = historical;
    }

    /** Starts the phase, once the target has a copy that has applied appliedSequence. */
    void start(long appliedSequence, boolean afterSnapshot) {
        targetSequence = appliedSequence;
        progressNanos = context.getNanos();
        targetEntryStartNanos = progressNanos;
        throttle = new CatchUpRate(
                progressNanos, getPlannedDurationNanos(), pair.getSequencer().getLastSequence(), targetSequence);
        if (afterSnapshot) {
            sendProbe(pair.getSequencer().getLastSequence());
        }
    }

    void onProgress(MigrationProgressDecoder progress) {
        long nowNanos = context.getNanos();
        if (progress.appliedSequence() != targetSequence) {
            targetEntryStartNanos = nowNanos;
        } else if (progress.stepCount() != targetStepCount
                && nowNanos - targetEntryStartNanos > LARGE_ENTRY_NANOS
                && targetEntryStartNanos - report.getPhaseStartNanos() < getPlannedDurationNanos()) {
            // The lag grows during one large command, so progress counts from its end. Without the last condition,
            // a stream of such commands would renew the progress timeout while the lag grows without a bound.
            smallestLag = Long.MAX_VALUE;
        }
        targetStepCount = progress.stepCount();
        targetSequence = progress.appliedSequence();
        long committedSequence = progress.committedSequence();
        transitCount = committedSequence < 0 ? 0 : pair.getSequencer().getLastSequence() - committedSequence;
        if (!responded && targetSequence >= probeSequence) {
            responseHasBacklog = committedSequence > targetSequence;
            responded = true;
            responseNanos = nowNanos;
            responseHasHash = progress.probeSequence() == probeSequence;
            responseHash = progress.probeHash();
        }
    }

    /** Returns the first entry that a Handoff would have to carry, or the oldest that it may carry. */
    long getFirstTailSequence() {
        long firstSequence = Math.min(targetSequence, pair.getReplica().getCommittedSequence()) + 1;
        return Math.max(firstSequence, pair.getSequencer().getLastSequence() - MAX_TAIL_ENTRY_COUNT);
    }

    /** Returns when the lag last reached a new minimum, or the target last waited for the end of an auction. */
    long getProgressNanos() {
        return progressNanos;
    }

    Verdict advance() {
        long nowNanos = context.getNanos();
        adjustThrottle(nowNanos);
        PairReplica replica = pair.getReplica();
        if (!responded || replica.isProbePending() || replica.getAppliedSequence() < probeSequence) {
            return Verdict.CONTINUE;
        }
        // A copy that was loaded recently lacks the hash of a historical probe.
        responseHasHash &= replica.getReachedProbe().sequence() == probeSequence;
        if (responseHasHash && responseHash != replica.getReachedProbe().stateHash()) {
            return Verdict.HASH_MISMATCH;
        }
        long drainNanos = responseNanos - Math.max(replica.getReachedProbe().reachedNanos(), probeSentNanos);
        long firstTailSequence = getFirstTailSequence();
        boolean tailAvailable = firstTailSequence <= targetSequence + 1
                && firstTailSequence >= replica.getEntries().getFirstSequence();
        boolean caughtUp = probeHistorical
                ? replica.getAppliedSequence() - targetSequence <= getSourceBacklogCount()
                : drainNanos <= computeBudgetNanos(nowNanos);
        if (responseHasHash && caughtUp && tailAvailable) {
            if (!pair.isAuctionEnding()) {
                return Verdict.CUT_OVER;
            }
            progressNanos = nowNanos;
        }
        sendProbe(pair.getSequencer().getLastSequence());
        return Verdict.CONTINUE;
    }

    /**
     * The target applies a backlog of one commit latency while its first append commits. Without a backlog, its response
     * trails only by the transit time, which a cutover does not wait for: the handoff carries those entries.
     */
    private long computeBudgetNanos(long nowNanos) {
        return TimeUnit.MICROSECONDS.toNanos(context.getSettings().cutoverBudgetMicros())
                + (responseHasBacklog ? 1 : TRANSIT_ROUND_TRIP_COUNT)
                        * pair.getSequencer().getCommitLatency().getAverageNanos()
                + Math.min((nowNanos - report.getPhaseStartNanos()) / BUDGET_GROWTH_DIVISOR, MAX_BUDGET_NANOS);
    }

    private void adjustThrottle(long nowNanos) {
        CatchUpRate rate = Objects.requireNonNull(throttle);
        long sourceSequence = pair.getSequencer().getLastSequence();
        report.lagEntryCount = Math.max(sourceSequence - targetSequence, 0);
        if (report.lagEntryCount < smallestLag) {
            smallestLag = report.lagEntryCount;
            progressNanos = nowNanos;
        }
        long limitPerSecond = rate.updateLimit(nowNanos, sourceSequence, targetSequence, transitCount);
        report.replayPerSecond = rate.getReplayPerSecond();
        if (rate.isLimitingCancels() != limitingCancels) {
            limitingCancels = rate.isLimitingCancels();
            LOG.info(
                    "throttle {} cancels: pairId={}, migrationId={}, lagEntryCount={}",
                    limitingCancels ? "includes" : "no longer includes",
                    report.pairId,
                    report.migrationId,
                    report.lagEntryCount);
            if (limitingCancels) {
                smallestLag = Long.MAX_VALUE; // The cancels made the lag grow until now.
            }
            pair.limitIntake(limitPerSecond, limitingCancels);
        }
        if (limitPerSecond != report.throttlePerSecond) {
            if (report.throttlePerSecond == 0 || limitPerSecond == 0) {
                LOG.info(
                        "throttle {}: pairId={}, migrationId={}, limitPerSecond={}, demandPerSecond={}, replayPerSecond={}, lagEntryCount={}",
                        limitPerSecond == 0 ? "ends" : "starts",
                        report.pairId,
                        report.migrationId,
                        limitPerSecond,
                        rate.getDemandPerSecond(),
                        report.replayPerSecond,
                        report.lagEntryCount);
            }
            if (!report.throttled) {
                smallestLag = Long.MAX_VALUE; // The lag grew until now; progress counts from here.
            }
            report.throttlePerSecond = limitPerSecond;
            report.throttled |= limitPerSecond > 0;
            pair.limitIntake(limitPerSecond, limitingCancels);
        }
    }

    private long getPlannedDurationNanos() {
        return UNTHROTTLED_TIME_FACTOR
                * TimeUnit.MILLISECONDS.toNanos(context.getSettings().catchUpMillis());
    }

    private long getSourceBacklogCount() {
        return pair.getSequencer().getLastSequence() - pair.getReplica().getAppliedSequence();
    }

    private void sendProbe(long sequence) {
        probeSequence = sequence;
        probeHistorical = false;
        probeSentNanos = context.getNanos();
        responded = false;
        pair.getReplica().setProbe(probeSequence);
        context.beginMessage(probeEncoder).sequence(probeSequence);
        context.sendMessage(connection);
    }
}
