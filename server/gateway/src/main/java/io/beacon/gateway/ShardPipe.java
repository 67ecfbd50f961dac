package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogAnnouncements;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.GatewayTrafficEncoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.runtime.Environment;
import io.beacon.runtime.FrameOutput;
import io.beacon.runtime.PipeHandler;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the control pipe between a {@link Gateway} and a shard. To the shard, a Ping announces a catalog, and an empty
 * GatewayTraffic also requests a report. To the gateway, a Ping announces a new status, and other frames are reports.
 */
final class ShardPipe {
    /** Called on the shard's thread. */
    interface Shard {
        void updateCatalog(Catalog catalog);

        @Nullable
        String getNotReadyReason();

        /** Any thread may call this method. */
        CatalogAnnouncements getAnnouncements();

        /** Returns a GatewayTraffic message with the results since the last call. */
        MessageBuffer drainTraffic();
    }

    /** Every frame is periodic or repeated by a periodic one, so those for a stalled thread are discarded. */
    private static final int MAX_QUEUED_FRAME_COUNT = 256;

    private final Environment shardEnvironment;
    private final Shard shard;
    private final Supplier<Catalog> catalogSource;
    private final FrameOutput shardOutput;
    private final AtomicInteger queuedFrameCount = new AtomicInteger();
    private final MessageBuffer ping = new MessageBuffer();
    private final MessageBuffer trafficRequest = new MessageBuffer();

    /** Used on the gateway's thread, and null until that has opened its end. */
    private @Nullable FrameOutput gatewayOutput;

    // Written on the shard's thread.
    private @Nullable Catalog appliedCatalog;
    private long sampledNanos;
    private long sampledBusyNanos;
    private volatile int busyPercent;
    private volatile long catalogVersion;
    private volatile @Nullable String notReadyReason;

    ShardPipe(
            Environment shardEnvironment,
            Shard shard,
            Environment gatewayEnvironment,
            Supplier<Catalog> catalogSource,
            PipeHandler gatewayHandler) {
        this.shardEnvironment = shardEnvironment;
        sampledNanos = shardEnvironment.getMonotonicNanos();
        sampledBusyNanos = shardEnvironment.getBusyNanos();
        this.shard = shard;
        this.catalogSource = catalogSource;
        catalogVersion = catalogSource.get().version();
        notReadyReason = shard.getNotReadyReason();
        ping.beginMessage(new PingEncoder());
        trafficRequest.beginMessage(new GatewayTrafficEncoder()).pairsCount(0);
        shardOutput = shardEnvironment.openPipe(gatewayEnvironment, this::onGatewayFrame, output -> {
            gatewayOutput = output;
            announceCatalog();
            return (buffer, offset, length) -> {
                queuedFrameCount.decrementAndGet();
                gatewayHandler.onFrame(buffer, offset, length);
            };
        });
    }

    /** Any thread may call this method and the next three. */
    CatalogAnnouncements getAnnouncements() {
        return shard.getAnnouncements();
    }

    int getBusyPercent() {
        return busyPercent;
    }

    long getCatalogVersion() {
        return catalogVersion;
    }

    @Nullable
    String getNotReadyReason() {
        return notReadyReason;
    }

    /** This method and the next are for the gateway's thread. */
    void announceCatalog() {
        sendFrame(gatewayOutput, ping.getBuffer(), ping.getLength());
    }

    void requestTraffic() {
        sendFrame(gatewayOutput, trafficRequest.getBuffer(), trafficRequest.getLength());
    }

    /** Sends a frame to the coordinators. This method and the following are for the shard's thread. */
    void sendReport(DirectBuffer frame, int length) {
        sendFrame(shardOutput, frame, length);
    }

    void applyCatalog() {
        Catalog newest = catalogSource.get();
        if (appliedCatalog == null || newest.version() > appliedCatalog.version()) {
            appliedCatalog = newest;
            shard.updateCatalog(newest);
            notReadyReason = shard.getNotReadyReason();
            catalogVersion = newest.version();
            sendReport(ping.getBuffer(), ping.getLength());
        }
    }

    void publishReadiness() {
        String reason = shard.getNotReadyReason();
        if (!Objects.equals(reason, notReadyReason)) {
            notReadyReason = reason;
            sendReport(ping.getBuffer(), ping.getLength());
        }
    }

    private void onGatewayFrame(DirectBuffer buffer, int offset, int length) {
        queuedFrameCount.decrementAndGet();
        applyCatalog();
        if (Messages.getTemplateId(buffer, offset) == GatewayTrafficEncoder.TEMPLATE_ID) {
            sampleBusyTime();
            MessageBuffer report = shard.drainTraffic();
            sendReport(report.getBuffer(), report.getLength());
        }
    }

    private void sampleBusyTime() {
        long nowNanos = shardEnvironment.getMonotonicNanos();
        long busyNanos = shardEnvironment.getBusyNanos();
        busyPercent = (int) Math.min(100, 100 * (busyNanos - sampledBusyNanos) / Math.max(1, nowNanos - sampledNanos));
        sampledNanos = nowNanos;
        sampledBusyNanos = busyNanos;
    }

    private void sendFrame(@Nullable FrameOutput output, DirectBuffer frame, int length) {
        if (output != null && queuedFrameCount.get() < MAX_QUEUED_FRAME_COUNT) {
            queuedFrameCount.incrementAndGet();
            output.send(frame, length);
        }
    }
}
