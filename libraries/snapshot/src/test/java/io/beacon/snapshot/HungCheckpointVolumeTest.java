package io.beacon.snapshot;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client repeats a store while the checkpoint volume of the only running server hangs. Times are simulated. */
class HungCheckpointVolumeTest {
    private static final PairDefinition PAIR = PairDefinition.createDefault(TestBooks.PAIR_ID, "A-B", 0, 0);
    private static final List<Member> SERVERS = IntStream.range(0, 3)
            .mapToObj(index -> new Member(Role.JOURNAL, index, "journal-" + index, 1000, false))
            .toList();

    /** One write holds a whole checkpoint. */
    private static final CheckpointSettings SETTINGS = new CheckpointSettings(2, 4 << 20, 0, 0);

    private static final long HANG_NANOS = SECONDS.toNanos(1_000);
    private static final int STORE_COUNT = 120;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private CheckpointClient client;

    @Test
    void shouldKeepTheBuffersOfAbandonedStoresWithinTheTransferBudget() {
        for (Member server : SERVERS.subList(0, 2)) {
            world.startProcess(
                    server.host(), environment -> new CheckpointServer(environment, server, SETTINGS).start());
        }
        world.getHost(SERVERS.get(2).host());
        Catalog catalog = new Catalog(0, SERVERS, List.of(PAIR), 1, List.of(), List.of());
        SimulatedProcess clientProcess = world.startProcess(
                "client",
                environment -> client = new CheckpointClient(environment, () -> catalog, new PageAllocator()));
        world.runFor(SECONDS.toNanos(1));
        List<SimulatedDisk> disks = SERVERS.stream()
                .limit(2)
                .map(server -> world.getHost(server.host()).getDisk())
                .toList();
        disks.forEach(disk -> disk.setSyncLatencyNanos(HANG_NANOS, HANG_NANOS));

        try (PairState state = TestBooks.createState(new PageAllocator(), 50_000)) {
            for (int storeIndex = 0; storeIndex < STORE_COUNT; storeIndex++) {
                List<Boolean> results = new ArrayList<>();
                clientProcess.execute(
                        () -> client.storeCheckpoint(PAIR, state.freeze(), Snapshot::close, results::add));
                assertThat(world.runUntil(() -> !results.isEmpty() && !state.hasOpenSnapshot(), SECONDS.toNanos(30)))
                        .isTrue();
                assertThat(results).containsExactly(false);
            }
        }
        // The client has gone, so the server has held every byte that it writes from now on.
        clientProcess.kill();
        AtomicLong writtenBytes = new AtomicLong();
        disks.get(0).setSyncObserver(bytes -> writtenBytes.addAndGet(bytes.length));
        disks.forEach(disk -> disk.setSyncLatencyNanos(1, 1));
        world.runFor(4 * HANG_NANOS);

        checkPromise(writtenBytes.get() <= TransferScheduler.MAX_BUFFER_BYTES, "writtenBytes=" + writtenBytes);
    }
}
