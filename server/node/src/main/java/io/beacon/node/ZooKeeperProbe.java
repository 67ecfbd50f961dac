package io.beacon.node;

import io.beacon.coordinator.store.ZooKeeperMonitor;
import io.beacon.coordinator.store.ZooKeeperTls;
import io.beacon.runtime.Address;
import io.beacon.runtime.metrics.MetricSource;
import org.jspecify.annotations.Nullable;

/** Asks this process's ZooKeeper member whether it serves requests. */
record ZooKeeperProbe(Address clientAddress, @Nullable ZooKeeperTls tls) implements MetricSource {
    @Override
    public @Nullable String getNotReadyReason() {
        return ZooKeeperMonitor.findNotReadyReason(clientAddress, tls);
    }
}
