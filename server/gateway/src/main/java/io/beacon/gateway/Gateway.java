package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.GatewayTrafficDecoder;
import io.beacon.protocol.codec.GatewayTrafficEncoder;
import io.beacon.protocol.codec.PingDecoder;
import io.beacon.routing.link.LinkRelay;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link GatewayShard}s of one process share: the catalog, the links to the coordinators, and one link to each
 * partition on another machine. It starts on construction, on an environment of its own. Any thread may call the getters.
 */
public final class Gateway {
    private final Environment environment;
    private final Member self;
    private final GatewaySettings settings;
    private final long incarnation;
    private final LinkRelay relay;
    private final CoordinatorClient coordinators;
    private final List<ShardPipe> shards = new CopyOnWriteArrayList<>();
    private final TrafficAggregator traffic = new TrafficAggregator();
    private volatile Catalog catalog;
    private int reportedConnectionCount;
    private Consumer<Catalog> catalogListener = received -> {};

    public Gateway(Environment environment, Catalog catalog, Member self, GatewaySettings settings) {
        this.environment = environment;
        this.catalog = catalog;
        this.self = self;
        this.settings = settings;
        incarnation = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        relay = new LinkRelay(environment);
        coordinators = new CoordinatorClient(environment, catalog, self, incarnation, new CoordinatorEvents());
        environment.scheduleRepeating(TrafficAggregator.INTERVAL_NANOS, this::requestTraffic);
    }

    /** Sets the receiver of each catalog that a coordinator sends. Call it on this gateway's environment. */
    public void setCatalogListener(Consumer<Catalog> listener) {
        catalogListener = listener;
    }

    /** Returns the newest catalog, which a shard may not have applied yet. */
    public Catalog getCatalog() {
        return catalog;
    }

    public Member getMember() {
        return self;
    }

    /** Returns the identifier of this process. */
    public long getIncarnation() {
        return incarnation;
    }

    GatewaySettings getSettings() {
        return settings;
    }

    /** Returns the connector for a shard's links to partitions. Call it on that shard's thread. */
    Connector createPartitionConnector(Environment shardEnvironment) {
        Connector shared = relay.createConnector(shardEnvironment);
        Connector direct = Connector.createDirect(shardEnvironment);
        // Within a machine there is no packet budget to save, so a shard avoids the hop between threads.
        return (address, handler) -> (address.host().equals(self.host()) ? direct : shared).connect(address, handler);
    }

    /** Call it on the shard's thread. The shard has applied the newest catalog when it returns. */
    ShardPipe addShard(Environment shardEnvironment, ShardPipe.Shard shard) {
        ShardPipe pipe = new ShardPipe(shardEnvironment, shard, environment, this::getCatalog, this::onShardFrame);
        shards.add(pipe);
        pipe.applyCatalog();
        return pipe;
    }

    private void requestTraffic() {
        broadcastTraffic(); // Has an effect only if a shard did not respond to the last request.
        shards.forEach(ShardPipe::requestTraffic);
    }

    /** Only the assessment of zones needs the load of an idle gateway, and a drain its current number of connections. */
    private void broadcastTraffic() {
        boolean loadNeeded = catalog.zones().isConfigured()
                || MemberChanges.isGatewayDraining(catalog, self)
                || reportedConnectionCount != environment.getAdmittedConnectionCount();
        traffic.broadcastReport(coordinators, loadNeeded, this::writeLoad);
    }

    private GatewayTrafficEncoder writeLoad(GatewayTrafficEncoder report) {
        reportedConnectionCount = environment.getAdmittedConnectionCount();
        return report.gatewayIndex(self.index())
                .connectionCount(reportedConnectionCount)
                .maxConnectionCount(environment.getMaxConnectionCount())
                .busyThreadPercent(
                        shards.stream().mapToInt(ShardPipe::getBusyPercent).sum())
                .threadCount(shards.size());
    }

    private void onShardFrame(DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PingDecoder.TEMPLATE_ID -> coordinators.sendHeartbeat();
            case GatewayTrafficDecoder.TEMPLATE_ID -> {
                if (traffic.addReport(buffer, offset) == shards.size()) {
                    broadcastTraffic();
                }
            }
            default -> coordinators.broadcast(new UnsafeBuffer(buffer, offset, length), length);
        }
    }

    /** A gateway is as current and as ready as its worst shard. */
    private final class CoordinatorEvents implements CoordinatorClient.Listener {
        @Override
        public void onCatalog(Catalog received) {
            catalog = received;
            catalogListener.accept(received);
            shards.forEach(ShardPipe::announceCatalog);
        }

        @Override
        public List<Address> listNewerCatalogHolders(long version) {
            return shards.stream()
                    .flatMap(shard -> shard.getAnnouncements().listNewerHolders(version).stream())
                    .toList();
        }

        @Override
        public long getAppliedCatalogVersion(long receivedVersion) {
            return shards.stream().mapToLong(ShardPipe::getCatalogVersion).reduce(receivedVersion, Math::min);
        }

        @Override
        public @Nullable String getNotReadyReason() {
            for (ShardPipe shard : shards) {
                String reason = shard.getNotReadyReason();
                if (reason != null) {
                    return reason;
                }
            }
            return shards.isEmpty() ? "starting its shards" : null;
        }
    }
}
