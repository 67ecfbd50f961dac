package io.beacon.coordinator.store;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ServerConfig;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.jspecify.annotations.Nullable;

/**
 * Runs one ZOOKEEPER member. It binds the member's host only: the quorum protocol at port, clients at port + 1 and the
 * election at port + 4. A cluster with one such member runs it standalone. Clients and peers must authenticate.
 */
public final class EmbeddedZooKeeper implements AutoCloseable {
    private static final int ELECTION_PORT_OFFSET = 4;

    private interface ServerTask {
        void runServer() throws Exception;
    }

    private final Runnable stopServer;
    private final DatadirCleanupManager cleanup;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    private EmbeddedZooKeeper(QuorumPeerConfig config, ServerTask task, Runnable stopServer) {
        this.stopServer = stopServer;
        cleanup = new DatadirCleanupManager(
                config.getDataDir(), config.getDataLogDir(), config.getSnapRetainCount(), config.getPurgeInterval());
        Thread thread = new Thread(
                () -> {
                    try {
                        InitialSnapshot.restoreSnapshot(config);
                        task.runServer();
                        termination.complete(null);
                    } catch (Exception e) {
                        termination.completeExceptionally(e);
                    }
                },
                "zookeeper-main");
        cleanup.start();
        thread.start();
    }

    /** Starts the server in the background. It does not wait for a quorum. */
    public static EmbeddedZooKeeper start(
            Catalog catalog, Member self, Path dataDirectory, byte[] clusterSecret, @Nullable ZooKeeperTls tls)
            throws IOException {
        new ZooKeeperCredentials(clusterSecret, false, tls).configureServer();
        if (tls != null) {
            tls.configureServer();
        }
        // ZooKeeper reads these only as system properties.
        System.setProperty("zookeeper.admin.enableServer", "false");
        System.setProperty("zookeeper.jmx.log4j.disable", "true");
        System.setProperty("zookeeper.preAllocSize", "1024");
        System.setProperty("zookeeper.nio.numSelectorThreads", "1");
        System.setProperty("zookeeper.nio.numWorkerThreads", "2");
        System.setProperty("zookeeper.commitProcessor.numWorkerThreads", "2");
        System.setProperty("zookeeper.fastleader.maxNotificationInterval", "1000");

        Files.createDirectories(dataDirectory);
        Files.writeString(dataDirectory.resolve("myid"), getServerId(self) + "\n");
        QuorumPeerConfig config = new QuorumPeerConfig();
        try {
            config.parseProperties(
                    createProperties(catalog.getMembers(Role.ZOOKEEPER), self, dataDirectory, tls != null));
        } catch (QuorumPeerConfig.ConfigException e) {
            throw new IOException("invalid ZooKeeper configuration: member=" + self.getName(), e);
        }

        if (config.isDistributed()) {
            QuorumPeerMain peer = new QuorumPeerMain() {
                @Override
                protected QuorumPeer getQuorumPeer() throws SaslException {
                    return new ResigningQuorumPeer();
                }
            };
            return new EmbeddedZooKeeper(config, () -> peer.runFromConfig(config), peer::close);
        }
        ServerConfig serverConfig = new ServerConfig();
        serverConfig.readFrom(config);
        ZooKeeperServerMain server = new ZooKeeperServerMain();
        return new EmbeddedZooKeeper(config, () -> server.runFromConfig(serverConfig), server::close);
    }

    /** Returns the client addresses of the catalog's ZOOKEEPER members, separated by commas. */
    public static String getConnectString(Catalog catalog) {
        return catalog.getMembers(Role.ZOOKEEPER).stream()
                .map(member -> member.getClientAddress().toString())
                .collect(Collectors.joining(","));
    }

    /** Completes when the server stops, exceptionally if it failed, for example because a port is in use. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    @Override
    public void close() {
        cleanup.shutdown();
        stopServer.run();
    }

    private static Properties createProperties(
            List<Member> members, Member self, Path dataDirectory, boolean encrypted) {
        Properties properties = new Properties();
        properties.setProperty("dataDir", dataDirectory.toAbsolutePath().toString());
        String portKey = encrypted ? "secureClientPort" : "clientPort";
        properties.setProperty("sslQuorum", Boolean.toString(encrypted));
        properties.setProperty(portKey + "Address", self.host());
        properties.setProperty(portKey, Integer.toString(self.getClientAddress().port()));
        // Sessions expire on a tick, so a short tick shortens leader failover. The two limits are in ticks.
        properties.setProperty("tickTime", "100");
        properties.setProperty("initLimit", "100");
        properties.setProperty("syncLimit", "20");
        properties.setProperty("maxSessionTimeout", "60000");
        properties.setProperty("autopurge.purgeInterval", "1");
        if (members.size() > 1) {
            properties.setProperty("quorum.auth.enableSasl", "true");
            properties.setProperty("quorum.auth.learnerRequireSasl", "true");
            properties.setProperty("quorum.auth.serverRequireSasl", "true");
            for (Member member : members) {
                properties.setProperty(
                        "server." + getServerId(member),
                        member.getInternalAddress() + ":" + (member.port() + ELECTION_PORT_OFFSET));
            }
        }
        return properties;
    }

    private static int getServerId(Member member) {
        return member.index() + 1;
    }
}
