package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.ProcessSettings;
import io.beacon.cluster.Role;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Environment;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Measures the time from an entry's intended append to its commit, under open-loop load, with three replica processes.
 * Two readers follow the first pair. During the last two seconds, a third repeatedly reads its history. Arguments: an unused directory, entries
 * per second, pair count, writer thread count, seconds.
 */
public final class JournalBenchmark {
    private static final long BATCH_INTERVAL_NANOS = 250_000;
    private static final int MAX_BATCH_ENTRY_COUNT = 2048;
    private static final int MAX_UNCOMMITTED_COUNT = 200_000;

    private static final Recorder LATENCIES = new Recorder(2);
    private static final LongAdder READ_COUNT = new LongAdder();
    private static final LongAdder FOLLOWED_COUNT = new LongAdder();

    private JournalBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("replica")) {
            runReplica(Path.of(arguments[1]), Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
            return;
        }
        Path directory = Path.of(arguments[0]);
        Files.createDirectory(directory);
        int firstPort = FreePorts.findRange(3);
        List<Process> replicas = new ArrayList<>();
        try {
            for (int index = 0; index < 3; index++) {
                replicas.add(startReplica(directory, firstPort, index));
            }
            runLoad(
                    createCatalog(firstPort),
                    Integer.parseInt(arguments[1]),
                    Integer.parseInt(arguments[2]),
                    Integer.parseInt(arguments[3]),
                    Integer.parseInt(arguments[4]));
        } finally {
            for (Process replica : replicas) {
                replica.destroyForcibly().waitFor();
            }
            IoUtil.delete(directory.toFile(), false);
        }
        System.exit(0);
    }

    static Catalog createCatalog(int firstPort) {
        List<Member> members = IntStream.range(0, 3)
                .mapToObj(index -> new Member(Role.JOURNAL, index, FreePorts.LOOPBACK_HOST, firstPort + index, false))
                .toList();
        return new Catalog(0, members, List.of(), 1, List.of(), List.of());
    }

    static Process startReplica(Path directory, int firstPort, int index) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), JournalBenchmark.class.getName()));
        command.addAll(
                List.of("replica", directory.resolve("journal-" + index).toString(), "" + firstPort, "" + index));
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static void runReplica(Path directory, int firstPort, int index) throws IOException {
        Catalog catalog = createCatalog(firstPort);
        NettyEnvironment environment = NettyEnvironment.start("journal", directory);
        environment.setBatchNanos(TimeUnit.MICROSECONDS.toNanos(
                ProcessSettings.createDefault(Role.JOURNAL, 0, 1).batchMicros()));
        Member member = catalog.members().get(index);
        environment.execute(() -> {
            JournalNode node = new JournalNode(environment, catalog, member, JournalSettings.createDefault());
            node.start();
            String[] printedState = {""};
            environment.scheduleRepeating(100_000_000, () -> {
                String state = node.getNotReadyReason() != null
                        ? "learner"
                        : Objects.requireNonNullElse(node.getDegradedReason(), "ready");
                if (!state.replaceAll("\\d", "").equals(printedState[0].replaceAll("\\d", ""))) {
                    printedState[0] = state;
                    System.out.printf(
                            "replica=%d uptime_ms=%d %s%n",
                            index, ManagementFactory.getRuntimeMXBean().getUptime(), state);
                }
            });
        });
        System.in.readAllBytes(); // Returns when the parent process ends.
        System.exit(0);
    }

    static void runLoad(Catalog catalog, int entriesPerSecond, int pairCount, int threadCount, int seconds)
            throws InterruptedException {
        List<Load> loads = new ArrayList<>();
        for (int thread = 0; thread < threadCount; thread++) {
            NettyEnvironment environment = NettyEnvironment.start("writer-" + thread);
            JournalClient client = environment
                    .call(() -> new JournalClient(environment, catalog, 0))
                    .join();
            List<Load> threadLoads = new ArrayList<>();
            for (int pairId = thread; pairId < pairCount; pairId += threadCount) {
                threadLoads.add(new Load(environment, pairId, entriesPerSecond / pairCount));
            }
            environment.execute(() -> {
                threadLoads.forEach(load -> load.writer = client.takeOver(load.pairId, 0, 0, 1, load));
                environment.scheduleRepeating(BATCH_INTERVAL_NANOS, () -> threadLoads.forEach(Load::appendDueEntries));
            });
            loads.addAll(threadLoads);
        }
        loads.forEach(load -> load.started.join());
        for (int index = 0; index < 2; index++) {
            NettyEnvironment environment = NettyEnvironment.start("follower-" + index);
            environment.execute(() -> new JournalClient(environment, catalog, 0)
                    .read(0, 1, (sequence, entries, offset, entryCount) -> FOLLOWED_COUNT.add(entryCount)));
        }
        NettyEnvironment readerEnvironment = NettyEnvironment.start("reader");
        for (int second = 1; second <= seconds; second++) {
            if (second == seconds - 1) {
                readerEnvironment.execute(
                        () -> new HistoryReader(new JournalClient(readerEnvironment, catalog, 0)).restart());
            }
            TimeUnit.SECONDS.sleep(1);
            Histogram latencies = LATENCIES.getIntervalHistogram();
            System.out.printf(
                    "second=%d committed=%d p50_us=%d p99_us=%d max_us=%d followed=%d read=%d%n",
                    second,
                    latencies.getTotalCount(),
                    latencies.getValueAtPercentile(50),
                    latencies.getValueAtPercentile(99),
                    latencies.getMaxValue(),
                    FOLLOWED_COUNT.sumThenReset(),
                    READ_COUNT.sumThenReset());
        }
    }

    private static final class HistoryReader implements LogReader.Listener {
        private final JournalClient client;
        private LogReader reader;

        HistoryReader(JournalClient client) {
            this.client = client;
        }

        void restart() {
            reader = client.read(0, 1, this);
        }

        @Override
        public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
            READ_COUNT.add(entryCount);
            if (firstSequence + entryCount > reader.getKnownCommittedSequence()) {
                reader.close();
                restart();
            }
        }
    }

    private static final class Load implements LogWriter.Listener {
        private record Batch(long lastSequence, int entryCount, long intendedNanos) {}

        private final CompletableFuture<Boolean> started = new CompletableFuture<>();
        private final ArrayDeque<Batch> batches = new ArrayDeque<>();
        private final UnsafeBuffer entries = new UnsafeBuffer(new byte[MAX_BATCH_ENTRY_COUNT * ENTRY_LENGTH]);
        private final EntryEncoder encoder = new EntryEncoder();
        private final SplittableRandom random = new SplittableRandom();
        private final Environment environment;
        private final int pairId;
        private final double nanosPerEntry;
        private LogWriter writer;
        private long startNanos;
        private long appendedCount;

        Load(Environment environment, int pairId, int entriesPerSecond) {
            this.environment = environment;
            this.pairId = pairId;
            nanosPerEntry = 1e9 / entriesPerSecond;
        }

        /** A batch's latency is that of its oldest entry, so it includes the wait for this timer. */
        void appendDueEntries() {
            long dueCount =
                    started.isDone() ? (long) ((environment.getMonotonicNanos() - startNanos) / nanosPerEntry) : 0;
            while (appendedCount < dueCount
                    && writer.getNextSequence() - writer.getCommittedSequence() < MAX_UNCOMMITTED_COUNT) {
                int entryCount = (int) Math.min(MAX_BATCH_ENTRY_COUNT, dueCount - appendedCount);
                long intendedNanos = startNanos + (long) ((appendedCount + 1) * nanosPerEntry);
                for (int index = 0; index < entryCount; index++) {
                    int sessionId = random.nextInt(6000);
                    encoder.wrap(entries, index * ENTRY_LENGTH)
                            .entryType(random.nextBoolean() ? EntryType.NEW_ORDER : EntryType.CANCEL)
                            .sessionId(sessionId)
                            .accountId(sessionId)
                            .requestSequence(random.nextInt(100_000))
                            .clientOrderId(random.nextInt(100_000))
                            .price(1_000_000 + random.nextInt(1000))
                            .quantity(random.nextInt(10_000))
                            .timestampNanos(intendedNanos);
                }
                writer.appendEntries(entries, 0, entryCount);
                appendedCount += entryCount;
                batches.add(new Batch(writer.getNextSequence() - 1, entryCount, intendedNanos));
            }
        }

        @Override
        public void onStart(long epoch, long epochStartSequence, DirectBuffer entry, int offset) {
            startNanos = environment.getMonotonicNanos();
            started.complete(true);
        }

        @Override
        public void onCommit(long committedSequence) {
            long nowNanos = environment.getMonotonicNanos();
            while (!batches.isEmpty() && batches.peek().lastSequence() <= committedSequence) {
                Batch batch = batches.remove();
                LATENCIES.recordValueWithCount(
                        Math.max(0, nowNanos - batch.intendedNanos()) / 1000, batch.entryCount());
            }
        }

        @Override
        public void onFenced(long higherEpoch, int ownerPartitionId) {
            throw new IllegalStateException("unexpectedly fenced: pairId=" + pairId);
        }
    }
}
