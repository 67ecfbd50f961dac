package io.beacon.simulatedruntime;

import static io.beacon.simulatedruntime.RecordingHandler.sendText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.FrameOutput;
import io.beacon.runtime.Stage;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.network.TransportTimeouts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behavior that node logic may rely on, checked against each binding of {@link Environment}. */
abstract class EnvironmentContract {
    final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    final List<String> calls = new CopyOnWriteArrayList<>();
    final RecordingHandler clientHandler = new RecordingHandler();
    RecordingHandler serverHandler = new RecordingHandler();
    Environment server;
    Environment client;

    /** Starts an environment in the process called processName. */
    abstract Environment startEnvironment(String processName);

    /** Runs a task as a callback of the environment, and waits for it. */
    abstract void runTask(Environment environment, Runnable task);

    abstract void waitUntil(BooleanSupplier condition);

    /** Returns the exception that stopped the environment, or null. */
    abstract Throwable getFailure(Environment environment);

    /** Returns how many connects may still complete after stopListening has returned. */
    int getMaxLateConnectCount() {
        return 0;
    }

    @BeforeEach
    void startEnvironments() {
        server = startEnvironment("server");
        client = startEnvironment("client");
    }

    @Test
    void shouldDeliverFramesOfEverySizeInOrder() {
        openConnection(ConnectionKind.INTERNAL);
        SplittableRandom random = new SplittableRandom(1);
        List<String> expected = new ArrayList<>(List.of("", "x".repeat(3 << 20)));
        for (int index = 0; index < 2_000; index++) {
            expected.add((index + ",").repeat(random.nextInt(1 << random.nextInt(15))));
        }
        runTask(client, () -> expected.forEach(text -> sendText(clientHandler.connection, text)));
        waitUntil(() -> serverHandler.frames.size() == expected.size());
        assertThat(serverHandler.frames.equals(expected)).isTrue();
    }

    @Test
    void shouldPollWhileAStageRunsAndPassItsStateBetweenThreads() {
        int valueCount = 2_000;
        OneToOneConcurrentArrayQueue<Integer> queue = new OneToOneConcurrentArrayQueue<>(8);
        List<Integer> received = new CopyOnWriteArrayList<>();
        int[] nextValue = {0};
        // A run ends only after the pollers have emptied the queue several times.
        Environment.Poller step = () -> {
            boolean offered = queue.offer(nextValue[0]);
            nextValue[0] += offered ? 1 : 0;
            return !offered || nextValue[0] % 50 != 0;
        };
        runTask(server, () -> {
            Stage stage = server.createStage("stage", step);
            server.addPoller(() -> {
                if (!stage.isRunning() && nextValue[0] < valueCount && step.poll()) {
                    stage.start();
                }
                queue.drain(received::add);
                return false;
            });
        });
        waitUntil(() -> received.size() == valueCount);
        assertThat(received).isEqualTo(IntStream.range(0, valueCount).boxed().toList());
    }

    @Test
    void shouldEchoFramesInOrderThroughAPipeWhileBothThreadsRun() {
        Environment peer = startEnvironment("client");
        SplittableRandom random = new SplittableRandom(1);
        List<String> expected = new ArrayList<>(List.of("", "x".repeat(1 << 20)));
        for (int index = 0; index < 20_000; index++) {
            expected.add((index + ",").repeat(random.nextInt(1 << random.nextInt(8))));
        }
        Iterator<String> unsent = expected.iterator();
        runTask(client, () -> {
            FrameOutput pipe = client.openPipe(
                    peer,
                    (buffer, offset, length) ->
                            clientHandler.frames.add(buffer.getStringWithoutLengthUtf8(offset, length)),
                    output -> (buffer, offset, length) -> output.send(buffer, 0, buffer, offset, length));
            client.addPoller(() -> {
                if (unsent.hasNext()) {
                    sendText(pipe, unsent.next());
                }
                return unsent.hasNext();
            });
        });
        waitUntil(() -> clientHandler.frames.size() == expected.size());
        assertThat(clientHandler.frames.equals(expected)).isTrue();
    }

