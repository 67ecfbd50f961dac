package io.beacon.runtime.loop;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import io.netty.channel.epoll.Epoll;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeferredRoundTest {
    private static final long NO_ACTION = 0;
    private static final long RESUME = -1;

    private final NettyEnvironment environment = NettyEnvironment.start("deferring");
    private final NettyEnvironment peer = NettyEnvironment.start("peer");
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final Connection priority = openConnection("priority", true);
    private final Connection ordinary = openConnection("ordinary", false);

    @BeforeAll
    static void requireEpoll() {
        assumeTrue(Epoll.isAvailable());
    }

    @AfterEach
    void closeEnvironments() {
        environment.close();
        peer.close();
    }

    @Test
    void shouldReadOnlyPriorityConnectionsUntilRoundsResume() throws InterruptedException {
        startDeferral(HOURS.toNanos(1));
        sendValue(ordinary, NO_ACTION);
        sendValue(priority, NO_ACTION);

        assertThat(events.take()).isEqualTo("priority");
        assertThat(events.poll(100, MILLISECONDS)).isNull();
        sendValue(priority, RESUME);
        assertThat(events.take()).isEqualTo("priority");
        assertThat(events.take()).isEqualTo("ordinary");
    }

    @Test
    void shouldResumeAfterTheTimeoutAndCountTheWaitAsIdle() throws InterruptedException {
        long timeoutNanos = MILLISECONDS.toNanos(1000);
        long previousBusyNanos = environment.call(environment::getBusyNanos).join();
        startDeferral(timeoutNanos);
        sendValue(priority, NO_ACTION);
        sendValue(ordinary, NO_ACTION);

        assertThat(events.take()).isEqualTo("priority");
        assertThat(events.take()).isEqualTo("ordinary");
        assertThat(environment.call(environment::getBusyNanos).join() - previousBusyNanos)
                .isLessThan(timeoutNanos * 9 / 10);
    }

    @Test
    void shouldResumeForATask() throws InterruptedException {
        startDeferral(HOURS.toNanos(1));

        assertThat(environment.call(() -> "done").join()).isEqualTo("done");
    }

    @Test
    void shouldResumeWhenAPriorityConnectionCloses() throws InterruptedException {
        startDeferral(HOURS.toNanos(1));
        peer.execute(priority::close);

        assertThat(events.take()).isEqualTo("priority closed");
    }

    /** The first frame's iteration may also follow a task, which would end the deferral at once. */
    private void startDeferral(long timeoutNanos) throws InterruptedException {
        for (long value : new long[] {NO_ACTION, timeoutNanos}) {
            sendValue(ordinary, value);
            assertThat(events.take()).isEqualTo("ordinary");
        }
    }

    /** A positive value makes the receiver defer its round for that many nanoseconds. */
    private void sendValue(Connection connection, long value) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Long.BYTES]);
        frame.putLong(0, value);
        peer.execute(() -> connection.send(frame, Long.BYTES));
    }

    /** Returns the peer's end. */
    private Connection openConnection(String name, boolean prioritized) {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        Receiver accepted = new Receiver("peer", false);
        Receiver connected = new Receiver(name, prioritized);
        peer.execute(() -> {
            peer.listen(address, ConnectionKind.INTERNAL, () -> accepted);
            environment.execute(() -> environment.connect(address, ConnectionKind.INTERNAL, connected));
        });
        connected.opened.join();
        return accepted.opened.join();
    }

    private final class Receiver implements ConnectionHandler {
        private final CompletableFuture<Connection> opened = new CompletableFuture<>();
        private final String name;
        private final boolean prioritized;

        Receiver(String name, boolean prioritized) {
            this.name = name;
            this.prioritized = prioritized;
        }

        @Override
        public void onOpen(Connection connection) {
            if (prioritized) {
                connection.prioritizeInput();
            }
            opened.complete(connection);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            long value = buffer.getLong(offset);
            if (value == RESUME) {
                environment.resumeRounds();
            } else if (value > 0) {
                environment.deferRound(value);
            }
            events.add(name);
        }

        @Override
        public void onClose(Connection connection) {
            if (prioritized) {
                events.add(name + " closed");
            }
        }
    }
}
