package io.beacon.runtime.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each handler call takes 1 ms of simulated time, so one round with a whole burst would take 100 ms. */
@Timeout(60)
class ConnectionBurstTest {
    private static final int CONNECTION_COUNT = 100;
    private static final int MIN_ROUND_COUNT = 30;

    private final NettyEnvironment environment = NettyEnvironment.start("server");
    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    private final BlockingQueue<Integer> eventRounds = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private volatile long handlerMicros = 1000;
    private volatile long pollerMicros;
    private int roundCount;
    private long busyMicros;

    @BeforeEach
    void startListener() {
        environment
                .call(() -> {
                    environment.setSliceClock(() -> MICROSECONDS.toNanos(busyMicros));
                    environment.listen(address, ConnectionKind.CLIENT_STREAM, SlowHandler::new);
                    return environment.addPoller(() -> {
                        roundCount++;
                        busyMicros += pollerMicros;
                        return false;
                    });
                })
                .join();
    }

    @AfterEach
    void stopListener() throws IOException {
        environment.close();
        closeSockets();
    }

    @Test
    void shouldSpreadABurstOfConnectionsOverRounds() throws Throwable {
        assertThat(countRounds(this::openSockets)).isGreaterThan(MIN_ROUND_COUNT);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldSpreadBurstsOfLoginsAndClosesOverRounds() throws Throwable {
        Epoll.ensureAvailability();
        countRounds(this::openSockets);

        assertThat(countRounds(this::sendBytes)).isGreaterThan(MIN_ROUND_COUNT);
        assertThat(countRounds(this::closeSockets)).isGreaterThan(MIN_ROUND_COUNT);
    }

    @Test
    void shouldOpenABacklogInFewRoundsWhenRoundsAreLong() throws Throwable {
        pollerMicros = 400_000;

        assertThat(countRounds(this::openSockets)).isLessThanOrEqualTo(3);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldHandleABacklogThatFitsTheTimeSliceInOneRound() throws Throwable {
        countRounds(this::openSockets);
        handlerMicros = 0;

        assertThat(countRounds(this::sendBytes)).isOne();
    }

    /** Each accept reaches the thread in a task, and Netty limits a round's tasks by real time, so some may open earlier. */
    @Test
    void shouldOpenABacklogThatFitsTheTimeSliceInTheRoundThatReceivesIt() throws Throwable {
        handlerMicros = 0;
        CompletableFuture<Integer> lastAcceptRound = new CompletableFuture<>();

        Set<Integer> rounds = collectRounds(() -> {
            // Once the extra connection is accepted, the tasks of all others are queued.
            openSockets(CONNECTION_COUNT + 1);
            environment.execute(() -> lastAcceptRound.complete(roundCount + 1)); // A round's tasks precede its pollers.
        });

        assertThat(Collections.max(rounds)).isLessThanOrEqualTo(lastAcceptRound.get());
    }

    @ParameterizedTest
    @ValueSource(strings = {FreePorts.LOOPBACK_HOST, "localhost"})
    void shouldNotConnectAfterTheCallerHasAbandonedTheAttempt(String host) {
        CompletableFuture<Boolean> opened = new CompletableFuture<>();

        environment.execute(() ->
                environment.connect(new Address(host, address.port()), ConnectionKind.SERVER, new ConnectionHandler() {
                    @Override
                    public boolean isConnectAbandoned() {
                        return true;
                    }

                    @Override
                    public void onOpen(Connection connection) {
                        opened.complete(true);
                    }

                    @Override
                    public void onConnectFailed() {
                        opened.complete(false);
                    }

                    @Override
                    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
                }));

        assertThat(opened.join()).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldOpenTheFirstOutgoingConnectionsBeforeTheLastConnectStarts() {
        CompletableFuture<Integer> connectCountAtFirstOpen = new CompletableFuture<>();
        ConnectionHandler handler = new ConnectionHandler() {
            private int connectCount;

            @Override
            public boolean isConnectAbandoned() {
                connectCount++;
                // The first handshake must be complete, however long the kernel takes.
                while (connectCount == 2 && environment.getAcceptBacklogCount() == 0) {
                    Thread.onSpinWait();
                }
                busyMicros += handlerMicros;
                return false;
            }

            @Override
            public void onOpen(Connection connection) {
                connectCountAtFirstOpen.complete(connectCount);
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
        };

        environment.execute(() -> {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                environment.connect(address, ConnectionKind.SERVER, handler);
            }
        });

        assertThat(connectCountAtFirstOpen.join()).isLessThan(CONNECTION_COUNT);
    }

    private int countRounds(Executable burst) throws Throwable {
        return collectRounds(burst).size();
    }

    /** Blocks the event loop during burst, and returns the rounds that handled its first CONNECTION_COUNT events. */
    private Set<Integer> collectRounds(Executable burst) throws Throwable {
        CompletableFuture<Void> loopBlocked = new CompletableFuture<>();
        CompletableFuture<Void> burstEnded = new CompletableFuture<>();
        environment.execute(() -> {
            loopBlocked.complete(null);
            burstEnded.join();
        });
        try {
            loopBlocked.get();
            burst.execute();
        } finally {
            burstEnded.complete(null);
        }
        Set<Integer> rounds = new HashSet<>();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            rounds.add(eventRounds.take());
        }
        return rounds;
    }

    private void openSockets() throws IOException, InterruptedException {
        openSockets(CONNECTION_COUNT);
    }

    private void openSockets(int socketCount) throws IOException, InterruptedException {
        while (sockets.size() < socketCount) {
            sockets.add(new Socket(address.host(), address.port()));
        }
        while (environment.getAcceptBacklogCount() < socketCount) {
            Thread.sleep(1);
        }
    }

    private void sendBytes() throws IOException {
        for (Socket socket : sockets) {
            socket.getOutputStream().write(1);
        }
    }

    private void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private final class SlowHandler implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            recordEvent();
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            recordEvent();
        }

        @Override
        public void onClose(Connection connection) {
            // Netty reports a close in a task, and limits a round's tasks by real time. A stall only adds rounds.
            long endNanos = System.nanoTime() + MICROSECONDS.toNanos(handlerMicros);
            while (System.nanoTime() - endNanos < 0) {
                Thread.onSpinWait();
            }
            recordEvent();
        }

        private void recordEvent() {
            busyMicros += handlerMicros;
            eventRounds.add(roundCount);
        }
    }
}