    @Test
    void shouldStopAfterAnExceptionInAStage() {
        IllegalStateException expected = new IllegalStateException("injected");
        runTask(server, () -> server.createStage("stage", () -> {
                    throw expected;
                })
                .start());
        waitUntil(() -> getFailure(server) != null);
        assertThat(getFailure(server)).isSameAs(expected);
    }

    @Test
    void shouldCopyMessageAndPayloadIntoOneFrame() {
        openConnection(ConnectionKind.CLIENT);
        UnsafeBuffer buffer = new UnsafeBuffer("0123456789".getBytes(UTF_8));
        runTask(server, () -> {
            serverHandler.connection.send(buffer, 2, buffer, 5, 3);
            buffer.setMemory(0, buffer.capacity(), (byte) '-');
        });
        waitUntil(() -> !clientHandler.frames.isEmpty());
        assertThat(clientHandler.frames).containsExactly("01567");
    }

    @Test
    void shouldSendQueuedFramesAndNotifyBothEndsOnClose() {
        openConnection(ConnectionKind.INTERNAL);
        runTask(client, () -> {
            sendText(clientHandler.connection, "last");
            clientHandler.connection.close();
            sendText(clientHandler.connection, "discarded");
            assertThat(clientHandler.connection.isOpen()).isFalse();
            assertThat(clientHandler.isClosed()).isFalse();
        });
        waitUntil(() -> serverHandler.isClosed() && clientHandler.isClosed());
        assertThat(serverHandler.frames).containsExactly("last");
        assertThat(serverHandler.events).containsExactly("open", "close");
        assertThat(clientHandler.events).containsExactly("open", "close");
    }

