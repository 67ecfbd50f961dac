package io.beacon.runtime.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class AcceptDelayTest implements ConnectionHandler {
    private final NettyEnvironment environment = NettyEnvironment.start("server");
    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    private final CompletableFuture<Long> acceptDelayNanos = new CompletableFuture<>();

    @AfterEach
    void stopEnvironment() {
        environment.close();
    }

    @Test
    void shouldReportHowLongAConnectionHasWaitedForABlockedThread() throws IOException, InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        environment
                .call(() -> {
                    environment.listen(address, ConnectionKind.CLIENT_STREAM, () -> this);
                    return true;
                })
                .join();
        CompletableFuture<Boolean> blocked = new CompletableFuture<>();
        CompletableFuture<Boolean> task = environment.call(() -> blocked.complete(true) && release.join());
        blocked.join();

        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream().write(1);
            Thread.sleep(200);
            release.complete(true);
            task.join();

            // The kernel counts in ticks of up to 10 ms.
            assertThat(acceptDelayNanos.join()).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(190));
        }
    }

    @Override
    public void onOpen(Connection connection) {
        acceptDelayNanos.complete(connection.getAcceptDelayNanos());
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
}
