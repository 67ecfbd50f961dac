package io.beacon.bench.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway") // A connection is used only after its onOpen.
class NodeFaultHooksTest {
    private static final class Endpoint implements ConnectionHandler {
        final NettyEnvironment environment = NettyEnvironment.start("endpoint");
        final BlockingQueue<String> events = new LinkedBlockingQueue<>();
        Connection connection;

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            events.add("open");
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            events.add("frame " + buffer.getInt(offset));
        }

        @Override
        public void onClose(Connection source) {
            events.add("close");
        }

        @Override
        public void onConnectFailed() {
            events.add("connect failed");
        }

        void sendFrame(int value) {
            UnsafeBuffer frame = new UnsafeBuffer(new byte[1000]);
            frame.putInt(0, value);
            environment.execute(() -> connection.send(frame, frame.capacity()));
        }

        void closeConnection() {
            environment.execute(() -> connection.close());
        }

        void expectEvent(String expected) throws InterruptedException {
            assertThat(events.poll(30, SECONDS)).isEqualTo(expected);
        }

        void expectNoEvent() throws InterruptedException {
            assertThat(events.poll(100, MILLISECONDS)).isNull();
        }
    }

    private final Endpoint connector = new Endpoint();
    private final Endpoint acceptor = new Endpoint();
    private final Member connectorMember;
    private final Member acceptorMember;
    private final FaultControlFile control;
    private final NodeFaultHooks hooks;

    NodeFaultHooksTest(@TempDir Path directory) throws Exception {
        ClusterFile file = ClusterFile.createTemporary("pairs: 1", directory);
        connectorMember = file.getMember("partition-0");
        acceptorMember = file.getMember("journal-0");
        control = FaultControlFile.createFile(file);
        hooks = new NodeFaultHooks(FaultControlFile.openFile(file), connectorMember);
        connector.environment.execute(() -> hooks.initializeEnvironment(connector.environment));
        acceptor.environment
                .call(() -> {
                    acceptor.environment.listen(
                            acceptorMember.getCheckpointAddress(), ConnectionKind.INTERNAL, () -> acceptor);
                    return true;
                })
                .join();
    }

    @AfterEach
    void closeEnvironments() {
        connector.environment.close();
        acceptor.environment.close();
    }

    @Test
    void shouldStallOnlyTheOutputAndDeliverItInOrderAfterTheCut() throws InterruptedException {
        verifyOneWayCut(connector, connectorMember, acceptor, acceptorMember);
    }

    @Test
    void shouldStallOnlyTheInputAndDeliverItInOrderAfterTheCut() throws InterruptedException {
        verifyOneWayCut(acceptor, acceptorMember, connector, connectorMember);
    }

    @Test
    void shouldEndALongCutThroughTheSilenceTimeoutOfEachSide() throws InterruptedException {
        openConnection();
        control.changeCutCount(connectorMember, acceptorMember, 1);
        control.changeCutCount(acceptorMember, connectorMember, 1);
        connector.sendFrame(1);
        acceptor.sendFrame(2);

        connector.expectEvent("close");
        acceptor.expectEvent("close");
        startConnection();
        connector.expectEvent("connect failed");
        acceptor.expectNoEvent();
    }

    @Test
    void shouldDelayFramesAndTheCloseInOrderAlsoAfterTheDelayHasEnded() throws InterruptedException {
        openConnection();
        control.changeLinkDelay(acceptorMember, connectorMember, 200_000);
        long startNanos = System.nanoTime();
        connector.sendFrame(0);
        acceptor.sendFrame(-1);
        connector.expectEvent("frame -1");
        connector
                .environment
                .call(() -> {
                    connector.connection.flush();
                    return true;
                })
                .join();
        control.changeLinkDelay(acceptorMember, connectorMember, -200_000);
        connector.sendFrame(1);
        connector.closeConnection();

        acceptor.expectEvent("frame 0");
        assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(200));
        acceptor.expectEvent("frame 1");
        acceptor.expectEvent("close");
        connector.expectEvent("close");
    }

    @Test
    void shouldDelayTheSyncsOfTheSlowMember(@TempDir Path directory) throws IOException {
        control.changeSyncDelay(connectorMember, 100_000);
        try (FileDisk disk = FileDisk.open(directory)) {
            long startNanos = System.nanoTime();
            hooks.wrapDisk(disk).replaceFile("file", "content");

            assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(200));
            assertThat(directory.resolve("file")).hasContent("content");
        }
    }

    private void verifyOneWayCut(Endpoint sender, Member senderMember, Endpoint receiver, Member receiverMember)
            throws InterruptedException {
        openConnection();
        control.changeCutCount(senderMember, receiverMember, 1);
        for (int value = 0; value < 1000; value++) {
            sender.sendFrame(value);
        }
        receiver.sendFrame(-1);
        sender.expectEvent("frame -1");
        receiver.expectNoEvent();

        control.changeCutCount(senderMember, receiverMember, -1);
        for (int value = 0; value < 1000; value++) {
            receiver.expectEvent("frame " + value);
        }

        control.changeCutCount(senderMember, receiverMember, 1);
        sender.sendFrame(1000);
        sender.closeConnection();
        sender.expectEvent("close");
        receiver.expectNoEvent();
        control.changeCutCount(senderMember, receiverMember, -1);
        receiver.expectEvent("frame 1000");
        receiver.expectEvent("close");
        sender.expectNoEvent();
    }

    private void openConnection() throws InterruptedException {
        startConnection();
        connector.expectEvent("open");
        acceptor.expectEvent("open");
    }

    private void startConnection() {
        connector.environment.execute(() -> connector.environment.connect(
                acceptorMember.getCheckpointAddress(), ConnectionKind.INTERNAL, connector));
    }
}
