package io.beacon.coordinator;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminServer;
import io.beacon.coordinator.store.EmbeddedZooKeeper;
import io.beacon.coordinator.store.RootOwnership;
import io.beacon.coordinator.store.ZooKeeperCredentials;
import io.beacon.coordinator.store.ZooKeeperMonitor;
import io.beacon.coordinator.store.ZooKeeperStore;
import io.beacon.coordinator.store.ZooKeeperTls;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.runtime.Environment;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.ServerTls;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A production coordinator: a {@link CoordinatorNode} with ZooKeeper and the admin API's HTTP server. */
public final class CoordinatorServer implements AutoCloseable {
    private final ZooKeeperStore store;
    private final ZooKeeperMonitor storeMonitor;
    private final AdminServer adminServer;
    private final List<Supplier<List<String>>> problemSources = new ArrayList<>();

    private CoordinatorServer(ZooKeeperStore store, ZooKeeperMonitor storeMonitor, AdminServer adminServer) {
        this.store = store;
        this.storeMonitor = storeMonitor;
        this.adminServer = adminServer;
    }

    /** Call on the environment's thread, to which environmentThread submits tasks. It does not wait for ZooKeeper. */
    public static CoordinatorServer start(
            Environment environment,
            Executor environmentThread,
            Catalog catalog,
            Catalog storedCatalog,
            Consumer<Catalog> catalogListener,
            Member member,
            ClusterSecrets secrets,
            @Nullable ServerTls tls,
            @Nullable ZooKeeperTls zooKeeperTls,
            NodeMonitor monitor,
            CoordinatorSettings settings) {
        String connectString = settings.zookeeperConnectString().isEmpty()
                ? EmbeddedZooKeeper.getConnectString(catalog)
                : settings.zookeeperConnectString();
        if (connectString.isEmpty()) {
            throw new IllegalArgumentException("the cluster has no ZooKeeper member, and"
                    + " settings.coordinator.zookeeper_connect_string is empty");
        }
        ZooKeeperCredentials credentials = new ZooKeeperCredentials(
                secrets.getNewest(), !settings.zookeeperConnectString().isEmpty(), zooKeeperTls);
        secrets.addListener(() -> credentials.replaceSaslSecret(secrets.getNewest()));
        AtomicBoolean hasCommittedCatalog = new AtomicBoolean(storedCatalog.isCommitted());
        ZooKeeperStore store = new ZooKeeperStore(
                environmentThread,
                member.getName(),
                connectString,
                credentials,
                new RootOwnership(settings.zookeeperRootPath(), catalog.clusterId(), hasCommittedCatalog::get),
                settings.zookeeperSessionTimeoutMillis());
        CoordinatorNode node = new CoordinatorNode(
                environment, catalog, member, new ApiKeys(secrets, () -> KeyState.EMPTY), store, settings);
        AdminServer adminServer = new AdminServer(
                member.getHttpAddress(),
                catalog.getMembers(Role.COORDINATOR),
                tls,
                secrets,
                catalog.clusterId(),
                node.getAdmin(),
                monitor,
                environmentThread);
        ZooKeeperMonitor storeMonitor = new ZooKeeperMonitor(catalog.getMembers(Role.ZOOKEEPER), zooKeeperTls);
        CoordinatorServer server = new CoordinatorServer(store, storeMonitor, adminServer);
        server.addProblemSource(storeMonitor::listProblems);
        node.setStoreProblemSource(() -> server.problemSources.stream()
                .flatMap(source -> source.get().stream())
                .toList());
        node.setStoredCatalog(
                storedCatalog,
                catalogListener.andThen(received -> hasCommittedCatalog.compareAndSet(false, received.isCommitted())));
        node.setKeyNonceSource(new SecureRandom());
        node.start();
        return server;
    }

    /** Adds the problems that source returns to the cluster's status. Call it on the environment's thread. */
    public void addProblemSource(Supplier<List<String>> source) {
        problemSources.add(source);
    }

    /** Leaves the election and stops the HTTP server. The caller closes the environment. */
    @Override
    public void close() {
        store.close();
        storeMonitor.close();
        adminServer.close();
    }
}
