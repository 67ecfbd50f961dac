package io.beacon.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Forwards TCP connections between two loopback ports, with a delay in each direction. */
final class DelayingProxy implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ServerSocket listener;
    private volatile long delayMillis;

    DelayingProxy(int port, int targetPort) throws IOException {
        listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        startTask(() -> {
            while (true) {
                Socket source = listener.accept();
                startTask(() -> forwardConnection(source, targetPort));
            }
        });
    }

    /** A decrease of delayMillis reorders the bytes in transit. */
    void setDelayMillis(long delayMillis) {
        this.delayMillis = delayMillis;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private void startTask(Callable<Long> task) {
        var unused = threads.submit(task);
    }

    private long forwardConnection(Socket source, int targetPort) throws Exception {
        try (source;
                Socket target = connectTarget(targetPort)) {
            startTask(() -> forwardBytes(target, source));
            return forwardBytes(source, target);
        }
    }

    /** A follower retries a refused connection to a new leader, but not one that the proxy has accepted and closed. */
    private static Socket connectTarget(int targetPort) throws IOException, InterruptedException {
        while (true) {
            try {
                return new Socket(InetAddress.getLoopbackAddress(), targetPort);
            } catch (ConnectException e) {
                Thread.sleep(20);
            }
        }
    }

    /** Closes target after the last delayed write. Returns the number of bytes read. */
    private long forwardBytes(Socket source, Socket target) throws Exception {
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
        byte[] buffer = new byte[8192];
        long byteCount = 0;
        try (target) {
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; byteCount += length) {
                byte[] bytes = Arrays.copyOf(buffer, length);
                Callable<Integer> write = () -> {
                    target.getOutputStream().write(bytes);
                    return bytes.length;
                };
                var unused = writer.schedule(write, delayMillis, MILLISECONDS);
            }
            writer.schedule(() -> {}, delayMillis, MILLISECONDS).get();
            return byteCount;
        } finally {
            writer.shutdownNow();
        }
    }
}
