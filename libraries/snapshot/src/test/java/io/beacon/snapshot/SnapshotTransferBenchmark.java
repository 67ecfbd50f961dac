package io.beacon.snapshot;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.matching.SnapshotException;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/**
 * Sends a book of 2,000,000 orders over loopback. Each argument is one run: the microseconds for which other work
 * occupies the sender's thread in each round of pollers.
 */
public final class SnapshotTransferBenchmark {
    private final LongArrayList senderRounds = new LongArrayList();
    private final LongArrayList receiverRounds = new LongArrayList();
    private final CompletableFuture<PairState> received = new CompletableFuture<>();
    private long wireBytes;

    private SnapshotTransferBenchmark() {}

    public static void main(String[] arguments) {
        PairState state = TestBooks.createState(new PageAllocator(), 2_000_000);
        PageAllocator targetAllocator = new PageAllocator();
        targetAllocator.reserveBytes(state.getSizeBytes());
        for (String otherWorkMicros : arguments) {
            new SnapshotTransferBenchmark().runTransfer(state, targetAllocator, Long.parseLong(otherWorkMicros) * 1000);
        }
    }

    private void runTransfer(PairState state, PageAllocator targetAllocator, long otherWorkNanos) {
        Address address = new Address("127.0.0.1", FreePorts.findRange(1));
        SnapshotReceiver receiver = new SnapshotReceiver(TestBooks.PAIR_ID, targetAllocator);
        CompletableFuture<Long> sent = new CompletableFuture<>();
        long startNanos;
        try (NettyEnvironment source = NettyEnvironment.start("source");
                NettyEnvironment target = NettyEnvironment.start("target")) {
            target.call(() -> {
                        recordRounds(target, receiverRounds, 0);
                        target.listen(address, ConnectionKind.INTERNAL, () -> createTargetHandler(receiver));
                        return address;
                    })
                    .join();
            startNanos = System.nanoTime();
            source.execute(() -> {
                recordRounds(source, senderRounds, otherWorkNanos);
                source.connect(address, ConnectionKind.INTERNAL, createSourceHandler(source, state, sent));
            });
            sent.join();
        }
        try (PairState copy = received.join()) {
            if (copy.getStateHash() != state.getStateHash()) {
                throw new IllegalStateException("state hash differs");
            }
        }
        System.out.printf(
                "otherWorkMicros=%d stateMB=%d wireMB=%d millis=%d senderRoundMicros=%s receiverRoundMicros=%s%n",
                otherWorkNanos / 1000,
                state.getSizeBytes() / 1_000_000,
                wireBytes / 1_000_000,
                (sent.join() - startNanos) / 1_000_000,
                formatPercentiles(senderRounds),
                formatPercentiles(receiverRounds));
    }

    private static ConnectionHandler createSourceHandler(
            NettyEnvironment source, PairState state, CompletableFuture<Long> sent) {
        return new ConnectionHandler() {
            private SnapshotSender sender;

            @Override
            public void onOpen(Connection connection) {
                sender = new SnapshotSender(
                        source,
                        source.createWorker("encoder"),
                        connection,
                        state.freeze(),
                        Snapshot::close,
                        0,
                        () -> sent.complete(System.nanoTime()));
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
                sender.onFrame(buffer, offset, length);
            }
        };
    }

    private ConnectionHandler createTargetHandler(SnapshotReceiver receiver) {
        return (connection, buffer, offset, length) -> {
            wireBytes += length;
            try {
                PairState state = receiver.onFrame(connection, buffer, offset, length);
                if (state != null) {
                    received.complete(state);
                }
            } catch (SnapshotException e) {
                throw new IllegalStateException(e);
            }
        };
    }

    /** Records the thread's busy time in each round, other than otherWorkNanos. */
    private static void recordRounds(NettyEnvironment environment, LongArrayList rounds, long otherWorkNanos) {
        long[] lastBusyNanos = {environment.getBusyNanos()};
        environment.addPoller(() -> {
            rounds.addLong(environment.getBusyNanos() - lastBusyNanos[0]);
            long endNanos = System.nanoTime() + otherWorkNanos;
            while (System.nanoTime() - endNanos < 0) {
                Thread.onSpinWait();
            }
            lastBusyNanos[0] = environment.getBusyNanos();
            return otherWorkNanos > 0;
        });
    }

    private static String formatPercentiles(LongArrayList rounds) {
        long[] sorted = rounds.toLongArray();
        Arrays.sort(sorted);
        return "p50:" + sorted[sorted.length / 2] / 1000 + ",p99:" + sorted[sorted.length * 99 / 100] / 1000 + ",max:"
                + sorted[sorted.length - 1] / 1000;
    }
}
