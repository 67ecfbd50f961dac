package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The memory of output to a client that does not read. */
@Timeout(60)
class UnsentOutputTest {
    private static final long BUDGET_BYTES = 1 << 20;

    private final ConnectionBudget budget = new ConnectionBudget(new ConnectionLimit(2000));
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[4096]);

    @Test
    void shouldBoundTheOutputOfOneRound() throws IOException {
        assertThat(measureStalledConnection(this::measureMaxQueuedBytes)).isBetween(BUDGET_BYTES, BUDGET_BYTES * 3 / 2);
    }

    @Test
    void shouldLimitTheUnsentBytesInTheKernel() throws IOException {
        assumeTrue(Epoll.isAvailable());

        assertThat(measureStalledConnection(this::measureAcceptedBytes)).isBetween(1L, 512L << 10);
    }

    @Test
    void shouldChargeWholeBuffersWhileTheSocketIsFull() {
        FrameWriter writer = new FrameWriter(createFullChannel(), List.of(new BufferPool(64 << 10, 0)), () -> {});

        writer.writeBytes(message, 0, 1);
        writer.flush();
        writer.writeBytes(message, 0, 1);

        assertThat(writer.getRetainedBytes()).isEqualTo(128 << 10);
    }

    @Test
    void shouldStayWithinTheBudgetIfSendersStopAtTheSendLimit() {
        long budgetBytes = 8 * BUDGET_BYTES;
        List<BufferPool> pools =
                List.of(new BufferPool(1 << 10, 0), new BufferPool(8 << 10, 0), new BufferPool(64 << 10, 0));
        long retainedBytes = 0;
        for (int index = 0; index < 1000; index++) {
            FrameWriter writer = new FrameWriter(createFullChannel(), pools, () -> {});
            ConnectionBudget.Account account = budget.openAccount(writer::getRetainedBytes, () -> {});
            assertThat(account.tryAdmit(budgetBytes)).isTrue();
            while (writer.getQueuedBytes() < account.getSendLimitBytes()) {
                writer.writeBytes(message, 0, (int) Math.min(message.capacity(), account.getSendLimitBytes() / 2));
                writer.flush();
                account.setOutputBytes(writer.getRetainedBytes());
            }
            retainedBytes += writer.getRetainedBytes();
        }

        assertThat(retainedBytes).isLessThan(budgetBytes);
    }

    @Test
    void shouldNotLowerTheSendLimitForIdleConnections() {
        for (int index = 0; index < 1000; index++) {
            ConnectionBudget.Account account = budget.openAccount(() -> 0, () -> {});
            assertThat(account.tryAdmit(BUDGET_BYTES)).isTrue();
            account.addOutputBytes(100);
            account.setOutputBytes(0);

            assertThat(account.getSendLimitBytes()).isEqualTo(BUDGET_BYTES / 16);
        }
    }

    private static EmbeddedChannel createFullChannel() {
        return new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
    }

    /** Calls measureBytes on the server's end of a connection whose client does not read. */
    private static long measureStalledConnection(ToLongFunction<Connection> measureBytes) throws IOException {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        CompletableFuture<Long> measuredBytes = new CompletableFuture<>();
        ConnectionHandler handler =
                (connection, buffer, offset, length) -> measuredBytes.complete(measureBytes.applyAsLong(connection));

        try (NettyEnvironment environment = NettyEnvironment.start("server")) {
            environment
                    .call(() -> {
                        environment.listen(address, ConnectionKind.CLIENT_STREAM, () -> handler);
                        return address;
                    })
                    .join();
            try (Socket socket = new Socket(address.host(), address.port())) {
                socket.getOutputStream().write(1);

                return measuredBytes.join();
            }
        }
    }

    private long measureAcceptedBytes(Connection connection) {
        connection.limitSocketQueue();
        long sentBytes = 0;
        while (connection.isOpen() && connection.getQueuedBytes() == 0) {
            connection.send(message, message.capacity());
            connection.flush();
            sentBytes += message.capacity();
        }
        return sentBytes;
    }

    private long measureMaxQueuedBytes(Connection connection) {
        boolean admitted = connection.tryAdmit(BUDGET_BYTES);
        long maxQueuedBytes = 0;
        for (long sentBytes = 0; admitted && sentBytes < 64 * BUDGET_BYTES; sentBytes += message.capacity()) {
            connection.send(message, message.capacity());
            maxQueuedBytes = Math.max(maxQueuedBytes, connection.getQueuedBytes());
        }
        return maxQueuedBytes;
    }
}
