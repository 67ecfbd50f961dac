package io.beacon.runtime;

import com.sun.management.ThreadMXBean;
import io.beacon.runtime.network.FreePorts;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Measures the production bindings on loopback. The optional argument is the spin time in microseconds. */
public final class TransportBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int FRAME_LENGTH = 76;
    private static final int PIPELINE_DEPTH = 1_000;
    private static final long TIMER_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[FRAME_LENGTH]);
    private final NettyEnvironment client;
    private Connection connection;
    private Runnable onReply;

    private TransportBenchmark(NettyEnvironment client) {
        this.client = client;
    }

    public static void main(String[] arguments) {
        long spinNanos = arguments.length == 0 ? 0 : TimeUnit.MICROSECONDS.toNanos(Long.parseLong(arguments[0]));
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        try (NettyEnvironment server = NettyEnvironment.start("server");
                NettyEnvironment client = NettyEnvironment.start("client")) {
            server.setSpinNanos(spinNanos);
            client.setSpinNanos(spinNanos);
            ConnectionHandler echo = (source, buffer, offset, length) -> source.send(buffer, 0, buffer, offset, length);
            server.call(() -> {
                        server.listen(address, ConnectionKind.INTERNAL, () -> echo);
                        return true;
                    })
                    .join();
            new TransportBenchmark(client).runMeasurements(address);
        }
    }

    private void runMeasurements(Address address) {
        openConnection(address);
        Worker worker = client.call(() -> client.createWorker("worker")).join();
        Consumer<Runnable> sendFrame = onDone -> {
            onReply = onDone;
            connection.send(message, FRAME_LENGTH);
        };
        for (String pass : new String[] {"warm-up", "measured"}) {
            System.out.println(pass + ":");
            measureOperation("round trip", 30_000, 1, sendFrame);
            measureOperation("pipelined round trip", 10_000_000, PIPELINE_DEPTH, sendFrame);
            measureOperation("worker task", 20_000, 1, onDone -> worker.submit(() -> {}, failure -> onDone.run()));
            measureOperation("200 us timer", 2_000, 1, onDone -> client.schedule(TIMER_DELAY_NANOS, onDone));
        }
    }

    private void openConnection(Address address) {
        CompletableFuture<Connection> opened = new CompletableFuture<>();
        client.execute(() -> client.connect(address, ConnectionKind.INTERNAL, new ConnectionHandler() {
            @Override
            public void onOpen(Connection source) {
                opened.complete(source);
            }

            @Override
            public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
                onReply.run();
            }
        }));
        connection = opened.join();
    }

    /** Keeps depth operations in flight. Prints the client thread's cost per operation and, at depth 1, latencies. */
    private void measureOperation(String name, int count, int depth, Consumer<Runnable> operation) {
        long[] endNanos = new long[depth == 1 ? count : 0];
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        Runnable onDone = new Runnable() {
            private int doneCount;

            @Override
            public void run() {
                if (depth == 1) {
                    endNanos[doneCount] = System.nanoTime();
                }
                if (++doneCount + depth <= count) {
                    operation.accept(this);
                } else if (doneCount == count) {
                    finished.complete(true);
                }
            }
        };
        long[] before = readCounters();
        client.execute(() -> {
            for (int index = 0; index < depth; index++) {
                operation.accept(onDone);
            }
        });
        finished.join();
        long[] after = readCounters();
        System.out.printf(
                "  %-21s %,11.0f/s  cpu=%,7.0f ns  allocated=%5.1f B%s%n",
                name,
                count * 1e9 / (after[0] - before[0]),
                (double) (after[1] - before[1]) / count,
                (double) (after[2] - before[2]) / count,
                depth == 1 ? formatLatencies(endNanos) : "");
    }

    /** Returns the time, and the CPU time and allocated bytes of the client's thread. */
    private long[] readCounters() {
        return client.call(() -> new long[] {
                    System.nanoTime(), THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes()
                })
                .join();
    }

    private static String formatLatencies(long[] endNanos) {
        long[] latencies = new long[endNanos.length - 1];
        Arrays.setAll(latencies, index -> endNanos[index + 1] - endNanos[index]);
        Arrays.sort(latencies);
        return "  p50=%.1f us  p99=%.1f us"
                .formatted(latencies[latencies.length / 2] / 1e3, latencies[latencies.length * 99 / 100] / 1e3);
    }
}
