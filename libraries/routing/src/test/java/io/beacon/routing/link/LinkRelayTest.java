package io.beacon.routing.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Link;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkRelayTest {
    private static final Address ADDRESS = new Address("partition", 7000);
    private static final int FRAME_LENGTH = 1024;
    private static final int VALUE_OFFSET = 8;
    private static final int WINDOW_FRAME_COUNT = LinkStream.WINDOW_BYTES / FRAME_LENGTH;

    private static final class StreamEnd implements ConnectionHandler {
        final List<String> events = new ArrayList<>();
        final List<Integer> values = new ArrayList<>();
        Connection connection;

        void sendValues(int firstValue, int valueCount) {
            UnsafeBuffer frame = new UnsafeBuffer(new byte[FRAME_LENGTH]);
            for (int value : createRange(firstValue, valueCount)) {
                frame.putInt(VALUE_OFFSET, value);
                connection.send(frame, VALUE_OFFSET, frame, VALUE_OFFSET, FRAME_LENGTH - VALUE_OFFSET);
            }
        }

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            events.add("open");
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            assertThat(length).isEqualTo(FRAME_LENGTH);
            values.add(buffer.getInt(offset + VALUE_OFFSET));
        }

        @Override
        public void onClose(Connection source) {
            events.add("close");
        }

        @Override
        public void onConnectFailed() {
            events.add("connectFailed");
        }
    }

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final List<StreamEnd> clients = new ArrayList<>();
    private final List<StreamEnd> servers = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();
    private SimulatedProcess partition;
    private int acceptedConnectionCount;

    @BeforeEach
    void connectThreeShards() {
        startPartition();
        SimulatedProcess gateway = world.startProcess("gateway", environment -> {});
        LinkRelay relay = new LinkRelay(gateway.getEnvironment());
        for (int index = 0; index < 3; index++) {
            StreamEnd client = new StreamEnd();
            clients.add(client);
            gateway.startEnvironment(
                    shard -> links.add(new Link(shard, relay.createConnector(shard), ADDRESS, client)));
            deliverFrames();
        }
    }

    @Test
    void shouldCarryEveryShardsFramesInOrderOnOneConnection() {
        for (int index = 0; index < 3; index++) {
            clients.get(index).sendValues(10_000 * index, 3 * WINDOW_FRAME_COUNT);
            servers.get(index).sendValues(-10_000 * index, 3 * WINDOW_FRAME_COUNT);
        }
        deliverFrames();
        for (int index = 0; index < 3; index++) {
            assertThat(servers.get(index).values).isEqualTo(createRange(10_000 * index, 3 * WINDOW_FRAME_COUNT));
            assertThat(clients.get(index).values).isEqualTo(createRange(-10_000 * index, 3 * WINDOW_FRAME_COUNT));
        }
        assertThat(acceptedConnectionCount).isOne();
    }

    @Test
    void shouldQueueAtTheSenderOnlyForTheShardThatDoesNotRead() {
        clients.get(0).connection.setReadPaused(true);
        servers.forEach(server -> server.sendValues(0, 4 * WINDOW_FRAME_COUNT));
        deliverFrames();
        assertThat(clients.get(0).values).hasSize(WINDOW_FRAME_COUNT);
        assertThat(servers.get(0).connection.getQueuedBytes()).isEqualTo(3L * LinkStream.WINDOW_BYTES);
        assertThat(clients.get(1).values).hasSize(4 * WINDOW_FRAME_COUNT);
        assertThat(servers.get(1).connection.getQueuedBytes()).isZero();

        clients.get(0).connection.setReadPaused(false);
        deliverFrames();
        assertThat(clients.get(0).values).isEqualTo(createRange(0, 4 * WINDOW_FRAME_COUNT));
    }

    @Test
    void shouldCloseOneStreamFromEitherEndAndTheConnectionWithTheLast() {
        links.get(0).close();
        servers.get(1).connection.close();
        clients.get(1).sendValues(0, 5);
        deliverFrames();
        assertThat(servers.get(0).events).containsExactly("open", "close");
        assertThat(servers.get(1).events).containsExactly("open", "close");
        assertThat(clients.get(1).events).containsExactly("open", "close", "open");
        assertThat(clients.get(2).events).containsExactly("open");
        assertThat(servers).hasSize(4).allMatch(server -> server.values.isEmpty());
        assertThat(acceptedConnectionCount).isOne();

        links.forEach(Link::close);
        deliverFrames();
        assertThat(world.getNetwork().resetRandomConnection(0)).isFalse();
    }

    @Test
    void shouldReopenEveryStreamOnOneConnectionAfterARestart() {
        partition.kill();
        clients.forEach(client -> client.sendValues(0, 5));
        deliverFrames();
        servers.clear();
        startPartition();
        deliverFrames();
        clients.forEach(client -> client.sendValues(5, 2));
        deliverFrames();
        assertThat(clients).allSatisfy(client -> assertThat(client.events)
                .startsWith("open", "close", "connectFailed")
                .endsWith("open"));
        assertThat(servers).hasSize(3).allSatisfy(server -> assertThat(server.values)
                .containsExactly(5, 6));
        assertThat(acceptedConnectionCount).isEqualTo(2);
    }

    private void startPartition() {
        partition = world.startProcess(
                ADDRESS.host(),
                environment -> environment.listen(ADDRESS, ConnectionKind.INTERNAL, () -> {
                    acceptedConnectionCount++;
                    return new StreamAcceptor(environment, () -> {
                        StreamEnd server = new StreamEnd();
                        servers.add(server);
                        return server;
                    });
                }));
    }

    private void deliverFrames() {
        world.runFor(MILLISECONDS.toNanos(500));
    }

    private static List<Integer> createRange(int firstValue, int valueCount) {
        return IntStream.range(firstValue, firstValue + valueCount).boxed().toList();
    }
}
