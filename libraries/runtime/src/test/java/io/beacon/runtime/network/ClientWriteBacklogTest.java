package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One round sends a byte to more clients than a time slice can write to. */
@Timeout(60)
class ClientWriteBacklogTest {
    private static final int CONNECTION_COUNT = 1000;

    private final NettyEnvironment environment = NettyEnvironment.start("server");
    private final List<Connection> connections = new ArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeEach
    void connectClients() throws IOException, InterruptedException {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
        environment
                .call(() -> {
                    environment.listen(
                            address,
                            ConnectionKind.CLIENT_STREAM,
                            () -> (connection, buffer, offset, length) -> accepted.add(connection));
                    return address;
                })
                .join();
        while (sockets.size() < CONNECTION_COUNT) {
            Socket socket = new Socket(address.host(), address.port());
            sockets.add(socket);
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(1);
            connections.add(accepted.take());
        }
    }

    @AfterEach
    void closeConnections() {
        environment.close();
        CloseHelper.closeAll(sockets);
    }

    @Test
    void shouldRunPollersWhileWritesRemain() throws IOException {
        List<Long> unwrittenCounts = new ArrayList<>();
        environment.execute(() -> {
            // Each write takes 10 microseconds.
            AtomicLong busyNanos = new AtomicLong();
            environment.setSliceClock(() -> busyNanos.addAndGet(10_000));
            sendByteToAll();
            environment.addPoller(() -> {
                unwrittenCounts.add(connections.stream()
                        .mapToLong(Connection::getQueuedBytes)
                        .sum());
                return false;
            });
        });
        assertEveryClientReceivesTheByte();
        environment.close();
        assertThat(unwrittenCounts).anyMatch(count -> count > 0 && count < CONNECTION_COUNT);
    }

    @Test
    void shouldWriteTheBacklogBeforeItStops() throws IOException {
        environment.execute(() -> {
            sendByteToAll();
            environment.close();
        });
        assertEveryClientReceivesTheByte();
    }

    private void sendByteToAll() {
        connections.forEach(connection -> connection.send(new UnsafeBuffer(new byte[] {7}), 1));
    }

    private void assertEveryClientReceivesTheByte() throws IOException {
        for (Socket socket : sockets) {
            assertThat(socket.getInputStream().read()).isEqualTo(7);
        }
    }
}