    @Test
    void shouldDeliverNoFrameAfterHandlerCloses() {
        serverHandler = new RecordingHandler() {
            @Override
            public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
                super.onFrame(source, buffer, offset, length);
                source.close();
            }
        };
        openConnection(ConnectionKind.CLIENT);
        runTask(client, () -> List.of("first", "second").forEach(text -> sendText(clientHandler.connection, text)));
        waitUntil(serverHandler::isClosed);
        assertThat(serverHandler.frames).containsExactly("first");
    }

    @Test
    void shouldReportRefusedConnectionAfterConnectReturns() {
        runTask(client, () -> {
            client.connect(address, ConnectionKind.INTERNAL, clientHandler);
            assertThat(clientHandler.events).isEmpty();
        });
        waitUntil(() -> !clientHandler.events.isEmpty());
        assertThat(clientHandler.events).containsExactly("connectFailed");
    }

    @Test
    void shouldAcceptAProbeOnlyWhileThePortHasAListener() {
        runTask(client, () -> client.probePort(address, () -> calls.add("without listener")));
        // The probe's connection starts in the same queue as this one.
        runTask(client, () -> client.connect(address, ConnectionKind.CLIENT, clientHandler));
        waitUntil(() -> !clientHandler.events.isEmpty());

        runTask(server, () -> server.listen(address, ConnectionKind.INTERNAL, () -> serverHandler));
        runTask(client, () -> client.probePort(address, () -> calls.add("with listener")));
        waitUntil(() -> calls.contains("with listener"));

        assertThat(calls).containsExactly("with listener");
    }

    @Test
    void shouldRefuseOnlyNewConnectionsUntilItListensAgain() {
        openConnection(ConnectionKind.CLIENT);
        runTask(server, () -> server.stopListening(address));
        for (int connectCount = 1; !isConnectionRefused(); connectCount++) {
            assertThat(connectCount).isLessThanOrEqualTo(getMaxLateConnectCount());
        }
        assertThat(isConnectionRefused()).isTrue();

        runTask(client, () -> sendText(clientHandler.connection, "text"));
        waitUntil(() -> serverHandler.frames.contains("text"));

        runTask(server, () -> server.listen(address, ConnectionKind.CLIENT, RecordingHandler::new));
        runTask(client, () -> client.probePort(address, () -> calls.add("accepted")));
        waitUntil(() -> calls.contains("accepted"));
    }

    private boolean isConnectionRefused() {
        RecordingHandler handler = new RecordingHandler();
        runTask(client, () -> client.connect(address, ConnectionKind.CLIENT, handler));
        waitUntil(() -> !handler.events.isEmpty());
        return handler.events.contains("connectFailed");
    }

    @Test
    void shouldCloseConnectionOnOversizedFrame() {
        openConnection(ConnectionKind.CLIENT);
        String longest = "x".repeat(ConnectionKind.CLIENT.getMaxFrameLength());
        runTask(client, () -> List.of(longest, longest + "x")
                .forEach(text -> sendText(clientHandler.connection, text)));
        waitUntil(serverHandler::isClosed);
        assertThat(serverHandler.frames).hasSize(1);
    }

    @Test
    void shouldQueueBytesWhileReaderIsPausedAndRunPollersWhenTheyDrain() {
        int frameCount = 1_000;
        // Incompressible, so that a link that compresses also fills its socket buffers.
        String text = new Random(1)
                .ints(50_000, '!', '~')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        AtomicInteger sentCount = new AtomicInteger();
        openConnection(ConnectionKind.INTERNAL);
        runTask(server, () -> serverHandler.connection.setReadPaused(true));
        runTask(
                client,
                () -> client.addPoller(() -> {
                    while (sentCount.get() < frameCount && clientHandler.connection.getQueuedBytes() == 0) {
                        sendText(clientHandler.connection, text);
                        sentCount.incrementAndGet();
                    }
                    return false;
                }));
        waitFor(TransportTimeouts.SILENCE_TIMEOUT_NANOS + 2 * TransportTimeouts.KEEPALIVE_INTERVAL_NANOS);
        assertThat(sentCount.get()).isBetween(1, frameCount - 1);
        assertThat(serverHandler.frames).isEmpty();

        runTask(server, () -> serverHandler.connection.setReadPaused(false));
        waitUntil(() -> serverHandler.frames.size() == frameCount);
        assertThat(clientHandler.events).containsExactly("open");
        assertThat(clientHandler.frames).isEmpty();
    }

    @Test
    void shouldDistributeConnectionsAmongEnvironmentsThatShareAnAddress() {
        for (String name : List.of("first", "second")) {
            Environment shard = startEnvironment("server");
            runTask(
                    shard,
                    () -> shard.listen(address, ConnectionKind.CLIENT, () -> {
                        calls.add(name);
                        return new RecordingHandler();
                    }));
        }
        for (int index = 0; index < 4; index++) {
            runTask(client, () -> client.connect(address, ConnectionKind.CLIENT, new RecordingHandler()));
        }
        waitUntil(() -> calls.size() == 4);
        assertThat(calls).containsExactlyInAnyOrder("first", "first", "second", "second");
    }

    @Test
    void shouldCloseOnlyTheConnectionWhenClientHandlerThrows() {
        sendToThrowingHandler(ConnectionKind.CLIENT);
        runTask(server, () -> calls.add("running"));
        assertThat(calls).containsExactly("running");
        assertThat(getFailure(server)).isNull();
    }

    @Test
    void shouldStopWithoutFlushingWhenInternalHandlerThrows() {
        sendToThrowingHandler(ConnectionKind.INTERNAL);
        waitUntil(() -> getFailure(server) != null);
        assertThat(getFailure(server)).hasMessage("injected");
        assertThat(clientHandler.frames).isEmpty();
    }

    @Test
    void shouldRunTimersInDeadlineOrderUnlessCancelled() {
        runTask(client, () -> {
            long startNanos = client.getMonotonicNanos();
            client.schedule(0, () -> calls.add("first"));
            client.schedule(0, () -> calls.add("cancelled")).cancel();
            client.schedule(Long.MAX_VALUE, () -> calls.add("never"));
            client.schedule(300_000, () -> calls.add("early=" + (client.getMonotonicNanos() - startNanos < 300_000)));
            assertThat(calls).isEmpty();
        });
        waitUntil(() -> calls.size() == 2);
        assertThat(calls).containsExactly("first", "early=false");
    }

    @Test
    void shouldStopRepeatingTimerThatCancelsItself() {
        AtomicReference<Environment.Cancellable> timer = new AtomicReference<>();
        runTask(
                client,
                () -> timer.set(client.scheduleRepeating(100_000, () -> {
                    calls.add("tick");
                    if (calls.size() == 3) {
                        timer.get().cancel();
                    }
                })));
        waitUntil(() -> calls.size() >= 3);
        waitFor(MILLISECONDS.toNanos(10));
        assertThat(calls).hasSize(3);
    }

    @Test
    void shouldRepeatPollersInOrderWhileOneHasWork() {
        AtomicLong busyNanos = new AtomicLong();
        runTask(client, () -> {
            client.addPoller(() -> calls.add("first") && calls.size() < 5);
            client.addPoller(() -> calls.add("cancelled")).cancel();
            client.addPoller(() -> !calls.add("second"));
        });
        waitUntil(() -> calls.size() >= 6);
        runTask(client, () -> busyNanos.set(client.getBusyNanos()));
        assertThat(calls).startsWith("first", "second", "first", "second", "first", "second");
        assertThat(busyNanos.get()).isPositive();
    }

    @Test
    void shouldCompleteWorkerTasksInOrderWithTheirExceptions() {
        runTask(client, () -> {
            Worker worker = client.createWorker("test");
            worker.submit(
                    () -> {
                        throw new IOException("injected");
                    },
                    failure -> calls.add(failure.getMessage()));
            worker.submit(() -> {}, failure -> calls.add("failure=" + failure));
        });
        waitUntil(() -> calls.size() == 2);
        assertThat(calls).containsExactly("injected", "failure=null");
    }

    @Test
    void shouldStopWhenWorkerTaskThrowsUncheckedException() {
        Worker.Task task = () -> {
            throw new IllegalStateException("injected");
        };
        runTask(client, () -> client.createWorker("test").submit(task, failure -> calls.add("completed")));
        waitUntil(() -> getFailure(client) != null);
        assertThat(getFailure(client)).hasMessage("injected");
        assertThat(calls).isEmpty();
    }

    @Test
    void shouldReadWriteTruncateRenameAndDeleteFiles() throws IOException {
        Disk disk = server.getDisk();
        assertThat(disk.listFiles("log")).isEmpty();
        disk.openFile("log/b").close();
        disk.openFile("log/nested/c").close();
        try (DiskFile file = disk.openFile("log/a.tmp")) {
            file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 510);
            file.truncate(513);
            file.write(ByteBuffer.wrap(new byte[] {9}), 514);
            file.sync();
        }
        disk.renameFile("log/a.tmp", "log/a");
        disk.syncDirectory("log");
        assertThat(disk.listFiles("log")).containsExactly("a", "b");
        assertThat(disk.listFiles("")).isEmpty();

        try (DiskFile file = disk.openFile("log/a")) {
            ByteBuffer contents = ByteBuffer.allocate(8);
            assertThat(file.getSize()).isEqualTo(515);
            assertThat(file.read(contents, 600)).isZero();
            assertThat(file.read(contents, 509)).isEqualTo(6);
            assertThat(contents.array()).containsExactly(0, 1, 2, 3, 0, 9, 0, 0);
        }
        disk.deleteFile("log/a");
        disk.deleteFile("log/absent");
        assertThat(disk.listFiles("log")).containsExactly("b");
        assertThat(disk.getFreeBytes()).isPositive();
    }

    void openConnection(ConnectionKind kind) {
        runTask(server, () -> server.listen(address, kind, () -> serverHandler));
        runTask(client, () -> client.connect(address, kind, clientHandler));
        waitUntil(() -> serverHandler.connection != null && clientHandler.connection != null);
    }

    void waitFor(long nanos) {
        AtomicBoolean expired = new AtomicBoolean();
        runTask(client, () -> client.schedule(nanos, () -> expired.set(true)));
        waitUntil(expired::get);
    }

    private void sendToThrowingHandler(ConnectionKind kind) {
        serverHandler = new RecordingHandler() {
            @Override
            public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
                sendText(source, "reply");
                throw new IllegalStateException("injected");
            }
        };
        openConnection(kind);
        runTask(client, () -> sendText(clientHandler.connection, "request"));
        waitUntil(clientHandler::isClosed);
    }
}
