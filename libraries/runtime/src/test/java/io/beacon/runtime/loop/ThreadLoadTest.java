package io.beacon.runtime.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadLoadTest {
    private final BlockingQueue<String> eventThreadNames = new LinkedBlockingQueue<>();

    @Test
    void shouldCountOnlyLastingUtilization() {
        ThreadLoad busy = new ThreadLoad(0, false);
        ThreadLoad idle = new ThreadLoad(0, false);
        idle.connectionCount.set(100);

        busy.recordBusyTime(SECONDS.toNanos(1), SECONDS.toNanos(1));
        assertThat(busy.computeLoad()).isZero();
        for (int seconds = 2; seconds <= 10; seconds++) {
            busy.recordBusyTime(SECONDS.toNanos(seconds), SECONDS.toNanos(seconds));
        }
        assertThat(busy.computeLoad()).isGreaterThan(idle.computeLoad());
    }

    @Test
    void shouldNeedTheReserveOnlyUnderALastingLoad() {
        ThreadLoad regular = new ThreadLoad(0, false);
        List<ThreadLoad> loads = List.of(regular, new ThreadLoad(0, true));

        regular.recordBusyTime(SECONDS.toNanos(1), SECONDS.toNanos(1));
        assertThat(ThreadLoad.isReserveNeeded(loads)).isFalse();

        regular.recordBusyTime(SECONDS.toNanos(30), SECONDS.toNanos(15));
        assertThat(ThreadLoad.isReserveNeeded(loads)).isTrue();
    }

    @Test
    void shouldGiveNoConnectionToTheReserveOfAnIdleProcess() throws IOException, InterruptedException {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        try (NettyEnvironment reserve = NettyEnvironment.start("reserve");
                NettyEnvironment regular = NettyEnvironment.start("regular")) {
            reserve.execute(reserve::listenAsReserve);
            startListener(reserve, address);
            startListener(regular, address);

            new Socket(address.host(), address.port()).close();

            assertThat(eventThreadNames.take()).isEqualTo("regular");
        }
    }

    @Test
    void shouldGiveNewConnectionsToTheThreadWhoseConnectionsHaveClosed() throws IOException, InterruptedException {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        try (NettyEnvironment first = NettyEnvironment.start("first");
                NettyEnvironment second = NettyEnvironment.start("second")) {
            startListener(first, address);
            startListener(second, address);
            Socket lasting = new Socket(address.host(), address.port());
            String occupiedThreadName = eventThreadNames.take();
            List<String> threadNames = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                new Socket(address.host(), address.port()).close();
                threadNames.addAll(List.of(eventThreadNames.take(), eventThreadNames.take()));
            }
            lasting.close();

            assertThat(threadNames).doesNotContain(occupiedThreadName);
        }
    }

    private void startListener(NettyEnvironment environment, Address address) {
        environment
                .call(() -> {
                    environment.listen(address, ConnectionKind.CLIENT, Handler::new);
                    return true;
                })
                .join();
    }

    private final class Handler implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            eventThreadNames.add(Thread.currentThread().getName());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Connection connection) {
            eventThreadNames.add(Thread.currentThread().getName());
        }
    }
}
