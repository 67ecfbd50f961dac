package io.beacon.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WriteOffloadTest {
    private static final int FRAME_COUNT = 4000;
    private static final int FRAMES_PER_ROUND = 7;
    private static final int MAX_FRAME_LENGTH = 20_000;

    private final NettyEnvironment senderEnvironment = NettyEnvironment.start("sender");
    private final NettyEnvironment receiverEnvironment = NettyEnvironment.start("receiver");
    private final Sender sender = new Sender();
    private final Receiver receiver = new Receiver();

    @BeforeEach
    void requireEpoll() {
        assumeTrue(Epoll.isAvailable());
    }

    @AfterEach
    void closeEnvironments() {
        senderEnvironment.close();
        receiverEnvironment.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDeliverAllFramesInOrder(boolean remote) {
        if (remote) {
            senderEnvironment.treatLoopbackAsRemote(100_000);
        }
        connectSender();
        assertAllFramesReceived();
    }

    @Test
    void shouldResumeAfterThePartialWriteOfAFullSocket() {
        receiver.initiallyPaused = true;
        connectSender();
        waitUntil(() -> sender.sentCount == FRAME_COUNT);
        assertThat(senderEnvironment.call(sender.opened.join()::getQueuedBytes).join())
                .isPositive();
        receiverEnvironment.execute(() -> receiver.opened.join().setReadPaused(false));
        assertAllFramesReceived();
    }

    @Test
    void shouldKeepTheOrderIfAPollerFlushesDuringAnOffloadedWrite() {
        sender.flushInterval = 3 * FRAMES_PER_ROUND + 1;
        connectSender();
        assertAllFramesReceived();
    }

    @Test
    void shouldDeliverEarlierFramesIfAPollerClosesDuringAnOffloadedWrite() {
        sender.maxFrameLength = 16;
        sender.closeAtCount = 5 * FRAMES_PER_ROUND + 2;
        connectSender();
        receiver.closed.join();
        assertThat(receiver.receivedCount).isEqualTo(sender.closeAtCount);
        assertThat(senderEnvironment.call(senderEnvironment::getOffloadedBytes).join())
                .isPositive();
    }

    @Test
    void shouldReportACloseByThePeer() {
        receiver.closeAtCount = 50;
        connectSender();
        sender.closed.join();
        assertThat(senderEnvironment.getTermination()).isNotDone();
    }

    @Test
    void shouldNotOffloadWithoutABacklog() {
        sender.framesPerRound = FRAME_COUNT;
        connectSender();
        waitUntil(() -> receiver.receivedCount == FRAME_COUNT);
        assertThat(senderEnvironment.call(senderEnvironment::getOffloadedBytes).join())
                .isZero();
    }

    private void connectSender() {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        receiverEnvironment
                .call(() -> {
                    receiverEnvironment.listen(address, ConnectionKind.INTERNAL, () -> receiver);
                    return true;
                })
                .join();
        senderEnvironment.enableWriteOffload();
        senderEnvironment.execute(() -> senderEnvironment.connect(address, ConnectionKind.INTERNAL, sender));
    }

    private void assertAllFramesReceived() {
        waitUntil(() -> receiver.receivedCount == FRAME_COUNT || receiver.closed.isDone());
        assertThat(receiver.receivedCount).isEqualTo(FRAME_COUNT);
        assertThat(senderEnvironment.call(senderEnvironment::getOffloadedBytes).join())
                .isPositive();
    }

    private static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime()).as("condition timed out").isLessThan(deadlineNanos);
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static class Endpoint implements ConnectionHandler {
        final CompletableFuture<Connection> opened = new CompletableFuture<>();
        final CompletableFuture<Boolean> closed = new CompletableFuture<>();
        int closeAtCount = -1;

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Connection connection) {
            closed.complete(true);
        }
    }

    /** Sends frames that begin and end with their number, and reports a backlog until the last one. */
    private final class Sender extends Endpoint {
        private final UnsafeBuffer frame = new UnsafeBuffer(new byte[MAX_FRAME_LENGTH]);
        int framesPerRound = FRAMES_PER_ROUND;
        int maxFrameLength = MAX_FRAME_LENGTH;
        int flushInterval = Integer.MAX_VALUE;
        volatile int sentCount;

        @Override
        public void onOpen(Connection connection) {
            opened.complete(connection);
            senderEnvironment.addPoller(() -> sendFrames(connection));
        }

        private boolean sendFrames(Connection connection) {
            for (int index = 0; index < framesPerRound && sentCount < FRAME_COUNT && connection.isOpen(); index++) {
                int number = sentCount;
                int length = Integer.BYTES * 2 + number * 7919 % (maxFrameLength - Integer.BYTES * 2);
                frame.putInt(0, number);
                frame.putInt(length - Integer.BYTES, number);
                connection.send(frame, length);
                sentCount = number + 1;
                if (sentCount == closeAtCount) {
                    connection.close();
                } else if (sentCount % flushInterval == 0) {
                    connection.flush();
                }
            }
            return sentCount < FRAME_COUNT && connection.isOpen();
        }
    }

    /** Closes the connection at the first unexpected frame. */
    private static final class Receiver extends Endpoint {
        boolean initiallyPaused;
        volatile int receivedCount;

        @Override
        public void onOpen(Connection connection) {
            connection.setReadPaused(initiallyPaused);
            opened.complete(connection);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            int expectedNumber = receivedCount;
            if (expectedNumber == closeAtCount
                    || buffer.getInt(offset) != expectedNumber
                    || buffer.getInt(offset + length - Integer.BYTES) != expectedNumber) {
                connection.close();
            } else {
                receivedCount = expectedNumber + 1;
            }
        }
    }
}
