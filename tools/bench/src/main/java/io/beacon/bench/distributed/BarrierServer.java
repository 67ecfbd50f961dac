package io.beacon.bench.distributed;

import io.beacon.bench.distributed.BarrierMessages.Barrier;
import io.beacon.bench.distributed.BarrierMessages.Hello;
import io.beacon.bench.distributed.BarrierMessages.Phase;
import io.beacon.bench.distributed.BarrierMessages.Progress;
import io.beacon.bench.distributed.BarrierMessages.Welcome;
import io.beacon.bench.load.LoadCounters;
import io.beacon.bench.load.LoadSource;
import io.beacon.bench.load.RecordingState;
import io.beacon.bench.report.EpochChange;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Keeps the generator processes of a run in the same phase, sums their progress and collects their records. */
public final class BarrierServer implements LoadSource {
    private static final int ACCEPT_POLL_MILLIS = 200;
    private static final int HELLO_TIMEOUT_MILLIS = 10_000;
    private static final int READ_TIMEOUT_MILLIS = 120_000;

    private interface Exchange {
        void exchangeData(BarrierConnection connection) throws IOException;
    }

    private final ServerSocket listener = new ServerSocket();
    private final Map<Integer, BarrierConnection> connectionByIndex = new TreeMap<>();
    private final RunParameters parameters;
    private Phase phase = Phase.LOGIN;
    private long originEpochNanos;
    private RecordingState recordings = RecordingState.EMPTY;
    private List<EpochChange> epochChanges = List.of();

