package io.beacon.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.matching.SnapshotException;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTransferTest {
    private static final Address TARGET = new Address("target", 1000);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final PageAllocator targetAllocator = new PageAllocator();
    private final SnapshotReceiver receiver = new SnapshotReceiver(TestBooks.PAIR_ID, targetAllocator);
    private SimulatedProcess source;
    private SimulatedProcess target;
    private SnapshotSender sender;
    private PairState received;
    private SnapshotException failure;
    private int sentCount;
    private long receivedBytes;
    private long damagedByteIndex = -1;

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100_000})
    void shouldTransferFrozenStateWhileSourceChanges(int orderCount) {
        PairState state = TestBooks.createState(new PageAllocator(), orderCount);
        long frozenHash = state.getStateHash();
        startTransfer(state, 0);

        for (int step = 0; step < 10_000 && sentCount == 0; step++) {
            TestBooks.addOrders(state, 20);
            world.runFor(MILLISECONDS.toNanos(1));
        }

        assertThat(sentCount).isEqualTo(1);
        assertThat(received.getStateHash()).isEqualTo(frozenHash);
        assertThat(received.getRestingOrderCount()).isEqualTo(orderCount);
        assertThat(state.hasOpenSnapshot()).isFalse();
    }

    @Test
    void shouldObeyRateLimit() {
        startTransfer(TestBooks.createState(new PageAllocator(), 100_000), 500_000);

        world.runFor(SECONDS.toNanos(1));

        assertThat(receivedBytes).isBetween(400_000L, 600_000L);
        assertThat(world.runUntil(() -> sentCount == 1, SECONDS.toNanos(60))).isTrue();
    }

    @Test
    void shouldSendOneWindowToPausedReceiverAndReleaseSnapshotOnClose() {
        PairState state = TestBooks.createState(new PageAllocator(), 200_000);
        startTransfer(state, 0);
        world.runUntil(() -> sender != null, SECONDS.toNanos(1));
        target.pause();
        world.runFor(MILLISECONDS.toNanos(500));
        assertThat(state.hasOpenSnapshot()).isTrue();

        source.execute(sender::close);
        target.resume();
        world.runFor(MILLISECONDS.toNanos(500));
        receiver.close();

        assertThat(state.hasOpenSnapshot()).isFalse();
        assertThat(receivedBytes).isBetween(1L, 4L * CongestionWindow.MIN_WINDOW_BYTES);
        assertThat(sentCount).isZero();
        assertThat(targetAllocator.getUsedBytes()).isZero();
    }

    @Test
    void shouldRejectDamagedChunk() {
        damagedByteIndex = 100_000;
        startTransfer(TestBooks.createState(new PageAllocator(), 50_000), 0);

        assertThat(world.runUntil(() -> failure != null, SECONDS.toNanos(10))).isTrue();

        assertThat(received).isNull();
        assertThat(targetAllocator.getUsedBytes()).isZero();
    }

    private void startTransfer(PairState state, long maxBytesPerSecond) {
        var snapshot = state.freeze();
        target = world.startProcess(
                "target", environment -> environment.listen(TARGET, ConnectionKind.INTERNAL, () -> this::receiveFrame));
        source = world.startProcess(
                "source",
                (Environment environment) ->
                        environment.connect(TARGET, ConnectionKind.INTERNAL, new ConnectionHandler() {
                            @Override
                            public void onOpen(Connection connection) {
                                sender = new SnapshotSender(
                                        environment,
                                        environment.createWorker("encoder"),
                                        connection,
                                        snapshot,
                                        Snapshot::close,
                                        maxBytesPerSecond,
                                        () -> sentCount++);
                            }

                            @Override
                            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
                                sender.onFrame(buffer, offset, length);
                            }
                        }));
    }

    private void receiveFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        if (damagedByteIndex >= receivedBytes && damagedByteIndex < receivedBytes + length) {
            frame[length - 1] ^= 1;
        }
        receivedBytes += length;
        try {
            received = receiver.onFrame(connection, new UnsafeBuffer(frame), 0, length);
        } catch (SnapshotException e) {
            failure = e;
            receiver.close();
        }
    }
}
