package io.beacon.partition.publisher;

import io.beacon.partition.context.PartitionContext;
import io.beacon.replay.ReplayBuffers;
import io.beacon.replay.ReplayResources;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;

/** What the publishers of one partition share. */
public final class PublisherResources {
    private static final long MAX_QUEUED_BYTES = 2 << 20;
    private static final int REPLAY_BATCH_COUNT = 2;
    private static final int REPLAY_ENTRY_COUNT = 8192;

    private final Environment environment;
    private final RouteAnnouncer routes;
    private final long sendQueueBytes;
    private final ReplayResources replays;

    private final PublisherStage stage;
    private final EncoderPool encoders = new EncoderPool();
    private final ArrayDeque<Runnable> feedFlushes = new ArrayDeque<>();
    private final Runnable flushTask = this::runFeedFlushes;

    public PublisherResources(PartitionContext context, RouteAnnouncer routes) {
        environment = context.getEnvironment();
        this.routes = routes;
        sendQueueBytes = context.getBudget().sendQueueBytes();
        stage = new PublisherStage(environment, 1 << context.getSettings().queueChunkShift());
        // The books come from the partition's allocator, whose budget ends a regeneration that does not fit.
        replays = new ReplayResources(
                environment,
                context.getCheckpoints(),
                context::getJournal,
                context.getLosses(),
                new ReplayBuffers(environment.getDirectMemoryLimitBytes(), REPLAY_BATCH_COUNT, REPLAY_ENTRY_COUNT),
                Long.MAX_VALUE);
    }

    public RouteAnnouncer getRoutes() {
        return routes;
    }

    public long getRegenerationBytes() {
        return replays.getUsedBytes();
    }

    public boolean canSend(Connection connection) {
        long shareBytes = sendQueueBytes / Math.max(1, routes.getConsumerCount());
        return connection.getQueuedBytes() <= Math.min(MAX_QUEUED_BYTES, shareBytes);
    }

    ReplayResources getReplays() {
        return replays;
    }

    /** A frame is sent within milliseconds of its first outcome, so all pairs share the encoders. */
    EncoderPool getEncoders() {
        return encoders;
    }

    PublisherStage getStage() {
        return stage;
    }

    /** Runs flush within delayNanos, together with those of the other pairs, so that a feed gets one write. */
    void scheduleFeedFlush(Runnable flush, long delayNanos) {
        if (feedFlushes.isEmpty()) {
            environment.schedule(delayNanos, flushTask);
        }
        feedFlushes.add(flush);
    }

    public void runFeedFlushes() {
        while (!feedFlushes.isEmpty()) {
            feedFlushes.remove().run();
        }
    }
}
