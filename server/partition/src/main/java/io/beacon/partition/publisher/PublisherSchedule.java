package io.beacon.partition.publisher;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import java.util.concurrent.TimeUnit;

/** The periodic work of an owner's {@link Publisher}: idle cursors, heartbeats and the release of old outcomes. */
public final class PublisherSchedule {
    /** A new owner keeps its outcomes this long, so that consumers can resume from their cursors. */
    private static final long RESUBSCRIPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A subscriber gets an empty batch once its cursor is this old, which must stay well below the outcome retention. */
    private static final int MAX_CURSOR_AGE_TICK_COUNT = 3;

    private static final int FEED_HEARTBEAT_TICK_COUNT = 20;

    private final PartitionContext context;
    private final PairReplica replica;
    private final Publisher publisher;
    private final OutcomeRegeneration regeneration;
    private final long startNanos;
    /** The newest outcome at each recent tick, by tickCount modulo the length. */
    private final long[] recentSequences = new long[MAX_CURSOR_AGE_TICK_COUNT];

    private long tickCount;

    public PublisherSchedule(
            PartitionContext context, PairReplica replica, Publisher publisher, OutcomeRegeneration regeneration) {
        this.context = context;
        this.replica = replica;
        this.publisher = publisher;
        this.regeneration = regeneration;
        publisher.setReplica(replica);
        startNanos = context.getNanos();
    }

    /** Call in each tick between the start of the epoch and its seal. */
    public void onTick(long commitStallNanos) {
        int oldestIndex = (int) (++tickCount % MAX_CURSOR_AGE_TICK_COUNT);
        publisher.requestBatches(recentSequences[oldestIndex]);
        recentSequences[oldestIndex] = replica.getOutcomes().getNextSequence() - 1;
        publisher.publishOutcomes(false);
        // An owner that the journal does not answer may have been replaced.
        if (tickCount % FEED_HEARTBEAT_TICK_COUNT == 0
                && commitStallNanos < FEED_HEARTBEAT_TICK_COUNT * PartitionContext.TICK_NANOS) {
            publisher.sendFeedHeartbeats();
        }
        regeneration.onTick();
        if (context.getNanos() - startNanos > RESUBSCRIPTION_NANOS
                && !regeneration.isRunning()
                && !publisher.hasRecoveringGateways()) {
            replica.trimOutcomes(publisher.getRequiredSequence());
        }
    }
}
