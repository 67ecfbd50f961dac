package io.beacon.node.warmup;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.gateway.Gateway;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.Hmac;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and compiles a gateway's code before it accepts clients, so that it can take its full load at once. */
public final class GatewayWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmUp.class);

    private GatewayWarmUp() {}

    /** Blocks for settings.warmUpMillis, and returns the number of acknowledged commands. */
    public static long runWarmUp(
            Member member, NetworkSecurity security, Path dataDirectory, PartitionSettings settings)
            throws IOException {
        LongAdder ackCount = new LongAdder();
        WarmUpCluster.runWarmUp(
                member, security, dataDirectory, settings, cluster -> runWorkload(cluster, member, ackCount));
        return ackCount.sum();
    }

    private static void runWorkload(WarmUpCluster cluster, Member member, LongAdder ackCount)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        // The three client ports stay closed, so that real clients go to another gateway at once. The other five do not
        // suffice. The journals' unused checkpoint addresses lie within the member's ports.
        int partitionPort;
        int clientPort;
        try (ServerSocket first = new ServerSocket(0, 1, InetAddress.getByName(cluster.host));
                ServerSocket second = new ServerSocket(0, 1, first.getInetAddress())) {
            partitionPort = first.getLocalPort();
            clientPort = second.getLocalPort();
        }
        int port = member.port();
        Catalog catalog = cluster.startNodes(List.of(port, port + 2, port + 3, port + 6, partitionPort, port + 7));

        // A gateway shares its links if its host name differs from the partitions'.
        Member self =
                new Member(Role.GATEWAY, 0, cluster.remotePeers ? "localhost" : cluster.host, clientPort - 1, false);
        NettyEnvironment links = cluster.startThread("links", environment -> {});
        Gateway gateway = links.call(() -> new Gateway(links, catalog, self, GatewaySettings.createDefault()))
                .get();
        byte[] secret = new byte[Hmac.LENGTH];
        new SecureRandom().nextBytes(secret);
        cluster.startThread("shard", environment -> {
            environment.shortenBulkReads();
            new GatewayShard(environment, catalog, gateway, new ApiKeys(secret), 0).start();
        });
        cluster.startThread(
                "clients",
                environment -> WarmUpSession.startSessions(
                        environment, self.getClientAddress(), new ApiKeys(secret), ackCount));
        long migrationCount = cluster.runPeriod();
        LOG.info("warmed up: ackCount={}, migrationCount={}", ackCount, migrationCount);
    }
}
