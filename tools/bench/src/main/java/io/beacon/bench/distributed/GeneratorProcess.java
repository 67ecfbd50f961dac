package io.beacon.bench.distributed;

import io.beacon.bench.distributed.BarrierMessages.Barrier;
import io.beacon.bench.distributed.BarrierMessages.Hello;
import io.beacon.bench.distributed.BarrierMessages.Phase;
import io.beacon.bench.distributed.BarrierMessages.Progress;
import io.beacon.bench.distributed.BarrierMessages.Welcome;
import io.beacon.bench.load.LoadGenerator;
import io.beacon.bench.load.LoadTarget;
import io.beacon.bench.load.Placement;
import io.beacon.bench.load.RecordingState;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.Scenario;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.ClusterFile;
import io.beacon.runtime.Address;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One of several processes that generate a scenario's load. It listens on no port, and ends with its run. */
public final class GeneratorProcess implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(10);
    private static final long CONNECT_RETRY_MILLIS = 200;

    private final Scenario scenario;
    private final ClusterFile cluster;
    private final int processIndex;
    private final BarrierConnection connection;
    private final RunParameters parameters;

    /** Joins the run of the bench process at barrierAddress, which may start later. */
    public GeneratorProcess(Path scenarioFile, ClusterFile cluster, Address barrierAddress, int processIndex)
            throws IOException, InterruptedException {
        this.cluster = cluster;
        this.processIndex = processIndex;
        scenario = Scenario.readFile(scenarioFile);
        byte[] secret = cluster.readSecret();
        connection = connectToBarrier(barrierAddress);
        try {
            connection.authenticatePeer(secret, false);
            connection.writeMessage(new Hello(processIndex, BarrierConnection.computeChecksum(scenarioFile)));
            Welcome welcome = connection.readMessage(Welcome.class);
            if (!welcome.error().isEmpty()) {
                throw new IOException("the bench process rejected this generator: " + welcome.error());
            }
            parameters = welcome.parameters();
        } catch (IOException e) {
            connection.close();
            throw e;
        }
    }

    /** Returns whether the records go to the bench process over the connection, and so need directories of their own. */
    public boolean sendsRecords() {
        return parameters.onGatewayMachines();
    }

    /** Returns once the run has finished and the bench process has the records. */
    public void generateLoad(Path historyDirectory, Path sampleDirectory) throws IOException {
        scenario.scaleLoad(parameters.loadScale());
        LoadPlan plan = new LoadPlan(scenario, cluster.getCatalog().getTradingPairs(), parameters.seed());
        LoadTarget target = new LoadTarget(
                cluster.getCatalog(),
                new ApiKeys(cluster.readSecret()),
                parameters.firstSessionId(),
                cluster.createClientSecurity());
        Placement placement = new Placement(processIndex, parameters.processCount(), parameters.onGatewayMachines());
        try {
            Progress lastProgress;
            try (LoadGenerator generator = new LoadGenerator(placement, historyDirectory, sampleDirectory)) {
                generator.startClients(plan, target);
                lastProgress = followPhases(generator);
            }
            connection.writeMessage(lastProgress);
            if (sendsRecords()) {
                connection.writeFiles(historyDirectory);
                connection.writeFiles(sampleDirectory);
                connection.readMessage(Barrier.class);
            }
        } catch (EOFException e) {
            throw new IOException("the bench process ended before the run finished", e);
        }
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    /** Returns the answer to the last barrier, which must wait until the files are complete. */
    private Progress followPhases(LoadGenerator generator) throws IOException {
        Phase phase = Phase.LOGIN;
        while (true) {
            Barrier barrier = connection.readMessage(Barrier.class);
            if (barrier.phase() != phase) {
                phase = barrier.phase();
                enterPhase(barrier, generator);
            }
            RecordingState recordings = phase == Phase.DRAIN || phase == Phase.RECORDING_END
                    ? generator.alignRecordings(barrier.recordings(), phase == Phase.RECORDING_END)
                    : RecordingState.EMPTY;
            Progress progress = new Progress(
                    generator.sumCounters(),
                    generator.isLoadFinished(),
                    generator.countStreamReports(),
                    generator.getUsage(),
                    recordings,
                    phase == Phase.STREAMS_STOPPED ? generator.listEpochChanges() : List.of());
            if (phase == Phase.FINISHED) {
                return progress;
            }
            connection.writeMessage(progress);
        }
    }

    private static void enterPhase(Barrier barrier, LoadGenerator generator) {
        switch (barrier.phase()) {
            case PRELOAD -> generator.startPreload();
            case PREPARATION -> generator.prepareLoad();
            case LOAD -> generator.startLoad(barrier.originEpochNanos());
            case LOAD_END -> generator.endLoad();
            case STREAMS_STOPPED -> generator.stopStreams();
            case FINISHED -> generator.stopClients();
            case LOGIN, DRAIN, RECORDING_END -> {}
        }
    }

    private static BarrierConnection connectToBarrier(Address address) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
        while (true) {
            try {
                return new BarrierConnection(new Socket(address.host(), address.port()));
            } catch (ConnectException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException(
                            "no bench process listens on " + address + " after " + CONNECT_TIMEOUT.toSeconds() + " s",
                            e);
                }
                TimeUnit.MILLISECONDS.sleep(CONNECT_RETRY_MILLIS);
            }
        }
    }
}