    /** Listens on address; port 0 chooses a free one. */
    public BarrierServer(Address address, RunParameters parameters) throws IOException {
        this.parameters = parameters;
        try {
            listener.setReuseAddress(true);
            listener.setSoTimeout(ACCEPT_POLL_MILLIS);
            listener.bind(new InetSocketAddress(address.host(), address.port()), parameters.processCount() + 50);
        } catch (IOException e) {
            listener.close();
            throw new IOException("cannot listen for generators: address=" + address + ", cause=" + e, e);
        }
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /**
     * Returns once every process has connected, and then stops listening.
     *
     * @param checkProcesses throws if a process can no longer connect
     */
    public void acceptGenerators(
            byte[] secret, Path scenarioFile, Duration timeout, Runnable checkProcesses, Consumer<String> progress)
            throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long scenarioChecksum = BarrierConnection.computeChecksum(scenarioFile);
        while (connectionByIndex.size() < parameters.processCount()) {
            checkProcesses.run();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("generators did not connect within " + timeout.toSeconds() + " s: indexes="
                        + IntStream.range(0, parameters.processCount())
                                .filter(index -> !connectionByIndex.containsKey(index))
                                .boxed()
                                .toList());
            }
            BarrierConnection connection;
            try {
                connection = new BarrierConnection(listener.accept());
            } catch (SocketTimeoutException noConnection) {
                continue;
            }
            try {
                admitGenerator(connection, secret, scenarioChecksum);
            } catch (IOException | IllegalArgumentException e) {
                progress.accept("WARNING: rejected a generator: " + e.getMessage());
                connection.close();
            }
        }
        listener.close();
    }

    @Override
    public void startPreload() {
        advancePhase(Phase.PRELOAD);
    }

    @Override
    public void prepareLoad() {
        advancePhase(Phase.PREPARATION);
    }

    @Override
    public void startLoad(long originEpochNanos) {
        this.originEpochNanos = originEpochNanos;
        advancePhase(Phase.LOAD);
    }

    @Override
    public void endLoad() {
        advancePhase(Phase.LOAD_END);
    }

    @Override
    public boolean isLoadFinished() {
        return pollProgress().stream().allMatch(Progress::loadFinished);
    }

    @Override
    public LoadCounters sumCounters() {
        LoadCounters sum = new LoadCounters();
        pollProgress().forEach(progress -> sum.addCounters(progress.counters()));
        return sum;
    }

    @Override
    public Usage getUsage() {
        List<Usage> usages = pollProgress().stream().map(Progress::usage).toList();
        return new Usage(
                usages.stream().flatMap(usage -> usage.busyNanos().stream()).toList(),
                usages.stream().mapToLong(Usage::collectionCount).sum(),
                usages.stream().mapToLong(Usage::collectionMillis).sum(),
                usages.stream().flatMap(usage -> usage.stealSeconds().stream()).toList());
    }

    @Override
    public long countStreamReports() {
        return pollProgress().stream().mapToLong(Progress::streamReportCount).sum();
    }

    @Override
    public RecordingState alignRecordings(RecordingState state, boolean endRecording) {
        recordings = state;
        return advancePhase(endRecording ? Phase.RECORDING_END : Phase.DRAIN).stream()
                .map(Progress::recordings)
                .reduce(RecordingState.EMPTY, RecordingState::mergeWith);
    }

    /** Returns once each process has completed its files. */
    @Override
    public void stopClients() {
        epochChanges = advancePhase(Phase.STREAMS_STOPPED).stream()
                .flatMap(progress -> progress.epochChanges().stream())
                .toList();
        advancePhase(Phase.FINISHED);
    }

    @Override
    public List<EpochChange> listEpochChanges() {
        return epochChanges;
    }

    /** Receives the files of processes on other machines, from all at once. Call it after {@link #stopClients}. */
    public void receiveRecords(Path historyDirectory, Path sampleDirectory) throws IOException {
        Exchange receiveFiles = connection -> {
            connection.readFiles(historyDirectory);
            connection.readFiles(sampleDirectory);
            connection.writeMessage(new Barrier(phase, originEpochNanos, RecordingState.EMPTY));
        };
        try {
            CompletableFuture.allOf(connectionByIndex.keySet().stream()
                            .map(index -> CompletableFuture.runAsync(
                                    () -> exchangeWith(index, receiveFiles),
                                    task -> new Thread(task, "records-" + index).start()))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw new IOException("cannot collect the records: " + e.getCause(), e);
        }
    }

    /** A process that has not finished exits when its connection closes. */
    @Override
    public void close() throws IOException {
        listener.close();
        for (BarrierConnection connection : connectionByIndex.values()) {
            connection.close();
        }
    }

    private void admitGenerator(BarrierConnection connection, byte[] secret, long scenarioChecksum) throws IOException {
        connection.setReadTimeoutMillis(HELLO_TIMEOUT_MILLIS);
        connection.authenticatePeer(secret, true);
        Hello hello = connection.readMessage(Hello.class);
        int index = hello.processIndex();
        String error = "";
        if (index < 0 || index >= parameters.processCount()) {
            error = "index=" + index + " is outside 0 to " + (parameters.processCount() - 1);
        } else if (connectionByIndex.containsKey(index)) {
            error = "another generator has index=" + index;
        } else if (hello.scenarioChecksum() != scenarioChecksum) {
            error = "the scenario file differs from that of the bench process: index=" + index;
        }
        connection.writeMessage(new Welcome(error, parameters));
        if (!error.isEmpty()) {
            throw new IOException(error);
        }
        connection.setReadTimeoutMillis(READ_TIMEOUT_MILLIS);
        connectionByIndex.put(index, connection);
    }

    private List<Progress> advancePhase(Phase nextPhase) {
        phase = nextPhase;
        return pollProgress();
    }

    private List<Progress> pollProgress() {
        Barrier barrier = new Barrier(phase, originEpochNanos, recordings);
        List<Progress> progress = new ArrayList<>();
        for (int index : connectionByIndex.keySet()) {
            exchangeWith(index, connection -> connection.writeMessage(barrier));
        }
        for (int index : connectionByIndex.keySet()) {
            exchangeWith(index, connection -> progress.add(connection.readMessage(Progress.class)));
        }
        return progress;
    }

    private void exchangeWith(int index, Exchange exchange) {
        try {
            exchange.exchangeData(Objects.requireNonNull(connectionByIndex.get(index)));
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "lost a generator process; its output has the reason: index=" + index + ", phase=" + phase
                            + ", cause=" + e,
                    e);
        }
    }
}
