package io.beacon.node.warmup;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.gateway.Gateway;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.security.Hmac;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and compiles a gateway's code before it accepts clients, so that it can take its full load at once. */
public final class GatewayWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmUp.class);
    private static final long FIRST_ACK_TIMEOUT_SECONDS = 20;

    private GatewayWarmUp() {}

    /** Blocks for settings.warmUpMillis, or a multiple until the first ack, and returns the number of acknowledged commands. */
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
        try (Socket partitionSocket = new Socket();
                Socket clientSocket = new Socket()) {
            startNodes(
                    cluster,
                    member,
                    reservePort(partitionSocket, cluster.host),
                    reservePort(clientSocket, cluster.host),
                    ackCount);
            // On a busy machine, loading the classes can take a whole period.
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(FIRST_ACK_TIMEOUT_SECONDS);
            long moveCount = cluster.runPeriod();
            while (ackCount.sum() == 0) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new TimeoutException(
                            "no command was acknowledged: timeoutSeconds=" + FIRST_ACK_TIMEOUT_SECONDS);
                }
                moveCount = cluster.runPeriod();
            }
            LOG.info("warmed up: ackCount={}, moveCount={}", ackCount, moveCount);
        }
    }

    /** Binds socket to an ephemeral port. Linux then gives it to no outgoing connection, but lets a listener bind it too. */
    private static int reservePort(Socket socket, String host) throws IOException {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(host, 0));
        if (!System.getProperty("os.name").equals("Linux")) {
            socket.close();
        }
        return socket.getLocalPort();
    }

    private static void startNodes(
            WarmUpCluster cluster, Member member, int partitionPort, int clientPort, LongAdder ackCount)
            throws IOException, InterruptedException, ExecutionException {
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
            environment.startSendThread(task -> new Thread(task, PartitionWarmUp.THREAD_NAME_PREFIX + "send"));
            // Shard 0 would also listen on the member's first port, which is not reserved.
            new GatewayShard(environment, catalog, gateway, new ApiKeys(secret), 1).start();
        });
        cluster.startThread(
                "clients",
                environment -> WarmUpSession.startSessions(
                        environment, self.getClientAddress(), new ApiKeys(secret), ackCount));
    }
}
