package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.Pair;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.RequestSequences;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens thousands of connections without a login to every port of a local cluster, and sends each an incomplete message
 * of the largest size. The system property beacon.floodConnectionCount changes their number.
 */
@Timeout(value = 5, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionFloodIT {
    private static final int CONNECTION_COUNT = Integer.getInteger("beacon.floodConnectionCount", 4000);

    /** Keeps this process below a limit of 20,000 open files. */
    private static final int MAX_OPEN_COUNT = 19_000;

    private static final String UPGRADE = """
            GET / HTTP/1.1\r
            Host: localhost\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            Sec-WebSocket-Version: 13\r
            \r
            """;

    @Test
    void shouldKeepServingLoggedInClient(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: BTC-USD}], settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}
                """, directory)) {
            cluster.start();
            Member gateway = cluster.getMembers(Role.GATEWAY).get(0);
            Member feed = cluster.getMembers(Role.FEED).get(0);
            byte[] frame = ByteBuffer.allocate(3 + (256 << 10))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(256 << 10)
                    .array();
            byte[] webSocketFrame = ByteBuffer.allocate(128 << 10)
                    .put(UPGRADE.getBytes(US_ASCII))
                    .putShort((short) 0x81FF)
                    .putLong(128 << 10)
                    .array();
            byte[] headers = ("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(2000)).getBytes(US_ASCII);
            List<Map.Entry<Address, byte[]>> floods = List.of(
                    Map.entry(gateway.getClientAddress(), frame),
                    Map.entry(gateway.getWebSocketAddress(), webSocketFrame),
                    Map.entry(gateway.getWebSocketAddress(), headers),
                    Map.entry(
                            gateway.getFixAddress(), ("8=FIX.4.4\0019=4096\001" + "x".repeat(4000)).getBytes(US_ASCII)),
                    Map.entry(feed.getClientAddress(), frame),
                    Map.entry(feed.getWebSocketAddress(), headers),
                    Map.entry(
                            cluster.getMembers(Role.JOURNAL).get(0).getInternalAddress(), "BEACON".getBytes(US_ASCII)),
                    Map.entry(cluster.getMembers(Role.COORDINATOR).get(0).getHttpAddress(), headers));
            String apiKey = cluster.admin.createKey(1, false).key();

            try (BeaconClient client =
                    BeaconClient.connect(List.of(gateway.getClientAddress()), apiKey, report -> {})) {
                Pair pair = client.getPair("BTC-USD");
                for (Map.Entry<Address, byte[]> flood : floods) {
                    sendOnManyConnections(flood.getKey(), flood.getValue());

                    assertThat(cluster.file.getCatalog().members())
                            .as("address=%s", flood.getKey())
                            .allMatch(cluster.processes::isRunning);
                    long requestSequence = client.listOrders(pair)
                            .orTimeout(30, SECONDS)
                            .join()
                            .requestSequence();
                    assertThat(RequestSequences.getGeneration(requestSequence)).isOne();
                }
            }
            cluster.processes.awaitReady(cluster.admin::getNotReadyReason, Duration.ofSeconds(30));
        }
    }

    private static void sendOnManyConnections(Address address, byte[] message) throws IOException {
        ArrayDeque<SocketChannel> channels = new ArrayDeque<>();
        try {
            for (int count = 0; count < CONNECTION_COUNT; count++) {
                channels.addLast(SocketChannel.open(new InetSocketAddress(address.host(), address.port())));
                try {
                    channels.getLast()
                            .setOption(StandardSocketOptions.SO_LINGER, 0)
                            .write(ByteBuffer.wrap(message));
                } catch (IOException e) {
                    channels.removeLast().close(); // The server has closed the connection.
                }
                if (channels.size() > MAX_OPEN_COUNT) {
                    channels.removeFirst().close();
                }
            }
        } finally {
            for (SocketChannel channel : channels) {
                channel.close();
            }
        }
    }
}
