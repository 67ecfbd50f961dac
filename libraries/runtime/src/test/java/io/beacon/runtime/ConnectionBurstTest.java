package io.beacon.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** Each handler call takes 1 ms, so one round with a whole burst would take 100 ms. */
@Timeout(60)
class ConnectionBurstTest {
    private static final int CONNECTION_COUNT = 100;
    private static final int MIN_ROUND_COUNT = 30;

    private final NettyEnvironment environment = NettyEnvironment.start("server");
    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    private final BlockingQueue<Integer> eventRounds = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private volatile long pollerMicros;
    private int roundCount;

    @BeforeEach
    void startListener() {
        environment
                .call(() -> {
                    environment.listen(address, ConnectionKind.CLIENT_STREAM, SlowHandler::new);
                    return environment.addPoller(() -> {
                        roundCount++;
                        spinForMicros(pollerMicros);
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
    void shouldSpreadBurstsOfLoginsAndClosesOverRounds() throws Throwable {
        assumeTrue(Epoll.isAvailable());
        countRounds(this::openSockets);

        assertThat(countRounds(this::sendBytes)).isGreaterThan(MIN_ROUND_COUNT);
        assertThat(countRounds(this::closeSockets)).isGreaterThan(MIN_ROUND_COUNT);
    }

    @Test
    void shouldOpenABacklogInFewRoundsWhenRoundsAreLong() throws Throwable {
        pollerMicros = 400_000;

        assertThat(countRounds(this::openSockets)).isLessThanOrEqualTo(3);
    }

    /** Returns the number of rounds that handled the events of burst. */
    private int countRounds(Executable burst) throws Throwable {
        burst.execute();
        Set<Integer> rounds = new HashSet<>();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            rounds.add(eventRounds.take());
        }
        return rounds.size();
    }

    private void openSockets() throws IOException {
        while (sockets.size() < CONNECTION_COUNT) {
            sockets.add(new Socket(address.host(), address.port()));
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

    private static void spinForMicros(long durationMicros) {
        long endNanos = System.nanoTime() + MICROSECONDS.toNanos(durationMicros);
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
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
            recordEvent();
        }

        private void recordEvent() {
            spinForMicros(1000);
            eventRounds.add(roundCount);
        }
    }
}
