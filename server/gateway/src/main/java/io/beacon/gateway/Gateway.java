package io.beacon.gateway;

import io.beacon.cluster.Member;
import io.beacon.cluster.link.LinkRelay;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;

/**
 * What the {@link GatewayShard}s of one process share: its identity, and one link to each partition on another machine.
 * It is created on its own environment, which serves those links. Any thread may call its methods.
 */
public final class Gateway {
    private final Member self;
    private final GatewaySettings settings;
    private final long incarnation;
    private final LinkRelay relay;

    public Gateway(Environment environment, Member self, GatewaySettings settings) {
        this.self = self;
        this.settings = settings;
        incarnation = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        relay = new LinkRelay(environment);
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
}
