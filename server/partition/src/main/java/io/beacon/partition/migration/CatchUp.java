package io.beacon.partition.migration;

import io.beacon.partition.admission.CatchUpRate;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.codec.MigrationProbeEncoder;
import io.beacon.protocol.codec.MigrationProgressDecoder;
import io.beacon.runtime.Connection;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's view of the catch-up phase. It names its last sequenced entry as a probe; both sides hash their state
 * after that entry. Equal hashes verify the target, and the time by which the target's answer trails the source is the
 * time that traders would wait for it at a cutover. Probes repeat until that time is within the budget.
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
    private final CatchUpRate throttle;
    private final MigrationProbeEncoder probeEncoder = new MigrationProbeEncoder();
    private long targetSequence;
    private long transitCount;
    private long targetStepCount;
    private long targetEntryStartNanos;
    private long probeSequence;
    private long probeSentNanos;
    private long answerNanos;
    private boolean answered;
    private boolean answerHasHash;
    private boolean answerHasBacklog;
    private long answerHash;
    private long smallestLag = Long.MAX_VALUE;
    private long progressNanos;

    CatchUp(
            PartitionContext context,
            MigrationSource pair,
            MigrationReport report,
            Connection connection,
            long targetSequence) {
        this.context = context;
        this.pair = pair;
        this.report = report;
        this.connection = connection;
        this.targetSequence = targetSequence;
        progressNanos = context.getNanos();
        targetEntryStartNanos = progressNanos;
        throttle = new CatchUpRate(
                progressNanos,
                UNTHROTTLED_TIME_FACTOR
                        * TimeUnit.MILLISECONDS.toNanos(context.getSettings().catchUpMillis()),
                pair.getSequencer().getLastSequence(),
                targetSequence);
        sendProbe();
    }

    void onProgress(MigrationProgressDecoder progress) {
        long nowNanos = context.getNanos();
        if (progress.appliedSequence() != targetSequence) {
            targetEntryStartNanos = nowNanos;
        } else if (progress.stepCount() != targetStepCount && nowNanos - targetEntryStartNanos > LARGE_ENTRY_NANOS) {
            smallestLag = Long.MAX_VALUE; // The lag grows during one large command; progress counts from its end.
        }
        targetStepCount = progress.stepCount();
        targetSequence = progress.appliedSequence();
        long committedSequence = progress.committedSequence();
        transitCount = committedSequence < 0 ? 0 : pair.getSequencer().getLastSequence() - committedSequence;
        if (!answered && targetSequence >= probeSequence) {
            answerHasBacklog = committedSequence > targetSequence;
            answered = true;
            answerNanos = nowNanos;
            answerHasHash = progress.probeSequence() == probeSequence;
            answerHash = progress.probeHash();
        }
    }

    /** Returns the first entry that a Handoff would have to carry, or the oldest that it may carry. */
    long getFirstTailSequence() {
        long firstSequence = Math.min(targetSequence, pair.getReplica().getCommittedSequence()) + 1;
        return Math.max(firstSequence, pair.getSequencer().getLastSequence() - MAX_TAIL_ENTRY_COUNT);
    }

    /** Returns when the lag last reached a new minimum. */
    long getProgressNanos() {
        return progressNanos;
    }

    Verdict advance() {
        long nowNanos = context.getNanos();
        adjustThrottle(nowNanos);
        PairReplica replica = pair.getReplica();
        if (!answered || replica.getReachedProbe().sequence() != probeSequence) {
            return Verdict.CONTINUE;
        }
        if (answerHasHash && answerHash != replica.getReachedProbe().stateHash()) {
            return Verdict.HASH_MISMATCH;
        }
        long drainNanos = answerNanos - Math.max(replica.getReachedProbe().reachedNanos(), probeSentNanos);
        long firstTailSequence = getFirstTailSequence();
        boolean tailAvailable = firstTailSequence <= targetSequence + 1
                && firstTailSequence >= replica.getEntries().getFirstSequence();
        if (answerHasHash && drainNanos <= computeBudgetNanos(nowNanos) && tailAvailable) {
            return Verdict.CUT_OVER;
        }
        sendProbe();
        return Verdict.CONTINUE;
    }

    /**
     * The target applies a backlog of one commit latency while its first append commits. Without a backlog, its answer
     * trails only by the transit time, which a cutover does not wait for: the handoff carries those entries.
     */
    private long computeBudgetNanos(long nowNanos) {
        return TimeUnit.MICROSECONDS.toNanos(context.getSettings().cutoverBudgetMicros())
                + (answerHasBacklog ? 1 : TRANSIT_ROUND_TRIP_COUNT)
                        * pair.getSequencer().getCommitLatency().getAverageNanos()
                + Math.min((nowNanos - report.getPhaseStartNanos()) / BUDGET_GROWTH_DIVISOR, MAX_BUDGET_NANOS);
    }

    private void adjustThrottle(long nowNanos) {
        long sourceSequence = pair.getSequencer().getLastSequence();
        report.lagEntryCount = Math.max(sourceSequence - targetSequence, 0);
        if (report.lagEntryCount < smallestLag) {
            smallestLag = report.lagEntryCount;
            progressNanos = nowNanos;
        }
        long limitPerSecond = throttle.updateLimit(nowNanos, sourceSequence, targetSequence, transitCount);
        report.replayPerSecond = throttle.getReplayPerSecond();
        if (limitPerSecond != report.throttlePerSecond) {
            if (report.throttlePerSecond == 0 || limitPerSecond == 0) {
                LOG.info(
                        "throttle {}: pairId={}, migrationId={}, limitPerSecond={}, demandPerSecond={}, replayPerSecond={}, lagEntryCount={}",
                        limitPerSecond == 0 ? "ends" : "starts",
                        report.pairId,
                        report.migrationId,
                        limitPerSecond,
                        throttle.getDemandPerSecond(),
                        report.replayPerSecond,
                        report.lagEntryCount);
            }
            if (!report.throttled) {
                smallestLag = Long.MAX_VALUE; // The lag grew until now; progress counts from here.
            }
            report.throttlePerSecond = limitPerSecond;
            report.throttled |= limitPerSecond > 0;
            pair.limitIntake(limitPerSecond);
        }
    }

    private void sendProbe() {
        probeSequence = pair.getSequencer().getLastSequence();
        probeSentNanos = context.getNanos();
        answered = false;
        pair.getReplica().setProbe(probeSequence);
        context.beginMessage(probeEncoder).sequence(probeSequence);
        context.sendMessage(connection);
    }
}
