package io.beacon.partition.publisher;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import java.util.concurrent.TimeUnit;

/** The periodic work of an owner's {@link Publisher}: idle cursors and the release of old outcomes. */
public final class PublisherSchedule {
    /** A new owner keeps its outcomes this long, so that consumers can resume from their cursors. */
    private static final long RESUBSCRIPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A subscriber gets an empty batch once its cursor has lagged by maxCursorLagCount for this long, which must stay well below the outcome retention. */
    private static final int MAX_CURSOR_AGE_TICK_COUNT = 3;

    private final PartitionContext context;
    private final PairReplica replica;
    private final Publisher publisher;
    private final OutcomeRegeneration regeneration;
    private final long startNanos;
    /** The newest outcome at each recent tick, by tickCount modulo the length. */
    private final long[] recentSequences = new long[MAX_CURSOR_AGE_TICK_COUNT];

    private final int maxCursorLagCount;
    private long tickCount;

    /** Every subscriber has been sent a cursor of at least this outcome sequence. */
    private long refreshedSequence;

    private long refreshedCheckpointSequence;

    public PublisherSchedule(
            PartitionContext context, PairReplica replica, Publisher publisher, OutcomeRegeneration regeneration) {
        this.context = context;
        this.replica = replica;
        this.publisher = publisher;
        this.regeneration = regeneration;
        publisher.setReplica(replica);
        startNanos = context.getNanos();
        // Gateways wait for the session registry's cursor to reach a confirmed sequence.
        maxCursorLagCount = replica.getDefinition().isTradingPair() ? PairReplica.MAX_CURSOR_LAG_COUNT : 1;
        refreshedSequence = getNewestSequence();
    }

    /** Call between the start of the epoch and its seal. checkpointSequence is the last entry of the newest checkpoint. */
    public void onTick(long checkpointSequence) {
        int oldestIndex = (int) (++tickCount % MAX_CURSOR_AGE_TICK_COUNT);
        if (checkpointSequence != refreshedCheckpointSequence) {
            // A successor that loads the checkpoint has no earlier outcomes.
            refreshedCheckpointSequence = checkpointSequence;
            refreshCursors(getNewestSequence());
        } else if (isRefreshDue(recentSequences[oldestIndex])) {
            refreshCursors(recentSequences[oldestIndex]);
        }
        recentSequences[oldestIndex] = getNewestSequence();
        publisher.requestFeedProgress();
        publisher.publishOutcomes(false);
        regeneration.onTick();
        if (context.getNanos() - startNanos > RESUBSCRIPTION_NANOS
                && !regeneration.isRunning()
                && !publisher.hasRecoveringGateways()) {
            replica.trimOutcomes(publisher.getRequiredSequence());
        }
    }

    public boolean needsTick() {
        return isRefreshDue(getNewestSequence());
    }

    /** A shortage of memory can leave a copy fewer outcomes than the usual lag. */
    private boolean isRefreshDue(long sequence) {
        long lagCount = sequence - refreshedSequence;
        return lagCount > 0 && lagCount >= Math.min(maxCursorLagCount, replica.getMaxOutcomeCount() / 4);
    }

    private void refreshCursors(long minCursor) {
        refreshedSequence = minCursor;
        publisher.requestBatches(minCursor);
    }

    private long getNewestSequence() {
        return replica.getOutcomes().getNextSequence() - 1;
    }
}
