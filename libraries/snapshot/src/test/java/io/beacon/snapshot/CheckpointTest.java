package io.beacon.snapshot;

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
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private static final PairDefinition PAIR = PairDefinition.createDefault(TestBooks.PAIR_ID, "A-B", 0, 0);
    private static final List<Member> SERVERS = IntStream.range(0, 3)
            .mapToObj(index -> new Member(Role.JOURNAL, index, "journal-" + index, 1000, false))
            .toList();
    private static final CheckpointSettings SETTINGS = new CheckpointSettings(2, 32 << 10, 16 << 20, 0);

    /** With a socket buffer of 64 KiB, this delay limits a transfer to under 1 MB/s. */
    private static final int SLOW_LINK_MILLIS = 100;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess[] servers = new SimulatedProcess[SERVERS.size()];
    private final PageAllocator loadAllocator = new PageAllocator();
    private final PairState state = TestBooks.createState(new PageAllocator(), 5_000);
    private SimulatedProcess clientProcess;
    private CheckpointClient client;

    @BeforeEach
    void startProcesses() {
        IntStream.range(0, servers.length).forEach(this::startServer);
        Catalog catalog = new Catalog(0, SERVERS, List.of(PAIR), 1, List.of(), List.of());
        clientProcess = world.startProcess(
                "client", environment -> client = new CheckpointClient(environment, () -> catalog, loadAllocator));
        world.runFor(MILLISECONDS.toNanos(100));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void shouldLoadNewestCheckpointAfterPowerLossWithoutWaitingForPausedServer(int pausedIndex) {
        storeNextCheckpoint();
        long newestHash = storeNextCheckpoint();
        for (int index = 0; index < servers.length; index++) {
            servers[index].getHost().losePower();
            startServer(index);
        }
        world.runFor(MILLISECONDS.toNanos(100));
        servers[pausedIndex].pause();
        long startNanos = world.getMonotonicNanos();

        assertThat(loadCheckpoint(Long.MAX_VALUE).getStateHash()).isEqualTo(newestHash);
        assertThat(world.getMonotonicNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(200));
    }

    @Test
    void shouldRespectMaxOutcomeSequence() {
        long olderHash = storeNextCheckpoint();
        long olderSequence = state.getOutcomeSequence();
        storeNextCheckpoint();

        assertThat(loadCheckpoint(state.getOutcomeSequence() - 1).getStateHash())
                .isEqualTo(olderHash);
        assertThat(loadCheckpoint(olderSequence).getStateHash()).isEqualTo(olderHash);
        assertThat(loadCheckpoint(olderSequence - 1).getAppliedSequence()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 13, 37, 41, 20_000})
    void shouldFallBackFromDamagedCopiesAndDeleteThem(long position) {
        servers[2].kill();
        long olderHash = storeNextCheckpoint();
        long newestHash = storeNextCheckpoint();
        String path = CheckpointDirectory.getPath(
                new CheckpointId(PAIR.pairId(), state.getAppliedSequence(), state.getOutcomeSequence()));

        getDisk(0).flipBit(path, position);
        PairState newest = loadCheckpoint(Long.MAX_VALUE);
        getDisk(1).flipBit(path, position);
        PairState older = loadCheckpoint(Long.MAX_VALUE);
        world.runFor(MILLISECONDS.toNanos(100));

        assertThat(newest.getStateHash()).isEqualTo(newestHash);
        assertThat(older.getStateHash()).isEqualTo(olderHash);
        assertThat(listFiles()).hasSize(2).doesNotContain(path);
        newest.close();
        older.close();
        assertThat(loadAllocator.getUsedBytes()).isZero();
    }

    @Test
    void shouldSkipIntactCheckpointOfEarlierSnapshotVersion() throws IOException {
        long olderHash = storeNextCheckpoint();
        TestBooks.addOrders(state, 100);
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[Snapshot.MAX_CHUNK_LENGTH]);
        UnsafeBuffer record = new UnsafeBuffer(new byte[2 * Snapshot.MAX_CHUNK_LENGTH]);
        CheckpointId id = new CheckpointId(PAIR.pairId(), state.getAppliedSequence(), state.getOutcomeSequence());
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (Snapshot snapshot = state.freeze()) {
            file.write(CheckpointFormat.encodeHeader(id, snapshot.getChunkCount()));
            for (int index = 0; index < snapshot.getChunkCount(); index++) {
                int length = snapshot.encodeChunk(index, chunk, 0);
                // The version follows the magic number, and the chunk's own checksum covers neither.
                chunk.putInt(Integer.BYTES, 1);
                file.write(record.byteArray(), 0, CheckpointFormat.encodeRecord(chunk, 0, length, record, 0));
            }
        }
        for (int index = 0; index < servers.length; index++) {
            servers[index].kill();
            getDisk(index)
                    .openDisk()
                    .openFile(CheckpointDirectory.getPath(id))
                    .write(ByteBuffer.wrap(file.toByteArray()), 0);
            startServer(index);
        }
        world.runFor(MILLISECONDS.toNanos(100));

        assertThat(loadCheckpoint(Long.MAX_VALUE).getStateHash()).isEqualTo(olderHash);
        assertThat(listFiles()).contains(CheckpointDirectory.getPath(id));
    }

    @Test
    void shouldUseOtherCopyWhenServersStopDuringLoad() {
        TestBooks.addOrders(state, 100_000);
        servers[2].kill();
        long expectedHash = storeNextCheckpoint();
        List<PairState> loaded = new ArrayList<>();
        clientProcess.execute(() -> client.loadCheckpoint(PAIR, Long.MAX_VALUE, loaded::add));
        assertThat(world.runUntil(() -> loadAllocator.getUsedBytes() > 1 << 20, SECONDS.toNanos(5)))
                .isTrue();

        servers[0].pause();
        servers[1].pause();
        world.schedule(MILLISECONDS.toNanos(1500), servers[0]::resume);
        world.schedule(MILLISECONDS.toNanos(1500), servers[1]::resume);

        assertThat(world.runUntil(() -> !loaded.isEmpty(), SECONDS.toNanos(5))).isTrue();
        assertThat(loaded.get(0).getStateHash()).isEqualTo(expectedHash);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldChangeToFasterCopyWhenServerIsSlow(boolean slowFromStart) {
        long expectedHash = storeLargeCheckpointOnFirstTwoServers();
        setLinkDelayMillis(0, slowFromStart ? SLOW_LINK_MILLIS : 0);
        List<PairState> loaded = startLoadFromFirstServer();

        setLinkDelayMillis(0, SLOW_LINK_MILLIS);

        assertThat(world.runUntil(() -> !loaded.isEmpty(), SECONDS.toNanos(3))).isTrue();
        assertThat(loaded.get(0).getStateHash()).isEqualTo(expectedHash);
        loaded.get(0).close();
        assertThat(loadAllocator.getUsedBytes()).isZero();
    }

    @Test
    void shouldNotRestartLoadWhenBothServersAreSlow() {
        long expectedHash = storeLargeCheckpointOnFirstTwoServers();
        List<PairState> loaded = startLoadFromFirstServer();

        setLinkDelayMillis(0, SLOW_LINK_MILLIS);
        setLinkDelayMillis(1, SLOW_LINK_MILLIS);

        long usedBytes = 0;
        for (int stepCount = 0; loaded.isEmpty(); stepCount++) {
            assertThat(stepCount).isLessThan(6_000);
            assertThat(loadAllocator.getUsedBytes()).isGreaterThanOrEqualTo(usedBytes);
            usedBytes = loadAllocator.getUsedBytes();
            world.runFor(MILLISECONDS.toNanos(10));
        }
        assertThat(loaded.get(0).getStateHash()).isEqualTo(expectedHash);
    }

    @Test
    void shouldReturnToSlowCopyWhenFasterServerFails() {
        long expectedHash = storeLargeCheckpointOnFirstTwoServers();
        List<PairState> loaded = startLoadFromFirstServer();
        setLinkDelayMillis(0, SLOW_LINK_MILLIS);
        assertThat(world.runUntil(() -> loadAllocator.getUsedBytes() == 0, SECONDS.toNanos(3)))
                .isTrue();

        servers[1].kill();

        assertThat(world.runUntil(() -> !loaded.isEmpty(), SECONDS.toNanos(60))).isTrue();
        assertThat(loaded.get(0).getStateHash()).isEqualTo(expectedHash);
    }

    @Test
    void shouldReportFailureAndLoadEmptyStateWithoutServers() {
        storeNextCheckpoint();
        List.of(servers).forEach(SimulatedProcess::kill);

        assertThat(tryStoreCheckpoint()).isFalse();
        assertThat(state.hasOpenSnapshot()).isFalse();
        assertThat(loadCheckpoint(Long.MAX_VALUE).getAppliedSequence()).isZero();
    }

    @Test
    void shouldRetainNewestCheckpointsAndLogarithmicallyManyOlderOnes() {
        servers[0].kill();
        for (int i = 0; i < 64; i++) {
            storeNextCheckpoint();
        }
        long fallbackHash = state.getStateHash();
        storeNextCheckpoint();
        world.runFor(MILLISECONDS.toNanos(100));

        assertThat(listFiles()).hasSizeLessThanOrEqualTo(2 * (SETTINGS.retainedCount() + 7));
        for (int age = 200; age <= 6400; age *= 2) {
            long sequence = state.getOutcomeSequence() - age;
            assertThat(sequence - loadCheckpoint(sequence).getOutcomeSequence())
                    .as("outcomes to replay at age=%d", age)
                    .isLessThanOrEqualTo(3L * age);
        }
        assertThat(loadCheckpoint(state.getOutcomeSequence() - 1).getStateHash())
                .isEqualTo(fallbackHash);
    }

    @Test
    void shouldAvoidServerWithFullDisk() {
        getDisk(0).setCapacityBytes(1000);
        servers[2].pause();
        assertThat(tryStoreCheckpoint()).isFalse();
        servers[2].resume();

        for (int i = 0; i < 10; i++) {
            storeNextCheckpoint();
        }

        assertThat(getDisk(0).listPaths()).isEmpty();
    }

    @Test
    void shouldReleaseSnapshotAndFilesOnCancel() {
        TestBooks.addOrders(state, 200_000);
        List<Boolean> results = new ArrayList<>();
        List<Environment.Cancellable> operations = new ArrayList<>();
        clientProcess.execute(
                () -> operations.add(client.storeCheckpoint(PAIR, state.freeze(), Snapshot::close, results::add)));
        assertThat(world.runUntil(() -> listFiles().size() == 2, SECONDS.toNanos(5)))
                .isTrue();
        assertThat(state.hasOpenSnapshot()).isTrue();

        clientProcess.execute(operations.get(0)::cancel);
        world.runFor(MILLISECONDS.toNanos(100));

        assertThat(state.hasOpenSnapshot()).isFalse();
        assertThat(results).isEmpty();
        assertThat(listFiles()).isEmpty();
    }

    static IntStream getOperationCounts() {
        return IntStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("getOperationCounts")
    void shouldPublishAtomicallyAcrossPowerLoss(int operationCount) {
        servers[2].kill();
        long olderHash = storeNextCheckpoint();
        TestBooks.addOrders(state, 1_000);
        servers[0].getHost().losePowerDuringDiskOperation(operationCount);
        boolean stored = tryStoreCheckpoint();
        servers[0].getHost().losePower();
        servers[1].kill();
        startServer(0);
        world.runFor(MILLISECONDS.toNanos(100));
        List<String> files = getDisk(0).listPaths();

        long loadedHash = loadCheckpoint(Long.MAX_VALUE).getStateHash();

        assertThat(files).allMatch(path -> path.endsWith(".checkpoint")).hasSizeBetween(stored ? 2 : 1, 2);
        assertThat(loadedHash).isEqualTo(files.size() == 2 ? state.getStateHash() : olderHash);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLoadCheckpointThatAnOutageHasHidden(boolean duringTransfer) {
        TestBooks.addOrders(state, 100_000);
        long expectedHash = storeNextCheckpoint();
        List<PairState> loaded = new ArrayList<>();
        clientProcess.execute(() -> client.loadCheckpointWithRetry(PAIR, Long.MAX_VALUE, () -> 10, loaded::add));
        if (duringTransfer) {
            assertThat(world.runUntil(() -> loadAllocator.getUsedBytes() > 1 << 20, SECONDS.toNanos(5)))
                    .isTrue();
        }

        List.of(servers).forEach(SimulatedProcess::pause);
        world.runFor(SECONDS.toNanos(6));
        assertThat(loaded).extracting(PairState::getAppliedSequence).containsExactly(0L);
        List.of(servers).forEach(SimulatedProcess::resume);
        world.runFor(SECONDS.toNanos(10));

        assertThat(loaded).hasSize(2);
        assertThat(loaded.get(1).getStateHash()).isEqualTo(expectedHash);
    }

    private long storeLargeCheckpointOnFirstTwoServers() {
        TestBooks.addOrders(state, 200_000);
        servers[2].kill();
        world.getNetwork().setSocketBufferBytes(64 << 10);
        return storeNextCheckpoint();
    }

    /** Returns after the first chunk. The list receives the loaded state. */
    private List<PairState> startLoadFromFirstServer() {
        List<PairState> loaded = new ArrayList<>();
        servers[1].pause();
        world.schedule(MILLISECONDS.toNanos(900), servers[1]::resume);
        clientProcess.execute(() -> client.loadCheckpoint(PAIR, Long.MAX_VALUE, loaded::add));
        assertThat(world.runUntil(() -> loadAllocator.getUsedBytes() > 0, SECONDS.toNanos(5)))
                .isTrue();
        return loaded;
    }

    private void setLinkDelayMillis(int serverIndex, int delayMillis) {
        world.getNetwork()
                .setLinkDelayNanos("client", SERVERS.get(serverIndex).host(), MILLISECONDS.toNanos(delayMillis));
    }

    private void startServer(int index) {
        Member member = SERVERS.get(index);
        servers[index] = world.startProcess(
                member.host(), environment -> new CheckpointServer(environment, member, SETTINGS).start());
    }

    private SimulatedDisk getDisk(int index) {
        return servers[index].getHost().getDisk();
    }

    private List<String> listFiles() {
        return IntStream.range(0, servers.length)
                .boxed()
                .flatMap(index -> getDisk(index).listPaths().stream())
                .toList();
    }

    /** Changes the state, stores it and returns its hash. */
    private long storeNextCheckpoint() {
        TestBooks.addOrders(state, 100);
        assertThat(tryStoreCheckpoint()).isTrue();
        return state.getStateHash();
    }

    private boolean tryStoreCheckpoint() {
        List<Boolean> results = new ArrayList<>();
        clientProcess.execute(() -> client.storeCheckpoint(PAIR, state.freeze(), Snapshot::close, results::add));
        assertThat(world.runUntil(() -> !results.isEmpty() && !state.hasOpenSnapshot(), SECONDS.toNanos(30)))
                .isTrue();
        return results.get(0);
    }

    private PairState loadCheckpoint(long maxOutcomeSequence) {
        List<PairState> loaded = new ArrayList<>();
        clientProcess.execute(() -> client.loadCheckpoint(PAIR, maxOutcomeSequence, loaded::add));
        assertThat(world.runUntil(() -> !loaded.isEmpty(), SECONDS.toNanos(30))).isTrue();
        return loaded.get(0);
    }
}
