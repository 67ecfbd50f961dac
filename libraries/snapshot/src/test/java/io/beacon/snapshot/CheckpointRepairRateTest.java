package io.beacon.snapshot;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An empty server copies a checkpoint that only one peer has, under maxWriteBytesPerSecond. */
class CheckpointRepairRateTest {
    private static final List<Member> SERVERS = IntStream.range(0, 3)
            .mapToObj(index -> new Member(Role.JOURNAL, index, "journal-" + index, 1000, false))
            .toList();
    private static final List<PairDefinition> PAIRS = IntStream.rangeClosed(1, 9)
            .mapToObj(pairId -> PairDefinition.createDefault(pairId, "A-B" + pairId, 0, 0))
            .toList();
    private static final CheckpointSettings SETTINGS = new CheckpointSettings(2, 32 << 10, 1 << 20, 0);
    private static final int ORDER_COUNT = 20_000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final List<Boolean> storeResults = new ArrayList<>();
    private SimulatedProcess clientProcess;
    private CheckpointClient client;
    private String checkpointPath;
    private long maxRepairNanos;

    @BeforeEach
    void storeCheckpointAndStopOneHolder() {
        world.startProcess(SERVERS.get(0).host(), environment -> startServer(environment, 0));
        SimulatedProcess holder = world.startProcess(SERVERS.get(1).host(), environment -> startServer(environment, 1));
        Catalog catalog = new Catalog(0, SERVERS, PAIRS, 1, List.of(), List.of());
        clientProcess = world.startProcess(
                "client",
                environment -> client = new CheckpointClient(environment, () -> catalog, new PageAllocator()));
        world.runFor(MILLISECONDS.toNanos(100));
        long startNanos = world.getMonotonicNanos();
        checkpointPath = CheckpointDirectory.getPath(startStore(PAIRS.get(0)));
        waitUntil(() -> storeResults.contains(true));
        maxRepairNanos = 3 * (world.getMonotonicNanos() - startNanos);
        holder.kill();
    }

    @Test
    void shouldCopyAtTheWriteLimitWithoutStores() {
        assertThat(measureRepairNanos(List.of())).isLessThan(maxRepairNanos);
    }

    @Test
    void shouldCopyAtAThirdOfTheWriteLimitDuringEightStores() {
        long repairNanos = measureRepairNanos(PAIRS.subList(1, PAIRS.size()));

        checkPromise(
                repairNanos < maxRepairNanos,
                "repairNanos=" + repairNanos + " exceeds maxRepairNanos=" + maxRepairNanos);
    }

    private long measureRepairNanos(List<PairDefinition> storedPairs) {
        long startNanos = world.getMonotonicNanos();
        SimulatedProcess emptyServer = world.startProcess(SERVERS.get(2).host(), environment -> {
            CheckpointServer server = startServer(environment, 2);
            environment.scheduleRepeating(MILLISECONDS.toNanos(50), () -> server.advanceRepair(SERVERS.subList(0, 2)));
        });
        world.runFor(MILLISECONDS.toNanos(100));
        storedPairs.forEach(this::startStore);
        waitUntil(() -> emptyServer.getHost().getDisk().listPaths().contains(checkpointPath));
        return world.getMonotonicNanos() - startNanos;
    }

    private static CheckpointServer startServer(Environment environment, int index) {
        CheckpointServer server = new CheckpointServer(environment, SERVERS.get(index), SETTINGS);
        server.enableRepair((pairId, entry, onResult) -> onResult.accept(true));
        server.start();
        return server;
    }

    private CheckpointId startStore(PairDefinition pair) {
        PairState state = TestBooks.createState(pair.pairId(), new PageAllocator(), ORDER_COUNT);
        clientProcess.execute(() -> client.storeCheckpoint(pair, state.freeze(), Snapshot::close, storeResults::add));
        return new CheckpointId(pair.pairId(), state.getAppliedSequence(), state.getOutcomeSequence());
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, SECONDS.toNanos(60))).isTrue();
    }
}
