package io.beacon.journal;

import io.beacon.cluster.Catalog;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.replay.LogReader;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;

/**
 * Gives three replica processes many session logs and a long history, reads it with many readers, and then replaces one
 * replica. Arguments: an unused directory, log count, entry count in millions, reader count.
 */
public final class JournalScaleBenchmark {
    private static final int MAX_CONCURRENT_TAKEOVER_COUNT = 1000;

    private JournalScaleBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectory(Path.of(arguments[0]));
        int logCount = Integer.parseInt(arguments[1]);
        int millionCount = Integer.parseInt(arguments[2]);
        int firstPort = FreePorts.findRange(3);
        Catalog catalog = JournalBenchmark.createCatalog(firstPort);
        List<Process> replicas = new ArrayList<>();
        try {
            for (int index = 0; index < 3; index++) {
                replicas.add(JournalBenchmark.startReplica(directory, firstPort, index));
            }
            NettyEnvironment environment = NettyEnvironment.start("client");
            JournalClient client = environment
                    .call(() -> new JournalClient(environment, catalog, 0))
                    .join();
            createLogs(environment, client, logCount);
            JournalBenchmark.runLoad(catalog, 2_000_000, 1, 1, millionCount / 2);
            readLogs(environment, client, logCount, Integer.parseInt(arguments[3]));
            replicas.get(2).destroyForcibly().waitFor();
            IoUtil.delete(directory.resolve("journal-2").toFile(), false);
            replicas.set(2, JournalBenchmark.startReplica(directory, firstPort, 2));
            TimeUnit.SECONDS.sleep(40);
            System.out.println("running_replicas="
                    + replicas.stream().filter(Process::isAlive).count());
        } finally {
            for (Process replica : replicas) {
                replica.destroyForcibly().waitFor();
            }
            IoUtil.delete(directory.toFile(), false);
        }
        System.exit(0);
    }

    private static void createLogs(NettyEnvironment environment, JournalClient client, int logCount)
            throws InterruptedException {
        Semaphore permits = new Semaphore(MAX_CONCURRENT_TAKEOVER_COUNT);
        for (int index = 0; index < logCount; index++) {
            permits.acquire();
            int logId = JournalClient.FIRST_SESSION_LOG_ID + index;
            Logon logon = new Logon(permits);
            environment.execute(() -> logon.writer = client.takeOver(logId, 0, -2, 1, logon));
        }
        permits.acquire(MAX_CONCURRENT_TAKEOVER_COUNT);
        System.out.println("created_logs=" + logCount);
    }

    /** Each reader reads one session log, so together they search the whole archive. */
    private static void readLogs(NettyEnvironment environment, JournalClient client, int logCount, int readerCount)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        CountDownLatch remaining = new CountDownLatch(readerCount);
        LogReader[] readers = new LogReader[readerCount];
        environment.execute(() -> Arrays.setAll(
                readers,
                index -> client.read(
                        JournalClient.FIRST_SESSION_LOG_ID + index * (logCount / readerCount),
                        1,
                        (sequence, entries, offset, count) -> {
                            readers[index].close();
                            remaining.countDown();
                        })));
        remaining.await();
        System.out.printf("readers=%d elapsed_ms=%d%n", readerCount, (System.nanoTime() - startNanos) / 1_000_000);
    }

    private static final class Logon implements LogWriter.Listener {
        private final Semaphore permits;
        private LogWriter writer;

        Logon(Semaphore permits) {
            this.permits = permits;
        }

        @Override
        public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset) {}

        @Override
        public void onCommit(long committedSequence) {
            writer.close();
            permits.release();
        }

        @Override
        public void onFenced(long higherEpoch, int ownerPartitionId) {
            throw new IllegalStateException("unexpectedly fenced");
        }
    }
}
