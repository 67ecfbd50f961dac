package io.beacon.partition.publisher;

import io.beacon.partition.context.PartitionContext;
import io.beacon.protocol.Records;
import io.beacon.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** What the publishers of one partition share. */
public final class PublisherResources {
    private final Environment environment;
    private final RouteAnnouncer routes;
    private final int frameLength;
    private final List<UnsafeBuffer> frameBuffers = new ArrayList<>();
    private final ArrayDeque<Runnable> feedFlushes = new ArrayDeque<>();
    private final Runnable flushTask = this::runFeedFlushes;

    public PublisherResources(PartitionContext context, RouteAnnouncer routes) {
        environment = context.getEnvironment();
        this.routes = routes;
        frameLength = Records.OUTCOME_LENGTH << context.getSettings().queueChunkShift();
    }

    public RouteAnnouncer getRoutes() {
        return routes;
    }

    /** Returns the buffer for the gateway at index among those of one pass. */
    UnsafeBuffer getFrameBuffer(int index) {
        if (index == frameBuffers.size()) {
            frameBuffers.add(new UnsafeBuffer(ByteBuffer.allocateDirect(frameLength)));
        }
        return frameBuffers.get(index);
    }

    /** Runs flush within delayNanos, together with those of the other pairs, so that a feed gets one write. */
    void scheduleFeedFlush(Runnable flush, long delayNanos) {
        if (feedFlushes.isEmpty()) {
            environment.schedule(delayNanos, flushTask);
        }
        feedFlushes.add(flush);
    }

    private void runFeedFlushes() {
        while (!feedFlushes.isEmpty()) {
            feedFlushes.remove().run();
        }
    }
}
