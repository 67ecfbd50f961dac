package io.beacon.bench.load;

import io.beacon.bench.report.EpochChange;
import io.beacon.bench.report.SampleFile;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.history.HistoryFile;
import io.beacon.history.HistoryWriter;
import io.beacon.runtime.CpuTimes;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The load threads and stream recorders of one process. A run may consist of several processes: each takes some of the
 * sessions and every processCount-th stream, and writes its own history and sample files. One thread calls the methods.
 */
public final class LoadGenerator implements LoadSource {
    private static final double COMMANDS_PER_SECOND_PER_RECORDER = 700_000;
    private static final double TICKS_PER_SECOND = 100;
    private static final int RECORDER_BATCH_MICROS = 2000;

    private record Hosted<T>(NettyEnvironment environment, T value) {}

    private final HistoryFile history;
    private final List<NettyEnvironment> environments = new ArrayList<>();
    private final List<SampleFile> sampleFiles = new ArrayList<>();
    private final List<Hosted<LoadShard>> shards = new ArrayList<>();
    private final List<Hosted<StreamRecorder>> recorders = new ArrayList<>();
    private final Placement placement;
    private final Path historyDirectory;
    private final Path sampleDirectory;
    private final BackgroundSync backgroundSync = new BackgroundSync();

    public LoadGenerator(Placement placement, Path historyDirectory, Path sampleDirectory) throws IOException {
        this.placement = placement;
        this.historyDirectory = historyDirectory;
        this.sampleDirectory = sampleDirectory;
        history = HistoryFile.create(historyDirectory, placement.processIndex(), placement.processCount());
    }

    /** Starts the threads, which subscribe to the streams and log in. */
    public void startClients(LoadPlan plan, LoadTarget target) throws IOException {
        int processCount = placement.processCount();
        int recorderCount = 1 + (int) (plan.getPeakPerSecond() / processCount / COMMANDS_PER_SECOND_PER_RECORDER);
        for (int index = 0; index < recorderCount; index++) {
            List<Integer> pairIds = new ArrayList<>();
            // In descending order, because process 0 has the most active session, which trades the first pair.
            int firstPairIndex = (index + 1) * processCount - 1 - placement.processIndex();
            for (int pairIndex = firstPairIndex;
                    pairIndex < plan.getPairs().size();
                    pairIndex += recorderCount * processCount) {
                pairIds.add(plan.getPairs().get(pairIndex).getPairId());
            }
            HistoryWriter writer = history.createWriter();
            recorders.add(startThread(
                    "stream-" + index,
                    RECORDER_BATCH_MICROS,
                    target,
                    environment -> new StreamRecorder(
                            environment, target, plan.getSessions().size(), pairIds, writer)));
        }
        List<List<SessionPlan>> sessionsByThread =
                placement.divideSessions(plan, target, Runtime.getRuntime().availableProcessors());
        int shardCount = sessionsByThread.size();
        for (int index = 0; index < sessionsByThread.size(); index++) {
            List<SessionPlan> sessions = sessionsByThread.get(index);
            int shardIndex = index * processCount + placement.processIndex();
            HistoryWriter writer = history.createWriter();
            SampleFile samples = new SampleFile(sampleDirectory, placement.processIndex(), shardIndex);
            sampleFiles.add(samples);
            shards.add(startThread(
                    "load-" + shardIndex,
                    target.choosePacingMicros(plan.getScenario().generator),
                    target,
                    environment -> {
                        // Sessions are independent traders, so one's backlog must not count as latency of the others.
                        environment.shortenBulkReads();
                        return new LoadShard(
                                environment,
                                plan,
                                target,
                                sessions,
                                shardIndex,
                                shardCount,
                                writer,
                                samples::appendSample);
                    }));
        }
        backgroundSync.addFiles(historyDirectory);
        backgroundSync.addFiles(Files.createDirectories(sampleDirectory));
        backgroundSync.start();
    }

    @Override
    public void startPreload() {
        runOnEach(shards, LoadShard::startPreload);
    }

    @Override
    public void prepareLoad() {
        System.gc();
    }

    @Override
    public void startLoad(long originEpochNanos) {
        runOnEach(shards, shard -> shard.startLoad(originEpochNanos));
    }

    @Override
    public void endLoad() {
        runOnEach(shards, LoadShard::endLoad);
    }

    @Override
    public boolean isLoadFinished() {
        return !callOnEach(shards, LoadShard::isLoadFinished).contains(false);
    }

    @Override
    public LoadCounters sumCounters() {
        LoadCounters sum = new LoadCounters();
        callOnEach(shards, LoadShard::copyCounters).forEach(sum::addCounters);
        callOnEach(recorders, StreamRecorder::copyCounters).forEach(sum::addCounters);
        return sum;
    }

    @Override
    public Usage getUsage() {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
        return new Usage(
                shards.stream()
                        .map(shard -> shard.environment()
                                .call(shard.environment()::getBusyNanos)
                                .join())
                        .toList(),
                collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                        .sum(),
                collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                List.of(CpuTimes.readTimes().stealTicks() / TICKS_PER_SECOND));
    }

    @Override
    public long countStreamReports() {
        return callOnEach(recorders, StreamRecorder::getReportCount).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    @Override
    public RecordingState alignRecordings(RecordingState state, boolean endRecording) {
        if (endRecording) {
            runOnEach(shards, shard -> shard.getReports().limitRecording(state.recorded()));
        }
        runOnEach(recorders, recorder -> recorder.requirePositions(state.required(), endRecording));
        return Stream.concat(
                        callOnEach(shards, shard -> shard.getReports().getState()).stream(),
                        callOnEach(recorders, StreamRecorder::getState).stream())
                .reduce(RecordingState.EMPTY, RecordingState::mergeWith);
    }

    @Override
    public List<EpochChange> listEpochChanges() {
        return callOnEach(recorders, StreamRecorder::copyEpochChanges).stream()
                .flatMap(List::stream)
                .toList();
    }

    public void stopStreams() {
        runOnEach(recorders, StreamRecorder::stop);
    }

    @Override
    public void stopClients() {
        stopStreams();
        runOnEach(shards, LoadShard::stop);
    }

    /** Stops the threads and completes the files. */
    @Override
    public void close() throws IOException {
        environments.forEach(NettyEnvironment::close);
        try (backgroundSync;
                history) {
            for (SampleFile samples : sampleFiles) {
                samples.close();
            }
        }
    }

    private <T> Hosted<T> startThread(
            String threadName, int batchMicros, LoadTarget target, Function<NettyEnvironment, T> factory) {
        NettyEnvironment environment = NettyEnvironment.start(threadName);
        environment.setSecurity(target.security());
        environment.setBatchNanos(batchMicros * 1000L);
        environments.add(environment);
        Supplier<T> supplier = () -> factory.apply(environment);
        return new Hosted<>(environment, environment.call(supplier).join());
    }

    private static <T> void runOnEach(List<Hosted<T>> hosts, Consumer<T> task) {
        callOnEach(hosts, value -> {
            task.accept(value);
            return true;
        });
    }

    private static <T, R> List<R> callOnEach(List<Hosted<T>> hosts, Function<T, R> task) {
        List<CompletableFuture<R>> results = hosts.stream()
                .map(host -> host.environment().call(() -> task.apply(host.value())))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
