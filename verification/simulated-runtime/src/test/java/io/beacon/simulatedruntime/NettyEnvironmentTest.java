package io.beacon.simulatedruntime;

import static io.beacon.simulatedruntime.RecordingHandler.sendText;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.network.TransportTimeouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NettyEnvironmentTest extends EnvironmentContract {
    private final List<NettyEnvironment> environments = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeEnvironments() {
        environments.forEach(NettyEnvironment::close);
    }

    @Override
    Environment startEnvironment(String processName) {
        NettyEnvironment environment = NettyEnvironment.start(processName, directory.resolve(processName));
        environments.add(environment);
        return environment;
    }

    @Override
    void runTask(Environment environment, Runnable task) {
        ((NettyEnvironment) environment)
                .call(() -> {
                    task.run();
                    return true;
                })
                .join();
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime()).as("condition timed out").isLessThan(deadlineNanos);
            LockSupport.parkNanos(MILLISECONDS.toNanos(1));
        }
    }

    @Override
    Throwable getFailure(Environment environment) {
        return ((NettyEnvironment) environment)
                .getTermination()
                .handle((ignored, failure) -> failure == null ? null : failure.getCause())
                .getNow(null);
    }

    /** The JDK closes a registered socket only in its selector's next round, and the kernel completes connects until then. */
    @Override
    int getMaxLateConnectCount() {
        return 999;
    }

    void assertOnlyKeepalives(byte[] received) {
        assertThat(received).isNotEmpty().containsOnly(-1);
    }

    @Test
    void shouldReadAServersBacklogInOneRound() throws IOException {
        int frameCount = 40;
        ByteBuffer frames = ByteBuffer.allocate(frameCount * 1024).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < frameCount; index++) {
            frames.putInt(index * 1024, 1024 - Integer.BYTES);
        }
        Environment environment = startEnvironment("subscriber");
        AtomicInteger roundCount = new AtomicInteger();
        List<Integer> frameRounds = new CopyOnWriteArrayList<>();
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            runTask(environment, () -> {
                environment.addPoller(() -> roundCount.incrementAndGet() < 0);
                environment.connect(
                        new Address(FreePorts.LOOPBACK_HOST, server.getLocalPort()),
                        ConnectionKind.CLIENT,
                        (connection, buffer, offset, length) -> frameRounds.add(roundCount.get()));
            });
            try (Socket socket = server.accept()) {
                runTask(environment, () -> {
                    try {
                        socket.getOutputStream().write(frames.array());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    LockSupport.parkNanos(MILLISECONDS.toNanos(100));
                });
                waitUntil(() -> frameRounds.size() == frameCount);
            }
        }
        assertThat(frameRounds).containsOnly(frameRounds.get(0));
    }

    @Test
    void shouldFailToListenOnPortThatAnotherSocketUses() throws IOException {
        try (ServerSocket other = new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()))) {
            assertThatThrownBy(() ->
                            runTask(server, () -> server.listen(address, ConnectionKind.CLIENT, RecordingHandler::new)))
                    .hasMessageContaining("cannot listen: address=127.0.0.1:" + other.getLocalPort());
        }
    }

    @Test
    void shouldCloseInternalConnectionToSilentPeer() throws IOException {
        runTask(server, () -> server.listen(address, ConnectionKind.INTERNAL, () -> serverHandler));
        try (Socket silent = new Socket(address.host(), address.port())) {
            assertOnlyKeepalives(silent.getInputStream().readAllBytes());
        }
        waitUntil(serverHandler::isClosed);
    }

    @Test
    void shouldKeepConnectionWhenBothEndsPauseForLongerThanSilenceTimeout() {
        client = server;
        openConnection(ConnectionKind.INTERNAL);
        long resumeNanos = System.nanoTime() + TransportTimeouts.SILENCE_TIMEOUT_NANOS + SECONDS.toNanos(1);
        runTask(server, () -> waitUntil(() -> System.nanoTime() > resumeNanos));
        waitFor(MILLISECONDS.toNanos(10));
        runTask(client, () -> sendText(clientHandler.connection, "resumed"));
        waitUntil(() -> !serverHandler.frames.isEmpty());
        assertThat(serverHandler.events).containsExactly("open");
    }

    @Test
    void shouldEndBatchSleepWhenTaskIsSubmitted() {
        ((NettyEnvironment) server).setBatchNanos(SECONDS.toNanos(3600));
        AtomicInteger runCount = new AtomicInteger();
        for (int index = 1; index <= 100; index++) {
            int expectedCount = index;
            ((NettyEnvironment) server).execute(runCount::incrementAndGet);
            waitUntil(() -> runCount.get() == expectedCount);
        }
        runTask(server, () -> ((NettyEnvironment) server).setBatchNanos(0));
    }

    /** Each flush fits one buffer, so the socket first accepts them directly, and then a part of one. */
    @Test
    void shouldKeepOrderOfSmallWritesThatFillTheSocket() {
        openConnection(ConnectionKind.INTERNAL);
        runTask(server, () -> serverHandler.connection.setReadPaused(true));
        Random random = new Random(1);
        List<String> expected = new ArrayList<>();
        runTask(client, () -> {
            while (clientHandler.connection.getQueuedBytes() < 10_000) {
                expected.add(
                        random.ints(777, '!', '~').mapToObj(Character::toString).collect(Collectors.joining()));
                sendText(clientHandler.connection, expected.get(expected.size() - 1));
                clientHandler.connection.flush();
            }
        });

        runTask(server, () -> serverHandler.connection.setReadPaused(false));
        waitUntil(() -> serverHandler.frames.size() == expected.size());
        assertThat(serverHandler.frames).isEqualTo(expected);
    }

    @Test
    void shouldResolveHostName() {
        runTask(server, () -> server.listen(address, ConnectionKind.CLIENT, () -> serverHandler));
        runTask(
                client,
                () -> client.connect(new Address("localhost", address.port()), ConnectionKind.CLIENT, clientHandler));
        waitUntil(() -> !clientHandler.events.isEmpty());
        assertThat(clientHandler.events).containsExactly("open");
    }

    @Test
    void shouldReleasePortAndDataDirectoryOnClose() throws IOException {
        openConnection(ConnectionKind.INTERNAL);
        server.getDisk().openFile("state").close();
        Environment restarted = startEnvironment("server");
        assertThatThrownBy(restarted::getDisk).hasMessageContaining("data directory is in use by another node");

        ((NettyEnvironment) server).close();
        waitUntil(clientHandler::isClosed);
        runTask(restarted, () -> restarted.listen(address, ConnectionKind.INTERNAL, RecordingHandler::new));
        assertThat(restarted.getDisk().listFiles("")).containsExactly("state");
        assertThatThrownBy(() -> runTask(server, () -> {})).hasMessageContaining("environment is closed");
    }
}
