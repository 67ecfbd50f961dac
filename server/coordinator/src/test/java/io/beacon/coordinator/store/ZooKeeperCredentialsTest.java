package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.curator.utils.ZookeeperFactory;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ZooKeeperCredentialsTest {
    private static final byte[] SECRET = "the secret of the cluster".getBytes(UTF_8);
    private static final byte[] OTHER_SECRET = "the secret of another cluster".getBytes(UTF_8);

    private final Member member =
            new Member(Role.ZOOKEEPER, 0, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false);

    @Test
    void shouldAdmitOnlyClientsWithTheSecretToAnEmbeddedMember(@TempDir Path directory) throws Exception {
        Catalog catalog = new Catalog(0, List.of(member), List.of(), 1, List.of(), List.of());
        try (EmbeddedZooKeeper server = EmbeddedZooKeeper.start(catalog, member, directory, SECRET, null);
                CuratorFramework owner = createClient(SECRET, false, "/beacon");
                CuratorFramework otherCluster = createClient(OTHER_SECRET, false, "/beacon");
                CuratorFramework withoutSasl = createClient(SECRET, true, "/beacon")) {
            startClient(owner).create().creatingParentsIfNeeded().forPath("/beacon/records");
            assertThat(owner.getACL().forPath("/beacon"))
                    .singleElement()
                    .matches(acl -> acl.getId().getScheme().equals("sasl"));

            CompletableFuture<Boolean> authenticationFailed = new CompletableFuture<>();
            otherCluster.getCuratorListenable().addListener((source, event) -> {
                if (event.getWatchedEvent() != null && event.getWatchedEvent().getState() == KeeperState.AuthFailed) {
                    authenticationFailed.complete(true);
                }
            });
            otherCluster.start();
            assertThat(authenticationFailed.join()).isTrue();
            assertThatThrownBy(() -> startClient(withoutSasl).getChildren().forPath("/"))
                    .isInstanceOf(KeeperException.class);
            assertThat(server.getTermination()).isNotDone();
        }
    }

    /** A reverse lookup blocks the client's I/O thread. InetAddress caches its result, and toString prints that. */
    @Test
    void shouldAuthenticateWithoutAReverseLookup(@TempDir Path directory) throws Exception {
        Catalog catalog = new Catalog(0, List.of(member), List.of(), 1, List.of(), List.of());
        InetAddress address = InetAddress.getAllByName(member.host())[0];
        StaticHostProvider hosts = new StaticHostProvider(
                List.of(new InetSocketAddress(address, member.getClientAddress().port())),
                name -> new InetAddress[] {address});
        try (EmbeddedZooKeeper server = EmbeddedZooKeeper.start(catalog, member, directory, SECRET, null);
                CuratorFramework client = createClientBuilder(SECRET, false, "/beacon")
                        .zookeeperFactory(new ZookeeperFactory() {
                            @Override
                            public ZooKeeper newZooKeeper(
                                    String servers, int timeoutMillis, Watcher watcher, boolean readOnly) {
                                throw new UnsupportedOperationException("the client has no ZKClientConfig");
                            }

                            @Override
                            public ZooKeeper newZooKeeper(
                                    String servers,
                                    int timeoutMillis,
                                    Watcher watcher,
                                    boolean readOnly,
                                    ZKClientConfig config)
                                    throws IOException {
                                return new ZooKeeper(servers, timeoutMillis, watcher, readOnly, hosts, config);
                            }
                        })
                        .build()) {
            startClient(client).create().forPath("/beacon");

            assertThat(address).hasToString("/" + member.host());
            assertThat(server.getTermination()).isNotDone();
        }
    }

    @Test
    void shouldSeparateClustersOnAnExternalEnsembleWithoutServerConfiguration(@TempDir Path directory)
            throws Exception {
        System.clearProperty("zookeeper.sessionRequireClientSASLAuth");
        ServerCnxnFactory server = ServerCnxnFactory.createFactory(
                new InetSocketAddress(member.host(), member.getClientAddress().port()), 10);
        server.startup(new ZooKeeperServer(directory.toFile(), directory.toFile(), 2_000));
        try (CuratorFramework first = createClient(SECRET, true, "/venues/first");
                CuratorFramework second = createClient(OTHER_SECRET, true, "/venues/second")) {
            startClient(first).create().creatingParentsIfNeeded().forPath("/venues/first/records");
            startClient(second).create().creatingParentsIfNeeded().forPath("/venues/second/records");

            assertThat(first.getChildren().forPath("/venues/first")).containsExactly("records");
            assertThatThrownBy(() -> second.getData().forPath("/venues/first/records"))
                    .isInstanceOf(KeeperException.NoAuthException.class);
            assertThatThrownBy(() -> second.delete().forPath("/venues/first/records"))
                    .isInstanceOf(KeeperException.NoAuthException.class);
        } finally {
            server.shutdown();
        }
    }

    private CuratorFramework createClient(byte[] secret, boolean externalEnsemble, String rootPath) {
        return createClientBuilder(secret, externalEnsemble, rootPath).build();
    }

    private CuratorFrameworkFactory.Builder createClientBuilder(
            byte[] secret, boolean externalEnsemble, String rootPath) {
        return new ZooKeeperCredentials(secret, externalEnsemble, null)
                .configureClient(CuratorFrameworkFactory.builder(), rootPath)
                .connectString(member.getClientAddress().toString())
                .ensembleTracker(false)
                .retryPolicy(new RetryNTimes(0, 0));
    }

    private static CuratorFramework startClient(CuratorFramework client) throws InterruptedException {
        client.start();
        client.blockUntilConnected();
        return client;
    }
}
