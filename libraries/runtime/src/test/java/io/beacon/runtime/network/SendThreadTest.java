package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SendThreadTest {
    private static final int CONNECTION_COUNT = 200;

    /** Leaves every send pending until the event loop claims it, as a thread without a core does. */
    private static final ThreadFactory STALLED_THREAD_FACTORY = task -> new Thread(() -> {});

    private final NettyEnvironment environment = NettyEnvironment.start("server");
    private final List<Connection> connections = new ArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeConnections() {
        environment.close();
        CloseHelper.closeAll(sockets);
    }

    /** The clients read only after the last round, so the sockets also fill up and accept parts of sends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheOrderOfEachConnection(boolean stalled) throws Exception {
        connectClients(stalled ? STALLED_THREAD_FACTORY : Thread::new);
        SplittableRandom random = new SplittableRandom(1);
        byte[][] streams = new byte[CONNECTION_COUNT][];
        int[] offsets = new int[CONNECTION_COUNT];
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            streams[index] = new byte[index % 10 == 0 ? 400_000 : 20_000];
            random.nextBytes(streams[index]);
        }
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        environment.execute(() -> environment.addPoller(() -> {
            boolean hasMore = false;
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                int maxLength = streams[index].length / 100;
                int length = Math.min(random.nextInt(maxLength), streams[index].length - offsets[index]);
                if (length > 0) {
                    connections.get(index).send(new UnsafeBuffer(streams[index], offsets[index], length), length);
                }
                offsets[index] += length;
                hasMore |= offsets[index] < streams[index].length;
            }
            if (!hasMore) {
                finished.complete(true);
            }
            return hasMore;
        }));
        finished.join();

        for (int index = 0; index < CONNECTION_COUNT; index++) {
            assertThat(sockets.get(index).getInputStream().readNBytes(streams[index].length))
                    .isEqualTo(streams[index]);
        }
    }

    /** Each round writes to another 20 clients, so no round is small enough to leave time for earlier sends. */
    @Test
    void shouldReclaimTheSendsOfAStalledThreadUnderContinuousLoad() throws Exception {
        connectClients(STALLED_THREAD_FACTORY);
        int roundConnectionCount = 20;
        CompletableFuture<Long> firstQueuedBytes = new CompletableFuture<>();
        environment.execute(() -> {
            environment.setSliceClock(() -> 0);
            int[] nextIndex = {0};
            environment.addPoller(() -> {
                if (nextIndex[0] == CONNECTION_COUNT) {
                    firstQueuedBytes.complete(connections.get(0).getQueuedBytes());
                    return false;
                }
                for (int count = 0; count < roundConnectionCount; count++) {
                    connections.get(nextIndex[0]++).send(new UnsafeBuffer(new byte[] {7}), 1);
                }
                return true;
            });
        });

        assertThat(firstQueuedBytes.join()).isZero();
    }

    @Test
    void shouldFinishPendingSendsBeforeTheServerCloses() throws Exception {
        assertPendingSendsPrecedeClose(() -> connections.forEach(Connection::close));
    }

    @Test
    void shouldFinishPendingSendsBeforeTheEnvironmentStops() throws Exception {
        assertPendingSendsPrecedeClose(environment::close);
    }

    /** Netty then closes the descriptors by itself. A later send could reach another connection with the same number. */
    @Test
    void shouldFinishPendingSendsBeforeTheEndOfInputClosesTheDescriptor() throws Exception {
        assertPendingSendsPrecedeClose(() -> {
            try {
                for (int index = CONNECTION_COUNT - 1; index >= 0; index--) {
                    sockets.get(index).shutdownOutput();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Runs closeAction on the event loop, directly after the round that has passed one byte for each client to the thread. */
    private void assertPendingSendsPrecedeClose(Runnable closeAction) throws Exception {
        connectClients(STALLED_THREAD_FACTORY);
        CompletableFuture<Long> queuedBytes = new CompletableFuture<>();
        environment.execute(() -> {
            environment.setSliceClock(() -> 0);
            connections.forEach(connection -> connection.send(new UnsafeBuffer(new byte[] {7}), 1));
            int[] callCount = {0};
            environment.addPoller(() -> {
                if (++callCount[0] == 2) {
                    queuedBytes.complete(connections.stream()
                            .mapToLong(Connection::getQueuedBytes)
                            .sum());
                    closeAction.run();
                }
                return false;
            });
        });

        assertThat(queuedBytes.join()).isEqualTo(CONNECTION_COUNT);
        for (Socket socket : sockets) {
            assertThat(socket.getInputStream().readAllBytes()).containsExactly(7);
        }
    }

    private void connectClients(ThreadFactory threadFactory) throws IOException, InterruptedException {
        assumeTrue(Epoll.isAvailable(), "only epoll sockets use the send thread");
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
        environment
                .call(() -> {
                    environment.startSendThread(threadFactory);
                    environment.listen(
                            address, ConnectionKind.CLIENT_STREAM, () -> (connection, buffer, offset, length) -> {
                                connection.limitSocketQueue();
                                connection.send(buffer, 1);
                                accepted.add(connection);
                            });
                    return address;
                })
                .join();
        while (sockets.size() < CONNECTION_COUNT) {
            Socket socket = new Socket();
            sockets.add(socket);
            socket.setReceiveBufferSize(16 << 10);
            socket.setSoTimeout(60_000);
            socket.connect(new InetSocketAddress(address.host(), address.port()));
            socket.getOutputStream().write(1);
            connections.add(accepted.take());
            // A connection's first write passes Netty's pipeline, and only later ones can be concurrent.
            assertThat(socket.getInputStream().read()).isEqualTo(1);
        }
    }
}
